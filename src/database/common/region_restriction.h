#pragma once

// What removes a database from the caches of the regions that `allowed_regions` has excluded.

#include "database/common/node_context.h"

namespace wakedb {

// Precedes the manifest that narrows `allowed_regions`. A node that was absent finds by it which of
// its cached databases may be affected.
Status MarkRestrictedDatabase(const RegionalStores& stores, DatabaseId database_id,
                              const StoreContext& context);
Status VisitRestrictedDatabases(const RegionalStores& stores,
                                const std::function<void(DatabaseId)>& visit_id,
                                const StoreContext& context);

// From the memory cache and the disk cache. After `deadline`, the removal of the file continues.
Status EraseLocalCopies(const NodeContext& node, DatabaseId database_id, TimePoint deadline);

}  // namespace wakedb
