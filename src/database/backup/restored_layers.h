#pragma once

// A restored database lists layers of its own that are not in its bucket yet (B8). Until they are
// copied, its restore record leads each read to `backup_store`.

#include <absl/base/thread_annotations.h>

#include <set>

#include "database/backup/layer_transfer.h"
#include "database/common/node_context.h"

namespace wakedb {

// Stores the record in `home` for the layers of `snapshot`, which has the names in `backup_store`,
// and gives `snapshot` the names in `home`.
Status WriteRestoreRecord(ObjectStore& home, StorageId storage_id, StoredSnapshot& snapshot,
                          const StoreContext& context);
Result<bool> HasRestoreRecord(ObjectStore& home, StorageId storage_id, const StoreContext& context);

// Returns `stores` with that fallback in each GET of a layer, or unchanged if `backup_store` is
// null.
RegionalStores AddRestoreFallback(RegionalStores stores,
                                  const std::shared_ptr<ObjectStore>& backup_store);

// Copies the layers of restored databases into their buckets. Thread-safe.
class RestoreCopier {
 public:
  // `stores` have no fallback. The arguments must live as long as the process.
  RestoreCopier(const NodeContext& node, const RegionalStores& stores)
      : node_(node), stores_(stores) {}

  // Starts the scan of the local bucket, which repeats each request that is dropped or fails, and
  // cancels each restore that has exceeded its timeout.
  void StartScan();
  // Never suspends.
  void RequestCopy(const std::string& home_region, StorageId storage_id);

 private:
  Status CopyLayers(ObjectStore& home, StorageId storage_id);

  const NodeContext& node_;
  const RegionalStores& stores_;
  MemoryPool buffers_{{.max_count = 4}};
  Semaphore running_permits_{4};
  std::mutex mutex_;
  std::set<StorageId> requested_ids_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
