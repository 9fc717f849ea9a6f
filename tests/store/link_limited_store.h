#pragma once

#include <memory>

#include "store/object_store.h"

namespace wakedb {

struct LinkOptions {
  double bytes_per_second = 200e6;
  // Whether responses share the link packet by packet, like TCP flows through a short queue.
  // Otherwise each waits for all earlier ones, as in a long queue.
  bool is_fair = false;
  // Whether RequestProgress::accept_body is called after the wait for the link, and not before it.
  bool reports_body_start = false;
  // Whether the link carries the requests instead of the responses.
  bool is_uplink = false;
  // Whether StoreContext::stop_token ends a transfer, like the reset of its connection.
  bool obeys_stop_token = false;
};

// Sends the responses to GETs and PUTs through a link of limited bandwidth. A FIFO link also
// carries the responses whose attempts have timed out. Each GET timeout adds to `timeout_count`.
// For a simulation with one worker.
std::shared_ptr<ObjectStore> CreateLinkLimitedStore(std::shared_ptr<ObjectStore> backend,
                                                    const LinkOptions& options,
                                                    size_t& timeout_count);

}  // namespace wakedb
