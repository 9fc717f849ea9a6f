#include "database/jobs/fleet_selection.h"

#include "database/collection/deleted_databases.h"
#include "database/common/catalog_entry.h"
#include "runtime/sync.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr size_t kPageSize = 1000;
constexpr size_t kReadConcurrency = 128;

struct StoredSelection {
  static constexpr ObjectFormat kFormat = {"WKJS", 1};

  std::vector<SelectedDatabase> databases;

  WAKEDB_FIELDS(databases)
};

std::string MakeSelectionPath(UniqueId id) { return "job-selections/" + id.ToString(); }

bool MatchesRegion(const DatabaseSelector& selector, const std::string& primary_region) {
  return selector.region.empty() || selector.region == primary_region;
}

}  // namespace

Result<SelectionPage> SelectLiveDatabases(const NodeContext& node, Catalog& catalog,
                                          const DatabaseSelector& selector,
                                          const std::string& cursor, const StoreContext& context) {
  ASSIGN_OR_RETURN(
      const ObjectListing listing,
      ListPartitionedPaths(*node.stores.default_store, MakeCatalogPath(selector.prefix),
                           cursor.empty() ? "" : MakeCatalogPath(cursor), kPageSize, context));
  SelectionPage page{std::vector<SelectedDatabase>(listing.objects.size())};
  const auto get_name = [](const ObjectInfo& entry) {
    return entry.key.substr(kCatalogPrefix.size());
  };
  const auto select_database = [&](size_t index) -> Status {
    const std::string name = get_name(listing.objects[index]);
    const Result<VersionedManifest> stored = catalog.FindManifest(name, context);
    // A restorable tombstone must then be in the listing of the deleted databases.
    if (stored.HasError(ErrorCode::kNotFound)) return catalog.FinishPendingChange(name, context);
    // It may match, so it must be reported as failed.
    if (stored.HasError(ErrorCode::kCorrupt)) {
      page.databases[index] = {name};
      return {};
    }
    RETURN_IF_ERROR(stored);
    if (MatchesRegion(selector, stored->manifest.primary_region))
      page.databases[index] = {name, stored->manifest.database_id, stored->manifest.primary_region};
    return {};
  };
  RETURN_IF_ERROR(RunConcurrently(page.databases.size(), kReadConcurrency, select_database));
  std::erase_if(page.databases, [](const SelectedDatabase& entry) { return entry.name.empty(); });
  if (listing.is_truncated) page.next_cursor = get_name(listing.objects.back());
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
    if (status.name.starts_with(selector.prefix) && MatchesRegion(selector, status.primary_region))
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
