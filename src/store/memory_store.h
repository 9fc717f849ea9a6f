#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "store/object_store.h"
#include "store/profile.h"

namespace wakedb {

struct InterceptedRequest {
  StoreOperation operation = StoreOperation::kGet;
  // The destination of a COPY; the prefix of a LIST.
  std::string key;
  StorePriority priority = StorePriority::kQuery;
  // Null except for a PUT.
  SharedBytes bytes;
  // Absent except for a ranged GET.
  std::optional<ByteRange> range;
};

// Counts include requests that failed.
struct StoreStatistics {
  uint64_t get_count = 0;
  uint64_t put_count = 0;
  uint64_t copy_count = 0;
  uint64_t delete_count = 0;
  uint64_t list_count = 0;
  uint64_t get_bytes = 0;
  uint64_t put_bytes = 0;
};

// A bucket that makes one attempt per call. As on S3, equal bytes have equal ETags.
class MemoryStore : public ObjectStore {
 public:
  // Runs on a fiber of the store's process when a request arrives. It may suspend to hold the
  // request back, and may change the sampled `behavior` to delay or fail it.
  using Interceptor = std::function<void(const InterceptedRequest&, RequestBehavior& behavior)>;

  virtual void SetProfile(std::string_view profile_name) = 0;
  // Applies to later writes. Initially kNone, whatever the profile.
  virtual void SetTimestampRounding(TimestampRounding rounding) = 0;
  // During an outage, each new request fails with kUnavailable after 1 ms and has no effect.
  virtual void SetOutage(bool has_outage) = 0;
  // Replaces the previous interceptor. Null removes it.
  virtual void SetInterceptor(Interceptor interceptor) = 0;
  virtual StoreStatistics GetStatistics() = 0;
};

// Returns an in-memory bucket with the latencies, faults and rate limits of the named profile, for
// tests and the simulation. Call it on a fiber. Requests take effect on fibers of the process that
// created it, so a write can land after its sender was killed or paused.
std::shared_ptr<MemoryStore> CreateMemoryStore(std::string_view profile_name = "local");

}  // namespace wakedb
