#include "runtime/real/low_priority_policy.h"

#include <sys/resource.h>

#include <utility>

namespace wakedb {
namespace {

// Selects SCHED_IDLE, which protects point reads like confinement but leaves all CPUs usable.
// It is not the default because a starved thread can then hold a lock for a second. Use it on nodes
// that always have idle CPU time (journal/scheduler.md).
constexpr int kIdleNiceness = 20;

}  // namespace

LowPriorityPolicy::LowPriorityPolicy(int niceness, int confined_cpu_percent)
    : uses_idle_policy_(niceness == kIdleNiceness),
      nice_value_(getpriority(PRIO_PROCESS, 0) + niceness) {
  sched_getaffinity(0, sizeof(all_cpus_), &all_cpus_);
  const int confined_count = (CPU_COUNT(&all_cpus_) * confined_cpu_percent + 99) / 100;
  for (int cpu = CPU_SETSIZE - 1; CPU_COUNT(&confined_cpus_) < confined_count; --cpu) {
    if (CPU_ISSET(cpu, &all_cpus_)) CPU_SET(cpu, &confined_cpus_);
  }
}

void LowPriorityPolicy::LowerPriority() const {
  // On Linux the nice value belongs to the thread.
  setpriority(PRIO_PROCESS, 0, nice_value_);
  const sched_param parameters{};
  if (uses_idle_policy_) sched_setscheduler(0, SCHED_IDLE, &parameters);
}

void LowPriorityPolicy::SetConfined(bool is_confined) const {
  thread_local bool is_thread_confined = false;
  if (std::exchange(is_thread_confined, is_confined) != is_confined)
    sched_setaffinity(0, sizeof(cpu_set_t), is_confined ? &confined_cpus_ : &all_cpus_);
}

}  // namespace wakedb
