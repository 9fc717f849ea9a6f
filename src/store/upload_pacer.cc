#include "store/upload_pacer.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

#include "base/bytes.h"
#include "store/scale_duration.h"

namespace wakedb {
namespace {

// As in the default timeout of an attempt.
constexpr double kNominalBytesPerSecond = 5e6;
// Covers the ordinary variance of a store's latency.
constexpr Duration kLatencyTolerance = 200ms;
constexpr double kMaxSlowdown = 64;
constexpr double kDecreaseSmoothingFactor = 0.25;
// The transfers that other nodes start meanwhile can slow an upload by this factor.
constexpr double kTimeoutMargin = 8;
// Beyond the buffers, an upload postpones its own timeout.
constexpr Duration kMaxAttemptTimeout = 60s;
constexpr uint64_t kMinPacedBytes = 256 * kKiB;
constexpr double kMinPacedSlowdown = 0.25;
// Of the rate of the node's commits, so that flushes never stop.
constexpr double kMinRateShare = 1.0 / 8;
constexpr Duration kPollInterval = 100ms;

Duration GetNominalDuration(uint64_t size_bytes) {
  return ScaleDuration(1s, size_bytes / kNominalBytesPerSecond);
}

double DecayValue(double value, Duration age, Duration half_life) {
  return value * std::exp2(-ToSeconds(age) / ToSeconds(half_life));
}

}  // namespace

void UploadPacer::SlowdownEstimate::RecordSample(double slowdown, TimePoint now) {
  // A single stalled request is no congestion.
  const double sample = std::min({slowdown, std::exchange(last_sample_, slowdown), kMaxSlowdown});
  slowdown_ = std::max(sample, std::lerp(GetSlowdown(now), sample, kDecreaseSmoothingFactor));
  sample_time_ = now;
}

double UploadPacer::SlowdownEstimate::GetSlowdown(TimePoint now) const {
  return DecayValue(slowdown_, now - sample_time_, half_life_);
}

void UploadPacer::RecordUpload(uint64_t size_bytes, Duration transfer_time, bool is_commit) {
  const double slowdown = ToSeconds(std::max(transfer_time - kLatencyTolerance, Duration::zero())) /
                          ToSeconds(GetNominalDuration(size_bytes));
  const std::lock_guard lock(mutex_);
  const TimePoint now = GetTime();
  upload_slowdown_.RecordSample(slowdown, now);
  if (!is_commit) return;
  commit_slowdown_.RecordSample(slowdown, now);
  commit_bytes_per_second_ =
      GetCommitRate(now) + size_bytes * std::numbers::ln2 / ToSeconds(kCommitHalfLife);
  commit_time_ = now;
}

Duration UploadPacer::GetMinAttemptTimeout(uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  return std::min(kMaxAttemptTimeout,
                  ScaleDuration(GetNominalDuration(size_bytes),
                                kTimeoutMargin * upload_slowdown_.GetSlowdown(GetTime())));
}

void UploadPacer::WaitToStartUpload(uint64_t size_bytes, TimePoint deadline) {
  if (size_bytes < kMinPacedBytes || !first_waiter_.AcquirePermit(deadline)) return;
  while (GetTime() < deadline) {
    const Duration wait = StartUploadOrGetWait(size_bytes);
    if (wait <= Duration::zero()) break;
    SleepUntil(std::min(GetTime() + std::min(wait, kPollInterval), deadline));
  }
  first_waiter_.ReleasePermit();
}

// No node knows how many others share the link. So its transfers get a fraction of the rate of its
// commits, which falls as they get slower.
Duration UploadPacer::StartUploadOrGetWait(uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  const TimePoint now = GetTime();
  if (const double slowdown = commit_slowdown_.GetSlowdown(now); slowdown > kMinPacedSlowdown) {
    const double commit_bytes_per_second =
        std::max(kNominalBytesPerSecond / slowdown, GetCommitRate(now));
    const double bytes_per_second = commit_bytes_per_second * std::max(1 / slowdown, kMinRateShare);
    const TimePoint due_time =
        last_start_time_ + ScaleDuration(1s, last_size_bytes_ / bytes_per_second);
    if (now < due_time) return due_time - now;
  }
  last_start_time_ = now;
  last_size_bytes_ = size_bytes;
  return {};
}

double UploadPacer::GetCommitRate(TimePoint now) const {
  return DecayValue(commit_bytes_per_second_, now - commit_time_, kCommitHalfLife);
}

}  // namespace wakedb
