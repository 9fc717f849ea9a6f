#include "database/jobs/fleet_selection.h"

#include "database/collection/deleted_databases.h"
#include "database/listing/database_scan.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr size_t kPageSize = 1000;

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

Result<SelectionPage> SelectRestorableDatabases(const NodeContext& node,
                                                const DatabaseSelector& selector,
                                                const std::string& cursor,
                                                const StoreContext& context) {
  // A cursor is "<name>/<id>", so the names with the prefix follow the prefix itself.
  ASSIGN_OR_RETURN(const DeletedDatabaseListing listing,
                   ListRestorableDatabases(node, "", cursor.empty() ? selector.prefix : cursor,
                                           kPageSize, context));
  SelectionPage page;
  for (const DeletedDatabaseStatus& status : listing.databases) {
    if (selector.Matches(status.name, status.primary_region, status.labels))
      page.databases.push_back({status.name, status.token.database_id, status.primary_region});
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

}  // namespace wakedb
