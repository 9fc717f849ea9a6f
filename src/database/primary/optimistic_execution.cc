#include "database/primary/optimistic_execution.h"

#include "base/metrics.h"

namespace wakedb {
namespace {

constexpr int kMaxTimeSliceCount = 64;

prometheus::Counter& RegisterOutcomeCounter(const std::string& outcome) {
  return RegisterCounter("wakedb_optimistic_writes_total",
                         "Requests that ran part of a write transaction without the write lock.",
                         {{"outcome", outcome}});
}

}  // namespace

OptimisticExecution::~OptimisticExecution() {
  static auto& completed_count = RegisterOutcomeCounter("completed");
  static auto& repeated_count = RegisterOutcomeCounter("repeated");
  if (!is_counted_) return;
  primary_.GetUnlockPolicy().FinishExecution();
  (HasConflict() ? repeated_count : completed_count).Increment();
}

bool OptimisticExecution::TryStartUnlocked() {
  if (is_repetition_) return false;
  is_counted_ = primary_.GetUnlockPolicy().TryStartUnlocked(primary_.GetWriteQueue().IsRunning());
  if (is_counted_) state_ = State::kUnlocked;
  is_contended_ = is_counted_;
  return is_counted_;
}

Result<std::shared_ptr<WriteTransaction>> OptimisticExecution::BeginWrite(
    const std::stop_token& stop_token, TimePoint deadline) {
  std::shared_ptr<WriteTransaction> transaction;
  if (IsUnlocked()) {
    transaction = primary_.BeginUnlockedWrite();
  } else {
    ASSIGN_OR_RETURN(transaction, primary_.BeginWrite(stop_token, deadline));
  }
  transaction_ = transaction;
  return transaction;
}

void OptimisticExecution::HandlePageMiss() {
  // A miss inside a commit, as in a merge of FTS5, would recur in every other transaction.
  if (state_ == State::kRetained) return;
  const std::shared_ptr<WriteTransaction> transaction = transaction_.lock();
  if (!transaction) return;
  UnlockPolicy& policy = primary_.GetUnlockPolicy();
  if (!is_repetition_ && !std::exchange(has_missed_, true)) policy.RecordMiss();
  if (state_ != State::kLocked || !policy.TryUnlock()) return;
  is_counted_ = true;
  state_ = State::kUnlocked;
  transaction->ReleaseLock();
  if (turn_ != nullptr) turn_->Release();
  is_contended_ = primary_.GetWriteQueue().IsRunning();
}

bool OptimisticExecution::RetainWriteLock() {
  if (HasConflict()) return false;
  const std::shared_ptr<WriteTransaction> transaction = transaction_.lock();
  state_ = !transaction || transaction->TryLock() ? State::kRetained : State::kConflict;
  return !HasConflict();
}

bool OptimisticExecution::FinishTimeSlice() {
  return ++time_slice_count_ < kMaxTimeSliceCount || RetainWriteLock();
}

bool OptimisticExecution::IsConflictLikely() const {
  return HasConflict() || (state_ == State::kUnlocked && is_contended_);
}

}  // namespace wakedb
