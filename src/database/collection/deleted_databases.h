#pragma once

// Finds the deleted databases that are still stored (docs/retention.md).

#include "database/api/administration.h"
#include "database/common/node_context.h"
#include "storage/manifest.h"

namespace wakedb {

struct DeletedManifest {
  std::string name;
  Manifest manifest;
  // A purge has begun.
  bool is_purged = false;
};

struct DamagedManifest {
  ObjectStore* store = nullptr;
  StorageId storage_id;
  Error error;
  std::string name;
};

struct DeletedManifests {
  std::vector<DeletedManifest> entries;
  std::vector<DamagedManifest> damaged;
};

struct DeletedManifestPage : DeletedManifests {
  std::optional<std::string> next_cursor;
};

// Reads those of `name`, or of any name if that is empty. A name can have had its home in any
// bucket. A cursor is "<name>/<id>".
Result<DeletedManifestPage> ReadDeletedManifestPage(const std::vector<ObjectStore*>& stores,
                                                    const std::string& name,
                                                    const std::string& start_after,
                                                    size_t max_count, const StoreContext& context);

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

// Returns all deleted manifests of `name` in `stores`, without their lists of layers.
Result<DeletedManifests> ReadDeletedManifests(const std::vector<ObjectStore*>& stores,
                                              const std::string& name, const StoreContext& context);

}  // namespace wakedb
