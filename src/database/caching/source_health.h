#pragma once

#include <atomic>

#include "base/bytes.h"
#include "base/metrics.h"
#include "runtime/runtime.h"

namespace wakedb {

// Decides whether a peer or `cache_store` currently answers faster than the store would.
// Thread-safe; concurrent samples can be lost.
class SourceHealth {
 public:
  // About the time of a GET that is slower than most.
  static Duration GetReadTimeout(uint64_t size_bytes) { return ScaleBySize(50ms, size_bytes); }

  bool IsHealthy() const { return mean_latency_.load() < kMaxMeanLatency; }

  // An unhealthy source still gets a few requests, which detect its recovery.
  bool AdmitRequest() {
    if (IsHealthy()) return true;
    const TimePoint now = GetTime();
    TimePoint probe_time = probe_time_;
    return now >= probe_time &&
           probe_time_.compare_exchange_strong(probe_time, now + kProbeInterval);
  }

  // A miss is an answer.
  void RecordRequest(TimePoint start_time, uint64_t size_bytes, bool has_answer) {
    const Duration timeout = GetReadTimeout(size_bytes);
    const Duration elapsed = has_answer ? std::min(GetTime() - start_time, timeout) : timeout;
    const Duration latency = GetReadTimeout(0) * (1000 * elapsed / timeout) / 1000;
    const Duration mean = mean_latency_;
    mean_latency_ = mean + (latency - mean) / (mean < kMaxMeanLatency ? 16 : 2);
  }

 private:
  static constexpr Duration kMaxMeanLatency = 25ms;
  static constexpr Duration kProbeInterval = 250ms;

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
