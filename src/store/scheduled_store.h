#pragma once

#include <memory>

#include "store/object_store.h"

namespace wakedb {

struct StoreSchedulerOptions {
  size_t max_concurrency = 2048;
  size_t max_queue_length = 16384;
  bool hedge_requests = true;
};

// Wraps `backend`, which makes one attempt per call, with priorities, fairness between tenants,
// adaptive concurrency, hedging, and jittered retries of identical bytes until the deadline.
//
// If one attempt of a conditional PUT is refused while another has an unknown outcome, the object
// is read back: identical bytes mean done, and anything else is kOutcomeUnknown. The bytes of a
// conditional PUT must therefore be unique to their writer wherever authorship matters.
std::shared_ptr<ObjectStore> CreateScheduledStore(std::shared_ptr<ObjectStore> backend,
                                                  const StoreSchedulerOptions& options = {});

}  // namespace wakedb
