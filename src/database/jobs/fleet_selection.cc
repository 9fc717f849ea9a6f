#include "database/jobs/fleet_selection.h"

#include "database/collection/deleted_databases.h"
#include "database/listing/database_scan.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr size_t kPageSize = 1000;
constexpr size_t kReadConcurrency = 16;

struct StoredSelection {
  static constexpr ObjectFormat kFormat = {"WKJS", 1};

  std::vector<SelectedDatabase> databases;

  WAKEDB_FIELDS(databases)
};

std::string MakeSelectionPath(UniqueId id) { return "job-selections/" + id.ToString(); }

}  // namespace

Result<SelectionPage> SelectLiveDatabases(const NodeContext& node, Catalog& catalog,
                                          const DatabaseSelector& selector,
                                          const std::string& cursor) {
  // The first page is small, so that the job soon shows progress.
  ASSIGN_OR_RETURN(
      const DatabaseListing listing,
      ScanDatabases(node, catalog, {selector}, cursor, cursor.empty() ? kPageSize : kMaxScanCount));
  if (!listing.unreachable_regions.empty()) {
    return MakeError(ErrorCode::kUnavailable, "the bucket of region {} is unreachable",
                     listing.unreachable_regions.front());
  }
  SelectionPage page{.next_cursor = listing.next_cursor};
  for (const DatabaseStatus& status : listing.databases)
    page.databases.push_back({status.name, status.token.database_id, status.primary_region});
  return page;
}

Result<SelectionPage> SelectDeletedDatabases(const NodeContext& node,
                                             const DatabaseSelector& selector,
                                             const std::string& cursor,
                                             const StoreContext& context) {
  // A cursor is "<name>/<id>", so the names with the prefix follow the prefix itself.
  ASSIGN_OR_RETURN(
      const DeletedManifestPage listing,
      ReadDeletedManifestPage(node.stores.GetDistinctStores(), "",
                              cursor.empty() ? selector.prefix : cursor, kPageSize, context));
  SelectionPage page;
  for (const DeletedManifest& entry : listing.entries) {
    const Manifest& manifest = entry.manifest;
    if (selector.Matches(entry.name, manifest.primary_region, manifest.policy.labels))
      page.databases.push_back({entry.name, manifest.database_id, manifest.primary_region});
  }
  for (const DamagedManifest& damaged : listing.damaged) {
    if (damaged.name.starts_with(selector.prefix)) page.databases.push_back({damaged.name});
  }
  if (listing.next_cursor && listing.next_cursor->starts_with(selector.prefix))
    page.next_cursor = listing.next_cursor;
  return page;
}

Result<UniqueId> WriteSelection(const RegionalStores& stores,
                                const std::vector<SelectedDatabase>& databases,
                                const StoreContext& context) {
  const UniqueId id = GenerateUniqueId();
  RETURN_IF_ERROR(PutImmutableObject(*stores.default_store, MakeSelectionPath(id),
                                     EncodeObject(StoredSelection{databases}), context));
  return id;
}

Result<std::vector<SelectedDatabase>> ReadSelection(const RegionalStores& stores, UniqueId id,
                                                    const StoreContext& context) {
  const std::string key = MakePartitionedKey(MakeSelectionPath(id));
  ASSIGN_OR_RETURN(const auto object, stores.default_store->GetObject(key, std::nullopt, context));
  ASSIGN_OR_RETURN(auto selection, DecodeObject<StoredSelection>(object.bytes, key));
  return std::move(selection.databases);
}

Result<std::vector<DatabaseId>> ReadSelectedIds(const RegionalStores& stores,
                                                std::span<const UniqueId> selection_ids,
                                                const StoreContext& context) {
  std::vector<DatabaseId> ids;
  RETURN_IF_ERROR(
      RunConcurrently(selection_ids.size(), kReadConcurrency, [&](size_t index) -> Status {
        ASSIGN_OR_RETURN(const auto databases,
                         ReadSelection(stores, selection_ids[index], context));
        for (const SelectedDatabase& database : databases) {
          if (database.database_id != DatabaseId()) ids.push_back(database.database_id);
        }
        return {};
      }));
  std::ranges::sort(ids);
  return ids;
}

}  // namespace wakedb
