#pragma once

#include <functional>

#include "base/time.h"

namespace wakedb {

// The state of a request in flight, for other fibers of the sender's worker.
struct RequestProgress {
  bool is_waiting_for_connection = false;
  // The request has failed without getting a connection.
  bool is_unsent = false;
  // The wait for a connection ends then, also if the request's deadline is later.
  TimePoint send_deadline = kNoDeadline;
  // The total duration of the waits that have ended.
  Duration connection_wait{};
  // How long the start and the end of the response waited in the kernel for this node. They are
  // lower bounds, and zero for a fast response.
  Duration head_read_delay{};
  Duration read_delay{};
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
