#pragma once

#include <map>
#include <memory>
#include <set>

#include "database/common/node_context.h"
#include "log/slot_index.h"
#include "runtime/sync.h"
#include "storage/manifest.h"

namespace wakedb {

// Does the reads of a takeover while the failure detector is still deciding (journal/takeover.md).
// It writes nothing, so a false suspicion costs only GETs. Thread-safe.
class TakeoverPrefetcher {
 public:
  explicit TakeoverPrefetcher(const NodeContext& node) : node_(node) {}

  // Scans the stream, and caches the changed pages of each database that would move to this node.
  // Does nothing while an earlier scan of the stream is retained.
  void PrefetchStream(const NodeRef& suspect, StreamId stream_id);

  // Waits for a running scan of the stream. Returns null if there is none or it failed.
  std::shared_ptr<const SlotIndex> WaitForScan(StreamId stream_id);

  // Whether the database was found in a suspect's stream and would move to this node.
  bool IsTakeoverCandidate(const std::string& name);
  // Whether a scan of a suspect's stream or its manifest reads are still running.
  bool IsFindingCandidates() const { return candidate_search_count_ > 0; }

  // Returns the snapshot of `manifest` followed by a prefix of the committed records of its epoch,
  // or null. Removes the prefetched pages of the database in either case.
  std::shared_ptr<PageStore> TakePages(const Manifest& manifest);

  // Called periodically.
  void EvictExpiredEntries();

 private:
  using ScanFuture = Future<std::shared_ptr<const SlotIndex>>;

  struct Scan {
    std::shared_ptr<ScanFuture> future;
    TimePoint expiry_time;
  };

  struct PrefetchedDatabase {
    std::string name;
    Manifest manifest;
    // Null until PrefetchPages().
    std::shared_ptr<PageStore> pages;
    TimePoint expiry_time;
  };

  // `successor_ids` are the nodes that would share the suspect's databases.
  Status PrefetchManifest(DatabaseId database_id, StreamId stream_id,
                          const std::vector<std::string>& successor_ids, TimePoint deadline);
  Status PrefetchPages(DatabaseId database_id, const SlotIndex& slots, TimePoint deadline);

  const NodeContext& node_;
  std::atomic<size_t> candidate_search_count_ = 0;
  std::mutex mutex_;
  std::map<StreamId, Scan> scans_;
  std::map<DatabaseId, PrefetchedDatabase> databases_;
  // The names in `databases_`.
  std::set<std::string> candidate_names_;
};

}  // namespace wakedb
