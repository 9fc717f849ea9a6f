#include "storage/transfer_limits.h"

#include <algorithm>
#include <bit>

#include "runtime/refusal.h"

namespace wakedb {
namespace {

constexpr size_t kMaxBufferBytes = 64 * kMiB;
constexpr size_t kMemoryLimitDivisor = 64;
// A transfer holds two chunks of its source, and the frames and the encoding of one layer.
constexpr size_t kBuffersPerTransfer = 4;
constexpr size_t kBatchesPerTransfer = 3;

}  // namespace

size_t ComputeTransferBufferBytes(size_t memory_limit_bytes) {
  if (memory_limit_bytes == 0) return kMaxBufferBytes;
  return std::clamp(std::bit_floor(memory_limit_bytes / kMemoryLimitDivisor), kPageBatchBytes,
                    kMaxBufferBytes);
}

size_t GetTransferBufferBytes() {
  return ComputeTransferBufferBytes(GetRuntime().GetMemoryBudget().GetLimitBytes());
}

size_t EstimateStreamBufferBytes(uint64_t size_bytes) {
  return kBuffersPerTransfer * std::min<uint64_t>(size_bytes, GetTransferBufferBytes()) +
         kBatchesPerTransfer * kPageBatchBytes;
}

Result<TransferPermit> ReserveTransferBuffers(MemoryPool& pool, size_t buffer_bytes,
                                              TimePoint deadline, uint32_t failure_count) {
  static RefusalReporter reporter("transfers");
  if (TransferPermit permit = pool.ReserveBytes(buffer_bytes, deadline, failure_count))
    return permit;
  return reporter.RefuseRequest(
      /*database_name=*/{},
      "the node is at its limit of concurrent large transfers, or has no memory for another");
}

Result<TransferPermit> AcquireTransferPermit(MemoryPool& pool, uint64_t size_bytes,
                                             TimePoint deadline) {
  if (size_bytes < kPageBatchBytes) return TransferPermit();
  return ReserveTransferBuffers(pool, EstimateStreamBufferBytes(size_bytes), deadline);
}

}  // namespace wakedb
