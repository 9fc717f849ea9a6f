#include "database/usage_sampler.h"

#include "runtime/time_slicer.h"

namespace wakedb {
namespace {

constexpr Duration kReplyTimeout = 3s;

// The reply to PeerMethod::kSampleUsage, by database name.
using NodeSample = std::vector<std::pair<std::string, Usage>>;

}  // namespace

UsageSample UsageSampler::SampleCluster(Duration interval) {
  const std::string message = SerializeValue(interval);
  const auto sample_node = [&](const NodeInfo& target) -> Result<NodeSample> {
    ASSIGN_OR_RETURN(const std::string reply,
                     target.id == node_.GetLocalNode().id
                         ? HandlePeerRequest(message)
                         : node_.peers.CallPeer(target, PeerMethod::kSampleUsage, message,
                                                GetTime() + interval + kReplyTimeout, nullptr));
    return DeserializeValue<NodeSample>(reply, "usage sample");
  };
  UsageSample sample;
  TaskGroup group;
  for (const NodeStatus& status : node_.membership.ListNodes()) {
    if (status.state == NodeState::kDown) continue;
    group.SpawnTask([&, target = status.node] {
      const Result<NodeSample> entries = sample_node(*target);
      if (!entries) return sample.missing_node_ids.push_back(target->id);
      for (const auto& [name, usage] : *entries) sample.usage_by_database[name] += usage;
    });
  }
  group.JoinAll();
  return sample;
}

Result<std::string> UsageSampler::HandlePeerRequest(std::string_view message) {
  ASSIGN_OR_RETURN(const auto interval, DeserializeValue<Duration>(message, "sampling interval"));
  std::map<std::weak_ptr<DatabaseCopy>, Usage, std::owner_less<>> initial_usage;
  TimeSlicer slicer;
  for (const auto& copy : ListCopies()) {
    initial_usage[copy] = copy->GetLocalUsage();
    slicer.YieldIfDue();
  }
  SleepFor(interval);
  NodeSample entries;
  for (const auto& copy : ListCopies()) {
    if (const Usage usage = copy->GetLocalUsage() - initial_usage[copy]; usage != Usage())
      entries.emplace_back(copy->GetName(), usage);
    slicer.YieldIfDue();
  }
  return SerializeValue(entries);
}

std::vector<std::shared_ptr<DatabaseCopy>> UsageSampler::ListCopies() {
  std::vector<std::shared_ptr<DatabaseCopy>> copies;
  std::ranges::move(primaries_.ListPrimaries(), std::back_inserter(copies));
  std::ranges::move(replicas_.ListReplicas(), std::back_inserter(copies));
  return copies;
}

}  // namespace wakedb
