#include "sql/statement_runner.h"

#include "runtime/runtime.h"
#include "sql/argument_order_guard.h"
#include "sql/input_source.h"
#include "sql/migration/migration_history.h"
#include "sql/rebuild_guard.h"
#include "sql/savepoint.h"
#include "sql/stale_indexes.h"
#include "sql/statement_values.h"
#include "sql/tokenizer.h"
#include "sql/vector_graphs.h"

namespace wakedb {
namespace {

constexpr size_t kMaxStatementCacheBytes = 512 * kKiB;
constexpr size_t kResultChunkBytes = 64 * kKiB;
// An index entry, its row, and the next entry.
constexpr uint64_t kMaxLookupRowCount = 3;

// PRAGMA and EXPLAIN compute their results when they are compiled, and DDL rarely repeats.
bool IsCacheable(StatementKind kind) {
  return kind == StatementKind::kQuery || IsRowChange(kind) || IsBegin(kind) ||
         kind == StatementKind::kEndTransaction;
}

// Whether `sql` starts with a query that counts as a write because it may call optimize().
bool IsOptimizeQuery(StatementKind kind, std::string_view sql) {
  if (kind != StatementKind::kOtherWrite) return false;
  const Token keyword = Tokenizer(sql).ReadFirstToken();
  return keyword == "SELECT" || keyword == "VALUES" || keyword == "WITH";
}

}  // namespace

StatementRunner::StatementRunner(SqlConnectionState& connection, const Program& program,
                                 std::span<const StepOutcome> outcomes, ExecutionContext& context)
    : connection_(connection),
      instance_(connection.host.GetInstance()),
      governor_(connection.governor),
      file_(connection.file),
      program_(program),
      context_(context),
      writer_(context.results),
      lookahead_(program),
      remaining_{&program, outcomes} {
  if (connection.IsInTransaction()) is_stateless_read_ = false;
  file_.SetContext(context);
  connection.host.ResetIdleTime();
  connection.runahead.StartProgram(remaining_);
  governor_.StartTimeout(governor_.GetOptions().write_statement_timeout);
}

SqlStatus StatementRunner::RunStep(size_t step_index, StepSummary& summary) {
  step_index_ = step_index;
  sql_offset_ = 0;
  const Step& step = GetStep();
  script_.emplace(instance_, step.sql);
  if (context_.result_sink != nullptr) RETURN_IF_ERROR(DrainResults());
  if (step.kind == Step::Kind::kGetAutocommit) return {};
  // SQLite would ignore the text after it, such as a WHERE clause.
  if (step.sql.contains('\0')) {
    if (step.kind != Step::Kind::kDescribe) DetectFailedBegin(step.sql);
    return MakeSqlError("SQLITE_ERROR", "SQL contains a NUL character");
  }
  StatementKind kind = ClassifyStatement(step.sql);
  if (step.kind != Step::Kind::kSequence) return RunNextStatement(kind, summary);
  for (; kind != StatementKind::kEmpty; kind = ClassifyStatement(GetRemainingSql())) {
    RETURN_IF_ERROR(RunNextStatement(kind, summary));
    if (context_.must_end_transaction) break;
    governor_.YieldIfDue();
  }
  return {};
}

SqlStatus StatementRunner::RunNextStatement(StatementKind kind, StepSummary& summary) {
  if (context_.must_end_transaction && NeedsSnapshot(kind)) return {};
  TransactionTracker& transaction = connection_.transaction;
  const bool was_in_transaction = connection_.IsInTransaction();
  remaining_.step_index = step_index_;
  remaining_.sql_offset = sql_offset_;
  remaining_.is_in_transaction = was_in_transaction;
  const bool was_pinned = file_.IsPinned();
  const bool is_describe = GetStep().kind == Step::Kind::kDescribe;
  const std::string_view sql = is_describe ? "" : GetRemainingSql();
  const bool may_end_refusals = has_failed_begin_ && !sql.empty() &&
                                (IsBegin(kind) || kind == StatementKind::kEndTransaction);
  if (has_failed_begin_ && !sql.empty() && !may_end_refusals && GetStep().condition.empty()) {
    return MakeSqlError("SQLITE_ABORT",
                        "the BEGIN or SAVEPOINT of this statement's transaction failed");
  }
  has_started_statement_ = false;
  if (context_.inputs != nullptr) {
    const uint64_t position = MakeStatementPosition(step_index_, sql_offset_);
    context_.inputs->StartStatement(position);
    if (connection_.has_shared_seed) connection_.guest.statement_position = position;
  }
  SqlStatus status = transaction.InterceptsStatements() && !sql.empty()
                         ? RunAfterAbort(kind, summary)
                         : RunWithUpgrade(kind, summary);
  if (may_end_refusals && (status || has_started_statement_)) has_failed_begin_ = false;
  connection_.statements.TrimTo(kMaxStatementCacheBytes);
  RecordOutcome(is_describe ? StatementKind::kExplain : kind, sql, status);
  if (!connection_.IsInTransaction()) {
    context_.must_end_transaction = false;
    if (was_in_transaction) transaction.RecordTransactionEnd(sql, status);
    if (!status) DetectFailedBegin(sql);
    connection_.is_transaction_read_only = false;
    // SQLite can reach a limit after its commit, as at the end of VACUUM. Only a constraint may
    // fail a statement that commits: INSERT OR FAIL keeps its earlier rows.
    if (!status &&
        (governor_.HasLimitError() || !status.error().code.starts_with("SQLITE_CONSTRAINT")))
      file_.DiscardCommit();
    RETURN_IF_ERROR(CheckFatalError(ReleaseSnapshot()));
  } else if (is_describe) {
    // As in SQLite, compiling a statement does not start the transaction's reads.
    if (!was_pinned) RETURN_IF_ERROR(CheckFatalError(ReleaseSnapshot()));
  } else if (status && kind == StatementKind::kBeginReadOnly) {
    connection_.is_transaction_read_only = true;
  } else if (status && kind == StatementKind::kBeginDeferred && context_.locks_at_begin) {
    RETURN_IF_ERROR(CheckFatalError(PinSnapshot(StatementKind::kBeginWrite)));
  }
  return status;
}

void StatementRunner::DetectFailedBegin(std::string_view sql) {
  if (connection_.IsInTransaction() || connection_.transaction.IsAborted()) return;
  has_failed_begin_ = has_failed_begin_ || BeginsTransaction(sql) || LeavesTransactionOpen(sql);
}

SqlStatus StatementRunner::RunAfterAbort(StatementKind kind, StepSummary& summary) {
  using enum TransactionTracker::Action;
  // A ROLLBACK ends the aborted transaction only if it succeeds, and a COMMIT only if it would run.
  TransactionTracker updated = connection_.transaction;
  const auto action = updated.InterceptStatement(GetRemainingSql());
  // SQLite has no transaction to end, but decides whether the statement is valid.
  const auto compile_statement = [&]() -> SqlStatus {
    RETURN_IF_ERROR(EnterStatement(kind));
    PreparedStatement owner;
    RETURN_IF_ERROR(PrepareNextStatement(kind, owner));
    return {};
  };
  if (action && *action != kExecute) {
    RETURN_IF_ERROR(compile_statement());
    if (*action == kRestartSavepoint)
      RETURN_IF_ERROR(QueryText(instance_, updated.GetSavepointSql()));
    if (GetStep().kind == Step::Kind::kExecute) writer_.VisitColumns({});
  } else if (!action && !updated.IsAborted()) {
    RETURN_IF_ERROR(compile_statement());
    if (!GetStep().positional_arguments.empty() || !GetStep().named_arguments.empty())
      return MakeSqlError("ARGS_INVALID", "COMMIT and RELEASE take no arguments");
  }
  connection_.transaction = std::move(updated);
  RETURN_IF_ERROR(action);
  return *action == kExecute ? RunWithUpgrade(kind, summary) : SqlStatus();
}

SqlStatus StatementRunner::RunWithUpgrade(StatementKind kind, StepSummary& summary) {
  const size_t initial_sql_offset = sql_offset_;
  const int64_t initial_change_count = context_.state.change_count;
  ReadLog& read_log = connection_.read_log;
  result_checksum_.reset();
  SqlStatus status = PrepareAndRun(kind, summary);
  if (std::shared_ptr<WriteSet> write_set = file_.TakeHeadWriteSet(); write_set && !status) {
    // A write asks for the lock before it has any effect, unlike a query that calls optimize().
    if (connection_.guest.is_read_only == 0 && connection_.IsInTransaction() &&
        read_log.IsComplete() && instance_.CallGuest(kGuestReleaseFile) != 0) {
      context_.state.change_count = initial_change_count;
      if (file_.TryMoveToHead(std::move(write_set), [&] { return VerifyReadLog(); })) {
        sql_offset_ = initial_sql_offset;
        return PrepareAndRun(kind, summary);
      }
    }
    // SQLite drops the extended code if the transaction's reads have used no table.
    if (status.error().code == "SQLITE_BUSY") status.error().code = "SQLITE_BUSY_SNAPSHOT";
  }
  if (status && result_checksum_) {
    read_log.AddQuery(GetStep(), *result_checksum_, connection_.guest.stale_dependencies);
  } else if (file_.IsPinnedForRead() && kind != StatementKind::kOtherTransactionControl &&
             GetStep().kind != Step::Kind::kDescribe) {
    read_log.MarkIncomplete();
  }
  return status;
}

bool StatementRunner::VerifyReadLog() {
  LoadSessionCounters();
  const bool is_verified = EnterStatement(StatementKind::kQuery) &&
                           connection_.read_log.VerifyResults(instance_, connection_.guest);
  if (instance_.CallGuest(kGuestReleaseFile) != 0) return is_verified;
  governor_.RecordFatalError({ErrorCode::kInternal, "SQLite has not released the head snapshot"});
  return false;
}

void StatementRunner::LoadSessionCounters() {
  const PortableState& session = context_.state;
  SharedState& guest = connection_.guest;
  guest.last_insert_rowid = session.last_insert_rowid;
  guest.change_count = session.change_count;
  guest.total_change_count = session.total_change_count;
}

void StatementRunner::UpdateResultChecksum(size_t offset) {
  if (!result_checksum_) return;
  result_checksum_ =
      ComputeChecksum(std::string_view(context_.results).substr(offset), *result_checksum_);
}

SqlStatus StatementRunner::PrepareAndRun(StatementKind kind, StepSummary& summary) {
  const std::string_view sql = GetRemainingSql();
  const bool was_in_transaction = connection_.IsInTransaction();
  const bool is_describe = GetStep().kind == Step::Kind::kDescribe;
  snapshot_age_status_ = file_.IsPinnedForRead() && NeedsSnapshot(kind) && !is_describe
                             ? context_.host.CheckSnapshotAge(sql)
                             : Status();
  if (!IsWrite(kind) || IsOptimizeQuery(kind, sql))
    RETURN_IF_ERROR(CheckFatalError(snapshot_age_status_));
  RETURN_IF_ERROR(EnterStatement(is_describe ? StatementKind::kExplain : kind));
  if (IsWrite(kind) && !is_describe) RETURN_IF_ERROR(RebuildIndexesForWrite(kind, sql));
  if (kind == StatementKind::kQuery && !is_describe) RETURN_IF_ERROR(ReportStaleIndexOfQuery());
  if (kind == StatementKind::kOtherWrite) {
    if (const auto alteration = ParseAlterColumn(sql)) return RunAlterColumn(*alteration);
  }
  PreparedStatement owner;
  ASSIGN_OR_RETURN(PreparedStatement* const prepared, PrepareNextStatement(kind, owner));
  if (is_describe) return WriteDescription(prepared->compiled, kind);
  std::optional<std::string> recreated_table;
  if (IsWrite(kind)) {
    ASSIGN_OR_RETURN(recreated_table, FindRecreatedTable(instance_, sql, connection_.pragmas));
  }
  const auto execute_statement = [&] { return ExecuteStatement(*prepared, kind, summary); };
  SqlStatus status =
      recreated_table ? RunRecreation(*recreated_table, execute_statement) : execute_statement();
  // foreign_key_check and a RIGHT JOIN to a WITHOUT ROWID table cannot scan instead.
  if (SharedState& guest = connection_.guest;
      guest.has_stale_indexes != 0 && std::exchange(guest.requires_stale_index, 0) != 0 && !status)
    RETURN_IF_ERROR(CheckFatalError(context_.host.HandleStaleIndex(GetReadIndexUse())));
  if (status && (IsBegin(kind) || kind == StatementKind::kOtherTransactionControl)) {
    connection_.transaction.RecordControlStatement(sql, was_in_transaction);
  }
  return status;
}

SqlStatus StatementRunner::RunAlterColumn(const AlterColumnStatement& statement) {
  const Step& step = GetStep();
  RETURN_IF_ERROR(SkipCurrentStatement());
  if (!step.positional_arguments.empty() || !step.named_arguments.empty()) {
    return MakeSqlError("ARGS_INVALID", "ALTER COLUMN takes no arguments");
  }
  if (step.kind != Step::Kind::kDescribe) {
    const SqlStatus status = AlterColumn(connection_, statement);
    // For RunWithUpgrade(): its last nested statement, which ends the savepoint, is read-only.
    connection_.guest.is_read_only = false;
    RETURN_IF_ERROR(status);
  }
  if (step.kind != Step::Kind::kSequence) writer_.VisitColumns({});
  if (step.kind == Step::Kind::kDescribe) writer_.VisitDescription({});
  return {};
}

SqlStatus StatementRunner::RunNestedDrop(absl::FunctionRef<SqlStatus()> drop_table) {
  has_started_statement_ = true;
  const SqlStatus status = RunInSavepoint(connection_, drop_table);
  // As in RunAlterColumn().
  connection_.guest.is_read_only = false;
  if (status && GetStep().kind == Step::Kind::kExecute) writer_.VisitColumns({});
  return status;
}

SqlStatus StatementRunner::RunRecreation(const std::string& table_name,
                                         absl::FunctionRef<SqlStatus()> execute_statement) {
  has_started_statement_ = true;
  const SqlStatus status = RunInSavepoint(connection_, [&]() -> SqlStatus {
    RETURN_IF_ERROR(connection_.authorizer.RunTrusted(
        [&] { return RestoreReferences(instance_, table_name, connection_.pragmas); }));
    return execute_statement();
  });
  // As in RunAlterColumn().
  connection_.guest.is_read_only = false;
  return status;
}

SqlStatus StatementRunner::EnterStatement(StatementKind kind) {
  if (IsWrite(kind) && IsReadOnly()) {
    return MakeSqlError(
        "SQLITE_READONLY", "cannot write {}",
        context_.is_read_only ? "with read-only access" : "in a READONLY transaction");
  }
  if (NeedsSnapshot(kind) && !file_.IsPinned()) RETURN_IF_ERROR(CheckFatalError(PinSnapshot(kind)));
  file_.SetWritable(IsWrite(kind));
  connection_.guest.rejects_writes = NeedsSnapshot(kind) && IsReadOnly();
  governor_.SetDatabaseSize(file_.GetSizeBytes());
  connection_.authorizer.StartStatement(kind);

  const SqlOptions& options = governor_.GetOptions();
  const bool is_read = NeedsSnapshot(kind) && !IsWrite(kind);
  governor_.StartTimeout(is_read ? options.read_statement_timeout
                                 : options.write_statement_timeout);
  return NeedsSnapshot(kind) && file_.NeedsSchemaCheck() ? CheckSchema() : SqlStatus();
}

SqlStatus StatementRunner::RebuildIndexesForWrite(StatementKind kind, std::string_view sql) {
  SharedState& guest = connection_.guest;
  // The background rebuild runs only this statement, and changes no row.
  const bool has_graph = kind != StatementKind::kBeginWrite && HasVectorGraph(connection_);
  const bool has_work = has_graph || guest.has_stale_indexes != 0;
  if (!has_work && guest.rebuild_failures == 0) return {};
  // DROP INDEX changes no row, and REINDEX repeats a rebuild that has failed.
  Tokenizer tokenizer(sql);
  const Token keyword = tokenizer.ReadFirstToken();
  if (keyword == "DROP" && tokenizer.ReadToken() == "INDEX" && !has_graph) return {};
  if (!has_work && keyword != "REINDEX") return {};
  if (has_work)
    RETURN_IF_ERROR(CheckFatalError(context_.host.HandleStaleIndex(StaleIndexUse::kUnstoppable)));
  const SqlStatus status = RebuildStaleIndexes(connection_, context_.host, has_graph);
  // For RunWithUpgrade(), a conflict of the rebuild is one of this write.
  guest.is_read_only = false;
  RETURN_IF_ERROR(status);
  // With its own commit, the rebuild is not repeated if the statement fails.
  if (!connection_.IsInTransaction()) RETURN_IF_ERROR(CheckFatalError(ReleaseSnapshot()));
  return EnterStatement(kind);
}

SqlStatus StatementRunner::ReportStaleIndexOfQuery() {
  if (connection_.guest.has_stale_indexes == 0 ||
      !WouldReadStaleIndex(connection_, *script_, sql_offset_))
    return {};
  return CheckFatalError(context_.host.HandleStaleIndex(GetReadIndexUse()));
}

Status StatementRunner::PinSnapshot(StatementKind kind) {
  if (connection_.has_retained_file)
    return MakeError(ErrorCode::kInternal, "SQLite has not released its previous snapshot");
  const FormatLevel level = context_.host.GetFormatLevel();
  const auto set_flag = [&](uint32_t& flag, bool value) {
    if (std::exchange(flag, value) != value) file_.RequireSchemaCheck();
  };
  set_flag(connection_.guest.permits_blob_like, level >= FormatLevel::kV3);
  set_flag(connection_.guest.requires_math_fingerprint, level >= FormatLevel::kV4);
  set_flag(connection_.guest.may_have_older_nodes, level < FormatLevel::kV4);
  set_flag(connection_.guest.permits_revised_extensions, level >= FormatLevel::kV5);
  if (IsWrite(kind)) return file_.PinForWrite();
  bool may_write = connection_.IsInTransaction() && !IsReadOnly();
  if (may_write) {
    if (GetStep().kind != Step::Kind::kDescribe && lookahead_.FindsWrite(step_index_, sql_offset_))
      return file_.PinForWrite();
    if (!is_stateless_read_) is_stateless_read_ = IsStatelessRead(program_);
    may_write = !*is_stateless_read_;
  }
  file_.PinForRead(may_write);
  return {};
}

// SQLite compiles against its cached schema and validates it only when a statement uses a table.
SqlStatus StatementRunner::CheckSchema() {
  const uint32_t matched_blobs = connection_.guest.like_matches_blobs;
  const uint32_t used_revised_extensions = connection_.guest.uses_revised_extensions;
  SqlStatus status;
  if (instance_.CallGuest(kGuestRefreshSchema) != SQLITE_OK) status = GetLastSqlError(instance_);
  if (connection_.guest.like_matches_blobs != matched_blobs)
    RETURN_IF_ERROR(CheckTemporaryIndexes(connection_, {"LIKE", "GLOB"}));
  if (connection_.guest.uses_revised_extensions != used_revised_extensions)
    RETURN_IF_ERROR(CheckTemporaryIndexes(connection_, {"REGEXP", "VECTOR"}));
  RETURN_IF_ERROR(status);
  file_.MarkSchemaChecked();
  return {};
}

void StatementRunner::RecordOutcome(StatementKind kind, std::string_view sql,
                                    const SqlStatus& status) {
  ReuseTracker& reuse = connection_.reuse;
  context_.miss ? reuse.RecordMiss() : reuse.RecordStatement(kind, sql, status);
  if (governor_.HasLimitError()) reuse.RecordAbnormalError();
  // The parsed schema can include the change that the file no longer has.
  if (!status && kind == StatementKind::kOtherWrite) file_.RequireSchemaCheck();
}

Status StatementRunner::ReleaseSnapshot() {
  using enum ReuseTracker::Cleanup;
  if (file_.IsPinned() && instance_.CallGuest(kGuestReleaseFile) == 0) {
    connection_.has_retained_file = true;
    connection_.reuse.RecordAbnormalError();
  }
  const ReuseTracker::Cleanup cleanup = connection_.reuse.FinishTransaction(file_.HasChanges());
  if (cleanup == kSchema) instance_.CallGuest(kGuestDiscardSchema);
  connection_.read_log = {};
  const Status status = file_.FinishTransaction();
  if (cleanup != kNone) file_.RequireSchemaCheck();
  return status;
}

SqlResult<PreparedStatement*> StatementRunner::PrepareNextStatement(StatementKind kind,
                                                                    PreparedStatement& owner) {
  const Step& step = GetStep();
  // A cached statement notices a schema change only when it runs, so kDescribe compiles a new one.
  const bool is_cacheable = step.kind == Step::Kind::kExecute && IsCacheable(kind);
  if (is_cacheable) {
    if (auto* cached = connection_.statements.FindStatement(step.sql)) return cached;
  }
  const char* tail = nullptr;
  if (const char* const begin =
          IsBegin(kind) ? ParseTransactionControl(GetRemainingSql()).substitute_sql : nullptr) {
    ASSIGN_OR_RETURN(owner.compiled, CompileStatement(instance_, begin));
    tail = SkipStatement(GetRemainingSql()).data();
  } else {
    size_t offset = sql_offset_;
    ASSIGN_OR_RETURN(owner.compiled, script_->CompileStatement(offset));
    if (!owner.compiled) return MakeSqlError("SQL_NO_STATEMENT", "SQL contains no statement");
    tail = step.sql.c_str() + offset;
  }
  RETURN_IF_ERROR(AdvanceTo(tail));
  const PragmaRule* rule = connection_.authorizer.GetInterceptedPragma().rule;
  if (rule != nullptr && rule->substitute_sql != nullptr) {
    ASSIGN_OR_RETURN(owner.compiled, CompileStatement(instance_, rule->substitute_sql));
  } else if (kind == StatementKind::kReadPragma && connection_.guest.column_count == 1 &&
             instance_.ViewText(owner.compiled.CallGuest(kGuestGetColumnName, 0)) ==
                 "data_version") {
    // SQLite's value belongs to the pooled connection.
    const std::string sql = fmt::format("SELECT {} AS data_version", file_.GetLsn());
    ASSIGN_OR_RETURN(owner.compiled, CompileStatement(instance_, sql));
  }
  return is_cacheable ? connection_.statements.AddStatement(step.sql, std::move(owner)) : &owner;
}

SqlStatus StatementRunner::SkipCurrentStatement() {
  const char* const tail = SkipStatement(GetRemainingSql()).data();
  return AdvanceTo(tail);
}

SqlStatus StatementRunner::AdvanceTo(const char* tail) {
  const Step& step = GetStep();
  sql_offset_ = tail - step.sql.c_str();
  if (step.kind != Step::Kind::kSequence &&
      ClassifyStatement(GetRemainingSql()) != StatementKind::kEmpty) {
    return MakeSqlError("SQL_MANY_STATEMENTS", "SQL contains more than one statement");
  }
  return {};
}

SqlStatus StatementRunner::WriteDescription(const CompiledStatement& statement,
                                            StatementKind kind) {
  RETURN_IF_ERROR(WriteColumns(statement, writer_));
  StatementDescription description = DescribeStatement(statement);
  if (IsWrite(kind)) description.is_read_only = false;
  writer_.VisitDescription(description);
  return DrainResults();
}

SqlStatus StatementRunner::ApplyInterceptedPragma() {
  const SqlAuthorizer::InterceptedPragma& pragma = connection_.authorizer.GetInterceptedPragma();
  if (pragma.rule == nullptr || pragma.rule->policy == PragmaPolicy::kIgnored) return {};
  // A node of release 0.3.0 ignores this PRAGMA, and would reject it in a stream's state.
  if (pragma.rule->name == kMaxPageCountPragma && context_.host.GetFormatLevel() < FormatLevel::kV4)
    return {};
  return connection_.authorizer.RunTrusted([&] {
    if (pragma.rule->policy == PragmaPolicy::kSession) {
      return connection_.pragmas.AssignValue(instance_, *pragma.rule, pragma.value);
    }
    connection_.has_assigned_auto_vacuum = true;
    return AssignPragma(instance_, *pragma.rule, pragma.value);
  });
}

SqlStatus StatementRunner::ExecuteStatement(PreparedStatement& prepared, StatementKind kind,
                                            StepSummary& summary) {
  const CompiledStatement& statement = prepared.compiled;
  GuestBuffer arguments;
  if (GetStep().kind == Step::Kind::kExecute) {
    RETURN_IF_ERROR(CheckArgumentOrderIsKnown(statement, program_));
    ASSIGN_OR_RETURN(arguments, BindArguments(statement, GetStep()));
  } else if (statement.parameter_count > 0) {
    // A sequence has no arguments, so this fails except under EXPLAIN.
    ASSIGN_OR_RETURN(arguments, BindArguments(statement, GetStep()));
  }
  if (kind != StatementKind::kExplain) RETURN_IF_ERROR(ApplyInterceptedPragma());
  if (const DroppedTable* table = connection_.authorizer.GetDroppedTable();
      table != nullptr && IsWrite(kind)) {
    RETURN_IF_ERROR(CheckDropKeepsMigrationHistory(instance_, *table));
    const DropConditions conditions{
        connection_.pragmas.EnforcesForeignKeys(),
        !connection_.IsInTransaction() && context_.state.total_change_count == 0};
    ASSIGN_OR_RETURN(const DropMode drop_mode, SelectDropMode(instance_, *table, conditions));
    // The authorizer replaces `table` when it sees the nested DROP TABLE.
    if (drop_mode == DropMode::kReplaceWithCopy)
      return RunNestedDrop([&, name = table->name] {
        return DropRebuiltTable(instance_, connection_.authorizer, name);
      });
    if (IsMigrationHistoryTable(*table))
      return RunNestedDrop([&] { return DropMigrationHistory(instance_); });
  }

  PortableState& session = context_.state;
  SharedState& guest = connection_.guest;
  LoadSessionCounters();
  guest.visited_row_count = 0;
  if (kind == StatementKind::kQuery && GetStep().kind == Step::Kind::kExecute &&
      GetStep().returns_rows && connection_.IsInTransaction() && file_.IsPinnedForRead() &&
      !IsReadOnly() && !is_stateless_read_.value_or(false)) {
    result_checksum_ = 0;
  }
  remaining_.sql_offset =
      GetStep().kind == Step::Kind::kExecute ? GetStep().sql.size() : sql_offset_;
  connection_.runahead.StartStatement(prepared.miss_profile);
  if (context_.may_stop_at_miss && step_index_ == 0 && GetStep().kind == Step::Kind::kExecute &&
      kind == StatementKind::kQuery) {
    // Runahead overlaps its misses with those of the later steps.
    if (program_.steps.size() > 1) prepared.lookup_profile.is_refuted = true;
    file_.SetStoppableStatement(&prepared.lookup_profile);
  }
  has_started_statement_ = true;
  const SqlStatus status = StepToCompletion(prepared);
  file_.SetStoppableStatement(nullptr);
  if (guest.visited_row_count > kMaxLookupRowCount) prepared.lookup_profile.is_refuted = true;
  statement.CallGuest(kGuestReset);
  connection_.runahead.FinishStatement();

  summary.rows_read += guest.visited_row_count;
  summary.rows_written +=
      static_cast<uint64_t>(guest.total_change_count) - session.total_change_count;
  session.last_insert_rowid = guest.last_insert_rowid;
  session.change_count = guest.change_count;
  session.total_change_count = guest.total_change_count;
  RETURN_IF_ERROR(status);
  summary.affected_row_count = IsRowChange(kind) ? context_.state.change_count : 0;
  if (kind == StatementKind::kInsert) summary.last_insert_rowid = context_.state.last_insert_rowid;
  return {};
}

SqlStatus StatementRunner::StepToCompletion(PreparedStatement& prepared) {
  const CompiledStatement& statement = prepared.compiled;
  const bool writes_columns = GetStep().kind == Step::Kind::kExecute;
  const bool writes_rows = writes_columns && GetStep().returns_rows;
  // The columns of a write without rows are added after it has taken effect, and cannot fail then.
  if (writes_columns && statement.has_columns) RETURN_IF_ERROR(AdmitResults(0));
  for (uint64_t row_count = 0;; ++row_count) {
    const uint32_t code = statement.CallGuest(kGuestStep, writes_rows);
    // A write to the main database leaves the old snapshot or fails. The first step can compile the
    // statement again, so only then are its tables known. The error discards its effects.
    if (row_count == 0 && !snapshot_age_status_ &&
        statement.CallGuest(kGuestIsTemporaryWriteFromMain) != 0)
      return CheckFatalError(snapshot_age_status_);
    // OR FAIL has passed the guest's check of the limits and kept its changes. As after a
    // successful write, a limit that SQLite has tolerated since then is no error of the statement.
    if (governor_.HasLimitError() && (code & 0xff) == SQLITE_CONSTRAINT &&
        statement.CallGuest(kGuestEndedWithOrFail) != 0) {
      governor_.TakeLimitError();
      connection_.reuse.RecordAbnormalError();
    }
    if (code != SQLITE_ROW && code != SQLITE_DONE) return GetLastSqlError(instance_);
    // SQLite ignores some failures of nested statements and of allocations, and then returns wrong
    // rows. The guest makes this check before a write takes effect.
    if (governor_.HasLimitError() && (code == SQLITE_ROW || (connection_.guest.is_read_only != 0 &&
                                                             connection_.guest.column_count > 0)))
      return MakeSqlError("SQLITE_INTERRUPT", "statement has exceeded a limit");
    // The first step compiles the statement again after a schema change.
    if (row_count == 0 && writes_columns) {
      const size_t offset = context_.results.size();
      RETURN_IF_ERROR(WriteCachedColumns(prepared));
      UpdateResultChecksum(offset);
    }
    if (code == SQLITE_DONE) {
      // A statement that has taken effect must not fail on the result size limit.
      const bool is_query =
          connection_.guest.is_read_only != 0 && connection_.guest.column_count > 0;
      if (is_query) RETURN_IF_ERROR(DrainResults());
      return {};
    }
    if (row_count > 0) governor_.YieldIfDue();
    if (writes_rows) {
      const size_t offset = context_.results.size();
      RETURN_IF_ERROR(VisitCurrentRow(
          instance_, [&](size_t size_bytes) { return AdmitRow(size_bytes); },
          [&](std::span<const ValueView> values) { writer_.VisitRow(values); }));
      UpdateResultChecksum(offset);
    }
    RETURN_IF_ERROR(DrainResults());
  }
}

SqlStatus StatementRunner::WriteCachedColumns(PreparedStatement& prepared) {
  const CompiledStatement& statement = prepared.compiled;
  const uint32_t version = connection_.guest.compilation_count;
  if (version == prepared.columns_version) {
    context_.results += prepared.columns_event;
    return {};
  }
  const size_t offset = context_.results.size();
  RETURN_IF_ERROR(WriteColumns(statement, writer_));
  // The cache counts only the size that the guest has reported.
  if (context_.results.size() - offset <= statement.size_bytes) {
    prepared.columns_event.assign(context_.results, offset);
    prepared.columns_version = version;
  }
  return {};
}

SqlStatus StatementRunner::AdmitRow(size_t size_bytes) {
  if (size_bytes < kResultChunkBytes) return {};
  if (const size_t max_bytes = governor_.GetOptions().max_connection_memory_bytes;
      size_bytes > max_bytes)
    return MakeSqlError("SQLITE_NOMEM", "result row exceeds the limit of {} bytes", max_bytes);
  return AdmitResults(size_bytes);
}

SqlStatus StatementRunner::AdmitResults(size_t added_bytes) {
  const size_t max_bytes = governor_.GetOptions().max_result_bytes;
  if (context_.result_sink == nullptr && context_.results.size() + added_bytes > max_bytes) {
    return MakeSqlError(kResponseTooLargeCode,
                        "results exceed the limit of {} bytes: select fewer rows or use a cursor",
                        max_bytes);
  }
  return governor_.ReserveMemory(added_bytes) ? SqlStatus()
                                              : CheckFatalError(governor_.GetFatalStatus());
}

SqlStatus StatementRunner::DrainResults() {
  std::string& results = context_.results;
  if (context_.result_sink == nullptr) return AdmitResults(0);
  if (results.size() < kResultChunkBytes) return {};
  // The host cannot stop the program later, when the rest of it may need a stale index.
  if (const SharedState& guest = connection_.guest;
      !has_streamed_ && guest.has_stale_indexes != 0 &&
      (program_.steps.size() > 1 || guest.requires_stale_index != 0)) {
    const auto use =
        guest.requires_stale_index != 0 ? StaleIndexUse::kStoppable : StaleIndexUse::kPossible;
    RETURN_IF_ERROR(CheckFatalError(context_.host.HandleStaleIndex(use)));
  }
  const TimePoint start_time = GetTime();
  has_streamed_ = true;
  const Status status = (*context_.result_sink)(results);
  results.clear();
  // Waiting for the client is not run time.
  context_.read_context.deadline += GetTime() - start_time;
  return CheckFatalError(status);
}

SqlStatus StatementRunner::CheckFatalError(const Status& status) {
  if (status) return {};
  governor_.RecordFatalError(status.error());
  return MakeSqlError("SQLITE_IOERR", "{}", status.error().message);
}

}  // namespace wakedb
