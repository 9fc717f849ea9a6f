#include "cluster/heartbeat_reader.h"

#include <algorithm>

namespace wakedb {
namespace {

constexpr size_t kListPageSize = 1000;
constexpr size_t kMaxDeletesPerListing = 16;

std::optional<ListedHeartbeat> ParseListedHeartbeat(const ObjectInfo& object) {
  const std::string path = object.key.substr(kHeartbeatPrefix.size());
  const size_t slash_index = path.find('/');
  if (slash_index == path.npos) return std::nullopt;
  return ListedHeartbeat{path.substr(0, slash_index), path.substr(slash_index + 1), object.etag,
                         object.modified_time};
}

Result<std::vector<ObjectInfo>> ListAllObjects(ObjectStore& store, const std::string& prefix,
                                               TimePoint deadline) {
  std::vector<ObjectInfo> objects;
  for (bool is_truncated = true; is_truncated;) {
    const std::string last_key = objects.empty() ? "" : objects.back().key;
    ASSIGN_OR_RETURN(ObjectListing page,
                     store.ListObjects(prefix, last_key, kListPageSize, {deadline}));
    std::ranges::move(page.objects, std::back_inserter(objects));
    is_truncated = page.is_truncated;
  }
  return objects;
}

}  // namespace

Result<Heartbeat> FetchHeartbeat(ObjectStore& store, const std::string& key, TimePoint deadline) {
  // Dozens of nodes read a suspect's heartbeat, so only their slowest reads are hedged.
  const StoreContext context{
      .deadline = deadline, .priority = StorePriority::kCommit, .is_steady_state = true};
  ASSIGN_OR_RETURN(const StoredObject object, store.GetObject(key, std::nullopt, context));
  return DecodeObject<Heartbeat>(object.bytes, key);
}

Result<std::vector<std::string>> ListHeartbeatEtags(const RegionalStores& stores,
                                                    std::string_view region, TimePoint deadline) {
  ASSIGN_OR_RETURN(const auto objects,
                   ListAllObjects(stores.GetStore(region), MakeHeartbeatKey(region, ""), deadline));
  std::vector<std::string> etags;
  for (const ObjectInfo& object : objects) etags.push_back(object.etag);
  return etags;
}

Result<std::vector<ListedHeartbeat>> ListHeartbeats(ObjectStore& store, Duration max_age,
                                                    TimePoint deadline,
                                                    std::set<std::string>* regions) {
  ASSIGN_OR_RETURN(const auto objects,
                   ListAllObjects(store, std::string(kHeartbeatPrefix), deadline));
  // Ages are differences on the store's clock, so no node's wall clock matters.
  StoreTimestamp newest_time;
  std::map<std::string, const ObjectInfo*> newest_by_region;
  for (const ObjectInfo& object : objects) {
    newest_time = std::max(newest_time, object.modified_time);
    const std::optional<ListedHeartbeat> listed = ParseListedHeartbeat(object);
    if (!listed) continue;
    if (regions != nullptr) regions->insert(listed->region);
    const ObjectInfo*& newest = newest_by_region[listed->region];
    if (newest == nullptr || object.modified_time > newest->modified_time) newest = &object;
  }

  std::vector<ListedHeartbeat> heartbeats;
  size_t delete_count = 0;
  TaskGroup deletes;
  for (const ObjectInfo& object : objects) {
    std::optional<ListedHeartbeat> listed = ParseListedHeartbeat(object);
    if (!listed) continue;
    const Duration age = newest_time.GetMinTimeSince(object.modified_time);
    if (age <= max_age) {
      heartbeats.push_back(*std::move(listed));
    } else if (age > kMaxStoredHeartbeatAge && newest_by_region[listed->region] != &object &&
               delete_count++ < kMaxDeletesPerListing) {
      // If the node restarts just now, its next write creates the heartbeat again.
      deletes.SpawnTask([&] { std::ignore = store.DeleteObject(object.key, {deadline}); });
    }
  }
  deletes.JoinAll();
  return heartbeats;
}

Result<bool> HasRegionHeartbeat(const RegionalStores& stores, std::string_view region,
                                TimePoint deadline) {
  ASSIGN_OR_RETURN(
      const ObjectListing listing,
      stores.GetStore(region).ListObjects(MakeHeartbeatKey(region, ""), "", 1, {deadline}));
  return !listing.objects.empty();
}

Status HeartbeatReader::ReadHeartbeat(std::string_view region, std::string_view node_id) {
  const TimePoint start_time = GetTime();
  ObjectStore& store = stores_.GetStore(region);
  const Result<Heartbeat> result =
      FetchHeartbeat(store, MakeHeartbeatKey(region, node_id),
                     start_time + GetMaxHeartbeatTimeout(store, request_timeout_));
  handle_result_(node_id, result, start_time);
  RETURN_IF_ERROR(result);
  return {};
}

Status HeartbeatReader::ReadSharedHeartbeat(std::string_view region, std::string_view node_id,
                                            TimePoint deadline) {
  std::unique_lock lock(mutex_);
  const auto [entry, is_new] = queued_reads_.try_emplace(NodeKey(region, node_id));
  if (is_new) SpawnSystemFiber([this, key = entry->first] { RunQueuedReads(key); });
  if (!entry->second) entry->second = std::make_shared<Future<Status>>();
  const auto read = entry->second;
  lock.unlock();
  if (const Status* status = read->WaitForValue(deadline)) return *status;
  return MakeError(ErrorCode::kTimeout, "heartbeat of node {} was not read before the deadline",
                   node_id);
}

void HeartbeatReader::RunQueuedReads(const NodeKey& key) {
  std::unique_lock lock(mutex_);
  while (const auto read = std::exchange(queued_reads_[key], nullptr)) {
    lock.unlock();
    read->SetValue(ReadHeartbeat(key.first, key.second));
    lock.lock();
  }
  queued_reads_.erase(key);
}

}  // namespace wakedb
