#pragma once

#include <absl/base/thread_annotations.h>

#include <map>
#include <memory>

#include "database/common/node_context.h"
#include "log/stream_recovery.h"
#include "runtime/sync.h"
#include "storage/manifest.h"

namespace wakedb {

// A takeover that times out starts over, so this must suffice on the slowest link. Requests wait
// only until their own deadlines.
inline constexpr Duration kTakeoverTimeout = 24h;

// Log tails that total more than this fraction of memory_limit justify the buffers of any flush.
inline constexpr size_t kPrimaryTailDivisor = 8;

// Applies those of the committed `records` that follow the head of `pages`, and makes them visible.
Status ApplyMissingRecords(PageStore& pages, const std::vector<RecordRef>& records);

struct RecoveredPages {
  // Holds every committed record.
  std::shared_ptr<PageStore> pages;
  // T4: the claim must not be sent earlier. All other work of a takeover overlaps this wait.
  TimePoint lease_expiry_time = TimePoint::min();
  // Limits the large tails in memory. Keep it until the tail is uploaded.
  std::shared_ptr<void> tail_permit;
};

// Recovers databases from the streams of failed owners (T1 to T5). Thread-safe.
class TakeoverCoordinator {
 public:
  explicit TakeoverCoordinator(const NodeContext& node) : node_(node) {}

  // Whether policy lets this node close the owner's stream, which is not its own live one.
  bool MayTakeOver(const Owner& owner, TimePoint deadline);

  // Closes the owner's stream, once for all its databases.
  Result<std::shared_ptr<const ClosedStream>> CloseOwnerStream(const Owner& owner,
                                                               TimePoint deadline);

  // Deposes the processes below the cluster's format level, which makes them fail /readyz.
  void FenceOutdatedNodes();

  // Opens the pages of `manifest` for a claim of the next epoch. With `has_failed_owner`, it closes
  // that owner's stream and adds the database's committed records. `get_total_tail_bytes` returns
  // the size of the log tails of this node's primaries.
  Result<RecoveredPages> RecoverPages(const Manifest& manifest, bool has_failed_owner,
                                      std::shared_ptr<WakePacks> packs,
                                      const std::function<uint64_t()>& get_total_tail_bytes,
                                      TimePoint deadline);

  // Uploads the records after the base of `pages`, if there are any, for the claim that replaces
  // `manifest`. Queries may already run on `pages`.
  Result<std::optional<LayerId>> StoreInheritedTail(const Manifest& manifest, PageStore& pages,
                                                    TimePoint deadline);

  // Scans the stream while the failure detector is still deciding. It writes nothing, so a false
  // suspicion costs only GETs.
  void PrefetchStream(const SuspectedStream& suspect);

  // Whether a node is suspected or has just failed, so that most wakes are probably takeovers.
  bool ExpectsTakeovers() const { return GetTime() < burst_end_time_.load(); }

  // Frees old scans, and the closed streams that no takeover has used recently.
  void EvictUnusedStreams();

 private:
  // On a saturated link, a limit makes databases finish in sequence instead of all at the end.
  static constexpr size_t kMaxConcurrentUploads = 128;
  // The largest tail, with its serialized and compressed copies.
  static constexpr size_t kMemoryBytesPerLargeTail = 512 * kMiB;

  struct Sealing {
    // Set after T2, or after a failure.
    Future<std::monostate> seals_written;
    Future<Result<SealedStream>> result;
    std::atomic<bool> is_running = true;
  };
  struct Scan {
    Future<Result<ScannedStream>> end_of_stream;
    Future<std::monostate> seals_written;
    Future<Result<ScannedStream>> result;
  };

  template <typename T>
  struct CacheEntry {
    std::shared_ptr<T> value;
    TimePoint expiry_time;
  };

  std::shared_ptr<Sealing> StartSealing(const Owner& owner);
  static Result<SealedStream> WaitUntilSealed(Sealing& sealing, const Owner& owner,
                                              TimePoint deadline);
  // Writes the records after the base of `pages` as a layer, and installs it.
  Status FlushTail(const Manifest& manifest, PageStore& pages, bool caches_pages,
                   TimePoint deadline);

  const NodeContext& node_;
  Semaphore upload_permits_{kMaxConcurrentUploads};
  const size_t max_large_tail_count_ =
      node_.options.memory_limit_bytes == 0
          ? kMaxConcurrentUploads
          : std::max<size_t>(1, node_.options.memory_limit_bytes / 2 / kMemoryBytesPerLargeTail);
  Semaphore local_tail_permits_{max_large_tail_count_};
  // For takeovers that need another region's bucket, whose outage must not block the others.
  Semaphore remote_tail_permits_{std::max<size_t>(1, max_large_tail_count_ / 4)};
  const std::shared_ptr<ChunkBudget> chunk_budget_ =
      CreateChunkBudget(node_.options.memory_limit_bytes);
  std::atomic<TimePoint> burst_end_time_ = TimePoint::min();
  std::mutex mutex_;
  std::map<StreamId, CacheEntry<Scan>> scans_ ABSL_GUARDED_BY(mutex_);
  std::map<StreamId, CacheEntry<Sealing>> streams_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
