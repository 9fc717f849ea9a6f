#pragma once

#include <chrono>

namespace wakedb {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// One process's CLOCK_BOOTTIME. Its values mean nothing to another process.
struct MonotonicClock {
  using duration = Duration;
};
using TimePoint = std::chrono::time_point<MonotonicClock, Duration>;
inline constexpr TimePoint kNoDeadline = TimePoint::max();

// Calendar time. It can jump, so durability, fencing and freshness never depend on it.
using WallTime = std::chrono::sys_time<std::chrono::microseconds>;

constexpr double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr double ToMilliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

}  // namespace wakedb
