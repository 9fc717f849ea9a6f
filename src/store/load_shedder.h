#pragma once

#include <absl/base/thread_annotations.h>

#include <array>
#include <atomic>
#include <mutex>
#include <optional>

#include "runtime/runtime.h"

namespace wakedb {

// Paces one node's optional attempts on one bucket, at a rate that falls steeply as the bucket gets
// slower. All nodes see the same delay, so together they leave room for heartbeats, commits and
// wakes. A CongestionWindow cannot do that: where hundreds of nodes fill a queue, no node shortens
// it by sending less. A delay that outlasts a low rate is no such queue, and stops counting. See
// journal/store-overload.md. Thread-safe.
class LoadShedder {
 public:
  struct Options {
    // The rate doubles at most this often. Otherwise the attempts that wait on all nodes would
    // start together when the delay falls, and fill the queue again.
    Duration doubling_time;
    // Once the rate is limited, it grows only while the queueing delay is below this.
    Duration target_delay;
    size_t max_waiter_count;
  };

  explicit LoadShedder(const Options& options) : options_(options) {}

  struct Sample {
    // Without the wait for a connection.
    Duration latency;
    // The part of it before a large body started, if known.
    std::optional<Duration> first_byte_latency;
    uint64_t size_bytes = 0;
    bool is_answered = true;
    bool is_write = false;
  };

  // For every attempt that was answered or timed out, optional or not.
  void RecordSample(const Sample& sample);
  bool IsShedding() const { return GetTime() < recovery_time_.load(); }

  // Waits until the rate allows an optional attempt with a body of `size_bytes`. Returns false at
  // `deadline`, or if too many attempts wait.
  bool WaitToChargeAttempt(uint64_t size_bytes, TimePoint deadline);
  // Replaces the charge of a body by the size that it turned out to have.
  void CorrectCharge(uint64_t charged_bytes, uint64_t actual_bytes);

 private:
  // The latency of reads or of writes that is not due to a queue of optional attempts.
  class Baseline {
   public:
    // Returns the queueing delay, which is negative for a sample below the mean of a slow bucket.
    Duration RecordSample(const Sample& sample, bool is_rate_low, TimePoint now);

   private:
    void FinishPeriod(TimePoint now);

    // In this window and the previous one.
    std::array<Duration, 2> min_latencies_ = {Duration::max(), Duration::max()};
    TimePoint window_end_time_;
    // The mean latency above that minimum that has outlasted a low rate.
    Duration service_delay_{};

    struct Period {
      TimePoint end_time;
      bool is_rate_low = true;
      int64_t answer_count = 0;
      int64_t timeout_count = 0;
      Duration total_delay{};
    };
    Period period_;
    // Of the previous period, if the rate was low throughout.
    std::optional<Duration> low_rate_delay_;
  };

  // Returns zero if it has charged the attempt, and otherwise the time until it could.
  Duration ChargeOrGetWait(uint64_t size_bytes);

  const Options options_;
  std::atomic<size_t> waiter_count_ = 0;
  // Unless the delay is high meanwhile, the rate has no limit from then on. Written under `mutex_`.
  std::atomic<TimePoint> recovery_time_ = TimePoint::min();

  std::mutex mutex_;
  // A moving average as of `sample_time_`.
  Duration queueing_delay_ ABSL_GUARDED_BY(mutex_){};
  TimePoint sample_time_ ABSL_GUARDED_BY(mutex_);
  Baseline read_baseline_ ABSL_GUARDED_BY(mutex_);
  Baseline write_baseline_ ABSL_GUARDED_BY(mutex_);
  // The charged bytes that the rate had not yet covered at `debt_time_`.
  double debt_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  TimePoint debt_time_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
