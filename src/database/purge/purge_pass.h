#pragma once

#include "database/api/job.h"
#include "database/routing/owner_control.h"

namespace wakedb {

inline constexpr Duration kPurgeTimeout = 2min;

// Keeps only a pack that was built from a layer of the name's live database.
Status DeleteUnusedPacks(ObjectStore& store, const std::string& name, const StoreContext& context);

// Receives the storage id of an unfinished fork before its objects are deleted.
using LocationRecorder = std::function<Status(const StorageLocation&)>;

// P4: erases the target's log records and wake packs, and each layer of its storage ids and of
// `known_locations` that no fork pins. It assumes nothing about earlier passes, so it also removes
// what has arrived since. Returns the target's storage ids.
Result<std::vector<StorageLocation>> RunPurgePass(const NodeContext& node, OwnerControl& control,
                                                  const PurgeTarget& target,
                                                  std::span<const StorageLocation> known_locations,
                                                  const LocationRecorder& record_location,
                                                  const StoreContext& context);

}  // namespace wakedb
