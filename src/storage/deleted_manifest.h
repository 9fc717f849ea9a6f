#pragma once

// The last manifest of a deleted database outlives the reuse of its name as a separate object, from
// which a fork can start until the database is purged (D1 to D3).

#include "storage/manifest.h"

namespace wakedb {

inline constexpr std::string_view kDeletedManifestPrefix = "deleted/";
inline constexpr std::string_view kPurgeHintPrefix = "purge-hints/";

// Returns "deleted/<name>/<storage id>".
std::string MakeDeletedManifestPath(std::string_view name, StorageId storage_id);

// The marker is stored beside each deleted manifest. Without it, a database whose deleted manifest
// is lost would look like a cancelled creation once its name is reused.
std::string MakeDeletionMarkerPath(StorageId storage_id);

// D1: copies a restorable tombstone to its deleted manifest, and then removes the snapshot from the
// tombstone. Returns a tombstone that a creator may replace. Has the outcomes of SwapManifest().
Result<VersionedManifest> ArchiveTombstone(ObjectStore& store, const std::string& name,
                                           VersionedManifest tombstone,
                                           const StoreContext& context);

// Returns nothing if `path` has no object.
Result<std::optional<Manifest>> ReadDeletedManifest(ObjectStore& store, std::string_view path,
                                                    const StoreContext& context);

// D2: the marker is never deleted, so a deleted manifest that lands late restores nothing.
Status MarkDatabasePurged(ObjectStore& store, StorageId storage_id, const StoreContext& context);
Result<bool> IsDatabasePurged(ObjectStore& store, StorageId storage_id,
                              const StoreContext& context);

// A permanent deletion stores no deleted manifest, and a creator may replace its tombstone. A purge
// hint precedes that tombstone, so that a repeated purge or a collector finds the storage id by the
// name. It does not prove that the database was deleted.
std::string MakePurgeHintPath(std::string_view name, StorageId storage_id);
Status WritePurgeHint(ObjectStore& store, std::string_view name, StorageId storage_id,
                      const StoreContext& context);
Result<std::vector<StorageId>> ListPurgeHints(ObjectStore& store, std::string_view name,
                                              const StoreContext& context);

}  // namespace wakedb
