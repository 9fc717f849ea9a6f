#include "database/collection/layer_collection.h"
#include "database/common/catalog_entry.h"
#include "database/common/frozen_manifest.h"
#include "store/partitioned_keys.h"
#include "tests/collection/collection_fixture.h"

namespace wakedb {
namespace {

// Database "db" starts in region us. Its commits stay in the log for `flush_interval`.
void RunWithTwoRegions(const std::function<void(CollectionFixture&)>& test) {
  TestClusterOptions options = MakeShortPeriodOptions();
  options.regions = {"us", "eu"};
  options.nodes_per_region = 1;
  options.database.collection.step_interval = 50ms;
  options.database.flush_interval = 1min;
  RunWithFixture(
      [&](CollectionFixture& fixture) {
        ASSERT_OK(fixture.CreateDatabase("db"));
        SleepFor(2s);
        test(fixture);
      },
      options);
}

// Returns the manifest that it has overwritten.
Manifest OverwriteManifest(CollectionFixture& fixture, const std::string& region,
                           const Manifest& manifest, const std::string& name = "db") {
  const auto store =
      CreateScheduledStore({std::shared_ptr<void>(), &fixture.cluster.GetBucket(region)});
  Manifest previous = ReadManifest(*store, name, {kNoDeadline}).value().manifest;
  EXPECT_OK(store->PutObject(MakeManifestKey(name), ShareBytes(EncodeObject(manifest)), {},
                             {kNoDeadline}));
  return previous;
}

Manifest MakeHintTombstone() {
  Manifest tombstone = MakeInitialTombstone();
  ++tombstone.revision;
  tombstone.location_hint = {"us", "us"};
  return tombstone;
}

Result<DatabaseStatus> MoveToEurope(CollectionFixture& fixture) {
  return fixture.cluster.CallAdministration("us-0", &Administration::UpdateDatabase, "db",
                                            DatabaseSettings{"eu"});
}

TEST(LostManifest, HintFreesNeitherTheNameNorTheLayersNorTheLog) {
  for (const bool kills_owner : {false, true}) {
    SCOPED_TRACE(kills_owner);
    RunWithTwoRegions([&](CollectionFixture& fixture) {
      TestCluster& cluster = fixture.cluster;
      ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
      const Manifest lost = OverwriteManifest(fixture, "us", MakeHintTombstone());
      if (!kills_owner) WaitForCollection();
      cluster.KillNode("us-0");
      cluster.StartNode("us-0");
      EXPECT_ERROR(cluster.ExecuteSql("eu-0", {kCountItems}), ErrorCode::kCorrupt, "manifests/db");
      EXPECT_ERROR(fixture.CreateDatabase("db"), ErrorCode::kCorrupt, "manifests/db");
      WaitForCollection();
      OverwriteManifest(fixture, "us", lost);
      ASSERT_OK_AND_ASSIGN(const auto result, cluster.ExecuteSql("us-0", {kCountItems}));
      EXPECT_EQ(result.GetInteger(), 41);
    });
  }
}

TEST(LostManifest, DuplicatesOfItsCreatorsTombstonesFreeNeitherTheNameNorTheLayers) {
  RunWithTwoRegions([](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    const std::string file = fixture.ExportDatabase("db").value();
    Manifest duplicate;
    fixture.bucket.SetInterceptor([&](const InterceptedRequest& request, auto&) {
      if (IsPut(request, "/databases/"))
        duplicate = ReadManifest(*fixture.store, "fork", {kNoDeadline}).value().manifest;
    });
    ASSERT_OK(fixture.ForkDatabase("fork", {"db"}));
    fixture.bucket.SetInterceptor(nullptr);
    ASSERT_TRUE(duplicate.is_tombstone && !duplicate.IsPlaceholder());
    SleepFor(1s);
    const Manifest lost = OverwriteManifest(fixture, "us", duplicate, "fork");
    EXPECT_ERROR(cluster.CallAdministration("eu-0", &Administration::InspectDatabase, "fork"),
                 ErrorCode::kCorrupt, "manifests/fork");
    EXPECT_ERROR(fixture.CreateDatabase("fork"), ErrorCode::kCorrupt, "manifests/fork");
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::DeleteAndPurgeDatabase, "db"));
    WaitForCollection();
    WaitForCollection();
    OverwriteManifest(fixture, "us", lost, "fork");
    EXPECT_FALSE(fixture.ListPaths("layers/").empty());
    EXPECT_TRUE(fixture.HasContent("fork", file));
  });
}

// Leaves "db" frozen in us and live in eu with another row. The entry points to us, and no node
// runs.
void InterruptRelocation(CollectionFixture& fixture) {
  TestCluster& cluster = fixture.cluster;
  const std::string entry_key = MakePartitionedKey(MakeCatalogPath("db"));
  fixture.HoldRequests(StoreOperation::kPut, entry_key);
  ASSERT_OK(MoveToEurope(fixture));
  fixture.WaitForHeldRequest();
  ASSERT_OK(cluster.ExecuteSql("eu-0", {kInsertItem}));
  for (const char* node_id : {"us-0", "eu-0"}) cluster.KillNode(node_id);
  // The new nonce makes the held PUTs fail.
  fixture.bucket.SetInterceptor(nullptr);
  const RegionalStores stores{fixture.store};
  ASSERT_OK_AND_ASSIGN(const auto entry, ReadCatalogEntry(stores, "db", {kNoDeadline}));
  ASSERT_OK(SwapCatalogEntry(stores, "db", entry, "us", {kNoDeadline}));
  fixture.ReleaseRequests();
}

TEST(LostManifest, RestorationDuringM4DoesNotUnfreezeTheSource) {
  RunWithTwoRegions([](CollectionFixture& fixture) {
    ASSERT_NO_FATAL_FAILURE(InterruptRelocation(fixture));
    std::optional<Manifest> lost = OverwriteManifest(fixture, "eu", MakeHintTombstone());
    fixture.bucket.SetInterceptor([&](const InterceptedRequest& request, auto&) {
      if (lost && request.key.contains(MakeCatalogPath("db")))
        OverwriteManifest(fixture, "eu", *std::exchange(lost, std::nullopt));
    });
    const RegionalStores stores{fixture.store,
                                {{"eu", CreateScheduledStore({std::shared_ptr<void>(),
                                                              &fixture.cluster.GetBucket("eu")})}}};
    ASSERT_OK_AND_ASSIGN(const auto frozen, ReadManifest(*fixture.store, "db", {kNoDeadline}));
    EXPECT_ERROR(FinishRelocation(stores, "db", frozen, {kNoDeadline}), ErrorCode::kCorrupt);
    EXPECT_FALSE(lost);
    EXPECT_TRUE(fixture.GetManifest("db").relocation);
  });
}

TEST(LostManifest, HintInTheTargetDoesNotUnfreezeTheSource) {
  RunWithTwoRegions([](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    ASSERT_NO_FATAL_FAILURE(InterruptRelocation(fixture));
    const Manifest lost = OverwriteManifest(fixture, "eu", MakeHintTombstone());
    for (const char* node_id : {"us-0", "eu-0"}) cluster.StartNode(node_id);
    EXPECT_ERROR(cluster.ExecuteSql("us-0", {kCountItems}), ErrorCode::kCorrupt, "manifests/db");
    WaitForCollection();
    OverwriteManifest(fixture, "eu", lost);
    ASSERT_OK_AND_ASSIGN(const auto result, cluster.ExecuteSql("us-0", {kCountItems}));
    EXPECT_EQ(result.GetInteger(), 41);
    EXPECT_OK(fixture.ExportDatabase("db"));
  });
}

TEST(LostManifest, RelocationSurvivesTheReplacementOfAHintDuringItsCopying) {
  RunWithTwoRegions([](CollectionFixture& fixture) {
    bool is_replaced = false;
    MemoryStore& target = fixture.cluster.GetBucket("eu");
    target.SetInterceptor([&](const InterceptedRequest& request, auto&) {
      if (IsPut(request, "layers/") && !std::exchange(is_replaced, true))
        OverwriteManifest(fixture, "eu", MakeHintTombstone());
    });
    EXPECT_OK(MoveToEurope(fixture));
    SleepFor(1min);
    target.SetInterceptor(nullptr);
    EXPECT_TRUE(is_replaced);
    ASSERT_OK(fixture.ExportDatabase("db"));
    EXPECT_EQ(fixture.cluster.InspectDatabase("us-0").data_region, "eu");
  });
}

TEST(LostManifest, RepeatedTombstoneWithARevocationTimeKeepsRelocatedLayers) {
  RunWithTwoRegions([](CollectionFixture& fixture) {
    const std::string file = fixture.ExportDatabase("db").value();
    Manifest tombstone = MakeInitialTombstone();
    ++tombstone.revision;
    tombstone.revocation_time = GetWallTime();
    OverwriteManifest(fixture, "eu", tombstone);
    ASSERT_OK(MoveToEurope(fixture));
    SleepFor(1min);
    const Manifest lost = OverwriteManifest(fixture, "eu", tombstone);
    ASSERT_TRUE(lost.IsLive());
    WaitForCollection();
    OverwriteManifest(fixture, "eu", lost);
    const auto store =
        CreateScheduledStore({std::shared_ptr<void>(), &fixture.cluster.GetBucket("eu")});
    EXPECT_FALSE(ListStoredLayers(*store, lost.GetStorageId(), {kNoDeadline}).value().empty());
    EXPECT_TRUE(fixture.HasContent("db", file));
  });
}

TEST(LostManifest, PurgeOfTheSourceKeepsTheFork) {
  RunWithTwoRegions([](CollectionFixture& fixture) {
    const std::string file = fixture.ExportDatabase("db").value();
    ASSERT_OK(fixture.ForkDatabase("fork", {"db"}));
    const Manifest lost = OverwriteManifest(fixture, "us", MakeHintTombstone(), "fork");
    ASSERT_OK(
        fixture.cluster.CallAdministration("us-0", &Administration::DeleteAndPurgeDatabase, "db"));
    WaitForCollection();
    OverwriteManifest(fixture, "us", lost, "fork");
    EXPECT_FALSE(fixture.ListPaths("layers/").empty());
    EXPECT_TRUE(fixture.HasContent("fork", file));
  });
}

}  // namespace
}  // namespace wakedb
