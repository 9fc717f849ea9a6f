#pragma once

// A statistical model of an object store's latency, faults and rate limits, shared by the memory
// store and the local store server.

#include <array>
#include <atomic>
#include <memory>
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

// Thread-safe and lock-free. It does not use the runtime.
class StoreProfile {
 public:
  struct Parameters;

  // `name` is local, standard, throttled, express or faulty.
  static Result<std::shared_ptr<StoreProfile>> CreateFromName(std::string_view name);

  explicit StoreProfile(const Parameters& parameters) : parameters_(parameters) {}

  // Counts a request that arrives at `now` against the rate limit of the partition of `key`, which
  // excludes the bucket name. HEAD counts as kGet. `seed` is a fresh random value.
  RequestBehavior SampleRequest(StoreOperation operation, std::string_view key, TimePoint now,
                                uint64_t seed);

  // Returns the time that a GET or PUT body takes, in addition to `first_byte_delay`.
  Duration GetTransferTime(StoreOperation operation, uint64_t size_bytes) const;

 private:
  bool ConsumeRateLimit(StoreOperation operation, std::string_view key, TimePoint now);

  const Parameters& parameters_;
  // By partition, for reads and writes: the time at which the token bucket is full again.
  std::array<std::array<std::atomic<TimePoint>, 2>, 16> refill_times_{};
};

}  // namespace wakedb
