#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "database/database_service.h"
#include "runtime/simulation/simulated_cache_directory.h"
#include "runtime/simulation/simulation.h"
#include "runtime/sync.h"
#include "store/memory_store.h"
#include "store/scheduled_store.h"
#include "tests/support/assertions.h"
#include "tests/support/result_collector.h"

namespace wakedb {

// Serves a node's clients over the network.
class TestFrontend {
 public:
  virtual ~TestFrontend() = default;
  virtual void DrainConnections(TimePoint deadline) = 0;
};

struct TestClusterOptions {
  // Node ids are "<region>-<index>", from 0.
  std::vector<std::string> regions = {"us"};
  size_t nodes_per_region = 3;
  std::string store_profile = "standard";
  TimestampRounding timestamp_rounding = TimestampRounding::kNone;
  Duration region_round_trip = 100ms;
  // Replaces it for the links and requests from and to these regions.
  std::map<std::string, Duration> distant_regions;
  bool shares_bucket = false;
  // Whether the requests of a Client carry the true time (F7).
  bool sends_request_time = false;
  bool has_disk_cache = false;
  bool has_cache_store = false;
  // Several clusters may share it.
  std::shared_ptr<MemoryStore> backup_store;
  // The cluster creates one if that is null.
  bool has_backup_store = false;
  // A query takes no simulated time.
  DatabaseOptions database{.balancing = {.min_forwarded_percent = 0}};
  MembershipOptions membership;
  StoreSchedulerOptions store_scheduler;
  // The level that a node announces, each time it starts.
  std::function<FormatLevel(const std::string& node_id)> get_format_level = [](const std::string&) {
    return FormatLevel::kNewest;
  };

  // If set, it returns the client through which a starting node reaches the bucket of `region`.
  std::function<std::shared_ptr<ObjectStore>(const std::string& region,
                                             const std::shared_ptr<MemoryStore>&, bool is_remote)>
      connect_to_bucket;
  // Optional decorators, called in the node's process each time it starts.
  std::function<std::shared_ptr<ObjectStore>(const std::string& node_id,
                                             std::shared_ptr<ObjectStore>)>
      wrap_store;
  std::function<std::unique_ptr<Membership>(const NodeRef&, std::unique_ptr<Membership>)>
      wrap_membership;
  // Optional, and called likewise.
  std::function<Result<std::unique_ptr<TestFrontend>>(DatabaseService&, PeerNetwork&, Membership&)>
      start_frontend;
};

struct QueryResult {
  QueryResponse response;
  std::vector<StepResult> steps;

  // The first value of the last step.
  int64_t GetInteger() const { return std::get<int64_t>(steps.back().rows.at(0).at(0)); }
};

// The database layer of several nodes, each in its own simulated process, called without HTTP.
class TestCluster {
  struct Node;

 public:
  // A session that stays on one node.
  class Client {
   public:
    Client(TestCluster& cluster, const std::string& node_id, const std::string& database_name);
    ~Client();

    Result<QueryResult> SendRequest(const QueryRequest& request);
    Result<QueryResponse> ExecuteQuery(const QueryRequest& request, const ResultSink* result_sink);
    // Also fails if a statement fails.
    Result<QueryResult> ExecuteSql(const std::vector<std::string>& statements,
                                   const Freshness& freshness = {});

   private:
    const bool sends_request_time_;
    Node& node_;
    std::unique_ptr<Session> session_;
  };

  TestCluster(Simulation& simulation, TestClusterOptions options);

  // Also restarts a killed node.
  void StartNode(const std::string& node_id) { EXPECT_OK(TryStartNode(node_id)); }
  // After a failure the node is killed.
  Status TryStartNode(const std::string& node_id);
  // Unlike SimulatedProcess::Kill(), also fails the calls into the node with kOutcomeUnknown.
  void KillNode(const std::string& node_id);
  // A graceful shutdown.
  void StopNode(const std::string& node_id, Duration timeout);
  bool IsRunning(const std::string& node_id) const;
  std::vector<std::string> ListNodeIds() const;
  SimulatedProcess& GetProcess(const std::string& node_id) { return *nodes_.at(node_id)->process; }
  Simulation& GetSimulation() { return simulation_; }
  MemoryStore& GetBucket(const std::string& region) { return *buckets_.at(region); }
  MemoryStore& GetCacheStore(const std::string& region) { return *cache_stores_.at(region); }
  const std::shared_ptr<MemoryStore>& GetBackupStore() { return backup_store_; }
  // It survives the node's restarts.
  SimulatedCacheDirectory& GetDisk(const std::string& node_id) { return *disks_.at(node_id); }
  void SetRegionsPartitioned(const std::string& first, const std::string& second,
                             bool is_partitioned);

  // Runs `function` in the node's process and returns its result.
  template <typename Function>
  auto CallService(const std::string& node_id, Function function) {
    Node& node = *nodes_.at(node_id);
    return CallInProcess(node, [&] { return function(*node.service); });
  }

  template <typename Method, typename... Arguments>
  auto CallAdministration(const std::string& node_id, Method method,
                          const Arguments&... arguments) {
    return CallService(node_id, [&](DatabaseService& service) {
      return (service.GetAdministration().*method)(arguments...);
    });
  }

  Status DeleteDatabase(const std::string& node_id, const std::string& name, bool purges);

  // The following use the database "db".
  // Creates it with one table: items(id INTEGER PRIMARY KEY, value).
  Result<QueryResult> CreateItemsDatabase(const std::string& node_id);
  Result<QueryResult> ExecuteSql(const std::string& node_id,
                                 const std::vector<std::string>& statements,
                                 const Freshness& freshness = {});
  // Reads from "eu" until a replica answers, and returns that count, or -1 after 20 s.
  int64_t CountOnReplica(const Freshness& freshness);
  DatabaseStatus InspectDatabase(const std::string& node_id);

  // Returns a node of the same region.
  std::string GetOtherNodeId(const std::string& node_id) const;

 private:
  struct Node {
    SimulatedProcess* process = nullptr;
    Runtime* runtime = nullptr;
    RegionalStores stores;
    std::unique_ptr<PeerNetwork> peers;
    std::unique_ptr<Membership> membership;
    std::unique_ptr<DatabaseService> service;
    std::unique_ptr<TestFrontend> frontend;
    bool is_killed = false;
    std::list<std::function<void()>> kill_handlers;
  };

  template <typename Function>
  static auto CallInProcess(Node& node, Function function) {
    Future<decltype(function())> result;
    const auto handler = node.kill_handlers.emplace(node.kill_handlers.end(), [&] {
      if constexpr (requires { function().error(); }) {
        result.SetValue(MakeError(ErrorCode::kOutcomeUnknown, "the node was killed"));
      }
    });
    if (node.is_killed) (*handler)();
    node.runtime->SpawnFiber(0, [&] { result.SetValue(function()); });
    auto& value = *result.WaitForValue();
    node.kill_handlers.erase(handler);
    return std::move(value);
  }

  Status InitializeNode(const std::string& node_id, Node& node);

  Simulation& simulation_;
  const TestClusterOptions options_;
  std::map<std::string, std::shared_ptr<MemoryStore>> buckets_;
  std::map<std::string, std::shared_ptr<MemoryStore>> cache_stores_;
  std::shared_ptr<MemoryStore> backup_store_ = options_.backup_store;
  UniqueId cluster_id_;
  std::map<std::string, std::shared_ptr<SimulatedCacheDirectory>> disks_;
  // Each node lives on the stack of its process's main fiber.
  std::map<std::string, Node*> nodes_;
};

void RunWithCluster(const TestClusterOptions& options,
                    const std::function<void(TestCluster&)>& test, uint64_t seed = 1);

inline const std::string kCountItems = "SELECT count(*) FROM items";
inline const std::string kInsertItem = "INSERT INTO items(value) VALUES ('item')";
inline const std::string kInsertBulk =
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200) "
    "INSERT INTO items(value) SELECT zeroblob(4000) FROM n";

inline bool IsPut(const InterceptedRequest& request, std::string_view key_part) {
  return request.operation == StoreOperation::kPut && request.key.contains(key_part);
}

}  // namespace wakedb
