#include "base/metrics.h"
#include "tests/database/test_cluster.h"
#include "tests/support/saturation.h"

namespace wakedb {
namespace {

constexpr size_t kMemoryLimitBytes = 100 * kMiB;

TestClusterOptions MakeOptions() {
  return {.nodes_per_region = 1, .database = {.memory_limit_bytes = kMemoryLimitBytes}};
}

std::string FormatSeries(int row_count) {
  return fmt::format(
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {}) ", row_count);
}

Result<QueryResult> ExecuteOn(TestCluster& cluster, const std::string& name,
                              const std::string& sql = "SELECT 1") {
  return TestCluster::Client(cluster, "us-0", name).ExecuteSql({sql});
}

void CreateDatabases(TestCluster& cluster, size_t count) {
  ASSERT_OK(RunConcurrently(count, 16, [&](size_t index) -> Status {
    RETURN_IF_ERROR(cluster.CallAdministration("us-0", &Administration::CreateDatabase,
                                               std::to_string(index), DatabaseSettings{}));
    return {};
  }));
}

bool IsAwake(TestCluster& cluster, const std::string& name) {
  return cluster.CallAdministration("us-0", &Administration::InspectDatabase, name)
      .value()
      .owner_node_id.has_value();
}

void SetMemoryUse(TestCluster& cluster, size_t percent, const std::string& node_id = "us-0") {
  cluster.GetProcess(node_id).SetResidentBytes(kMemoryLimitBytes / 100 * percent);
  SleepFor(50ms);
}

double CountIsolatedPrograms(const std::string& event) {
  return RegisterCounter("wakedb_isolated_programs_total", "", {{"event", event}}).Value();
}

TEST(RefusedQuery, RetryReportsItsWake) {
  RunWithCluster(MakeOptions(), [&](TestCluster& cluster) {
    CreateDatabases(cluster, 1);
    SetMemoryUse(cluster, 70);
    EXPECT_ERROR(ExecuteOn(cluster, "0", FormatSeries(30) + "SELECT zeroblob(1000000) FROM n"),
                 ErrorCode::kOverloaded);
    for (const uint32_t expected_get_count : {1, 0}) {
      ASSERT_OK_AND_ASSIGN(const QueryResult result, ExecuteOn(cluster, "0"));
      EXPECT_EQ(result.response.timing.store_request_count, expected_get_count);
    }
  });
}

TEST(StoreOverload, RefusesNoWakeWhileANeighborDrains) {
  constexpr size_t kDatabaseCount = 60;
  TestClusterOptions options = MakeOptions();
  options.nodes_per_region = 2;
  options.store_scheduler.max_concurrency = 4;
  RunWithCluster(options, [&](TestCluster& cluster) {
    CreateDatabases(cluster, kDatabaseCount);
    ASSERT_FALSE(cluster.CallService("us-1", [](DatabaseService& service) {
      service.DrainDatabases(GetTime() + 30s);
      return service.IsReady();
    }));
    TaskGroup wakes;
    for (size_t index = 0; index < kDatabaseCount; ++index, SleepFor(1ms))
      wakes.SpawnTask([&, index] { EXPECT_OK(ExecuteOn(cluster, std::to_string(index))); });
  });
}

TEST(StoreOverload, RefusesNewWakesAndFinishesAdmittedOnes) {
  constexpr size_t kDatabaseCount = 60;
  TestClusterOptions options = MakeOptions();
  options.store_scheduler.max_concurrency = 4;
  RunWithCluster(options, [&](TestCluster& cluster) {
    CreateDatabases(cluster, kDatabaseCount);
    std::vector<std::string> refused_names;
    TaskGroup wakes;
    for (size_t index = 0; index < kDatabaseCount; ++index, SleepFor(1ms)) {
      wakes.SpawnTask([&, name = std::to_string(index)] {
        const Result<QueryResult> result = ExecuteOn(cluster, name);
        if (result) return;
        EXPECT_ERROR(result, ErrorCode::kOverloaded, "the link to it is overloaded");
        refused_names.push_back(name);
      });
    }
    wakes.JoinAll();
    EXPECT_GT(refused_names.size(), 0);
    EXPECT_LT(refused_names.size(), kDatabaseCount);
    for (const std::string& name : refused_names) EXPECT_OK(ExecuteOn(cluster, name));
  });
}

TEST(WaiterLimit, RefusesExcessQueriesButNotTheFirstOfADatabase) {
  TestClusterOptions options = MakeOptions();
  options.database.max_waiting_queries = 6;  // 3 for one database.
  RunWithCluster(options, [](TestCluster& cluster) {
    CreateDatabases(cluster, 7);
    const auto count_refusals = [&](const std::vector<std::string>& names) {
      std::map<std::string, int> refusal_counts;
      TaskGroup queries;
      for (const std::string& name : names) {
        queries.SpawnTask([&] {
          const Result<QueryResult> result = ExecuteOn(cluster, name);
          if (result) return;
          EXPECT_ERROR(result, ErrorCode::kOverloaded, "max_waiting_queries");
          ++refusal_counts[name];
        });
        SleepFor(10us);
      }
      queries.JoinAll();
      return refusal_counts;
    };
    using Counts = std::map<std::string, int>;
    EXPECT_EQ(count_refusals({"0", "0", "0", "0", "0", "1", "1"}), (Counts{{"0", 2}}));
    // The permits were released, and an awake database needs none.
    EXPECT_EQ(count_refusals({"2", "2", "2", "0", "0"}), Counts());
    // The first query of "5" reaches the node's limit.
    EXPECT_EQ(count_refusals({"3", "3", "3", "4", "4", "5", "5", "6", "6"}),
              (Counts{{"5", 1}, {"6", 1}}));
  });
}

// Sends one query to each of `names` through `node_id`, concurrently.
size_t CountRefusedQueries(TestCluster& cluster, const std::string& node_id,
                           const std::vector<std::string>& names) {
  size_t refusal_count = 0;
  EXPECT_OK(RunConcurrently(names.size(), names.size(), [&](size_t index) -> Status {
    const auto result =
        TestCluster::Client(cluster, node_id, names[index]).ExecuteSql({"SELECT 1"});
    if (result) return {};
    EXPECT_ERROR(result, ErrorCode::kOverloaded, "max_waiting_queries");
    ++refusal_count;
    return {};
  }));
  return refusal_count;
}

TEST(WaiterLimit, RefusesNoQueryWhileANeighborDrains) {
  TestClusterOptions options = MakeOptions();
  options.nodes_per_region = 2;
  options.database.max_waiting_queries = 6;  // 3 for one database.
  RunWithCluster(options, [](TestCluster& cluster) {
    CreateDatabases(cluster, 1);
    ASSERT_FALSE(cluster.CallService("us-1", [](DatabaseService& service) {
      service.DrainDatabases(GetTime() + 30s);
      return service.IsReady();
    }));
    EXPECT_EQ(CountRefusedQueries(cluster, "us-0", std::vector<std::string>(10, "0")), 0);
  });
}

TEST(WaiterLimit, DoesNotCountQueriesThatOutlastTheirWake) {
  TestClusterOptions options = MakeOptions();
  options.database.max_waiting_queries = 6;  // 3 for one database.
  RunWithCluster(options, [](TestCluster& cluster) {
    CreateDatabases(cluster, 2);
    const ResultSink slow_sink{[](std::string_view) {
                                 SleepFor(3s);
                                 return Status();
                               },
                               [](const QueryResponse&) { return Status(); }};
    QueryRequest request;
    request.program.steps.push_back({.sql = FormatSeries(30) + "SELECT zeroblob(10000) FROM n"});
    size_t running_count = 0;
    TaskGroup slow_queries;
    for (; running_count < 3; ++running_count) {
      slow_queries.SpawnTask([&] {
        EXPECT_OK(TestCluster::Client(cluster, "us-0", "0").ExecuteQuery(request, &slow_sink));
        --running_count;
      });
    }
    SleepFor(1s);
    EXPECT_EQ(CountRefusedQueries(cluster, "us-0", {"1", "1", "1"}), 0);
    EXPECT_EQ(running_count, 3);
  });
}

TEST(WaiterLimit, CountsQueriesThatArriveDuringTheLeaseWaitOfATakeover) {
  TestClusterOptions options{.nodes_per_region = 2};
  options.database.max_waiting_queries = 6;  // 3 for one database.
  options.database.stream.lease_duration = 5s;
  RunWithCluster(options, [](TestCluster& cluster) {
    const std::string owner = cluster.CreateItemsDatabase("us-0").value().response.node_id;
    const std::string survivor = cluster.GetOtherNodeId(owner);
    cluster.KillNode(owner);
    SleepFor(3s);
    TaskGroup takeover;
    takeover.SpawnTask([&] { EXPECT_OK(cluster.ExecuteSql(survivor, {kCountItems})); });
    SleepFor(1s);
    EXPECT_EQ(CountRefusedQueries(cluster, survivor, std::vector<std::string>(10, "db")), 8);
  });
}

TEST(WaiterLimit, KeepsNothingForQueriesThatEndDuringAClaim) {
  TestClusterOptions options = MakeOptions();
  options.database.max_waiting_queries = 6;  // 3 for one database.
  RunWithCluster(options, [](TestCluster& cluster) {
    CreateDatabases(cluster, 1);
    cluster.GetBucket("us").SetInterceptor(
        [](const InterceptedRequest& request, RequestBehavior& behavior) {
          if (request.operation == StoreOperation::kPut && request.key.contains("manifests/"))
            behavior.first_byte_delay = 5s;
        });
    const TimePoint start_time = GetTime();
    const size_t initial_fiber_count = cluster.GetSimulation().GetFiberCount();
    // The manifest's GET proves this bound, so the reads do not wait for the claim.
    for (int index = 0; index < 1000; ++index) {
      ASSERT_OK(TestCluster::Client(cluster, "us-0", "0")
                    .ExecuteSql({"SELECT 1"}, {.max_staleness = 10s}));
    }
    EXPECT_LT(GetTime() - start_time, 5s);
    EXPECT_LT(cluster.GetSimulation().GetFiberCount(), initial_fiber_count + 20);
    cluster.GetBucket("us").SetInterceptor(nullptr);
  });
}

TEST(PackPrefetch, OverlapsTheManifestReadExceptInABurstOfResolutions) {
  for (const size_t database_count : {4, 40}) {
    TestClusterOptions options = MakeOptions();
    options.store_scheduler.hedge_requests = false;
    RunWithCluster(options, [&](TestCluster& cluster) {
      CreateDatabases(cluster, database_count);
      size_t pack_get_count = 0;
      cluster.GetBucket("us").SetInterceptor(
          [&](const InterceptedRequest& request, RequestBehavior& behavior) {
            if (request.operation != StoreOperation::kGet) return;
            if (request.key.contains("manifests/")) behavior.first_byte_delay = 300ms;
            pack_get_count += request.key.contains("tree-packs/");
          });
      TaskGroup queries;
      for (size_t index = 0; index < database_count; ++index) {
        queries.SpawnTask([&, index] { EXPECT_OK(ExecuteOn(cluster, std::to_string(index))); });
        SleepFor(1ms);
      }
      SleepFor(150ms);
      EXPECT_EQ(pack_get_count, std::min<size_t>(database_count, 32));
      // The other wakes request their packs after their manifest.
      queries.JoinAll();
      SleepFor(1s);
      EXPECT_EQ(pack_get_count, database_count);
      cluster.GetBucket("us").SetInterceptor(nullptr);
    });
  }
}

TEST(MemoryLimit, RefusesLargeRequestsThenWakesThenQueriesAndRecovers) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    const std::string large_query = "SELECT length(randomblob(3000000))";
    CreateDatabases(cluster, 2);
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    TestCluster::Client transaction(cluster, "us-0", "db");
    ASSERT_OK(transaction.ExecuteSql({"BEGIN", kInsertItem}));
    SetMemoryUse(cluster, 87);
    EXPECT_TRUE(ExecuteOn(cluster, "db", large_query).HasError(ErrorCode::kOverloaded));
    EXPECT_OK(ExecuteOn(cluster, "0"));
    SetMemoryUse(cluster, 92);
    EXPECT_TRUE(ExecuteOn(cluster, "1").HasError(ErrorCode::kOverloaded));
    EXPECT_OK(ExecuteOn(cluster, "db"));
    SetMemoryUse(cluster, 97);
    EXPECT_TRUE(ExecuteOn(cluster, "db").HasError(ErrorCode::kOverloaded));
    EXPECT_OK(transaction.ExecuteSql({"COMMIT"}));
    SetMemoryUse(cluster, 50);
    EXPECT_OK(ExecuteOn(cluster, "1", large_query));
  });
}

TEST(MemoryLimit, RefusedResultsAndWritesHaveNoEffectAndReleaseTheirReservations) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    SetMemoryUse(cluster, 78);  // Leaves one database 5 MiB.
    for (const char* prefix : {"", "INSERT INTO items(value) "}) {
      const std::string sql = std::string(prefix) + "SELECT zeroblob(4000) FROM n";
      EXPECT_TRUE(
          ExecuteOn(cluster, "db", FormatSeries(2000) + sql).HasError(ErrorCode::kOverloaded));
      EXPECT_OK(ExecuteOn(cluster, "db", FormatSeries(400) + sql));
    }
    EXPECT_EQ(ExecuteOn(cluster, "db", kCountItems).value().GetInteger(), 400);
  });
}

TEST(MemoryLimit, RefusesQueriesWithinTheMinimumHeadroomBeforeTheNextPeriodicSample) {
  TestClusterOptions options = MakeOptions();
  options.database.min_memory_headroom_bytes = 9 * kMiB;
  RunWithCluster(options, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    for (int attempt = 0; attempt < 10; ++attempt) {
      SetMemoryUse(cluster, 50);
      ASSERT_OK(ExecuteOn(cluster, "db"));
      cluster.GetProcess("us-0").SetResidentBytes(92 * kMiB);
      SleepFor(1ms);
      EXPECT_ERROR(ExecuteOn(cluster, "db"), ErrorCode::kOverloaded, "resident bytes");
    }
  });
}

TEST(MemoryLimit, RunningProgramStopsGrowingBelowItsExemptBytes) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    const std::string sql =
        FormatSeries(200'000) + "SELECT zeroblob(10000) FROM n WHERE i % 20000 = 0";
    const TimePoint start_time = GetTime();
    ASSERT_OK(ExecuteOn(cluster, "db", sql));
    TaskGroup tasks;
    tasks.SpawnTask([&, duration = GetTime() - start_time] {
      SleepFor(duration / 2);
      SetMemoryUse(cluster, 97);
    });
    EXPECT_ERROR(ExecuteOn(cluster, "db", sql), ErrorCode::kOverloaded, "resident bytes");
  });
}

TEST(MemoryLimit, ProgramsOfALargeHolderStopGrowingBeforeOtherDatabasesAreRefused) {
  for (const bool is_in_transaction : {false, true}) {
    RunWithCluster(MakeOptions(), [&](TestCluster& cluster) {
      CreateDatabases(cluster, 2);
      // Each stays below its exempt bytes, and runs on a connection that it already has.
      const std::string sql =
          FormatSeries(100'000) + "SELECT zeroblob(10000) FROM n WHERE i % 10000 = 0";
      const auto run_program = [&](const std::string& name) {
        TestCluster::Client client(cluster, "us-0", name);
        if (is_in_transaction) {
          EXPECT_OK(client.ExecuteSql({"BEGIN"}));
        }
        return client.ExecuteSql({sql});
      };
      ASSERT_OK(run_program("0"));
      ASSERT_OK(run_program("1"));
      size_t refusal_count = 0;
      TaskGroup programs;
      for (int index = 0; index < 16; ++index)
        programs.SpawnTask(
            [&] { refusal_count += run_program("0").HasError(ErrorCode::kOverloaded); });
      programs.SpawnTask([&] { EXPECT_OK(run_program("1")); });
      const auto ledger =
          cluster.CallService("us-0", [](DatabaseService&) { return GetRuntime().GetLedger(); });
      while (ledger->GetTotal(Resource::kSqlConnections) < 17) SleepFor(1ms);
      SetMemoryUse(cluster, 92);
      programs.JoinAll();
      EXPECT_GE(refusal_count, 8);
    });
  }
}

TEST(MemoryLimit, TenantsShareOneBudget) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    CreateDatabases(cluster, 8);
    for (int index = 0; index < 8; ++index) ASSERT_OK(ExecuteOn(cluster, std::to_string(index)));
    SetMemoryUse(cluster, 60);
    size_t refusal_count = 0;
    ASSERT_OK(RunConcurrently(8, 8, [&](size_t index) {
      const auto result =
          ExecuteOn(cluster, std::to_string(index),
                    FormatSeries(30000) + "SELECT length(group_concat(hex(zeroblob(100)))) FROM n");
      EXPECT_TRUE(result || result.HasError(ErrorCode::kOverloaded));
      refusal_count += !result;
      return Status();
    }));
    EXPECT_GT(refusal_count, 0);
    EXPECT_LT(refusal_count, 8);
  });
}

TEST(MemoryLimit, PressureShrinksTheCacheAndSleepsOnlyIdleDatabases) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    const auto& cache_capacity = RegisterGauge("wakedb_memory_cache_capacity_bytes", "");
    CreateDatabases(cluster, 1);
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_OK(ExecuteOn(cluster, "db", kInsertItem));
    TestCluster::Client session(cluster, "us-0", "0");
    ASSERT_OK(session.ExecuteSql({"CREATE TEMP TABLE scratch(value)"}));
    SleepFor(5s);
    EXPECT_TRUE(IsAwake(cluster, "db"));
    SetMemoryUse(cluster, 80);
    SleepFor(5s);
    EXPECT_EQ(cache_capacity.Value(), kMemoryLimitBytes / 8);
    EXPECT_FALSE(IsAwake(cluster, "db"));
    EXPECT_OK(session.ExecuteSql({"SELECT * FROM scratch"}));
    SetMemoryUse(cluster, 30);
    SleepFor(1s);
    EXPECT_GT(cache_capacity.Value(), kMemoryLimitBytes / 8);
    EXPECT_EQ(ExecuteOn(cluster, "db", kCountItems).value().GetInteger(), 1);
  });
}

TEST(MemoryLimit, PressureClosesIdleReplicas) {
  TestClusterOptions options = MakeOptions();
  options.regions = {"us", "eu"};
  RunWithCluster(options, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_EQ(cluster.CountOnReplica({.max_staleness = 5s}), 0);
    SleepFor(3s);
    EXPECT_EQ(cluster.InspectDatabase("us-0").replicas.size(), 1);
    SetMemoryUse(cluster, 80, "eu-0");
    SleepFor(3s);
    EXPECT_EQ(cluster.InspectDatabase("us-0").replicas.size(), 0);
  });
}

TEST(Admission, DatabaseLimitSleepsTheLeastRecentlyUsedInsteadOfRefusing) {
  TestClusterOptions options = MakeOptions();
  options.database.max_open_databases = 4;
  RunWithCluster(options, [](TestCluster& cluster) {
    CreateDatabases(cluster, 8);
    for (int index = 1; index < 8; ++index) {
      EXPECT_OK(ExecuteOn(cluster, "0"));
      EXPECT_OK(ExecuteOn(cluster, std::to_string(index)));
      SleepFor(2s);
    }
    for (int index = 0; index < 8; ++index)
      EXPECT_EQ(IsAwake(cluster, std::to_string(index)), index == 0 || index >= 6) << index;
  });
}

TEST(Admission, DatabaseLimitRefusesAWakeQuicklyIfNoDatabaseIsIdle) {
  TestClusterOptions options = MakeOptions();
  options.database.max_open_databases = 1;
  RunWithCluster(options, [](TestCluster& cluster) {
    const auto& refusals =
        RegisterCounter("wakedb_refusals_total", "", {{"resource", "awake_databases"}});
    const double initial_count = refusals.Value();
    CreateDatabases(cluster, 2);
    ASSERT_OK(ExecuteOn(cluster, "0"));
    const TimePoint start_time = GetTime();
    EXPECT_ERROR(ExecuteOn(cluster, "1"), ErrorCode::kOverloaded, "already has 1 awake databases");
    EXPECT_LT(GetTime() - start_time, 500ms);
    EXPECT_EQ(refusals.Value(), initial_count + 1);
  });
}

TEST(Admission, WakeOutlivesTheRequestThatStartedIt) {
  TestClusterOptions options = MakeOptions();
  options.database.request_timeout = 2s;
  RunWithCluster(options, [](TestCluster& cluster) {
    CreateDatabases(cluster, 1);
    cluster.GetBucket("us").SetInterceptor(
        [end_time = GetTime() + 3s](const InterceptedRequest& request, RequestBehavior&) {
          if (request.key.contains("manifests/")) SleepUntil(end_time);
        });
    EXPECT_TRUE(ExecuteOn(cluster, "0").HasError(ErrorCode::kUnavailable));
    SleepFor(5s);
    EXPECT_TRUE(IsAwake(cluster, "0"));
  });
}

TEST(Admission, OnlyAWorkerWithoutSpareCpuShedsWakes) {
  constexpr uint64_t kSeedCount = 4;
  for (const bool is_starved : {false, true}) {
    const auto test = [&](TestCluster& cluster) {
      CreateDatabases(cluster, 300);
      ASSERT_OK(RunConcurrently(300, 8, [&](size_t index) -> Status {
        const std::string name = std::to_string(index);
        RETURN_IF_ERROR(ExecuteOn(cluster, name, "CREATE TABLE items(value)"));
        return cluster.CallAdministration("us-0", &Administration::SleepDatabase, name,
                                          CacheDrop::kAll);
      }));
      if (is_starved) cluster.GetProcess("us-0").SetTimeSliceCost(100us);
      size_t refusal_count = 0;
      ASSERT_OK(RunConcurrently(300, 300, [&](size_t index) {
        SleepFor(index * 1ms);
        const TimePoint start_time = GetTime();
        const auto result = ExecuteOn(cluster, std::to_string(index), kCountItems);
        EXPECT_TRUE(result ||
                    (result.HasError(ErrorCode::kOverloaded) && GetTime() - start_time < 510ms));
        refusal_count += !result;
        return Status();
      }));
      EXPECT_EQ(refusal_count > 0, is_starved);
      EXPECT_LT(refusal_count, 250);
    };
    for (uint64_t seed = 1; seed <= kSeedCount; ++seed) RunWithCluster(MakeOptions(), test, seed);
  }
}

TEST(Admission, RetriedWakeStartsBeforeNewOnes) {
  constexpr size_t kDatabaseCount = 200;
  RunWithCluster(MakeOptions(), [&](TestCluster& cluster) {
    CreateDatabases(cluster, kDatabaseCount);
    SaturateWorkClass(cluster.GetProcess("us-0"), WorkClass::kWake, 2s);
    cluster.GetProcess("us-0").SetTimeSliceCost(20us);
    const TimePoint end_time = GetTime() + 2s;
    EXPECT_ERROR(ExecuteOn(cluster, "0"), ErrorCode::kOverloaded, "another wake");
    SleepUntil(end_time - 200ms);
    size_t finished_count = 0;
    TaskGroup wakes;
    for (size_t index = 1; index < kDatabaseCount; ++index) {
      wakes.SpawnTask(
          [&, index] { finished_count += ExecuteOn(cluster, std::to_string(index)).has_value(); });
    }
    SleepFor(100ms);
    EXPECT_OK(ExecuteOn(cluster, "0"));
    EXPECT_LT(finished_count, kDatabaseCount / 2);
  });
}

TEST(Admission, ZeroTimeoutDisablesTheWaitsOfQueriesAndWakes) {
  for (const Duration timeout : {0s, 1s}) {
    TestClusterOptions options = MakeOptions();
    options.database.admission_timeout = timeout;
    RunWithCluster(options, [&](TestCluster& cluster) {
      CreateDatabases(cluster, 300);
      SaturateWorkClass(cluster.GetProcess("us-0"), WorkClass::kRead, 5s);
      cluster.GetProcess("us-0").SetTimeSliceCost(20us);
      const Status status = RunConcurrently(300, 300, [&](size_t index) -> Status {
        SleepFor(index * 1ms);
        RETURN_IF_ERROR(ExecuteOn(cluster, std::to_string(index)));
        return {};
      });
      if (timeout == 0s) {
        EXPECT_OK(status);
      } else {
        EXPECT_ERROR(status, ErrorCode::kOverloaded, "no CPU time for the query");
      }
    });
  }
}

TEST(Admission, RefusedWakeReadsNoPack) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::CreateDatabase, "refused",
                                         DatabaseSettings{}));
    SetMemoryUse(cluster, 92);
    cluster.GetBucket("us").SetInterceptor([](const InterceptedRequest& request, RequestBehavior&) {
      if (!request.key.contains("refused")) return;
      EXPECT_TRUE(request.key.contains("manifests/") && !IsWrite(request.operation)) << request.key;
    });
    EXPECT_TRUE(ExecuteOn(cluster, "refused").HasError(ErrorCode::kOverloaded));
    SleepFor(1s);
  });
}

TEST(Admission, NodeThatRefusesWakesStillLocatesARemotePrimary) {
  TestClusterOptions options = MakeOptions();
  options.regions = {"us", "eu"};
  RunWithCluster(options, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    SetMemoryUse(cluster, 92, "eu-0");
    EXPECT_OK(cluster.ExecuteSql("eu-0", {kInsertItem}));
  });
}

TEST(Admission, NodeThatRefusesWakesStillTakesOverADatabaseWithoutLogRecords) {
  TestClusterOptions options = MakeOptions();
  options.nodes_per_region = 2;
  RunWithCluster(options, [](TestCluster& cluster) {
    CreateDatabases(cluster, 1);
    const std::string owner = ExecuteOn(cluster, "0").value().response.node_id;
    const std::string survivor = cluster.GetOtherNodeId(owner);
    SleepFor(1s);
    SetMemoryUse(cluster, 92, survivor);
    cluster.KillNode(owner);
    SleepFor(5s);
    EXPECT_OK(TestCluster::Client(cluster, survivor, "0").ExecuteSql({"SELECT 1"}));
  });
}

TEST(SleepPolicy, OwnershipTimeoutKeepsTheEpochWithoutConnections) {
  TestClusterOptions options = MakeOptions();
  options.database.ownership_timeout = 2min;
  RunWithCluster(options, [](TestCluster& cluster) {
    const auto& connections = RegisterGauge("wakedb_sql_connections", "");
    const double connection_count = connections.Value();
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    const Epoch epoch = cluster.InspectDatabase("us-0").epoch;
    SleepFor(90s);
    EXPECT_EQ(connections.Value(), connection_count);
    ASSERT_OK(ExecuteOn(cluster, "db", kInsertItem));
    EXPECT_EQ(cluster.InspectDatabase("us-0").epoch, epoch);
    SleepFor(125s);
    EXPECT_FALSE(IsAwake(cluster, "db"));
  });
}

TEST(CpuIsolation, LongWriteRestartsAndTakesEffectOnce) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    const std::string long_insert =
        FormatSeries(500000) + "INSERT INTO items(value) SELECT count(*) FROM n";
    CreateDatabases(cluster, 1);
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    const double restart_count = CountIsolatedPrograms("restarted");
    ASSERT_OK_AND_ASSIGN(const QueryResult result,
                         cluster.ExecuteSql("us-0", {"BEGIN", kInsertItem, long_insert, "COMMIT",
                                                     "SELECT total_changes()"}));
    EXPECT_EQ(CountIsolatedPrograms("restarted"), restart_count + 1);
    EXPECT_EQ(result.steps.size(), 5);
    EXPECT_EQ(result.GetInteger(), 2);

    // Only that database is isolated, and only until it has repaid its CPU time.
    const double run_count = CountIsolatedPrograms("run");
    EXPECT_EQ(ExecuteOn(cluster, "db", kCountItems).value().GetInteger(), 2);
    EXPECT_OK(ExecuteOn(cluster, "0"));
    SleepFor(11s);
    EXPECT_OK(ExecuteOn(cluster, "db"));
    EXPECT_EQ(CountIsolatedPrograms("run"), run_count + 1);
  });
}

TEST(CpuIsolation, ProgramWithACommitATransactionOrStreamedRowsIsNotRestarted) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    const std::string long_read = FormatSeries(500000) + "SELECT count(*) FROM n";
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    const double restart_count = CountIsolatedPrograms("restarted");
    TestCluster::Client client(cluster, "us-0", "db");
    ASSERT_OK(client.ExecuteSql({kInsertItem, long_read}));
    SleepFor(11s);
    ASSERT_OK(client.ExecuteSql({"BEGIN", kInsertItem}));
    ASSERT_OK(client.ExecuteSql({long_read, "COMMIT"}));
    SleepFor(11s);
    size_t streamed_bytes = 0;
    const ResultSink sink{[&](std::string_view events) {
      streamed_bytes += events.size();
      return Status();
    }};
    ASSERT_OK(client.ExecuteQuery({MakeProgram({"SELECT zeroblob(100000)", long_read})}, &sink));
    EXPECT_EQ(streamed_bytes / 100000, 1);
    EXPECT_EQ(CountIsolatedPrograms("restarted"), restart_count);
    EXPECT_EQ(ExecuteOn(cluster, "db", kCountItems).value().GetInteger(), 2);
  });
}

TEST(CpuIsolation, LimitsTheReadsOfAnIsolatedDatabaseButNotItsWrites) {
  TestClusterOptions options = MakeOptions();
  options.store_profile = "local";
  options.database.max_isolated_reads = 1;
  options.database.request_timeout = 200ms;
  RunWithCluster(options, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    TaskGroup scan;
    scan.SpawnTask([&] {
      EXPECT_OK(ExecuteOn(cluster, "db", FormatSeries(3000000) + "SELECT count(*) FROM n"));
    });
    SleepFor(200ms);
    EXPECT_OK(ExecuteOn(cluster, "db", kInsertItem));
    EXPECT_TRUE(ExecuteOn(cluster, "db").HasError(ErrorCode::kOverloaded));
  });
}

}  // namespace
}  // namespace wakedb
