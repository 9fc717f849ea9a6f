#include "database/common/request_tickets.h"

#include <algorithm>

#include "runtime/runtime.h"

namespace wakedb {
namespace {

constexpr uint64_t kBlockSize = 64;
// A window takes 64 KiB.
constexpr size_t kMaxWindowCount = 256;
constexpr size_t kMaxSeriesCount = 4096;

}  // namespace

RequestTicket RequestTickets::SelectTicket(const TicketState& state, UniqueId incarnation) {
  if (state.unanswered_incarnation == incarnation) return state.unanswered;
  // The sender of a ticket may repeat its query, which this node would then forward again.
  if (const RequestTicket local = state.GetLocalTicket(); local != RequestTicket()) return local;
  const std::lock_guard lock(issue_mutex_);
  if (last_tickets_.size() > kMaxSeriesCount) last_tickets_.clear();
  RequestTicket& ticket = last_tickets_[incarnation];
  if (ticket.series_id == 0) ticket.series_id = GenerateRandom() | 1;
  ++ticket.number;
  return ticket;
}

bool RequestTickets::MarkRedeemed(const RequestTicket& ticket) {
  const std::lock_guard lock(redeem_mutex_);
  if (windows_.size() >= kMaxWindowCount && !windows_.contains(ticket.series_id)) {
    windows_.erase(std::ranges::min_element(
        windows_, {}, [](const auto& entry) { return entry.second.last_use_sequence; }));
  }
  Window& window = windows_[ticket.series_id];
  window.last_use_sequence = ++use_sequence_;
  const uint64_t block_index = ticket.number / kBlockSize;
  const size_t offset = block_index % (kWindowSize / kBlockSize);
  if (offset >= window.blocks.size()) window.blocks.resize(offset + 1);
  Block& block = window.blocks[offset];
  // Without a fault, only a long read ends this late, and it has no repetition.
  if (block.index > block_index) return true;
  if (block.index < block_index) block = {block_index};
  const uint64_t bit = uint64_t{1} << (ticket.number % kBlockSize);
  return (std::exchange(block.redeemed_bits, block.redeemed_bits | bit) & bit) == 0;
}

}  // namespace wakedb
