#pragma once

// Internal to the HTTP client.

#include <absl/base/thread_annotations.h>

#include <array>
#include <deque>
#include <mutex>

#include "http/client_connection.h"
#include "http/connect_throttle.h"

namespace wakedb {

// What the workers' pools of one client share: the idle connections that any of them may take, and
// the decision how many spare ones to open (journal/store-overload.md). Thread-safe.
class ConnectionReserve {
 public:
  using Connection = std::unique_ptr<ClientConnection>;

  explicit ConnectionReserve(HttpClientOptions options) : options_(std::move(options)) {}

  // The socket of `connection` is detached from its worker.
  void AddConnection(Connection connection);
  // Returns a detached connection, or null.
  Connection TakeConnection(TimePoint now);
  bool HasConnection() const { return idle_count_ > 0; }
  // Returns whether any was last used at or before `max_use_time`.
  bool CloseConnections(TimePoint max_use_time);

  ConnectionCharges ChargeConnection() const {
    return {ConnectionCharge(options_.connection_budget), ConnectionCharge(connections_)};
  }
  // Includes the connects in progress.
  size_t GetOpenCount() const { return connections_->open_count; }
  bool IsBudgetScarce() const;

  // Demand is the number of requests that have a connection or wait for one. Bulk requests are no
  // demand: spares for their bursts would be replaced many times without being used.
  void AddDemand() { ++demand_; }
  void RemoveDemand() { --demand_; }
  // The connections that bulk requests have raise the target size only while they have them.
  void AddBulkUse() { ++bulk_count_; }
  void RemoveBulkUse() { --bulk_count_; }
  // Counts one more than the present demand towards the peak.
  void RecordPeakDemand();
  void LimitPeakDemand(size_t max_demand);
  // Call it after connections have expired unused. Only what is cheap to replace is then kept.
  void ReduceTargetSize(Duration connect_cpu_time);
  void ExpirePeakDemand(TimePoint now);
  // The number of open connections up to which spare ones are opened.
  size_t GetTargetSize() const;

  ConnectThrottle& GetThrottle() { return throttle_; }

 private:
  const HttpClientOptions options_;
  const std::shared_ptr<ConnectionBudget> connections_ = std::make_shared<ConnectionBudget>();
  ConnectThrottle throttle_{options_.limits_spare_connects, options_.limits_slow_connects};

  std::atomic<size_t> demand_ = 0;
  std::atomic<size_t> bulk_count_ = 0;
  // In this window and the previous one. Concurrent updates may lose a value.
  std::array<std::atomic<size_t>, 2> peak_demands_{};
  std::atomic<size_t> idle_count_ = 0;

  std::mutex mutex_;
  // Least recently used first.
  std::deque<Connection> idle_connections_ ABSL_GUARDED_BY(mutex_);
  TimePoint demand_window_end_time_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
