#include "storage/manifest.h"
#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

enum class Damage : uint8_t { kOverwritten, kTruncated, kDeleted };

// One node in "us" owns the databases "db" and "neighbor", so that they share a stream.
class DamageTest : public testing::TestWithParam<Damage> {
 protected:
  void RunTest(const std::function<void(TestCluster&)>& test) {
    RunWithCluster(options_, [&](TestCluster& cluster) {
      cluster_ = &cluster;
      ASSERT_OK_AND_ASSIGN(const QueryResult created, cluster.CreateItemsDatabase("us-0"));
      layer_prefix_ = "layers/" + created.response.token.database_id.ToString();
      ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
      ASSERT_OK(cluster.CallAdministration("us-0", &Administration::CreateDatabase, "neighbor",
                                           DatabaseSettings{}));
      ASSERT_OK(ExecuteOnNeighbor("CREATE TABLE items(value)"));
      test(cluster);
      EXPECT_OK(ExecuteOnNeighbor(kInsertItem));
    });
  }

  Result<QueryResult> ExecuteOnNeighbor(const std::string& sql) {
    return TestCluster::Client(*cluster_, "eu-0", "neighbor").ExecuteSql({sql});
  }

  std::vector<std::string> ListKeys(std::string_view key_part) {
    const ObjectListing listing = GetBucket().ListObjects("", "", 100000, {kNoDeadline}).value();
    std::vector<std::string> keys;
    for (const ObjectInfo& object : listing.objects) {
      if (object.key.contains(key_part)) keys.push_back(object.key);
    }
    // By path, without the partition prefix.
    std::ranges::sort(keys, {}, [](const std::string& key) { return key.substr(key.find('/')); });
    return keys;
  }

  void DamageObject(const std::string& key) {
    std::string bytes = original_bytes_[key] =
        GetBucket().GetObject(key, {}, {kNoDeadline}).value().bytes;
    if (GetParam() == Damage::kDeleted) {
      EXPECT_OK(GetBucket().DeleteObject(key, {kNoDeadline}));
      return;
    }
    const size_t size = bytes.size();
    bytes.resize(size / 4);
    if (GetParam() == Damage::kOverwritten) bytes.resize(size, 'x');
    EXPECT_OK(GetBucket().PutObject(key, ShareBytes(bytes), {}, {kNoDeadline}));
  }

  void DamageObjects(std::string_view key_part) {
    for (const std::string& key : ListKeys(key_part)) DamageObject(key);
  }

  void SleepDatabase() {
    EXPECT_OK(cluster_->CallAdministration("us-0", &Administration::SleepDatabase, "db",
                                           CacheDrop::kAll));
    SleepFor(1s);
  }

  void RestartOwner() {
    cluster_->KillNode("us-0");
    cluster_->StartNode("us-0");
    SleepFor(1s);
  }

  void ExpectCorruption(const std::string& node_id, std::string_view expected_key) {
    for (const std::string& sql : {kCountItems, kInsertItem}) {
      EXPECT_ERROR(cluster_->ExecuteSql(node_id, {sql}, {1s}), ErrorCode::kCorrupt, expected_key);
    }
    const auto discard = [](auto&&...) { return Status(); };
    EXPECT_ERROR(cluster_->CallAdministration(node_id, &Administration::ExportDatabase, "db",
                                              discard, discard, /*is_raw=*/false),
                 ErrorCode::kCorrupt, expected_key);
  }

  // Garbage collection first gets the time to delete whatever it would.
  void RepairAndExpectItemCount(int64_t expected_count) {
    SleepFor(1min);
    for (const auto& [key, bytes] : original_bytes_) {
      EXPECT_OK(GetBucket().PutObject(key, ShareBytes(bytes), {}, {kNoDeadline}));
    }
    RestartOwner();
    ASSERT_OK_AND_ASSIGN(const QueryResult result, cluster_->ExecuteSql("eu-0", {kCountItems}));
    EXPECT_EQ(result.GetInteger(), expected_count);
  }

  const std::string& GetLayerPrefix() const { return layer_prefix_; }

  void DisableInlineTails() { options_.database.max_inline_tail_bytes = 0; }

 private:
  MemoryStore& GetBucket() { return cluster_->GetBucket("us"); }

  TestClusterOptions options_{.regions = {"us", "eu"},
                              .nodes_per_region = 1,
                              .store_profile = "local",
                              .database = {.collection = {.retention_period = 0s,
                                                          .grace_period = 0s,
                                                          .creation_timeout = 10s,
                                                          .step_interval = 20ms,
                                                          .pass_interval = 5s,
                                                          .stream_pass_interval = 5s},
                                           .stream = {.max_retained_slots = 20}}};
  TestCluster* cluster_ = nullptr;
  std::string layer_prefix_;
  std::map<std::string, std::string> original_bytes_;
};

TEST_P(DamageTest, Manifest) {
  RunTest([&](TestCluster& cluster) {
    SleepDatabase();
    DamageObjects("manifests/db");
    for (const std::string node_id : {"us-0", "eu-0"}) {
      ExpectCorruption(node_id, "manifests/db");
      EXPECT_ERROR(cluster.CallAdministration(node_id, &Administration::CreateDatabase, "db",
                                              DatabaseSettings{}),
                   ErrorCode::kCorrupt, "manifests/db");
    }
    EXPECT_EQ(cluster.CallAdministration("us-0", &Administration::ListDatabases, "", 10)
                  .value()
                  .databases.size(),
              2);
    RepairAndExpectItemCount(1);
  });
}

TEST_P(DamageTest, CatalogEntry) {
  RunTest([&](TestCluster& cluster) {
    DamageObjects("catalog/db");
    EXPECT_EQ(cluster.ExecuteSql("us-0", {kCountItems}).value().GetInteger(), 1);
    // Only a region without a location hint needs the entry.
    EXPECT_EQ(cluster.ExecuteSql("eu-0", {kCountItems}).value().GetInteger(), 1);
    cluster.KillNode("eu-0");
    ASSERT_OK(cluster.GetBucket("eu").DeleteObject(MakeManifestKey("db"), {kNoDeadline}));
    cluster.StartNode("eu-0");
    ExpectCorruption("eu-0", "catalog/db");
    EXPECT_ERROR(cluster.CallAdministration("eu-0", &Administration::CreateDatabase, "db",
                                            DatabaseSettings{}),
                 ErrorCode::kCorrupt, "catalog/db");
    RepairAndExpectItemCount(1);
  });
}

TEST_P(DamageTest, Layer) {
  RunTest([&](TestCluster&) {
    SleepDatabase();
    DamageObjects(GetLayerPrefix());
    DamageObjects("packs/db");
    ExpectCorruption("eu-0", GetLayerPrefix());
    RepairAndExpectItemCount(1);
  });
}

TEST_P(DamageTest, Segment) {
  DisableInlineTails();
  RunTest([&](TestCluster&) {
    const std::string key = ListKeys("/log/").at(1);
    DamageObject(key);
    RestartOwner();
    ExpectCorruption("eu-0", key);
    RepairAndExpectItemCount(1);
  });
}

TEST_P(DamageTest, TrimMark) {
  RunTest([&](TestCluster& cluster) {
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::SleepDatabase, "neighbor",
                                         CacheDrop::kNone));
    const std::string key = ListKeys("streams/").at(0);
    DamageObject(key);
    RestartOwner();
    ExpectCorruption("eu-0", key);
    EXPECT_OK(ExecuteOnNeighbor(kInsertItem));
    RepairAndExpectItemCount(1);
  });
}

TEST_P(DamageTest, HeartbeatOfADeadOwnerDoesNotDelayTheTakeover) {
  RunTest([&](TestCluster& cluster) {
    cluster.StartNode("us-1");
    SleepFor(1s);
    cluster.KillNode("us-0");
    SleepFor(1ms);
    DamageObjects("nodes/us/us-0");
    ASSERT_OK_AND_ASSIGN(const QueryResult result,
                         cluster.ExecuteSql("us-1", {kInsertItem, kCountItems}));
    EXPECT_EQ(result.GetInteger(), 2);
  });
}

TEST_P(DamageTest, HeartbeatOfALiveOwnerCausesNoTakeover) {
  RunTest([&](TestCluster& cluster) {
    cluster.StartNode("us-1");
    DamageObjects("nodes/us/us-0");
    SleepFor(10s);
    EXPECT_OK(cluster.ExecuteSql("us-1", {kInsertItem}));
    EXPECT_EQ(cluster.InspectDatabase("us-1").epoch, 1);
  });
}

TEST_P(DamageTest, DatabaseThatCannotFlushDoesNotBlockTheTrimOfItsNeighbor) {
  RunTest([&](TestCluster&) {
    DamageObjects("manifests/db");
    const auto write_and_count_slots = [&] {
      for (int index = 0; index < 200; ++index) {
        EXPECT_OK(ExecuteOnNeighbor(kInsertItem));
        SleepFor(1s);
      }
      return ListKeys("/log/").size();
    };
    const size_t first_slot_count = write_and_count_slots();
    EXPECT_LT(write_and_count_slots(), first_slot_count + 40);
    ExpectCorruption("us-0", "manifests/db");
    RepairAndExpectItemCount(1);
  });
}

INSTANTIATE_TEST_SUITE_P(Kinds, DamageTest,
                         testing::Values(Damage::kOverwritten, Damage::kTruncated,
                                         Damage::kDeleted));

}  // namespace
}  // namespace wakedb
