#include "database/clock_monitor.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"

namespace wakedb {
namespace {

constexpr Duration kCheckInterval = 250ms;
constexpr Duration kReadInterval = 1min;
// While the clock is ahead. A correction of the node's own clock needs no reading.
constexpr Duration kShortReadInterval = 5s;

}  // namespace

void RunClockMonitor(const NodeContext& node, PrimaryManager& primaries) {
  auto& gauge = RegisterGauge("wakedb_clock_ahead", "1 while the clock exceeds max_clock_lead.");
  bool is_ahead = false;
  for (TimePoint read_time = GetTime();; SleepFor(kCheckInterval)) {
    // After a pause that the monotonic clock has missed, only the earlier readings are behind.
    const bool needs_confirmation = !is_ahead && !node.clock.CheckLead();
    if (needs_confirmation ||
        GetTime() - read_time >= (is_ahead ? kShortReadInterval : kReadInterval)) {
      read_time = GetTime();
      // After a failure, the monotonic clock advances the previous reading.
      std::ignore = node.clock.SynchronizeWithStore({read_time + node.options.request_timeout});
    }
    const Status status = node.clock.CheckLead();
    if (std::exchange(is_ahead, !status) != !status) {
      gauge.Set(is_ahead ? 1 : 0);
      node.membership.SetClockAhead(is_ahead);
      if (is_ahead) {
        spdlog::error("clock_ahead error={:?}", status.error().message);
      } else {
        spdlog::info("clock_recovered node={}", node.GetLocalNode().id);
      }
    }
    // Repeated, because a wake may have passed its check just before the clock was set.
    if (is_ahead) primaries.DrainPrimaries(GetTime() + kShortReadInterval);
  }
}

}  // namespace wakedb
