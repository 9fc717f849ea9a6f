#include "http/connection_reserve.h"

#include <algorithm>
#include <vector>

#include "runtime/runtime.h"

namespace wakedb {
namespace {

constexpr Duration kDemandWindow = 15s;
// Replacing connections that expire unused takes about 1% of the workers' time.
constexpr int kReplacementTimeDivisor = 100;
constexpr Duration kMinConnectCpuTime = 1ms;
// The target size exceeds the peak demand by this fraction of it.
constexpr size_t kMarginDivisor = 8;
constexpr size_t kMaxSpareCountPerWorker = 128;

}  // namespace

void ConnectionReserve::AddConnection(Connection connection) {
  const std::lock_guard lock(mutex_);
  const auto position =
      std::ranges::upper_bound(idle_connections_, connection->last_use_time, {},
                               [](const Connection& idle) { return idle->last_use_time; });
  idle_connections_.insert(position, std::move(connection));
  ++idle_count_;
}

ConnectionReserve::Connection ConnectionReserve::TakeConnection(TimePoint now) {
  if (!HasConnection()) return nullptr;
  const std::lock_guard lock(mutex_);
  if (idle_connections_.empty()) return nullptr;
  // Using a connection before it expires saves its replacement.
  const bool takes_oldest =
      now - idle_connections_.front()->last_use_time > options_.idle_timeout / 2;
  Connection connection =
      std::move(takes_oldest ? idle_connections_.front() : idle_connections_.back());
  takes_oldest ? idle_connections_.pop_front() : idle_connections_.pop_back();
  --idle_count_;
  return connection;
}

bool ConnectionReserve::CloseConnections(TimePoint max_use_time) {
  // They are destroyed after `mutex_` is released.
  std::vector<Connection> connections;
  const std::lock_guard lock(mutex_);
  while (!idle_connections_.empty() && idle_connections_.front()->last_use_time <= max_use_time) {
    connections.push_back(std::move(idle_connections_.front()));
    idle_connections_.pop_front();
    --idle_count_;
  }
  return !connections.empty();
}

bool ConnectionReserve::IsBudgetScarce() const {
  const ConnectionBudget& budget = *options_.connection_budget;
  return budget.open_count > budget.max_count / 4 * 3;
}

void ConnectionReserve::RecordPeakDemand() {
  if (const size_t demand = demand_ + 1; demand > peak_demands_[0]) peak_demands_[0] = demand;
}

void ConnectionReserve::LimitPeakDemand(size_t max_demand) {
  for (std::atomic<size_t>& demand : peak_demands_) demand = std::min(demand.load(), max_demand);
}

void ConnectionReserve::ReduceTargetSize(Duration connect_cpu_time) {
  const size_t replaceable_count = options_.idle_timeout / kReplacementTimeDivisor /
                                   std::max(connect_cpu_time, kMinConnectCpuTime) *
                                   GetRuntime().GetSharedWorkerCount();
  const size_t open_count = GetOpenCount();
  LimitPeakDemand(std::max(replaceable_count, open_count - open_count / (kMarginDivisor + 1)));
}

void ConnectionReserve::ExpirePeakDemand(TimePoint now) {
  // Spare connections for the backlog of a slow origin would overload it again.
  if (throttle_.IsLimited(now)) LimitPeakDemand(0);
  const std::lock_guard lock(mutex_);
  if (now < demand_window_end_time_) return;
  peak_demands_[1] = peak_demands_[0].exchange(0);
  demand_window_end_time_ = now + kDemandWindow;
}

size_t ConnectionReserve::GetTargetSize() const {
  const size_t peak = std::max(peak_demands_[0].load(), peak_demands_[1].load());
  if (!options_.keeps_spare_connections || peak == 0 || IsBudgetScarce()) return 0;
  // More spares would make the budget scarce, which closes every idle connection soon.
  const size_t max_size = options_.connection_budget->max_count / 3 * 2;
  const size_t urgent_size =
      std::min(peak + peak / kMarginDivisor + 1,
               demand_ + kMaxSpareCountPerWorker * GetRuntime().GetSharedWorkerCount());
  return std::min(urgent_size + bulk_count_, max_size);
}

}  // namespace wakedb
