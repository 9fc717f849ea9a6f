#pragma once

#include <algorithm>
#include <deque>

#include "log/stream_writer.h"

namespace wakedb {

struct ReceivedProbe {
  Duration echoed_time{};
  RequestTimes times;
};

// The recent probes of one replication channel, which a later store request can prove (F3).
class ProbeHistory {
 public:
  // Apart from the newest, it keeps two probes per `probe_interval` at most.
  explicit ProbeHistory(Duration probe_interval) : probe_interval_(probe_interval) {}

  void AddProbe(const ReceivedProbe& probe) {
    if (probes_.size() >= 2 &&
        GetArrivalTime(probes_.back()) - GetArrivalTime(probes_.end()[-2]) < probe_interval_ / 2) {
      probes_.pop_back();
    }
    probes_.push_back(probe);
    while (GetArrivalTime(probe) - GetArrivalTime(probes_.front()) > kRetention)
      probes_.pop_front();
  }

  // Returns the last one that had arrived by `time`, or null.
  const ReceivedProbe* FindLatestProbe(TimePoint time) const {
    const auto later = std::ranges::upper_bound(probes_, time, {}, GetArrivalTime);
    return later == probes_.begin() ? nullptr : &later[-1];
  }

 private:
  // Exceeds the timeout of a lease's store request.
  static constexpr Duration kRetention = 10s;

  static TimePoint GetArrivalTime(const ReceivedProbe& probe) { return probe.times.arrival_time; }

  const Duration probe_interval_;
  std::deque<ReceivedProbe> probes_;
};

}  // namespace wakedb
