#pragma once

#include <atomic>

#include "database/common/hint_cache.h"
#include "runtime/runtime.h"

namespace wakedb {

// Slows down the queries for databases that do not exist. Only a lookup that starts after a query
// can prove that, so no result is cached. Instead, beyond a rate of misses per node, the queries
// for a missing name wait and share its next lookup. Thread-safe.
class MissingNameLimiter {
 public:
  static constexpr Duration kMaxDelay = 1s;

  // Returns the earliest time for the next lookup of `name`, if the last one found no database.
  std::optional<TimePoint> FindLookupTime(const std::string& name) {
    const std::optional<TimePoint> lookup_time = lookup_times_.FindHint(name);
    return lookup_time > GetTime() - kBurstDuration ? lookup_time : std::nullopt;
  }

  // Returns the new result of FindLookupTime().
  TimePoint RecordMiss(const std::string& name) {
    const TimePoint now = GetTime();
    // Concurrent calls may lose a charge.
    const TimePoint refill_time =
        std::clamp(refill_time_.load() + kMissInterval, now - kBurstDuration, now + kMaxDelay);
    refill_time_ = refill_time;
    // Other queries already wait for it.
    if (const auto planned_time = lookup_times_.FindHint(name); planned_time > now)
      return *planned_time;
    const TimePoint lookup_time = std::max(refill_time, now);
    lookup_times_.StoreHint(name, lookup_time);
    return lookup_time;
  }

  void RecordHit(const std::string& name) { lookup_times_.EraseHint(name); }

 private:
  static constexpr Duration kMissInterval = 10ms;
  static constexpr Duration kBurstDuration = 5s;

  HintCache<TimePoint> lookup_times_;
  // The misses have used up their rate until then.
  std::atomic<TimePoint> refill_time_ = TimePoint::min();
};

}  // namespace wakedb
