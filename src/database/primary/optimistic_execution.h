#pragma once

#include "database/primary/primary.h"

namespace wakedb {

// Keeps the write lock free while a program waits for pages (journal/optimistic-writes.md). The
// transaction continues on its snapshot, and takes the lock again before it commits. If another
// transaction has committed meanwhile, that is a *conflict*: this execution commits nothing, and
// the caller repeats the program, whose pages are now cached. One fiber uses it at a time.
class OptimisticExecution {
 public:
  // A repetition rarely misses a page, so it starts in the write queue and predicts no misses.
  OptimisticExecution(Primary& primary, bool is_repetition)
      : primary_(primary), is_repetition_(is_repetition) {}
  OptimisticExecution(const OptimisticExecution&) = delete;
  ~OptimisticExecution();

  // Returns true if the program should run at once, without the write queue and the lock, because
  // it would probably release them.
  bool TryStartUnlocked();
  // `turn` is released together with the lock.
  void SetTurn(WriteQueue::Turn& turn) { turn_ = &turn; }

  Result<std::shared_ptr<WriteTransaction>> BeginWrite(const std::stop_token& stop_token,
                                                       TimePoint deadline);
  void HandlePageMiss();
  // Keeps the lock for the rest of the program. Returns false after a conflict.
  bool RetainWriteLock();
  // Bounds the work that a conflict discards. Returns false if the program must stop.
  bool FinishTimeSlice();

  bool HasConflict() const { return state_ == State::kConflict; }
  bool IsUnlocked() const { return state_ == State::kUnlocked || HasConflict(); }
  bool IsConflictLikely() const;

 private:
  enum class State : uint8_t { kLocked, kUnlocked, kRetained, kConflict };

  Primary& primary_;
  const bool is_repetition_;
  WriteQueue::Turn* turn_ = nullptr;
  State state_ = State::kLocked;
  // Expired between transactions.
  std::weak_ptr<WriteTransaction> transaction_;
  bool has_missed_ = false;
  // Whether it counts in the primary's UnlockPolicy.
  bool is_counted_ = false;
  // Whether other transactions were running when it gave up the lock.
  bool is_contended_ = false;
  int time_slice_count_ = 0;
};

inline Status MakeConflictError() {
  return MakeError(ErrorCode::kUnavailable, "the transaction conflicts with a later commit");
}

}  // namespace wakedb
