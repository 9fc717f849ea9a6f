#include "storage/cache/copy_policy.h"
#include "tests/database/test_cluster.h"
#include "tests/support/forwarding_store.h"

namespace wakedb {
namespace {

const TestClusterOptions kTwoNodes{.regions = {"us", "eu"}, .nodes_per_region = 1};

bool IsGet(const InterceptedRequest& request, std::string_view key_part) {
  return request.operation == StoreOperation::kGet && request.key.contains(key_part);
}

// Sends a read from "eu" at each `interval`, and returns the percentage that a replica has served.
int ReadFromReplica(TestCluster& cluster, Duration duration, Duration interval, Duration bound) {
  int read_count = 0;
  int served_count = 0;
  {
    TaskGroup reads;
    for (const TimePoint end_time = GetTime() + duration; GetTime() < end_time;
         SleepFor(interval), ++read_count) {
      reads.SpawnTask([&] {
        const auto read = cluster.ExecuteSql("eu-0", {kCountItems}, {bound});
        served_count += read && read->response.is_replica;
      });
    }
  }
  return 100 * served_count / read_count;
}

TEST(ReplicaOverload, KeepsAChannelWhoseOwnerProvesProbesDuringALateHeartbeat) {
  RunWithCluster(kTwoNodes, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_EQ(cluster.CountOnReplica({1s}), 0);
    int log_get_count = 0;
    cluster.GetBucket("us").SetInterceptor(
        [&](const InterceptedRequest& request, RequestBehavior& behavior) {
          if (IsPut(request, "nodes/")) behavior.fault = StoreFault::kInternalError;
          // The owner's lease probes have kCommit.
          log_get_count += IsGet(request, "/log/") && request.priority != StorePriority::kCommit;
        });
    EXPECT_EQ(ReadFromReplica(cluster, 7s, 100ms, 300ms), 100);
    EXPECT_EQ(log_get_count, 0);
    cluster.GetBucket("us").SetInterceptor(nullptr);
  });
}

TEST(ReplicaOverload, SweepsTheLogOnlyAsOftenAsItsReadsNeed) {
  RunWithCluster(kTwoNodes, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_EQ(cluster.CountOnReplica({1s}), 0);
    bool is_finished = false;
    int64_t row_count = 0;
    TaskGroup writer;
    writer.SpawnTask([&] {
      for (; !is_finished; SleepFor(500ms), ++row_count)
        EXPECT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
    });
    cluster.SetRegionsPartitioned("us", "eu", true);
    ReadFromReplica(cluster, 10s, 100ms, 3s);
    int log_get_count = 0;
    cluster.GetBucket("us").SetInterceptor([&](const InterceptedRequest& request, auto&) {
      log_get_count += IsGet(request, "/log/") && request.priority != StorePriority::kCommit;
    });
    EXPECT_EQ(ReadFromReplica(cluster, 20s, 100ms, 3s), 100);
    EXPECT_LT(std::exchange(log_get_count, 0), 1800);
    SleepFor(19s);
    EXPECT_LT(log_get_count, 500);

    const int64_t min_row_count = row_count;
    SleepFor(3s);
    const TimePoint start_time = GetTime();
    const auto read = cluster.ExecuteSql("eu-0", {kCountItems}, {2s});
    EXPECT_TRUE(read && read->GetInteger() >= min_row_count);
    EXPECT_LT(GetTime() - start_time, 1s);
    is_finished = true;
    cluster.GetBucket("us").SetInterceptor(nullptr);
  });
}

// Fails the GETs for which `get_error` returns a code.
class FailingStore final : public ForwardingStore {
 public:
  using ErrorSelector =
      std::function<std::optional<ErrorCode>(const std::string& key, std::optional<ByteRange>)>;

  FailingStore(std::shared_ptr<ObjectStore> backend, ErrorSelector get_error)
      : ForwardingStore(std::move(backend)), get_error_(std::move(get_error)) {}

  Result<StoredObject> GetObject(const std::string& key, std::optional<ByteRange> range,
                                 const StoreContext& context) override {
    Result<StoredObject> object = ForwardingStore::GetObject(key, range, context);
    if (const auto code = get_error_(key, range)) return MakeError(*code, "an injected error");
    return object;
  }

 private:
  const ErrorSelector get_error_;
};

TestClusterOptions FailReplicaReads(TestClusterOptions options,
                                    const FailingStore::ErrorSelector& get_error) {
  options.wrap_store = [=](const std::string& node_id, std::shared_ptr<ObjectStore> store) {
    return node_id == "eu-0" ? std::make_shared<FailingStore>(store, get_error) : store;
  };
  return options;
}

TEST(ReplicaOverload, AReplicaThatFailsIsNotRestartedByEachRead) {
  bool is_failing = true;
  int get_count = 0;
  TestClusterOptions options =
      FailReplicaReads(kTwoNodes, [&](const std::string& key, auto) -> std::optional<ErrorCode> {
        get_count += key.contains("/log/") || key.contains("packs/") || key.contains("manifests/");
        if (is_failing && key.contains("/log/")) return ErrorCode::kCorrupt;
        return std::nullopt;
      });
  options.database.replicate_through_store = true;
  RunWithCluster(options, [&](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    get_count = 0;
    EXPECT_EQ(ReadFromReplica(cluster, 30s, 50ms, 5s), 0);
    EXPECT_LT(get_count, 500);
    is_failing = false;
    EXPECT_EQ(cluster.CountOnReplica({5s}), 0);
  });
}

TEST(ReplicaOverload, AFailedCopyOfALayerWaitsAndThenContinues) {
  bool is_failing = true;
  // Of the GETs for copies, by offset.
  std::map<uint64_t, int> get_counts;
  TestClusterOptions options = FailReplicaReads(
      kTwoNodes,
      [&](const std::string& key, std::optional<ByteRange> range) -> std::optional<ErrorCode> {
        if (!key.contains("layers/") || !range || range->size != kCopyChunkBytes)
          return std::nullopt;
        ++get_counts[range->offset];
        if (is_failing && range->offset == 2 * kCopyChunkBytes) return ErrorCode::kCorrupt;
        return std::nullopt;
      });
  options.has_disk_cache = true;
  options.database.storage.upload_part_bytes = 64 * kMiB;
  options.database.storage.working_set_pack_bytes = 0;
  RunWithCluster(options, [&](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_OK(cluster.ExecuteSql(
        "us-0",
        {"INSERT INTO items SELECT value, randomblob(3000) FROM generate_series(1, 8000)"}));
    ASSERT_OK(
        cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kNone));
    const auto read_rows = [&](int count) {
      for (int index = 0; index < count; ++index, SleepFor(200ms)) {
        const uint64_t id = 1 + GenerateRandom() % 8000;
        const std::string sql = fmt::format("SELECT id, value FROM items WHERE id = {}", id);
        EXPECT_EQ(cluster.ExecuteSql("eu-0", {sql}, {10s}).value().GetInteger(), id);
      }
    };
    read_rows(200);
    EXPECT_EQ(get_counts[0], 1);
    EXPECT_LE(get_counts[2 * kCopyChunkBytes], 7);
    is_failing = false;
    read_rows(400);
    EXPECT_EQ(get_counts[0], 1);
    EXPECT_GT(cluster.GetDisk("eu-0").GetAllocatedBytes(), 24'000'000);
  });
}

}  // namespace
}  // namespace wakedb
