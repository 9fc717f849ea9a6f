#include "base/metrics.h"
#include "tests/database/cache_test_support.h"

namespace wakedb {
namespace {

using enum DatabaseCachePolicy;

// Without a working set pack, each checked row needs its block.
TestClusterOptions MakeOptions(bool replicates) {
  TestClusterOptions options{.has_disk_cache = true};
  options.database.storage.working_set_pack_bytes = 0;
  options.database.storage.replicate_disk_cache = replicates;
  return options;
}

void RestartWithEmptyDisk(TestCluster& cluster, const std::string& node_id) {
  cluster.StopNode(node_id, 5s);
  cluster.GetDisk(node_id).RestoreImage({});
  cluster.StartNode(node_id);
  SleepFor(1s);
}

// Leaves the database only on the disk of the last node in rendezvous order, as after a join.
void MoveFileToLastNode(TestCluster& cluster, const std::vector<std::string>& node_ids) {
  cluster.StopNode(node_ids.back(), 5s);
  cluster.GetDisk(node_ids.back()).RestoreImage(cluster.GetDisk(node_ids[0]).CopyImage());
  cluster.StartNode(node_ids.back());
  RestartWithEmptyDisk(cluster, node_ids[0]);
}

TEST(PeerCache, ANewNodeReadsAndCopiesFromThePeerThatHasTheData) {
  for (const bool reads_peers : {true, false}) {
    TestClusterOptions options = MakeOptions(/*replicates=*/false);
    options.database.storage.read_peer_disks = reads_peers;
    RunWithCluster(options, [&](TestCluster& cluster) {
      CachedItems items(cluster);
      const std::vector<std::string> node_ids = items.RankNodes();
      MoveFileToLastNode(cluster, node_ids);
      items.CheckRows(node_ids[0]);
      EXPECT_EQ(items.layer_get_count == 0, reads_peers);
      EXPECT_EQ(items.pack_get_count == 0, reads_peers);
      if (!reads_peers) return;
      SleepFor(3s);
      EXPECT_EQ(cluster.GetDisk(node_ids[0]).GetAllocatedBytes(), 0);
      ASSERT_OK(cluster.ExecuteSql(node_ids[0],
                                   {"SELECT value FROM items WHERE id IN (50, 1550, 2550)"}));
      SleepFor(3s);
      EXPECT_TRUE(items.IsOnDisk(node_ids[0]));
      EXPECT_EQ(items.layer_get_count, 0);
    });
  }
}

TEST(PeerCache, AFirstWriteOnAPeersManifestWaitsForOneRequest) {
  RunWithCluster(MakeOptions(/*replicates=*/false), [](TestCluster& cluster) {
    CachedItems items(cluster);
    const std::vector<std::string> node_ids = items.RankNodes();
    MoveFileToLastNode(cluster, node_ids);
    cluster.GetBucket("us").SetProfile("local");
    cluster.GetBucket("us").SetInterceptor(
        [](const InterceptedRequest&, RequestBehavior& behavior) {
          behavior.first_byte_delay = 100ms;
        });
    const TimePoint start_time = GetTime();
    ASSERT_OK(cluster.ExecuteSql(node_ids[0], {kInsertItem}));
    EXPECT_LT(GetTime() - start_time, 150ms);
  });
}

TEST(PeerCache, APeersOutdatedManifestHasNoEffect) {
  for (const bool is_deleted : {false, true}) {
    RunWithCluster(MakeOptions(/*replicates=*/false), [&](TestCluster& cluster) {
      CachedItems items(cluster);
      const std::vector<std::string> node_ids = items.RankNodes();
      // Each node that opens it starts a copy.
      items.SetPolicy(node_ids[0], kAlways);
      SleepFor(1s);
      const SimulatedCacheDirectory::Image old_image = cluster.GetDisk(node_ids[0]).CopyImage();
      const std::string sql = "UPDATE items SET value = value || 'x' WHERE id = 50 RETURNING value";
      ASSERT_OK(cluster.ExecuteSql(node_ids[0], {"UPDATE items SET value = 7 WHERE id = 50"}));
      items.Sleep(node_ids[0]);
      if (is_deleted) {
        ASSERT_OK(cluster.DeleteDatabase(node_ids[0], "db", /*purges=*/false));
      }
      for (const std::string& node_id : {node_ids.back(), node_ids[0]})
        cluster.StopNode(node_id, 5s);
      cluster.GetDisk(node_ids.back()).RestoreImage(old_image);
      cluster.GetDisk(node_ids[0]).RestoreImage({});
      for (const std::string& node_id : {node_ids.back(), node_ids[0]}) cluster.StartNode(node_id);
      SleepFor(1s);

      const auto& outdated_count =
          RegisterCounter("wakedb_cached_manifest_wakes_total",
                          "Wakes that started on a cached manifest.", {{"outcome", "outdated"}});
      const double initial_count = outdated_count.Value();
      const auto result = cluster.ExecuteSql(node_ids[0], {sql});
      SleepFor(3s);
      EXPECT_EQ(outdated_count.Value(), initial_count + 1);
      if (is_deleted) {
        EXPECT_TRUE(result.HasError(ErrorCode::kNotFound));
        EXPECT_EQ(cluster.GetDisk(node_ids[0]).GetAllocatedBytes(), 0);
      } else {
        ASSERT_OK(result);
        EXPECT_EQ(std::get<std::string>(result->steps.back().rows.at(0).at(0)), "7x");
      }
    });
  }
}

TEST(PeerCache, AFaultyPeerCostsOnlyABoundedWait) {
  using Fault = std::function<void(TestCluster&, const std::string&)>;
  const Fault faults[] = {
      [](TestCluster& cluster, const auto& id) { cluster.KillNode(id); },
      [](TestCluster& cluster, const auto& id) { cluster.GetProcess(id).SetPaused(true); },
      [](TestCluster& cluster, const auto& id) { cluster.GetDisk(id).SetStalled(true); },
      [](TestCluster& cluster, const auto& id) { cluster.GetDisk(id).latency = 40ms; },
      [](TestCluster& cluster, const auto& id) { cluster.GetDisk(id).is_broken = true; },
      [](TestCluster& cluster, const auto& id) { cluster.GetDisk(id).DamageSectors(8); },
      [](TestCluster& cluster, const auto& id) { cluster.GetDisk(id).RestoreImage({}); }};
  for (const Fault& inject_fault : faults) {
    for (const bool is_awake : {false, true}) {
      SCOPED_TRACE(fmt::format("fault={} is_awake={}", &inject_fault - faults, is_awake));
      RunWithCluster(MakeOptions(/*replicates=*/false), [&](TestCluster& cluster) {
        CachedItems items(cluster);
        const std::vector<std::string> node_ids = items.RankNodes();
        MoveFileToLastNode(cluster, node_ids);
        if (is_awake) {
          ASSERT_OK(cluster.ExecuteSql(node_ids[0], {"SELECT max(id) FROM items"}));
        }
        inject_fault(cluster, node_ids.back());
        const TimePoint start_time = GetTime();
        items.CheckRows(node_ids[0]);
        // The slow disk can serve those rows in one batch, after which it gets only one probe.
        if (cluster.GetDisk(node_ids.back()).latency == 40ms) {
          ASSERT_OK(cluster.ExecuteSql(node_ids[0],
                                       {"SELECT value FROM items WHERE id IN (1550, 2550)"}));
        }
        EXPECT_GT(items.layer_get_count, 0);
        // 30 serial reads of the slow disk would take 1.2 s.
        EXPECT_LT(GetTime() - start_time, 500ms);
      });
    }
  }
}

TEST(PeerCache, ANodeThatLacksCpuTimeKeepsReadingFromItsPeer) {
  RunWithCluster(MakeOptions(/*replicates=*/false), [](TestCluster& cluster) {
    CachedItems items(cluster);
    const std::vector<std::string> node_ids = items.RankNodes();
    MoveFileToLastNode(cluster, node_ids);
    items.CheckRowsWithoutCpuTime(node_ids[0]);
    EXPECT_EQ(items.layer_get_count, 0);
    EXPECT_EQ(items.pack_get_count, 0);
  });
}

TEST(PeerCache, TheRefillOfALostDiskYieldsToTheQueriesThatReadFromAPeer) {
  TestClusterOptions options = MakeOptions(/*replicates=*/false);
  options.database.storage.base_layer_bytes = 8 * kMiB;
  RunWithCluster(options, [](TestCluster& cluster) {
    CachedItems items(cluster);
    ASSERT_OK(cluster.ExecuteSql("us-0", {"INSERT INTO items SELECT value, randomblob(3000) FROM "
                                          "generate_series(3001, 30000)"}));
    items.SetPolicy("us-0", kAlways);
    items.Sleep("us-0");
    SleepFor(30s);
    const std::vector<std::string> node_ids = items.RankNodes();
    MoveFileToLastNode(cluster, node_ids);
    cluster.GetSimulation().SetLinkBandwidth(node_ids.back(), node_ids[0], 50'000'000);
    items.layer_get_count = 0;
    Duration max_latency{};
    for (int index = 0; index < 200; ++index, SleepFor(10ms)) {
      const int id = 3001 + index * 131;
      const std::string sql = fmt::format("SELECT id, value FROM items WHERE id = {}", id);
      const TimePoint start_time = GetTime();
      EXPECT_EQ(cluster.ExecuteSql(node_ids[0], {sql}).value().GetInteger(), id);
      if (index > 0) max_latency = std::max(max_latency, GetTime() - start_time);
      // The wake's first read can be answered before its claim, for which the next one would wait.
      if (index == 0) SleepFor(100ms);
    }
    EXPECT_LT(ToMilliseconds(max_latency), 15);
    EXPECT_GT(cluster.GetDisk(node_ids[0]).GetAllocatedBytes(), 8 * kMiB);
    SleepFor(10s);
    EXPECT_GT(cluster.GetDisk(node_ids[0]).GetAllocatedBytes(), 87'000'000);
    EXPECT_EQ(items.layer_get_count, 0);
  });
}

TEST(PeerCache, ABusyNodePassesAShareOfItsWakesToTheirSecondCopies) {
  struct Case {
    double first_utilization;
    double second_utilization;
    int min_passed_count;
    int max_passed_count;
  };
  for (const Case& expected :
       {Case{0.55, 0, 0, 0}, Case{0.7, 0.2, 10, 30}, Case{0.7, 0.55, 0, 0}, Case{1, 0.2, 40, 40}}) {
    SCOPED_TRACE(fmt::format("{} {}", expected.first_utilization, expected.second_utilization));
    TestClusterOptions options = MakeOptions(/*replicates=*/true);
    options.nodes_per_region = 4;
    RunWithCluster(options, [&](TestCluster& cluster) {
      CachedItems items(cluster);
      const std::vector<std::string> node_ids = items.RankNodes();
      std::vector<std::string> names;
      for (int index = 0; names.size() < 40; ++index) {
        const std::string name = fmt::format("fork-{}", index);
        if (items.RankNodes(name) != node_ids) continue;
        names.push_back(name);
        ASSERT_OK(cluster.CallAdministration("us-0", &Administration::ForkDatabase, name,
                                             ForkSource{"db"},
                                             DatabaseSettings{.cache_policy = kAlways}));
      }
      SleepFor(40s);
      cluster.GetProcess(node_ids[0]).SetCpuUtilization(expected.first_utilization);
      cluster.GetProcess(node_ids[1]).SetCpuUtilization(expected.second_utilization);
      SleepFor(5s);
      cluster.GetBucket("us").SetProfile("local");
      int page_get_count = 0;
      cluster.GetBucket("us").SetInterceptor(
          [&](const InterceptedRequest& request, RequestBehavior& behavior) {
            behavior.first_byte_delay = 100ms;
            page_get_count += request.operation == StoreOperation::kGet &&
                              (request.key.contains("layers/") || request.key.contains("packs/"));
          });
      std::map<std::string, int> wake_counts;
      Duration max_latency{};
      for (const std::string& name : names) {
        const TimePoint start_time = GetTime();
        ASSERT_OK_AND_ASSIGN(
            const QueryResult write,
            TestCluster::Client(cluster, node_ids[0], name).ExecuteSql({kInsertItem}));
        max_latency = std::max(max_latency, GetTime() - start_time);
        ++wake_counts[write.response.node_id];
      }
      EXPECT_GE(wake_counts[node_ids[1]], expected.min_passed_count);
      EXPECT_LE(wake_counts[node_ids[1]], expected.max_passed_count);
      EXPECT_EQ(wake_counts[node_ids[0]] + wake_counts[node_ids[1]], 40);
      // One request to the store, as on the first node.
      EXPECT_LT(ToMilliseconds(max_latency), 150);
      EXPECT_EQ(page_get_count, 0);
      cluster.GetBucket("us").SetInterceptor(nullptr);
    });
  }
}

TEST(PeerCache, APeerDropsALayerThatItsReaderFoundDamaged) {
  RunWithCluster(MakeOptions(/*replicates=*/false), [](TestCluster& cluster) {
    CachedItems items(cluster);
    const std::vector<std::string> node_ids = items.RankNodes();
    MoveFileToLastNode(cluster, node_ids);
    SimulatedCacheDirectory& disk = cluster.GetDisk(node_ids.back());
    SimulatedCacheDirectory::Image image = disk.CopyImage();
    for (auto& [offset, sector] : image.begin()->second) {
      if (offset > 0) sector[0] ^= 1;
    }
    disk.RestoreImage(image);
    const auto& layer_errors = RegisterCounter("wakedb_layer_errors_total",
                                               "Reads that found a layer damaged or missing.");
    const double initial_error_count = layer_errors.Value();
    items.CheckRows(node_ids[0]);
    EXPECT_EQ(layer_errors.Value(), initial_error_count);
    SleepFor(2s);
    EXPECT_LT(disk.GetAllocatedBytes(), CachedItems::kMinBytes);
  });
}

TEST(PeerCache, AnOldCopyServesOnlyTheLayersThatAreStillListed) {
  RunWithCluster(MakeOptions(/*replicates=*/false), [](TestCluster& cluster) {
    CachedItems items(cluster);
    const std::vector<std::string> node_ids = items.RankNodes();
    MoveFileToLastNode(cluster, node_ids);
    ASSERT_OK(cluster.ExecuteSql(node_ids[0], {"UPDATE items SET value = 7 WHERE id = 50"}));
    items.Sleep(node_ids[0]);
    RestartWithEmptyDisk(cluster, node_ids[0]);
    EXPECT_EQ(
        cluster.ExecuteSql(node_ids[0], {"SELECT value FROM items WHERE id = 50"})->GetInteger(),
        7);
    items.CheckRows(node_ids[0]);
    EXPECT_EQ(items.layer_get_count, 0);
  });
}

TEST(PeerCache, ARollingRestartAndALostDiskCauseNoMiss) {
  for (const bool replicates : {true, false}) {
    RunWithCluster(MakeOptions(replicates), [&](TestCluster& cluster) {
      CachedItems items(cluster);
      const std::vector<std::string> node_ids = items.RankNodes();
      SleepFor(10s);
      EXPECT_EQ(items.IsOnDisk(node_ids[1]), replicates);
      size_t get_count = items.layer_get_count;
      for (const std::string& node_id : node_ids) {
        const std::string other_id = cluster.GetOtherNodeId(node_id);
        cluster.StopNode(node_id, 5s);
        items.CheckRows(other_id);
        items.Sleep(other_id);
        SleepFor(10s);
        cluster.StartNode(node_id);
        SleepFor(1s);
        get_count += items.layer_get_count;
      }
      EXPECT_EQ(get_count == 0, replicates);
      EXPECT_FALSE(items.IsOnDisk(node_ids[2]));
      if (!replicates) return;
      RestartWithEmptyDisk(cluster, node_ids[0]);
      SleepFor(10s);
      EXPECT_TRUE(items.IsOnDisk(node_ids[0]));
      EXPECT_EQ(items.layer_get_count, 0);
    });
  }
}

TEST(PeerCache, ASecondCopyDoesNotDisplaceAFirstCopyOfEqualValue) {
  TestClusterOptions options = MakeOptions(/*replicates=*/true);
  options.nodes_per_region = 2;
  options.database.storage.cache_bytes = 9 * kMiB;
  RunWithCluster(options, [](TestCluster& cluster) {
    CachedItems items(cluster);
    std::string name = "fork";
    while (items.RankNodes(name) == items.RankNodes()) name += "x";
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::ForkDatabase, name,
                                         ForkSource{"db"}, DatabaseSettings()));
    for (int round = 0; round < 20; ++round) {
      for (const std::string& database : {std::string("db"), name}) {
        const std::string sql = fmt::format(
            "SELECT value FROM items WHERE id IN ({0}, {0} + 700, {0} + 1400)", 70 * round);
        ASSERT_OK(TestCluster::Client(cluster, "us-0", database).ExecuteSql({sql}));
        items.Sleep("us-0", CacheDrop::kMemory, database);
      }
    }
    for (const std::string& database : {std::string("db"), name}) {
      const auto status =
          cluster.CallAdministration("us-0", &Administration::InspectDatabase, database);
      EXPECT_EQ(status->cached_bytes, status->layer_bytes) << database;
      // No copy was evicted and made again.
      EXPECT_LT(cluster.GetDisk(items.RankNodes(database)[0]).written_bytes,
                3 * CachedItems::kMinBytes);
    }
  });
}

TEST(PeerCache, OtherRegionsAreNotAsked) {
  TestClusterOptions options = MakeOptions(/*replicates=*/true);
  options.regions = {"us", "eu"};
  options.nodes_per_region = 1;
  options.region_round_trip = 2ms;
  RunWithCluster(options, [](TestCluster& cluster) {
    CachedItems items(cluster);
    SleepFor(10s);
    EXPECT_EQ(cluster.GetDisk("eu-0").GetAllocatedBytes(), 0);
    cluster.StopNode("eu-0", 5s);
    cluster.GetDisk("eu-0").RestoreImage(cluster.GetDisk("us-0").CopyImage());
    cluster.StartNode("eu-0");
    RestartWithEmptyDisk(cluster, "us-0");
    items.CheckRows("us-0");
    EXPECT_GT(items.layer_get_count, 0);
  });
}

TEST(CachePolicy, AlwaysAppliesToEachOfManyForksWhileTheBucketIsSlow) {
  RunWithCluster(MakeOptions(/*replicates=*/false), [](TestCluster& cluster) {
    constexpr size_t kForkCount = 300;
    CachedItems items(cluster);
    items.Sleep("us-0");
    cluster.GetBucket("us").SetInterceptor(
        [](const InterceptedRequest&, RequestBehavior& behavior) {
          behavior.first_byte_delay = 600ms;
        });
    ASSERT_OK(RunConcurrently(kForkCount, kForkCount, [&](size_t index) -> Status {
      RETURN_IF_ERROR(cluster.CallAdministration("us-0", &Administration::ForkDatabase,
                                                 fmt::format("fork-{}", index), ForkSource{"db"},
                                                 DatabaseSettings{.cache_policy = kAlways}));
      return {};
    }));
    cluster.GetBucket("us").SetInterceptor({});
    SleepFor(2min);
    size_t cached_count = 0;
    for (size_t index = 0; index < kForkCount; ++index) {
      const DatabaseStatus status =
          cluster
              .CallAdministration("us-0", &Administration::InspectDatabase,
                                  fmt::format("fork-{}", index))
              .value();
      cached_count += status.cached_bytes == status.layer_bytes;
    }
    EXPECT_EQ(cached_count, kForkCount);
  });
}

TEST(CachePolicy, AlwaysFillsASleepingDatabaseAndNeverErasesIt) {
  TestClusterOptions options = MakeOptions(/*replicates=*/true);
  options.database.collection.pass_interval = 20s;
  RunWithCluster(options, [](TestCluster& cluster) {
    CachedItems items(cluster);
    const std::vector<std::string> node_ids = items.RankNodes();
    items.Sleep("us-0", CacheDrop::kAll);
    SleepFor(10s);
    EXPECT_EQ(cluster.InspectDatabase("us-0").cached_bytes, 0);
    const Epoch epoch = cluster.InspectDatabase("us-0").epoch;

    items.SetPolicy(node_ids[2], kAlways);
    SleepFor(2s);
    const DatabaseStatus status = cluster.InspectDatabase(node_ids[2]);
    EXPECT_GT(status.layer_bytes, CachedItems::kMinBytes);
    EXPECT_EQ(status.cached_bytes, status.layer_bytes);
    EXPECT_EQ(status.epoch, epoch);

    // Garbage collection repeats the fill.
    items.Sleep("us-0", CacheDrop::kAll);
    SleepFor(2min);
    EXPECT_TRUE(items.IsOnDisk(node_ids[0]) && items.IsOnDisk(node_ids[1]));

    cluster.KillNode(node_ids[1]);
    SleepFor(5s);
    items.SetPolicy(node_ids[2], kNever);
    EXPECT_EQ(cluster.GetDisk(node_ids[0]).GetAllocatedBytes(), 0);
    cluster.StartNode(node_ids[1]);
    items.CheckRows(node_ids[0]);
    SleepFor(10s);
    for (const std::string& node_id : node_ids)
      EXPECT_EQ(cluster.GetDisk(node_id).GetAllocatedBytes(), 0);
  });
}

TEST(CachePolicy, APinnedForkSharesItsSourcesFileAlsoWithAPeer) {
  RunWithCluster(MakeOptions(/*replicates=*/false), [](TestCluster& cluster) {
    CachedItems items(cluster);
    const std::vector<std::string> node_ids = items.RankNodes();
    std::string name = "fork";
    while (items.RankNodes(name) != node_ids) name += "x";
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::ForkDatabase, name,
                                         ForkSource{"db"},
                                         DatabaseSettings{.cache_policy = kAlways}));
    SleepFor(2s);
    const auto status = cluster.CallAdministration("us-0", &Administration::InspectDatabase, name);
    EXPECT_EQ(status->cached_bytes, status->layer_bytes);
    EXPECT_LT(cluster.GetDisk(node_ids[0]).GetAllocatedBytes(), 2 * CachedItems::kMinBytes);
    MoveFileToLastNode(cluster, node_ids);
    items.CheckRows(node_ids[0], name);
    EXPECT_EQ(items.layer_get_count + items.pack_get_count, 0);
  });
}

TEST(CachePolicy, ASourceFollowsItsPinnedForkOnlyWhileItIsPinned) {
  RunWithCluster(MakeOptions(/*replicates=*/true), [](TestCluster& cluster) {
    CachedItems items(cluster);
    const std::vector<std::string> node_ids = items.RankNodes();
    std::string name = "fork";
    while (items.RankNodes(name) != std::vector{node_ids[0], node_ids[2], node_ids[1]}) name += "x";
    items.SetPolicy(node_ids[0], kAlways);
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::ForkDatabase, name,
                                         ForkSource{"db"}, DatabaseSettings()));
    SleepFor(1min);
    EXPECT_TRUE(items.IsOnDisk(node_ids[2]));
    EXPECT_LT(cluster.GetDisk(node_ids[2]).GetAllocatedBytes(), 2 * CachedItems::kMinBytes);

    cluster.StopNode(node_ids[0], 5s);
    items.CheckRows(node_ids[2], name);
    EXPECT_EQ(items.layer_get_count + items.pack_get_count, 0);
    items.Sleep(node_ids[2], CacheDrop::kMemory, name);

    // The stopped node misses the change, and offers the source as pinned.
    items.SetPolicy(node_ids[1], kAuto);
    RestartWithEmptyDisk(cluster, node_ids[2]);
    cluster.StartNode(node_ids[0]);
    SleepFor(1min);
    EXPECT_FALSE(items.IsOnDisk(node_ids[2]));
  });
}

TEST(CachePolicy, APinIsAppliedAlthoughTheBucketRefusesBackgroundReadsAtThatTime) {
  RunWithCluster(MakeOptions(/*replicates=*/false), [](TestCluster& cluster) {
    CachedItems items(cluster);
    items.Sleep("us-0", CacheDrop::kAll);
    cluster.GetBucket("us").SetInterceptor([](const auto& request, RequestBehavior& behavior) {
      if (request.priority == StorePriority::kBackground && request.key.contains("manifests/"))
        behavior.fault = StoreFault::kInternalError;
    });
    items.SetPolicy("us-0", kAlways);
    SleepFor(5s);
    EXPECT_TRUE(items.IsOnDisk(items.RankNodes()[0]));
  });
}

TEST(CachePolicy, APinDoesNotCopyTheDatabaseToAReplicasRegion) {
  TestClusterOptions options = MakeOptions(/*replicates=*/true);
  options.regions = {"us", "eu"};
  options.nodes_per_region = 1;
  RunWithCluster(options, [](TestCluster& cluster) {
    CachedItems items(cluster);
    items.SetPolicy("us-0", kAlways);
    for (int round = 0; round < 5; ++round, SleepFor(2s))
      ASSERT_OK(cluster.ExecuteSql("eu-0", {"SELECT * FROM sqlite_schema"}, {.max_staleness = 1h}));
    EXPECT_GT(cluster.GetDisk("eu-0").GetAllocatedBytes(), 0);
    EXPECT_FALSE(items.IsOnDisk("eu-0"));
  });
}

TEST(CachePolicy, NeedsFormatLevel4) {
  RunWithCluster({.get_format_level = [](const std::string&) { return FormatLevel::kV3; }},
                 [](TestCluster& cluster) {
                   EXPECT_ERROR(cluster.CallAdministration(
                                    "us-0", &Administration::CreateDatabase, std::string("db"),
                                    DatabaseSettings{.cache_policy = kNever}),
                                ErrorCode::kUnavailable, "format level 4");
                 });
}

}  // namespace
}  // namespace wakedb
