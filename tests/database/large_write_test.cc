#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

TEST(LargeWrite, BulkCommitKeepsItsOwnAndEarlierPagesCached) {
  TestClusterOptions options{.nodes_per_region = 1};
  options.database.storage.max_write_set_memory_bytes = 128 * kKiB;
  RunWithCluster(options, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_OK(
        cluster.ExecuteSql("us-0", {"CREATE TABLE other AS SELECT zeroblob(50000) AS value"}));
    for (const int size_bytes : {400'000, 300'000}) {
      ASSERT_OK(cluster.ExecuteSql(
          "us-0", {fmt::format("REPLACE INTO items VALUES (1, randomblob({}))", size_bytes)}));
      ASSERT_OK_AND_ASSIGN(
          const QueryResult result,
          cluster.ExecuteSql(
              "us-0",
              {"SELECT length(hex(items.value) || hex(other.value)) / 2 FROM items, other"}));
      EXPECT_EQ(result.GetInteger(), size_bytes + 50'000);
      EXPECT_EQ(result.response.timing.store_request_count, 0);
    }
  });
}

TEST(LargeWrite, LogTailStaysBelowItsLimitsWhileFlushesStall) {
  TestClusterOptions options;
  options.database.flush_tail_bytes = 64 * kKiB;
  options.database.max_tail_bytes = 256 * kKiB;
  options.database.max_tail_image_bytes = 512 * kKiB;
  for (const auto& [value_bytes, limit_bytes] :
       {std::pair(8000, 256 * kKiB), {20000, 768 * kKiB}}) {
    RunWithCluster(options, [&](TestCluster& cluster) {
      ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
      cluster.GetBucket("us").SetInterceptor(
          [end_time = GetTime() + 8s](const InterceptedRequest& request, RequestBehavior&) {
            if (IsPut(request, "layers/")) SleepUntil(end_time);
          });
      uint64_t max_tail_bytes = 0;
      for (int index = 0; index < 60; ++index) {
        ASSERT_OK(cluster.ExecuteSql(
            "us-0",
            {fmt::format("INSERT INTO items(value) VALUES (randomblob({}))", value_bytes)}));
        max_tail_bytes = std::max(max_tail_bytes, cluster.InspectDatabase("us-0").log_tail_bytes);
      }
      EXPECT_GT(max_tail_bytes, limit_bytes - 56 * kKiB);
      EXPECT_LE(max_tail_bytes, limit_bytes);
    });
  }
}

}  // namespace
}  // namespace wakedb
