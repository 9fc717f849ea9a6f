#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "base/result.h"
#include "runtime/sync.h"

namespace wakedb {

// Gives the node's link to the queries that read from peers' disks, ahead of the copies of layers.
// Such a query makes tens of serial reads, and each waits behind the copied bytes that are in
// flight (journal/replaced-disk.md). Thread-safe.
class CopyPacer {
 public:
  // For each block of a query that a peer has. `mean_latency` is that of the peer's recent answers.
  void RecordPeerRead(Duration mean_latency) {
    mean_latency_ = mean_latency;
    read_time_ = GetTime();
  }

  // While queries read from peers, one download runs at a time, and the next one waits for a
  // multiple of its duration that grows with their latency.
  Result<std::string> RunDownload(absl::FunctionRef<Result<std::string>()> download) {
    if (!HasRecentRead()) return download();
    const std::lock_guard lock(download_mutex_);
    if (HasRecentRead()) SleepUntil(resume_time_);
    const TimePoint start_time = GetTime();
    Result<std::string> bytes = download();
    const Duration pause =
        (GetTime() - start_time) * (mean_latency_.load() / 1us) / (kHalfRateLatency / 1us);
    resume_time_ = GetTime() + std::min(pause, kMaxPause);
    return bytes;
  }

 private:
  static constexpr Duration kReadLifetime = 1s;
  // At this latency of the reads, downloads get half of the time.
  static constexpr Duration kHalfRateLatency = 1ms;
  // Keeps a minimum rate, because copies are what ends those reads.
  static constexpr Duration kMaxPause = 1s;

  bool HasRecentRead() const { return GetTime() - kReadLifetime < read_time_.load(); }

  std::atomic<Duration> mean_latency_{};
  std::atomic<TimePoint> read_time_ = TimePoint::min();
  FiberMutex download_mutex_;
  // Guarded by `download_mutex_`.
  TimePoint resume_time_ = TimePoint::min();
};

}  // namespace wakedb
