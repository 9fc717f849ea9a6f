#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>

#include "runtime/sync.h"

namespace wakedb {

// Adapts the large PUTs of flushes and other transfers to the measured speed of one bucket's
// uplink. A sender cannot see their progress, because the kernel or a proxy accepts megabytes at
// once. So on a shared link they must neither time out early, nor take most of it from commits
// (journal/log-congestion.md). Thread-safe.
class UploadPacer {
 public:
  // For every large PUT that succeeds. `transfer_time` is its latency above that of a small one.
  void RecordUpload(uint64_t size_bytes, Duration transfer_time, bool is_commit);

  // Zero unless recent uploads were slow.
  Duration GetMinAttemptTimeout(uint64_t size_bytes);

  // Returns at once unless recent large commits were slow, and at `deadline` at the latest.
  void WaitToStartUpload(uint64_t size_bytes, TimePoint deadline);

 private:
  // How many times longer uploads take than the rate of an attempt's default timeout allows.
  class SlowdownEstimate {
   public:
    explicit SlowdownEstimate(Duration half_life) : half_life_(half_life) {}

    void RecordSample(double slowdown, TimePoint now);
    double GetSlowdown(TimePoint now) const;

   private:
    const Duration half_life_;
    double slowdown_ = 0;
    double last_sample_ = 0;
    TimePoint sample_time_;
  };

  // Short, because writers may be waiting for a flush.
  static constexpr Duration kCommitHalfLife = 4s;

  // Returns zero if it has recorded the start.
  Duration StartUploadOrGetWait(uint64_t size_bytes);
  double GetCommitRate(TimePoint now) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  // Keeps the waiters in order, so that the objects of one flush are consecutive.
  Semaphore first_waiter_{1};

  std::mutex mutex_;
  SlowdownEstimate commit_slowdown_ ABSL_GUARDED_BY(mutex_){kCommitHalfLife};
  SlowdownEstimate upload_slowdown_ ABSL_GUARDED_BY(mutex_){30s};
  // A moving average of the large commits, as of `commit_time_`.
  double commit_bytes_per_second_ ABSL_GUARDED_BY(mutex_) = 0;
  TimePoint commit_time_ ABSL_GUARDED_BY(mutex_);
  TimePoint last_start_time_ ABSL_GUARDED_BY(mutex_);
  uint64_t last_size_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace wakedb
