#pragma once

#include "database/common/query_route.h"
#include "database/primary/index_rebuilder.h"
#include "database/primary/session_binding.h"

namespace wakedb {

// Runs the query's program on `binding`, and builds its answer. The program runs before its
// freshness is proven, so that its page misses overlap a pending claim. Every error after a commit
// is kOutcomeUnknown.
Result<QueryAnswer> ExecuteOnPrimary(const NodeContext& node, IndexRebuilder& index_rebuilder,
                                     SessionBinding& binding, const ActiveQuery& query);

}  // namespace wakedb
