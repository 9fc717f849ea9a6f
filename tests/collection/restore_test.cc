#include "storage/database_record.h"
#include "storage/layer_key.h"
#include "storage/pack/pack_format.h"
#include "storage/restore_history.h"
#include "tests/collection/collection_fixture.h"

namespace wakedb {
namespace {

TestClusterOptions MakeLongRetentionOptions() {
  TestClusterOptions options = MakeShortPeriodOptions();
  options.database.collection.retention_period = 1h;
  return options;
}

// Unlike an export, it causes no flush.
std::string ReadRows(CollectionFixture& fixture, const std::string& name) {
  const auto result = TestCluster::Client(fixture.cluster, "us-0", name)
                          .ExecuteSql({"SELECT group_concat(hex(substr(value, 1, 4))) FROM items"});
  return std::get<std::string>(result.value().steps.at(0).rows.at(0).at(0));
}

Result<VerificationReport> VerifyDatabase(CollectionFixture& fixture,
                                          bool includes_history = true) {
  return fixture.cluster.CallAdministration("us-0", &Administration::VerifyDatabase, "db",
                                            includes_history);
}

// A second call repairs the object.
void FlipBit(CollectionFixture& fixture, const std::string& key, size_t offset) {
  std::string bytes = fixture.store->GetObject(key, {}, {kNoDeadline}).value().bytes;
  bytes.at(offset) ^= 1;
  EXPECT_OK(fixture.store->PutObject(key, ShareBytes(bytes), {}, {kNoDeadline}));
}

TEST(Restore, IsExactAcrossFlushesSleepsTakeoversBulkCommitsAndCompactions) {
  struct Commit {
    CommitToken token;
    WallTime time;
    std::string rows;
  };
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    std::vector<Commit> commits;
    for (int index = 1; index <= 200; ++index) {
      ASSERT_OK_AND_ASSIGN(const CommitToken token,
                           index % 90 < 2 ? fixture.UpdateAllRows("db") : fixture.UpdateRow("db"));
      commits.push_back({token, GetWallTime(), ReadRows(fixture, "db")});
      if (index % 45 == 0) {
        const std::string owner = fixture.GetManifest("db").owner.value().node_id;
        fixture.cluster.GetProcess(owner).Kill();
        fixture.cluster.StartNode(owner);
        SleepFor(5s);
      }
      if (index % 70 == 0) {
        ASSERT_OK(fixture.SleepDatabase("db"));
      }
      SleepFor(300ms);
    }
    WaitForCollection();
    const SnapshotLineage lineage = fixture.GetManifest("db").snapshot.lineage;
    EXPECT_GT(lineage.version, lineage.history.back().sequence) << "no compaction ran";
    EXPECT_OK(VerifyDatabase(fixture));
    for (const auto& [token, time, rows] : commits) {
      for (const ForkSource& source : {ForkSource{"db", token}, ForkSource{"db", {}, time}}) {
        const std::string name = fmt::format("fork-{}-{}", token.lsn, source.token.has_value());
        ASSERT_OK_AND_ASSIGN(const DatabaseStatus status, fixture.ForkDatabase(name, source));
        EXPECT_EQ(status.token.lsn, token.lsn);
        EXPECT_EQ(ReadRows(fixture, name), rows);
        EXPECT_OK(fixture.ExportDatabase(name));
      }
    }
  };
  RunWithFixture(test, MakeLongRetentionOptions());
}

TEST(Restore, RefusesTargetsThatSelectNoRetainedCommit) {
  RunWithFixture([](CollectionFixture& fixture) {
    const auto expect_refusal = [&](const ForkSource& source, const std::string& message) {
      EXPECT_ERROR(fixture.ForkDatabase("refused", source), ErrorCode::kInvalidArgument, message);
    };
    ASSERT_OK_AND_ASSIGN(const CommitToken first, fixture.CreateDatabase("db"));
    const WallTime first_time = GetWallTime();
    SleepFor(1s);
    ASSERT_OK_AND_ASSIGN(const CommitToken last, fixture.UpdateRow("db"));
    ASSERT_OK_AND_ASSIGN(const DatabaseStatus fork, fixture.ForkDatabase("fork", {"db"}));
    expect_refusal({"fork", first}, "does not belong");
    expect_refusal({"fork", CommitToken{fork.token.database_id, first.lsn}}, "before the creation");
    expect_refusal({"db", CommitToken{last.database_id, last.lsn + 1}}, "beyond the last commit");
    expect_refusal({"db", {}, GetWallTime() + 1min}, "future");
    expect_refusal({"db", {}, first_time - 10s}, "before the creation");
    expect_refusal({"db", first, first_time}, "not both");
    WaitForCollection();
    EXPECT_OK(VerifyDatabase(fixture));
    expect_refusal({"db", first}, "retention period");
    expect_refusal({"db", {}, first_time}, "retention period");
    // An old commit that was current until recently is retained.
    ASSERT_OK(fixture.ReplaceAllLayers("db"));
    SleepFor(15s);
    ASSERT_OK(fixture.ForkDatabase("restored", {"db", last}));
    EXPECT_TRUE(fixture.HasContent("restored", fixture.ExportDatabase("fork").value()));
  });
}

TEST(Restore, NodeClocksThatJumpForwardExpireNothing) {
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.CreateDatabase("db"));
    ASSERT_OK_AND_ASSIGN(const std::string file, fixture.ExportDatabase("db"));
    ASSERT_OK(fixture.ReplaceAllLayers("db"));
    for (const Duration offset : {100h, -100h}) {
      for (const char* node_id : {"us-0", "us-1", "us-2"}) {
        fixture.cluster.GetProcess(node_id).ShiftWallClock(offset);
      }
      WaitForCollection();
      const std::string name = fmt::format("restored{}", offset / 1h);
      ASSERT_OK(fixture.ForkDatabase(name, {"db", token}));
      EXPECT_TRUE(fixture.HasContent(name, file));
    }
  };
  RunWithFixture(test, MakeLongRetentionOptions());
}

TEST(Restore, NodeClockThatIsBehindAcceptsTheTimeOfACommit) {
  RunWithFixture([](CollectionFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.CreateDatabase("db"));
    const WallTime time = GetWallTime();
    SleepFor(1s);
    ASSERT_OK(fixture.UpdateRow("db"));
    fixture.cluster.GetProcess("us-0").ShiftWallClock(-1h);
    ASSERT_OK_AND_ASSIGN(const DatabaseStatus fork, fixture.ForkDatabase("fork", {"db", {}, time}));
    EXPECT_EQ(fork.token.lsn, token.lsn);
  });
}

TEST(Restore, IsExactWithinAFlushThatWasUploadedInParts) {
  TestClusterOptions options = MakeLongRetentionOptions();
  options.database.flush_tail_bytes = 4 * kMiB;
  options.database.flush_interval = 1min;
  options.database.storage.upload_part_bytes = 64 * kKiB;
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    std::vector<std::pair<CommitToken, std::string>> commits;
    for (int index = 0; index < 10; ++index) {
      ASSERT_OK_AND_ASSIGN(const QueryResult result,
                           fixture.cluster.ExecuteSql(
                               "us-0", {"INSERT INTO items(value) VALUES (randomblob(30000))"}));
      commits.emplace_back(result.response.token, ReadRows(fixture, "db"));
    }
    ASSERT_OK(fixture.SleepDatabase("db"));
    const HistoryLink link = fixture.GetManifest("db").snapshot.lineage.history.back();
    EXPECT_EQ(link.part_count, 4);
    ASSERT_OK(fixture.ReplaceAllLayers("db"));
    WaitForCollection();
    for (const auto& [token, rows] : commits) {
      const std::string name = fmt::format("fork-{}", token.lsn);
      ASSERT_OK(fixture.ForkDatabase(name, {"db", token}));
      EXPECT_EQ(ReadRows(fixture, name), rows);
    }
    LayerId part_id = link.object_id;
    part_id.nonce = link.first_part_nonce + link.part_count - 1;
    FlipBit(fixture, MakeLayerKey(part_id), 40);
    EXPECT_ERROR(VerifyDatabase(fixture), ErrorCode::kCorrupt, MakeLayerKey(part_id));
  };
  RunWithFixture(test, options);
}

TEST(Restore, DamagedHistoryIsReportedWithItsKey) {
  RunWithFixture([](CollectionFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.UpdateRow("db"));
    ASSERT_OK(fixture.SleepDatabase("db"));
    const HistoryLink link = fixture.GetManifest("db").snapshot.lineage.history.back();
    const std::string key = MakeLayerKey(link.object_id);
    for (const uint64_t offset : {link.offset, link.offset + link.base_size_bytes}) {
      FlipBit(fixture, key, offset + 20);
      EXPECT_ERROR(fixture.ForkDatabase("fork", {"db", token}), ErrorCode::kCorrupt, key);
      ASSERT_OK(fixture.UpdateRow("db"));
      EXPECT_ERROR(VerifyDatabase(fixture), ErrorCode::kCorrupt, key);
      EXPECT_OK(VerifyDatabase(fixture, /*includes_history=*/false));
      FlipBit(fixture, key, offset + 20);
    }
  });
}

TEST(Restore, LostHistoryEntryHidesOnlyItsOwnCommits) {
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.SleepDatabase("db"));
    // The first entry is a bulk commit, whose state is only in the next entry.
    ASSERT_OK(fixture.UpdateRow("db"));
    ASSERT_OK(fixture.SleepDatabase("db"));
    std::vector<std::pair<HistoryLink, std::string>> entries;
    // Entries 4 and 16 replace all earlier links.
    while (entries.size() < 18) {
      entries.emplace_back(fixture.GetManifest("db").snapshot.lineage.history.back(),
                           ReadRows(fixture, "db"));
      ASSERT_OK(fixture.UpdateRow("db"));
      ASSERT_OK(fixture.SleepDatabase("db"));
    }
    const DatabaseId database_id = fixture.GetManifest("db").database_id;
    for (size_t lost_index = 1; lost_index < entries.size(); ++lost_index) {
      const HistoryLink& lost = entries[lost_index].first;
      const std::string key = MakeLayerKey(lost.object_id);
      FlipBit(fixture, key, lost.offset + 20);
      for (size_t index = 0; index < lost_index; ++index) {
        const std::string name = fmt::format("fork-{}-{}", lost_index, index);
        ASSERT_OK(fixture.ForkDatabase(
            name, {"db", CommitToken{database_id, entries[index].first.end_lsn}}));
        EXPECT_EQ(ReadRows(fixture, name), entries[index].second) << name;
      }
      const HistoryLink& previous = entries[lost_index - 1].first;
      EXPECT_ERROR(fixture.ForkDatabase("fork", {"db", std::nullopt, previous.end_time}),
                   ErrorCode::kCorrupt, CommitToken(database_id, previous.end_lsn).ToString());
      FlipBit(fixture, key, lost.offset + 20);
    }
  };
  RunWithFixture(test, MakeLongRetentionOptions());
}

TEST(Restore, VerificationCoversDroppedLayersWhileTheyAreRetained) {
  RunWithFixture([](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.SleepDatabase("db"));
    const std::string key = MakeLayerKey(fixture.GetManifest("db").snapshot.layers.back().id);
    ASSERT_OK(fixture.ReplaceAllLayers("db"));
    FlipBit(fixture, key, 40);
    EXPECT_OK(VerifyDatabase(fixture, /*includes_history=*/false));
    EXPECT_ERROR(VerifyDatabase(fixture), ErrorCode::kCorrupt, key);
    WaitForCollection();
    EXPECT_OK(VerifyDatabase(fixture));
  });
}

TEST(Restore, VerificationSucceedsIfUnreadHistoryExpires) {
  TestClusterOptions options = MakeShortPeriodOptions();
  options.database.collection.retention_period = 3s;
  options.database.collection.grace_period = 2s;
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.SleepDatabase("db"));
    const std::string path = MakeLayerPath(fixture.GetManifest("db").snapshot.layers.back().id);
    ASSERT_OK(fixture.ReplaceAllLayers("db"));
    ASSERT_OK(fixture.SleepDatabase("db"));
    const auto held = std::make_shared<Future<bool>>();
    const auto released = std::make_shared<Future<bool>>();
    const TimePoint expiry_time = GetTime() + 5s;
    fixture.bucket.SetInterceptor([=](const InterceptedRequest& request, auto&) {
      // Before `expiry_time`, a full visit of the collector would read `path` and be held too.
      if (request.key.contains(kDatabaseRecordPrefix)) SleepUntil(expiry_time);
      if (request.operation != StoreOperation::kGet || !request.key.contains(path)) return;
      held->SetValue(true);
      released->WaitForValue();
    });
    TaskGroup verification;
    verification.SpawnTask([&] { EXPECT_OK(VerifyDatabase(fixture)); });
    ASSERT_NE(held->WaitForValue(GetTime() + 10min), nullptr);
    const TimePoint deadline = GetTime() + 55s;
    while (fixture.ListPaths("layers/").contains(path) && GetTime() < deadline) SleepFor(100ms);
    EXPECT_FALSE(fixture.ListPaths("layers/").contains(path));
    released->SetValue(true);
  };
  RunWithFixture(test, options);
}

TEST(Restore, VerificationListsADamagedWakePackUntilASleepRewritesIt) {
  RunWithFixture([](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    // A small database has no pack.
    ASSERT_OK(fixture.ExecuteSql(
        "db", "CREATE TABLE other AS SELECT randomblob(3000) FROM items, items"));
    const auto read_and_sleep = [&] {
      ReadRows(fixture, "db");
      EXPECT_OK(fixture.SleepDatabase("db"));
      SleepFor(5s);
    };
    read_and_sleep();
    const std::string key = MakePackKey(kWorkingSetPack, "db");
    FlipBit(fixture, key, 40);
    EXPECT_THAT(VerifyDatabase(fixture).value().damaged_pack_keys, testing::ElementsAre(key));
    read_and_sleep();
    EXPECT_THAT(VerifyDatabase(fixture).value().damaged_pack_keys, testing::IsEmpty());
  });
}

TEST(Restore, SeekAmong100000FlushesTakesAtMost9Requests) {
  RunSimulation(1, [](Simulation&) {
    constexpr Lsn kFlushCount = 100000;
    const auto store = CreateMemoryStore();
    StoredSnapshot snapshot;
    size_t max_lineage_bytes = 0;
    for (Lsn lsn = 1; lsn <= kFlushCount; ++lsn) {
      EncodedHistoryEntry entry = EncodeHistoryEntry(snapshot, {});
      entry.link.object_id = {{1, 2}, 1, GenerateRandom(), lsn};
      ASSERT_OK(store->PutObject(MakeLayerKey(entry.link.object_id), ShareBytes(entry.bytes), {},
                                 {kNoDeadline}));
      snapshot.commit = {.lsn = lsn, .commit_time = GetWallTime()};
      AppendHistoryLink(entry.link, snapshot);
      max_lineage_bytes = std::max(max_lineage_bytes, SerializeValue(snapshot.lineage).size());
    }
    RecordProperty("max_lineage_bytes", std::to_string(max_lineage_bytes));
    EXPECT_LT(max_lineage_bytes, 1500);
    for (Lsn target_lsn = 0; target_lsn < kFlushCount; target_lsn += 97) {
      const uint64_t get_count = store->GetStatistics().get_count;
      HistoryCursor cursor{snapshot};
      const auto is_after_target = [&](Lsn lsn, WallTime) { return lsn > target_lsn; };
      ASSERT_OK(SeekHistory(*store, is_after_target, 0, {kNoDeadline}, cursor));
      ASSERT_EQ(cursor.snapshot.commit.lsn, target_lsn);
      ASSERT_LE(store->GetStatistics().get_count - get_count, 9);
    }
  });
}

}  // namespace
}  // namespace wakedb
