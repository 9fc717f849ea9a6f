#pragma once

// What finds and removes the copies of a database in regions that `allowed_regions` has excluded.

#include "database/api/job.h"
#include "database/common/node_context.h"

namespace wakedb {

// Precedes the manifest that narrows `allowed_regions`. A node that was absent finds by it which of
// its cached databases may be affected.
Status MarkRestrictedDatabase(const RegionalStores& stores, DatabaseId database_id,
                              const StoreContext& context);
Status VisitRestrictedDatabases(const RegionalStores& stores,
                                const std::function<void(DatabaseId)>& visit_id,
                                const StoreContext& context);

// The deleted database from which another was undeleted. It has that one's earlier pages.
struct Predecessor {
  static constexpr ObjectFormat kFormat = {"WKPD", 1};

  DatabaseId database_id;
  StorageLocation location;

  WAKEDB_FIELDS(database_id, location)
};

// Precedes the manifest of `successor_id`. The object is permanent, so that neither a relocation
// nor a purge breaks a chain of them.
Status WritePredecessor(const RegionalStores& stores, DatabaseId successor_id,
                        const Predecessor& predecessor, const StoreContext& context);
// Fails with kNotFound unless `successor_id` was undeleted.
Result<Predecessor> ReadPredecessor(const RegionalStores& stores, DatabaseId successor_id,
                                    const StoreContext& context);

// From the memory cache and the disk cache. After `deadline`, the removal of the file continues.
Status EraseLocalCopies(const NodeContext& node, DatabaseId database_id, TimePoint deadline);

}  // namespace wakedb
