#pragma once

#include <memory>
#include <vector>

#include "store/object_store.h"

namespace wakedb {

struct StoreSchedulerOptions {
  // For error messages.
  std::string bucket_name;
  // The bucket is another region's. Prefetches and optional reads then yield to that region's own
  // requests while it is slow.
  bool is_remote = false;
  // Attempts in flight, for reads and for writes. kCommit has an allowance of this size to itself.
  size_t max_concurrency = 2048;
  // Limits the congestion window of reads, whose bodies take memory.
  size_t max_read_window_bytes = SIZE_MAX;
  // Of each priority's queue in the bucket and in each throttled partition, for reads and for
  // writes.
  size_t max_queue_length = 16384;
  bool hedge_requests = true;
  // Ascending. A request sends one more attempt each time its age passes one of these quantiles of
  // recent latency; 0 means immediately. A hedge at quantile q adds at most 1 - q attempts per
  // request, apart from CountImmediateHedges(). The default gives the lowest wake latency, and
  // falls back to {0.9} under congestion or throttling. journal/hedging.md compares latency and
  // cost.
  std::vector<double> get_hedge_quantiles = {0, 0.5};
  // Replaces them for steady-state and bulk reads (StoreContext): 1.1 attempts per GET.
  std::vector<double> steady_get_hedge_quantiles = {0.9, 0.99};
  // Otherwise a GET of 256 KiB or more, such as a wake pack, is hedged only from quantile 0.75 on,
  // which saves bytes and slows wakes (journal/hedging.md).
  bool hedge_large_gets_early = true;
  // When a GET returns at least this many bytes, its other attempts are cancelled. Each costs a new
  // connection in place of its body (journal/hedging.md).
  size_t min_cancelled_get_bytes = 128 * kKiB;
  std::vector<double> put_hedge_quantiles = {0.9};
};

// Wraps `backend`, which makes one attempt per call, with priorities, fairness between tenants,
// adaptive concurrency, congestion control, load shedding, hedging, and jittered retries of
// identical bytes until the deadline.
//
// If one attempt of a conditional PUT is refused while another has an unknown outcome, the object
// is read back: identical bytes mean done, and anything else is kOutcomeUnknown. The bytes of a
// conditional PUT must therefore be unique to their writer wherever authorship matters.
//
// A write fails with kOutcomeUnknown if any of its attempts is undecided. Even after a write is
// done, an abandoned attempt can reach the store: an unconditional one then repeats the write, and
// a create-only one recreates the object if it was deleted in between.
//
// Only GETs and conditional PUTs of priority kCommit, kQuery or kPrefetch are hedged. An overloaded
// partition refuses the kQuery requests of tenants that have not used it recently.
std::shared_ptr<ObjectStore> CreateScheduledStore(std::shared_ptr<ObjectStore> backend,
                                                  const StoreSchedulerOptions& options = {});

}  // namespace wakedb
