#include "database/revocation_clock.h"

#include "database/collection/collection_context.h"
#include "database/common/retry.h"

namespace wakedb {
namespace {

constexpr Duration kMaxClockLead = 30s;
// S3 reports whole seconds, and a reading takes two requests.
constexpr Duration kMaxStoreClockError = 1500ms;

}  // namespace

Status SynchronizeRevocationClock(const NodeContext& node, TimePoint deadline) {
  const WallTime node_time = GetWallTime();
  const auto read_clock = [&]() -> Result<WallTime> {
    // It writes the heartbeat whose time is read. The previous one can precede a token.
    RETURN_IF_ERROR(node.membership.ConfirmIncarnation(deadline));
    return ReadStoreClock(node, {deadline});
  };
  ASSIGN_OR_RETURN(const WallTime store_time,
                   RetryUntilDeadline(deadline, ErrorCode::kUnavailable, read_clock));
  if (node_time - store_time <= kMaxClockLead) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "the clock of node {} is {:.0f} s ahead of the store's, so a revocation or "
                   "deletion would refuse new tokens: synchronize the clocks",
                   node.GetLocalNode().id, ToSeconds(node_time - store_time));
}

void WaitForStoreClock(const NodeContext& node, WallTime revocation_time) {
  const Duration lead = revocation_time - node.clock.GetStoreTime();
  if (lead > kMaxStoreClockError) SleepFor(std::min(lead, kMaxClockLead + kMaxStoreClockError));
}

}  // namespace wakedb
