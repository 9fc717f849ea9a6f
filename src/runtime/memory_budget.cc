#include "runtime/memory_budget.h"

#include "base/metrics.h"
#include "runtime/runtime.h"

namespace wakedb {

Status MemoryBudget::RecordRefusal(Threshold threshold) {
  has_refused_ = true;
  const char* const work = threshold == kQuery  ? "query"
                           : threshold == kWake ? "wake"
                                                : "allocation";
  RegisterCounter("wakedb_memory_refusals_total", "Work refused near memory_limit.",
                  {{"work", work}})
      .Increment();
  return MakeError(ErrorCode::kOverloaded,
                   "{} refused: the node's memory use would exceed {}% of memory_limit, {} bytes",
                   work, int{threshold}, limit_bytes_.load());
}

Status MemoryReservation::ReserveBytes(size_t size_bytes) {
  constexpr size_t kStepBytes = 256 * kKiB;
  budget_ = &GetRuntime().GetMemoryBudget();
  const size_t added_bytes = size_bytes - kExemptBytes - reserved_bytes_ + kStepBytes;
  // Adding before the check keeps two workers from taking the same free bytes. The first check
  // keeps a refused size from raising the usage that other work sees.
  RETURN_IF_ERROR(budget_->CheckUsage(MemoryBudget::kLargeRequest, added_bytes));
  budget_->reserved_bytes_ += added_bytes;
  if (Status status = budget_->CheckUsage(MemoryBudget::kLargeRequest); !status) {
    budget_->reserved_bytes_ -= added_bytes;
    return status;
  }
  reserved_bytes_ += added_bytes;
  return {};
}

}  // namespace wakedb
