#include "tests/collection/backup_fixture.h"

namespace wakedb {
namespace {

TestClusterOptions MakeSingleNodeOptions() {
  TestClusterOptions options = MakeQuietOptions();
  options.nodes_per_region = 1;
  return options;
}

// With a snapshot and an entry in its backup's record.
Status CreateEmptyDatabase(BackupFixture& fixture, const std::string& name) {
  RETURN_IF_ERROR(fixture.cluster.CallAdministration("us-0", &Administration::CreateDatabase, name,
                                                     DatabaseSettings()));
  RETURN_IF_ERROR(fixture.ExecuteSql(name, "CREATE TABLE items(value)"));
  SleepFor(kMaxLag);
  return {};
}

std::vector<std::string> ListLogKeys(BackupFixture& fixture) {
  std::vector<std::string> keys;
  for (const std::string& path : fixture.ListBackupPaths(std::string(kBackupLogPrefix))) {
    const std::vector<std::string> components = absl::StrSplit(path, '/');
    const SlotNumber slot = std::stoull(components[2]) + (path.ends_with("-receipt") ? 1 : 0);
    keys.push_back(MakeBackupSegmentKey(*StreamId::ParseHex(components[1]), slot));
  }
  return keys;
}

struct StoredCommit {
  CommitToken token;
  WallTime time;
  std::string segment_key;
  std::string receipt_key;
};

// Stores one commit in a segment of its own.
StoredCommit StoreCommit(BackupFixture& fixture, const std::string& name) {
  const CommitToken token = fixture.ExecuteSql(name, kInsertItem).value();
  const WallTime time = GetWallTime();
  SleepFor(kMaxLag);
  const std::vector<std::string> keys = ListLogKeys(fixture);
  return {token, time, keys.at(keys.size() - 2), keys.back()};
}

void DeleteObject(BackupFixture& fixture, const std::string& key) {
  ASSERT_OK(fixture.backup_store->DeleteObject(key, {kNoDeadline}));
}

void FlipBit(ObjectStore& store, const std::string& key, size_t offset) {
  ASSERT_OK_AND_ASSIGN(StoredObject object, store.GetObject(key, {}, {kNoDeadline}));
  object.bytes.at(offset) ^= 1;
  ASSERT_OK(store.PutObject(key, ShareBytes(std::move(object.bytes)), {}, {kNoDeadline}));
}

void DamageHeader(BackupFixture& fixture, const std::string& key) {
  FlipBit(*fixture.backup_store, key, 20);
}

// Returns the number of GETs of the backup log during `action`.
int CountLogReads(BackupFixture& fixture, const std::function<void()>& action) {
  auto keys = std::make_shared<std::set<std::pair<std::string, uint64_t>>>();
  fixture.backup_bucket.SetInterceptor([=](const InterceptedRequest& request, RequestBehavior&) {
    if (request.operation == StoreOperation::kGet && request.key.contains(kBackupLogPrefix))
      keys->emplace(request.key, request.range.value_or(ByteRange()).offset);
  });
  action();
  fixture.backup_bucket.SetInterceptor(nullptr);
  return static_cast<int>(keys->size());
}

// Stores about `count` segments.
CommitToken WriteSegments(BackupFixture& fixture, const std::string& name, int count) {
  CommitToken token;
  for (int index = 0; index < count; ++index, SleepFor(1s))
    token = fixture.ExecuteSql(name, kInsertItem).value();
  SleepFor(kMaxLag);
  return token;
}

TEST(BackupLog, RestoreFailsAfterTheLossOfAnyReportedSegment) {
  for (const size_t lost_index : {0, 1, 2}) {
    RunWithBackups(MakeSingleNodeOptions(), [&](BackupFixture& fixture) {
      ASSERT_OK(CreateEmptyDatabase(fixture, "db"));
      const StoredCommit first = StoreCommit(fixture, "db");
      const std::array commits = {StoreCommit(fixture, "db"), StoreCommit(fixture, "db"),
                                  StoreCommit(fixture, "db")};
      ASSERT_EQ(fixture.InspectDatabase("db").backup->token, commits.back().token);
      DeleteObject(fixture, commits.at(lost_index).segment_key);
      EXPECT_ERROR(fixture.RestoreBackup("copy", {"db"}), ErrorCode::kCorrupt, "is missing");
      if (lost_index == 0) return;
      ASSERT_OK_AND_ASSIGN(const auto status,
                           fixture.RestoreBackup("copy", {"db", {}, first.time}));
      EXPECT_EQ(status.restored_commit->token, first.token);
    });
  }
}

TEST(BackupLog, LaterReceiptShowsTheLossOfASegmentAndItsReceipt) {
  RunWithBackups(MakeSingleNodeOptions(), [](BackupFixture& fixture) {
    ASSERT_OK(CreateEmptyDatabase(fixture, "db"));
    const StoredCommit lost = StoreCommit(fixture, "db");
    const StoredCommit last = StoreCommit(fixture, "db");
    DeleteObject(fixture, lost.receipt_key);
    EXPECT_EQ(fixture.FindLastCommit("db").value(), last.token);
    DeleteObject(fixture, lost.segment_key);
    EXPECT_ERROR(fixture.RestoreBackup("copy", {"db"}), ErrorCode::kCorrupt, "is missing");
  });
}

TEST(BackupLog, StatusOmitsACommitUntilItsReceiptIsStored) {
  RunWithBackups(MakeSingleNodeOptions(), [](BackupFixture& fixture) {
    ASSERT_OK(CreateEmptyDatabase(fixture, "db"));
    const StoredCommit first = StoreCommit(fixture, "db");
    const std::string slot = first.receipt_key.substr(first.receipt_key.rfind('/') + 1);
    const auto release = HoldPuts(fixture.backup_bucket,
                                  fmt::format("{}-receipt", std::stoull(slot) + kSlotsPerSegment));
    const CommitToken token = StoreCommit(fixture, "db").token;
    EXPECT_EQ(fixture.InspectDatabase("db").backup->token, first.token);
    release->SetValue(true);
    SleepFor(kMaxLag);
    EXPECT_EQ(fixture.InspectDatabase("db").backup->token, token);
  });
}

TEST(BackupLog, DamageToAnotherDatabasesSegmentFailsNoRestore) {
  RunWithBackups(MakeSingleNodeOptions(), [](BackupFixture& fixture) {
    ASSERT_OK(CreateEmptyDatabase(fixture, "db"));
    ASSERT_OK(CreateEmptyDatabase(fixture, "other"));
    const StoredCommit earlier = StoreCommit(fixture, "other");
    const CommitToken token = StoreCommit(fixture, "db").token;
    DamageHeader(fixture, earlier.segment_key);
    DamageHeader(fixture, earlier.receipt_key);
    DamageHeader(fixture, StoreCommit(fixture, "other").segment_key);
    EXPECT_EQ(fixture.FindLastCommit("db").value(), token);
    EXPECT_ERROR(fixture.RestoreBackup("copy", {"other"}), ErrorCode::kCorrupt, "is damaged");
  });
}

TEST(BackupLog, PurgeAndCollectionKeepTheEvidenceOfDamage) {
  for (const bool has_receipt : {true, false}) {
    TestClusterOptions options = MakeSingleNodeOptions();
    options.database.collection.stream_pass_interval = 10s;
    options.database.collection.retention_period = 2min;
    options.database.collection.grace_period = 20s;
    RunWithBackups(options, [&](BackupFixture& fixture) {
      ASSERT_OK(CreateEmptyDatabase(fixture, "db"));
      ASSERT_OK(CreateEmptyDatabase(fixture, "other"));
      const StoredCommit commit = StoreCommit(fixture, "db");
      DamageHeader(fixture, commit.segment_key);
      if (!has_receipt) DeleteObject(fixture, commit.receipt_key);
      const auto get_segment_size = [&] {
        return fixture.backup_store->GetObject(commit.segment_key, {}, {kNoDeadline})->bytes.size();
      };
      const size_t initial_size = get_segment_size();
      ASSERT_OK_AND_ASSIGN(const JobId job_id, fixture.PurgeDatabase("other"));
      ASSERT_OK(fixture.WaitForJob(job_id));
      // Without the receipt, it may have had rows of the purged database.
      EXPECT_EQ(get_segment_size() == initial_size, has_receipt);
      WaitForCollection();
      EXPECT_ERROR(fixture.RestoreBackup("copy", {"db"}), ErrorCode::kCorrupt, "is damaged");
      // The next snapshot repairs the backup.
      ASSERT_OK(fixture.SleepDatabase("db"));
      SleepFor(kMaxLag);
      EXPECT_EQ(fixture.FindLastCommit("db").value(), commit.token);
    });
  }
}

TEST(BackupLog, DamagedLayerIsNotCopied) {
  RunWithBackups(MakeSingleNodeOptions(), [](BackupFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.SleepDatabase("db"));
    SleepFor(kMaxLag);
    ASSERT_OK(fixture.UpdateRow("db"));
    SleepFor(kMaxLag);
    fixture.backup_bucket.SetOutage(true);
    ASSERT_OK_AND_ASSIGN(const std::string file, fixture.ExportDatabase("db"));
    FlipBit(*fixture.store, MakeLayerKey(fixture.GetManifest("db").snapshot.layers.back().id), 20);
    fixture.backup_bucket.SetOutage(false);
    SleepFor(20s);
    EXPECT_TRUE(fixture.HasBackup({"db"}, file));
  });
}

TEST(BackupLog, RequestsOfARestoreOrPurgeDoNotGrowWithOtherDatabasesWrites) {
  RunWithBackups(MakeSingleNodeOptions(), [](BackupFixture& fixture) {
    for (const char* name : {"busy", "awake", "asleep"})
      ASSERT_OK(CreateEmptyDatabase(fixture, name));
    ASSERT_OK(fixture.SleepDatabase("asleep"));
    WriteSegments(fixture, "busy", 400);
    const CommitToken token = StoreCommit(fixture, "awake").token;
    const CommitToken busy_token = WriteSegments(fixture, "busy", 800);
    EXPECT_EQ(CountLogReads(fixture, [&] { EXPECT_OK(fixture.FindLastCommit("asleep")); }), 0);
    const auto restore_awake = [&] { EXPECT_EQ(fixture.FindLastCommit("awake").value(), token); };
    // Two reservations.
    EXPECT_LT(CountLogReads(fixture, restore_awake), 270);
    EXPECT_LT(CountLogReads(fixture, [&] { EXPECT_OK(fixture.PurgeDatabase("asleep")); }), 140);
    EXPECT_EQ(fixture.FindLastCommit("busy").value(), busy_token);
  });
}

TEST(BackupLog, RestoreAndPurgeOfALongLogOutlastTheRequestTimeout) {
  TestClusterOptions options = MakeSingleNodeOptions();
  options.database.collection.stream_pass_interval = CollectionOptions().stream_pass_interval;
  options.database.collection.grace_period = 20s;
  options.database.collection.step_interval = 24h;
  RunWithBackups(options, [](BackupFixture& fixture) {
    ASSERT_OK(CreateEmptyDatabase(fixture, "db"));
    const CommitToken token = WriteSegments(fixture, "db", 2600);
    fixture.backup_bucket.SetInterceptor([](const InterceptedRequest& request, RequestBehavior&) {
      if (request.operation == StoreOperation::kGet && request.key.contains(kBackupLogPrefix))
        SleepFor(800ms);
    });
    EXPECT_EQ(fixture.FindLastCommit("db").value(), token);
    ASSERT_OK(fixture.PurgeDatabase("db"));
    SleepFor(15min);
    fixture.backup_bucket.SetInterceptor(nullptr);
    EXPECT_EQ(fixture.CountBackupChunks(token.database_id), 0);
  });
}

TEST(BackupLog, RestoreStoresALargeLogInBatches) {
  TestClusterOptions options = MakeSingleNodeOptions();
  options.database.memory_limit_bytes = 256 * kMiB;
  options.database.storage.max_write_set_memory_bytes = 8 * kMiB;
  RunWithBackups(options, [](BackupFixture& fixture) {
    fixture.cluster.GetProcess("us-0").SetResidentBytes(1 * kMiB);
    ASSERT_OK(CreateEmptyDatabase(fixture, "db"));
    ASSERT_OK(fixture.ExecuteSql("db", kInsertItem));
    const auto release = HoldPuts(fixture.backup_bucket, "/layers/");
    std::vector<std::pair<WallTime, CommitToken>> commits;
    for (int count = 0; count < 40; ++count, SleepFor(500ms)) {
      ASSERT_OK_AND_ASSIGN(const CommitToken token,
                           fixture.ExecuteSql("db", "UPDATE items SET value = randomblob(500000)"));
      commits.emplace_back(GetWallTime(), token);
    }
    ASSERT_OK_AND_ASSIGN(const std::string file, fixture.ExportDatabase("db"));
    SleepFor(kMaxLag);

    ASSERT_OK(fixture.RestoreBackup("copy", {"db"}, {.allows_backup = false}));
    EXPECT_GE(fixture.GetManifest("copy").snapshot.layers.size(), 3);
    EXPECT_TRUE(fixture.HasContent("copy", file));
    const auto& [time, token] = commits.at(25);
    ASSERT_OK_AND_ASSIGN(const auto status, fixture.RestoreBackup("earlier", {"db", {}, time}));
    EXPECT_EQ(status.restored_commit->token, token);
    ASSERT_OK(fixture.ForkDatabase("fork", {"db", token}));
    EXPECT_TRUE(fixture.HasContent("earlier", fixture.ExportDatabase("fork").value()));
    release->SetValue(true);
  });
}

TEST(BackupLog, StatusReadsNoLogIfTheOwnerHasCapturedEveryCommit) {
  RunWithBackups(MakeSingleNodeOptions(), [](BackupFixture& fixture) {
    ASSERT_OK(CreateEmptyDatabase(fixture, "db"));
    const CommitToken token = WriteSegments(fixture, "db", 10);
    // The manifest's snapshot is then after the backup's last commit.
    const auto release = HoldPuts(fixture.backup_bucket, "");
    ASSERT_OK(fixture.ExecuteSql("db", kInsertItem));
    ASSERT_OK(fixture.ExportDatabase("db"));
    SleepFor(kMaxLag);
    const uint64_t list_count = fixture.backup_bucket.GetStatistics().list_count;
    const BackupStatus status = fixture.InspectDatabase("db").backup.value();
    EXPECT_EQ(status.token, token);
    EXPECT_GE(status.lag, kMaxLag);
    EXPECT_EQ(fixture.backup_bucket.GetStatistics().list_count, list_count);
    release->SetValue(true);
  });
}

TEST(BackupLog, CommitsWaitForNoCopyOfOtherDatabases) {
  RunWithBackups(MakeSingleNodeOptions(), [](BackupFixture& fixture) {
    ASSERT_OK(CreateEmptyDatabase(fixture, "db"));
    ASSERT_OK(fixture.SleepDatabase("db"));
    SleepFor(kMaxLag);
    const auto release = HoldPuts(fixture.backup_bucket, "/layers/");
    // Their copies occupy the whole queue.
    ASSERT_OK(RunConcurrently(200, 50, [&](size_t index) -> Status {
      RETURN_IF_ERROR(CreateEmptyDatabase(fixture, std::to_string(index)));
      return fixture.SleepDatabase(std::to_string(index));
    }));
    const CommitToken token = StoreCommit(fixture, "db").token;
    EXPECT_EQ(fixture.InspectDatabase("db").backup->token, token);
    EXPECT_EQ(fixture.FindLastCommit("db").value(), token);
    release->SetValue(true);
  });
}

// Returns the sorted lags of the commits of a migrate job over `database_count` sleeping databases.
// `modify_request` sees each request to the backup's bucket.
std::vector<Duration> MeasureJobLags(size_t database_count,
                                     const MemoryStore::Interceptor& modify_request) {
  TestClusterOptions options = MakeSingleNodeOptions();
  options.store_profile = "standard";
  options.region_round_trip = 40ms;
  std::vector<Duration> lags;
  RunWithBackups(options, [&](BackupFixture& fixture) {
    ASSERT_OK(RunConcurrently(database_count, 64, [&](size_t index) -> Status {
      RETURN_IF_ERROR(fixture.cluster.CallAdministration("us-0", &Administration::CreateDatabase,
                                                         fmt::format("app-{}", index),
                                                         DatabaseSettings()));
      return {};
    }));
    SleepFor(30s);
    // No hedge covers two of the profile's stalls or faults in one request.
    const auto remove_outliers = [](const InterceptedRequest&, RequestBehavior& behavior) {
      behavior = {.first_byte_delay = std::min<Duration>(behavior.first_byte_delay, 100ms)};
    };
    fixture.bucket.SetInterceptor(remove_outliers);
    std::map<std::string, WallTime> response_times;
    fixture.backup_bucket.SetInterceptor(
        [&](const InterceptedRequest& request, RequestBehavior& behavior) {
          remove_outliers(request, behavior);
          modify_request(request, behavior);
          if (!IsPut(request, "-receipt")) return;
          const auto time = std::chrono::ceil<WallTime::duration>(
              GetWallTime() + behavior.first_byte_delay + options.region_round_trip / 2);
          WallTime& first_time = response_times.try_emplace(request.key, time).first->second;
          first_time = std::min(first_time, time);
        });
    const FleetJobRequest request{.selector = {"app-"},
                                  .migration = {"notes", "CREATE TABLE notes(body)"}};
    ASSERT_OK_AND_ASSIGN(const Job job, fixture.cluster.CallAdministration(
                                            "us-0", &Administration::StartJob, request));
    ASSERT_OK(fixture.WaitForJob(job.id));
    SleepFor(10s);
    fixture.backup_bucket.SetInterceptor(nullptr);
    for (const auto& [key, response_time] : response_times) {
      const std::vector<std::string> components = absl::StrSplit(key, '/');
      const StreamId log_id = *StreamId::ParseHex(components.at(components.size() - 2));
      const SlotNumber slot = std::stoull(components.back());
      ASSERT_OK_AND_ASSIGN(
          StoredObject object,
          fixture.backup_store->GetObject(MakeBackupSegmentKey(log_id, slot), {}, {kNoDeadline}));
      const SlotContent segment = DecodeSlot(std::move(object.bytes), log_id, slot);
      for (size_t index = 0; index < segment.header.chunks.size(); ++index) {
        ASSERT_OK_AND_ASSIGN(const auto records, DecodeChunk(segment, index));
        for (const RecordRef& record : records)
          lags.push_back(response_time - record->commit.commit_time);
      }
    }
  });
  std::ranges::sort(lags);
  return lags;
}

TEST(BackupLog, StalledRequestsKeepTheLagOfAJobWithinTwoIntervals) {
  constexpr size_t kCount = 1500;
  // The first request for every tenth object of the log, and every hundredth other one, stalls.
  std::set<std::string> log_keys;
  std::set<std::string> other_keys;
  const auto lags =
      MeasureJobLags(kCount, [&](const InterceptedRequest& request, RequestBehavior& behavior) {
        const bool is_log = request.key.contains(kBackupLogPrefix);
        std::set<std::string>& keys = is_log ? log_keys : other_keys;
        if (keys.insert(request.key).second && keys.size() % (is_log ? 10 : 100) == 0)
          behavior.first_byte_delay += 2s;
      });
  ASSERT_GE(lags.size(), kCount);
  EXPECT_LE(lags.back(), 2s);
}

TEST(BackupLog, SlowReservationsKeepTheLagOfAJobWithinTwoIntervals) {
  constexpr size_t kCount = 1000;
  const auto lags =
      MeasureJobLags(kCount, [](const InterceptedRequest& request, RequestBehavior& behavior) {
        if (!request.key.contains(kBackupLogPrefix)) behavior.first_byte_delay += 170ms;
      });
  ASSERT_GE(lags.size(), kCount);
  EXPECT_LE(lags.back(), 2s);
}

TEST(BackupLog, FirstSnapshotPrecedesCopiesThatOnlyShortenALog) {
  RunWithBackups(MakeSingleNodeOptions(), [](BackupFixture& fixture) {
    constexpr size_t kCount = 500;
    ASSERT_OK(RunConcurrently(kCount, 100, [&](size_t index) {
      return CreateEmptyDatabase(fixture, std::to_string(index));
    }));
    const auto release = HoldPuts(fixture.backup_bucket, "/layers/");
    ASSERT_OK(RunConcurrently(kCount, 100, [&](size_t index) -> Status {
      RETURN_IF_ERROR(fixture.ExecuteSql(std::to_string(index), kInsertItem));
      return fixture.SleepDatabase(std::to_string(index));
    }));
    ASSERT_OK(fixture.cluster.CallAdministration("us-0", &Administration::CreateDatabase, "db",
                                                 DatabaseSettings()));
    std::set<std::string> layer_keys;
    std::optional<size_t> earlier_layer_count;
    fixture.backup_bucket.SetInterceptor([&](const InterceptedRequest& request, RequestBehavior&) {
      if (IsPut(request, "/layers/")) layer_keys.insert(request.key);
      if (IsPut(request, "backup-names/db/")) earlier_layer_count = layer_keys.size();
    });
    release->SetValue(true);
    SleepFor(1min);
    fixture.backup_bucket.SetInterceptor(nullptr);
    EXPECT_LT(earlier_layer_count.value_or(kCount), kCount / 2);
    EXPECT_EQ(fixture.ListBackupPaths("layers/").size(), kCount);
  });
}

TEST(BackupLog, EntryOfFormatLevel4KeepsItsCommitsAtLevel5) {
  auto level = std::make_shared<FormatLevel>(FormatLevel::kV4);
  TestClusterOptions options = MakeQuietOptions();
  options.get_format_level = [=](const std::string&) { return *level; };
  RunWithBackups(options, [&](BackupFixture& fixture) {
    ASSERT_OK(CreateEmptyDatabase(fixture, "db"));
    CommitToken token = WriteSegments(fixture, "db", 200);
    const auto read_entries = [&] {
      return ReadBackup(*fixture.backup_store, token.database_id, {kNoDeadline})->record.logs;
    };
    EXPECT_FALSE(read_entries().at(0).HasRanges());
    EXPECT_EQ(fixture.FindLastCommit("db").value(), token);

    const auto release = HoldPuts(fixture.backup_bucket, "/layers/");
    *level = FormatLevel::kV5;
    for (const std::string& node_id : fixture.cluster.ListNodeIds()) {
      fixture.cluster.KillNode(node_id);
      fixture.cluster.StartNode(node_id);
    }
    SleepFor(20s);
    token = WriteSegments(fixture, "db", 3);
    EXPECT_TRUE(read_entries().back().HasRanges());
    EXPECT_EQ(fixture.FindLastCommit("db").value(), token);
    release->SetValue(true);
  });
}

TEST(BackupLog, BucketWithoutNodesIsCopiedAndItsCrashedOwnerIsTakenOver) {
  TestClusterOptions options = MakeSingleNodeOptions();
  options.regions = {"us", "eu"};
  options.database.backup.scan_interval = 5s;
  RunWithBackups(options, [](BackupFixture& fixture) {
    const auto write_in_eu = [&](const std::string& name) -> Result<CommitToken> {
      RETURN_IF_ERROR(fixture.cluster.CallAdministration("eu-0", &Administration::CreateDatabase,
                                                         name, DatabaseSettings()));
      RETURN_IF_ERROR(fixture.ExecuteSql(name, "CREATE TABLE items(value)"));
      RETURN_IF_ERROR(fixture.SleepDatabase(name));
      RETURN_IF_ERROR(fixture.ExecuteSql(name, kCountItems));
      return fixture.ExecuteSql(name, kInsertItem);
    };
    fixture.backup_bucket.SetOutage(true);
    ASSERT_OK_AND_ASSIGN(const CommitToken asleep_token, write_in_eu("asleep"));
    ASSERT_OK(fixture.SleepDatabase("asleep"));
    ASSERT_OK_AND_ASSIGN(const CommitToken awake_token, write_in_eu("awake"));
    fixture.cluster.KillNode("eu-0");
    fixture.backup_bucket.SetOutage(false);
    SleepFor(2min);
    EXPECT_EQ(fixture.FindLastCommit("asleep").value_or(CommitToken()), asleep_token);
    EXPECT_EQ(fixture.FindLastCommit("awake").value_or(CommitToken()), awake_token);
  });
}

TEST(BackupLog, RestoreRefusesATimestampBeforeTheCreationOfAFork) {
  RunWithBackups(MakeSingleNodeOptions(), [](BackupFixture& fixture) {
    ASSERT_OK(CreateEmptyDatabase(fixture, "template"));
    const WallTime time = GetWallTime();
    SleepFor(1s);
    ASSERT_OK(fixture.ForkDatabase("db", {"template"}));
    SleepFor(kMaxLag);
    EXPECT_ERROR(fixture.RestoreBackup("copy", {"db", {}, time}), ErrorCode::kInvalidArgument,
                 "before the creation");
    EXPECT_OK(fixture.RestoreBackup("copy", {"db", {}, GetWallTime() - 1s}));
  });
}

}  // namespace
}  // namespace wakedb
