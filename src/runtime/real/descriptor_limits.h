#pragma once

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstddef>

namespace wakedb {

// The shares of the open file limit for the uses that grow under overload. They leave 2% for peers,
// commits and heartbeats.
struct DescriptorLimits {
  size_t client_count;
  // Connections past `client_count` that are being sent a 503.
  size_t refused_client_count;
  size_t store_count;
  // Accepted connections that wait for their worker.
  size_t pending_accept_count;
  // Closed sockets that wait for the end of their input.
  size_t lingering_count;
  // Journals, sort files, temporary tables and spilled write sets.
  size_t temporary_file_count;
  size_t cache_file_count;
};

// Raises the open file limit to its maximum, and grows the kernel's descriptor table to match. Call
// it before any thread starts: later, each doubling of the table blocks a worker for 10 to 30 ms
// (journal/read-stall.md).
inline void ReserveDescriptors() {
  constexpr rlim_t kMaxReservedCount = 1 << 17;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  const int last_descriptor =
      fcntl(STDERR_FILENO, F_DUPFD, std::min(limit.rlim_cur, kMaxReservedCount) - 1);
  if (last_descriptor >= 0) close(last_descriptor);
}

inline DescriptorLimits ReadDescriptorLimits() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return {.client_count = limit.rlim_cur / 3 * 2,
          .refused_client_count = limit.rlim_cur / 32,
          .store_count = limit.rlim_cur / 5,
          .pending_accept_count = limit.rlim_cur / 64 + 1,
          .lingering_count = limit.rlim_cur / 32,
          .temporary_file_count = limit.rlim_cur / 64,
          .cache_file_count = limit.rlim_cur / 64};
}

}  // namespace wakedb
