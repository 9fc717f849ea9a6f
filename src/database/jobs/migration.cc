#include "database/jobs/migration.h"

#include "database/api/statement_hints.h"
#include "sql/migration/migration_history.h"
#include "sql/migration/migration_script.h"
#include "sql/results.h"

namespace wakedb {
namespace {

constexpr size_t kMaxNameSize = 255;
// A Step is larger than the text of a short statement.
constexpr size_t kMaxBatchStatementCount = 500;

// Each step needs the success of the previous one, so at most one fails.
struct StepOutcomes final : ResultVisitor {
  void VisitStepBegin(uint32_t) override { results.emplace_back(); }
  void VisitColumns(std::span<const ColumnView>) override {}
  void VisitRow(std::span<const ValueView> values) override {
    if (results.empty()) return;
    std::vector<std::string>& row = results.back().emplace_back();
    for (const ValueView& value : values) {
      const auto* const text = std::get_if<std::string_view>(&value);
      row.emplace_back(text != nullptr ? *text : "");
    }
  }
  void VisitDescription(const StatementDescription&) override {}
  void VisitStepEnd(const StepSummary&) override {}
  void VisitStepError(std::string_view code, std::string_view message) override {
    const bool is_busy = code.starts_with("SQLITE_BUSY");
    status = MakeError(is_busy ? ErrorCode::kUnavailable : ErrorCode::kInvalidArgument, "{}: {}",
                       code, message);
  }

  // Of the steps that have started.
  std::vector<StepRows> results;
  // Of the last of them.
  Status status;
};

class MigrationRunner {
 public:
  MigrationRunner(Session& session, const MigrationTarget& target, std::stop_token stop_token)
      : session_(session), target_(target), stop_token_(std::move(stop_token)) {}

  Status RunMigration(const Migration& migration) {
    const StepExecutor execute_steps = std::bind_front(&MigrationRunner::ExecuteSteps, this);
    ASSIGN_OR_RETURN(auto transaction, MigrationTransaction::BeginTransaction(execute_steps));
    const MigrationHistory history(execute_steps);
    ASSIGN_OR_RETURN(const bool is_applied, history.HasName(migration.name));
    if (!is_applied) RETURN_IF_ERROR(RunScript(migration.sql, transaction));
    RETURN_IF_ERROR(history.AddName(migration.name, target_.format_level));
    if (!is_applied) return transaction.CheckAndCommit();
    // The check would fail for a foreign key that has become invalid since the migration.
    RETURN_IF_ERROR(ExecuteSteps({{.sql = "COMMIT"}}));
    return {};
  }

 private:
  Status RunScript(std::string_view sql, MigrationTransaction& transaction) {
    std::vector<ScriptStatement> batch;
    const auto add_statement = [&](ScriptStatement statement) {
      transaction.RecordStatement(statement.sql);
      batch.push_back(std::move(statement));
      return batch.size() < kMaxBatchStatementCount ? Status() : RunBatch(std::exchange(batch, {}));
    };
    RETURN_IF_ERROR(ReadMigrationScript(sql, ScriptSource::kString, add_statement));
    return batch.empty() ? Status() : RunBatch(std::move(batch));
  }

  Status RunBatch(std::vector<ScriptStatement> statements) {
    std::vector<Step> steps;
    steps.reserve(statements.size());
    for (ScriptStatement& statement : statements)
      steps.push_back({.sql = std::move(statement.sql), .returns_rows = false});
    ASSIGN_OR_RETURN(const StepOutcomes outcomes, SendProgram(std::move(steps)));
    return AddLineNumber(outcomes.status, statements[outcomes.results.size() - 1].line_number);
  }

  Result<std::vector<StepRows>> ExecuteSteps(std::vector<Step> steps) {
    ASSIGN_OR_RETURN(StepOutcomes outcomes, SendProgram(std::move(steps)));
    RETURN_IF_ERROR(outcomes.status);
    return std::move(outcomes.results);
  }

  Result<StepOutcomes> SendProgram(std::vector<Step> steps) {
    const size_t step_count = steps.size();
    for (uint32_t index = 1; index < step_count; ++index)
      steps[index].condition = {{ConditionTerm::Kind::kStepSucceeded, index - 1}};
    const CommitToken token{target_.database_id, 0};
    auto response = session_.ExecuteQuery({.program = {std::move(steps)},
                                           .freshness = {.min_token = token},
                                           .stop_token = stop_token_},
                                          nullptr);
    if (!response && IsForeignTokenError(response.error(), token, target_.database_name))
      return MakeError(ErrorCode::kNotFound, "database {} was deleted", target_.database_name);
    // The transaction was rolled back, and a new session can repeat it.
    if (response.HasError(ErrorCode::kStreamExpired))
      response.error().code = ErrorCode::kUnavailable;
    RETURN_IF_ERROR(response);
    StepOutcomes outcomes;
    RETURN_IF_ERROR(DecodeResults(response->results, outcomes));
    const size_t result_count = outcomes.results.size();
    if (result_count == 0 || result_count > step_count ||
        (outcomes.status && result_count < step_count)) {
      return MakeError(ErrorCode::kCorrupt, "a program of {} steps has {} results", step_count,
                       result_count);
    }
    return outcomes;
  }

  Session& session_;
  const MigrationTarget& target_;
  std::stop_token stop_token_;
};

// A malformed hint fails the shell's request.
Status ValidateHints(const ScriptStatement& statement) {
  StatementHints hints;
  const Result<Token> token = ReadLeadingHints(statement.sql, hints);
  return token ? Status() : AddLineNumber(std::unexpected(token.error()), statement.line_number);
}

}  // namespace

Status ValidateMigration(const Migration& migration) {
  if (migration.name.empty() || migration.name.size() > kMaxNameSize) {
    return MakeError(ErrorCode::kInvalidArgument, "the name of a migration must have 1 to {} bytes",
                     kMaxNameSize);
  }
  return ReadMigrationScript(migration.sql, ScriptSource::kString, ValidateHints);
}

Status ApplyMigration(Session& session, const MigrationTarget& target, const Migration& migration,
                      const std::stop_token& stop_token) {
  return MigrationRunner(session, target, stop_token).RunMigration(migration);
}

}  // namespace wakedb
