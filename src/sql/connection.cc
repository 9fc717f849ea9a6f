#include "sql/connection.h"

#include <absl/container/inlined_vector.h>

#include "base/metrics.h"
#include "runtime/runtime.h"
#include "sql/sandbox.h"
#include "sql/statement_runner.h"
#include "sql/vfs.h"

namespace wakedb {
namespace {

constexpr size_t kIdleStatementCacheBytes = 64 * kKiB;
constexpr size_t kTypicalStepResultBytes = 384;
// A message can quote a value, and errors are exempt from the result size limit.
constexpr size_t kMaxErrorMessageBytes = 1 * kKiB;

prometheus::Gauge& GetConnectionGauge() {
  static prometheus::Gauge& gauge =
      RegisterGauge("wakedb_sql_connections", "Open SQLite connections");
  return gauge;
}

class SqliteConnection final : public Connection {
 public:
  SqliteConnection(uint64_t max_size_bytes, const SqlOptions& options)
      : state_{.governor = ResourceGovernor(options), .max_size_bytes = max_size_bytes} {
    GetConnectionGauge().Increment();
  }

  ~SqliteConnection() override {
    const ResourceGovernor::Activation activation(state_.governor);
    // Makes SQLite's rollback skip all I/O. The write set is dropped with the file.
    state_.governor.RecordFatalError({ErrorCode::kStreamExpired, "closed"});
    RunGuarded([&] {
      state_.statements.TrimTo(0);
      state_.handle.reset();
    });
    GetConnectionGauge().Decrement();
  }

  SqlStatus OpenHandle(uint32_t page_size) {
    const ResourceGovernor::Activation activation(state_.governor);
    ASSIGN_OR_RETURN(state_.handle, OpenVfsHandle());
    sqlite3* const handle = state_.handle.get();
    state_.file = &GetSnapshotFile(handle);
    handle_memory_ = state_.governor.ListBlocksSince(0);
    if (state_.governor.GetOptions().runahead) state_.file->EnableRunahead(state_.runahead);
    RETURN_IF_ERROR(
        ConfigureSandbox(handle, page_size, state_.max_size_bytes, state_.governor.GetOptions()));
    state_.authorizer.AttachTo(handle);
    return state_.counters.AttachTo(handle);
  }

  Status ExecuteProgram(const Program& program, ExecutionContext& context) override {
    // With many awake databases, a connection has left the CPU's caches before its next program.
    PrefetchMemory(this, sizeof(*this));
    handle_memory_.PrefetchRanges();
    PrefetchMemory(state_.file, sizeof(SnapshotFile));
    state_.governor.PrefetchState();
    if (!program.steps.empty()) state_.statements.PrefetchIndex(program.steps.front().sql);
    RETURN_IF_ERROR(state_.governor.GetFatalStatus());
    // Rejects a malformed condition before any step takes effect.
    for (const Step& step : program.steps) {
      RETURN_IF_ERROR(EvaluateCondition(step.condition, {}, /*is_autocommit=*/true));
    }
    const ResourceGovernor::Activation activation(state_.governor);
    SessionPragmas& pragmas = state_.pragmas;
    sqlite3* const handle = state_.handle.get();
    if (pragmas.GetValues() != context.state.pragmas) {
      RETURN_IF_ERROR(
          TransferPragmas([&] { return pragmas.ReplaceValues(handle, context.state.pragmas); }));
    }
    state_.governor.StartProgram(context);
    const bool was_in_transaction = IsInTransaction();
    const Duration start_cpu_time = GetRuntime().GetFiberCpuTime();
    const Status status = RunSteps(program, context);
    context.read_context.cpu_time += GetRuntime().GetFiberCpuTime() - start_cpu_time;
    if (state_.transaction.InterceptsStatements() && !was_in_transaction &&
        IsStatelessRead(program)) {
      state_.transaction.ClearFailedCommit();
    }
    state_.governor.FinishProgram();
    ResourceGovernor::RunSuspending([&] { state_.runahead.FinishProgram(); });
    RETURN_IF_ERROR(status);
    RETURN_IF_ERROR(TransferPragmas([&] { return pragmas.RefreshValues(handle); }));
    context.state.pragmas = pragmas.GetValues();
    return {};
  }

  bool IsInTransaction() const override {
    return state_.IsInTransaction() || state_.transaction.IsAborted();
  }

  bool IsBoundToSession() const override {
    return IsInTransaction() || state_.transaction.InterceptsStatements() ||
           state_.authorizer.HasCreatedTemporaryObject() || state_.has_assigned_auto_vacuum;
  }

  bool IsReusable() const override { return !state_.pragmas.HasReplacedLike(); }

  void ReleaseMemory() override {
    state_.runahead.ReleaseMemory();
    const ResourceGovernor::Activation activation(state_.governor);
    RunGuarded([&] {
      state_.statements.TrimTo(kIdleStatementCacheBytes);
      sqlite3_db_release_memory(state_.handle.get());
    });
  }

  size_t GetMemoryBytes() const override {
    return state_.governor.GetMemoryBytes() + state_.runahead.GetMemoryBytes();
  }

 private:
  void RunGuarded(absl::FunctionRef<void()> function) {
    if (!state_.handle) return;
    const Status status = state_.governor.GetExecutionGuard().RunGuarded(function);
    if (status) return;
    // The governor frees their memory and files.
    state_.statements.AbandonStatements();
    std::ignore = state_.handle.release();
    state_.governor.RecordFatalError(status.error());
  }

  template <typename Function>
  Status TransferPragmas(Function transfer) {
    const SqlStatus status = state_.authorizer.RunTrusted(transfer);
    if (status) return {};
    return MakeError(ErrorCode::kInternal, "cannot transfer the session's PRAGMA values: {}",
                     status.error().message);
  }

  // Drivers guard steps with "not is_autocommit". In an aborted transaction those are skipped,
  // except for the one that ends it.
  bool IsAutocommitForCondition(const Step& step) const {
    if (!state_.transaction.IsAborted()) return !state_.IsInTransaction();
    return ClassifyStatement(step.sql) != StatementKind::kEndTransaction;
  }

  Status RunSteps(const Program& program, ExecutionContext& context) {
    StatementRunner runner(state_, program, context);
    context.results.reserve(std::min(program.steps.size() * kTypicalStepResultBytes, 16 * kKiB));
    ResultWriter writer(context.results);
    absl::InlinedVector<StepOutcome, 32> outcomes(program.steps.size(), StepOutcome::kSkipped);
    TimePoint start_time = state_.governor.StartTimeSlice();
    for (size_t index = 0; index < program.steps.size(); ++index) {
      ASSIGN_OR_RETURN(const bool is_enabled,
                       EvaluateCondition(program.steps[index].condition, {outcomes.data(), index},
                                         IsAutocommitForCondition(program.steps[index])));
      if (!is_enabled) continue;
      if (index > 0) state_.governor.YieldIfDue();
      writer.VisitStepBegin(index);
      const size_t initial_result_size = context.results.size();
      StepSummary summary;
      SqlStatus status;
      RunGuarded([&] { status = ExplainFailure(runner.RunStep(index, summary)); });
      RETURN_IF_ERROR(state_.governor.GetFatalStatus());
      const TimePoint end_time = GetTime();
      summary.duration = end_time - std::exchange(start_time, end_time);
      summary.is_autocommit = !IsInTransaction();
      outcomes[index] = status ? StepOutcome::kSucceeded : StepOutcome::kFailed;
      if (status) {
        writer.VisitStepEnd(summary);
      } else {
        const auto& [code, message] = status.error();
        if (code == kResponseTooLargeCode) context.results.resize(initial_result_size);
        writer.VisitStepError(code, std::string_view(message).substr(0, kMaxErrorMessageBytes));
      }
    }
    return {};
  }

  // Replaces SQLite's generic message by one that names the limit or the denied action.
  SqlStatus ExplainFailure(SqlStatus status) {
    std::optional<SqlError> limit_error = state_.governor.TakeLimitError();
    std::optional<SqlError> denial = state_.authorizer.TakeDenial();
    if (status) return status;
    if (limit_error) return std::unexpected(*std::move(limit_error));
    if (denial) return std::unexpected(*std::move(denial));
    auto& [code, message] = status.error();
    if (code == "SQLITE_FULL") {
      message += fmt::format(" (the database size limit is {} bytes)", state_.max_size_bytes);
    } else if (code == "SQLITE_TOOBIG") {
      const SqlOptions& options = state_.governor.GetOptions();
      message +=
          fmt::format(" (the limit is {} bytes for a statement and {} bytes for a value or row)",
                      options.max_sql_bytes, options.max_value_bytes);
    }
    return status;
  }

  SqlConnectionState state_;
  // The handle, and the B-tree, pager and page cache of its main file.
  PrefetchList handle_memory_;
};

}  // namespace

Result<std::unique_ptr<Connection>> OpenConnection(uint32_t page_size, uint64_t max_size_bytes,
                                                   const SqlOptions& options) {
  auto connection = std::make_unique<SqliteConnection>(max_size_bytes, options);
  if (const SqlStatus status = connection->OpenHandle(page_size); !status) {
    return MakeError(ErrorCode::kInternal, "cannot open a SQLite connection: {}",
                     status.error().message);
  }
  return connection;
}

}  // namespace wakedb
