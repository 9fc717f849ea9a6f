#pragma once

#include "storage/page_store.h"
#include "storage/transfer_limits.h"

namespace wakedb {

// The memory of one log tail. It covers the records after the current base, and not those that only
// an older snapshot keeps: a writer holds such a snapshot while it waits for the flush that makes
// room for its commit. Not thread-safe.
class TailReservation {
 public:
  // A tail below `small_bytes` is reserved in the pool of small tails. Below a sixteenth of that it
  // reserves nothing, and touches no shared state.
  TailReservation(TransferLimits& limits, size_t small_bytes)
      : limits_(limits), small_bytes_(small_bytes) {}

  // As PageStore::TryReserveTail(), for a tail that now has `tail_bytes`.
  bool TryReserveBytes(size_t tail_bytes, size_t added_bytes, TailAdmission admission) {
    MemoryPool& pool =
        admission == TailAdmission::kReplica ? limits_.replica_tails : limits_.primary_tails;
    // No flush could make room for the first commit, and its request has been admitted.
    const bool is_required = admission == TailAdmission::kRequired ||
                             (admission == TailAdmission::kCommit && tail_bytes == 0);
    const size_t size_bytes = tail_bytes + added_bytes;
    const bool is_small = size_bytes < small_bytes_;
    const bool is_reserved =
        is_small ? limits_.small_tails.TryGrowTo(small_reservation_, GetNeededBytes(size_bytes),
                                                 is_required)
                 : pool.TryGrowTo(reservation_, GetNeededBytes(size_bytes), is_required);
    if (is_reserved && !is_small) small_reservation_.ShrinkTo(0);
    pending_bytes_ = is_reserved ? added_bytes : 0;
    return is_reserved;
  }

  void RecordAppend(size_t size_bytes) { pending_bytes_ -= std::min(pending_bytes_, size_bytes); }
  void ShrinkToTail(size_t tail_bytes) {
    const size_t size_bytes = tail_bytes + pending_bytes_;
    // The rest of a large tail keeps its reservation until the small pool has one for it.
    const bool has_moved =
        size_bytes < small_bytes_ &&
        limits_.small_tails.TryGrowTo(small_reservation_, GetNeededBytes(size_bytes),
                                      /*is_required=*/true);
    reservation_.ShrinkTo(has_moved ? 0 : GetNeededBytes(size_bytes));
    small_reservation_.ShrinkTo(GetNeededBytes(size_bytes));
  }

 private:
  // Steps keep most commits away from the pool's lock.
  size_t GetNeededBytes(size_t size_bytes) const {
    const size_t step_bytes = std::max<size_t>(1, small_bytes_ / 16);
    return size_bytes < step_bytes ? 0 : (size_bytes + step_bytes - 1) / step_bytes * step_bytes;
  }

  TransferLimits& limits_;
  const size_t small_bytes_;
  // Reserved for records that are not appended yet.
  size_t pending_bytes_ = 0;
  PoolReservation reservation_;
  PoolReservation small_reservation_;
};

}  // namespace wakedb
