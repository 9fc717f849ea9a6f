#pragma once

#include "sql/alter_column.h"
#include "sql/connection_state.h"
#include "sql/program_analysis.h"
#include "sql/result_writer.h"

namespace wakedb {

inline constexpr std::string_view kResponseTooLargeCode = "RESPONSE_TOO_LARGE";

// Runs the statements of one program, each inside the right snapshot or write transaction, and
// writes their columns, rows and descriptions.
class StatementRunner {
 public:
  StatementRunner(SqlConnectionState& connection, const Program& program,
                  std::span<const StepOutcome> outcomes, ExecutionContext& context);
  StatementRunner(const StatementRunner&) = delete;

  // Sets the row counts of `summary`. The caller checks the governor for a fatal error.
  SqlStatus RunStep(size_t step_index, StepSummary& summary);

 private:
  const Step& GetStep() const { return program_.steps[step_index_]; }
  std::string_view GetRemainingSql() const {
    return std::string_view(GetStep().sql).substr(sql_offset_);
  }
  StaleIndexUse GetReadIndexUse() const {
    return has_streamed_ ? StaleIndexUse::kUnstoppable : StaleIndexUse::kStoppable;
  }
  bool IsReadOnly() const { return context_.is_read_only || connection_.is_transaction_read_only; }

  SqlStatus RunNextStatement(StatementKind kind, StepSummary& summary);
  // `sql` starts with a statement that has failed. A sequence skips the rest of it.
  void DetectFailedBegin(std::string_view sql);
  SqlStatus RunAfterAbort(StatementKind kind, StepSummary& summary);
  // Runs the statement again if it needs a newer snapshot that the transaction can move to.
  SqlStatus RunWithUpgrade(StatementKind kind, StepSummary& summary);
  bool VerifyReadLog();
  void LoadSessionCounters();
  // Adds the results from `offset` on to `result_checksum_`, if that is present.
  void UpdateResultChecksum(size_t offset);
  SqlStatus PrepareAndRun(StatementKind kind, StepSummary& summary);
  SqlStatus RunAlterColumn(const AlterColumnStatement& statement);
  // Runs the statements of `drop_table` atomically, instead of the compiled DROP TABLE.
  SqlStatus RunNestedDrop(absl::FunctionRef<SqlStatus()> drop_table);
  // Runs RestoreReferences() and `execute_statement` atomically.
  SqlStatus RunRecreation(const std::string& table_name,
                          absl::FunctionRef<SqlStatus()> execute_statement);
  SqlStatus EnterStatement(StatementKind kind);
  // Precedes the write `sql`, so that it maintains and enforces current indexes.
  SqlStatus RebuildIndexesForWrite(StatementKind kind, std::string_view sql);
  // Lets the host stop the program, and rebuild an index that the next query needs.
  SqlStatus ReportStaleIndexOfQuery();
  Status PinSnapshot(StatementKind kind);
  SqlStatus CheckSchema();
  void RecordOutcome(StatementKind kind, std::string_view sql, const SqlStatus& status);
  // Commits the write set, if SQLite has committed changes to it.
  Status ReleaseSnapshot();

  // Advances past the statement, which is owned by the cache or else by `owner`.
  SqlResult<PreparedStatement*> PrepareNextStatement(StatementKind kind, PreparedStatement& owner);
  // Advances past a statement that SQLite does not compile.
  SqlStatus SkipCurrentStatement();
  // `tail` is the text after the current statement.
  SqlStatus AdvanceTo(const char* tail);

  SqlStatus WriteDescription(const CompiledStatement& statement, StatementKind kind);
  SqlStatus ApplyInterceptedPragma();
  SqlStatus ExecuteStatement(PreparedStatement& prepared, StatementKind kind, StepSummary& summary);
  SqlStatus StepToCompletion(PreparedStatement& prepared);
  SqlStatus WriteCachedColumns(PreparedStatement& prepared);
  // These check the size limits and reserve memory, before the results grow by that much.
  SqlStatus AdmitRow(size_t size_bytes);
  SqlStatus AdmitResults(size_t added_bytes);
  // Streams the buffered results, or enforces their size limit.
  SqlStatus DrainResults();

  SqlStatus CheckFatalError(const Status& status);

  SqlConnectionState& connection_;
  Instance& instance_;
  ResourceGovernor& governor_;
  SnapshotFile& file_;
  const Program& program_;
  ExecutionContext& context_;
  ResultWriter writer_;
  WriteLookahead lookahead_;
  // Computed when a transaction first needs it.
  std::optional<bool> is_stateless_read_;

  // The rest of that transaction in this program would autocommit.
  bool has_failed_begin_ = false;
  // The current statement has compiled, and its arguments are valid.
  bool has_started_statement_ = false;
  bool has_streamed_ = false;
  // An error if the transaction's snapshot exceeds the current statement's staleness bound.
  Status snapshot_age_status_;
  size_t step_index_ = 0;
  size_t sql_offset_ = 0;
  std::optional<GuestScript> script_;
  // Present if the current statement belongs in the ReadLog.
  std::optional<uint64_t> result_checksum_;
  // What runahead may run after the current call of SQLite.
  RemainingProgram remaining_;
};

}  // namespace wakedb
