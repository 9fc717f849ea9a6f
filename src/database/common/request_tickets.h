#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>
#include <vector>

#include "base/identifiers.h"
#include "base/serialization.h"

namespace wakedb {

// Identifies a forwarded read, so that its repetitions count as one request
// (journal/usage-accounting.md).
struct RequestTicket {
  // One for each sending and receiving process. Zero if the request is never repeated.
  uint64_t series_id = 0;
  uint64_t number = 0;
  // An unanswered attempt went to another node, which counts it.
  bool is_counted_elsewhere = false;

  bool operator==(const RequestTicket&) const = default;
  WAKEDB_FIELDS(series_id, number, is_counted_elsewhere)
};

// A query's part in that, on the node that handles it.
struct TicketState {
  // The ticket for an execution on this node.
  RequestTicket GetLocalTicket() const {
    return unanswered_incarnation ? RequestTicket{.is_counted_elsewhere = true} : received;
  }

  RequestTicket received;
  // The first process that was sent the query and has not answered, and the ticket that it got.
  std::optional<UniqueId> unanswered_incarnation;
  RequestTicket unanswered;
};

// The tickets that one node issues and counts. Thread-safe; never suspends.
class RequestTickets {
 public:
  // A series remembers this many numbers below its highest.
  static constexpr uint64_t kWindowSize = 1 << 18;

  // Returns the ticket for the next attempt of a read, on the process `incarnation`.
  RequestTicket SelectTicket(const TicketState& state, UniqueId incarnation);
  // Returns whether an execution with `ticket` counts as a request: only the first one does.
  bool RedeemTicket(const RequestTicket& ticket) {
    return !ticket.is_counted_elsewhere && (ticket.series_id == 0 || MarkRedeemed(ticket));
  }

 private:
  // A bit for each of 64 consecutive numbers.
  struct Block {
    uint64_t index = 0;
    uint64_t redeemed_bits = 0;
  };
  struct Window {
    std::vector<Block> blocks;
    uint64_t last_use_sequence = 0;
  };

  bool MarkRedeemed(const RequestTicket& ticket);

  std::mutex issue_mutex_;
  absl::flat_hash_map<UniqueId, RequestTicket> last_tickets_;
  std::mutex redeem_mutex_;
  absl::flat_hash_map<uint64_t, Window> windows_;
  uint64_t use_sequence_ = 0;
};

}  // namespace wakedb
