#pragma once

// Internal to the HTTP client.

#include <deque>
#include <list>

#include "base/fair_queue.h"
#include "http/connection_reserve.h"
#include "runtime/runtime.h"

namespace wakedb {

// One worker's connections to one origin. A request never opens a connection itself: it takes
// whichever becomes idle first, while background fibers open more (journal/store-connections.md).
// Only that worker may call it.
class ConnectionPool : public std::enable_shared_from_this<ConnectionPool> {
 public:
  using Connection = std::unique_ptr<ClientConnection>;

  ConnectionPool(HttpUrl origin, HttpClientOptions options,
                 std::shared_ptr<ConnectionReserve> reserve)
      : origin_(std::move(origin)), options_(std::move(options)), reserve_(std::move(reserve)) {}

  // Each success needs one call of ReleaseConnection().
  Result<Connection> AcquireConnection(const HttpRequest& request, TimePoint deadline);
  // `connection` is null if it cannot carry another request.
  void ReleaseConnection(const HttpRequest& request, Connection connection);
  // For a connection whose request has timed out, and is released without it. `discard_response`
  // runs on a new fiber, and returns whether the connection can carry another request.
  void DrainConnection(Connection connection,
                       std::function<bool(ClientConnection&)> discard_response);
  // Lets one more connection be opened regardless of the rate limit.
  void RefundConnect() { connect_refill_time_ -= GetConnectInterval(); }
  // Without one, the call counts as demand, for which the pool grows.
  bool ProbeForIdleConnection();
  // Closes the idle connections, and the others when they are released.
  void Close();

 private:
  struct Waiter {
    Fiber* fiber = &GetRuntime().GetCurrentFiber();
    std::optional<Result<Connection>> result;
  };

  Connection TakeIdleConnection(bool must_probe);
  Connection TakeReservedConnection();
  void AddConnection(Connection connection);
  // Keeps no more idle connections than are in use, and moves the others to `reserve_`.
  void ShareIdleConnections();
  bool HasWaiter() const {
    return urgent_waiters_.GetLength() > 0 || bulk_waiters_.GetLength() > 0;
  }
  void CompleteFirstWaiter(Result<Connection> result);
  size_t GetTargetSize() const { return is_closed_ ? 0 : reserve_->GetTargetSize(); }
  Duration GetConnectInterval() const;
  // Starts the connects that are due, and makes sure that the later ones are started.
  void GrowPool();
  // Returns the time at which it may start more.
  TimePoint StartConnects();
  // Adds the time for which the origin's replies waited for this worker to `own_delay`.
  Result<std::unique_ptr<Socket>> ConnectToOrigin(TimePoint start_time, Duration& own_delay) const;
  void RunConnect(ConnectionCharges charges, std::list<TimePoint>::iterator start_time);
  void CloseExpiredConnections(TimePoint now);
  // Runs while the pool has connections or needs some.
  void RunMaintenance();

  const HttpUrl origin_;
  const HttpClientOptions options_;
  const std::shared_ptr<ConnectionReserve> reserve_;
  bool is_closed_ = false;

  // Least recently used first.
  std::deque<Connection> idle_connections_;
  size_t acquired_count_ = 0;
  FairQueue<Waiter*> urgent_waiters_;
  FairQueue<Waiter*> bulk_waiters_;
  size_t completed_waiter_count_ = 0;

  // Of the connects in progress, oldest first.
  std::list<TimePoint> connect_start_times_;
  // Zero until a connect has succeeded.
  Duration mean_connect_duration_{};
  Duration mean_connect_cpu_time_{};
  // When the token bucket of new connections is full again.
  TimePoint connect_refill_time_;
  TimePoint next_background_connect_time_;
  // After a slow connect, the other workers get the first turn at the throttle.
  TimePoint yield_end_time_;

  bool is_maintenance_started_ = false;
  // Set while that fiber is suspended, which lasts until `maintenance_time_`.
  Fiber* maintenance_fiber_ = nullptr;
  TimePoint maintenance_time_;
};

}  // namespace wakedb
