#include "http/connection_pool.h"

#include <algorithm>

#include "base/metrics.h"
#include "runtime/worker_load.h"

namespace wakedb {
namespace {

// Also the idle timeout while the connection budget is scarce.
constexpr Duration kMaintenanceInterval = 500ms;
constexpr Duration kBudgetPollInterval = 20ms;
// Connections for bulk requests and spare ones are opened up to this many times less often.
constexpr int kBackgroundIntervalFactor = 5;
// Their rate also follows the worker's CPU headroom, down to this share.
constexpr double kMinBackgroundRateShare = 0.2;
// Bulk requests get at least one in this many of the connections that waiters receive.
constexpr size_t kBulkShareDivisor = 8;
// A connect that takes this many times the mean is presumed stalled, and another one is started.
constexpr int kStallFactor = 3;
constexpr Duration kMinStallDuration = 50ms;
constexpr Duration kInitialStallDuration = 500ms;

void UpdateMovingMean(Duration& mean, Duration sample) {
  mean += mean == Duration::zero() ? sample : (sample - mean) / 8;
}

// An open idle connection has nothing to read: no data, end of stream or reset. Never suspends.
bool IsSocketIdle(Socket& socket, bool must_probe) {
  char byte = 0;
  return (!must_probe && !socket.WaitForInput(TimePoint::min())) ||
         socket.ReadSome({&byte, 1}, GetTime()).HasError(ErrorCode::kTimeout);
}

}  // namespace

Result<ConnectionPool::Connection> ConnectionPool::AcquireConnection(const HttpRequest& request,
                                                                     TimePoint deadline) {
  if (!request.is_bulk) {
    reserve_->RecordPeakDemand();
    reserve_->AddDemand();
  }
  // Only a read can be sent again if the server has just closed the connection.
  if (Connection connection = TakeIdleConnection(/*must_probe=*/!request.IsRead())) {
    ++acquired_count_;
    if (request.is_bulk) reserve_->AddBulkUse();
    GrowPool();
    return connection;
  }

  static auto& wait_seconds =
      RegisterLatencyHistogram("wakedb_http_client_connection_wait_seconds",
                               "Waits of store requests that found no idle connection.");
  const TimePoint start_time = GetTime();
  auto& waiters = request.is_bulk ? bulk_waiters_ : urgent_waiters_;
  Waiter waiter;
  const auto position = waiters.PushValue(std::to_underlying(current_work_tag.tenant), &waiter);
  GrowPool();
  if (request.progress != nullptr) request.progress->is_waiting_for_connection = true;
  const std::stop_callback resume_on_stop(request.stop_token, [&] { waiter.fiber->Resume(); });
  while (!waiter.result && !request.stop_token.stop_requested() && GetTime() < deadline)
    waiter.fiber->Suspend(deadline);
  const Duration wait = GetTime() - start_time;
  wait_seconds.Observe(ToSeconds(wait));
  if (request.progress != nullptr) {
    request.progress->is_waiting_for_connection = false;
    request.progress->connection_wait += wait;
  }
  const bool has_connection = waiter.result && *waiter.result;
  if (request.is_bulk && has_connection) reserve_->AddBulkUse();
  if (!request.is_bulk && !has_connection) reserve_->RemoveDemand();
  if (waiter.result) return std::move(*waiter.result);
  waiters.EraseValue(position);
  return MakeError(ErrorCode::kUnavailable, "{}",
                   request.stop_token.stop_requested() ? "cancelled"
                   : connect_start_times_.empty()
                       ? "the limit on connections or their rate is reached"
                       : "deadline exceeded while connecting");
}

void ConnectionPool::ReleaseConnection(const HttpRequest& request, Connection connection) {
  --acquired_count_;
  request.is_bulk ? reserve_->RemoveBulkUse() : reserve_->RemoveDemand();
  if (connection) reserve_->GetThrottle().RecordResponse();
  // A waiter receives it without TakeIdleConnection().
  if (connection && HasWaiter() && !IsSocketIdle(*connection->socket, /*must_probe=*/false))
    connection.reset();
  if (connection) AddConnection(std::move(connection));
  ShareIdleConnections();
  GrowPool();
}

void ConnectionPool::DrainConnection(Connection connection,
                                     std::function<bool(ClientConnection&)> discard_response) {
  // Its path may be dead, so it does not replace a spare connection.
  reserve_->AddBulkUse();
  GetRuntime().SpawnFiber(GetRuntime().GetWorkerIndex(),
                          [this, self = shared_from_this(), connection = std::move(connection),
                           discard_response = std::move(discard_response)]() mutable {
                            const bool is_reusable = discard_response(*connection);
                            reserve_->RemoveBulkUse();
                            if (is_reusable) AddConnection(std::move(connection));
                            connection.reset();
                            ShareIdleConnections();
                            GrowPool();
                          });
}

bool ConnectionPool::ProbeForIdleConnection() {
  if (!idle_connections_.empty() || reserve_->HasConnection()) return true;
  reserve_->RecordPeakDemand();
  GrowPool();
  return false;
}

void ConnectionPool::Close() {
  is_closed_ = true;
  idle_connections_.clear();
  reserve_->CloseConnections(kNoDeadline);
}

ConnectionPool::Connection ConnectionPool::TakeIdleConnection(bool must_probe) {
  const TimePoint now = GetTime();
  while (!idle_connections_.empty()) {
    // The most recently used one is in the CPU's caches, but using a spare one before it expires
    // saves its replacement.
    const bool takes_oldest =
        now - idle_connections_.front()->last_use_time > options_.idle_timeout / 2 &&
        reserve_->GetOpenCount() <= GetTargetSize();
    Connection connection =
        std::move(takes_oldest ? idle_connections_.front() : idle_connections_.back());
    takes_oldest ? idle_connections_.pop_front() : idle_connections_.pop_back();
    if (IsSocketIdle(*connection->socket, must_probe)) return connection;
  }
  return TakeReservedConnection();
}

ConnectionPool::Connection ConnectionPool::TakeReservedConnection() {
  while (Connection connection = reserve_->TakeConnection(GetTime())) {
    connection->socket->AttachToWorker();
    // No worker has polled it meanwhile.
    if (IsSocketIdle(*connection->socket, /*must_probe=*/true)) return connection;
  }
  return nullptr;
}

void ConnectionPool::AddConnection(Connection connection) {
  if (HasWaiter()) {
    ++acquired_count_;
    return CompleteFirstWaiter(std::move(connection));
  }
  if (is_closed_) return;
  connection->last_use_time = GetTime();
  idle_connections_.push_back(std::move(connection));
  if (idle_connections_.size() > options_.max_idle_connections_per_worker)
    idle_connections_.pop_front();
}

void ConnectionPool::ShareIdleConnections() {
  while (options_.keeps_spare_connections && idle_connections_.size() > acquired_count_ &&
         idle_connections_.front()->socket->DetachFromWorker()) {
    reserve_->AddConnection(std::move(idle_connections_.front()));
    idle_connections_.pop_front();
  }
}

void ConnectionPool::CompleteFirstWaiter(Result<Connection> result) {
  const bool prefers_bulk =
      ++completed_waiter_count_ % kBulkShareDivisor == 0 && bulk_waiters_.GetLength() > 0;
  auto& waiters =
      prefers_bulk || urgent_waiters_.GetLength() == 0 ? bulk_waiters_ : urgent_waiters_;
  Waiter& waiter = *waiters.PopValue();
  waiter.result.emplace(std::move(result));
  waiter.fiber->Resume();
}

// A handshake takes 0.4 to 5 ms, depending on the library and on the system's TLS configuration.
Duration ConnectionPool::GetConnectInterval() const {
  if (options_.min_connect_interval == Duration::zero()) return {};
  return std::max(options_.min_connect_interval, 2 * mean_connect_cpu_time_);
}

void ConnectionPool::GrowPool() {
  const TimePoint next_time = StartConnects();
  if (!std::exchange(is_maintenance_started_, true)) {
    GetRuntime().SpawnFiber(GetRuntime().GetWorkerIndex(),
                            [self = shared_from_this()] { self->RunMaintenance(); });
  } else if (maintenance_fiber_ != nullptr && next_time < maintenance_time_) {
    std::exchange(maintenance_fiber_, nullptr)->Resume();
  }
}

TimePoint ConnectionPool::StartConnects() {
  while (HasWaiter()) {
    Connection connection = TakeReservedConnection();
    if (!connection) break;
    AddConnection(std::move(connection));
  }
  // The connects of other workers count as open connections.
  const size_t size = reserve_->GetOpenCount() - connect_start_times_.size();
  const size_t target_size = GetTargetSize();
  const size_t waiter_count = urgent_waiters_.GetLength() + bulk_waiters_.GetLength();
  const size_t missing_count = std::max(waiter_count, target_size - std::min(size, target_size));
  if (missing_count == 0) return kNoDeadline;

  const TimePoint now = GetTime();
  const Duration min_interval = options_.min_connect_interval;
  const Duration interval = GetConnectInterval();
  const Duration stall_duration =
      mean_connect_duration_ == Duration::zero()
          ? kInitialStallDuration
          : std::max(kMinStallDuration, kStallFactor * mean_connect_duration_);
  // An unreachable origin gets few duplicates: one of each connect, or the throttle's probes.
  size_t stalled_count = 0;
  auto first_active = connect_start_times_.begin();
  for (; first_active != connect_start_times_.end() && now >= *first_active + stall_duration;
       ++first_active)
    ++stalled_count;
  const auto is_covered = [&](size_t count) {
    return connect_start_times_.size() >= count + (options_.limits_slow_connects && count > 0
                                                       ? stalled_count
                                                       : std::min(count, stalled_count));
  };
  const TimePoint next_stall_time =
      (first_active != connect_start_times_.end() ? *first_active : now) + stall_duration;

  ConnectThrottle& throttle = reserve_->GetThrottle();
  while (!is_covered(missing_count)) {
    TimePoint start_time = connect_refill_time_ -
                           min_interval * (static_cast<int64_t>(options_.max_connect_burst) - 1);
    if (is_covered(urgent_waiters_.GetLength()))
      start_time = std::max(start_time, next_background_connect_time_);
    if (start_time > now) return std::min(start_time, next_stall_time);
    if (now < yield_end_time_) return yield_end_time_;
    ConnectionCharges charges = reserve_->ChargeConnection();
    if (!charges.budget.IsGranted()) return now + kBudgetPollInterval;
    const bool is_spare = is_covered(waiter_count);
    using enum ConnectThrottle::Purpose;
    if (!throttle.TryStartConnect(is_spare              ? kSpare
                                  : acquired_count_ > 0 ? kWaiter
                                                        : kBlockedWaiter,
                                  now))
      return is_spare ? next_stall_time : now + kBudgetPollInterval;
    connect_refill_time_ = std::max(connect_refill_time_, now) + interval;
    next_background_connect_time_ =
        now + std::chrono::round<Duration>(
                  std::max(kBackgroundIntervalFactor * min_interval, 2 * interval) /
                  std::max(GetCpuHeadroom(), kMinBackgroundRateShare));
    GetRuntime().SpawnFiber(
        GetRuntime().GetWorkerIndex(),
        [self = shared_from_this(), charges = std::move(charges),
         position = connect_start_times_.insert(connect_start_times_.end(), now)]() mutable {
          self->RunConnect(std::move(charges), position);
        });
  }
  return next_stall_time;
}

Result<std::unique_ptr<Socket>> ConnectionPool::ConnectToOrigin(TimePoint start_time,
                                                                Duration& own_delay) const {
  static auto& connect_count = RegisterCounter("wakedb_http_client_connects_total",
                                               "Attempts to open a connection to the store.");
  connect_count.Increment();
  const TimePoint deadline = GetTime() + options_.connect_timeout;
  ASSIGN_OR_RETURN(auto socket, GetRuntime().GetNetwork().Connect(origin_.address, deadline));
  own_delay += socket->ReadInputAge();
  reserve_->GetThrottle().RecordAcceptance(start_time);
  if (!origin_.uses_tls) return socket;
  ASSIGN_OR_RETURN(
      socket, options_.tls->HandshakeAsClient(std::move(socket), origin_.address.host, deadline));
  own_delay += socket->ReadInputAge();
  return socket;
}

void ConnectionPool::RunConnect(ConnectionCharges charges,
                                std::list<TimePoint>::iterator start_time) {
  const Duration start_cpu_time = GetRuntime().GetFiberCpuTime();
  Duration own_delay = GetTime() - *start_time;
  Result<std::unique_ptr<Socket>> socket = ConnectToOrigin(*start_time, own_delay);
  const Duration duration = GetTime() - *start_time;
  if (reserve_->GetThrottle().FinishConnect(
          *start_time, GetTime(), duration - std::min(duration, own_delay), socket.has_value()))
    yield_end_time_ = GetTime() + 2 * kBudgetPollInterval;
  connect_start_times_.erase(start_time);
  if (socket) {
    UpdateMovingMean(mean_connect_duration_, duration);
    UpdateMovingMean(mean_connect_cpu_time_, GetRuntime().GetFiberCpuTime() - start_cpu_time);
    AddConnection(std::make_unique<ClientConnection>(std::move(charges), std::move(*socket)));
    ShareIdleConnections();
  } else {
    std::ignore = ConnectionCharges(std::move(charges));  // GrowPool() must not count it as open.
    RefundConnect();                                      // An outage must not delay the recovery.
    // Only a new request starts another attempt.
    if (idle_connections_.empty() && !reserve_->HasConnection()) reserve_->LimitPeakDemand(0);
    next_background_connect_time_ = GetTime() + (HasWaiter() ? Duration() : kMaintenanceInterval);
    if (HasWaiter()) CompleteFirstWaiter(std::unexpected(std::move(socket).error()));
  }
  GrowPool();
}

void ConnectionPool::CloseExpiredConnections(TimePoint now) {
  const Duration idle_timeout =
      reserve_->IsBudgetScarce() ? kMaintenanceInterval : options_.idle_timeout;
  const size_t initial_count = idle_connections_.size();
  while (!idle_connections_.empty() &&
         now >= idle_connections_.front()->last_use_time + idle_timeout)
    idle_connections_.pop_front();
  if (reserve_->CloseConnections(now - idle_timeout) || idle_connections_.size() < initial_count)
    reserve_->ReduceTargetSize(mean_connect_cpu_time_);
}

void ConnectionPool::RunMaintenance() {
  do {
    const TimePoint now = GetTime();
    reserve_->ExpirePeakDemand(now);
    CloseExpiredConnections(now);
    maintenance_time_ = std::min(StartConnects(), now + kMaintenanceInterval);
    maintenance_fiber_ = &GetRuntime().GetCurrentFiber();
    maintenance_fiber_->Suspend(maintenance_time_);
    maintenance_fiber_ = nullptr;
  } while (!idle_connections_.empty() || acquired_count_ > 0 || HasWaiter() ||
           GetTargetSize() > 0 || reserve_->HasConnection());
  is_maintenance_started_ = false;
}

}  // namespace wakedb
