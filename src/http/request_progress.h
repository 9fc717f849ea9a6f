#pragma once

#include "base/time.h"

namespace wakedb {

// The state of a request in flight, for other fibers of the sender's worker.
struct RequestProgress {
  bool is_waiting_for_connection = false;
  // The total duration of the waits that have ended.
  Duration connection_wait{};
};

}  // namespace wakedb
