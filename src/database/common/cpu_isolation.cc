#include "database/common/cpu_isolation.h"

#include "base/metrics.h"

namespace wakedb {
namespace {

// The start of each program is free, so no rate of point reads or small commits causes isolation.
constexpr Duration kFreeCpuTime = 2ms;
constexpr uint32_t kFreeRequestCount = 64;
// What other fibers spend on one store request of a program.
constexpr Duration kRequestCpuTime = 100us;
// A program that has been charged this much continues in WorkClass::kBackground. Many databases
// that each stay within their own burst could otherwise delay all others.
constexpr Duration kLongProgramCpuTime = 8ms;
// While the node's budget is exhausted, a program that has been charged this much isolates its
// database until kMinIsolationDuration after it ends. With enough such databases, none would get
// the time to exhaust its own budget.
constexpr Duration kHeavyProgramCpuTime = 16ms;
constexpr Duration kMinIsolationDuration = 500ms;
// A wake's program that mostly waits for pages is not long, although its passes and requests add
// up. So both limits rise by half of that wait, up to this (journal/wake-scheduling.md).
constexpr Duration kMaxPageWaitAllowance = 48ms;
// A program that starts later after its database was opened has no allowance. Cold scans of many
// databases would otherwise stop the admission of all reads (journal/cold-scan-isolation.md).
constexpr Duration kWakeDuration = 2s;

bool IsOnLowPriorityWorker() {
  Runtime& runtime = GetRuntime();
  return runtime.GetWorkerIndex() - runtime.GetSharedWorkerCount() <
         runtime.GetLowPriorityWorkerCount();
}

// Of the low-priority workers, the one at `offset` from that of the current database's write queue.
size_t GetWorkerAfterWriteQueue(size_t offset) {
  Runtime& runtime = GetRuntime();
  const size_t count = runtime.GetLowPriorityWorkerCount();
  return runtime.GetSharedWorkerCount() +
         (std::to_underlying(current_work_tag.tenant) % count + offset) % count;
}

size_t SelectIsolatedWorker(CpuIsolation::ProgramKind kind) {
  if (IsOnLowPriorityWorker()) return GetRuntime().GetWorkerIndex();
  const size_t count = GetRuntime().GetLowPriorityWorkerCount();
  if (kind == CpuIsolation::ProgramKind::kStatelessRead || count < 2)
    return SelectLowPriorityWorker();
  // A transaction without the write lock must not delay its holder.
  return GetWorkerAfterWriteQueue(1 + GenerateRandom() % (count - 1));
}

prometheus::Counter& RegisterProgramCounter(const std::string& event) {
  return RegisterCounter("wakedb_isolated_programs_total",
                         "Requests of databases that were over their CPU share.",
                         {{"event", event}});
}

}  // namespace

// Charges the CPU time of the current fiber, and of its store requests, during one call of the
// program.
class CpuIsolation::MeteredHost final : public TransactionHost {
 public:
  enum class Placement : uint8_t { kRestartable, kPinned, kInterrupted, kIsolated };

  MeteredHost(CpuIsolation& isolation, ExecutionContext& context, const std::stop_token& stop_token,
              Placement placement)
      : isolation_(isolation), context_(context), stop_token_(stop_token), placement_(placement) {}

  Status RunProgram(ProgramFunction function, const ByteSink& result_sink) {
    RETURN_IF_ERROR(CheckNotCancelled(stop_token_));
    ExecutionContext context{*this,
                             context_.read_context,
                             context_.state,
                             context_.results,
                             context_.result_sink ? &result_sink : nullptr,
                             context_.is_read_only,
                             context_.inputs,
                             context_.locks_at_begin};
    const WorkScope scope(current_work_tag);  // Restores the class of a long program.
    Status status = function(context);
    ChargeElapsedTime();
    return status;
  }

  void PreventRestart() {
    if (placement_ == Placement::kRestartable) placement_ = Placement::kPinned;
  }
  bool IsInterrupted() const { return placement_ == Placement::kInterrupted; }

  Status CheckSnapshotAge(std::string_view sql) const override {
    return context_.host.CheckSnapshotAge(sql);
  }
  SnapshotRef BeginRead(bool may_write) override { return context_.host.BeginRead(may_write); }
  Result<std::shared_ptr<WriteSet>> BeginWrite() override { return context_.host.BeginWrite(); }
  bool RetainWriteLock() override { return context_.host.RetainWriteLock(); }
  FormatLevel GetFormatLevel() const override { return context_.host.GetFormatLevel(); }
  Status HandleStaleIndex(StaleIndexUse use) override {
    return context_.host.HandleStaleIndex(use);
  }
  void ReportRebuildFailure(std::string_view index_name, std::string_view error_code) override {
    context_.host.ReportRebuildFailure(index_name, error_code);
  }

  Status CommitWrite(WriteSet& write_set) override {
    WAKEDB_CHECK(!IsInterrupted());
    PreventRestart();
    return context_.host.CommitWrite(write_set);
  }

  Status FinishTimeSlice(Duration virtual_cpu_time) override {
    charged_cpu_time_ -= virtual_cpu_time;
    ChargeElapsedTime();
    RETURN_IF_ERROR(CheckNotCancelled(stop_token_));
    RETURN_IF_ERROR(context_.host.FinishTimeSlice(virtual_cpu_time));
    if (placement_ == Placement::kIsolated || !isolation_.IsIsolated()) return {};
    if (placement_ == Placement::kPinned) {
      isolation_.WaitForTimeSlice();
      return {};
    }
    placement_ = Placement::kInterrupted;
    return MakeError(ErrorCode::kOverloaded, "the program must restart on a low-priority worker");
  }

 private:
  void ChargeElapsedTime() {
    const uint32_t request_count =
        std::max(charged_request_count_, context_.read_context.request_count);
    charged_cpu_time_ -=
        kRequestCpuTime * (request_count - std::exchange(charged_request_count_, request_count));
    const Duration cpu_time = GetRuntime().GetFiberCpuTime();
    if (cpu_time <= charged_cpu_time_) return;
    const Duration charge = cpu_time - std::exchange(charged_cpu_time_, cpu_time);
    total_charge_ += charge;
    const Duration excess_charge =
        total_charge_ - std::min(context_.read_context.wait_time / 2, max_page_wait_allowance_);
    const bool is_long = excess_charge >= kLongProgramCpuTime;
    if (is_long) current_work_tag.work_class = WorkClass::kBackground;
    if (!isolation_.options_.isolate_tenants) return;
    isolation_.budget_.ChargeCpuTime(charge);
    const bool is_isolated = placement_ == Placement::kIsolated;
    if (is_long && !is_isolated) isolation_.node_budget_.ChargeCpuTime(charge);
    if (excess_charge >= kHeavyProgramCpuTime &&
        (is_isolated || isolation_.node_budget_.IsExhausted()))
      isolation_.budget_.ExhaustUntil(GetTime() + kMinIsolationDuration);
  }

  CpuIsolation& isolation_;
  ExecutionContext& context_;
  const std::stop_token& stop_token_;
  Placement placement_;
  const Duration max_page_wait_allowance_ = GetTime() - isolation_.creation_time_ < kWakeDuration
                                                ? kMaxPageWaitAllowance
                                                : Duration::zero();
  // The reading of the fiber's CPU clock up to which nothing is owed.
  Duration charged_cpu_time_ = GetRuntime().GetFiberCpuTime() + kFreeCpuTime;
  uint32_t charged_request_count_ = context_.read_context.request_count + kFreeRequestCount;
  Duration total_charge_{};
};

Status CpuIsolation::RunProgram(ProgramKind kind, ExecutionContext& context,
                                const std::stop_token& stop_token, ProgramFunction function) {
  using enum MeteredHost::Placement;
  if (IsIsolated()) return RunIsolated(kind, context, stop_token, function);

  PortableState initial_state = context.state;
  MeteredHost host(*this, context, stop_token,
                   kind == ProgramKind::kBound ? kPinned : kRestartable);
  Status status = host.RunProgram(function, [&](std::string_view events) {
    host.PreventRestart();
    return host.IsInterrupted() ? Status() : (*context.result_sink)(events);
  });
  if (!host.IsInterrupted()) return status;
  static auto& restart_count = RegisterProgramCounter("restarted");
  restart_count.Increment();
  context.state = std::move(initial_state);
  context.results.clear();
  return RunIsolated(kind, context, stop_token, function);
}

std::optional<size_t> CpuIsolation::SelectOtherWorker() const {
  const bool is_isolated = IsIsolated() && GetRuntime().GetLowPriorityWorkerCount() > 0;
  if (is_isolated == IsOnLowPriorityWorker()) return std::nullopt;
  return is_isolated ? GetWorkerAfterWriteQueue(0)
                     : GenerateRandom() % GetRuntime().GetSharedWorkerCount();
}

Status CpuIsolation::RunIsolated(ProgramKind kind, ExecutionContext& context,
                                 const std::stop_token& stop_token, ProgramFunction function) {
  static auto& run_count = RegisterProgramCounter("run");
  // Other programs may hold the write lock or its queue, so they must not wait behind reads.
  const bool needs_permit = kind == ProgramKind::kStatelessRead;
  if (needs_permit) RETURN_IF_ERROR(AcquireReadPermit(stop_token));
  run_count.Increment();
  const WorkTag tag{WorkClass::kBackground, current_work_tag.tenant};
  const size_t caller_index = GetRuntime().GetWorkerIndex();
  Status status = RunOnWorker(SelectIsolatedWorker(kind), tag, [&] {
    MeteredHost host(*this, context, stop_token, MeteredHost::Placement::kIsolated);
    return host.RunProgram(function, [&](std::string_view events) {
      return RunOnWorker(caller_index, tag, [&] { return (*context.result_sink)(events); });
    });
  });
  if (needs_permit) read_permits_.ReleasePermit();
  return status;
}

Status CpuIsolation::AcquireReadPermit(const std::stop_token& stop_token) {
  ResourceCharge charge(Resource::kWaitingQueries);
  RETURN_IF_ERROR(charge.GrowTo(1));
  if (read_permits_.AcquirePermit(GetTime() + options_.request_timeout, stop_token)) return {};
  RETURN_IF_ERROR(CheckNotCancelled(stop_token));
  static auto& refusal_count = RegisterProgramCounter("refused");
  refusal_count.Increment();
  return MakeError(ErrorCode::kOverloaded,
                   "the database is over its CPU share and already runs {} reads",
                   options_.max_isolated_reads);
}

void CpuIsolation::WaitForTimeSlice() {
  std::unique_lock lock(mutex_);
  const TimePoint start_time = std::max(GetTime(), next_slice_time_);
  next_slice_time_ = start_time + kSqlTimeSlice;
  lock.unlock();
  SleepUntil(start_time);
}

}  // namespace wakedb
