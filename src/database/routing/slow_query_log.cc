#include "database/routing/slow_query_log.h"

#include <spdlog/spdlog.h>

#include "runtime/runtime.h"
#include "sql/redaction.h"

namespace wakedb {
namespace {

std::string RedactProgram(const Program& program) {
  constexpr size_t kMaxSize = 1000;
  std::string sql;
  for (const Step& step : program.steps) {
    if (step.sql.empty()) continue;
    if (!sql.empty()) sql += "; ";
    sql += RedactSql(step.sql, kMaxSize - std::min(sql.size(), kMaxSize));
    if (sql.size() >= kMaxSize) return sql + "...";
  }
  return sql;
}

std::string FormatOutcome(const Result<QueryAnswer>& answer) {
  if (!answer) return fmt::format("error={}", GetErrorCodeName(answer.error().code));
  const QueryTiming& timing = answer->response.timing;
  return fmt::format(
      "wake_ms={:.1f} pages_ms={:.1f} cpu_ms={:.1f} commit_ms={:.1f} rounds={} "
      "cross_region_rounds={} gets={} store_bytes={} served_by={}",
      ToMilliseconds(timing.wake_time), ToMilliseconds(timing.page_wait_time),
      ToMilliseconds(timing.cpu_time), ToMilliseconds(timing.commit_wait_time),
      timing.store_round_count, timing.cross_region_round_count, timing.store_request_count,
      timing.store_read_bytes, answer->response.node_id);
}

}  // namespace

void LogSlowQuery(LogRateLimiter& limiter, std::string_view database_name,
                  const QueryRequest& request, Duration duration,
                  const Result<QueryAnswer>& answer) {
  if (const auto suppressed_count = limiter.AdmitLine(database_name, GetTime())) {
    spdlog::info(
        "slow_query database={} duration_ms={:.1f} {} request_id={:016x} suppressed={} sql={:?}",
        database_name, ToMilliseconds(duration), FormatOutcome(answer), request.request_id,
        *suppressed_count, RedactProgram(request.program));
  }
}

}  // namespace wakedb
