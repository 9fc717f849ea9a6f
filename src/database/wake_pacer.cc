#include "database/wake_pacer.h"

#include "base/metrics.h"

namespace wakedb {
namespace {

constexpr Duration kIntervalIncrement = 200us;
// Guarantees each worker 20 wakes per second, however busy it is.
constexpr Duration kMaxInterval = 50ms;
constexpr Duration kMaxWait = 250ms;

}  // namespace

Status WakePacer::AdmitWake() {
  static auto& refusal_count = RegisterCounter("wakedb_wakes_shed_total",
                                               "Wakes refused because a worker had no spare CPU.");
  if (target_delay_ == Duration::zero()) return {};
  WorkerState& worker = workers_[GetRuntime().GetWorkerIndex()];
  const TimePoint now = GetTime();
  const TimePoint wake_time = std::max(now, worker.next_wake_time);
  if (wake_time - now > kMaxWait) {
    refusal_count.Increment();
    return MakeError(ErrorCode::kOverloaded, "the node has no spare CPU time for another wake");
  }
  worker.next_wake_time = wake_time + worker.interval;
  SleepUntil(wake_time);
  // A new fiber starts after the work that is ready now, so its delay measures the run queue.
  SpawnFiber([this, &worker, probe_time = GetTime()] {
    YieldFiber();
    worker.interval = GetTime() - probe_time > target_delay_
                          ? std::min(worker.interval * 5 / 4 + kIntervalIncrement, kMaxInterval)
                          : worker.interval * 7 / 8;
  });
  return {};
}

}  // namespace wakedb
