#include "sql/resource_governor.h"

#include <cstdlib>

#include "base/metrics.h"
#include "runtime/runtime.h"

namespace wakedb {
namespace {

// SQLite does not limit the nesting of views, triggers or common table expressions, but it
// allocates at each level and unwinds when that fails. The rest of the 1 MiB fiber stack is for
// later passes that recurse without allocating (journal/vfs.md).
constexpr size_t kMaxStackBytes = 256 * kKiB;

constexpr Duration kTimeSlice = 1ms;
constexpr uint32_t kChecksPerVirtualTimeSlice = 100;

uintptr_t GetStackAddress() { return reinterpret_cast<uintptr_t>(__builtin_frame_address(0)); }

SqlError ReportLimit(const char* limit, std::string_view code, std::string message) {
  RegisterCounter("wakedb_sql_limit_exceeded_total", "Times that a statement reached a limit",
                  {{"limit", limit}})
      .Increment();
  return {code, std::move(message)};
}

// Each block starts with its size: malloc_usable_size() depends on the heap's history, so a
// simulation that used it would not replay.
int64_t* GetBlockHeader(void* block) {
  return block == nullptr ? nullptr : static_cast<int64_t*>(block) - 1;
}

int GetBlockSize(void* block) { return block == nullptr ? 0 : *GetBlockHeader(block); }

bool ChargeCurrentGovernor(int64_t delta_bytes) {
  ResourceGovernor* governor = ResourceGovernor::GetCurrent();
  return governor == nullptr || governor->ChargeMemory(delta_bytes);
}

void* ResizeBlock(void* block, int size) {
  const int64_t delta_bytes = size - GetBlockSize(block);
  if (!ChargeCurrentGovernor(delta_bytes)) return nullptr;
  auto* header = static_cast<int64_t*>(std::realloc(GetBlockHeader(block), sizeof(int64_t) + size));
  if (header == nullptr) {
    ChargeCurrentGovernor(-delta_bytes);
    return nullptr;
  }
  *header = size;
  return header + 1;
}

void FreeBlock(void* block) {
  ChargeCurrentGovernor(-GetBlockSize(block));
  std::free(GetBlockHeader(block));
}

}  // namespace

ResourceGovernor::Activation::Activation(ResourceGovernor& governor)
    : previous_(std::exchange(current_, &governor)) {
  governor.stack_base_ = GetStackAddress();
}

sqlite3_mem_methods ResourceGovernor::GetAllocator() {
  return {.xMalloc = [](int size) { return ResizeBlock(nullptr, size); },
          .xFree = FreeBlock,
          .xRealloc = ResizeBlock,
          .xSize = GetBlockSize,
          .xRoundup = [](int size) { return (size + 7) & ~7; },
          .xInit = [](void*) { return SQLITE_OK; },
          .xShutdown = [](void*) {}};
}

bool ResourceGovernor::ChargeMemory(int64_t delta_bytes) {
  if (delta_bytes > 0) {
    if (GetStackAddress() + kMaxStackBytes < stack_base_) {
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
  }
  memory_bytes_ += delta_bytes;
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
  return true;
}

TimePoint ResourceGovernor::StartTimeSlice() {
  same_time_count_ = 0;
  return slice_start_.emplace(GetTime());
}

void ResourceGovernor::YieldIfDue() {
  if (!slice_start_) return;
  const TimePoint now = GetTime();
  // Virtual time stands still while a fiber computes. Sleeping charges it for the work, so that an
  // endless statement reaches its timeout in the simulation too.
  same_time_count_ = now == std::exchange(last_check_time_, now) ? same_time_count_ + 1 : 0;
  if (same_time_count_ >= kChecksPerVirtualTimeSlice) {
    RunSuspending([] { SleepFor(kTimeSlice); });
    StartTimeSlice();
  } else if (now - *slice_start_ >= kTimeSlice) {
    RunSuspending(YieldFiber);
    StartTimeSlice();
  }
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
