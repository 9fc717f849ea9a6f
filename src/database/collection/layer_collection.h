#pragma once

// Deletes the layers and pins of one database (G4). An object that is found to be garbage stays
// garbage, so any number of collectors may run concurrently and pause at any point.

#include <functional>

#include "database/collection/collection_context.h"
#include "database/collection/pins.h"
#include "database/common/catalog_entry.h"
#include "storage/database_record.h"

namespace wakedb {

inline constexpr std::string_view kLayerPrefix = "layers/";

using LayerSizes = std::map<LayerId, uint64_t>;

// Includes orphans, and the objects that hold only a history entry.
Result<LayerSizes> ListStoredLayers(ObjectStore& store, StorageId storage_id,
                                    const StoreContext& context);

enum class CollectionScope : uint8_t {
  // Lists the layers only if the manifest shows that a whole batch of them was dropped.
  kDroppedLayers,
  kOrphans,
  // Does not wait for a batch.
  kAllGarbage,
};

Status CollectLiveDatabase(const CollectionContext& context, const DatabaseState& state,
                           CollectionScope scope);

// Purges the database once its retention and grace periods have passed. It first calls
// `prepare_collection`, because no purge request finds the database afterwards.
Status CollectDeletedDatabase(const CollectionContext& context, const DatabaseState& state,
                              const std::function<Status()>& prepare_collection);

// D2: ends the restorability of a deleted database and deletes its unpinned layers. Retires it if
// no fork needs its layers or those that it inherited.
Status PurgeDeletedDatabase(const CollectionContext& context, const DatabaseRecord& record);

// D4, for a pin on a deleted database: cancels the fork if it is unfinished (G5). If it was never
// live, calls `prepare_deletion` and deletes its objects, so that its pin keeps no layer.
Status DiscardUnfinishedFork(const CollectionContext& context, const RegionalStores& stores,
                             const std::string& pin_path, StorageId fork_id,
                             const std::function<Status()>& prepare_deletion);

// Like PurgeDeletedDatabase(), but first calls `discard_fork`, unless that is null, for each pin on
// the database. Also deletes what the database's own pin has kept of its purged ancestors.
Status PurgeWithAncestors(const CollectionContext& context, const DatabaseRecord& record,
                          const PinVisitor& discard_fork = nullptr);

// Deletes the objects that were stored for a storage id after it was retired.
Status DeleteLateObjects(const CollectionContext& context, const DatabaseRecord& record);

}  // namespace wakedb
