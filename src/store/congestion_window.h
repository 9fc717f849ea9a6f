#pragma once

#include <vector>

#include "base/bytes.h"
#include "store/recovery_timer.h"

namespace wakedb {

// Limits the bytes in flight to what the network and the CPU can carry. A saturated resource sends
// no 503: it queues, so latency grows in proportion to the bytes in flight. Latency that stays high
// while they fall becomes the new baseline. It may also be the queue of other nodes, so a large
// rise counts only after it has outlasted the smallest window, to which they all fall.
// See journal/store-congestion.md and journal/store-recovery.md. Not thread-safe.
class CongestionWindow {
 public:
  static constexpr double kMinWindowBytes = 512 * kKiB;
  // The window exceeds this only while it is in use, which bounds the queue after a sudden
  // overload.
  static constexpr double kIdleWindowBytes = 128 * kMiB;

  struct Sample {
    Duration latency;
    // How long the attempt's fiber waited for its worker before it started.
    Duration scheduling_delay;
    // In flight when the attempt started.
    size_t start_bytes;
    bool has_timed_out = false;
  };

  // A median latency up to `min_target_latency` never counts as congestion.
  explicit CongestionWindow(Duration min_target_latency)
      : min_target_latency_(min_target_latency) {}

  // The window grows while the median latency is below it.
  Duration GetTargetLatency() const;
  size_t GetWindowBytes() const { return static_cast<size_t>(window_bytes_); }

  // Whether the link was saturated so recently that optional load should stay off.
  bool WasRecentlyCongested(TimePoint now) const { return recovery_timer_.IsRecovering(now); }

  // Call it before an attempt starts. After an idle period, the store's latency is measured anew.
  void RestartIfIdle(TimePoint now, size_t in_flight_bytes);
  // `end_bytes` are in flight now.
  void RecordSample(TimePoint now, const Sample& sample, size_t end_bytes);

 private:
  // Whether so many attempts of the current interval have timed out that the cause is the load.
  bool HasLoss() const;
  void UpdateWindow(TimePoint now, Duration median, double mean_start_bytes, double end_bytes);
  // Raises `verified_baseline_` if the latency has stayed high at the smallest window.
  void VerifyBaseline(TimePoint now, Duration median, double mean_start_bytes);

  Duration min_target_latency_;
  double window_bytes_ = kIdleWindowBytes;
  // The median latency without queueing. Zero until the first interval ends.
  Duration baseline_{};
  // `baseline_` exceeds it by at most a harmless queue.
  Duration verified_baseline_ = Duration::max();
  // Since `start_time`, latency has been high at the smallest window.
  struct {
    TimePoint start_time = kNoDeadline;
    Duration first_median{};
    Duration min_median{};
  } plateau_;
  // The target before `verified_baseline_` rose. Until `expiry_time`, optional load stays off above
  // it, because that load could keep a queue at the new baseline.
  struct {
    Duration latency{};
    TimePoint expiry_time;
  } former_target_;
  // The previous interval's median latency, divided by the target.
  double previous_latency_ratio_ = 0;
  // The interval with the most bytes in flight since the window began to shrink.
  struct {
    double start_bytes = 0;
    Duration median_latency{};
  } peak_;
  RecoveryTimer recovery_timer_;

  // Of the current interval.
  TimePoint interval_end_time_;
  std::vector<Duration> latencies_;
  Duration scheduling_delay_sum_{};
  double start_bytes_sum_ = 0;
  size_t slow_count_ = 0;
  size_t timeout_count_ = 0;
};

}  // namespace wakedb
