#include "database/revocation_clock.h"

#include "database/common/retry.h"

namespace wakedb {

Status SynchronizeRevocationClock(const NodeContext& node, TimePoint deadline) {
  RETURN_IF_ERROR(RetryUntilDeadline(deadline, ErrorCode::kUnavailable,
                                     [&] { return node.clock.SynchronizeWithStore({deadline}); }));
  return node.clock.CheckLead();
}

}  // namespace wakedb
