#include "server/freshness_hints.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "base/decimal.h"
#include "server/json_writer.h"
#include "server/text.h"
#include "sql/argument_order_guard.h"
#include "sql/statement_kind.h"
#include "sql/tokenizer.h"

namespace wakedb {
namespace {

bool IsTransactionControl(Token keyword) {
  return keyword == "BEGIN" || keyword == "COMMIT" || keyword == "END" || keyword == "ROLLBACK";
}

// Accepts the time of any clock, however wrong.
Result<WallTime> ParseSendTime(std::string_view text) {
  const std::optional<int64_t> time_ms = ParseDecimal<int64_t>(text);
  if (!time_ms) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} must be an integer of milliseconds since 1970, got {}", kSendTimeHeader,
                     QuoteExcerpt(text));
  }
  return WallTime(std::clamp<int64_t>(*time_ms, 0, WallTime::duration::max() / 1ms) * 1ms);
}

Status TightenFreshness(Freshness& freshness, const FreshnessHints& hints,
                        Duration default_staleness) {
  // A token alone sets no time bound.
  if (hints.max_staleness || !hints.min_token) {
    freshness.max_staleness = std::min(freshness.max_staleness.value_or(Duration::max()),
                                       hints.max_staleness.value_or(default_staleness));
  }
  return MergeToken(freshness.min_token, hints.min_token);
}

}  // namespace

Result<FreshnessHints> ParseFreshnessHeaders(std::span<const HttpHeaderView> headers) {
  FreshnessHints hints;
  for (const auto& [name, value] : headers) {
    if (absl::EqualsIgnoreCase(ToAbslView(name), "Wakedb-Max-Staleness-Ms")) {
      RETURN_IF_ERROR(hints.SetMaxStaleness(name, value));
    } else if (absl::EqualsIgnoreCase(ToAbslView(name), "Wakedb-Min-Token")) {
      RETURN_IF_ERROR(hints.SetMinToken(name, value));
    } else if (absl::EqualsIgnoreCase(ToAbslView(name), ToAbslView(kSendTimeHeader))) {
      ASSIGN_OR_RETURN(const WallTime send_time, ParseSendTime(value));
      hints.send_time = std::max(hints.send_time, send_time);
    }
  }
  return hints;
}

Result<Freshness> ComputeFreshness(const Program& program, const FreshnessHints& defaults,
                                   bool ignores_probes, Duration default_staleness) {
  Freshness freshness{.max_staleness = std::nullopt};
  for (TextSlicer slicer; const Step& step : program.steps) {
    slicer.CountBytes(step.sql.size());
    if (step.kind == Step::Kind::kGetAutocommit || (ignores_probes && IsAutocommitProbe(step)))
      continue;
    std::string_view sql = step.sql;
    do {
      StatementHints hints;
      ASSIGN_OR_RETURN(const Token keyword, ReadLeadingHints(sql, hints));
      sql = step.kind == Step::Kind::kSequence ? SkipStatement(sql) : std::string_view();
      const bool has_hints = hints.max_staleness || hints.min_token;
      if (!has_hints && (keyword.EndsStatement() || IsTransactionControl(keyword))) continue;
      hints.AddBound(defaults.max_staleness);
      RETURN_IF_ERROR(MergeToken(hints.min_token, defaults.min_token));
      RETURN_IF_ERROR(TightenFreshness(freshness, hints, default_staleness));
    } while (!sql.empty());
  }
  if (!freshness.max_staleness && !freshness.min_token) {
    RETURN_IF_ERROR(TightenFreshness(freshness, defaults, default_staleness));
  }
  if (const Duration age = defaults.max_staleness.value_or(Duration::zero());
      age != freshness.GetMaxSnapshotAge())
    freshness.max_snapshot_age = age;
  freshness.send_time = defaults.send_time;
  return freshness;
}

}  // namespace wakedb
