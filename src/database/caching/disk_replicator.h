#pragma once

#include <absl/container/flat_hash_map.h>

#include "database/caching/cache_messages.h"
#include "database/caching/cache_peers.h"
#include "database/caching/fill_tracker.h"
#include "storage/cache/block_source.h"

namespace wakedb {

// Keeps a database on the disks of its first two nodes in rendezvous order, where that is worth
// their space (journal/peer-cache.md). Each node offers what it has, and the receiver decides. That
// makes second copies, and fills a new or emptied node before its misses would. Thread-safe.
class DiskReplicator {
 public:
  DiskReplicator(const NodeContext& node, CachePeers& peers, FillTracker& fills,
                 BlockSourceFactory create_source)
      : node_(node), peers_(peers), fills_(fills), create_source_(std::move(create_source)) {}

  // Runs as long as the process. The node must have a disk cache.
  void SendOffersPeriodically();
  // Returns the ids of those that no disk may hold any more.
  std::vector<DatabaseId> HandleOffers(const std::vector<CacheOffer>& offers);
  // Opens the database in the disk cache without a query, which applies its `cache_policy`.
  void OpenDatabase(const std::string& name, const Manifest& manifest,
                    uint64_t offered_hit_count = 0);

 private:
  struct Attempt {
    uint64_t snapshot_version = 0;
    bool is_pinned = false;
    TimePoint retry_time;
  };

  // Returns the number of databases on this node's disk.
  size_t SendOffers();
  void SendOffersToNode(const NodeInfo& peer, std::span<const CacheOffer> offers);
  // Whether the offer needs a fill. Otherwise it may still raise the rank of an existing copy.
  bool EvaluateOffer(const CacheOffer& offer);
  Status AcceptOffer(const CacheOffer& offer);

  const NodeContext& node_;
  CachePeers& peers_;
  FillTracker& fills_;
  const BlockSourceFactory create_source_;
  std::mutex mutex_;
  // The recent fills, so that one that is slow or has failed is not repeated at each offer.
  absl::flat_hash_map<DatabaseId, Attempt> attempts_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
