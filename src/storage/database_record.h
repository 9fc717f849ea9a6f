#pragma once

// Layers, pins and log records carry a database's id, but its manifest is stored under its name,
// which a later database can reuse. These objects tell what became of an id. Each storage id
// of a relocated database has its own record, and counts as deleted once the database has left it.

#include "storage/manifest.h"

namespace wakedb {

inline constexpr std::string_view kDatabaseRecordPrefix = "databases/";

// Stored in the home bucket before any other object of the database. Immutable.
struct DatabaseRecord {
  static constexpr ObjectFormat kFormat = {"WKDR", 1};

  StorageId database_id;
  std::string name;
  // The database's first manifest may replace only this revision (G5).
  uint64_t tombstone_revision = 0;
  // Empty unless the database is a fork.
  std::string pin_path;

  WAKEDB_FIELDS(database_id, name, tombstone_revision, pin_path)
};

// The phase only advances.
enum class DatabasePhase : uint8_t {
  kUnknown,  // The id has no record. Its objects are never deleted.
  kCreating,
  kLive,
  kDeleted,  // Or its creation was cancelled. Forks may still use its layers.
  kRetired,  // Every object of the id is garbage.
};

struct DatabaseState {
  DatabasePhase phase = DatabasePhase::kUnknown;
  // Both are set from kCreating to kDeleted. Unless kLive, the manifest may be another database's.
  DatabaseRecord record;
  VersionedManifest stored;
};

std::string MakeDatabaseRecordPath(StorageId storage_id);

Result<DatabaseState> ReadDatabaseState(ObjectStore& store, StorageId storage_id,
                                        const StoreContext& context);
// Finds the database in `store` under any storage id. Its phase there need not only advance,
// and another bucket may have the live manifest.
Result<DatabaseState> ReadStateByDatabaseId(ObjectStore& store, DatabaseId database_id,
                                            const StoreContext& context);

// N7: records that a database has replaced the name's `tombstone_revision`, which names none.
Status MarkCreationFinished(ObjectStore& store, std::string_view name, uint64_t tombstone_revision,
                            const StoreContext& context);
// N7, for `stored`, which was read from `store`. Fails with kCorrupt if it is that tombstone and
// still current, because duplicates of its PUTs have then replaced a lost manifest.
Status CheckCreationIsUnfinished(ObjectStore& store, const std::string& name,
                                 const VersionedManifest& stored, const StoreContext& context);

Result<bool> IsDatabaseRetired(ObjectStore& store, StorageId storage_id,
                               const StoreContext& context);
// `name` is that of the id's record, which the marker replaces.
Status MarkDatabaseRetired(ObjectStore& store, StorageId storage_id, const StoreContext& context,
                           std::string_view name = {});
// Returns that name. It is empty in a marker of a release before 0.5.0.
Result<std::string> ReadRetiredName(ObjectStore& store, StorageId storage_id,
                                    const StoreContext& context);

// For a reader of `database_id` that found a layer missing. Fails with a retryable error if the
// layer may have been collected, and succeeds if its absence is corruption.
Status CheckLayerIsCurrent(ObjectStore& store, DatabaseId database_id, const LayerId& layer_id,
                           const StoreContext& context);

// Writes an object that is harmless if it lands late, so an unknown outcome is kUnavailable.
Status PutImmutableObject(ObjectStore& store, std::string_view path, std::string bytes,
                          const StoreContext& context);

Result<bool> HasObject(ObjectStore& store, std::string_view path, const StoreContext& context);

}  // namespace wakedb
