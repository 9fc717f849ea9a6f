#include "tests/database/test_cluster.h"

#include <ranges>

#include "store/delayed_store.h"

namespace wakedb {
namespace {

std::string GetRegion(const std::string& node_id) { return node_id.substr(0, node_id.find('-')); }

}  // namespace

TestCluster::Client::Client(TestCluster& cluster, const std::string& node_id,
                            const std::string& database_name)
    : sends_request_time_(cluster.options_.sends_request_time),
      node_(*cluster.nodes_.at(node_id)),
      session_(node_.service->OpenSession(database_name)) {}

TestCluster::Client::~Client() {
  node_.runtime->SpawnFiber(0, [session = std::move(session_)]() mutable { session.reset(); });
}

Result<QueryResponse> TestCluster::Client::ExecuteQuery(const QueryRequest& request,
                                                        const ResultSink* result_sink) {
  QueryRequest sent_request = request;
  if (sends_request_time_) sent_request.freshness.send_time = GetWallTime();
  return CallInProcess(node_, [&] { return session_->ExecuteQuery(sent_request, result_sink); });
}

Result<QueryResult> TestCluster::Client::SendRequest(const QueryRequest& request) {
  ASSIGN_OR_RETURN(QueryResponse response, ExecuteQuery(request, nullptr));
  ASSIGN_OR_RETURN(std::vector<StepResult> steps, CollectResults(response.results));
  return QueryResult{std::move(response), std::move(steps)};
}

Result<QueryResult> TestCluster::Client::ExecuteSql(const std::vector<std::string>& statements,
                                                    const Freshness& freshness) {
  ASSIGN_OR_RETURN(QueryResult result, SendRequest({MakeProgram(statements), freshness}));
  for (const StepResult& step : result.steps) {
    if (!step.error_code.empty()) {
      return MakeError(ErrorCode::kInvalidArgument, "{}: {}", step.error_code, step.error_message);
    }
  }
  return result;
}

TestCluster::TestCluster(Simulation& simulation, TestClusterOptions options)
    : simulation_(simulation), options_(std::move(options)) {
  if (options_.has_backup_store && !backup_store_)
    backup_store_ = CreateMemoryStore(options_.store_profile);
  if (options_.has_backup_store) cluster_id_ = GenerateUniqueId();
  for (const std::string& region : options_.regions) {
    const bool is_shared = options_.shares_bucket && !buckets_.empty();
    buckets_[region] = is_shared ? buckets_.at(options_.regions.front()) : CreateMemoryStore();
    buckets_[region]->SetTimestampRounding(options_.timestamp_rounding);
    if (options_.has_cache_store) cache_stores_[region] = CreateMemoryStore("express");
  }
  for (const std::string& region : options_.regions) {
    for (size_t index = 0; index < options_.nodes_per_region; ++index)
      StartNode(fmt::format("{}-{}", region, index));
  }
  for (const auto& [region, bucket] : buckets_) bucket->SetProfile(options_.store_profile);
  SleepFor(1s);
}

Status TestCluster::TryStartNode(const std::string& node_id) {
  disks_.try_emplace(node_id, std::make_shared<SimulatedCacheDirectory>());
  Future<Status> started;
  SimulatedProcess* process = nullptr;
  process = &simulation_.StartProcess(node_id, [&] {
    Node node{.process = process, .runtime = &GetRuntime()};
    nodes_[node_id] = &node;
    started.SetValue(InitializeNode(node_id, node));
    SleepUntil(kNoDeadline);
  });
  Status status = *started.WaitForValue();
  if (!status) KillNode(node_id);
  return status;
}

void TestCluster::KillNode(const std::string& node_id) {
  Node& node = *nodes_.at(node_id);
  node.process->Kill();
  node.is_killed = true;
  for (const auto& handler : node.kill_handlers) handler();
}

void TestCluster::StopNode(const std::string& node_id, Duration timeout) {
  Node& node = *nodes_.at(node_id);
  // The process exits whether or not the store has its last heartbeat.
  std::ignore = CallInProcess(node, [&] {
    const TimePoint deadline = GetTime() + timeout;
    node.service->DrainDatabases(deadline);
    if (node.frontend) node.frontend->DrainConnections(deadline);
    node.peers->DrainCalls(deadline);
    return node.membership->PublishState(NodeState::kDown, deadline);
  });
  KillNode(node_id);
}

bool TestCluster::IsRunning(const std::string& node_id) const {
  const Node& node = *nodes_.at(node_id);
  return node.service && !node.is_killed;
}

std::vector<std::string> TestCluster::ListNodeIds() const {
  const auto node_ids = std::views::keys(nodes_);
  return {node_ids.begin(), node_ids.end()};
}

Status TestCluster::InitializeNode(const std::string& node_id, Node& node) {
  const NodeInfo info{node_id,
                      GetRegion(node_id),
                      MakeIncarnation(GenerateUniqueId(), options_.get_format_level(node_id)),
                      {node_id, 7000}};
  PeerNetworkOptions peer_options{info.peer_address, "a cluster secret for the database tests"};
  for (const auto& [region, bucket] : buckets_) {
    Duration round_trip = options_.region_round_trip;
    for (const auto& [distant_region, distance] : options_.distant_regions) {
      if (distant_region == region || distant_region == info.region) round_trip = distance;
    }
    if (region != info.region) peer_options.simulated_round_trips[region] = round_trip;
    if (options_.shares_bucket && region != options_.regions.front()) continue;
    const bool is_remote = region != info.region && !options_.shares_bucket;
    std::shared_ptr<ObjectStore> store = bucket;
    if (options_.connect_to_bucket) store = options_.connect_to_bucket(region, bucket, is_remote);
    if (region != info.region) store = CreateDelayedStore(store, round_trip);
    if (options_.wrap_store) store = options_.wrap_store(node_id, store);
    StoreSchedulerOptions scheduler_options = options_.store_scheduler;
    scheduler_options.bucket_name = "bucket-" + region;
    scheduler_options.is_remote = is_remote;
    node.stores.stores_by_region[region] = CreateScheduledStore(store, scheduler_options);
  }
  node.stores.default_store = node.stores.stores_by_region.at(options_.regions.front());
  const TimePoint deadline = GetTime() + 30s;
  ASSIGN_OR_RETURN(node.peers, StartPeerNetwork(info, peer_options));
  ASSIGN_OR_RETURN(node.membership,
                   JoinCluster(node.stores, *node.peers, options_.membership, deadline));
  if (options_.wrap_membership) {
    node.membership =
        options_.wrap_membership(node.peers->GetLocalNode(), std::move(node.membership));
  }
  DatabaseOptions database = options_.database;
  if (options_.has_disk_cache) database.storage.cache_directory = disks_.at(node_id);
  if (options_.has_cache_store)
    database.storage.cache_store =
        CreateScheduledStore(cache_stores_.at(info.region), options_.store_scheduler);
  if (options_.has_backup_store) {
    StoreSchedulerOptions scheduler_options = options_.store_scheduler;
    scheduler_options.bucket_name = "backup";
    database.backup.cluster.id = cluster_id_;
    database.backup.store = CreateScheduledStore(
        CreateDelayedStore(backup_store_, options_.region_round_trip), scheduler_options);
  }
  ASSIGN_OR_RETURN(node.service, StartDatabaseService(node.stores, *node.peers, *node.membership,
                                                      database, deadline));
  if (options_.start_frontend) {
    ASSIGN_OR_RETURN(node.frontend,
                     options_.start_frontend(*node.service, *node.peers, *node.membership));
  }
  return {};
}

void TestCluster::SetRegionsPartitioned(const std::string& first, const std::string& second,
                                        bool is_partitioned) {
  for (const auto& [source, source_node] : nodes_) {
    for (const auto& [destination, destination_node] : nodes_) {
      if (GetRegion(source) != first || GetRegion(destination) != second) continue;
      simulation_.SetLinkBlocked(source, destination, is_partitioned);
      simulation_.SetLinkBlocked(destination, source, is_partitioned);
    }
  }
}

Status TestCluster::DeleteDatabase(const std::string& node_id, const std::string& name,
                                   bool purges) {
  if (!purges) return CallAdministration(node_id, &Administration::DeleteDatabase, name);
  RETURN_IF_ERROR(CallAdministration(node_id, &Administration::DeleteAndPurgeDatabase, name));
  return {};
}

Result<QueryResult> TestCluster::CreateItemsDatabase(const std::string& node_id) {
  RETURN_IF_ERROR(
      CallAdministration(node_id, &Administration::CreateDatabase, "db", DatabaseSettings{}));
  return ExecuteSql(node_id, {"CREATE TABLE items(id INTEGER PRIMARY KEY, value)"});
}

Result<QueryResult> TestCluster::ExecuteSql(const std::string& node_id,
                                            const std::vector<std::string>& statements,
                                            const Freshness& freshness) {
  return Client(*this, node_id, "db").ExecuteSql(statements, freshness);
}

int64_t TestCluster::CountOnReplica(const Freshness& freshness) {
  for (const TimePoint deadline = GetTime() + 20s; GetTime() < deadline; SleepFor(50ms)) {
    const auto result = ExecuteSql("eu-0", {kCountItems}, freshness);
    if (result && result->response.is_replica) return result->GetInteger();
  }
  return -1;
}

DatabaseStatus TestCluster::InspectDatabase(const std::string& node_id) {
  return CallAdministration(node_id, &Administration::InspectDatabase, "db").value();
}

std::string TestCluster::GetOtherNodeId(const std::string& node_id) const {
  return fmt::format("{}-{}", GetRegion(node_id),
                     (node_id.back() - '0' + 1) % options_.nodes_per_region);
}

void RunWithCluster(const TestClusterOptions& options,
                    const std::function<void(TestCluster&)>& test, uint64_t seed) {
  RunSimulation(seed, [&](Simulation& simulation) {
    TestCluster cluster(simulation, options);
    test(cluster);
  });
}

}  // namespace wakedb
