#include "storage/transfer_limits.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <bit>

#include "runtime/backoff.h"
#include "runtime/refusal.h"

namespace wakedb {
namespace {

constexpr size_t kMaxBufferBytes = 64 * kMiB;
constexpr size_t kMemoryLimitDivisor = 64;
// A transfer holds two chunks of its source, and the frames and the encoding of one layer.
constexpr size_t kBuffersPerTransfer = 4;
constexpr size_t kBatchesPerTransfer = 3;
// Its source, its compressed form, and the object.
constexpr size_t kCopiesPerSmallTransfer = 3;
constexpr Duration kPollInterval = 20ms;
// A small transfer that runs for longer is stalled: it retries requests to the store.
constexpr Duration kStallTimeout = 2s;
// Under memory pressure, this many shares of stalled transfers imply an outage of the whole store.
constexpr size_t kMaxStalledShareCount = 2;

std::unexpected<Error> RefuseTransfer() {
  static RefusalReporter reporter("transfers");
  return reporter.RefuseRequest(
      /*database_name=*/{},
      "the node is at its limit of concurrent large transfers, or has no memory for another");
}

}  // namespace

size_t ComputeTransferBufferBytes(size_t memory_limit_bytes) {
  if (memory_limit_bytes == 0) return kMaxBufferBytes;
  return std::clamp(std::bit_floor(memory_limit_bytes / kMemoryLimitDivisor), kPageBatchBytes,
                    kMaxBufferBytes);
}

size_t GetTransferBufferBytes() {
  return ComputeTransferBufferBytes(GetRuntime().GetMemoryBudget().GetLimitBytes());
}

void PermitReleaser::operator()(TransferLimiter* limiter) const {
  GetRuntime().GetMemoryBudget().FinishTransfer(memory_bytes);
  const std::lock_guard lock(limiter->mutex_);
  --limiter->running_count_;
  limiter->semaphore_.ReleasePermit();
}

TransferPermit TransferLimiter::AcquirePermit(size_t memory_bytes, TimePoint deadline) {
  if (!semaphore_.AcquirePermit(deadline)) return nullptr;
  for (Backoff backoff(kPollInterval); !TryStartTransfer(memory_bytes);) {
    if (backoff.WaitBeforeRetry(deadline)) continue;
    semaphore_.ReleasePermit();
    return nullptr;
  }
  return {this, PermitReleaser{memory_bytes}};
}

bool TransferLimiter::TryStartTransfer(size_t memory_bytes) {
  const std::lock_guard lock(mutex_);
  const bool is_admitted = GetRuntime().GetMemoryBudget().TryStartTransfer(
      memory_bytes, running_count_ == 0 ? first_priority_
                                        : std::min(first_priority_, TransferPriority::kAdditional));
  running_count_ += is_admitted;
  return is_admitted;
}

Result<TransferPermit> AcquireTransferPermit(TransferLimiter& limiter, uint64_t size_bytes,
                                             TimePoint deadline) {
  if (size_bytes < kPageBatchBytes) return TransferPermit();
  const size_t memory_bytes =
      kBuffersPerTransfer * std::min<uint64_t>(size_bytes, GetTransferBufferBytes()) +
      kBatchesPerTransfer * kPageBatchBytes;
  if (TransferPermit permit = limiter.AcquirePermit(memory_bytes, deadline)) return permit;
  return RefuseTransfer();
}

void SmallTransferLimiter::Releaser::operator()(SmallTransferLimiter* limiter) const {
  GetRuntime().GetMemoryBudget().FinishTransfer(transfer->memory_bytes);
  const std::lock_guard lock(limiter->mutex_);
  if (GetTime() - transfer->start_time < kStallTimeout)
    limiter->last_progress_time_ = std::max(limiter->last_progress_time_, transfer->start_time);
  limiter->running_transfers_.erase(transfer);
  limiter->released_.NotifyAll();
}

Result<SmallTransferLimiter::Permit> SmallTransferLimiter::AcquirePermit(uint64_t size_bytes,
                                                                         TimePoint deadline) {
  if (size_bytes == 0) return Permit();
  const size_t memory_bytes = kCopiesPerSmallTransfer * size_bytes;
  if (!queue_head_.AcquirePermit(deadline)) return RefuseTransfer();
  const absl::Cleanup leave_queue = [&] { queue_head_.ReleasePermit(); };
  std::unique_lock lock(mutex_);
  while (!TryStartTransfer(memory_bytes)) {
    if (GetTime() >= deadline) return RefuseTransfer();
    // The end of the memory pressure sends no notification.
    released_.WaitForNotification(lock, std::min(deadline, GetTime() + kPollInterval));
  }
  return Permit(this, {std::prev(running_transfers_.end())});
}

bool SmallTransferLimiter::TryStartTransfer(size_t memory_bytes) {
  MemoryBudget& budget = GetRuntime().GetMemoryBudget();
  const size_t charged_bytes = GetChargedBytes(memory_bytes);
  const bool is_within_share =
      charged_bytes == 0 || charged_bytes + memory_bytes <= budget.GetLimitBytes() / limit_divisor_;
  const bool is_admitted = budget.TryStartTransfer(
      memory_bytes, is_within_share ? TransferPriority::kRequired : excess_priority_);
  if (is_admitted) running_transfers_.push_back({memory_bytes, GetTime()});
  return is_admitted;
}

size_t SmallTransferLimiter::GetChargedBytes(size_t requested_bytes) const {
  const MemoryBudget& budget = GetRuntime().GetMemoryBudget();
  const bool includes_stalled = budget.IsAbove(MemoryBudget::kWake);
  const bool has_pressure = budget.GetUsedBytes() + requested_bytes >
                            budget.GetThresholdBytes(MemoryBudget::kOptionalTransfer);
  // During an outage of the whole store, further transfers would only take the memory of queries.
  const size_t max_stalled_bytes =
      has_pressure ? kMaxStalledShareCount * (budget.GetLimitBytes() / limit_divisor_) : SIZE_MAX;
  const TimePoint now = GetTime();
  size_t charged_bytes = 0;
  size_t stalled_bytes = 0;
  for (const Transfer& transfer : running_transfers_) {
    if (includes_stalled || now - transfer.start_time < kStallTimeout ||
        stalled_bytes >= max_stalled_bytes) {
      charged_bytes += transfer.memory_bytes;
    } else if (transfer.start_time > last_progress_time_) {
      stalled_bytes += transfer.memory_bytes;
    }
  }
  return charged_bytes;
}

}  // namespace wakedb
