#pragma once

// A sender cannot tell a lost upload from one that shares a congested link, because the kernel or a
// proxy accepts the whole body at once. A timeout discards what has been sent, and a hedge takes
// bandwidth from it. So a large slot times out late, and its hedges are paid for by confirmed bytes
// (journal/log-congestion.md).

#include <algorithm>
#include <cstdint>

#include "base/bytes.h"
#include "base/time.h"

namespace wakedb {

// The least timeout of an attempt to upload `size_bytes`, after a slot that took `recent_latency`.
inline Duration GetUploadTimeout(size_t size_bytes, Duration recent_latency) {
  constexpr int64_t kMinBytesPerSecond = 32 * kKiB;
  const Duration transfer_time =
      Duration(1s) * static_cast<int64_t>(size_bytes) / kMinBytesPerSecond;
  return std::min<Duration>(1s + std::max(transfer_time, 2 * recent_latency), 10s);
}

// Limits the bytes of one stream's hedges. Not thread-safe.
class UploadBudget {
 public:
  // The store has paused if it answers nothing for `max_answer_gap`.
  UploadBudget(Duration max_answer_gap, TimePoint now)
      : max_answer_gap_(max_answer_gap), answer_time_(now) {}

  // The store has answered a probe.
  void RecordAnswer(TimePoint now) {
    if (IsPaused(now)) pause_end_time_ = now;
    answer_time_ = now;
  }

  // A fast slot shows that the link has no queue, so the debt of an overload ends soon after it.
  void RecordConfirmation(size_t size_bytes, Duration latency, TimePoint now) {
    RecordAnswer(now);
    const int64_t divisor = latency < kMaxFastLatency ? 1 : kConfirmedBytesPerHedgedByte;
    debt_bytes_ =
        std::max(debt_bytes_ - static_cast<int64_t>(size_bytes) / divisor, -kMaxCreditBytes);
  }

  // The higher the debt, the longer the slot must have waited while the store answered other
  // requests. After a pause every node has a backlog, so the hedge itself then counts as debt.
  bool TryChargeHedge(size_t size_bytes, TimePoint start_time, TimePoint now) {
    const int64_t new_debt_bytes = debt_bytes_ + static_cast<int64_t>(size_bytes);
    const Duration age = now - std::max(start_time, pause_end_time_);
    if (IsPaused(now) || (now < pause_end_time_ + kBacklogDuration ? new_debt_bytes : debt_bytes_) >
                             ToSeconds(age) * kDebtBytesPerSecondOfAge)
      return false;
    debt_bytes_ = new_debt_bytes;
    return true;
  }

 private:
  // The store's scheduler hedges a tenth of the PUTs.
  static constexpr int64_t kConfirmedBytesPerHedgedByte = 6;
  static constexpr int64_t kMaxCreditBytes = 128 * kKiB;
  static constexpr double kDebtBytesPerSecondOfAge = 128 * kKiB;
  static constexpr Duration kMaxFastLatency = 100ms;
  static constexpr Duration kBacklogDuration = 10s;

  bool IsPaused(TimePoint now) const { return now - answer_time_ > max_answer_gap_; }

  const Duration max_answer_gap_;
  int64_t debt_bytes_ = 0;
  TimePoint answer_time_;
  TimePoint pause_end_time_ = TimePoint::min();
};

}  // namespace wakedb
