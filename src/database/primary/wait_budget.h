#pragma once

#include "runtime/runtime.h"

namespace wakedb {

// What routing, the write queue and the write lock have left of a query's request_timeout.
// Executing statements does not use it.
class WaitBudget {
 public:
  Duration GetRemainingTime() const { return remaining_time_; }
  void SetRemainingTime(Duration time) { remaining_time_ = time; }

  // The deadline of a wait that starts now.
  TimePoint GetDeadline() const { return GetTime() + remaining_time_; }
  // Deducts the wait that had `deadline`.
  void FinishWait(TimePoint deadline) { remaining_time_ = deadline - GetTime(); }

 private:
  Duration remaining_time_{};
};

}  // namespace wakedb
