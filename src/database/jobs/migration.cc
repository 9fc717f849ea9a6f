#include "database/jobs/migration.h"

#include "sql/results.h"
#include "sql/statement_kind.h"

namespace wakedb {
namespace {

constexpr size_t kMaxNameSize = 255;
constexpr uint32_t kInsertStepIndex = 2;

// Each step needs the success of the previous one, so at most one fails.
Program MakeMigrationProgram(const Migration& migration) {
  Program program{{
      {.sql = "BEGIN IMMEDIATE"},
      {.sql = "CREATE TABLE IF NOT EXISTS wakedb_migrations (name TEXT PRIMARY KEY) WITHOUT ROWID"},
      {.sql = "INSERT INTO wakedb_migrations (name) VALUES (?)",
       .positional_arguments = {migration.name}},
      {.kind = Step::Kind::kSequence, .sql = migration.sql},
      {.sql = "COMMIT"},
  }};
  for (uint32_t index = 1; index < program.steps.size(); ++index)
    program.steps[index].condition = {{ConditionTerm::Kind::kStepSucceeded, index - 1}};
  return program;
}

class OutcomeVisitor final : public ResultVisitor {
 public:
  const Status& GetStatus() const { return status_; }

  void VisitStepBegin(uint32_t step_index) override { step_index_ = step_index; }
  void VisitColumns(std::span<const ColumnView>) override {}
  void VisitRow(std::span<const ValueView>) override {}
  void VisitDescription(const StatementDescription&) override {}
  void VisitStepEnd(const StepSummary&) override {}
  void VisitStepError(std::string_view code, std::string_view message) override {
    if (step_index_ == kInsertStepIndex &&
        message.contains("UNIQUE constraint failed: wakedb_migrations.name")) {
      return;
    }
    const bool is_busy = code.starts_with("SQLITE_BUSY");
    status_ = MakeError(is_busy ? ErrorCode::kUnavailable : ErrorCode::kInvalidArgument, "{}: {}",
                        code, message);
  }

 private:
  uint32_t step_index_ = 0;
  Status status_;
};

}  // namespace

Status ValidateMigration(const Migration& migration) {
  if (migration.name.empty() || migration.name.size() > kMaxNameSize) {
    return MakeError(ErrorCode::kInvalidArgument, "the name of a migration must have 1 to {} bytes",
                     kMaxNameSize);
  }
  std::string_view sql = migration.sql;
  if (ClassifyStatement(sql) == StatementKind::kEmpty)
    return MakeError(ErrorCode::kInvalidArgument, "the sql of the migration has no statement");
  for (; ClassifyStatement(sql) != StatementKind::kEmpty; sql = SkipStatement(sql)) {
    if (!IsBegin(ClassifyStatement(sql)) && !IsCommitOrRollback(sql)) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "a migration runs in one transaction, so its sql cannot have BEGIN, COMMIT, "
                     "END or ROLLBACK");
  }
  return {};
}

Status ApplyMigration(Session& session, const std::string& database_name, DatabaseId database_id,
                      const Migration& migration) {
  const CommitToken token{database_id, 0};
  const auto response = session.ExecuteQuery({.program = MakeMigrationProgram(migration),
                                              .freshness = {.min_token = token},
                                              .closes_session = true},
                                             nullptr);
  if (!response && IsForeignTokenError(response.error(), token, database_name))
    return MakeError(ErrorCode::kNotFound, "database {} was deleted", database_name);
  RETURN_IF_ERROR(response);
  OutcomeVisitor visitor;
  RETURN_IF_ERROR(DecodeResults(response->results, visitor));
  return visitor.GetStatus();
}

}  // namespace wakedb
