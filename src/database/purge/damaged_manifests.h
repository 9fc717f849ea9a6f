#pragma once

// Lets a purge erase a database whose manifest cannot be decoded. The manifests that these
// functions return have only the database's ids and bucket.

#include "database/routing/owner_control.h"

namespace wakedb {

// An upper bound on the number of revisions of one database's manifest.
inline constexpr uint64_t kLostRevisionCount = uint64_t{1} << 32;

Result<Manifest> ReconstructManifest(const RegionalStores& stores, ObjectStore& store,
                                     StorageId storage_id, const StoreContext& context);

// C6: replaces the name's damaged manifest with a permanent tombstone. Returns the databases that
// may have had that manifest, or none if it is not damaged. Fails with kNotFound if `database_id`
// is not among them.
Result<std::vector<Manifest>> ReplaceDamagedManifest(const NodeContext& node, OwnerControl& control,
                                                     const std::string& name,
                                                     std::optional<DatabaseId> database_id,
                                                     const std::stop_token& stop_token,
                                                     const StoreContext& context);

}  // namespace wakedb
