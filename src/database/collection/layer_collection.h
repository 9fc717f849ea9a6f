#pragma once

// Deletes the layers and pins of one database (G4). An object that is found to be garbage stays
// garbage, so any number of collectors may run concurrently and pause at any point.

#include <functional>

#include "database/collection/collection_context.h"
#include "database/common/catalog_entry.h"
#include "storage/database_record.h"

namespace wakedb {

inline constexpr std::string_view kLayerPrefix = "layers/";

using LayerSizes = std::map<LayerId, uint64_t>;

// Includes orphans, and the objects that hold only a history entry.
Result<LayerSizes> ListStoredLayers(ObjectStore& store, StorageId storage_id,
                                    const StoreContext& context);

// Without `finds_orphans`, it lists the layers only if the manifest shows that some were dropped.
Status CollectLiveDatabase(const CollectionContext& context, const DatabaseState& state,
                           bool finds_orphans);

// Purges the database once its retention and grace periods have passed. It first calls `erase_log`,
// because no purge request finds the database afterwards.
Status CollectDeletedDatabase(const CollectionContext& context, const DatabaseState& state,
                              const std::function<Status()>& erase_log);

// D2: ends the restorability of a deleted database and deletes its unpinned layers. Retires it if
// no fork needs its layers or those that it inherited.
Status PurgeDeletedDatabase(const CollectionContext& context, const DatabaseRecord& record);

// Cancels the unfinished forks of a deleted database (G5), and deletes the objects of those that
// were never live, so that their pins keep none of its layers.
Status DiscardUnfinishedForks(const CollectionContext& context, const RegionalStores& stores,
                              StorageId source_id);

// Like PurgeDeletedDatabase(), and also deletes what the database's pin has kept of its purged
// ancestors.
Status PurgeWithAncestors(const CollectionContext& context, const DatabaseRecord& record);

}  // namespace wakedb
