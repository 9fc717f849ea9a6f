#pragma once

#include "database/common/node_context.h"

namespace wakedb {

// Reads the store's clock, so that CommitClock::GetRevocationTime() covers every token that was
// issued before the call. Fails if the node's clock is ahead: a revocation time never falls, so it
// would refuse the name's new tokens for that long.
Status SynchronizeRevocationClock(const NodeContext& node, TimePoint deadline);

}  // namespace wakedb
