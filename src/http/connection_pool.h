#pragma once

// Internal to the HTTP client.

#include <deque>
#include <list>

#include "base/fair_queue.h"
#include "http/client.h"
#include "http/message_reader.h"
#include "runtime/runtime.h"

namespace wakedb {

// One unit of ConnectionBudget::open_count, until its destruction.
class ConnectionCharge {
 public:
  explicit ConnectionCharge(std::shared_ptr<ConnectionBudget> budget)
      : budget_(std::move(budget)), is_granted_(++budget_->open_count <= budget_->max_count) {}
  ConnectionCharge(ConnectionCharge&&) = default;
  ~ConnectionCharge() {
    if (budget_) --budget_->open_count;
  }

  bool IsGranted() const { return is_granted_; }

 private:
  std::shared_ptr<ConnectionBudget> budget_;
  bool is_granted_;
};

struct ClientConnection {
  static constexpr size_t kMaxResponseHeadBytes = 64 * kKiB;

  ClientConnection(ConnectionCharge budget_charge, std::unique_ptr<Socket> connected_socket)
      : charge(std::move(budget_charge)),
        socket(std::move(connected_socket)),
        reader(*socket, HTTP_RESPONSE, kMaxResponseHeadBytes) {}
  // An orderly close would occupy the local port for 60 s.
  ~ClientConnection() { socket->Abort(); }

  ConnectionCharge charge;
  std::unique_ptr<Socket> socket;
  MessageReader reader;
  TimePoint last_use_time;
};

// One worker's connections to one origin. A request never opens a connection itself: it takes
// whichever becomes idle first, while background fibers open more (journal/store-connections.md).
// Only that worker may call it.
class ConnectionPool : public std::enable_shared_from_this<ConnectionPool> {
 public:
  using Connection = std::unique_ptr<ClientConnection>;

  ConnectionPool(HttpUrl origin, HttpClientOptions options)
      : origin_(std::move(origin)), options_(std::move(options)) {}

  // Each success needs one call of ReleaseConnection().
  Result<Connection> AcquireConnection(const HttpRequest& request, TimePoint deadline);
  // `connection` is null if it cannot carry another request.
  void ReleaseConnection(Connection connection);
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
  void AddConnection(Connection connection);
  bool HasWaiter() const {
    return urgent_waiters_.GetLength() > 0 || bulk_waiters_.GetLength() > 0;
  }
  void CompleteFirstWaiter(Result<Connection> result);
  void RecordDemand(size_t connection_count);
  size_t GetTargetSize() const;
  Duration GetConnectInterval() const;
  bool IsBudgetScarce() const;
  // Starts the connects that are due, and makes sure that the later ones are started.
  void GrowPool();
  // Returns the time at which it may start more.
  TimePoint StartConnects();
  Result<std::unique_ptr<Socket>> ConnectToOrigin() const;
  void RunConnect(ConnectionCharge charge, std::list<TimePoint>::iterator start_time);
  void CloseExpiredConnections(TimePoint now);
  // Runs while the pool has connections or needs some.
  void RunMaintenance();

  const HttpUrl origin_;
  const HttpClientOptions options_;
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

  // The most connections that urgent requests needed at once, in this window and the previous one.
  std::array<size_t, 2> peak_demands_{};
  TimePoint demand_window_end_time_;

  bool is_maintenance_started_ = false;
  // Set while that fiber is suspended, which lasts until `maintenance_time_`.
  Fiber* maintenance_fiber_ = nullptr;
  TimePoint maintenance_time_;
};

}  // namespace wakedb
