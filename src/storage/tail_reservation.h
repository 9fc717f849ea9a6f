#pragma once

#include "storage/page_store.h"
#include "storage/transfer_limits.h"

namespace wakedb {

// The memory of one log tail. It covers the records after the current base, and not those that only
// an older snapshot keeps: a writer holds such a snapshot while it waits for the flush that makes
// room for its commit. Not thread-safe.
class TailReservation {
 public:
  // A tail below `exempt_bytes` reserves nothing, and touches no shared state.
  TailReservation(TransferLimits& limits, size_t exempt_bytes)
      : limits_(limits), exempt_bytes_(exempt_bytes) {}

  // As PageStore::TryReserveTail(), for a tail that now has `tail_bytes`.
  bool TryReserveBytes(size_t tail_bytes, size_t added_bytes, TailAdmission admission) {
    MemoryPool& pool =
        admission == TailAdmission::kReplica ? limits_.replica_tails : limits_.primary_tails;
    // No flush could make room for the first commit, and its request has been admitted.
    const bool is_required = admission == TailAdmission::kRequired ||
                             (admission == TailAdmission::kCommit && tail_bytes == 0);
    const bool is_reserved =
        pool.TryGrowTo(reservation_, GetNeededBytes(tail_bytes + added_bytes), is_required);
    pending_bytes_ = is_reserved ? added_bytes : 0;
    return is_reserved;
  }

  void RecordAppend(size_t size_bytes) { pending_bytes_ -= std::min(pending_bytes_, size_bytes); }
  void ShrinkToTail(size_t tail_bytes) {
    reservation_.ShrinkTo(GetNeededBytes(tail_bytes + pending_bytes_));
  }

 private:
  // Steps keep most commits away from the pool's lock.
  size_t GetNeededBytes(size_t size_bytes) const {
    const size_t step_bytes = std::max<size_t>(1, exempt_bytes_ / 16);
    return size_bytes < exempt_bytes_ ? 0 : (size_bytes + step_bytes - 1) / step_bytes * step_bytes;
  }

  TransferLimits& limits_;
  const size_t exempt_bytes_;
  // Reserved for records that are not appended yet.
  size_t pending_bytes_ = 0;
  PoolReservation reservation_;
};

}  // namespace wakedb
