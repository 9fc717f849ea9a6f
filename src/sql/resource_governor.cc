#include "sql/resource_governor.h"

#include <algorithm>

#include "base/metrics.h"
#include "runtime/runtime.h"
#include "sql/authorizer.h"

namespace wakedb {
namespace {

// A write set and its encoding. Beyond that it spills to disk.
constexpr size_t kMaxBufferedBytes = 16 * kMiB;
// Results are copied when their buffer grows, and again when the server encodes them.
constexpr size_t kResultCopyCount = 3;
// A program grows by this much between two checks of the resident set.
constexpr size_t kUncheckedBytes = 32 * kKiB;
constexpr size_t kMaxSmallProgramBytes = 128 * kKiB;

// After this time, allocated memory is part of a sample of the resident set.
constexpr Duration kResidentDelay = 50ms;

// A statement that waits for one page for this part of its timeout has met a stalled store.
constexpr int kStallTimeoutDivisor = 10;

constexpr uint32_t kChecksPerVirtualTimeSlice = 100;

SqlError ReportLimit(const char* limit, std::string_view code, std::string message) {
  RegisterCounter("wakedb_sql_limit_exceeded_total", "Times that a statement reached a limit",
                  {{"limit", limit}})
      .Increment();
  return {code, std::move(message)};
}

}  // namespace

Status ResourceGovernor::AdmitConnection() {
  RETURN_IF_ERROR(connection_charge_.GrowTo(1));
  return memory_charge_.GrowTo(MemoryReservation::kExemptBytes);
}

void ResourceGovernor::StartProgram(ExecutionContext& context) {
  context_ = &context;
  initial_heap_bytes_ = heap_bytes_;
  initial_charged_bytes_ = memory_charge_.GetAmount();
  buffered_bytes_ = checked_bytes_ = 0;
  resident_bytes_ = pending_resident_bytes_ = 0;
  has_yielded_ = false;
}

void ResourceGovernor::FinishProgram(bool is_in_transaction) {
  is_in_transaction_ = is_in_transaction;
  uncommitted_bytes_ = is_in_transaction ? uncommitted_bytes_ + buffered_bytes_ : 0;
  buffered_bytes_ = 0;
  context_ = nullptr;
  reservation_.ReleaseAll();
  // Rounding up keeps most programs away from the ledger's lock.
  constexpr size_t kUnitBytes = MemoryReservation::kExemptBytes;
  memory_charge_.SetAmount((GetHeldBytes() / kUnitBytes + 1) * kUnitBytes);
}

size_t ResourceGovernor::GetHeldBytes() const {
  return heap_bytes_ + scratch_buffer_bytes_ +
         std::min(uncommitted_bytes_ + buffered_bytes_, kMaxBufferedBytes);
}

size_t ResourceGovernor::GetAddedBytes() const {
  return heap_bytes_ - std::min(heap_bytes_, initial_heap_bytes_) + buffered_bytes_ +
         scratch_buffer_bytes_;
}

void ResourceGovernor::MarkEarlierBytesResident() {
  if (last_check_time_ >= resident_time_) {
    resident_bytes_ = std::exchange(pending_resident_bytes_, GetAddedBytes());
    resident_time_ = last_check_time_ + kResidentDelay;
  }
  // The reservation for their copies covers the results until the next sample.
  reservation_.MarkResident(resident_bytes_ + context_->results.size());
}

Status ResourceGovernor::CheckResidentMemory(bool is_small_program) const {
  const MemoryBudget& budget = GetRuntime().GetMemoryBudget();
  const bool has_session_state = is_in_transaction_ || authorizer_.HasCreatedTemporaryObject();
  if (is_small_program) return has_session_state ? Status() : budget.CheckHeadroom();
  return budget.CheckGrowth(/*requires_min_headroom=*/!has_session_state);
}

bool ResourceGovernor::ReserveMemory(size_t added_result_bytes) {
  if (context_ == nullptr) return true;
  const size_t size_bytes =
      GetAddedBytes() + kResultCopyCount * (context_->results.size() + added_result_bytes);
  Status status = reservation_.GrowTo(size_bytes);
  if (size_bytes > MemoryReservation::kExemptBytes) MarkEarlierBytesResident();
  // The connection keeps the bytes that a reservation exempts, so they add up over its programs.
  if (status && GetHeldBytes() > initial_charged_bytes_)
    status = memory_charge_.GrowTo(initial_charged_bytes_ + MemoryReservation::kExemptBytes);
  if (status && size_bytes > checked_bytes_ + kUncheckedBytes) {
    checked_bytes_ = size_bytes;
    // A COMMIT adds only buffered bytes.
    status = CheckResidentMemory(size_bytes - buffered_bytes_ <= kMaxSmallProgramBytes);
  }
  if (!status) RecordFatalError(status.error());
  return status.has_value();
}

void ResourceGovernor::RecordBufferedBytes(size_t size_bytes) {
  buffered_bytes_ = std::min(buffered_bytes_ + size_bytes, kMaxBufferedBytes);
  ReserveMemory();
}

bool ResourceGovernor::AdmitHeapSize(size_t size_bytes) {
  if (size_bytes > options_.max_connection_memory_bytes) {
    limit_error_ =
        ReportLimit("memory", "SQLITE_NOMEM",
                    fmt::format("statement exceeds the connection's memory limit of {} bytes",
                                options_.max_connection_memory_bytes));
    return false;
  }
  heap_bytes_ = size_bytes;
  return ReserveMemory();
}

bool ResourceGovernor::ChargeTemporaryStorage(int64_t delta_bytes, int64_t buffer_delta_bytes) {
  const uint64_t max_bytes = options_.max_temporary_bytes + 3 * database_bytes_;
  if (delta_bytes > 0 && temporary_bytes_ + delta_bytes > max_bytes) {
    limit_error_ = ReportLimit(
        "temporary_storage", "SQLITE_FULL",
        fmt::format("statement exceeds the connection's temporary storage limit of {} bytes",
                    max_bytes));
    return false;
  }
  temporary_bytes_ += delta_bytes;
  scratch_buffer_bytes_ += buffer_delta_bytes;
  if (buffer_delta_bytes > 0) ReserveMemory();
  return true;
}

TimePoint ResourceGovernor::StartTimeSlice() {
  same_time_count_ = 0;
  return slice_start_ = GetTime();
}

void ResourceGovernor::YieldIfDue() {
  if (context_ == nullptr) return;
  const TimePoint now = GetTime();
  // Virtual time stands still while a fiber computes. Sleeping charges it for the work, so that an
  // endless statement reaches its timeout in the simulation too.
  same_time_count_ = now == std::exchange(last_check_time_, now) ? same_time_count_ + 1 : 0;
  const bool is_virtual = same_time_count_ >= kChecksPerVirtualTimeSlice;
  if (!is_virtual && now - slice_start_ < kSqlTimeSlice) return;
  has_yielded_ = true;
  meter_.ReportProgress(now);
  is_virtual ? SleepFor(kSqlTimeSlice) : YieldFiber();
  const Status status =
      fatal_status_ ? context_->host.FinishTimeSlice(is_virtual ? kSqlTimeSlice : Duration::zero())
                    : Status();
  if (!status) RecordFatalError(status.error());
  StartTimeSlice();
}

void ResourceGovernor::StartTimeout(Duration timeout) {
  timeout_ = timeout;
  max_page_wait_ = {};
  context_->read_context.deadline = initial_deadline_ = GetTime() + timeout;
}

bool ResourceGovernor::CheckDeadline() {
  if (context_ == nullptr || GetTime() < context_->read_context.deadline) return true;
  limit_error_ =
      ReportLimit("time", "SQLITE_INTERRUPT",
                  fmt::format("statement exceeds the timeout of {} s", ToSeconds(timeout_)));
  return false;
}

void ResourceGovernor::EnforceDeadline(bool is_stalled) {
  // Rolling a statement back can take as long as running it.
  const bool is_overdue = is_stalled || GetTime() - timeout_ > context_->read_context.deadline;
  if (is_overdue && !CheckDeadline())
    RecordFatalError({ErrorCode::kLimitExceeded, TakeLimitError()->message});
}

int ResourceGovernor::RecordReadError(Error error) {
  const bool is_stalled = max_page_wait_ >= timeout_ / kStallTimeoutDivisor;
  const bool is_limited_by_host = context_->read_context.deadline < initial_deadline_;
  if (error.code != ErrorCode::kTimeout || is_stalled || is_limited_by_host || CheckDeadline())
    return RecordFatalError(std::move(error));
  const ReadContext& reads = context_->read_context;
  return RecordFatalError(
      {ErrorCode::kLimitExceeded,
       fmt::format("{}, and its request waited {:.1f} s for pages in {} rounds; read fewer pages, "
                   "or give the node more memory_limit or a cache_dir",
                   TakeLimitError()->message, ToSeconds(reads.wait_time), reads.round_count)});
}

int ResourceGovernor::RecordFatalError(Error error) {
  if (fatal_status_) fatal_status_ = std::unexpected(std::move(error));
  return SQLITE_IOERR;
}

}  // namespace wakedb
