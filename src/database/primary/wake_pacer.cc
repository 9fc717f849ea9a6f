#include "database/primary/wake_pacer.h"

#include <algorithm>

#include "base/metrics.h"

namespace wakedb {
namespace {

constexpr double kMinConcurrency = 8;
constexpr double kMaxConcurrency = 256;
constexpr Duration kMaxPermitDuration = 5s;
constexpr Duration kMaxWait = 500ms;
constexpr size_t kMaxWaiterCount = 64;
constexpr Duration kMaxAdmissionWait = 250ms;

}  // namespace

bool WakePacer::WorkerState::HasCapacity() const {
  return std::distance(start_times.lower_bound(GetTime() - kMaxPermitDuration), start_times.end()) <
         concurrency_limit;
}

class WakePacer::Permit {
 public:
  // The caller holds `worker.mutex`.
  explicit Permit(WorkerState& worker)
      : worker_(worker), entry_(worker.start_times.insert(GetTime())) {}
  Permit(const Permit&) = delete;
  Permit& operator=(const Permit&) = delete;

  ~Permit() {
    const std::lock_guard lock(worker_.mutex);
    worker_.start_times.erase(entry_);
    worker_.released.NotifyOne();
  }

 private:
  WorkerState& worker_;
  const std::multiset<TimePoint>::iterator entry_;
};

Result<std::shared_ptr<WakePacer::Permit>> WakePacer::AcquirePermit(
    std::string_view database_name) {
  static auto& refusal_count = RegisterCounter(
      "wakedb_wakes_shed_total", "Wakes refused at a worker's adaptive concurrency limit.");
  if (target_delay_ == Duration::zero()) return nullptr;
  // A worker that takes this long to serve each awake database once must not get more of them.
  if (!node_.WaitForAdmission(database_name, GetTime() + kMaxAdmissionWait)) {
    refusal_count.Increment();
    return MakeError(ErrorCode::kOverloaded, "the node has no CPU time for another awake database");
  }
  WorkerState& worker = workers_[GetRuntime().GetWorkerIndex()];
  std::unique_lock lock(worker.mutex);
  if (worker.released.GetWaiterCount() >= kMaxWaiterCount ||
      !worker.released.WaitUntil(lock, GetTime() + kMaxWait,
                                 [&] { return worker.HasCapacity(); })) {
    refusal_count.Increment();
    return MakeError(ErrorCode::kOverloaded, "a thread of the node is already waking {} databases",
                     worker.start_times.size());
  }
  SpawnFiber([this, &worker] { AdjustLimit(worker); });
  return std::make_shared<Permit>(worker);
}

void WakePacer::AdjustLimit(WorkerState& worker) {
  // This lasts as long as the work that is ready now, and one queued query of each database.
  const TimePoint start_time = GetTime();
  YieldFiber();
  node_.WaitForAdmission("", start_time + 2 * target_delay_);
  const std::lock_guard lock(worker.mutex);
  double& limit = worker.concurrency_limit;
  if (GetTime() - start_time > target_delay_) {
    limit = std::max(kMinConcurrency, limit * 0.9);
  } else if (limit < 2.0 * worker.start_times.size()) {
    // With spare CPU each wake admits another, so wakes that wait for a takeover block none.
    limit = std::min(kMaxConcurrency, limit + 1);
    if (worker.HasCapacity()) worker.released.NotifyOne();
  }
}

}  // namespace wakedb
