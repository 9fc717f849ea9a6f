#pragma once

#include <deque>

#include "database/caching/cache_bucket.h"
#include "database/caching/fill_tracker.h"
#include "database/caching/source_health.h"

namespace wakedb {

// This node's share of the work on `cache_store`, a low-latency bucket with disposable copies of
// layers (journal/cache-store.md): it runs updates, and removes what has expired. Thread-safe.
class CacheStore {
 public:
  // Brings a database's objects up to its current manifest, and renews their expiry.
  struct Update {
    std::string name;
    DatabaseId database_id;
    // Which missing layers to copy. `cache_policy` "always" copies all.
    bool copies_all = false;
    std::vector<uint64_t> missed_layers;
    std::vector<uint64_t> damaged_layers;
    // Optional. It gets null after a failure.
    std::function<void(const CacheDirectoryObject*)> handle_result;
  };

  // `store` is the scheduled `cache_store`.
  CacheStore(const NodeContext& node, FillTracker& fills, ObjectStore& store)
      : node_(node), fills_(fills), bucket_(store) {}

  // They run as long as the process.
  void StartFibers();

  CacheBucket& GetBucket() { return bucket_; }
  SourceHealth& GetHealth() { return health_; }
  bool IsRemote(const ObjectStore* store) const {
    return store != &node_.stores.GetStore(node_.GetLocalNode().region);
  }
  // Whether a database in use needs an update so that it does not expire.
  bool NeedsRenewal(const CacheDirectoryObject& directory) const;

  // Returns false if the queue is full, or already has the database. Never suspends.
  bool QueueUpdate(Update update);
  // Call it before FillTracker::CancelFills().
  void CancelUpdates(DatabaseId database_id);

 private:
  void RunUpdates();
  Result<CacheDirectoryObject> ApplyUpdate(const Update& update, const Manifest& manifest,
                                           const std::stop_token& stop_token);
  Status CopyLayer(const Manifest& manifest, const LayerInfo& layer,
                   const std::stop_token& stop_token);
  Status SweepPartitions();

  const NodeContext& node_;
  FillTracker& fills_;
  CacheBucket bucket_;
  SourceHealth health_;

  std::mutex mutex_;
  ConditionVariable update_queued_;
  std::deque<Update> updates_;
  // The databases of the queued and the running updates.
  absl::flat_hash_set<DatabaseId> updating_ids_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
