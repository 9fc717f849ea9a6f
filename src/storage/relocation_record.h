#pragma once

#include <optional>
#include <string>
#include <vector>

#include "storage/manifest.h"

namespace wakedb {

// Stored in each bucket that a database may have left or entered, and never deleted (M5).
struct RelocationRecord {
  static constexpr ObjectFormat kFormat = {"WKRL", 1};

  std::string name;
  // Every id under which this bucket may have objects of the database, oldest first.
  std::vector<StorageId> storage_ids;

  WAKEDB_FIELDS(name, storage_ids)
};

Result<std::optional<RelocationRecord>> ReadRelocationRecord(ObjectStore& store,
                                                             DatabaseId database_id,
                                                             const StoreContext& context);

// Returns the id of the database that has had `storage_id`. It reads every record in `store`.
Result<DatabaseId> FindDatabaseId(ObjectStore& store, StorageId storage_id,
                                  const StoreContext& context);

// Adds `storage_id` to the record. Has the outcomes of ObjectStore::PutObject().
Status ExtendRelocationRecord(ObjectStore& store, DatabaseId database_id, const std::string& name,
                              StorageId storage_id, const StoreContext& context);

// A primary writes its log to its own region's bucket, also before a relocation has stored its
// records. This marker in the home bucket lets a purge find that log after another move.
Status MarkFormerRegion(ObjectStore& home, DatabaseId database_id, const std::string& region,
                        const StoreContext& context);
Result<std::vector<std::string>> ListFormerRegions(ObjectStore& home, DatabaseId database_id,
                                                   const StoreContext& context);

// Returns the name of the layer's copy under `storage_id`.
LayerId MakeRelocatedLayerId(LayerId id, StorageId storage_id);

// Makes `snapshot` refer to the copies of its layers and history entries under `storage_id`.
void RenameSnapshotObjects(StorageId storage_id, StoredSnapshot& snapshot);

}  // namespace wakedb
