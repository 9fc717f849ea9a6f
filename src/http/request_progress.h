#pragma once

#include <functional>

#include "base/time.h"

namespace wakedb {

// The state of a request in flight, for other fibers of the sender's worker.
struct RequestProgress {
  bool is_waiting_for_connection = false;
  // The total duration of the waits that have ended.
  Duration connection_wait{};
  // Whether each part of the request's body that is sent postpones the deadline.
  bool extends_deadline_by_upload = false;
  // The deadline is at least this long after each received part of a response of known size.
  Duration download_stall_timeout{};
  // When the latest part of a response body of known size was received.
  TimePoint last_download_time = TimePoint::min();
  // If set, it is called when a successful response of known size starts. If it returns false, the
  // body is received without being stored, and the caller must ignore the response.
  std::function<bool(uint64_t body_bytes)> accept_body;
};

}  // namespace wakedb
