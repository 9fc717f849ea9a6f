#pragma once

// A fleet job first stores the names and ids of its databases, so that its total is known, and so
// that it never acts on a later database of one of those names (J3).

#include "database/api/administration.h"
#include "database/common/catalog.h"

namespace wakedb {

struct SelectedDatabase {
  std::string name;
  // Zero if the manifest is damaged.
  DatabaseId database_id;
  std::string primary_region;

  WAKEDB_FIELDS(name, database_id, primary_region)
};

struct SelectionPage {
  std::vector<SelectedDatabase> databases;
  // Absent on the last page.
  std::optional<std::string> next_cursor;
};

// `cursor` is empty for the first page.
Result<SelectionPage> SelectLiveDatabases(const NodeContext& node, Catalog& catalog,
                                          const DatabaseSelector& selector,
                                          const std::string& cursor);
// Also selects those whose retention period has ended, or whose purge has begun.
Result<SelectionPage> SelectDeletedDatabases(const NodeContext& node,
                                             const DatabaseSelector& selector,
                                             const std::string& cursor,
                                             const StoreContext& context);

// Stores an immutable object, and returns its new id.
Result<UniqueId> WriteSelection(const RegionalStores& stores,
                                const std::vector<SelectedDatabase>& databases,
                                const StoreContext& context);
Result<std::vector<SelectedDatabase>> ReadSelection(const RegionalStores& stores, UniqueId id,
                                                    const StoreContext& context);
// Returns the ids of their undamaged databases in ascending order.
Result<std::vector<DatabaseId>> ReadSelectedIds(const RegionalStores& stores,
                                                std::span<const UniqueId> selection_ids,
                                                const StoreContext& context);

}  // namespace wakedb
