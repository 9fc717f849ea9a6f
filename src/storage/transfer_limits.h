#pragma once

#include "base/bytes.h"
#include "runtime/memory_pool.h"
#include "store/object_store.h"

namespace wakedb {

// Transfers move pages in batches of this size.
inline constexpr size_t kPageBatchBytes = 4 * kMiB;

// Returns the size of a new layer, which is also how far a transfer reads ahead. A
// `memory_limit_bytes` of 0 is unlimited.
size_t ComputeTransferBufferBytes(size_t memory_limit_bytes);
// The same for the limit of this process.
size_t GetTransferBufferBytes();

using TransferPermit = PoolReservation;

// The pools of a node's log tails and transfers (docs/limits.md). Each kind has its own, so a slow
// client cannot delay a flush. A holder waits only for pools that are listed after its own.
struct TransferLimits {
  using enum MemoryBudget::Threshold;
  using enum MemoryPoolPolicy::Kind;

  MemoryPool imports{{.max_count = 4}};
  MemoryPool exports{{.max_count = 4}};
  // These two hold the log records of a history entry.
  MemoryPool forks{{.max_count = 4}};
  MemoryPool restores{{.max_count = 4}};
  MemoryPool tree_packs{{.max_count = 4}};
  MemoryPool working_set_packs{
      {.share_divisor = 128, .share_threshold = kAnyUsage, .displaces_cache = false}};
  // The log records that replicas read from the store.
  MemoryPool replica_reads{{.share_divisor = 32, .displaces_cache = false}};
  // The same for takeovers, until they have stored them. An outage of another region's bucket must
  // not delay the local ones. On a slow link, the count makes them finish in sequence.
  MemoryPool local_takeovers{{.share_divisor = 128, .share_threshold = kAnyUsage, .max_count = 32}};
  MemoryPool remote_takeovers{{.share_threshold = kAnyUsage, .max_count = 8}};

  MemoryPool primary_tails{{.kind = kRecords, .share_divisor = 8, .displaces_cache = false}};
  MemoryPool replica_tails{{.kind = kRecords, .share_divisor = 16, .displaces_cache = false}};
  // Tails below `min_reserved_tail_bytes`, so that large ones take no share from them.
  MemoryPool small_tails{{.kind = kRecords,
                          .share_divisor = 16,
                          .share_threshold = kAnyUsage,
                          .displaces_cache = false}};

  // These free the memory of a write set or a log tail, so one of each runs at any usage.
  MemoryPool bulk_commits{{.share_threshold = kAnyUsage, .max_count = 4}};
  MemoryPool flushes{{.share_threshold = kAnyUsage, .max_count = 8}};
  MemoryPool small_flushes{{.share_divisor = 32,
                            .share_threshold = kAnyUsage,
                            .excess_threshold = kWake,
                            .displaces_cache = false}};
  // A database whose last upload failed does not delay the first attempts of others.
  MemoryPool retried_flushes{{.share_divisor = 64,
                              .share_threshold = kAnyUsage,
                              .excess_threshold = kReclaim,
                              .displaces_cache = false}};

  MemoryPool compactions{{.max_count = 2}};
  MemoryPool small_compactions{
      {.share_divisor = 128, .share_threshold = kAnyUsage, .displaces_cache = false}};
  MemoryPool retried_compactions{{.excess_threshold = kReclaim, .max_count = 2}};
  // Finished layers whose PUT runs while their writer builds the next one.
  MemoryPool background_uploads{
      {.share_threshold = kOptionalTransfer, .max_count = 16, .displaces_cache = false}};
  // Without a bound, a busy node would start every working set pack and finish none.
  Semaphore pack_encodings{16};
};

// Returns the size of the buffers that move `size_bytes` of pages in batches.
size_t EstimateStreamBufferBytes(uint64_t size_bytes);
// The same for data that is in memory as a whole: its source, its compressed form, and the object.
inline size_t EstimateCopyBufferBytes(uint64_t size_bytes) { return 3 * size_bytes; }

// Like MemoryPool::ReserveBytes(), but fails with kOverloaded at `deadline`.
Result<TransferPermit> ReserveTransferBuffers(MemoryPool& pool, size_t buffer_bytes,
                                              TimePoint deadline, uint32_t failure_count = 0);
// Reserves the buffers for `size_bytes` of pages. Less than one batch gets an empty permit.
Result<TransferPermit> AcquireTransferPermit(MemoryPool& pool, uint64_t size_bytes,
                                             TimePoint deadline);

// Returns the context of one PUT or GET of a transfer. It fails early if the store makes no
// progress.
inline StoreContext MakeUploadContext(StoreContext transfer_context) {
  constexpr Duration kRetryTimeout = 120s;
  transfer_context.upload_deadline = transfer_context.deadline;
  transfer_context.deadline = std::min(transfer_context.deadline, GetTime() + kRetryTimeout);
  return transfer_context;
}

}  // namespace wakedb
