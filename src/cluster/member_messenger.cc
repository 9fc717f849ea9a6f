#include "cluster/member_messenger.h"

#include <algorithm>

#include "cluster/clock_origin.h"

namespace wakedb {
namespace {

// The request and the response of PeerMethod::kMembership: a probe, or an announcement to all.
struct MembershipMessage {
  // The sender's newest stored heartbeat.
  Heartbeat heartbeat;
  NodeState state = NodeState::kActive;
  // A heartbeat that the sender has just seen stop, or else one that FindFailedHeartbeat() returns.
  std::optional<Heartbeat> stopped_heartbeat;
  NodeLoad load;
  std::optional<SlotNumber> next_slot;
  Duration failure_timeout{};
  // The sender's clock. Below format level 4, that of `heartbeat` stands in for it.
  std::optional<WallTime> wall_time;
  bool is_clock_ahead = false;
  uint64_t resignation_sequence = 0;

  WAKEDB_FIELDS(heartbeat, state, stopped_heartbeat, load)
  WAKEDB_FIELDS_V2(next_slot)
  WAKEDB_FIELDS_V3(failure_timeout)
  WAKEDB_FIELDS_V4(wall_time, is_clock_ahead, resignation_sequence)
};

// A node that still answers repeats its region's verdict to the nodes that have missed it, and is
// told again if it has missed it itself.
std::optional<Heartbeat> FindFailedHeartbeat(FailureDetector& detector, const NodeInfo& recipient) {
  const Member& local = detector.GetLocalMember();
  if (local.has_failed) return local.heartbeat;
  const Member* const peer = detector.FindIncarnation(recipient);
  if (peer != nullptr && peer->has_failed && recipient.region == local.node->region)
    return peer->heartbeat;
  return std::nullopt;
}

}  // namespace

Result<std::string> MemberMessenger::HandleRequest(std::string_view request) {
  ASSIGN_OR_RETURN(const NodeInfo sender, HandleMessage(request, std::nullopt));
  return EncodeMessage(sender);
}

std::string MemberMessenger::EncodeMessage(const NodeInfo& recipient,
                                           const std::optional<Heartbeat>& stopped_heartbeat) {
  const auto lock = view_.Lock();
  const Member& member = view_.GetDetector().GetLocalMember();
  return SerializeValue(
      MembershipMessage{member.heartbeat, member.state,
                        stopped_heartbeat ? stopped_heartbeat
                                          : FindFailedHeartbeat(view_.GetDetector(), recipient),
                        member.load, get_next_slot_(), options_.failure_timeout, GetWallTime(),
                        member.is_clock_ahead, member.resignation_sequence},
      view_.IsOutdated(recipient) ? FormatLevel::kOldestPeer : view_.GetFormatLevel());
}

Result<NodeInfo> MemberMessenger::HandleMessage(std::string_view bytes,
                                                std::optional<TimePoint> request_time) {
  ASSIGN_OR_RETURN(auto message, DeserializeValue<MembershipMessage>(bytes, "membership message"));
  const auto lock = view_.Lock();
  FailureDetector& detector = view_.GetDetector();
  const Member* known = detector.FindIncarnation(message.heartbeat.node);
  const bool is_routine = known != nullptr && known->is_verified && !known->has_stopped &&
                          known->state == message.state && !message.stopped_heartbeat &&
                          !view_.GetSuspects().HasSuspects();
  if (Member* sender = detector.RecordHeartbeat(message.heartbeat)) {
    sender->state = std::max(sender->state, message.state);
    sender->resignation_sequence =
        std::max(sender->resignation_sequence, message.resignation_sequence);
    sender->is_verified = true;
    sender->load = message.load;
    sender->next_slot = message.next_slot;
    sender->failure_timeout = std::max(sender->failure_timeout, message.failure_timeout);
    sender->is_clock_ahead = message.is_clock_ahead;
    if (request_time) {
      detector.RecordAnswer(*sender, GetTime() - *request_time);
      const WallTime wall_time =
          std::max(message.wall_time.value_or(message.heartbeat.wall_time), WallTime());
      // An upper bound, so that no delay makes this node's clock seem ahead.
      sender->clock_origin = ComputeClockOrigin(wall_time, *request_time);
      sender->min_clock_origin = ComputeClockOrigin(wall_time, GetTime());
    } else {
      sender->probe_silence = 0s;
    }
  }
  if (message.stopped_heartbeat)
    detector.RecordAnnouncedStop(*message.stopped_heartbeat, message.heartbeat.node.region);
  if (!is_routine) view_.RefreshConclusions();  // Otherwise the next tick does it.
  return std::move(message.heartbeat.node);
}

Status MemberMessenger::ExchangeMessages(const NodeInfo& node,
                                         const std::optional<Heartbeat>& stopped_heartbeat) {
  const TimePoint request_time = GetTime();
  ASSIGN_OR_RETURN(
      const std::string response,
      peers_.CallPeer(node, PeerMethod::kMembership, EncodeMessage(node, stopped_heartbeat),
                      request_time + options_.failure_timeout, nullptr));
  RETURN_IF_ERROR(HandleMessage(response, request_time));
  return {};
}

std::shared_ptr<Future<bool>> MemberMessenger::AnnounceToAll(
    std::optional<Heartbeat> stopped_heartbeat) {
  auto finished = std::make_shared<Future<bool>>();
  SpawnSystemFiber([this, finished, stopped_heartbeat = std::move(stopped_heartbeat)] {
    TaskGroup calls;
    auto lock = view_.Lock();
    view_.RefreshConclusions();
    for (const auto& [id, member] : view_.GetDetector().GetMembers()) {
      // A node that runs but cannot reach the store must learn that it has left placement.
      const bool is_subject = stopped_heartbeat && stopped_heartbeat->node.id == id;
      if (member.node == view_.GetLocalNode() || (member.HasEnded() && !is_subject)) continue;
      calls.SpawnTask(
          [&, node = member.node] { std::ignore = ExchangeMessages(*node, stopped_heartbeat); });
    }
    lock.unlock();
    calls.JoinAll();
    finished->SetValue(true);
  });
  return finished;
}

void MemberMessenger::RunProbes(const NodeRef& node) {
  peers_.PrepareConnections(node);
  while (true) {
    const TimePoint next_probe_time = GetTime() + options_.heartbeat_interval / 2;
    const Status status = ExchangeMessages(*node);
    auto lock = view_.Lock();
    Member* member = view_.GetDetector().FindIncarnation(*node);
    if (member == nullptr) return;
    member->is_probed = view_.GetDetector().NeedsProbes(*member);
    if (status || !IsConnectionRefused(status.error())) {
      member->refusal_sequence.reset();
    } else if (!member->refusal_sequence) {
      member->refusal_sequence = member->heartbeat.sequence;
    }
    if (!member->is_probed) return;
    lock.unlock();
    SleepUntil(next_probe_time);
  }
}

}  // namespace wakedb
