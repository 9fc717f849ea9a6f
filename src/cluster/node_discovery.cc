#include "cluster/node_discovery.h"

#include <spdlog/spdlog.h>

namespace wakedb {
namespace {

constexpr Duration kMaxListInterval = 30s;
constexpr Duration kListTimeout = 5s;
constexpr Duration kMaxListedAge = 1min;
constexpr size_t kMaxConcurrentReads = 64;

}  // namespace

void NodeDiscovery::StartDiscovery(ObjectStore& store, TimePoint deadline) {
  deadline = std::min(deadline, GetTime() + kListTimeout);
  EtagMap etags;
  while (!DiscoverNodes(store, etags, deadline) && GetTime() < deadline) {
    etags.clear();
    SleepFor(options_.heartbeat_interval / 4);
  }
  SpawnFiber([this, &store] { RunDiscovery(store); });
}

std::vector<std::string> NodeDiscovery::ListRegions() {
  const auto lock = view_.Lock();
  return {regions_.begin(), regions_.end()};
}

void NodeDiscovery::RunDiscovery(ObjectStore& store) {
  EtagMap etags;
  Duration interval = options_.failure_timeout;
  while (true) {
    SleepFor(AddJitter(interval));
    if (const Status status = DiscoverNodes(store, etags, GetTime() + kListTimeout); !status) {
      spdlog::warn("node_discovery_failed error={:?}", status.error().message);
    }
    if (interval < kMaxListInterval) interval *= 2;
  }
}

Status NodeDiscovery::DiscoverNodes(ObjectStore& store, EtagMap& etags, TimePoint deadline) {
  std::set<std::string> regions;
  ASSIGN_OR_RETURN(const auto listing, ListHeartbeats(store, kMaxListedAge, deadline, &regions));
  const NodeInfo& local_node = *view_.GetLocalNode();
  EtagMap previous_etags = std::exchange(etags, {});
  for (const ListedHeartbeat& listed : listing) {
    if (listed.node_id == local_node.id && listed.region != local_node.region)
      std::ignore = reader_.ReadSharedHeartbeat(listed.region, listed.node_id, GetTime());
  }
  std::vector<const ListedHeartbeat*> unread;
  auto lock = view_.Lock();
  regions_.merge(regions);
  for (const ListedHeartbeat& listed : listing) {
    const bool has_changed = previous_etags[listed.node_id] != listed.etag;
    etags[listed.node_id] = listed.etag;
    if (listed.node_id == local_node.id) continue;
    Member* member = view_.GetDetector().FindMember(listed.node_id);
    if (member == nullptr || member->HasEnded() || member->state != NodeState::kActive) {
      if (has_changed) unread.push_back(&listed);
    } else if (!has_changed && !member->is_probed) {
      member->is_verified = false;  // The announcement that it stopped was lost.
    }
  }
  // The listing omits a heartbeat that stopped over kMaxListedAge ago.
  for (auto& [id, member] : view_.GetDetector().GetMembers()) {
    if (&stores_.GetStore(member.node->region) == &store && !etags.contains(id))
      member.needs_answer = true;
  }
  lock.unlock();
  Status last_error;
  std::ignore = RunConcurrently(unread.size(), kMaxConcurrentReads, [&](size_t index) {
    const Status status = reader_.ReadHeartbeat(unread[index]->region, unread[index]->node_id);
    if (!status && IsRetryable(status.error().code)) last_error = status;
    return Status();  // One unreadable heartbeat must not hide the others.
  });
  return last_error;
}

}  // namespace wakedb
