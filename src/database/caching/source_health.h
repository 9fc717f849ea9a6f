#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "base/bytes.h"
#include "base/metrics.h"
#include "runtime/sync.h"

namespace wakedb {

// Calls `wait_until` with successive deadlines until it returns true, and returns the sum of their
// intervals, or nothing once that reaches `timeout`. The time by which a call returns late does not
// count: it is this node's wait for a CPU, which would delay a GET from the store as much.
inline std::optional<Duration> WaitExcludingLocalDelay(
    Duration timeout, absl::FunctionRef<bool(TimePoint)> wait_until) {
  constexpr Duration kInterval = 5ms;
  for (Duration wait_time{}; wait_time < timeout;) {
    wait_time += kInterval;
    if (wait_until(GetTime() + kInterval)) return wait_time;
  }
  return std::nullopt;
}

// Decides whether a peer or `cache_store` currently answers faster than the store would.
// Thread-safe; concurrent samples can be lost.
class SourceHealth {
 public:
  // About the time of a GET that is slower than most.
  static Duration GetReadTimeout(uint64_t size_bytes) { return ScaleBySize(50ms, size_bytes); }

  // Scaled to a small read.
  Duration GetMeanLatency() const { return mean_latency_; }
  bool IsHealthy() const { return GetMeanLatency() < kMaxMeanLatency; }

  // An unhealthy source still gets a few requests, which detect its recovery.
  bool AdmitRequest() {
    if (IsHealthy()) return true;
    const TimePoint now = GetTime();
    TimePoint probe_time = probe_time_;
    return now >= probe_time &&
           probe_time_.compare_exchange_strong(probe_time, now + kProbeInterval);
  }

  // Calls `send_request` with its deadline on a new fiber with `tag`, and records its latency. A
  // miss is an answer. After `timeout` the request continues, so `send_request` must own its state.
  template <typename Function>
  auto RunRequest(uint64_t size_bytes, Duration timeout, WorkTag tag, Function send_request) {
    using Reply = decltype(send_request(TimePoint()));
    const auto outcome = std::make_shared<Future<std::pair<Reply, Duration>>>();
    SpawnFiber(
        [outcome, timeout, send_request = std::move(send_request)] {
          const TimePoint start_time = GetTime();
          Reply reply = send_request(start_time + timeout + kMaxLocalDelay);
          outcome->SetValue({std::move(reply), GetTime() - start_time});
        },
        tag);
    const std::optional<Duration> wait_time = WaitExcludingLocalDelay(
        timeout, [&](TimePoint deadline) { return outcome->WaitForValue(deadline) != nullptr; });
    if (!wait_time) {
      RecordLatency(size_bytes, Duration::max());
      return Reply(MakeError(ErrorCode::kTimeout, "a cache did not answer within {:.0f} ms",
                             ToMilliseconds(timeout)));
    }
    auto& [reply, elapsed] = *outcome->WaitForValue();
    RecordLatency(size_bytes, reply ? std::min(elapsed, *wait_time) : Duration::max());
    return std::move(reply);
  }

 private:
  static constexpr Duration kMaxMeanLatency = 25ms;
  static constexpr Duration kProbeInterval = 250ms;
  // What this node's own delays may add to the timeout of one request.
  static constexpr Duration kMaxLocalDelay = 500ms;

  void RecordLatency(uint64_t size_bytes, Duration elapsed) {
    const Duration timeout = GetReadTimeout(size_bytes);
    const Duration latency =
        GetReadTimeout(0) * (1000 * std::min(elapsed, timeout) / timeout) / 1000;
    const Duration mean = mean_latency_;
    mean_latency_ = mean + (latency - mean) / (mean < kMaxMeanLatency ? 16 : 2);
  }

  static Duration ScaleBySize(Duration duration, uint64_t size_bytes) {
    return duration + duration * static_cast<int64_t>(size_bytes) / int64_t{kMiB};
  }

  std::atomic<Duration> mean_latency_{};
  std::atomic<TimePoint> probe_time_ = TimePoint::min();
};

struct SourceMetrics {
  explicit SourceMetrics(const std::string& source)
      : hits(RegisterReadCounter(source, "hit")),
        misses(RegisterReadCounter(source, "miss")),
        errors(RegisterReadCounter(source, "error")),
        read_bytes(RegisterCounter("wakedb_remote_cache_read_bytes_total",
                                   "Bytes read from peers' disks and from cache_store.",
                                   {{"source", source}})) {}

  static prometheus::Counter& RegisterReadCounter(const std::string& source, const char* outcome) {
    return RegisterCounter("wakedb_remote_cache_reads_total",
                           "Reads sent to peers' disks and to cache_store.",
                           {{"source", source}, {"outcome", outcome}});
  }

  prometheus::Counter& hits;
  prometheus::Counter& misses;
  // Failed, timed out or damaged.
  prometheus::Counter& errors;
  prometheus::Counter& read_bytes;
};

}  // namespace wakedb
