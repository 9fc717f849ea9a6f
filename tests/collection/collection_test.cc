#include "database/collection/pins.h"
#include "log/stream_objects.h"
#include "store/partitioned_keys.h"
#include "tests/collection/collection_fixture.h"

namespace wakedb {
namespace {

TestClusterOptions MakeZeroRetentionOptions() {
  TestClusterOptions options = MakeShortPeriodOptions();
  options.database.collection.retention_period = 0s;
  options.database.collection.grace_period = 1s;
  return options;
}

bool IsBackgroundPut(const InterceptedRequest& request, std::string_view key_part) {
  return request.operation == StoreOperation::kPut &&
         request.priority == StorePriority::kBackground && request.key.contains(key_part);
}

TEST(Collection, ObjectCountStaysBoundedForADatabaseThatNeverSleeps) {
  RunWithFixture([](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    size_t max_layer_count = 0;
    for (int index = 0; index < 1500; ++index) {
      ASSERT_OK(fixture.UpdateRow("db"));
      SleepFor(400ms);
      max_layer_count = std::max(max_layer_count, fixture.ListPaths("layers/").size());
    }
    const Manifest manifest = fixture.GetManifest("db");
    RecordProperty("version", std::to_string(manifest.snapshot.lineage.version));
    RecordProperty("max_layer_count", std::to_string(max_layer_count));
    EXPECT_EQ(manifest.epoch, 1);
    EXPECT_GT(manifest.snapshot.lineage.version, 500);
    EXPECT_LT(max_layer_count, 80);
    WaitForCollection();
    EXPECT_EQ(fixture.ListPaths("layers/"), fixture.ListLivePaths({"db"}));
    EXPECT_OK(fixture.ExportDatabase("db"));
  });
}

TEST(Collection, OutputOfACompactionThatOverlapsManyFlushesIsKept) {
  RunWithFixture(
      [](CollectionFixture& fixture) {
        fixture.bucket.SetInterceptor([](const InterceptedRequest& request, RequestBehavior&) {
          if (IsBackgroundPut(request, "layers/")) SleepFor(4s);
        });
        ASSERT_OK(fixture.CreateDatabase("db"));
        for (int index = 0; index < 200; ++index) {
          ASSERT_OK(fixture.UpdateRow("db"));
          ASSERT_OK(fixture.ExportDatabase("db"));
          SleepFor(300ms);
        }
        EXPECT_GT(fixture.GetManifest("db").min_retained_version, 0);
      },
      MakeZeroRetentionOptions());
}

TEST(Collection, AddsFewPutsPerWakeWriteSleepCycle) {
  RunWithFixture([](CollectionFixture& fixture) {
    constexpr int kCycleCount = 200;
    const auto put_count = std::make_shared<int>();
    fixture.bucket.SetInterceptor([put_count](const InterceptedRequest& request, RequestBehavior&) {
      if (IsBackgroundPut(request, "manifests/")) ++*put_count;
    });
    ASSERT_OK(fixture.CreateDatabase("db"));
    for (int cycle = 0; cycle < kCycleCount; ++cycle) {
      ASSERT_OK(fixture.UpdateRow("db"));
      SleepFor(10s);
    }
    RecordProperty("put_count", *put_count);
    EXPECT_GE(fixture.GetManifest("db").epoch, kCycleCount);
    EXPECT_GT(*put_count, 0);
    EXPECT_LT(*put_count, kCycleCount / 20);
  });
}

TEST(Collection, ScanRateIsFixedAndSleepingDatabasesGetNoWrite) {
  TestClusterOptions options = MakeShortPeriodOptions();
  options.database.collection.step_interval = 500ms;
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.SleepDatabase("db"));
    const uint64_t revision = fixture.GetManifest("db").revision;
    const auto counts = std::make_shared<std::map<StoreOperation, size_t>>();
    fixture.bucket.SetInterceptor([counts](const InterceptedRequest& request, RequestBehavior&) {
      // The stream writer has yet to delete the segments of "db".
      if (request.key.contains("/log/") && request.operation == StoreOperation::kDelete) return;
      if (request.priority == StorePriority::kBackground) ++(*counts)[request.operation];
    });
    constexpr size_t kForkCount = 3000;
    const TimePoint start_time = GetTime();
    ASSERT_OK(RunConcurrently(kForkCount, 3000, [&](size_t index) -> Status {
      RETURN_IF_ERROR(fixture.cluster.CallAdministration(
          fmt::format("us-{}", index % 3), &Administration::ForkDatabase,
          fmt::format("fork{}", index), ForkSource{"db"}, DatabaseSettings{}));
      return {};
    }));
    RecordProperty("forks_per_second",
                   std::to_string(kForkCount / ToSeconds(GetTime() - start_time)));
    EXPECT_EQ(fixture.GetManifest("db").revision, revision);

    counts->clear();
    // The mean is 2% below the limit, which is about the noise of 100 s.
    SleepFor(400s);
    RecordProperty("get_count", std::to_string((*counts)[StoreOperation::kGet]));
    RecordProperty("list_count", std::to_string((*counts)[StoreOperation::kList]));
    EXPECT_EQ((*counts)[StoreOperation::kPut] + (*counts)[StoreOperation::kDelete], 0);
    EXPECT_LT((*counts)[StoreOperation::kGet] + (*counts)[StoreOperation::kList], 3 * 400 * 20);

    const uint64_t list_count = fixture.bucket.GetStatistics().list_count;
    const Manifest source = fixture.GetManifest("db");
    EXPECT_EQ(ListPinnedLayers(*fixture.store, source.GetStorageId(), {kNoDeadline}).value().size(),
              source.snapshot.layers.size());
    EXPECT_LT(fixture.bucket.GetStatistics().list_count - list_count, 100);
  };
  RunWithFixture(test, options);
}

TEST(Collection, ForkOfAForkSurvivesTheDeletionAndRecreationOfItsAncestors) {
  RunWithFixture([](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.ForkDatabase("child", {"db"}));
    ASSERT_OK(fixture.UpdateRow("child"));
    ASSERT_OK(fixture.ForkDatabase("grandchild", {"child"}));
    ASSERT_OK_AND_ASSIGN(const std::string file, fixture.ExportDatabase("child"));
    ASSERT_OK(fixture.DeleteDatabase("db"));
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.ReplaceAllLayers("child"));
    WaitForCollection();
    EXPECT_TRUE(fixture.HasContent("grandchild", file));
    ASSERT_OK(fixture.DeleteDatabase("child"));
    WaitForCollection();
    EXPECT_TRUE(fixture.HasContent("grandchild", file));
    EXPECT_EQ(fixture.ListPaths("layers/"), fixture.ListLivePaths({"db", "grandchild"}));

    ASSERT_OK(fixture.store->PutObject(MakePartitionedKey("packs/child"), ShareBytes("pack"), {},
                                       {kNoDeadline}));
    ASSERT_OK(fixture.DeleteDatabase("db"));
    ASSERT_OK(fixture.DeleteDatabase("grandchild"));
    WaitForCollection();
    fixture.ExpectNoDatabaseObjects();
  });
}

TEST(Collection, NameRecreatedInAnotherBucketLeavesTheFirstBucketCollectable) {
  TestClusterOptions options = MakeShortPeriodOptions();
  options.regions = {"us", "eu"};
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.ForkDatabase("fork", {"db"}));
    ASSERT_OK(fixture.UpdateAllRows("db"));
    ASSERT_OK(fixture.DeleteDatabase("db"));
    ASSERT_OK(fixture.cluster.CreateItemsDatabase("eu-0"));
    WaitForCollection();
    EXPECT_EQ(fixture.ListPaths("layers/"), fixture.ListLivePaths({"fork"}));
    EXPECT_OK(fixture.ExportDatabase("db"));
  };
  RunWithFixture(test, options);
}

TEST(Collection, ForkThatReplacedItsInheritedLayersReleasesItsPin) {
  RunWithFixture([](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.ForkDatabase("fork", {"db"}));
    ASSERT_OK(fixture.ReplaceAllLayers("db"));
    WaitForCollection();
    EXPECT_EQ(fixture.ListPaths("pins/").size(), 2);
    ASSERT_OK(fixture.ReplaceAllLayers("fork"));
    WaitForCollection();
    EXPECT_EQ(fixture.ListPaths("pins/"), PathSet());
    // The pin lasts for most of that wait, and only one visit in 16 finds the layers that it kept.
    WaitForCollection();
    EXPECT_EQ(fixture.ListPaths("layers/"), fixture.ListLivePaths({"db", "fork"}));
  });
}

TEST(Collection, ForkWhosePinLandsAfterTheCollectionIsRefused) {
  for (const bool deletes_source : {false, true}) {
    const auto test = [&](CollectionFixture& fixture) {
      ASSERT_OK(fixture.CreateDatabase("db"));
      fixture.HoldRequests(StoreOperation::kPut, "pins/");
      TaskGroup group;
      group.SpawnTask([&] {
        EXPECT_ERROR(fixture.ForkDatabase("fork", {"db"}), ErrorCode::kUnavailable, "expired");
      });
      fixture.WaitForHeldRequest();
      EXPECT_OK(deletes_source ? fixture.DeleteDatabase("db") : fixture.ReplaceAllLayers("db"));
      SleepFor(20s);
      fixture.ReleaseRequests();
    };
    RunWithFixture(test, MakeZeroRetentionOptions());
  }
}

TEST(Collection, FailedForkRemovesItsPinAtOnce) {
  TestClusterOptions options = MakeShortPeriodOptions();
  options.database.collection = {.pass_interval = 24h};
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    fixture.HoldRequests(StoreOperation::kPut, "pins/");
    TaskGroup group;
    group.SpawnTask([&] {
      EXPECT_ERROR(fixture.ForkDatabase("fork", {"db"}), ErrorCode::kAlreadyExists, "fork");
    });
    fixture.WaitForHeldRequest();
    EXPECT_OK(fixture.CreateDatabase("fork"));
    fixture.ReleaseRequests();
    group.JoinAll();
    EXPECT_EQ(fixture.ListPaths("pins/"), PathSet());
  };
  RunWithFixture(test, options);
}

TEST(Collection, ImportPausedPastTheCreationTimeoutIsFencedAndLeavesNothing) {
  RunWithFixture([](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK_AND_ASSIGN(const std::string file, fixture.ExportDatabase("db"));
    ASSERT_OK(fixture.DeleteDatabase("db"));
    size_t offset = 0;
    const ByteSource read_slowly = [&](std::span<char> buffer) -> Result<size_t> {
      const size_t size = file.copy(buffer.data(), buffer.size(), offset);
      offset += size;
      if (offset == file.size()) WaitForCollection();
      return size;
    };
    EXPECT_ERROR(fixture.cluster.CallAdministration("us-0", &Administration::ImportDatabase, "copy",
                                                    read_slowly, DatabaseSettings{}),
                 ErrorCode::kUnavailable, "cancelled");
    WaitForCollection();
    fixture.ExpectNoDatabaseObjects();
    EXPECT_OK(fixture.CreateDatabase("copy"));
  });
}

TEST(Collection, LayersThatOnlyALogRecordNamesAreKept) {
  RunWithFixture([](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    SleepFor(1s);
    fixture.HoldRequests(StoreOperation::kPut, "manifests/", StorePriority::kFlush);
    ASSERT_OK_AND_ASSIGN(const CommitToken expected_token, fixture.UpdateAllRows("db"));
    const PathSet paths = fixture.ListPaths("layers/");
    WaitForCollection();
    EXPECT_LT(fixture.GetManifest("db").snapshot.commit.lsn, expected_token.lsn);
    EXPECT_EQ(fixture.ListPaths("layers/"), paths);
    fixture.ReleaseRequests();
    WaitForCollection();
    CommitToken token;
    EXPECT_OK(fixture.ExportDatabase("db", &token));
    EXPECT_EQ(token, expected_token);
  });
}

TEST(Collection, DelayedDeletionsHarmNoLaterForkOrDatabase) {
  RunWithFixture([](CollectionFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.ReplaceAllLayers("db"));
    fixture.HoldRequests(StoreOperation::kDelete, "layers/");
    fixture.WaitForHeldRequest();
    // By this node's clock the token is still retained. The manifest decides.
    fixture.cluster.GetProcess("us-0").ShiftWallClock(-1h);
    EXPECT_ERROR(fixture.ForkDatabase("old", {"db", token}), ErrorCode::kInvalidArgument,
                 "retention");
    ASSERT_OK(fixture.ForkDatabase("fork", {"db"}));
    ASSERT_OK(fixture.DeleteDatabase("db"));
    ASSERT_OK(fixture.CreateDatabase("db"));
    WaitForCollection();
    fixture.ReleaseRequests();
    WaitForCollection();
    EXPECT_OK(fixture.ExportDatabase("fork"));
    EXPECT_OK(fixture.ExportDatabase("db"));
  });
}

TEST(Collection, ReaderAndExportThatOutliveTheGracePeriodGetRetryableErrors) {
  const TestClusterOptions options = MakeZeroRetentionOptions();
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.SleepDatabase("db"));
    const Manifest manifest = fixture.GetManifest("db");
    const auto storage = CreateStorageEngine({});
    const auto pages =
        storage->OpenPageStore(*fixture.store, manifest.database_id, manifest.snapshot);
    const auto expire_snapshot = [&](uint64_t, const CommitToken&) {
      Status replaced = fixture.ReplaceAllLayers("db");
      WaitForCollection();
      return replaced;
    };
    EXPECT_ERROR(fixture.cluster.CallAdministration(
                     "us-0", &Administration::ExportDatabase, "db", expire_snapshot,
                     [](std::string_view) { return Status(); }, /*is_raw=*/false),
                 ErrorCode::kUnavailable, "expired");
    ReadContext context{kNoDeadline};
    EXPECT_ERROR(pages->GetVisibleSnapshot()->ReadPage(9, context), ErrorCode::kUnavailable,
                 "expired");

    // The loss of a listed layer is corruption.
    for (const std::string& path : fixture.ListLivePaths({"db"})) {
      ASSERT_OK(fixture.store->DeleteObject(MakePartitionedKey(path), {kNoDeadline}));
    }
    pages->InstallBase(fixture.GetManifest("db").snapshot);
    EXPECT_ERROR(pages->GetVisibleSnapshot()->ReadPage(9, context), ErrorCode::kCorrupt, "missing");
    EXPECT_ERROR(fixture.ExportDatabase("db"), ErrorCode::kCorrupt, "missing");
  };
  RunWithFixture(test, options);
}

TEST(Collection, DeadNodesDatabaseIsPutToSleepAndItsStreamIsTrimmed) {
  TestClusterOptions options = MakeShortPeriodOptions();
  options.database.flush_interval = 1h;
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    SleepFor(1s);
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.UpdateRow("db"));
    const Owner owner = fixture.GetManifest("db").owner.value();
    fixture.cluster.GetProcess(owner.node_id).Kill();
    // Disables the scan over the databases, so that the scan over the streams must recover it (G1).
    fixture.HoldRequests(StoreOperation::kList, "databases/");
    SleepFor(1min);
    EXPECT_EQ(fixture.GetManifest("db").owner, std::nullopt);
    EXPECT_EQ(fixture.GetManifest("db").snapshot.commit.lsn, token.lsn);

    const StreamObjects objects(*fixture.store, owner.stream_id);
    ASSERT_OK(objects.CreateSlot(0, ShareBytes("a late PUT"), {kNoDeadline}));
    // A segment behind the first seal, as an interrupted trim or release 0.1.0 leaves it.
    const SlotNumber late_slot =
        objects.ReadTrimMark({kNoDeadline}).value().first_retained_slot + 1;
    const EncodedRuns runs = EncodeRuns(
        {{std::make_shared<const LogRecord>(LogRecord{token.database_id, 1, {token.lsn + 2}})}});
    ASSERT_OK(fixture.store->PutObject(
        MakeSlotKey(owner.stream_id, late_slot),
        ShareBytes(AssembleSegment({owner.stream_id, late_slot}, {&runs})), {}, {kNoDeadline}));
    SleepFor(1min);
    ASSERT_OK_AND_ASSIGN(const auto slots, objects.ListSlots(kNoDeadline));
    EXPECT_GE(slots.size(), StreamOptions().window);
    for (const SlotNumber slot : slots) {
      EXPECT_EQ(objects.ReadSlot(slot, {kNoDeadline}).value().kind, SlotKind::kSeal);
    }
  };
  RunWithFixture(test, options);
}

}  // namespace
}  // namespace wakedb
