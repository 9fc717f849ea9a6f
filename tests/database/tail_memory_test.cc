#include <set>

#include "base/metrics.h"
#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

// One MiB is one percent.
const TestClusterOptions kOptions{
    .regions = {"us", "eu"}, .nodes_per_region = 1, .database = {.memory_limit_bytes = 100 * kMiB}};

// Keeps databases "0", "1", ... and their replicas in use, and checks the bound of every read.
class ReplicatedDatabases {
 public:
  ReplicatedDatabases(TestCluster& cluster, size_t count) : cluster_(cluster), databases_(count) {
    for (size_t index = 0; index < count; ++index) {
      EXPECT_OK(cluster.CallAdministration("us-0", &Administration::CreateDatabase,
                                           std::to_string(index), DatabaseSettings{}));
      ExecuteSql("us-0", index, "CREATE TABLE blobs(value)");
      readers_.SpawnTask([this, index] {
        for (; !is_finished_; SleepFor(50ms)) CheckRead(index);
      });
    }
    SleepFor(3s);
    EXPECT_EQ(ListReplicaUse(), std::vector(count, true));
  }
  ~ReplicatedDatabases() { is_finished_ = true; }

  void WriteBytes(size_t index, size_t size_bytes) {
    const QueryResult write = ExecuteSql(
        "us-0", index, fmt::format("INSERT INTO blobs VALUES (randomblob({}))", size_bytes));
    databases_[index].acknowledged_lsns[GetTime()] = write.response.token.lsn;
  }

  // Whether a replica answered the last read of each database.
  std::vector<bool> ListReplicaUse() const {
    std::vector<bool> uses_replica(databases_.size());
    std::transform(databases_.begin(), databases_.end(), uses_replica.begin(),
                   std::mem_fn(&Database::uses_replica));
    return uses_replica;
  }

 private:
  static constexpr Duration kMaxStaleness = 500ms;

  struct Database {
    std::map<TimePoint, Lsn> acknowledged_lsns = {{TimePoint::min(), 0}};
    bool uses_replica = false;
  };

  QueryResult ExecuteSql(const std::string& node_id, size_t index, const std::string& sql) {
    return TestCluster::Client(cluster_, node_id, std::to_string(index))
        .ExecuteSql({sql}, {kMaxStaleness})
        .value();
  }

  void CheckRead(size_t index) {
    Database& database = databases_[index];
    const Lsn min_lsn =
        std::prev(database.acknowledged_lsns.lower_bound(GetTime() - kMaxStaleness))->second;
    const QueryResponse response = ExecuteSql("eu-0", index, "SELECT 1").response;
    EXPECT_GE(response.token.lsn, min_lsn);
    database.uses_replica = response.is_replica;
  }

  TestCluster& cluster_;
  std::vector<Database> databases_;
  bool is_finished_ = false;
  TaskGroup readers_;
};

TEST(TailMemory, PressureFlushesLargestTailsDownToAnEighthOfTheLimit) {
  RunWithCluster(kOptions, [](TestCluster& cluster) {
    const auto get_tail_bytes = [&](size_t index) {
      return cluster
          .CallAdministration("us-0", &Administration::InspectDatabase, std::to_string(index))
          .value()
          .log_tail_bytes;
    };
    ReplicatedDatabases databases(cluster, 15);
    for (size_t index = 0; index < 18; ++index) databases.WriteBytes(index % 15, kMiB);
    SleepFor(5s);
    for (size_t index = 0; index < 15; ++index) EXPECT_GT(get_tail_bytes(index), kMiB);
    cluster.GetProcess("us-0").SetResidentBytes(75 * kMiB);
    SleepFor(10s);
    for (size_t index = 0; index < 15; ++index) EXPECT_EQ(get_tail_bytes(index) == 0, index < 3);
    EXPECT_EQ(databases.ListReplicaUse(), std::vector(15, true));
  });
}

TEST(TailMemory, PressureStartsFewFlushesWhileTheyStall) {
  RunWithCluster(kOptions, [](TestCluster& cluster) {
    ReplicatedDatabases databases(cluster, 18);
    for (size_t index = 0; index < 18; ++index) databases.WriteBytes(index, kMiB);
    std::set<std::string> layer_prefixes;
    cluster.GetBucket("us").SetInterceptor(
        [&](const InterceptedRequest& request, RequestBehavior& behavior) {
          if (!IsPut(request, "layers/")) return;
          layer_prefixes.emplace(std::string_view(request.key)
                                     .substr(0, request.key.rfind('/'))
                                     .substr(request.key.find("layers/")));
          behavior.first_byte_delay = 10s;
        });
    cluster.GetProcess("us-0").SetResidentBytes(75 * kMiB);
    const MemoryBudget& budget = *cluster.CallService(
        "us-0", [](DatabaseService&) { return &GetRuntime().GetMemoryBudget(); });
    for (const TimePoint deadline = GetTime() + 7s; layer_prefixes.empty(); SleepFor(10ms))
      ASSERT_LT(GetTime(), deadline);
    SleepFor(1s);
    EXPECT_EQ(layer_prefixes.size(), 2);
    const size_t bytes_per_flush = budget.GetPoolTotals().transfer_bytes / 2;
    EXPECT_GE(bytes_per_flush, kMiB);
    size_t max_bytes = 0;
    for (const TimePoint end_time = GetTime() + 1min; GetTime() < end_time; SleepFor(10ms))
      max_bytes = std::max<size_t>(max_bytes, budget.GetPoolTotals().transfer_bytes);
    // Two first attempts and one retry. A flush that stalls passes its buffers to another database.
    EXPECT_LE(max_bytes, 3 * bytes_per_flush + kKiB);
    EXPECT_EQ(layer_prefixes.size(), 18);
    cluster.GetBucket("us").SetInterceptor(nullptr);
  });
}

TEST(TailMemory, PressureClosesTheLargestReplicasAndDelaysTheirRestart) {
  RunWithCluster(kOptions, [](TestCluster& cluster) {
    ReplicatedDatabases databases(cluster, 4);
    for (const size_t index : {0, 0, 1, 1, 1, 2, 2, 3}) databases.WriteBytes(index, kMiB);
    cluster.GetProcess("eu-0").SetResidentBytes(75 * kMiB);
    SleepFor(5s);
    EXPECT_EQ(databases.ListReplicaUse(), std::vector(4, true));
    cluster.GetProcess("eu-0").SetResidentBytes(80 * kMiB);
    SleepFor(2s);
    cluster.GetProcess("eu-0").SetResidentBytes(50 * kMiB);
    databases.WriteBytes(1, 1);
    SleepFor(5s);
    EXPECT_EQ(databases.ListReplicaUse(), (std::vector{true, false, true, true}));
    SleepFor(15s);
    EXPECT_EQ(databases.ListReplicaUse(), std::vector(4, true));
  });
}

TEST(TailMemory, ReplicaStopsGrowingNearTheLimit) {
  for (const bool replicates_through_store : {false, true}) {
    TestClusterOptions options = kOptions;
    options.database.replicate_through_store = replicates_through_store;
    options.region_round_trip = 20ms;
    RunWithCluster(options, [](TestCluster& cluster) {
      ReplicatedDatabases databases(cluster, 2);
      cluster.GetProcess("eu-0").SetResidentBytes(91 * kMiB);
      for (int round = 0; round < 10; ++round) {
        databases.WriteBytes(0, 100 * kKiB);
        databases.WriteBytes(1, 100);
      }
      SleepFor(2s);
      EXPECT_EQ(databases.ListReplicaUse(), (std::vector{false, true}));
    });
  }
}

TEST(TailMemory, ReplicaAppliesNoLargeCommitNearTheLimit) {
  for (const bool has_pressure : {false, true}) {
    TestClusterOptions options = kOptions;
    options.region_round_trip = 200ms;
    RunWithCluster(options, [&](TestCluster& cluster) {
      const ReplicatedDatabases databases(cluster, 1);
      cluster.GetProcess("eu-0").SetResidentBytes((has_pressure ? 91 : 89) * kMiB);
      const QueryResult write = TestCluster::Client(cluster, "us-0", "0")
                                    .ExecuteSql({"INSERT INTO blobs VALUES (randomblob(300000))"})
                                    .value();
      // The read reaches the replica before the commit, and waits for it.
      const QueryResult read = TestCluster::Client(cluster, "eu-0", "0")
                                   .ExecuteSql({"SELECT 1"}, {std::nullopt, write.response.token})
                                   .value();
      EXPECT_EQ(read.response.token.lsn, write.response.token.lsn);
      EXPECT_EQ(read.response.is_replica, !has_pressure);
    });
  }
}

TEST(TailMemory, LaggingReplicaSkipsFlushedRecordsOnlyUnderPressure) {
  for (const bool has_pressure : {false, true}) {
    RunSimulation(1, [&](Simulation& simulation) {
      const auto& skip_count = RegisterCounter("wakedb_replica_skips_total", "");
      const double initial_count = skip_count.Value();
      TestCluster cluster(simulation, kOptions);
      simulation.SetLinkBandwidth("us-0", "eu-0", 512 * kKiB);
      ReplicatedDatabases databases(cluster, 1);
      for (int round = 0; round < 60; ++round) databases.WriteBytes(0, 100 * kKiB);
      cluster.GetProcess("us-0").SetResidentBytes((has_pressure ? 75 : 65) * kMiB);
      SleepFor(20s);
      EXPECT_EQ(skip_count.Value() > initial_count, has_pressure);
      EXPECT_EQ(databases.ListReplicaUse(), std::vector{true});
    });
  }
}

}  // namespace
}  // namespace wakedb
