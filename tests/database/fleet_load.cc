#include "tests/database/fleet_load.h"

namespace wakedb {

FleetLoad::FleetLoad(TestCluster& cluster, const std::string& region, size_t database_count)
    : cluster_(cluster) {
  const std::string node_id = region + "-0";
  for (size_t index = 0; index < database_count; ++index) {
    const std::string name = fmt::format("{}-db{}", region, index);
    EXPECT_OK(cluster.CallAdministration(node_id, &Administration::CreateDatabase, name,
                                         DatabaseSettings{}));
    const auto created = TestCluster::Client(cluster, node_id, name)
                             .ExecuteSql({"CREATE TABLE items(id INTEGER PRIMARY KEY, value)"});
    databases_.push_back({name, 0, created.value().response.node_id});
  }
  tasks_.SpawnTask([this] {
    TaskGroup requests;
    for (size_t index = 0; !is_stopped_;
         ++index, SleepFor(Duration(500ms) / std::ssize(databases_))) {
      requests.SpawnTask([this, index] {
        SendRequest(databases_[index / 2 % databases_.size()], index % 2 == 0);
      });
    }
  });
}

FleetLoad::~FleetLoad() {
  is_stopped_ = true;
  tasks_.JoinAll();
}

void FleetLoad::SleepDatabases(const std::string& node_id) {
  TaskGroup sleeps;
  for (const Database& database : databases_) {
    sleeps.SpawnTask([&] {
      EXPECT_OK(cluster_.CallAdministration(node_id, &Administration::SleepDatabase, database.name,
                                            CacheDrop::kNone));
    });
  }
}

bool FleetLoad::IsReady(const std::string& node_id) {
  return cluster_.IsRunning(node_id) &&
         cluster_.CallService(node_id, [](DatabaseService& service) { return service.IsReady(); });
}

void FleetLoad::SendRequest(Database& database, bool is_write) {
  std::vector<std::string> node_ids = cluster_.ListNodeIds();
  std::erase_if(node_ids, [&](const std::string& id) {
    return !id.starts_with(entry_prefix_) || !IsReady(id);
  });
  const TimePoint start_time = GetTime();
  const int64_t min_count = database.acknowledged_count;
  Result<QueryResult> result = MakeError(ErrorCode::kUnavailable, "no node is ready");
  if (!node_ids.empty()) {
    result =
        TestCluster::Client(cluster_, node_ids[GenerateRandom() % node_ids.size()], database.name)
            .ExecuteSql({is_write ? kInsertItem : kCountItems});
  }
  requests_.push_back({GetTime(), GetTime() - start_time, !result});
  if (!result) return;
  if (is_write) {
    ++database.acknowledged_count;
    const std::string& owner_id = result->response.node_id;
    past_owner_ids_.insert(owner_id);
    owner_change_count_ += std::exchange(database.owner_id, owner_id) != owner_id;
  } else {
    EXPECT_GE(result->GetInteger(), min_count) << database.name;
  }
}

TimePoint FleetLoad::GetLastDisruptionTime(Duration max_latency) const {
  TimePoint time = TimePoint::min();
  for (const Request& request : requests_) {
    if (request.has_failed || request.latency > max_latency) time = request.end_time;
  }
  return time;
}

size_t FleetLoad::GetFailureCount() const {
  return std::ranges::count(requests_, true, &Request::has_failed);
}

std::vector<std::string> FleetLoad::ListOwnerIds() const {
  std::vector<std::string> owner_ids;
  owner_ids.reserve(databases_.size());
  for (const Database& database : databases_) owner_ids.push_back(database.owner_id);
  return owner_ids;
}

}  // namespace wakedb
