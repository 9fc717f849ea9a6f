#pragma once

#include "cluster/placement.h"
#include "tests/database/test_cluster.h"

namespace wakedb {

// The database "db" with about 6 MB, and what its wakes request from the bucket of "us".
class CachedItems {
 public:
  static constexpr uint64_t kMinBytes = 6'000'000;

  explicit CachedItems(TestCluster& cluster) : cluster_(cluster) {
    EXPECT_OK(cluster.CreateItemsDatabase("us-0"));
    EXPECT_OK(cluster.ExecuteSql(
        "us-0", {"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 3000) "
                 "INSERT INTO items(value) SELECT randomblob(2000) FROM n"}));
    expected_text_ = ReadRows("us-0");
    Sleep("us-0");
    cluster.GetBucket("us").SetInterceptor([this](const InterceptedRequest& request, auto&) {
      if (request.operation != StoreOperation::kGet) return;
      layer_get_count += request.key.contains("layers/");
      pack_get_count += request.key.contains("packs/");
    });
  }
  ~CachedItems() { cluster_.GetBucket("us").SetInterceptor(nullptr); }

  // The nodes of "us" in the rendezvous order of `name`.
  std::vector<std::string> RankNodes(std::string_view name = "db") const {
    std::vector<std::string> ids = cluster_.ListNodeIds();
    std::erase_if(ids, [](const std::string& id) { return !id.starts_with("us"); });
    std::ranges::sort(ids, std::greater(), [&](const std::string& id) {
      return ComputePlacementScore(id, ComputeChecksum(name));
    });
    return ids;
  }

  void Sleep(const std::string& node_id, CacheDrop cache_drop = CacheDrop::kMemory,
             const std::string& name = "db") {
    EXPECT_OK(
        cluster_.CallAdministration(node_id, &Administration::SleepDatabase, name, cache_drop));
    SleepFor(1s);
  }

  void SetPolicy(const std::string& node_id, DatabaseCachePolicy policy) {
    EXPECT_OK(cluster_.CallAdministration(node_id, &Administration::UpdateDatabase,
                                          std::string("db"),
                                          DatabaseSettings{.cache_policy = policy}));
  }

  // Checks 30 scattered rows, and resets the counts before that.
  void CheckRows(const std::string& node_id, const std::string& name = "db") {
    layer_get_count = pack_get_count = 0;
    EXPECT_TRUE(ReadRows(node_id, name) == expected_text_);
  }

  // The same for 15 serial reads, while the node runs only once in 60 ms.
  void CheckRowsWithoutCpuTime(const std::string& node_id) {
    bool is_finished = false;
    TaskGroup scheduler;
    scheduler.SpawnTask([&] {
      for (; !is_finished; SleepFor(50us)) {
        cluster_.GetProcess(node_id).SetPaused(true);
        SleepFor(60ms);
        cluster_.GetProcess(node_id).SetPaused(false);
      }
    });
    layer_get_count = pack_get_count = 0;
    for (int id = 50; id < 3000; id += 200) {
      const std::string sql = fmt::format("SELECT id, value FROM items WHERE id = {}", id);
      EXPECT_EQ(cluster_.ExecuteSql(node_id, {sql}).value().GetInteger(), id);
    }
    is_finished = true;
  }

  bool IsOnDisk(const std::string& node_id) const {
    return cluster_.GetDisk(node_id).GetAllocatedBytes() >= kMinBytes;
  }

  size_t layer_get_count = 0;
  size_t pack_get_count = 0;

 private:
  std::string ReadRows(const std::string& node_id, const std::string& name = "db") {
    const auto result =
        TestCluster::Client(cluster_, node_id, name)
            .ExecuteSql(
                {"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 100 FROM n WHERE i < 2900) "
                 "SELECT group_concat(hex(value)) FROM n CROSS JOIN items ON id = i"});
    EXPECT_OK(result);
    return result ? std::get<std::string>(result->steps.back().rows.at(0).at(0)) : "";
  }

  TestCluster& cluster_;
  std::string expected_text_;
};

}  // namespace wakedb
