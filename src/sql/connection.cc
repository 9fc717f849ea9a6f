#include "sql/connection.h"

#include <absl/container/inlined_vector.h>

#include "base/metrics.h"
#include "runtime/runtime.h"
#include "sql/input_source.h"
#include "sql/statement_runner.h"

namespace wakedb {
namespace {

// An instance's memory never shrinks, so one without session state is replaced after it has
// exceeded this size for this long.
constexpr size_t kMaxRetainedBytes = 8 * kMiB;
constexpr Duration kMaxOversizeDuration = 2s;
constexpr size_t kTypicalStepResultBytes = 384;
// A message can quote a value, and errors are exempt from the result size limit.
constexpr size_t kMaxErrorMessageBytes = 1 * kKiB;
constexpr size_t kMaxErrorMessageBytesPastLimit = 96;

prometheus::Gauge& GetConnectionGauge() {
  static prometheus::Gauge& gauge =
      RegisterGauge("wakedb_sql_connections", "Open SQLite connections");
  return gauge;
}

class SqliteConnection final : public Connection {
 public:
  SqliteConnection(uint32_t page_size, uint64_t max_size_bytes, const SqlOptions& options,
                   UsageObserver* observer)
      : page_size_(page_size),
        max_size_bytes_(max_size_bytes),
        options_(options),
        observer_(observer) {
    GetConnectionGauge().Increment();
  }

  ~SqliteConnection() override { GetConnectionGauge().Decrement(); }

  Status ExecuteProgram(const Program& program, ExecutionContext& context) override {
    // With many awake databases, a connection has left the CPU's caches before its next program.
    PrefetchMemory(this, sizeof(*this));
    ++program_count_;
    if (!state_) RETURN_IF_ERROR(CreateInstance());
    state_->host.GetInstance().PrefetchHotRanges();
    if (!program.steps.empty()) state_->statements.PrefetchIndex(program.steps.front().sql);
    RETURN_IF_ERROR(state_->governor.GetFatalStatus());
    // Rejects a malformed condition before any step takes effect.
    for (const Step& step : program.steps) {
      RETURN_IF_ERROR(EvaluateCondition(step.condition, {}, /*is_autocommit=*/true));
    }
    SessionPragmas& pragmas = state_->pragmas;
    Instance& instance = state_->host.GetInstance();
    if (pragmas.GetValues() != context.state.pragmas) {
      RETURN_IF_ERROR(
          TransferPragmas([&] { return pragmas.ReplaceValues(instance, context.state.pragmas); }));
    }
    RETURN_IF_ERROR(state_->governor.AdmitConnection());
    state_->governor.StartProgram(context);
    state_->reuse.RecordAccess(context.is_read_only);
    const bool was_in_transaction = IsInTransaction();
    state_->governor.GetMeter().StartProgram(context.read_context, observer_);
    const Status status = RunSteps(program, context);
    state_->governor.GetMeter().FinishProgram();
    if (state_->transaction.InterceptsStatements() && !was_in_transaction &&
        IsStatelessRead(program)) {
      state_->transaction.ClearFailedCommit();
    }
    state_->governor.FinishProgram(status && IsInTransaction());
    state_->runahead.FinishProgram();
    RETURN_IF_ERROR(status);
    RETURN_IF_ERROR(TransferPragmas([&] { return pragmas.RefreshValues(instance); }));
    if (state_->file.IsPinned() && !state_->IsInTransaction()) {
      instance.RejectGuest("transaction ended outside a statement");
      return state_->governor.GetFatalStatus();
    }
    context.state.pragmas = pragmas.GetValues();
    if (GetMemoryBytes() > kMaxRetainedBytes && !IsBoundToSession()) {
      state_->expiry_time = std::min(state_->expiry_time, GetTime() + kMaxOversizeDuration);
      if (GetTime() >= state_->expiry_time) state_ = std::nullopt;
    }
    return {};
  }

  void EnterAbortedState(AbortCause cause) override {
    // An oversized instance has been closed. The next program repeats any error.
    if (state_ || CreateInstance()) state_->transaction.RecordAbort(std::move(cause));
  }

  std::optional<AbortCause> GetAbortCause() const override {
    if (!state_ || !state_->transaction.IsAborted()) return std::nullopt;
    return state_->transaction.GetAbortCause();
  }

  bool IsInTransaction() const override {
    return state_ && (state_->IsInTransaction() || state_->transaction.IsAborted());
  }

  bool IsBoundToSession() const override {
    if (!state_) return false;
    return IsInTransaction() || state_->transaction.InterceptsStatements() || HasTemporaryState();
  }

  bool HasTemporaryState() const override {
    return state_ &&
           (state_->authorizer.HasCreatedTemporaryObject() || state_->has_assigned_auto_vacuum);
  }

  bool IsReusable() const override {
    if (!state_) return true;
    return state_->governor.GetFatalStatus() && state_->reuse.IsReusable() &&
           !state_->pragmas.HasReplacedLike() && state_->guest.has_temporary_database == 0;
  }

  bool HasUsedIndexExtension() const override {
    return state_ && state_->authorizer.HasUsedIndexExtension();
  }

  uint64_t GetProgramCount() const override { return program_count_; }

  size_t GetMemoryBytes() const override {
    return state_ ? state_->host.GetInstance().GetMemoryBytes() : 0;
  }

  void ListHotRanges(PrefetchList& list) const override {
    if (!state_) return;
    list.AddRange(this, sizeof(*this));
    state_->statements.ListHotRanges(list);
    state_->host.GetInstance().ListHotRanges(list);
  }

 private:
  Status CreateInstance() {
    ASSIGN_OR_RETURN(LinearMemory memory, LinearMemory::CreateConnectionMemory());
    state_.emplace(std::move(memory), max_size_bytes_, options_);
    state_->file.AttachGuest(state_->guest);
    if (options_.runahead) state_->file.EnableRunahead(state_->runahead);
    Instance& instance = state_->host.GetInstance();
    for (const auto& [limit, size_bytes] :
         {std::pair(SQLITE_LIMIT_LENGTH, options_.max_value_bytes),
          {SQLITE_LIMIT_SQL_LENGTH, options_.max_sql_bytes}}) {
      instance.CallGuest(kGuestSetLimit, limit, std::min<size_t>(size_bytes, INT32_MAX));
    }
    state_->guest.compares_indexes = options_.compares_indexes;
    if (options_.fault_functions) instance.CallGuest(kGuestEnableFaults);
    const uint64_t max_page_count =
        std::clamp<uint64_t>(max_size_bytes_ / page_size_, 1, kMaxPageLimit);
    if (instance.CallGuest(kGuestConfigure, page_size_, max_page_count) != SQLITE_OK)
      state_->governor.RecordFatalError(
          {ErrorCode::kLimitExceeded, "the connection's memory limit is too low to open it"});
    return {};
  }

  void AttachInputs(InputSource* inputs) {
    const InputSource::Scope scope = inputs ? inputs->StartProgram() : InputSource::Scope();
    const RowidScope input_scope = scope.chooses_all_rowids ? kAllTables : kAutoincrementTables;
    state_->guest.rowid_scope = inputs ? input_scope : kNoTables;
    state_->guest.statement_position = 0;
    // Another connection may continue from the same seed, so the next program needs a new one.
    if (std::exchange(state_->has_shared_seed, scope.seeds_random) || scope.seeds_random)
      state_->host.GetInstance().CallGuest(kGuestSeedRandom);
  }

  template <typename Function>
  Status TransferPragmas(Function transfer) {
    const SqlStatus status = state_->authorizer.RunTrusted(transfer);
    RETURN_IF_ERROR(state_->governor.GetFatalStatus());
    if (status) return {};
    if (const std::optional<SqlError> limit_error = state_->governor.TakeLimitError())
      return MakeError(ErrorCode::kLimitExceeded, "{}", limit_error->message);
    return MakeError(ErrorCode::kInternal, "cannot transfer the session's PRAGMA values: {}",
                     status.error().message);
  }

  // Drivers guard steps with "not is_autocommit". In an aborted transaction those are skipped,
  // except for the one that ends it, and the one that reports a conflict.
  bool IsAutocommitForCondition(const Step& step) const {
    if (state_->transaction.HasUnreportedConflict()) return false;
    if (!state_->transaction.IsAborted()) return !state_->IsInTransaction();
    return !IsCommitOrRollback(step.sql);
  }

  Status RunSteps(const Program& program, ExecutionContext& context) {
    context.results.reserve(std::min(program.steps.size() * kTypicalStepResultBytes, 16 * kKiB));
    ResultWriter writer(context.results);
    absl::InlinedVector<StepOutcome, 32> outcomes(program.steps.size(), StepOutcome::kSkipped);
    StatementRunner runner(*state_, program, {outcomes.data(), outcomes.size()}, context);
    TimePoint start_time = state_->governor.StartTimeSlice();
    // It calls the guest, so the program's timeout must have started.
    AttachInputs(context.inputs);
    for (size_t index = 0; index < program.steps.size(); ++index) {
      ASSIGN_OR_RETURN(const bool is_enabled,
                       EvaluateCondition(program.steps[index].condition, {outcomes.data(), index},
                                         IsAutocommitForCondition(program.steps[index])));
      if (!is_enabled) continue;
      if (index > 0) state_->governor.YieldIfDue();
      // Covers the errors and columns of the earlier steps.
      if (!state_->governor.ReserveMemory()) return state_->governor.GetFatalStatus();
      writer.VisitStepBegin(index);
      const size_t initial_result_size = context.results.size();
      StepSummary summary;
      ProgramMeter& meter = state_->governor.GetMeter();
      meter.StartStep(program.steps[index], start_time);
      const SqlStatus status = ExplainFailure(runner.RunStep(index, summary));
      const Status& fatal_status = state_->governor.GetFatalStatus();
      if (context.miss && fatal_status) {
        context.results.clear();
        break;
      }
      const TimePoint end_time = GetTime();
      summary.duration = end_time - std::exchange(start_time, end_time);
      meter.FinishStep(summary, /*is_completed=*/fatal_status.has_value());
      RETURN_IF_ERROR(fatal_status);
      if (context.must_end_transaction) break;
      summary.is_autocommit = !IsInTransaction();
      outcomes[index] = status ? StepOutcome::kSucceeded : StepOutcome::kFailed;
      if (status) {
        writer.VisitStepEnd(summary);
      } else {
        const auto& [code, message] = status.error();
        if (code == kResponseTooLargeCode) context.results.resize(initial_result_size);
        const size_t max_bytes = context.results.size() > options_.max_result_bytes
                                     ? kMaxErrorMessageBytesPastLimit
                                     : kMaxErrorMessageBytes;
        writer.VisitStepError(code, std::string_view(message).substr(0, max_bytes));
      }
    }
    return {};
  }

  // Replaces SQLite's generic message by one that names the limit or the denied action.
  SqlStatus ExplainFailure(SqlStatus status) {
    std::optional<SqlError> limit_error = state_->governor.TakeLimitError();
    std::optional<SqlError> denial = state_->authorizer.TakeDenial();
    if (status) return status;
    if (limit_error) return std::unexpected(*std::move(limit_error));
    if (denial) return std::unexpected(*std::move(denial));
    auto& [code, message] = status.error();
    if (code == "SQLITE_FULL") {
      message += fmt::format(" (the database size limit is {} bytes)", max_size_bytes_);
      if (const uint32_t page_limit = state_->pragmas.GetPageLimit(); page_limit != kMaxPageLimit)
        message += fmt::format(" (the stream's max_page_count is {})", page_limit);
    } else if (code == "SQLITE_CORRUPT" && state_->pragmas.HasReplacedLike() &&
               message.contains("non-deterministic functions prohibited")) {
      code = "SQLITE_ERROR";
      message =
          "an index or generated column uses LIKE, so case_sensitive_like must be OFF: " + message;
    } else if (code == "SQLITE_TOOBIG") {
      const SqlOptions& options = state_->governor.GetOptions();
      message +=
          fmt::format(" (the limit is {} bytes for a statement and {} bytes for a value or row)",
                      options.max_sql_bytes, options.max_value_bytes);
    }
    return status;
  }

  const uint32_t page_size_;
  const uint64_t max_size_bytes_;
  const SqlOptions options_;
  UsageObserver* const observer_;
  uint64_t program_count_ = 0;
  // Created by the next program if it is empty.
  std::optional<SqlConnectionState> state_;
};

}  // namespace

Result<std::unique_ptr<Connection>> OpenConnection(uint32_t page_size, uint64_t max_size_bytes,
                                                   const SqlOptions& options,
                                                   UsageObserver* observer) {
  return std::make_unique<SqliteConnection>(page_size, max_size_bytes, options, observer);
}

}  // namespace wakedb
