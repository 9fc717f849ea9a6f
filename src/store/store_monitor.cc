#include "store/store_monitor.h"

#include <algorithm>

#include "runtime/sync.h"

namespace wakedb {
namespace {

constexpr Duration kMinBaseTimeout = 1s;
constexpr int kTimeoutLatencyRatio = 3;
constexpr int kLatencySmoothing = 8;
// The latency of larger requests depends on the bandwidth.
constexpr uint64_t kMaxSampledBytes = 256 * kKiB;
constexpr Duration kSmallWriteRetention = 3s;

constexpr Duration kSlowRequestAge = 500ms;
constexpr int kMinImpairedScore = 2;
constexpr int kMaxScore = 16;
constexpr Duration kMinImpairedTime = 1s;
// Exceeds the timeout of an attempt.
constexpr Duration kImpairmentRetention = 6s;

constexpr std::string_view kProbePrefix = "cluster/probes/";
// Several packets, also with jumbo frames.
constexpr size_t kProbeBytes = 16 * kKiB;
constexpr size_t kProbeCount = 3;

// The first component after the partition prefix.
std::string_view GetObjectKind(std::string_view key) {
  if (key.find('/') == 1) key.remove_prefix(2);
  return key.substr(0, key.find('/'));
}

}  // namespace

void StoreMonitor::RecordAttempt(const MonitoredAttempt& attempt) {
  if (attempt.is_answered && !HasAnswered()) reachability_ = Reachability::kReachable;
  const bool is_small = attempt.size_bytes <= kMaxSampledBytes;
  if (attempt.is_answered && is_small) RecordLatency(attempt.latency);
  if (attempt.key.starts_with(kProbePrefix)) {
    if (!attempt.is_answered) ++failed_probe_attempt_count_;
    return;
  }
  if (!attempt.is_answered || (is_small && attempt.request_age > kSlowRequestAge)) {
    AddToScores(attempt, 1);
  } else if (has_impairments_) {
    AddToScores(attempt, -1);
  }
}

void StoreMonitor::RecordLatency(Duration latency) {
  const Duration mean = mean_latency_;
  if (kTimeoutLatencyRatio * std::max(latency, mean) > kMinBaseTimeout)
    mean_latency_ = mean + (latency - mean) / kLatencySmoothing;
}

// It rises at once, so that a slower store is not taken for a congested link.
void StoreMonitor::RecordSmallWrite(Duration latency) {
  const Duration previous = small_write_latency_;
  small_write_latency_ = std::max(latency, (previous + latency) / 2);
  small_write_time_ = GetTime();
}

std::optional<Duration> StoreMonitor::GetSmallWriteLatency() const {
  if (small_write_time_.load() < GetTime() - kSmallWriteRetention) return std::nullopt;
  return small_write_latency_.load();
}

void StoreMonitor::AddToScores(const MonitoredAttempt& attempt, int amount) {
  const std::string_view kind = GetObjectKind(attempt.key);
  const std::lock_guard lock(mutex_);
  const auto add_to_score = [&](std::string_view kind_or_prefix) {
    const std::pair name(std::string(kind_or_prefix), IsWrite(attempt.operation));
    Impairment& impairment = impairments_[name];
    impairment = {std::min(impairment.score + amount, kMaxScore),
                  std::min(impairment.start_time, GetTime() - attempt.request_age),
                  amount > 0 ? GetTime() : impairment.update_time};
    if (impairment.score <= 0) impairments_.erase(name);
  };
  add_to_score(kind);
  if (attempt.key.find('/') == 1) {
    // A prefix has too few requests to lower a score soon.
    const std::string_view prefix = attempt.key.substr(0, 2 + kind.size());
    if (attempt.is_answered) {
      impairments_.erase({std::string(prefix), IsWrite(attempt.operation)});
    } else {
      add_to_score(prefix);
    }
  }
  has_impairments_ = !impairments_.empty();
}

Duration StoreMonitor::GetBaseTimeout() const {
  return std::max(kMinBaseTimeout, kTimeoutLatencyRatio * mean_latency_.load());
}

std::vector<std::string> StoreMonitor::ListImpairedKinds() {
  const std::lock_guard lock(mutex_);
  std::erase_if(impairments_, [](const auto& entry) {
    return GetTime() - entry.second.update_time > kImpairmentRetention;
  });
  has_impairments_ = !impairments_.empty();
  std::vector<std::string> kinds;
  for (const auto& [name, impairment] : impairments_) {
    if (impairment.score >= kMinImpairedScore &&
        GetTime() - impairment.start_time >= kMinImpairedTime)
      kinds.push_back(name.first);
  }
  return kinds;
}

void StoreMonitor::ClearImpairments() {
  const std::lock_guard lock(mutex_);
  impairments_.clear();
  has_impairments_ = false;
}

Result<Duration> ProbeStorePath(ObjectStore& store, std::string_view kind, std::string_view region,
                                Duration timeout) {
  const auto count_failures = [monitor = store.GetMonitor()] {
    return monitor != nullptr ? monitor->GetFailedProbeAttemptCount() : 0;
  };
  const uint64_t initial_failure_count = count_failures();
  const TimePoint start_time = GetTime();
  const StoreContext context{start_time + timeout, StorePriority::kCommit};
  const SharedBytes bytes = ShareBytes(std::string(kProbeBytes, '\0'));
  RETURN_IF_ERROR(RunConcurrently(kProbeCount, kProbeCount, [&](size_t index) -> Status {
    const std::string key = fmt::format("{}{}/{}/{}", kProbePrefix, kind, region, index);
    RETURN_IF_ERROR(store.PutObject(key, bytes, {}, context));
    RETURN_IF_ERROR(store.GetObject(key, std::nullopt, context));
    return {};
  }));
  // Their retries often pass a path that refuses most requests.
  if (const uint64_t count = count_failures() - initial_failure_count; count >= kProbeCount) {
    return MakeError(ErrorCode::kUnavailable, "{} attempts to access {}{}/ failed", count,
                     kProbePrefix, kind);
  }
  return GetTime() - start_time;
}

}  // namespace wakedb
