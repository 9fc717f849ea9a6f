#include <gtest/gtest-spi.h>

#include <deque>

#include "base/metrics.h"
#include "sandbox/linear_memory.h"
#include "storage/manifest.h"
#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

// One MiB is one percent.
const TestClusterOptions kOptions{.nodes_per_region = 1,
                                  .database = {.memory_limit_bytes = 100 * kMiB}};

// Databases "0", "1", ... with one table of random values, and faults of their uploads.
class Tenants {
 public:
  Tenants(TestCluster& cluster, size_t count) : cluster_(cluster) {
    for (size_t index = 0; index < count; ++index) {
      const auto status = cluster.CallAdministration("us-0", &Administration::CreateDatabase,
                                                     std::to_string(index), DatabaseSettings{});
      ids_.push_back(status.value().token.database_id);
      EXPECT_OK(ExecuteSql("us-0", index, "CREATE TABLE blobs(value)"));
    }
  }
  ~Tenants() { cluster_.GetBucket("us").SetInterceptor(nullptr); }

  Result<QueryResult> ExecuteSql(const std::string& node_id, size_t index, const std::string& sql) {
    return TestCluster::Client(cluster_, node_id, std::to_string(index)).ExecuteSql({sql});
  }
  Result<QueryResult> WriteBytes(size_t index, size_t size_bytes,
                                 const std::string& node_id = "us-0") {
    return ExecuteSql(node_id, index,
                      fmt::format("INSERT INTO blobs VALUES (randomblob({}))", size_bytes));
  }
  Status SleepDatabase(size_t index) {
    RETURN_IF_ERROR(cluster_.CallAdministration("us-0", &Administration::SleepDatabase,
                                                std::to_string(index), CacheDrop::kNone));
    return {};
  }

  // Applies `fault` to the PUTs of the layers of the first `count` databases.
  void FailLayerPuts(size_t count, const MemoryStore::Interceptor& fault) {
    cluster_.GetBucket("us").SetInterceptor(
        [this, count, fault](const InterceptedRequest& request, RequestBehavior& behavior) {
          // The profile's rare stalls of 2 s would look like waits behind the failing uploads.
          if (behavior.first_byte_delay >= 2s) behavior.first_byte_delay -= 2s;
          if (std::ranges::any_of(std::span(ids_).first(count), [&](DatabaseId id) {
                return IsPut(request, "layers/" + id.ToString());
              }))
            fault(request, behavior);
        });
  }

 private:
  TestCluster& cluster_;
  std::vector<DatabaseId> ids_;
};

void RefuseRequest(const InterceptedRequest&, RequestBehavior& behavior) {
  behavior.fault = StoreFault::kSlowDown;
}

void DropRequest(const InterceptedRequest&, RequestBehavior& behavior) {
  behavior.first_byte_delay = 1h;
}

const MemoryBudget& GetBudget(TestCluster& cluster, const std::string& node_id) {
  return *cluster.CallService(node_id,
                              [](DatabaseService&) { return &GetRuntime().GetMemoryBudget(); });
}

void SetResidentPercent(TestCluster& cluster, const std::string& node_id, size_t percent) {
  cluster.GetProcess(node_id).SetResidentBytes(percent * kMiB);
  SleepFor(50ms);
}

TEST(MemoryPools, OnlyMemoryPressureFreesPreallocatedConnectionMemories) {
  for (const size_t resident_percent : {68, 80}) {
    RunWithCluster(kOptions, [&](TestCluster& cluster) {
      std::ranges::for_each(MapHugePageMemories(3), AddHugePageMemory);
      SetResidentPercent(cluster, "us-0", resident_percent);
      SleepFor(2s);
      EXPECT_EQ(UnmapHugePageMemories(SIZE_MAX) / kHugePageBytes, resident_percent < 70 ? 3 : 0);
    });
  }
}

TEST(MemoryPools, TailIsReservedFromItsCommitUntilItsFlush) {
  RunWithCluster(kOptions, [](TestCluster& cluster) {
    Tenants tenants(cluster, 1);
    const MemoryBudget& budget = GetBudget(cluster, "us-0");
    EXPECT_EQ(budget.SumReservedBytes(), 0);
    ASSERT_OK(tenants.WriteBytes(0, 100 * kKiB));
    EXPECT_NEAR(budget.SumReservedBytes(), 100 * kKiB, 32 * kKiB);
    ASSERT_OK(tenants.WriteBytes(0, 900 * kKiB));
    EXPECT_NEAR(budget.GetPoolTotals().record_bytes, 1000 * kKiB, 32 * kKiB);
    ASSERT_OK(tenants.WriteBytes(0, 5 * kMiB));
    SleepFor(2s);
    EXPECT_EQ(budget.SumReservedBytes(), 0);
  });
}

TEST(MemoryPools, SmallTailsOfBusyDatabasesStayWithinTheirShareUnderPressure) {
  constexpr size_t kCount = 80;
  RunWithCluster(kOptions, [](TestCluster& cluster) {
    Tenants tenants(cluster, kCount);
    const auto& flush_count = RegisterCounter("wakedb_layer_writes_total", "");
    const MemoryBudget& budget = GetBudget(cluster, "us-0");
    const double initial_count = flush_count.Value();
    SetResidentPercent(cluster, "us-0", 80);
    // Each writes 200 KiB, and is never idle for long enough to be put to sleep.
    ASSERT_OK(RunConcurrently(kCount, kCount, [&](size_t index) -> Status {
      for (int round = 0; round < 10; ++round) {
        RETURN_IF_ERROR(tenants.WriteBytes(index, 20 * kKiB));
        // The first commit of an empty tail needs no share.
        EXPECT_LE(budget.GetPoolTotals().record_bytes, 100 * kMiB / 16 + kCount * 32 * kKiB);
      }
      return {};
    }));
    EXPECT_GE(flush_count.Value() - initial_count, kCount / 2);
  });
}

TEST(MemoryPools, PressureEndsOnlyTheTransactionsThatKeepTheMostFlushedRecords) {
  for (const char* begin_sql : {"BEGIN", "BEGIN CONCURRENT"}) {
    TestClusterOptions options = kOptions;
    options.database.idle_transaction_timeout = 1h;
    RunWithCluster(options, [&](TestCluster& cluster) {
      constexpr size_t kCount = 4;
      Tenants tenants(cluster, kCount);
      const std::string read_sql = "SELECT count(*) FROM blobs";
      // Small statements keep each connection below the size of a large holder.
      const auto write_rows = [&](size_t index, int row_count) {
        for (int row = 0; row < row_count; ++row) ASSERT_OK(tenants.WriteBytes(index, 256 * kKiB));
      };
      std::deque<TestCluster::Client> readers;
      for (size_t index = 0; index < kCount; ++index) {
        write_rows(index, 1);
        readers.emplace_back(cluster, "us-0", std::to_string(index));
        ASSERT_OK(readers.back().ExecuteSql({begin_sql, read_sql}));
        write_rows(index, index == 0 ? 4 : 15);
      }
      // Every tail is flushed by then.
      SleepFor(2 * options.database.flush_interval);
      // Its snapshot has no flushed records.
      TestCluster::Client later_reader(cluster, "us-0", "1");
      ASSERT_OK(later_reader.ExecuteSql({begin_sql, read_sql}));
      SetResidentPercent(cluster, "us-0", 75);
      SleepFor(2s);
      for (TestCluster::Client& reader : readers) EXPECT_OK(reader.ExecuteSql({read_sql}));
      EXPECT_OK(later_reader.ExecuteSql({read_sql}));
      SetResidentPercent(cluster, "us-0", 80);
      SleepFor(3s);
      SetResidentPercent(cluster, "us-0", 50);
      EXPECT_EQ(readers[0].ExecuteSql({read_sql}).value().GetInteger(), 1);
      EXPECT_OK(later_reader.ExecuteSql({read_sql}));
      // One of 4 MiB fits in a sixteenth of the limit beside it.
      size_t expired_count = 0;
      for (size_t index = 1; index < kCount; ++index)
        expired_count += readers[index].ExecuteSql({read_sql}).HasError(ErrorCode::kStreamExpired);
      EXPECT_EQ(expired_count, 2);
    });
  }
}

TEST(MemoryPools, CommitWithoutMemoryFlushesItsOwnTail) {
  for (const bool is_releasing : {false, true}) {
    RunWithCluster(kOptions, [&](TestCluster& cluster) {
      Tenants tenants(cluster, 1);
      // The controller does not flush such a tail: it is in the pool of small ones.
      ASSERT_OK(tenants.WriteBytes(0, 200 * kKiB));
      // Its snapshot keeps the records of the tail after the flush.
      TestCluster::Client client(cluster, "us-0", "0");
      ASSERT_OK(client.ExecuteSql({"BEGIN", "INSERT INTO blobs VALUES (randomblob(300000))"}));
      TaskGroup release;
      if (is_releasing) release.SpawnTask([&] { EXPECT_OK(tenants.SleepDatabase(0)); });
      SetResidentPercent(cluster, "us-0", 93);
      const uint64_t put_bytes = cluster.GetBucket("us").GetStatistics().put_bytes;
      const TimePoint start_time = GetTime();
      EXPECT_OK(client.ExecuteSql({"COMMIT"}));
      EXPECT_LT(GetTime() - start_time, 1s);
      // The layer and its history entry, and the commit.
      EXPECT_GT(cluster.GetBucket("us").GetStatistics().put_bytes - put_bytes, 690 * kKiB);
    });
  }
}

TEST(MemoryPools, CommitWithoutMemoryIsRefusedOnlyIfItsOwnFlushFails) {
  RunWithCluster(kOptions, [](TestCluster& cluster) {
    Tenants tenants(cluster, 2);
    for (const size_t index : {0, 1}) ASSERT_OK(tenants.WriteBytes(index, 200 * kKiB));
    tenants.FailLayerPuts(1, RefuseRequest);
    SetResidentPercent(cluster, "us-0", 91);
    TaskGroup refused_writer;
    refused_writer.SpawnTask([&] {
      EXPECT_ERROR(tenants.WriteBytes(0, 100 * kKiB), ErrorCode::kOverloaded, "memory_limit");
      EXPECT_OK(tenants.WriteBytes(0, 100));
    });
    for (int round = 0; round < 20; ++round)
      EXPECT_OK(tenants.ExecuteSql("us-0", 1, "UPDATE blobs SET value = randomblob(200000)"));
  });
}

TEST(MemoryPools, FailingUploadsDelayNoFlushOfAnotherDatabase) {
  constexpr size_t kFailingCount = 10;
  for (const auto fault : {RefuseRequest, DropRequest}) {
    for (const size_t resident_percent : {75, 85, 93}) {
      RunWithCluster(kOptions, [&](TestCluster& cluster) {
        Tenants tenants(cluster, kFailingCount + 5);
        for (size_t index = 0; index < kFailingCount; ++index)
          ASSERT_OK(tenants.WriteBytes(index, 2 * kMiB));
        tenants.FailLayerPuts(kFailingCount, fault);
        SetResidentPercent(cluster, "us-0", resident_percent);
        // Each has failed at least once by then, and its retries become longer.
        for (size_t index = kFailingCount; index < kFailingCount + 5; ++index) {
          SleepFor(40s);
          SetResidentPercent(cluster, "us-0", 75);
          ASSERT_OK(tenants.WriteBytes(index, kMiB));
          SetResidentPercent(cluster, "us-0", resident_percent);
          const TimePoint start_time = GetTime();
          EXPECT_OK(tenants.SleepDatabase(index));
          EXPECT_LT(GetTime() - start_time, 1s) << resident_percent << "%, database " << index;
        }
      });
    }
  }
}

// Expected to fail: the open part of memory-01.
TEST(MemoryPools, FirstAttemptsOfRefusedUploadsDelayNoFlushOfAnotherDatabase) {
  constexpr size_t kFailingCount = 5;
  Duration sleep_duration{};
  RunWithCluster(kOptions, [&](TestCluster& cluster) {
    Tenants tenants(cluster, kFailingCount + 1);
    for (size_t index = 0; index < kFailingCount; ++index)
      ASSERT_OK(tenants.WriteBytes(index, 2 * kMiB));
    ASSERT_OK(tenants.WriteBytes(kFailingCount, kMiB));
    tenants.FailLayerPuts(kFailingCount, RefuseRequest);
    SetResidentPercent(cluster, "us-0", 93);
    const TimePoint start_time = GetTime();
    EXPECT_OK(tenants.SleepDatabase(kFailingCount));
    sleep_duration = GetTime() - start_time;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(sleep_duration, 1s), "sleep_duration");
}

TEST(MemoryPools, FlushThatFailedOnceOvertakesThoseThatKeepFailing) {
  constexpr size_t kFailingCount = 10;
  RunWithCluster(kOptions, [&](TestCluster& cluster) {
    Tenants tenants(cluster, kFailingCount + 1);
    for (size_t index = 0; index < kFailingCount; ++index)
      ASSERT_OK(tenants.WriteBytes(index, kMiB));
    tenants.FailLayerPuts(kFailingCount, DropRequest);
    SetResidentPercent(cluster, "us-0", 80);
    SleepFor(5min);
    // The rounds meet the holder of the retries' pool at different times of its 64 s.
    for (int round = 0; round < 5; ++round, SleepFor(17s)) {
      ASSERT_OK(tenants.WriteBytes(kFailingCount, 100));
      tenants.FailLayerPuts(kFailingCount + 1, DropRequest);
      ASSERT_OK(tenants.WriteBytes(kFailingCount, 500 * kKiB));
      // Its first flush has returned its buffers by then.
      SleepFor(2500ms);
      tenants.FailLayerPuts(kFailingCount, DropRequest);
      const TimePoint start_time = GetTime();
      EXPECT_OK(tenants.SleepDatabase(kFailingCount));
      EXPECT_LT(GetTime() - start_time, 5s) << "round " << round;
    }
  });
}

TEST(MemoryPools, FlushesFinishUnderPressureIfEachPutOutlastsItsFirstAttempt) {
  RunWithCluster(kOptions, [](TestCluster& cluster) {
    Tenants tenants(cluster, 6);
    for (size_t index = 0; index < 6; ++index) ASSERT_OK(tenants.WriteBytes(index, kMiB));
    tenants.FailLayerPuts(6, [](const InterceptedRequest&, RequestBehavior& behavior) {
      behavior.first_byte_delay = 4s;
    });
    SetResidentPercent(cluster, "us-0", 93);
    SleepFor(3min);
    EXPECT_EQ(GetBudget(cluster, "us-0").SumReservedBytes(), 0);
  });
}

TEST(MemoryPools, TailsOfAnOutageStayWithinTheLimitAndAreFlushedAfterIt) {
  RunWithCluster(kOptions, [](TestCluster& cluster) {
    constexpr size_t kCount = 12;
    Tenants tenants(cluster, kCount);
    tenants.FailLayerPuts(kCount, RefuseRequest);
    size_t written_mib = 0;
    EXPECT_OK(RunConcurrently(kCount, kCount, [&](size_t index) {
      while (tenants.WriteBytes(index, kMiB)) ++written_mib;
      return Status();
    }));
    // By max_tail_bytes alone, they would hold 192 MiB and more.
    EXPECT_LE(written_mib, 75);
    EXPECT_GE(written_mib, 25);
    tenants.FailLayerPuts(0, nullptr);
    SleepFor(20s);
    for (size_t index = 0; index < kCount; ++index) EXPECT_OK(tenants.WriteBytes(index, kMiB));
  });
}

// Kills us-0 after it has written `size_bytes` to each database. Returns with us-1 at the usage.
void FailOverWithTails(TestCluster& cluster, Tenants& tenants, size_t count, size_t size_bytes,
                       size_t resident_percent) {
  for (size_t index = 0; index < count; ++index) ASSERT_OK(tenants.WriteBytes(index, size_bytes));
  cluster.StartNode("us-1");
  SleepFor(2s);
  SetResidentPercent(cluster, "us-1", resident_percent);
  cluster.KillNode("us-0");
}

// Returns whether the database has one row within `timeout`.
bool WaitForTakeover(Tenants& tenants, size_t index, Duration timeout) {
  for (const TimePoint deadline = GetTime() + timeout; GetTime() < deadline; SleepFor(100ms)) {
    if (const auto result = tenants.ExecuteSql("us-1", index, "SELECT count(*) FROM blobs"))
      return result->GetInteger() == 1 && GetTime() < deadline;
  }
  return false;
}

void RunWithStoppedSurvivor(const std::function<void(TestCluster&)>& test) {
  TestClusterOptions options = kOptions;
  options.nodes_per_region = 2;
  RunWithCluster(options, [&](TestCluster& cluster) {
    cluster.StopNode("us-1", 5s);
    test(cluster);
  });
}

TEST(MemoryPools, TakeoverWithoutMemoryFlushesItsTailOrElseInheritsIt) {
  constexpr size_t kCount = 6;
  for (const bool refuses_flushes : {false, true}) {
    RunWithStoppedSurvivor([&](TestCluster& cluster) {
      Tenants tenants(cluster, kCount);
      FailOverWithTails(cluster, tenants, kCount, kMiB, /*resident_percent=*/92);
      tenants.FailLayerPuts(kCount, [&](const auto& request, RequestBehavior& behavior) {
        if (refuses_flushes && !request.bytes->starts_with("WKIT"))
          RefuseRequest(request, behavior);
      });
      EXPECT_OK(RunConcurrently(kCount, kCount, [&](size_t index) {
        EXPECT_TRUE(WaitForTakeover(tenants, index, 15s));
        const auto stored =
            ReadManifest(cluster.GetBucket("us"), std::to_string(index), {kNoDeadline});
        EXPECT_EQ(stored.value().manifest.inherited_tail.has_value(), refuses_flushes);
        return Status();
      }));
      EXPECT_EQ(GetBudget(cluster, "us-1").GetPoolTotals().record_bytes >= kCount * kMiB,
                refuses_flushes);
    });
  }
}

TEST(MemoryPools, TakeoverThatCannotUploadBlocksNoOtherOfItsBucket) {
  RunWithStoppedSurvivor([](TestCluster& cluster) {
    Tenants tenants(cluster, 2);
    FailOverWithTails(cluster, tenants, 2, 2 * kMiB, /*resident_percent=*/85);
    tenants.FailLayerPuts(1, DropRequest);
    EXPECT_FALSE(WaitForTakeover(tenants, 0, 20s));
    EXPECT_TRUE(WaitForTakeover(tenants, 1, 2s));
    tenants.FailLayerPuts(0, nullptr);
    EXPECT_TRUE(WaitForTakeover(tenants, 0, 30s));
  });
}

}  // namespace
}  // namespace wakedb
