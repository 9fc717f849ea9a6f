#pragma once

#include <list>
#include <memory>

#include "base/bytes.h"
#include "runtime/sync.h"
#include "store/object_store.h"

namespace wakedb {

// Transfers move pages in batches of this size.
inline constexpr size_t kPageBatchBytes = 4 * kMiB;

// Returns the size of a new layer, which is also how far a transfer reads ahead. A
// `memory_limit_bytes` of 0 is unlimited.
size_t ComputeTransferBufferBytes(size_t memory_limit_bytes);
// The same for the limit of this process.
size_t GetTransferBufferBytes();

class TransferLimiter;

struct PermitReleaser {
  void operator()(TransferLimiter* limiter) const;
  size_t memory_bytes = 0;
};
using TransferPermit = std::unique_ptr<TransferLimiter, PermitReleaser>;

// Admits the transfers of one kind while their number is below a maximum and the memory budget has
// room for their buffers (journal/bugs/known-05-transfer-buffers.md). Thread-safe.
class TransferLimiter {
 public:
  // `first_priority` applies while no other transfer of this kind runs.
  explicit TransferLimiter(size_t max_count,
                           TransferPriority first_priority = TransferPriority::kNormal)
      : semaphore_(max_count), first_priority_(first_priority) {}

  // Returns null if `deadline` passes first.
  TransferPermit AcquirePermit(size_t memory_bytes, TimePoint deadline);

 private:
  friend PermitReleaser;

  bool TryStartTransfer(size_t memory_bytes);

  Semaphore semaphore_;
  const TransferPriority first_priority_;
  std::mutex mutex_;
  size_t running_count_ = 0;
};

// Admits transfers of less than one batch in arrival order, since hundreds of databases can start
// one at the same time. Under memory pressure, their buffers take at most the memory limit divided
// by `limit_divisor`, but one transfer always runs. While the node has memory for a wake, stalled
// transfers do not count towards that share. Under memory pressure, that applies to only two shares
// of those that no later transfer has overtaken. Thread-safe.
class SmallTransferLimiter {
 public:
  struct Transfer {
    size_t memory_bytes;
    TimePoint start_time;
  };
  struct Releaser {
    void operator()(SmallTransferLimiter* limiter) const;
    std::list<Transfer>::iterator transfer;
  };
  using Permit = std::unique_ptr<SmallTransferLimiter, Releaser>;

  // `excess_priority` applies to a transfer that exceeds the share.
  explicit SmallTransferLimiter(size_t limit_divisor,
                                TransferPriority excess_priority = TransferPriority::kOptional)
      : limit_divisor_(limit_divisor), excess_priority_(excess_priority) {}

  // Fails with kOverloaded at `deadline`. A `size_bytes` of 0 gets a null permit at once.
  Result<Permit> AcquirePermit(uint64_t size_bytes, TimePoint deadline);

 private:
  // These need `mutex_`.
  bool TryStartTransfer(size_t memory_bytes);
  size_t GetChargedBytes(size_t requested_bytes) const;

  const size_t limit_divisor_;
  const TransferPriority excess_priority_;
  // The oldest waiter holds it.
  Semaphore queue_head_{1};
  std::mutex mutex_;
  ConditionVariable released_;
  std::list<Transfer> running_transfers_;
  // The latest start of a transfer that has ended without stalling.
  TimePoint last_progress_time_ = TimePoint::min();
};

// Limits the transfers that a node runs at once. Each kind has its own permits, so a slow client
// cannot delay a flush.
struct TransferLimits {
  // These two free the memory of a log tail or a write set.
  TransferLimiter flushes{8, TransferPriority::kRequired};
  TransferLimiter bulk_commits{4, TransferPriority::kRequired};
  TransferLimiter compactions{2};
  TransferLimiter imports{4};
  TransferLimiter exports{4};
  // These two hold the log records of a history entry.
  TransferLimiter forks{4};
  TransferLimiter restores{4};
  TransferLimiter tree_packs{4};
  // Finished layers whose PUT runs while their writer builds the next one.
  TransferLimiter background_uploads{16, TransferPriority::kOptional};
  SmallTransferLimiter small_flushes{32, TransferPriority::kReclaiming};
  SmallTransferLimiter small_compactions{128};
  SmallTransferLimiter working_set_packs{128};
  // Without a bound, a busy node would start every working set pack and finish none.
  Semaphore pack_encodings{16};
};

// A transfer smaller than one batch needs no permit, and gets a null one.
Result<TransferPermit> AcquireTransferPermit(TransferLimiter& limiter, uint64_t size_bytes,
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
