#include "database/primary/unlock_policy.h"

#include <algorithm>

#include "runtime/runtime.h"

namespace wakedb {
namespace {

// Executions start unlocked while at least one in this many misses a page.
constexpr int kPredictionsPerMiss = 8;
constexpr int kMaxPredictedMissCount = 64;
// The difference is reserved for the write queue, which a miss would otherwise block.
constexpr int kMaxUnlockedStartCount = 256;
constexpr int kMaxUnlockedCount = 384;
constexpr Duration kBlockingMissDuration = 2s;
// Bounds the read-ahead of one miss to 9 MiB.
constexpr uint32_t kMaxBlockingMissCount = 19;

}  // namespace

void UnlockPolicy::RecordMiss() {
  const std::lock_guard lock(mutex_);
  predicted_miss_count_ =
      std::min(predicted_miss_count_ + kPredictionsPerMiss, kMaxPredictedMissCount);
}

void UnlockPolicy::RecordBlockingMiss() {
  const uint32_t count = std::min(GetBlockingMissCount() + 1, kMaxBlockingMissCount);
  const std::lock_guard lock(mutex_);
  blocking_miss_count_ = count;
  blocking_miss_expiry_ = GetTime() + kBlockingMissDuration;
}

uint32_t UnlockPolicy::GetBlockingMissCount() {
  const std::lock_guard lock(mutex_);
  if (blocking_miss_count_ > 0 && GetTime() >= blocking_miss_expiry_) blocking_miss_count_ = 0;
  return blocking_miss_count_;
}

bool UnlockPolicy::TryStartUnlocked(bool is_lock_in_use) {
  const std::lock_guard lock(mutex_);
  if (predicted_miss_count_ == 0) return false;
  --predicted_miss_count_;
  return (is_lock_in_use || unlocked_count_ > 0) && TryAddExecution(kMaxUnlockedStartCount);
}

bool UnlockPolicy::TryUnlock() {
  const std::lock_guard lock(mutex_);
  return TryAddExecution(kMaxUnlockedCount);
}

void UnlockPolicy::FinishExecution() {
  const std::lock_guard lock(mutex_);
  --unlocked_count_;
}

bool UnlockPolicy::TryAddExecution(int max_count) {
  if (unlocked_count_ >= max_count || GetRuntime().GetMemoryBudget().IsAbove(MemoryBudget::kWake))
    return false;
  ++unlocked_count_;
  return true;
}

}  // namespace wakedb
