#include "database/common/commit_clock.h"

#include "cluster/clock_origin.h"
#include "cluster/heartbeat.h"

namespace wakedb {

Status CommitClock::SynchronizeWithStore(const StoreContext& context) {
  const TimePoint start_time = GetTime();
  // An earlier heartbeat would give no upper bound.
  RETURN_IF_ERROR(membership_.ConfirmIncarnation(context.deadline));
  ASSIGN_OR_RETURN(const StoreTimestamp timestamp, ReadHeartbeatTime(context));
  const std::lock_guard lock(mutex_);
  if (start_time < reading_start_time_) return {};
  reading_start_time_ = start_time;
  latest_write_time_ = timestamp.GetLatestTime();
  min_store_origin_ = ComputeClockOrigin(timestamp.GetEarliestTime(), GetTime());
  max_store_origin_ = ComputeClockOrigin(timestamp.GetLatestTime(), start_time);
  low_store_origin_ = ComputeClockOrigin(timestamp.GetEarliestTime(), start_time);
  return {};
}

Result<StoreTimestamp> CommitClock::ReadHeartbeatTime(const StoreContext& context) const {
  const std::string key = MakeHeartbeatKey(node_.region, node_.id);
  ASSIGN_OR_RETURN(const ObjectListing listing, store_.ListObjects(key, "", 1, context));
  // The prefix also matches the heartbeat of a node with a longer id.
  if (listing.objects.empty() || listing.objects.front().key != key)
    return MakeError(ErrorCode::kUnavailable, "heartbeat {} is missing", key);
  return listing.objects.front().modified_time;
}

WallTime CommitClock::GetCurrentTime() const {
  return std::max(GetWallTime(), AdvanceClockOrigin(min_store_origin_, GetTime()));
}

Result<WallTime> CommitClock::GetCommitTime() const {
  const WallTime wall_time = GetWallTime();
  const TimePoint now = GetTime();
  PeerClocks peers = membership_.GetPeerClocks();
  // Below that level, an answer has only the time of its sender's last heartbeat.
  if (GetFormatLevel() < FormatLevel::kV4) peers = {peers.median_origin};
  WallTime origin = ComputeClockOrigin(wall_time, now);
  RETURN_IF_ERROR(CheckLead(origin, peers.median_origin));
  // A majority of the nodes outvotes this one, unless the store contradicts it.
  const WallTime min_store_origin = min_store_origin_;
  if (peers.max_majority_origin >= min_store_origin)
    origin = std::min(origin, peers.max_majority_origin);
  if (peers.min_majority_origin <= max_store_origin_.load())
    origin = std::max(origin, peers.min_majority_origin);
  return AdvanceClockOrigin(std::max(origin, min_store_origin), now);
}

Status CommitClock::CheckLead() const {
  const WallTime wall_time = GetWallTime();
  return CheckLead(ComputeClockOrigin(wall_time, GetTime()),
                   membership_.GetPeerClocks().median_origin);
}

Status CommitClock::CheckLead(WallTime origin, std::optional<WallTime> peer_origin) const {
  // The store's rounding counts against a node that its peers show to be ahead, and otherwise for
  // it.
  const WallTime reference_origin =
      peer_origin ? std::max(*peer_origin, low_store_origin_.load()) : max_store_origin_.load();
  if (origin - reference_origin <= std::chrono::ceil<WallTime::duration>(max_lead_)) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "the clock of node {} is {:.1f} s ahead of the store's{}, and max_clock_lead is "
                   "{} s: synchronize the clocks",
                   node_.id, std::chrono::duration<double>(origin - reference_origin).count(),
                   peer_origin ? " and its peers'" : "", ToSeconds(max_lead_));
}

void ConvertToTombstone(Manifest& manifest, DeletionMode mode, const CommitClock& clock) {
  // The time of the deletion orders the deleted databases of a name, so it is not rounded.
  ConvertToTombstone(manifest, mode, clock.GetCurrentTime());
  manifest.is_first_deletion =
      manifest.revocation_time == WallTime() && clock.GetFormatLevel() >= FormatLevel::kV4;
  manifest.revocation_time = std::max(manifest.revocation_time, clock.GetRevocationTime());
}

}  // namespace wakedb
