#include "database/usage_sampler.h"

#include "database/common/cluster_poll.h"
#include "runtime/time_slicer.h"

namespace wakedb {
namespace {

constexpr Duration kReplyTimeout = 3s;

// The reply to PeerMethod::kSampleUsage, by database name.
using NodeSample = std::vector<std::pair<std::string, Usage>>;

}  // namespace

UsageSample UsageSampler::SampleCluster(Duration interval) {
  const std::string message = SerializeValue(interval);
  UsageSample sample;
  sample.missing_node_ids = PollNodes<NodeSample>(
      node_, PeerMethod::kSampleUsage, message, interval + kReplyTimeout,
      [&] { return HandlePeerRequest(message); },
      [&](const NodeSample& entries) {
        for (const auto& [name, usage] : entries) sample.usage_by_database[name] += usage;
      });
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
