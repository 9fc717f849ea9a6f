#pragma once

#include <sched.h>

namespace wakedb {

// How the kernel schedules the threads that run isolated databases (journal/scheduler.md). The
// methods affect the calling thread. Thread-safe.
class LowPriorityPolicy {
 public:
  // Both are relative to the caller's thread: its nice value, and the CPUs that it may use.
  LowPriorityPolicy(int niceness, int confined_cpu_percent);

  void LowerPriority() const;
  // The kernel lets even a low-priority thread finish its time slice, so other threads start at
  // once only on CPUs that it cannot use.
  void SetConfined(bool is_confined) const;

 private:
  const bool uses_idle_policy_;
  const int nice_value_;
  cpu_set_t all_cpus_{};
  cpu_set_t confined_cpus_{};
};

}  // namespace wakedb
