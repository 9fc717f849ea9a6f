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

// Returns what those of `records` that follow `head_lsn` add to a log tail.
size_t SumMissingRecordBytes(const std::vector<RecordRef>& records, Lsn head_lsn);
// Applies those of the committed `records` that follow the head of `pages`, and makes them visible.
Status ApplyMissingRecords(PageStore& pages, const std::vector<RecordRef>& records);

struct RecoveredPages {
  // Holds every committed record.
  std::shared_ptr<PageStore> pages;
  // T4: the claim must not be sent earlier. All other work of a takeover overlaps this wait.
  TimePoint lease_expiry_time = TimePoint::min();
  // For StoreInheritedTail().
  TransferPermit tail_permit;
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
  // that owner's stream and adds the database's committed records.
  Result<RecoveredPages> RecoverPages(const Manifest& manifest, bool has_failed_owner,
                                      std::shared_ptr<WakePacks> packs, TimePoint deadline);

  // Uploads the records after the base of `pages`, if there are any, for the claim that replaces
  // `manifest`. Queries may already run on `pages`.
  Result<std::optional<LayerId>> StoreInheritedTail(const Manifest& manifest, PageStore& pages,
                                                    TransferPermit permit, TimePoint deadline);

  // Scans the stream while the failure detector is still deciding. It writes nothing, so a false
  // suspicion costs only GETs.
  void PrefetchStream(const SuspectedStream& suspect);

  // Whether a node is suspected or has just failed, so that most wakes are probably takeovers.
  bool ExpectsTakeovers() const { return GetTime() < burst_end_time_.load(); }

  // Frees old scans, and the closed streams that no takeover has used recently.
  void EvictUnusedStreams();

 private:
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
  // Gives `recovered` the records of the inherited tail and of `stream`, which may be null.
  Status LoadTail(const Manifest& manifest, const ClosedStream* stream, RecoveredPages& recovered,
                  TimePoint deadline);

  const NodeContext& node_;
  const std::shared_ptr<ChunkBudget> chunk_budget_ =
      CreateChunkBudget(node_.options.memory_limit_bytes);
  std::atomic<TimePoint> burst_end_time_ = TimePoint::min();
  std::mutex mutex_;
  std::map<StreamId, CacheEntry<Scan>> scans_ ABSL_GUARDED_BY(mutex_);
  std::map<StreamId, CacheEntry<Sealing>> streams_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
