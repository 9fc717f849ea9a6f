#pragma once

#include "base/log_rate_limiter.h"
#include "database/common/query_route.h"

namespace wakedb {

// Writes a `slow_query` line if `limiter` admits it. The line has no value from the request, and no
// error message, which could quote one.
void LogSlowQuery(LogRateLimiter& limiter, std::string_view database_name,
                  const QueryRequest& request, Duration duration,
                  const Result<QueryAnswer>& answer);

}  // namespace wakedb
