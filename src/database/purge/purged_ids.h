#pragma once

// The ids whose pages a cache must not keep. A requested purge's job has the id of its database,
// and each of its other storage ids has a permanent marker in the default bucket.

#include <functional>

#include "storage/stored_snapshot.h"
#include "store/regional_stores.h"

namespace wakedb {

// For a storage id other than the database's id.
Status MarkPurgedStorageId(const RegionalStores& stores, StorageId storage_id,
                           const StoreContext& context);

// Calls `visit_id` at least once for each such id that was stored before the call, and for the ids
// of other jobs, which name no database.
Status VisitPurgedIds(const RegionalStores& stores, const std::function<void(UniqueId)>& visit_id,
                      const StoreContext& context);

}  // namespace wakedb
