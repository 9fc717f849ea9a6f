#pragma once

#include <compare>
#include <cstdint>

#include "base/time.h"

namespace wakedb {

// An object's LastModified, on the store's clock. Stores round it in either direction: Amazon S3 up
// to a second, others down to a second or a millisecond. So it only bounds the time of the write.
class StoreTimestamp {
 public:
  StoreTimestamp() = default;
  explicit StoreTimestamp(WallTime reported_time) : reported_time_(reported_time) {}

  WallTime GetEarliestTime() const { return reported_time_ - GetMaxError(); }
  WallTime GetLatestTime() const { return reported_time_ + GetMaxError(); }
  // Only for a store that reports it.
  WallTime GetReportedTime() const { return reported_time_; }

  // A lower bound of the time from the write of `earlier` to this one.
  WallTime::duration GetMinTimeSince(StoreTimestamp earlier) const {
    return GetEarliestTime() - earlier.GetLatestTime();
  }

  auto operator<=>(const StoreTimestamp&) const = default;

 private:
  // The coarsest decimal unit, from 1 s to 1 ms, to which the value can have been rounded.
  WallTime::duration GetMaxError() const {
    WallTime::duration unit = 1s;
    while (unit > 1ms && reported_time_.time_since_epoch() % unit != 0s) unit /= 10;
    return unit;
  }

  WallTime reported_time_;
};

// How the memory store and the local store report LastModified. kDown and kUp give whole seconds.
enum class TimestampRounding : uint8_t { kNone, kDown, kUp };

inline WallTime RoundTimestamp(WallTime time, TimestampRounding rounding) {
  if (rounding == TimestampRounding::kDown) return std::chrono::floor<std::chrono::seconds>(time);
  if (rounding == TimestampRounding::kUp) return std::chrono::ceil<std::chrono::seconds>(time);
  return time;
}

}  // namespace wakedb
