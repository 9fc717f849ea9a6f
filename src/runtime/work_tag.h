#pragma once

#include <cstdint>
#include <string_view>
#include <utility>

#include "base/checksum.h"
#include "base/time.h"

namespace wakedb {

// A worker divides its time between these classes by weight (runtime/run_queue.cc). What a request
// causes, such as the fetch of a missing page, stays in the class of that request.
enum class WorkClass : uint8_t {
  kNode,        // Connections, timers and other work for no particular request.
  kCommit,      // Requests that may write, and those of open transactions.
  kRead,        // Stateless reads of awake databases.
  kWake,        // Wakes and takeovers, with their first queries.
  kBackground,  // Long programs, flushes, compactions, sleeps and bulk transfers.
  kIdle,        // Optional computation, which gets almost no time while other work is ready.
};
inline constexpr size_t kWorkClassCount = 6;

// Identifies the database that work and resources are charged to.
enum class TenantId : uint64_t { kNone = 0 };

inline TenantId MakeTenantId(std::string_view database_name) {
  return TenantId{ComputeChecksum(database_name)};
}

struct WorkTag {
  WorkClass work_class = WorkClass::kNode;
  TenantId tenant = TenantId::kNone;
};

// A request that waits in a worker's RunQueue until it may start.
struct AdmissionRequest {
  WorkTag tag;
  TimePoint deadline;
  // Wakes start in the order of this time. It precedes the arrival of a retry.
  TimePoint first_arrival_time{};
};

// The tag of the running fiber. A runtime saves and restores it at each switch.
inline thread_local constinit WorkTag current_work_tag;

// Sets the tag of the current fiber, from its next time slice, and of the fibers that it spawns.
class WorkScope {
 public:
  explicit WorkScope(WorkTag tag) : previous_tag_(std::exchange(current_work_tag, tag)) {}
  explicit WorkScope(WorkClass work_class) : WorkScope({work_class, current_work_tag.tenant}) {}
  WorkScope(const WorkScope&) = delete;
  ~WorkScope() { current_work_tag = previous_tag_; }

 private:
  const WorkTag previous_tag_;
};

}  // namespace wakedb
