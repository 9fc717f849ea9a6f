#pragma once

// Finds and purges the deleted databases that are still stored (docs/retention.md).

#include "database/api/administration.h"
#include "database/common/node_context.h"
#include "database/routing/owner_control.h"
#include "storage/database_record.h"
#include "storage/manifest.h"

namespace wakedb {

inline constexpr Duration kPurgeTimeout = 2min;

// Implements Administration::ListDeletedDatabases().
Result<DeletedDatabaseListing> ListRestorableDatabases(const NodeContext& node,
                                                       const std::string& name,
                                                       const std::string& start_after,
                                                       size_t max_count,
                                                       const StoreContext& context);

// Returns the last manifest of `database_id`, or else of the only restorable database that was
// deleted under `name`.
Result<Manifest> FindRestorableManifest(const NodeContext& node, const std::string& name,
                                        std::optional<DatabaseId> database_id,
                                        const StoreContext& context);

// Purges `database_id`, or else every database deleted under `name`. Sets `has_match` if there is
// one, also on failure: garbage collection can finish the purge before a retry. It purges nothing
// if `stop_token` is stopped when it has found them.
Status PurgeDeletedManifests(const NodeContext& node, OwnerControl& control,
                             const std::string& name, std::optional<DatabaseId> database_id,
                             const std::stop_token& stop_token, bool& has_match,
                             const StoreContext& context);

// Deletes the wake packs and log records of a deleted database, and its layers that no fork pins.
Status PurgeDatabaseObjects(const NodeContext& node, OwnerControl& control, const std::string& name,
                            const Manifest& manifest, const StoreContext& context);

// G6 for a deleted database whose purge hint shows that a purge may have been interrupted.
Status ResumeLogErasure(const NodeContext& node, OwnerControl& control, ObjectStore& store,
                        const DatabaseRecord& record);

}  // namespace wakedb
