#include "database/common/location_publisher.h"

#include "database/common/catalog_entry.h"
#include "database/common/retry.h"

namespace wakedb {
namespace {

constexpr size_t kMaxTaskCount = 1024;
constexpr Duration kTaskTimeout = 10s;
constexpr Duration kCatalogTimeout = 1s;

Status WriteLocationHint(const NodeContext& node, ObjectStore& store, const std::string& name,
                         const std::optional<LocationHint>& location, const StoreContext& context) {
  ASSIGN_OR_RETURN(VersionedManifest stored, ReadManifestOrTombstone(store, name, context));
  if (!stored.manifest.is_tombstone || stored.manifest.location_hint == location) return {};
  if (stored.etag.empty()) {
    // N4.
    StoreContext entry_context = context;
    entry_context.deadline = std::min(context.deadline, GetTime() + kCatalogTimeout);
    const Result<CatalogEntry> entry = ReadCatalogEntry(node.stores, name, entry_context);
    if (entry.HasError(ErrorCode::kCorrupt)) RETURN_IF_ERROR(entry);
    if (entry && entry->home == &store) return {};
    // N6: the tombstone remains a placeholder if its hint is removed.
    stored.manifest.primary_region = location.value_or(LocationHint()).primary_region;
  }
  stored.manifest.location_hint = location;
  // A new revision would cancel the creations and relocations into this bucket (G5).
  if (!stored.etag.empty()) --stored.manifest.revision;
  RETURN_IF_ERROR(SwapManifest(store, name, std::move(stored), context));
  return {};
}

}  // namespace

LocationPublisher::Completion LocationPublisher::PublishLocation(
    const std::string& name, const std::optional<LocationHint>& location,
    std::vector<ObjectStore*> stores) {
  // A tombstone must not take the place of a lost manifest.
  if (location) std::erase(stores, &node_.stores.GetStore(location->home_region));
  return SpawnBoundedTask(
      [this, name, location, stores = std::move(stores)](const StoreContext& context) {
        TaskGroup writes;
        for (ObjectStore* const store : stores) {
          writes.SpawnTask([&, store] {
            std::ignore = RetryUntilDeadline(context.deadline, ErrorCode::kUnavailable, [&] {
              return WriteLocationHint(node_, *store, name, location, context);
            });
          });
        }
      });
}

LocationPublisher::Completion LocationPublisher::SpawnBoundedTask(
    std::function<void(const StoreContext&)> task) {
  auto completion = std::make_shared<Future<std::monostate>>();
  if (node_.stores.GetDistinctStores().size() == 1 || task_count_ >= kMaxTaskCount) {
    completion->SetValue({});
    return completion;
  }
  ++task_count_;
  SpawnFiber([this, completion, task = std::move(task)] {
    task({GetTime() + kTaskTimeout, StorePriority::kBackground});
    --task_count_;
    completion->SetValue({});
  });
  return completion;
}

}  // namespace wakedb
