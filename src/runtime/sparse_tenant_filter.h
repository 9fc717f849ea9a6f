#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "base/time.h"
#include "runtime/work_tag.h"

namespace wakedb {

// Finds the requests of tenants with a low request rate, such as the page load of a waking
// application (journal/sparse-tenants.md). One filter serves all workers, so a tenant gains nothing
// from more connections. It is a count-min sketch of leaky buckets, whose collisions can only make
// a sparse tenant seem busy. Thread-safe.
class SparseTenantFilter {
 public:
  static constexpr int kBurstRequestCount = 32;
  static constexpr Duration kRefillInterval = 250ms;

  // Returns whether the request is within the tenant's burst. Other requests count too, so a tenant
  // that sends more than one per kRefillInterval does not become sparse again.
  bool RecordRequest(TenantId tenant, TimePoint now) {
    const uint64_t hash = std::to_underlying(tenant);
    std::atomic<TimePoint>& first = empty_times_[hash % kBucketCount];
    std::atomic<TimePoint>& second = empty_times_[(hash >> 32 ^ hash * 3) % kBucketCount];
    const TimePoint empty_time = std::max(now, std::min(first.load(), second.load()));
    // A full bucket is only read, so a hot tenant's cache lines are written 4 times a second.
    if (empty_time - now < kCapacity) {
      for (std::atomic<TimePoint>* bucket : {&first, &second})
        bucket->store(std::max(bucket->load(), empty_time + kRefillInterval));
    }
    return empty_time - now < kBurstRequestCount * kRefillInterval;
  }

 private:
  static constexpr size_t kBucketCount = 1 << 16;
  // A tenant that has filled its bucket is sparse again after a pause of about 2 s.
  static constexpr Duration kCapacity = kBurstRequestCount * kRefillInterval + 2s;

  // When each bucket will be empty. A lost concurrent update only omits a request.
  std::array<std::atomic<TimePoint>, kBucketCount> empty_times_{};
};

}  // namespace wakedb
