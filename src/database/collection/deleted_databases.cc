#include "database/collection/deleted_databases.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "database/collection/collection_context.h"
#include "database/common/catalog_entry.h"
#include "runtime/sync.h"
#include "storage/deleted_manifest.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr size_t kListPageSize = 1000;
constexpr size_t kReadConcurrency = 64;

bool IsRestorable(const NodeContext& node, const DeletedManifest& entry, WallTime now) {
  return !entry.is_purged &&
         entry.manifest.GetDeletionTime() >
             now - GetRetentionPeriod(node.options.collection, entry.manifest.policy);
}

// Adds the name's damaged manifests to `damaged`, whatever `database_id` is.
Status VisitManifests(const std::vector<ObjectStore*>& stores, const std::string& name,
                      std::optional<DatabaseId> database_id, const StoreContext& context,
                      std::vector<DamagedManifest>& damaged,
                      const std::function<Status(const DeletedManifest&)>& visit_entry) {
  for (std::optional<std::string> cursor = ""; cursor;) {
    ASSIGN_OR_RETURN(const DeletedManifestPage page,
                     ReadDeletedManifestPage(stores, name, *cursor, kListPageSize, context));
    for (const DeletedManifest& entry : page.entries) {
      if (!database_id || entry.manifest.database_id == *database_id)
        RETURN_IF_ERROR(visit_entry(entry));
    }
    std::ranges::copy(page.damaged, std::back_inserter(damaged));
    cursor = page.next_cursor;
  }
  return {};
}

}  // namespace

Result<DeletedManifestPage> ReadDeletedManifestPage(const std::vector<ObjectStore*>& stores,
                                                    const std::string& name,
                                                    const std::string& start_after,
                                                    size_t max_count, const StoreContext& context) {
  const std::string root(kDeletedManifestPrefix);
  const std::string prefix = name.empty() ? root : root + name + '/';
  std::vector<std::pair<std::string, ObjectStore*>> locations;
  bool is_truncated = false;
  RETURN_IF_ERROR(RunConcurrently(stores.size(), stores.size(), [&](size_t index) -> Status {
    ASSIGN_OR_RETURN(
        const ObjectListing listing,
        ListPartitionedPaths(*stores[index], prefix, root + start_after, max_count, context));
    for (const ObjectInfo& object : listing.objects)
      locations.emplace_back(object.key, stores[index]);
    is_truncated |= listing.is_truncated;
    return {};
  }));
  std::ranges::sort(locations);
  is_truncated |= locations.size() > max_count;
  locations.resize(std::min(locations.size(), max_count));

  DeletedManifestPage page{{std::vector<DeletedManifest>(locations.size())}};
  if (is_truncated && !locations.empty())
    page.next_cursor = locations.back().first.substr(root.size());
  RETURN_IF_ERROR(RunConcurrently(locations.size(), kReadConcurrency, [&](size_t index) -> Status {
    const auto& [path, store] = locations[index];
    const std::string entry_name = path.substr(root.size(), path.rfind('/') - root.size());
    auto result = ReadDeletedManifest(*store, path, context);
    // One damaged manifest must not block the other databases.
    if (result.HasError(ErrorCode::kCorrupt)) {
      if (const auto storage_id = StorageId::ParseHex(path.substr(path.rfind('/') + 1)))
        page.damaged.push_back({store, *storage_id, std::move(result).error(), entry_name});
      return {};
    }
    ASSIGN_OR_RETURN(std::optional<Manifest> manifest, std::move(result));
    if (!manifest) return {};
    ASSIGN_OR_RETURN(const bool is_purged,
                     IsDatabasePurged(*store, manifest->GetStorageId(), context));
    page.entries[index] = {entry_name, *std::move(manifest), is_purged};
    return {};
  }));
  std::erase_if(page.entries, [](const DeletedManifest& entry) { return entry.name.empty(); });
  return page;
}

Result<DeletedDatabaseListing> ListRestorableDatabases(const NodeContext& node,
                                                       const std::string& name,
                                                       const std::string& start_after,
                                                       size_t max_count,
                                                       const StoreContext& context) {
  if (!start_after.empty()) {
    const size_t separator_index = start_after.find('/');
    RETURN_IF_ERROR(ValidateName("cursor", start_after.substr(0, separator_index)));
    RETURN_IF_ERROR(ValidateName("cursor", start_after.substr(separator_index + 1)));
  }
  ASSIGN_OR_RETURN(const WallTime now, ReadRetentionClock(node, context));
  ASSIGN_OR_RETURN(const DeletedManifestPage page,
                   ReadDeletedManifestPage(node.stores.GetDistinctStores(), name, start_after,
                                           max_count, context));
  for (const DamagedManifest& damaged : page.damaged)
    spdlog::error("manifest_unreadable error={:?}", damaged.error.message);
  DeletedDatabaseListing listing{.next_cursor = page.next_cursor};
  for (const DeletedManifest& entry : page.entries) {
    if (!IsRestorable(node, entry, now)) continue;
    const Manifest& manifest = entry.manifest;
    listing.databases.push_back(
        {.name = entry.name,
         .primary_region = manifest.primary_region,
         .token = {manifest.database_id, manifest.snapshot.commit.lsn},
         .size_bytes = manifest.snapshot.GetSizeBytes(),
         .deletion_time = manifest.GetDeletionTime(),
         .expiry_time = manifest.GetDeletionTime() +
                        GetRetentionPeriod(node.options.collection, manifest.policy),
         .labels = manifest.policy.labels});
  }
  return listing;
}

Result<Manifest> FindRestorableManifest(const NodeContext& node, const std::string& name,
                                        std::optional<DatabaseId> database_id,
                                        const StoreContext& context) {
  ASSIGN_OR_RETURN(const WallTime now, ReadRetentionClock(node, context));
  std::optional<Manifest> found;
  std::vector<DamagedManifest> damaged;
  const auto select_entry = [&](const DeletedManifest& entry) -> Status {
    if (!IsRestorable(node, entry, now)) return {};
    // They can belong to different tenants, so no default is safe.
    if (found) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "several deleted databases had the name {}: select one by its id, "
                       "which `wakedb db list-deleted {}` shows",
                       name, name);
    }
    found = entry.manifest;
    return {};
  };
  // An id is unique, so a match in the name's last bucket makes the other buckets unnecessary.
  if (database_id) {
    ASSIGN_OR_RETURN(const CatalogEntry entry, ReadCatalogEntry(node.stores, name, context));
    if (entry.home != nullptr)
      RETURN_IF_ERROR(
          VisitManifests({entry.home}, name, database_id, context, damaged, select_entry));
  }
  if (!found) {
    const Status visited = VisitManifests(node.stores.GetDistinctStores(), name, database_id,
                                          context, damaged, select_entry);
    RETURN_IF_ERROR(visited);
  }
  // Without an id, the damaged database may be the one that the caller means.
  if (!damaged.empty() && !(found && database_id)) return std::unexpected(damaged.front().error);
  if (found) return *std::move(found);
  return MakeError(ErrorCode::kNotFound,
                   "no deleted database {}{} is within the retention period and unpurged", name,
                   database_id ? " with id " + database_id->ToString() : "");
}

Result<DeletedManifests> ReadDeletedManifests(const std::vector<ObjectStore*>& stores,
                                              const std::string& name,
                                              const StoreContext& context) {
  DeletedManifests manifests;
  const auto add_entry = [&](DeletedManifest entry) {
    entry.manifest.snapshot.layers = std::vector<LayerInfo>();
    manifests.entries.push_back(std::move(entry));
    return Status();
  };
  RETURN_IF_ERROR(
      VisitManifests(stores, name, std::nullopt, context, manifests.damaged, add_entry));
  return manifests;
}

}  // namespace wakedb
