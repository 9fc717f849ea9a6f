#include "bench/scenarios/lsn_timeline.h"

#include <algorithm>

namespace wakedb::bench {

void LsnTimeline::RecordLsn(Lsn lsn, TimePoint time) {
  const std::lock_guard lock(mutex_);
  if (lsn > entries_.back().lsn) entries_.push_back({lsn, std::max(time, entries_.back().time)});
}

Lsn LsnTimeline::GetLsnAt(TimePoint time) const {
  const std::lock_guard lock(mutex_);
  return std::prev(std::ranges::upper_bound(entries_, time, {}, &Entry::time))->lsn;
}

std::optional<TimePoint> LsnTimeline::FindFirstTime(Lsn lsn) const {
  const std::lock_guard lock(mutex_);
  const auto entry = std::ranges::lower_bound(entries_, lsn, {}, &Entry::lsn);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->time);
}

Lsn LsnTimeline::GetRequiredLsn(const Freshness& freshness, TimePoint send_time) const {
  return std::max(freshness.min_token.value_or(CommitToken()).lsn,
                  freshness.max_staleness ? GetLsnAt(send_time - *freshness.max_staleness) : Lsn());
}

Status LsnTimeline::CheckRead(const Freshness& freshness, TimePoint send_time, Lsn read_lsn) const {
  const Lsn required_lsn = GetRequiredLsn(freshness, send_time);
  if (read_lsn >= required_lsn) return {};
  return MakeError(ErrorCode::kCorrupt, "stale read at LSN {}, expected at least {}", read_lsn,
                   required_lsn);
}

Histogram LsnTimeline::ComputeLag(const LsnTimeline& replica, TimePoint start_time,
                                  TimePoint end_time) const {
  Histogram lag;
  for (Lsn lsn = GetLsnAt(start_time) + 1; const auto acknowledgement_time = FindFirstTime(lsn);
       ++lsn) {
    const TimePoint visibility_time = replica.FindFirstTime(lsn).value_or(end_time);
    lag.RecordValue(std::max(visibility_time - *acknowledgement_time, Duration::zero()).count());
  }
  return lag;
}

}  // namespace wakedb::bench
