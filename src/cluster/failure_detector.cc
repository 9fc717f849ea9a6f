#include "cluster/failure_detector.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/checksum.h"

namespace wakedb {
namespace {

// In a larger cluster, about this many nodes outside a node's region probe it.
constexpr uint64_t kRemoteProberCount = 32;
constexpr Duration kMaxVerifiedAge = 3s;
constexpr Duration kMaxStarvationTime = 10s;
constexpr Duration kEndedMemberRetention = 10min;
// Heartbeats that a killed node can have written without this node having seen them.
constexpr uint64_t kMaxUnseenHeartbeats = 2;
constexpr Duration kMaxWritePeriod = 8s;
constexpr Duration kMaxStopDuration = 32s;
// The period falls to zero within this many times its length, so that it outlasts the slow writes
// that the other nodes still have in flight.
constexpr int kWritePeriodDecayRatio = 4;

bool ContainsNode(const std::vector<UniqueId>& incarnations, const Member& member) {
  return std::ranges::find(incarnations, member.node->incarnation) != incarnations.end();
}

// Of two nodes that cannot reach each other, the one with the higher rank stays. One that returns
// from an outage has lost its databases, so it needs far more probers than the other.
auto GetRank(const Member& member) {
  const ReachabilityReport& report = member.heartbeat.reachability;
  return std::tuple(report.prober_count / (report.follows_outage ? 2 : 1), !report.follows_outage,
                    std::string_view(member.node->id));
}

}  // namespace

FailureDetector::FailureDetector(NodeRef local_node, const MembershipOptions& options)
    : local_node_(std::move(local_node)), options_(options) {
  members_[local_node_->id] = {.node = local_node_, .advance_time = GetTime(), .is_verified = true};
}

Member* FailureDetector::RecordHeartbeat(const Heartbeat& heartbeat) {
  Member& member = members_[heartbeat.node.id];
  if (member.node == local_node_) {
    if (heartbeat.node.incarnation != local_node_->incarnation) return nullptr;
  } else if (!member.node || heartbeat.generation > member.heartbeat.generation) {
    member = {.node = std::make_shared<const NodeInfo>(heartbeat.node),
              .heartbeat = heartbeat,
              .advance_time = GetTime(),
              .is_verified = heartbeat.wall_time > GetWallTime() - kMaxVerifiedAge};
  } else if (heartbeat.generation < member.heartbeat.generation) {
    return nullptr;
  }
  if (heartbeat.sequence > member.heartbeat.sequence) {
    // It was not probed meanwhile.
    if (member.has_failed) member.answer_silence = member.silence_in_outage = 0s;
    member.is_partitioned = member.answer_silence >= options_.failure_timeout / 2;
    member.heartbeat = heartbeat;
    member.advance_time = GetTime();
    member.is_verified = true;
    member.has_stopped = member.has_failed = false;
    member.first_read_time.reset();
  }
  member.state = std::max(member.state, heartbeat.state);
  member.resignation_sequence =
      std::max(member.resignation_sequence, heartbeat.resignation_sequence);
  return &member;
}

void FailureDetector::RecordLocalWrite(const Heartbeat& heartbeat) {
  if (IsLocalWriteLate()) late_write_time_ = GetTime();
  const Duration gap = GetLocalWriteAge();
  if (gap > GetWriteTimeout()) {
    for (auto& [id, member] : members_) member.first_read_time.reset();
  }
  if (heartbeat.sequence > GetLocalMember().heartbeat.sequence) {
    write_period_ = std::max(std::min({gap, last_write_gap_, kMaxWritePeriod}),
                             write_period_ - gap / kWritePeriodDecayRatio);
    last_write_gap_ = gap;
    min_stop_duration_ =
        std::clamp(min_stop_duration_ +
                       (IsLocalWriteLate() ? std::max(2 * options_.failure_timeout, gap) : -gap),
                   Duration::zero(), kMaxStopDuration);
  }
  RecordHeartbeat(heartbeat);
}

void FailureDetector::RecordAnswer(Member& member, Duration round_trip) const {
  // A member that was paused or starved of CPU has had no chance to write.
  if (IsSilent(member) && GetTime() - member.advance_time < kMaxStarvationTime) {
    member.first_read_time.reset();
  }
  member.answer_silence = member.silence_in_outage = 0s;
  member.round_trip = round_trip;
  member.needs_answer = false;
}

bool FailureDetector::RecordRead(std::string_view node_id, const Result<Heartbeat>& result,
                                 TimePoint start_time) {
  Member* member = result ? RecordHeartbeat(*result) : FindMember(node_id);
  if (member == nullptr || member->node == local_node_ || member->HasEnded()) return false;
  // A failed read or a gap between reads may hide an outage in which the member could not write.
  // A live member replaces a missing or damaged heartbeat with its next write.
  const bool is_unchanged =
      result ? result->sequence == member->heartbeat.sequence
             : result.HasError(ErrorCode::kNotFound) || result.HasError(ErrorCode::kCorrupt);
  if (!is_unchanged || GetTime() - member->last_read_time > GetWriteTimeout()) {
    member->first_read_time.reset();
  }
  if (!is_unchanged) return false;
  member->last_read_time = GetTime();
  if (!member->first_read_time) {
    member->first_read_time = GetTime();
    member->silence_at_first_read = member->answer_silence;
  }
  if (start_time < GetStopTime(*member)) return false;
  // The local heartbeats are no evidence that another region could write.
  const bool is_regional = member->node->region == local_node_->region;
  member->has_failed = is_regional || !AnswersProbes(*member);
  return !std::exchange(member->has_stopped, true) || is_regional;
}

void FailureDetector::RecordAnnouncedStop(const Heartbeat& heartbeat,
                                          std::string_view sender_region) {
  Member* const member = RecordHeartbeat(heartbeat);
  if (member == nullptr || member->heartbeat.sequence != heartbeat.sequence) return;
  member->has_stopped = true;
  member->has_failed |= sender_region == member->node->region;
}

TimePoint FailureDetector::GetStopTime(const Member& member) const {
  // The member may write less often than this node does.
  const Duration min_timeout = std::max(options_.failure_timeout, member.failure_timeout);
  const Duration timeout = std::max(min_timeout, GetWriteTimeout());
  const TimePoint first_read_time = *member.first_read_time;
  // Whatever delays this node's own writes may delay the member's too.
  if (GetLocalWriteAge() > timeout) return GetTime() + timeout;
  const bool has_late_write = IsLocalWriteLate() || late_write_time_ + timeout > first_read_time;
  // It answers, so it is slow or cannot reach the store.
  if (AnswersProbes(member)) {
    const TimePoint start_time = has_late_write
                                     ? first_read_time + timeout
                                     : std::max(first_read_time, member.advance_time + timeout);
    return std::max(start_time + timeout, first_read_time + min_stop_duration_);
  }
  if (has_late_write) return first_read_time + std::max(2 * min_timeout, timeout);
  // The silence before the first read counts, unless a partition already explains it. Reads begin
  // after one heartbeat interval of silence, or earlier after a refused connection.
  if (member.is_partitioned) return first_read_time + timeout;
  return first_read_time + timeout -
         std::min(member.silence_at_first_read, options_.heartbeat_interval);
}

Duration FailureDetector::GetWriteTimeout() const {
  return std::max(options_.failure_timeout, 3 * write_period_);
}

Duration FailureDetector::GetLocalWriteAge() const {
  return GetTime() - members_.at(local_node_->id).advance_time;
}

bool FailureDetector::IsLocalWriteLate() const {
  return GetLocalWriteAge() > options_.heartbeat_interval * 3 / 2;
}

bool FailureDetector::IsSilent(const Member& member) const {
  return member.answer_silence >= options_.heartbeat_interval;
}

bool FailureDetector::AnswersProbes(const Member& member) const {
  return member.answer_silence < std::max(options_.failure_timeout, member.failure_timeout) -
                                     options_.heartbeat_interval / 2;
}

bool FailureDetector::IsUnreachable(const Member& member) const {
  return member.answer_silence - member.silence_in_outage >= options_.failure_timeout;
}

void FailureDetector::RecordTick() {
  const bool is_in_outage = GetLocalWriteAge() > GetWriteTimeout() - options_.heartbeat_interval;
  const ReachabilityReport& stored_report = GetLocalMember().heartbeat.reachability;
  for (auto& [id, member] : members_) {
    member.answer_silence = member.is_probed ? member.answer_silence + GetTickInterval() : 0s;
    member.probe_silence += GetTickInterval();
    // A report that precedes the outage stands.
    if (!IsSilent(member)) {
      member.silence_in_outage = 0s;
    } else if (is_in_outage && !ContainsNode(stored_report.silent_nodes, member)) {
      member.silence_in_outage = member.answer_silence;
    }
    if (!member.has_failed) member.has_failed = IsInLostRegion(member);
  }
  std::erase_if(members_, [&](const auto& entry) {
    const Member& member = entry.second;
    return member.HasEnded() && member.node != local_node_ &&
           GetTime() - member.advance_time > kEndedMemberRetention;
  });
}

std::vector<NodeRef> FailureDetector::TakeDueReads() {
  const TimePoint now = GetTime();
  std::vector<NodeRef> nodes;
  for (auto& [id, member] : members_) {
    if (!member.is_probed || member.HasEnded()) continue;
    // Its answers show its next heartbeat, and no further read would decide anything.
    if (member.has_stopped && member.node->region != local_node_->region && !IsSilent(member))
      continue;
    // Reads decide nothing while the local write is as late, and each node would read every peer.
    const bool is_late =
        now - member.advance_time > GetWriteTimeout() && GetLocalWriteAge() <= GetWriteTimeout();
    const bool is_suspect =
        IsSilent(member) || member.refusal_sequence || !member.is_verified || is_late;
    const bool is_decisive = member.first_read_time && now >= GetStopTime(member) &&
                             member.last_read_time < GetStopTime(member) + GetTickInterval();
    if (!is_suspect || (now < member.next_read_time && !is_decisive)) continue;
    member.next_read_time = now + GetReadInterval(member);
    nodes.push_back(member.node);
  }
  return nodes;
}

Duration FailureDetector::GetReadInterval(const Member& member) const {
  if (!member.is_partitioned) return options_.heartbeat_interval;
  const auto is_region_peer = [&](const Member& peer) {
    return &peer != &member && peer.node->region == member.node->region && !peer.HasEnded();
  };
  // Behind a partition, reads take over the job of probes and their rate. Only the member's region
  // needs that rate: it announces a stop to the others (journal/store-overload.md).
  const bool is_read_by_others = member.node->region != local_node_->region &&
                                 std::ranges::any_of(members_ | std::views::values, is_region_peer);
  return is_read_by_others ? 2 * options_.heartbeat_interval : options_.heartbeat_interval / 2;
}

bool FailureDetector::NeedsProbes(const Member& member) const {
  if (member.node == local_node_ || member.HasEnded()) return false;
  const uint64_t pair_hash = ComputeChecksum(member.node->id, ComputeChecksum(local_node_->id));
  return !member.is_verified || member.needs_answer || IsSilent(member) || member.is_clock_ahead ||
         member.has_stopped || member.HasResigned() || member.node->region == local_node_->region ||
         pair_hash / kRemoteProberCount <= UINT64_MAX / members_.size() ||
         // Its report must not count against another node after it was withdrawn.
         !member.heartbeat.reachability.silent_nodes.empty() ||
         !member.heartbeat.reachability.refusing_nodes.empty();
}

bool FailureDetector::IsInLostRegion(const Member& member) const {
  const std::string& region = member.node->region;
  // There, the first node to write again must not find the others failed.
  if (!member.has_stopped || region == local_node_->region) return false;
  bool has_offer = false;
  for (const auto& [id, peer] : members_) {
    if (peer.HasEnded() || peer.has_stopped || !peer.is_verified) continue;
    if (peer.node->region == region) return false;
    has_offer |=
        std::ranges::count(peer.heartbeat.failover_offers, region, &FailoverOffer::region) > 0;
  }
  return has_offer;
}

bool FailureDetector::IsDown(const Member& member) const {
  if (member.HasEnded()) return true;
  bool is_down = false;
  for (const auto& [id, witness] : members_) {
    if (&witness == &member || witness.HasEnded() || !witness.is_verified ||
        witness.node->region != member.node->region) {
      continue;
    }
    const ReachabilityReport& report = witness.heartbeat.reachability;
    const bool is_refusing = ContainsNode(report.refusing_nodes, member);
    if (!is_refusing && !ContainsNode(report.silent_nodes, member)) return false;
    is_down |= is_refusing || GetRank(witness) > GetRank(member);
  }
  return is_down;
}

bool FailureDetector::IsUnresponsive(const Member& member) const {
  return (IsSilent(member) || member.refusal_sequence) && member.is_verified && !IsDown(member);
}

bool FailureDetector::IsReplaceable(const Member& member) const {
  if (!member.has_failed) return member.HasResigned() || (!member.HasEnded() && IsDown(member));
  if (IsInLostRegion(member)) return true;
  return std::ranges::any_of(members_, [&](const auto& entry) {
    const Member& peer = entry.second;
    if (peer.node->region != member.node->region || peer.has_stopped || !peer.is_verified ||
        peer.state != NodeState::kActive) {
      return false;
    }
    // Only an announcement shows the stop of a node that this one does not probe.
    if (!peer.is_probed && peer.node != local_node_) return true;
    // A stopped node gets no announcement of another stop, so `has_stopped` is not sufficient.
    return GetTime() - peer.advance_time < std::max(GetWriteTimeout(), peer.failure_timeout);
  });
}

bool FailureDetector::IsInLocalWriteOutage(const Member& member) const {
  return member.has_stopped && member.state != NodeState::kDown &&
         member.node->region == local_node_->region && GetLocalWriteAge() > GetWriteTimeout() &&
         !IsReplaceable(member);
}

ReachabilityReport FailureDetector::GetReachability(FormatLevel level) const {
  ReachabilityReport report;
  for (const auto& [id, member] : members_) {
    if (member.probe_silence < options_.failure_timeout / 2) ++report.prober_count;
    if (member.HasEnded() || member.node->region != local_node_->region) continue;
    // A node that keeps writing heartbeats is behind a firewall, not dead.
    if (member.refusal_sequence &&
        member.heartbeat.sequence <= *member.refusal_sequence + kMaxUnseenHeartbeats) {
      report.refusing_nodes.push_back(member.node->incarnation);
    } else if (IsUnreachable(member)) {
      report.silent_nodes.push_back(member.node->incarnation);
      report.follows_outage |= member.silence_in_outage > 0s && level >= FormatLevel::kV5;
    } else if (member.round_trip > options_.heartbeat_interval && level >= FormatLevel::kV4) {
      report.slow_nodes.push_back(member.node->incarnation);
    }
  }
  // When a partition heals, probes arrive before answers do. An isolated node must not gain rank
  // while it still reports the others as silent.
  const ReachabilityReport& previous = members_.at(local_node_->id).heartbeat.reachability;
  if (!previous.silent_nodes.empty() && !report.silent_nodes.empty()) {
    report.prober_count = std::min(report.prober_count, previous.prober_count);
  }
  return report;
}

std::vector<const Heartbeat*> FailureDetector::ListRegionalHeartbeats() const {
  std::vector<const Heartbeat*> heartbeats;
  for (const auto& [id, member] : members_) {
    if (member.node->region == local_node_->region && member.state == NodeState::kActive &&
        member.is_verified && GetTime() - member.advance_time < GetWriteTimeout()) {
      heartbeats.push_back(&member.heartbeat);
    }
  }
  return heartbeats;
}

std::vector<NodeStatus> FailureDetector::ListNodes() const {
  std::vector<NodeStatus> nodes;
  nodes.reserve(members_.size());
  for (const auto& [id, member] : members_) {
    const bool is_up = member.is_verified && !IsDown(member);
    nodes.push_back({member.node, is_up ? member.state : NodeState::kDown, member.is_clock_ahead,
                     member.HasResigned(), member.heartbeat.failover_offers});
  }
  return nodes;
}

PeerClocks FailureDetector::ComputePeerClocks() const {
  std::vector<WallTime> min_origins;
  std::vector<WallTime> max_origins;
  for (const auto& [id, member] : members_) {
    if (!member.clock_origin || !member.is_probed || member.HasEnded()) continue;
    min_origins.push_back(member.min_clock_origin);
    max_origins.push_back(*member.clock_origin);
  }
  const size_t peer_count = max_origins.size();
  if (peer_count == 0) return {};
  std::ranges::sort(min_origins, std::greater());
  std::ranges::sort(max_origins);
  PeerClocks clocks{WallTime(
      WallTime::duration(std::midpoint(max_origins[(peer_count - 1) / 2].time_since_epoch().count(),
                                       max_origins[peer_count / 2].time_since_epoch().count())))};
  if (const size_t majority_count = (peer_count + 1) / 2 + 1; majority_count <= peer_count) {
    clocks.min_majority_origin = min_origins[majority_count - 1];
    clocks.max_majority_origin = max_origins[majority_count - 1];
  }
  return clocks;
}

Member* FailureDetector::FindMember(std::string_view node_id) {
  const auto entry = members_.find(node_id);
  return entry == members_.end() ? nullptr : &entry->second;
}

Member* FailureDetector::FindIncarnation(const NodeInfo& node) {
  Member* member = FindMember(node.id);
  return member != nullptr && member->node->incarnation == node.incarnation ? member : nullptr;
}

}  // namespace wakedb
