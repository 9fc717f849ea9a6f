#include "sql/resource_governor.h"

#include <algorithm>
#include <cstdlib>

#include "base/metrics.h"
#include "runtime/runtime.h"

namespace wakedb {
namespace {

// SQLite does not limit the nesting of views, triggers or common table expressions, but it
// allocates at each level and unwinds when that fails. Unlike ExecutionGuard, this keeps the
// connection usable.
constexpr size_t kMaxStackBytes = 512 * kKiB;

// A write set and two scratch files. Beyond that they spill to disk.
constexpr size_t kMaxBufferedBytes = 16 * kMiB;
// Results are copied when their buffer grows, and again when the server encodes them.
constexpr size_t kResultCopyCount = 3;

constexpr uint32_t kChecksPerVirtualTimeSlice = 100;

SqlError ReportLimit(const char* limit, std::string_view code, std::string message) {
  RegisterCounter("wakedb_sql_limit_exceeded_total", "Times that a statement reached a limit",
                  {{"limit", limit}})
      .Increment();
  return {code, std::move(message)};
}

}  // namespace

ResourceGovernor::~ResourceGovernor() {
  files_.clear();
  blocks_.clear_and_dispose([](BlockHeader* header) { std::free(header); });
}

void ResourceGovernor::PrefetchState() const {
  if (!blocks_.empty()) PrefetchMemory(&blocks_.back(), sizeof(BlockHeader));
  for (const auto range : page_cache_control_.first_page_ranges)
    PrefetchMemory(range.data(), range.size());
}

void ResourceGovernor::StartProgram(ExecutionContext& context) {
  context_ = &context;
  initial_memory_bytes_ = memory_bytes_;
  buffered_bytes_ = 0;
}

void ResourceGovernor::FinishProgram() {
  context_ = nullptr;
  reservation_.ReleaseAll();
}

bool ResourceGovernor::ReserveMemory(int64_t pending_bytes) {
  if (context_ == nullptr) return true;
  const size_t size_bytes =
      std::max<int64_t>(0, memory_bytes_ + pending_bytes - initial_memory_bytes_) +
      buffered_bytes_ + kResultCopyCount * context_->results.size();
  const Status status = reservation_.GrowTo(size_bytes);
  if (!status) RecordFatalError(status.error());
  return status.has_value();
}

void ResourceGovernor::RecordBufferedBytes(size_t size_bytes) {
  buffered_bytes_ = std::min(buffered_bytes_ + size_bytes, kMaxBufferedBytes);
  ReserveMemory();
}

void ResourceGovernor::AddBlock(BlockHeader& header) {
  header.sequence_number = allocation_count_++;
  blocks_.push_back(header);
  memory_bytes_ += header.size_bytes;
}

void ResourceGovernor::RemoveBlock(BlockHeader& header) {
  blocks_.erase(blocks_.iterator_to(header));
  memory_bytes_ -= header.size_bytes;
}

PrefetchList ResourceGovernor::ListBlocksSince(uint32_t initial_count) const {
  constexpr int32_t kMinBlockBytes = 48;
  const auto is_older = [&](const BlockHeader& header) {
    return header.sequence_number - initial_count >= allocation_count_ - initial_count;
  };
  PrefetchList list;
  for (auto header = std::find_if(blocks_.rbegin(), blocks_.rend(), is_older).base();
       header != blocks_.end() && !list.IsFull(); ++header) {
    if (header->size_bytes >= kMinBlockBytes)
      list.AddRange(&*header, sizeof(BlockHeader) + header->size_bytes);
  }
  return list;
}

VfsFile* ResourceGovernor::AddFile(std::unique_ptr<VfsFile> file) {
  return files_.emplace_back(std::move(file)).get();
}

void ResourceGovernor::DestroyFile(VfsFile* file) {
  const ExecutionGuard::CriticalSection section;
  std::erase_if(files_, [&](const auto& owner) { return owner.get() == file; });
}

bool ResourceGovernor::MayAllocate(int64_t delta_bytes) {
  if (delta_bytes > 0) {
    if (execution_guard_.GetUsedStackBytes() > kMaxStackBytes) {
      limit_error_ = ReportLimit(
          "stack", "SQLITE_TOOBIG",
          fmt::format("statement is nested too deeply: it exceeds the stack limit of {} bytes",
                      kMaxStackBytes));
      return false;
    }
    if (std::cmp_greater(memory_bytes_ + delta_bytes, options_.max_connection_memory_bytes)) {
      limit_error_ =
          ReportLimit("memory", "SQLITE_NOMEM",
                      fmt::format("statement exceeds the connection's memory limit of {} bytes",
                                  options_.max_connection_memory_bytes));
      return false;
    }
    return ReserveMemory(delta_bytes);
  }
  return true;
}

bool ResourceGovernor::ChargeTemporaryStorage(int64_t delta_bytes) {
  const uint64_t max_bytes = options_.max_temporary_bytes + 2 * database_bytes_;
  if (delta_bytes > 0 && temporary_bytes_ + delta_bytes > max_bytes) {
    limit_error_ = ReportLimit(
        "temporary_storage", "SQLITE_FULL",
        fmt::format("statement exceeds the connection's temporary storage limit of {} bytes",
                    max_bytes));
    return false;
  }
  temporary_bytes_ += delta_bytes;
  if (delta_bytes > 0) RecordBufferedBytes(delta_bytes);
  return true;
}

TimePoint ResourceGovernor::StartTimeSlice() {
  same_time_count_ = 0;
  return slice_start_.emplace(GetTime());
}

void ResourceGovernor::YieldIfDue() {
  execution_guard_.RecordProgress();
  execution_guard_.AbandonIfOverLimit();
  if (!slice_start_) return;
  const TimePoint now = GetTime();
  // Virtual time stands still while a fiber computes. Sleeping charges it for the work, so that an
  // endless statement reaches its timeout in the simulation too.
  same_time_count_ = now == std::exchange(last_check_time_, now) ? same_time_count_ + 1 : 0;
  const bool is_virtual = same_time_count_ >= kChecksPerVirtualTimeSlice;
  if (!is_virtual && now - *slice_start_ < kSqlTimeSlice) return;
  const Status status = RunSuspending([&] {
    is_virtual ? SleepFor(kSqlTimeSlice) : YieldFiber();
    if (context_ == nullptr || !fatal_status_) return Status();
    return context_->host.FinishTimeSlice(is_virtual ? kSqlTimeSlice : Duration::zero());
  });
  if (!status) RecordFatalError(status.error());
  StartTimeSlice();
}

bool ResourceGovernor::CheckDeadline(TimePoint deadline, Duration timeout) {
  if (GetTime() < deadline) return true;
  limit_error_ =
      ReportLimit("time", "SQLITE_INTERRUPT",
                  fmt::format("statement exceeds the timeout of {} s", ToSeconds(timeout)));
  return false;
}

int ResourceGovernor::RecordFatalError(Error error) {
  if (fatal_status_) fatal_status_ = std::unexpected(std::move(error));
  return SQLITE_IOERR;
}

}  // namespace wakedb
