#include "database/transaction/transaction_program.h"

#include <algorithm>

#include "database/api/statement_hints.h"
#include "sql/statement_kind.h"

namespace wakedb {
namespace {

using enum StatementKind;

bool RunsSql(const Step& step) {
  return step.kind == Step::Kind::kExecute || step.kind == Step::Kind::kSequence;
}

// `sql` starts with the statement.
void AddStatement(std::string_view sql, ProgramOutline& outline) {
  const StatementKind kind = ClassifyStatement(sql);
  const bool has_ended = outline.may_commit || outline.may_roll_back;
  // @tursodatabase/serverless appends this query to each request.
  if (kind == kEmpty || (has_ended && sql == "SELECT 1")) return;
  if (kind == kEndTransaction) {
    const bool commits = ParseTransactionControl(sql).kind == TransactionControl::Kind::kCommit;
    (commits ? outline.may_commit : outline.may_roll_back) = true;
  } else if (has_ended || IsBegin(kind) || (IsWrite(kind) && !IsRowChange(kind))) {
    outline.is_regular = false;
  } else if (NeedsSnapshot(kind)) {
    outline.uses_snapshot = true;
    outline.writes |= IsWrite(kind);
    StatementHints hints;
    // The server has refused a malformed hint.
    std::ignore = ReadLeadingHints(sql, hints);
    outline.min_bound = std::min(outline.min_bound, hints.min_nonzero_bound);
  }
}

}  // namespace

BeginKind ClassifyOpeningProgram(const Program& program) {
  const auto first = std::ranges::find_if(program.steps, RunsSql);
  if (first == program.steps.end() || !first->condition.empty()) return BeginKind::kNone;
  const StatementKind kind = ClassifyStatement(first->sql);
  // The last test spares a batch the outline.
  if (!IsBegin(kind) || kind == kBeginReadOnly ||
      ClassifyStatement(program.steps.back().sql) == kEndTransaction ||
      !OutlineProgram(program, /*skips_begin=*/true).IsPlain()) {
    return BeginKind::kNone;
  }
  using enum TransactionControl::BeginMode;
  const TransactionControl::BeginMode mode = ParseTransactionControl(first->sql).begin_mode;
  if (mode == kConcurrent) return BeginKind::kConcurrent;
  return mode == kExclusive ? BeginKind::kExclusive : BeginKind::kDeferredOrImmediate;
}

bool RunsNoStatement(const Program& program) {
  return std::ranges::none_of(program.steps, RunsSql);
}

ProgramOutline OutlineProgram(const Program& program, bool skips_begin) {
  ProgramOutline outline;
  for (TextSlicer slicer; const Step& step : program.steps) {
    slicer.CountBytes(step.sql.size());
    if (!RunsSql(step)) continue;
    for (std::string_view sql = step.sql; !sql.empty(); sql = SkipStatement(sql)) {
      if (!std::exchange(skips_begin, false)) AddStatement(sql, outline);
      if (!outline.is_regular) return outline;
      if (step.kind == Step::Kind::kExecute) break;
    }
  }
  return outline;
}

}  // namespace wakedb
