#pragma once

// Internal to the HTTP client.

#include "http/client.h"
#include "http/message_reader.h"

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

struct ConnectionCharges {
  // To HttpClientOptions::connection_budget.
  ConnectionCharge budget;
  // To the count of its client's connections.
  ConnectionCharge client;
};

struct ClientConnection {
  static constexpr size_t kMaxResponseHeadBytes = 64 * kKiB;

  ClientConnection(ConnectionCharges new_charges, std::unique_ptr<Socket> connected_socket)
      : charges(std::move(new_charges)),
        socket(std::move(connected_socket)),
        reader(*socket, HTTP_RESPONSE, kMaxResponseHeadBytes) {}
  // An orderly close would occupy the local port for 60 s.
  ~ClientConnection() { socket->Abort(); }

  ConnectionCharges charges;
  std::unique_ptr<Socket> socket;
  MessageReader reader;
  TimePoint last_use_time;
};

}  // namespace wakedb
