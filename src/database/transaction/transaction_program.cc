#include "database/transaction/transaction_program.h"

#include <absl/strings/ascii.h>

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
  if (!NeedsSnapshot(kind) && IsCommitOrRollback(sql)) {
    (Tokenizer(sql).ReadFirstToken() == "ROLLBACK" ? outline.may_roll_back : outline.may_commit) =
        true;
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
  Tokenizer tokenizer(first->sql);
  tokenizer.ReadFirstToken();
  const Token mode = tokenizer.ReadToken();
  if (mode == "CONCURRENT") return BeginKind::kConcurrent;
  return mode == "EXCLUSIVE" ? BeginKind::kExclusive : BeginKind::kDeferredOrImmediate;
}

Program MakeBeginImmediate(Program program) {
  std::string& sql = std::ranges::find_if(program.steps, RunsSql)->sql;
  if (ClassifyStatement(sql) == kBeginWrite) return program;
  Tokenizer tokenizer(sql);
  tokenizer.ReadFirstToken();
  std::string_view rest = tokenizer.GetRemaining();
  if (tokenizer.ReadToken() == "DEFERRED") rest = tokenizer.GetRemaining();
  sql = "BEGIN IMMEDIATE " + std::string(rest);
  return program;
}

bool StartsWithTransactionEnd(const Program& program, size_t max_sql_bytes) {
  // A longer text could exceed the connection's memory limit.
  constexpr size_t kMaxTextBytes = 4096;
  if (program.steps.empty()) return false;
  const Step& step = program.steps.front();
  if (step.sql.size() >= std::min(max_sql_bytes, kMaxTextBytes)) return false;
  // SQLite refuses a kExecute step with a second statement, and any step with a NUL.
  std::string_view sql = step.sql;
  if (step.kind == Step::Kind::kSequence) sql = sql.substr(0, sql.find(';'));
  // Tokenizer skips some comments and white space that SQLite refuses, so only words qualify.
  const auto is_plain = [](char character) {
    return absl::ascii_isalpha(character) || std::string_view(" \t\r\n;").contains(character);
  };
  return RunsSql(step) && step.condition.empty() && step.positional_arguments.empty() &&
         step.named_arguments.empty() && !step.sql.contains('\0') &&
         std::ranges::all_of(sql, is_plain) && ClassifyStatement(sql) == kEndTransaction &&
         ClassifyStatement(SkipStatement(sql)) == kEmpty;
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
