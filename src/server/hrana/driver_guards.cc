#include "server/hrana/driver_guards.h"

#include "sql/argument_order_guard.h"
#include "sql/program_effects.h"

namespace wakedb {
namespace {

// SQLite's parser refuses a deeper statement.
constexpr size_t kMaxNestingDepth = 1 << 16;

constexpr std::string_view kSwappedLimitMessage =
    "the libsql driver swaps the two values of a LIMIT clause with a comma: write LIMIT count "
    "OFFSET offset, or use @wakedb/libsql";

bool IsServerlessPipeline(const HranaHttpRequest& request) {
  const std::vector<HranaRequest>& requests = request.pipeline.requests;
  return !request.keeps_baton && requests.size() == kServerlessRequestCount &&
         requests.front().type != RequestType::kExecute &&
         requests.back().type == RequestType::kGetAutocommit;
}

}  // namespace

bool HasCommaInLimitClause(std::string_view sql) {
  // For the statement and each open parenthesis.
  std::vector<bool> is_in_limit = {false};
  Tokenizer tokenizer(sql);
  while (is_in_limit.size() <= kMaxNestingDepth) {
    const Token token = tokenizer.ReadToken();
    if (token.text.empty()) break;
    if (token == "," && is_in_limit.back()) return true;
    if (token == "(") {
      is_in_limit.push_back(false);
    } else if (token == ")" && is_in_limit.size() > 1) {
      is_in_limit.pop_back();
    } else if (token == "LIMIT" || token == ";" || token == "ON" || token == "RETURNING") {
      is_in_limit.back() = token == "LIMIT";
    }
  }
  return false;
}

std::vector<StepRefusal> RefuseAmbiguousSteps(const HranaHttpRequest& request, Program& program) {
  std::vector<StepRefusal> refusals;
  const bool is_serverless = IsServerlessPipeline(request);
  if (!is_serverless && !request.keeps_baton) return refusals;
  for (size_t index = 0; index < program.steps.size(); ++index) {
    Step& step = program.steps[index];
    if (is_serverless && HasMisnumberedParameter(step)) {
      // The step then fails before it runs, so the batch's conditions apply.
      step.positional_arguments.clear();
      refusals.push_back({index, "ARGS_INVALID", kMisnumberedParameterMessage});
    } else if (request.keeps_baton && step.kind == Step::Kind::kDescribe &&
               HasCommaInLimitClause(step.sql)) {
      refusals.push_back({index, "SQLITE_ERROR", kSwappedLimitMessage});
    }
  }
  return refusals;
}

Status CheckTransactionIsVisible(const HranaHttpRequest& request, const Program& program) {
  if (!request.keeps_baton || !request.is_cursor ||
      !AnalyzeEffects(program, /*may_be_in_transaction=*/false).leaves_transaction_open) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "the libsql driver does not notice a transaction that get(), all() or iterate() "
                   "begins: use exec(\"BEGIN\")");
}

bool MayLackOwnCommits(const HranaHttpRequest& request, const Program& program) {
  if (request.keeps_commit_tokens) return false;
  return request.is_cursor ? IsServerlessCursor(program) : IsServerlessPipeline(request);
}

std::optional<Duration> FindDescribedBound(const Program& program) {
  StatementHints strictest;
  for (const Step& step : program.steps) {
    StatementHints hints;
    if (step.kind != Step::Kind::kDescribe || !ReadLeadingHints(step.sql, hints)) continue;
    strictest.AddBound(hints.min_token ? Duration::zero() : hints.max_staleness);
  }
  return strictest.max_staleness;
}

}  // namespace wakedb
