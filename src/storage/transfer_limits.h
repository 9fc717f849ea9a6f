#pragma once

#include <memory>

#include "base/bytes.h"
#include "runtime/refusal.h"
#include "runtime/sync.h"
#include "store/object_store.h"

namespace wakedb {

// Transfers move pages in batches of this size.
inline constexpr size_t kPageBatchBytes = 4 * kMiB;

// Bounds how many transfers of more than one batch a node runs at once. Each buffers at most one
// layer and a fixed number of batches. Each kind has its own permits, so a slow client cannot
// delay a flush.
struct TransferLimits {
  Semaphore flushes{8};
  Semaphore bulk_commits{4};
  Semaphore compactions{2};
  Semaphore imports{4};
  Semaphore exports{4};
  // Forks and restores that hold the log records of a history entry.
  Semaphore history_reads{4};
  Semaphore tree_packs{4};
  // Finished layers whose PUT runs while their writer builds the next one.
  Semaphore background_uploads{16};
};

struct PermitReleaser {
  void operator()(Semaphore* semaphore) const { semaphore->ReleasePermit(); }
};
using TransferPermit = std::unique_ptr<Semaphore, PermitReleaser>;

// A transfer smaller than one batch needs no permit, and gets a null one.
inline Result<TransferPermit> AcquireTransferPermit(Semaphore& semaphore, uint64_t size_bytes,
                                                    TimePoint deadline) {
  if (size_bytes < kPageBatchBytes) return TransferPermit();
  if (semaphore.AcquirePermit(deadline)) return TransferPermit(&semaphore);
  static RefusalReporter reporter("transfers");
  return reporter.RefuseRequest(/*database_name=*/{},
                                "the node is at its limit of concurrent large transfers");
}

// Returns the context of one PUT of a transfer. It fails early if the store makes no progress.
inline StoreContext MakeUploadContext(StoreContext transfer_context) {
  constexpr Duration kRetryTimeout = 120s;
  transfer_context.upload_deadline = transfer_context.deadline;
  transfer_context.deadline = std::min(transfer_context.deadline, GetTime() + kRetryTimeout);
  return transfer_context;
}

}  // namespace wakedb
