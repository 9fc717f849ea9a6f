#include "sql/runahead/speculative_connection.h"

#include "sql/sandbox.h"
#include "sql/statement_values.h"
#include "sql/vfs.h"

namespace wakedb {
namespace {

constexpr SqlOptions kLimits = {.max_sql_bytes = 256 * kKiB,
                                .max_value_bytes = 4 * kMiB,
                                .max_connection_memory_bytes = 16 * kMiB,
                                .max_temporary_bytes = 0};
constexpr size_t kMaxStatementCacheBytes = 512 * kKiB;
constexpr int kInstructionsPerProgressCheck = 500;
constexpr int64_t kCostPerStatement = 100;
constexpr int64_t kCostPerCompiledByte = 3;

// Random keys would miss other pages in each pass, and the real statement would read none of them.
void ReturnZero(sqlite3_context* context, int, sqlite3_value**) { sqlite3_result_int(context, 0); }

std::optional<uint64_t> FindBoundRowLimit(sqlite3_stmt* statement) {
  const std::optional<uint64_t> row_limit = FindRowLimit(sqlite3_sql(statement));
  if (!row_limit) return std::nullopt;
  const std::unique_ptr<char, decltype(&sqlite3_free)> sql(sqlite3_expanded_sql(statement),
                                                           sqlite3_free);
  return sql ? FindRowLimit(sql.get()) : row_limit;
}

}  // namespace

SpeculativeConnection::SpeculativeConnection(const SnapshotRef& snapshot,
                                             const DatabaseHeader& header, RootPages root_pages)
    : snapshot_(snapshot),
      header_(header),
      root_pages_(std::move(root_pages)),
      governor_(kLimits) {}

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
  // The file discards writes, so changed pages must stay in SQLite's cache.
  RETURN_IF_ERROR(QueryText(handle,
                            "PRAGMA journal_mode = MEMORY; PRAGMA cache_spill = -16384;"
                            "PRAGMA cache_spill = ON; PRAGMA writable_schema = RESET"));
  // With a writable schema, SQLite tolerates that a synthetic row has no index entry to delete.
  sqlite3_db_config(handle, SQLITE_DBCONFIG_DEFENSIVE, 0, nullptr);
  sqlite3_db_config(handle, SQLITE_DBCONFIG_WRITABLE_SCHEMA, 1, nullptr);
  RETURN_IF_ERROR(DefineFunction(handle, "random", 0, ReturnZero));
  RETURN_IF_ERROR(DefineFunction(handle, "randomblob", 1, ReturnZero));
  authorizer_.AttachTo(handle);

  auto file = std::make_unique<SpeculativeFile>(snapshot_);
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

PassResult SpeculativeConnection::RunPass(const RemainingProgram& program) {
  RunGuarded([&] {
    if (!handle_ && !OpenHandle()) {
      is_reusable_ = false;
      return;
    }
    file_->StartPass(header_.usable_size, root_pages_);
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

void SpeculativeConnection::ReleaseImages() {
  if (file_ != nullptr) file_->ReleaseImages();
}

void SpeculativeConnection::RunStatements(const RemainingProgram& program) {
  sqlite3_set_last_insert_rowid(handle_.get(), program.state->last_insert_rowid);
  if (pragmas_.GetValues() != program.state->pragmas) {
    std::ignore = authorizer_.RunTrusted(
        [&] { return pragmas_.ReplaceValues(handle_.get(), program.state->pragmas); });
  }
  size_t sql_offset = program.sql_offset;
  for (const Step& step : program.steps) {
    std::string_view sql = std::string_view(step.sql).substr(std::exchange(sql_offset, 0));
    if (step.kind != Step::Kind::kExecute && step.kind != Step::Kind::kSequence) continue;
    while (!sql.empty()) {
      governor_.YieldIfDue();
      if (!file_->CanContinuePass()) return;
      const size_t size = sql.size() - SkipStatement(sql).size();
      file_->AddCost(kCostPerStatement + size / 4);
      if (size <= kLimits.max_sql_bytes) RunStatement(sql.substr(0, size), step);
      statements_.TrimTo(kMaxStatementCacheBytes);
      sql.remove_prefix(size);
    }
  }
}

void SpeculativeConnection::RunStatement(std::string_view sql, const Step& step) {
  const StatementKind kind = ClassifyStatement(sql);
  if (kind != StatementKind::kQuery && !IsRowChange(kind)) return;
  authorizer_.StartStatement(kind);
  do {
    AttemptStatement(sql, kind, step);
  } while (file_->HasAbandonedScan());
  // SQLite's cache holds their empty roots until the transaction ends.
  if (file_->ShowHiddenTrees()) RollBackTransaction();
  if (IsRowChange(kind)) file_->RecordRowChange();
}

void SpeculativeConnection::AttemptStatement(std::string_view sql, StatementKind kind,
                                             const Step& step) {
  file_->StartStatement(std::nullopt);
  if (sqlite3_get_autocommit(handle_.get()) != 0) std::ignore = QueryText(handle_.get(), "BEGIN");
  // Constraints must read their pages, but a violation by a synthetic row must not end a statement.
  if (IsRowChange(kind) && !std::exchange(is_writing_, true)) {
    std::ignore = authorizer_.RunTrusted(
        [&] { return AssignPragma(handle_.get(), *FindPragmaRule("defer_foreign_keys"), "1"); });
  }
  sqlite3_stmt* const statement = PrepareStatement(AddIgnoreClauseToUpdate(sql));
  if (statement == nullptr) return;
  if (step.kind == Step::Kind::kSequence || BindArguments(statement, step)) {
    file_->StartStatement(FindBoundRowLimit(statement), kind == StatementKind::kInsert);
    while (sqlite3_step(statement) == SQLITE_ROW) governor_.GetExecutionGuard().RecordProgress();
  }
  const int code = sqlite3_reset(statement);
  sqlite3_clear_bindings(statement);
  // After SQLITE_CORRUPT, SQLite refuses further writes in the transaction.
  if (code != SQLITE_OK && code != SQLITE_CONSTRAINT) RollBackTransaction();
}

sqlite3_stmt* SpeculativeConnection::PrepareStatement(std::string_view sql) {
  const PreparedStatement* const cached = statements_.FindStatement(sql);
  sqlite3_stmt* statement = cached != nullptr ? cached->handle.get() : nullptr;
  if (statement != nullptr) return statement;
  const size_t synthetic_read_count = file_->GetSyntheticReadCount();
  file_->AddCost(kCostPerCompiledByte * sql.size());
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
