#include "sql/program_effects.h"

#include "base/error_effect.h"
#include "sql/qualified_name.h"
#include "sql/result_writer.h"
#include "sql/statement_kind.h"
#include "sql/tokenizer.h"
#include "sql/transaction_tracker.h"

namespace wakedb {
namespace {

bool HasName(Token token, std::string_view name) { return Token{token.GetUnquotedText()} == name; }

// `tokenizer` is positioned after CREATE.
bool CreatesTemporaryObject(Tokenizer& tokenizer) {
  // The longest prefix is VIRTUAL TABLE IF NOT EXISTS schema.
  constexpr int kMaxPrefixTokenCount = 6;
  Token token = tokenizer.ReadToken();
  if (token == "TEMP" || token == "TEMPORARY") return true;
  for (int index = 0; index < kMaxPrefixTokenCount; ++index) {
    const Token previous = std::exchange(token, tokenizer.ReadToken());
    if (token == ".") return HasName(previous, "TEMP");
  }
  return false;
}

// `tokenizer` is positioned after PRAGMA.
bool AssignsAutoVacuum(Tokenizer& tokenizer) {
  const auto [schema, name, next] = ReadQualifiedName(tokenizer);
  return HasName(name, "AUTO_VACUUM") && !next.EndsStatement();
}

// `tokenizer` is positioned after ANALYZE, which creates the statistics tables of its schema.
bool AnalyzesTemporarySchema(Tokenizer& tokenizer) {
  const Token name = tokenizer.ReadToken();
  return HasName(name, "TEMP") || HasName(name, "SQLITE_TEMP_SCHEMA") ||
         HasName(name, "SQLITE_TEMP_MASTER");
}

void AddStatementEffects(std::string_view sql, ProgramEffects& effects) {
  using enum TransactionControl::Kind;
  Tokenizer tokenizer(sql);
  const Token keyword = tokenizer.ReadFirstToken();
  effects.may_write = effects.may_write || IsWrite(ClassifyStatement(sql));
  if (const TransactionControl::Kind control = ParseTransactionControl(sql).kind;
      control == kCommit || control == kRollback || control == kRelease) {
    effects.may_end_transaction = true;
    effects.may_commit_or_roll_back |= control != kRelease;
  } else if (keyword == "CREATE") {
    effects.may_create_temporary_state |= CreatesTemporaryObject(tokenizer);
  } else if (keyword == "ANALYZE") {
    effects.may_create_temporary_state |= AnalyzesTemporarySchema(tokenizer);
  } else if (keyword == "PRAGMA") {
    effects.may_assign_pragma |= ClassifyStatement(sql) == StatementKind::kSessionPragmaAssignment;
    effects.may_create_temporary_state |= AssignsAutoVacuum(tokenizer);
  }
}

bool HasOneStatement(const Step& step) {
  return ClassifyStatement(SkipStatement(step.sql)) == StatementKind::kEmpty;
}

bool HasRollbackText(const Step& step) {
  return ParseTransactionControl(step.sql).IsWellFormed(TransactionControl::Kind::kRollback) &&
         !step.sql.contains('\0');
}

// `program` must have a step.
bool HasOneStatement(const Program& program) {
  return HasOneStatement(program.steps.front()) &&
         std::all_of(program.steps.begin() + 1, program.steps.end(),
                     [](const Step& step) { return step.kind == Step::Kind::kGetAutocommit; });
}

struct StepErrorDetector final : ResultVisitor {
  void VisitStepBegin(uint32_t step_index) override { has_first_step |= step_index == 0; }
  void VisitColumns(std::span<const ColumnView> /*columns*/) override {}
  void VisitRow(std::span<const ValueView> /*values*/) override {}
  void VisitDescription(const StatementDescription& /*description*/) override {}
  void VisitStepEnd(const StepSummary& /*summary*/) override {}
  void VisitStepError(std::string_view /*code*/, std::string_view /*message*/) override {
    has_error = true;
  }

  bool has_first_step = false;
  bool has_error = false;
};

}  // namespace

ProgramEffects AnalyzeEffects(const Program& program, bool may_be_in_transaction) {
  ProgramEffects effects;
  TransactionScanner scanner(may_be_in_transaction);
  for (TextSlicer slicer; const Step& step : program.steps) {
    slicer.CountBytes(step.sql.size());
    if (step.kind != Step::Kind::kExecute && step.kind != Step::Kind::kSequence) continue;
    for (std::string_view sql = step.sql; !sql.empty(); sql = SkipStatement(sql)) {
      AddStatementEffects(sql, effects);
      scanner.AddStatement(sql, !step.condition.empty());
      if (step.kind == Step::Kind::kExecute) break;
    }
    // A kExecute step with several statements fails. A later BEGIN counts, unlike a later COMMIT.
    if (step.kind == Step::Kind::kExecute && step.sql.contains(';') &&
        LeavesTransactionOpen(SkipStatement(step.sql)))
      scanner.AddStatement("BEGIN", !step.condition.empty());
  }
  effects.leaves_transaction_open = scanner.IsTransactionOpen();
  return effects;
}

bool MayHaveFailedStep(std::string_view events) {
  StepErrorDetector detector;
  return !DecodeResults(events, detector) || !detector.has_first_step || detector.has_error;
}

void ResolveUnknownOutcome(const Program& program, Error& error) {
  if (GetEffect(error) != ErrorEffect::kUnknown || AnalyzeEffects(program).may_end_transaction)
    return;
  SetEffect(error, ErrorEffect::kRolledBack);
  error.message.insert(0, "the transaction was rolled back: ");
}

bool StartsWithRollback(const Program& program) {
  if (program.steps.empty()) return false;
  const Step& step = program.steps.front();
  if (!step.condition.empty() || !HasRollbackText(step)) return false;
  return step.kind == Step::Kind::kSequence ||
         (step.kind == Step::Kind::kExecute && HasOneStatement(step));
}

bool IsRollbackOnly(const Program& program) {
  return StartsWithRollback(program) && HasOneStatement(program);
}

bool DescribesRollbackOnly(const Program& program) {
  return !program.steps.empty() && program.steps.front().kind == Step::Kind::kDescribe &&
         HasRollbackText(program.steps.front()) && HasOneStatement(program);
}

std::string EncodeEmptyResults(const Program& program, bool is_autocommit) {
  std::string results;
  ResultWriter writer(results);
  for (size_t index = 0; index < program.steps.size(); ++index) {
    writer.VisitStepBegin(index);
    if (program.steps[index].kind == Step::Kind::kDescribe)
      writer.VisitDescription({.is_read_only = true});
    writer.VisitStepEnd({.is_autocommit = is_autocommit});
  }
  return results;
}

}  // namespace wakedb
