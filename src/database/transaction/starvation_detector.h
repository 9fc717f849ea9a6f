#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <mutex>

#include "database/transaction/transaction_log.h"
#include "runtime/runtime.h"

namespace wakedb {

// Finds the programs whose concurrent transactions keep losing to other writers, so that the next
// ones take the write lock before such a program. A driver repeats a transaction on a new stream,
// so only its text, its arguments and its duration identify it. Thread-safe.
class StarvationDetector {
 public:
  // `program` had other results in the upgrade of a transaction that was open for `age`.
  void RecordConflict(const Program& program, Duration age);
  void RecordUpgrade(const TransactionLog& log, Duration age);
  bool NeedsWriteLock(const Program& program);
  bool HasStarvingProgram() const { return GetTime() < max_lock_time_.load(); }

 private:
  // The conflicts since the last success of a transaction that was at least as slow.
  struct Losses {
    TimePoint first_time;
    uint32_t count = 0;
  };

  struct Entry {
    // By ClassifyAge().
    std::array<Losses, 6> losses;
    TimePoint last_conflict_time;
    // The program needs the lock until then.
    TimePoint lock_time;
  };

  static size_t ClassifyAge(Duration age);

  std::atomic<TimePoint> max_lock_time_ = TimePoint::min();
  std::atomic<TimePoint> last_conflict_time_ = TimePoint::min();
  std::mutex mutex_;
  // Each program has several keys.
  absl::flat_hash_map<uint64_t, Entry> entries_;
};

}  // namespace wakedb
