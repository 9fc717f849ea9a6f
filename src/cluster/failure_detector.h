#pragma once

#include <map>

#include "cluster/heartbeat.h"

namespace wakedb {

// What this node knows of one node id's newest incarnation.
struct Member {
  NodeRef node;
  Heartbeat heartbeat;
  // When `heartbeat` was first seen.
  TimePoint advance_time;
  // The announced state, which can be ahead of the stored one.
  NodeState state = NodeState::kActive;
  // Likewise.
  uint64_t resignation_sequence = 0;
  NodeLoad load;
  // Its own setting, once a message has carried it.
  Duration failure_timeout{};
  std::optional<SlotNumber> next_slot;
  // Of its wall clock, from its latest answer.
  std::optional<WallTime> clock_origin;
  // The lower bound from the same answer.
  WallTime min_clock_origin;
  // As it has announced.
  bool is_clock_ahead = false;
  // False while only an old heartbeat shows that the node exists.
  bool is_verified = false;
  // The store showed `heartbeat` unchanged for too long, to any node. The cause may be an outage of
  // its bucket. Any newer heartbeat revokes this and `has_failed`.
  bool has_stopped = false;
  // The stop is its own fault: a node of its region has written heartbeats meanwhile. For a member
  // of another region, it also suffices that it answers no probe, or that its region is lost.
  bool has_failed = false;

  // The first and the last of consecutive store reads that returned `heartbeat`.
  std::optional<TimePoint> first_read_time;
  TimePoint last_read_time;
  TimePoint next_read_time;
  Duration silence_at_first_read{};

  // It wrote `heartbeat` long after its last answer.
  bool is_partitioned = false;
  bool is_probed = false;
  // A failed connection or a listing suggests that it has ended, so it is probed until it answers.
  bool needs_answer = false;
  // Since its last answer and its last probe. They grow by ticks and not by the clock, so that a
  // pause of this process is not attributed to the member.
  Duration answer_silence{};
  Duration probe_silence = 1h;
  // The part of `answer_silence` that an outage of this node may explain.
  Duration silence_in_outage{};
  // Of its last answer.
  Duration round_trip{};
  // The heartbeat's sequence when the port began to refuse connections.
  std::optional<uint64_t> refusal_sequence;

  bool HasResigned() const { return resignation_sequence % 2 == 1; }
  bool HasEnded() const { return has_failed || state == NodeState::kDown; }
};

// Decides which nodes are down, from heartbeats and probes. It does no I/O and is not thread-safe.
// journal/membership.md explains the rules and their timing.
class FailureDetector {
 public:
  using MemberMap = std::map<std::string, Member, std::less<>>;

  FailureDetector(NodeRef local_node, const MembershipOptions& options);

  // Returns the member, or null if `heartbeat` is of an older incarnation.
  Member* RecordHeartbeat(const Heartbeat& heartbeat);
  void RecordLocalWrite(const Heartbeat& heartbeat);
  void RecordAnswer(Member& member, Duration round_trip) const;
  // Records a store read. Returns true if it shows a stop that the other nodes must learn of.
  bool RecordRead(std::string_view node_id, const Result<Heartbeat>& result, TimePoint start_time);
  // Records a node's announcement that `heartbeat` has stopped.
  void RecordAnnouncedStop(const Heartbeat& heartbeat, std::string_view sender_region);
  // Advances the silence counters by one tick and erases nodes that ended long ago.
  void RecordTick();
  Duration GetTickInterval() const { return options_.heartbeat_interval / 4; }

  // Returns the suspects whose heartbeat should be read now.
  std::vector<NodeRef> TakeDueReads();
  bool NeedsProbes(const Member& member) const;
  // Whether the node has ended or its region agrees that it is unreachable.
  bool IsDown(const Member& member) const;
  // See Membership::IsUnreachable().
  bool IsUnreachable(const Member& member) const;
  // Whether the node is not down yet, but answers no probe or refuses connections.
  bool IsUnresponsive(const Member& member) const;
  // See Membership::IsReplaceable().
  bool IsReplaceable(const Member& member) const;
  // Whether its heartbeat has stopped while no node of its region, including this one, writes any.
  bool IsInLocalWriteOutage(const Member& member) const;
  ReachabilityReport GetReachability(FormatLevel level) const;
  // Those of this node's region that are active and still advance, whether or not they answer.
  std::vector<const Heartbeat*> ListRegionalHeartbeats() const;
  std::vector<NodeStatus> ListNodes() const;
  // Of the other nodes that have answered and not ended.
  PeerClocks ComputePeerClocks() const;

  Member* FindMember(std::string_view node_id);
  // Returns null unless the member has the incarnation of `node`.
  Member* FindIncarnation(const NodeInfo& node);
  Member& GetLocalMember() { return members_.at(local_node_->id); }
  MemberMap& GetMembers() { return members_; }

 private:
  Duration GetReadInterval(const Member& member) const;
  bool IsSilent(const Member& member) const;
  bool AnswersProbes(const Member& member) const;
  // Whether it is in another region, whose heartbeats have all stopped while a failover offer shows
  // that its bucket accepts writes.
  bool IsInLostRegion(const Member& member) const;
  // `failure_timeout`, or three periods of this node's heartbeats on a store that is slower.
  Duration GetWriteTimeout() const;
  // A read that starts at this time and shows no change means that the heartbeat has stopped.
  TimePoint GetStopTime(const Member& member) const;
  Duration GetLocalWriteAge() const;
  bool IsLocalWriteLate() const;

  const NodeRef local_node_;
  const MembershipOptions options_;
  MemberMap members_;
  // When a write of this node's heartbeat last finished late.
  TimePoint late_write_time_;
  // The time between this node's last two heartbeats.
  Duration last_write_gap_{};
  // The recent time between them. A single gap is an outage or a pause, and does not raise it.
  Duration write_period_{};
  // The least time for a verdict on a member that answers. Late writes of this node raise it and
  // punctual ones lower it, because a bucket that loses many writes can lose all of one node's.
  Duration min_stop_duration_{};
};

}  // namespace wakedb
