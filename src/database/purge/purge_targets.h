#pragma once

// Decides which databases a purge erases. Every target that these functions return is deleted for
// good (P1), so nothing that erases it needs to check that again.

#include "database/api/job.h"
#include "storage/manifest.h"
#include "store/regional_stores.h"

namespace wakedb {

// `manifest` is a tombstone, a deleted manifest, or was read before its database's deletion.
PurgeTarget MakePurgeTarget(const std::string& name, const Manifest& manifest);

// Returns the database's storage ids in every bucket, those of `target.home_region` last.
Result<std::vector<StorageLocation>> FindStorageLocations(const RegionalStores& stores,
                                                          const PurgeTarget& target,
                                                          const StoreContext& context);

// Returns `database_id`, or else every database that was deleted under `name`, if it may still have
// objects. The name's last tombstone must be archived (D1).
Result<std::vector<PurgeTarget>> FindPurgeTargets(const RegionalStores& stores,
                                                  const std::string& name,
                                                  std::optional<DatabaseId> database_id,
                                                  const StoreContext& context);

// P2, for a purge hint in `store`. Returns its database if that was deleted permanently. The
// request that stored the hint may instead have failed before its tombstone.
Result<std::optional<PurgeTarget>> FindInterruptedPurge(const RegionalStores& stores,
                                                        ObjectStore& store, const std::string& name,
                                                        StorageId storage_id,
                                                        const StoreContext& context);

}  // namespace wakedb
