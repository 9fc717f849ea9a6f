#pragma once

#include "database/api/administration.h"
#include "database/common/node_context.h"
#include "storage/manifest.h"
#include "storage/storage_engine.h"
#include "storage/transfer_limits.h"

namespace wakedb {

// One commit of a database: a stored snapshot and the records to apply to it.
struct ForkPoint {
  StoredSnapshot base;
  // Null if `records` are small.
  TransferPermit permit;
  std::vector<RecordRef> records;
};

// Finds the commit that `source` selects in the history of `manifest`. A token or timestamp that
// selects no retained commit is kInvalidArgument. So is a timestamp after both the snapshot's
// commit and `flush_start_time`, because `manifest` may lack the commits up to it. Large records
// need a permit of `pool` by `permit_deadline`. `layer_store` replaces the home bucket.
Result<ForkPoint> FindForkPoint(const NodeContext& node, const Manifest& manifest,
                                const ForkSource& source, WallTime flush_start_time,
                                StoreContext context, MemoryPool& pool, TimePoint permit_deadline,
                                ObjectStore* layer_store = nullptr);

// Returns a page store whose visible snapshot is that commit. `database_id` names its cache
// entries.
Result<std::shared_ptr<PageStore>> OpenForkPoint(StorageEngine& storage, ObjectStore& store,
                                                 DatabaseId database_id, const ForkPoint& point);

// Returns the first snapshot of a fork, uploading the records as its own layers of epoch 0.
// `point.base` must be pinned.
Result<StoredSnapshot> BuildForkSnapshot(StorageEngine& storage, ObjectStore& store,
                                         DatabaseId fork_id, const ForkPoint& point,
                                         TimePoint deadline);

// Adds `last_token`, of the last state before the damaged commits, to `damage`.
std::unexpected<Error> MakeDamagedCommitError(const Error& damage, const CommitToken& last_token);

}  // namespace wakedb
