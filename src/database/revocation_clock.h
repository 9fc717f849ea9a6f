#pragma once

#include "database/common/node_context.h"

namespace wakedb {

// Advances `node.clock` past the store's time at the call, so that a revocation that it then dates
// covers every earlier token. Fails if the node's clock is far ahead of the store's: a revocation
// time never falls, so it would refuse the name's new tokens for that long.
Status SynchronizeRevocationClock(const NodeContext& node, TimePoint deadline);

// Waits if `revocation_time` comes from a clock that is measurably ahead of the store's.
void WaitForStoreClock(const NodeContext& node, WallTime revocation_time);

}  // namespace wakedb
