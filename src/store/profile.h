#pragma once

// A statistical model of an object store's latency, faults and rate limits, shared by the memory
// store and the local store server.

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <string_view>

#include "store/object_store.h"

namespace wakedb {

enum class StoreFault : uint8_t {
  kNone,
  kInternalError,  // 500; no effect.
  kSlowDown,       // 503, at random or from the rate limit; no effect.
  kConflict,       // PUT only: 409; no effect.
  kReplyLost,      // Writes only: it takes effect, then the connection is reset.
  kLateWrite,      // Writes only: the connection is reset, and it takes effect afterwards.
  kTruncatedBody,  // Reads only: the connection is reset within the body.
};

// How the store treats one request.
struct RequestBehavior {
  // Includes any stall.
  Duration first_byte_delay{};
  StoreFault fault = StoreFault::kNone;
  // For kLateWrite: the time from the reset to the write.
  Duration late_write_delay{};
};

// How the store treats HTTPS connections.
struct ConnectionBehavior {
  size_t max_request_count = 100;
  Duration idle_timeout = 5s;
  Duration handshake_delay = 10ms;
  // Amazon does not document session resumption for S3 (journal/s3-profile.md).
  bool allows_resumption = false;
};

// Identifies the requests that repeat one another. `sender` and `range` may have any encoding.
uint64_t ComputeRequestIdentity(std::string_view sender, StoreOperation operation,
                                std::string_view key, std::string_view range);

// Thread-safe. It does not use the runtime.
class StoreProfile {
 public:
  struct Parameters;

  // docs/local-cluster.md describes the profiles.
  static std::string FormatNames();
  static Result<std::shared_ptr<StoreProfile>> CreateFromName(std::string_view name);

  explicit StoreProfile(const Parameters& parameters) : parameters_(parameters) {}

  // Counts a request that arrives at `now` against the rate limit of the partition of `key`, which
  // excludes the bucket name. HEAD counts as kGet. `seed` is a fresh random value. Without an
  // `identity`, the latency is independent of all other requests.
  RequestBehavior SampleRequest(StoreOperation operation, std::string_view key, TimePoint now,
                                uint64_t seed, std::optional<uint64_t> identity = {});

  // Returns the time that a GET or PUT body takes, in addition to `first_byte_delay`.
  Duration GetTransferTime(StoreOperation operation, uint64_t size_bytes) const;

  // Absent for a profile that is served over plain HTTP.
  const std::optional<ConnectionBehavior>& GetConnectionBehavior() const;

 private:
  struct FirstRequest {
    TimePoint expiry_time;
    uint64_t seed = 0;
  };
  // By identity, in two generations, so that expired entries are dropped without a scan.
  struct alignas(64) RecentRequests {
    std::mutex mutex;
    absl::flat_hash_map<uint64_t, FirstRequest> current, previous;
    TimePoint rotation_time;
  };

  // Returns the seed of the first request with `identity` within the correlation window.
  uint64_t FindSharedSeed(uint64_t identity, TimePoint now, uint64_t seed);
  bool ConsumeRateLimit(StoreOperation operation, std::string_view key, TimePoint now);

  const Parameters& parameters_;
  // By partition, for reads and writes: the time at which the token bucket is full again.
  std::array<std::array<std::atomic<TimePoint>, 2>, 16> refill_times_{};
  std::array<RecentRequests, 32> recent_requests_;
};

}  // namespace wakedb
