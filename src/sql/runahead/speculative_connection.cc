#include "sql/runahead/speculative_connection.h"

#include "sql/runahead/statement_rewrites.h"
#include "sql/sandbox.h"
#include "sql/statement_values.h"
#include "sql/tokenizer.h"
#include "sql/vfs.h"

namespace wakedb {
namespace {

constexpr SqlOptions kLimits = {.max_sql_bytes = 256 * kKiB,
                                .max_value_bytes = 4 * kMiB,
                                .max_connection_memory_bytes = 16 * kMiB,
                                .max_temporary_bytes = 0};
constexpr size_t kMaxStatementCacheBytes = 512 * kKiB;
constexpr size_t kMaxRetainedPlanCount = 32;
constexpr size_t kMaxRetainedSqlBytes = 4 * kKiB;
// Each one empties SQLite's cache, so that the next query reads the upper levels again.
constexpr int kMaxColdQueryCount = 4;
constexpr int kInstructionsPerProgressCheck = 500;
constexpr int64_t kCostPerStatement = 100;
constexpr int64_t kCostPerCompiledByte = 3;

// Random keys would miss other pages in each pass, and the real statement would read none of them.
// A constant would make all rows of an insert after the first violate their primary key.
void ReturnLastRowid(sqlite3_context* context, int, sqlite3_value**) {
  sqlite3_result_int64(context, sqlite3_last_insert_rowid(sqlite3_context_db_handle(context)));
}

bool HasKeyword(std::string_view sql, std::string_view keyword) {
  Tokenizer tokenizer(sql);
  Token token = tokenizer.ReadFirstToken();
  while (!token.EndsStatement() && token != keyword) token = tokenizer.ReadToken();
  return !token.EndsStatement();
}

}  // namespace

SpeculativeConnection::SpeculativeConnection(const SnapshotRef& snapshot,
                                             const DatabaseHeader& header, SchemaPages schema)
    : snapshot_(snapshot), header_(header), schema_(std::move(schema)), governor_(kLimits) {}

SpeculativeConnection::~SpeculativeConnection() {
  // Makes SQLite skip all I/O, which could yield.
  governor_.RecordFatalError({ErrorCode::kStreamExpired, "closed"});
  RunGuarded([&] {
    statements_.TrimTo(0);
    handle_.reset();
  });
}

void SpeculativeConnection::RunGuarded(absl::FunctionRef<void()> function) {
  const ResourceGovernor::Activation activation(governor_);
  if (governor_.GetExecutionGuard().RunGuarded(function)) return;
  statements_.AbandonStatements();
  std::ignore = handle_.release();
  is_reusable_ = false;
}

SqlStatus SpeculativeConnection::OpenHandle() {
  ASSIGN_OR_RETURN(handle_, OpenVfsHandle());
  sqlite3* const handle = handle_.get();
  RETURN_IF_ERROR(ConfigureSandbox(handle, snapshot_->GetPageSize(), UINT64_MAX, kLimits));
  // The file discards writes, so changed pages must stay in SQLite's cache. Sorts and
  // subqueries cannot spill either.
  RETURN_IF_ERROR(QueryText(handle,
                            "PRAGMA journal_mode = MEMORY; PRAGMA cache_spill = -16384;"
                            "PRAGMA cache_spill = ON; PRAGMA temp_store = MEMORY"));
  sqlite3_db_config(handle, SQLITE_DBCONFIG_DEFENSIVE, 0, nullptr);
  RETURN_IF_ERROR(UnloadSchema());
  RETURN_IF_ERROR(DefineFunction(handle, "random", 0, ReturnLastRowid));
  RETURN_IF_ERROR(DefineFunction(handle, "randomblob", 1, ReturnLastRowid));
  authorizer_.AttachTo(handle);

  auto file = std::make_unique<SpeculativeFile>(snapshot_, schema_filter_);
  file_ = file.get();
  ReplaceMainFile(handle, std::move(file));
  const auto check_progress = [](void* argument) -> int {
    auto& self = *static_cast<SpeculativeConnection*>(argument);
    self.governor_.YieldIfDue();
    self.file_->AddCost(kInstructionsPerProgressCheck);
    return !self.file_->CanContinuePass();
  };
  sqlite3_progress_handler(handle, kInstructionsPerProgressCheck, check_progress, this);
  return {};
}

SqlStatus SpeculativeConnection::UnloadSchema() {
  statements_.TrimTo(0);
  RETURN_IF_ERROR(authorizer_.RunTrusted(
      [&] { return AssignPragma(handle_.get(), *FindPragmaRule("writable_schema"), "RESET"); }));
  // With a writable schema, SQLite tolerates that a synthetic row has no index entry to delete.
  sqlite3_db_config(handle_.get(), SQLITE_DBCONFIG_WRITABLE_SCHEMA, 1, nullptr);
  return {};
}

void SpeculativeConnection::ApplySchemaFilter() {
  RollBackTransaction();  // Drops the filtered pages from SQLite's cache.
  if (!UnloadSchema()) is_reusable_ = false;
}

PassResult SpeculativeConnection::RunPass(const RemainingProgram& program, int64_t cost_limit) {
  RunGuarded([&] {
    if (!handle_ && !OpenHandle()) {
      is_reusable_ = false;
      return;
    }
    file_->StartPass(header_.usable_size, schema_.root_pages, cost_limit);
    governor_.StartTimeSlice();
    RunStatements(program);
    RollBackTransaction();
    sqlite3_db_release_memory(handle_.get());
  });
  return file_ != nullptr ? file_->FinishPass() : PassResult();
}

void SpeculativeConnection::CancelPass() {
  if (file_ != nullptr) file_->CancelPass();
}

void SpeculativeConnection::FinishProgram() {
  size_t retained_count = 0;
  absl::erase_if(speculations_, [&](const auto& entry) {
    const auto& [key, speculation] = entry;
    const bool depends_on_program = key.second != nullptr || speculation.has_zero_rows ||
                                    speculation.has_left_joins || !speculation.allows_left_joins;
    return depends_on_program || speculation.sql.size() > kMaxRetainedSqlBytes ||
           ++retained_count > kMaxRetainedPlanCount;
  });
  speculations_.rehash(0);
  warm_queries_ = {};
  if (file_ != nullptr) file_->ReleaseImages();
}

void SpeculativeConnection::RunStatements(const RemainingProgram& program) {
  sqlite3_set_last_insert_rowid(handle_.get(), program.state->last_insert_rowid);
  if (pragmas_.GetValues() != program.state->pragmas) {
    std::ignore = authorizer_.RunTrusted(
        [&] { return pragmas_.ReplaceValues(handle_.get(), program.state->pragmas); });
  }
  remaining_cold_query_count_ = kMaxColdQueryCount;
  bool is_running = true;
  size_t sql_offset = program.sql_offset;
  for (const Step& step : program.steps) {
    std::string_view sql = std::string_view(step.sql).substr(std::exchange(sql_offset, 0));
    if (step.kind != Step::Kind::kExecute && step.kind != Step::Kind::kSequence) continue;
    while (!sql.empty()) {
      governor_.YieldIfDue();
      if (!file_->CanContinuePass()) return;
      const size_t size = sql.size() - SkipStatement(sql).size();
      file_->AddCost(kCostPerStatement + size / 4);
      if (size <= kLimits.max_sql_bytes && (is_running || !warm_queries_.contains(sql.data()))) {
        const std::string substitute = RewriteSchemaChange(sql.substr(0, size));
        RunStatement(substitute.empty() ? sql.substr(0, size) : substitute, step, is_running);
      }
      is_running = false;
      statements_.TrimTo(kMaxStatementCacheBytes);
      sql.remove_prefix(size);
    }
  }
}

void SpeculativeConnection::RunStatement(std::string_view sql, const Step& step, bool is_running) {
  const auto [entry, is_new] =
      speculations_.try_emplace({ComputeChecksum(sql), HasKeyword(sql, "LIMIT") ? &step : nullptr});
  Speculation& speculation = entry->second;
  if (is_new) speculation.kind = ClassifyStatement(sql);
  if (speculation.kind != StatementKind::kQuery && !IsRowChange(speculation.kind)) return;
  authorizer_.StartStatement(speculation.kind);
  if (is_new) PlanSpeculation(sql, step, speculation);
  if (!file_->CanContinuePass()) return speculations_.erase(entry);  // Its plan may be incomplete.
  const int code = AttemptStatement(step, speculation);
  const bool is_exact = file_->GetMisses().IsExact();
  if (code == SQLITE_CONSTRAINT_NOTNULL && !is_exact &&
      !std::exchange(speculation.has_zero_rows, true)) {
    // OR IGNORE does not apply to the DO UPDATE of an upsert.
    RollBackTransaction();
    AttemptStatement(step, speculation);
  } else if (is_exact && speculation.has_left_joins) {
    // Rows without a match may have exhausted the LIMIT.
    speculation = {.kind = speculation.kind, .allows_left_joins = false};
    PlanSpeculation(sql, step, speculation);
    AttemptStatement(step, speculation);
  } else if (is_exact && is_running && IsRowChange(speculation.kind) && file_->CanContinuePass() &&
             schema_filter_.ShowAllTables()) {
    // The real statement may be waiting for a hidden child table, after a change of a parent key.
    ApplySchemaFilter();
    PlanSpeculation(sql, step, speculation);
    AttemptStatement(step, speculation);
  }
  TrackWarmQuery(sql, speculation.kind);
  // It does not compile if its table is temporary or uncommitted.
  if (speculation.kind == StatementKind::kInsert &&
      statements_.FindStatement(speculation.sql) == nullptr)
    RunStatement(FindSourceQuery(sql), step, is_running);
}

void SpeculativeConnection::TrackWarmQuery(std::string_view sql, StatementKind kind) {
  // A query that reads a synthetic page from SQLite's cache has no miss, and changed pages stay
  // there.
  if (IsRowChange(kind)) remaining_cold_query_count_ = 0;
  if (remaining_cold_query_count_ == 0 || !file_->CanContinuePass()) return;
  if (file_->GetMisses().IsExact()) {
    warm_queries_.insert(sql.data());
  } else if (--remaining_cold_query_count_ > 0) {
    sqlite3_db_release_memory(handle_.get());
  }
}

void SpeculativeConnection::PlanSpeculation(std::string_view sql, const Step& step,
                                            Speculation& speculation) {
  if (schema_filter_.ShowTables(sql, speculation.kind)) ApplySchemaFilter();
  speculation.sql = AddIgnoreClause(sql);
  if (speculation.kind == StatementKind::kInsert && !HasKeyword(sql, "SELECT")) return;
  BeginTransaction(speculation.kind);
  StatementPlan& plan = speculation.plan = ExplainSql(speculation.sql, step);
  if (speculation.kind != StatementKind::kQuery) return;

  const auto adopt_rewrite = [&](std::string new_sql) {
    if (new_sql == speculation.sql) return false;
    StatementPlan new_plan = ExplainSql(new_sql, step);
    if (new_plan.searches.empty() || new_plan.searches != plan.searches ||
        new_plan.row_limit.has_value() != plan.row_limit.has_value() ||
        new_plan.has_left_join_filter != plan.has_left_join_filter) {
      return false;
    }
    speculation.sql = std::move(new_sql);
    plan = std::move(new_plan);
    return true;
  };
  // Under a LIMIT, a left join to many rows would read a parent row for each result row.
  if (speculation.allows_left_joins && plan.index_seek_count >= 2 &&
      (!plan.row_limit || plan.loop_count <= 1)) {
    speculation.has_left_joins = adopt_rewrite(UseLeftJoins(sql));
  }
  if (plan.row_limit && plan.row_limit->counts_result_rows && plan.row_limit->has_filter) {
    const RowLimit real_limit = *plan.row_limit;
    if (adopt_rewrite(RaiseLimit(speculation.sql))) plan.row_limit = real_limit;
  }
}

StatementPlan SpeculativeConnection::ExplainSql(std::string_view sql, const Step& step) {
  sqlite3_stmt* const statement = PrepareStatement(sql, step);
  if (statement == nullptr) return {};
  file_->AddCost(kCostPerCompiledByte * sql.size());
  StatementPlan plan = ExplainStatement(statement, step);
  sqlite3_clear_bindings(statement);
  return plan;
}

int SpeculativeConnection::AttemptStatement(const Step& step, const Speculation& speculation) {
  BeginTransaction(speculation.kind);
  sqlite3_stmt* const statement = PrepareStatement(speculation.sql, step);
  if (statement == nullptr) return SQLITE_ERROR;
  MissCollector& misses = file_->GetMisses();
  misses.StartStatement(speculation.plan, speculation.kind);
  file_->SetSynthesisOptions(
      {.has_zero_rows = speculation.has_zero_rows,
       .fills_index_leaves = speculation.plan.row_limit || IsRowChange(speculation.kind)});
  while (sqlite3_step(statement) == SQLITE_ROW && misses.RecordRow()) {
    governor_.GetExecutionGuard().RecordProgress();
  }
  const int code = sqlite3_reset(statement);
  const int extended_code = sqlite3_extended_errcode(handle_.get());
  sqlite3_clear_bindings(statement);
  // After SQLITE_CORRUPT, SQLite refuses further writes in the transaction.
  if (code != SQLITE_OK && code != SQLITE_CONSTRAINT) RollBackTransaction();
  return extended_code;
}

void SpeculativeConnection::BeginTransaction(StatementKind kind) {
  file_->GetMisses().FinishStatement();
  if (sqlite3_get_autocommit(handle_.get()) != 0) std::ignore = QueryText(handle_.get(), "BEGIN");
  // Constraints must read their pages, but a violation by a synthetic row must not end a statement.
  if (IsRowChange(kind) && !std::exchange(is_writing_, true)) {
    std::ignore = authorizer_.RunTrusted([&]() -> SqlStatus {
      RETURN_IF_ERROR(AssignPragma(handle_.get(), *FindPragmaRule("defer_foreign_keys"), "1"));
      return AssignPragma(handle_.get(), *FindPragmaRule("ignore_check_constraints"), "1");
    });
  }
}

sqlite3_stmt* SpeculativeConnection::PrepareStatement(std::string_view sql, const Step& step) {
  const PreparedStatement* const cached = statements_.FindStatement(sql);
  sqlite3_stmt* const statement = cached != nullptr ? cached->handle.get() : CompileStatement(sql);
  if (statement == nullptr || step.kind == Step::Kind::kSequence || BindArguments(statement, step))
    return statement;
  sqlite3_clear_bindings(statement);
  return nullptr;
}

sqlite3_stmt* SpeculativeConnection::CompileStatement(std::string_view sql) {
  const size_t synthetic_read_count = file_->GetSyntheticReadCount();
  file_->AddCost(kCostPerCompiledByte * sql.size());
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v3(handle_.get(), sql.data(), sql.size(), SQLITE_PREPARE_PERSISTENT, &statement,
                     nullptr);
  // Compiling loads the schema, the statistics and the configuration of virtual tables. With a
  // writable schema, SQLite also keeps the result of an interrupted load.
  if (file_->GetSyntheticReadCount() != synthetic_read_count || !file_->CanContinuePass()) {
    is_reusable_ = false;
  }
  if (statement != nullptr) statements_.AddStatement(sql, {StatementHandle(statement)});
  return statement;
}

void SpeculativeConnection::RollBackTransaction() {
  // Shows the file which pages a commit would write.
  if (std::exchange(is_writing_, false)) sqlite3_db_cacheflush(handle_.get());
  if (sqlite3_get_autocommit(handle_.get()) == 0)
    std::ignore = QueryText(handle_.get(), "ROLLBACK");
  if (sqlite3_get_autocommit(handle_.get()) == 0) is_reusable_ = false;
}

}  // namespace wakedb
