#pragma once

// Lets a purge erase a database whose record is damaged or lost.

#include "storage/database_record.h"

namespace wakedb {

// The result has `tombstone_revision` 0, so it is valid only for a deleted database.
Result<DatabaseRecord> ReconstructRecord(ObjectStore& store, const std::string& name,
                                         StorageId storage_id, const StoreContext& context);

// Like ReadDatabaseState(), but replaces a damaged record. `storage_id` must belong to a database
// that was deleted under `name`.
Result<DatabaseState> ReadDeletedDatabaseState(ObjectStore& store, const std::string& name,
                                               StorageId storage_id, const StoreContext& context);

}  // namespace wakedb
