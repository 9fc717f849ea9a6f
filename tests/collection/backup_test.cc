#include "tests/collection/backup_fixture.h"

namespace wakedb {
namespace {

TEST(Backup, NewClusterRestoresTheLogTailAfterTheLossOfEveryBucket) {
  RunWithBackups(MakeQuietOptions(), [](BackupFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    CommitToken token;
    for (int count = 0; count < 5; ++count) {
      ASSERT_OK_AND_ASSIGN(token, fixture.ExecuteSql("db", "INSERT INTO items VALUES (1)"));
    }
    SleepFor(kMaxLag);
    ASSERT_LT(fixture.GetManifest("db").snapshot.commit.lsn, token.lsn);
    fixture.bucket.SetOutage(true);
    for (const std::string& node_id : fixture.cluster.ListNodeIds())
      fixture.cluster.KillNode(node_id);

    TestClusterOptions options = MakeQuietOptions();
    options.regions = {"new"};
    options.backup_store = fixture.cluster.GetBackupStore();
    TestCluster cluster(fixture.cluster.GetSimulation(), options);
    const WallTime issue_time = GetWallTime();
    ASSERT_OK_AND_ASSIGN(const auto status,
                         cluster.CallAdministration("new-0", &Administration::RestoreBackup, "db",
                                                    BackupSelection{"db"}, DatabaseSettings()));
    EXPECT_EQ(status.restored_commit->token, token);
    EXPECT_NE(status.token.database_id, token.database_id);
    EXPECT_EQ(status.primary_region, "new");
    ASSERT_OK_AND_ASSIGN(const auto result, cluster.ExecuteSql("new-1", {kCountItems}));
    EXPECT_EQ(result.GetInteger(), 45);
    EXPECT_ERROR(cluster.ExecuteSql("new-1", {kCountItems}, {std::nullopt, token}),
                 ErrorCode::kInvalidArgument);
    EXPECT_ERROR(
        TestCluster::Client(cluster, "new-0", "db")
            .SendRequest({.program = MakeProgram({kCountItems}), .token_issue_time = issue_time}),
        ErrorCode::kUnauthenticated);
    // The new database has a backup too, and the two can belong to different tenants.
    SleepFor(kMaxLag);
    EXPECT_ERROR(cluster.CallAdministration("new-0", &Administration::RestoreBackup, "other",
                                            BackupSelection{"db"}, DatabaseSettings()),
                 ErrorCode::kInvalidArgument, "select one by its id");
  });
}

TEST(Backup, OmitsUnconfirmedCommits) {
  RunWithBackups(MakeQuietOptions(), [](BackupFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.UpdateRow("db"));
    fixture.HoldRequests(StoreOperation::kPut, "/log/");
    TaskGroup writer;
    writer.SpawnTask([&] { std::ignore = fixture.UpdateRow("db"); });
    fixture.WaitForHeldRequest();
    SleepFor(kMaxLag);
    const auto stored = ReadBackup(*fixture.backup_store, token.database_id, {kNoDeadline});
    const auto reader = BackupLogReader::OpenReader(*fixture.backup_store, stored->record,
                                                    *stored->record.GetSnapshotLsn(),
                                                    [] { return StoreContext{kNoDeadline}; });
    EXPECT_EQ(reader->GetLastLsn(), token.lsn);
    fixture.ReleaseRequests();
  });
}

TEST(Backup, LogContinuesWhileLayersWaitAndStopsAtABulkCommit) {
  RunWithBackups(MakeQuietOptions(), [](BackupFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.UpdateRow("db"));
    SleepFor(kMaxLag);
    const auto release = HoldPuts(fixture.backup_bucket, "/layers/");
    CommitToken token;
    // Each export flushes, so no commit is in the log tail for a whole interval.
    for (int count = 0; count < 5; ++count) {
      ASSERT_OK_AND_ASSIGN(token, fixture.UpdateRow("db"));
      ASSERT_OK(fixture.ExportDatabase("db"));
    }
    ASSERT_OK(fixture.UpdateAllRows("db"));
    ASSERT_OK_AND_ASSIGN(const CommitToken last_token, fixture.UpdateRow("db"));
    SleepFor(kMaxLag);
    EXPECT_EQ(fixture.FindLastCommit("db").value(), token);
    const BackupStatus lagging = fixture.InspectDatabase("db").backup.value();
    EXPECT_EQ(lagging.token, token);
    EXPECT_GE(lagging.lag, kMaxLag);
    release->SetValue(true);
    SleepFor(kMaxLag);
    EXPECT_EQ(fixture.FindLastCommit("db").value(), last_token);
    EXPECT_EQ(fixture.InspectDatabase("db").backup->lag, Duration());
  });
}

TEST(Backup, NodeSendsOneSegmentPerIntervalAndEachLayerOnce) {
  TestClusterOptions options = MakeQuietOptions();
  options.nodes_per_region = 1;
  RunWithBackups(options, [](BackupFixture& fixture) {
    std::map<std::string, std::set<SharedBytes>> bodies_by_key;
    fixture.backup_bucket.SetInterceptor([&](const InterceptedRequest& request, RequestBehavior&) {
      if (IsPut(request, "")) bodies_by_key[request.key].insert(request.bytes);
    });
    const auto count_puts = [&](std::string_view key_part) {
      size_t count = 0;
      for (const auto& [key, bodies] : bodies_by_key)
        count += key.contains(key_part) * bodies.size();
      return count;
    };
    const auto run_on_all = [&](const std::function<Status(const std::string&)>& action) {
      return RunConcurrently(20, 20, [&](size_t index) { return action(std::to_string(index)); });
    };
    const auto update_row = [&](const std::string& name) -> Status {
      RETURN_IF_ERROR(fixture.UpdateRow(name));
      return {};
    };
    ASSERT_OK(run_on_all([&](const std::string& name) -> Status {
      RETURN_IF_ERROR(fixture.CreateDatabase(name));
      return update_row(name);
    }));
    SleepFor(kMaxLag);
    const size_t initial_receipt_count = count_puts("-receipt");
    const size_t initial_count = count_puts("") - initial_receipt_count;
    for (const TimePoint end_time = GetTime() + 10s; GetTime() < end_time; SleepFor(200ms))
      ASSERT_OK(run_on_all(update_row));
    const auto is_one_per_interval = testing::AllOf(testing::Ge(8), testing::Le(11));
    EXPECT_THAT(count_puts("") - count_puts("-receipt") - initial_count, is_one_per_interval);
    EXPECT_THAT(count_puts("-receipt") - initial_receipt_count, is_one_per_interval);
    ASSERT_OK(run_on_all(std::bind_front(&BackupFixture::SleepDatabase, &fixture)));
    SleepFor(kMaxLag);
    EXPECT_EQ(count_puts("/layers/"), fixture.ListPaths("layers/").size());
    fixture.backup_bucket.SetInterceptor(nullptr);
  });
}

TEST(Backup, OutageDelaysNoCommitAndIsShownAsLag) {
  TestClusterOptions options = MakeQuietOptions();
  options.store_profile = "express";
  options.database.memory_limit_bytes = 16 * kMiB;
  options.database.flush_tail_bytes = 64 * kKiB;
  RunWithBackups(options, [](BackupFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.UpdateRow("db"));
    SleepFor(kMaxLag);
    fixture.backup_bucket.SetOutage(true);
    for (const std::string& node_id : fixture.cluster.ListNodeIds())
      fixture.cluster.GetProcess(node_id).SetResidentBytes(1 * kMiB);
    // These records exceed the backup's share of the memory limit twice.
    for (int count = 0; count < 400; ++count, SleepFor(100ms)) {
      const TimePoint start_time = GetTime();
      ASSERT_OK(fixture.UpdateRow("db"));
      ASSERT_LT(GetTime() - start_time, 1s);
    }
    const DatabaseStatus status = fixture.InspectDatabase("db");
    EXPECT_EQ(status.backup->token, token);
    EXPECT_GE(status.backup->lag, 40s);
    const auto get_record_bytes = [](DatabaseService&) -> size_t {
      return GetRuntime().GetMemoryBudget().GetPoolTotals().record_bytes;
    };
    EXPECT_THAT(fixture.cluster.CallService(*status.owner_node_id, get_record_bytes),
                testing::AllOf(testing::Gt(256 * kKiB), testing::Lt(768 * kKiB)));
    fixture.backup_bucket.SetOutage(false);
    SleepFor(20s);
    EXPECT_EQ(fixture.FindLastCommit("db").value(), status.token);
  });
}

TEST(Backup, ResumesAfterATakeover) {
  RunWithBackups(MakeQuietOptions(), [](BackupFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.UpdateRow("db"));
    SleepFor(kMaxLag);
    fixture.backup_bucket.SetOutage(true);
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.UpdateRow("db"));
    const std::string owner_id = fixture.GetManifest("db").owner->node_id;
    fixture.cluster.KillNode(owner_id);
    fixture.backup_bucket.SetOutage(false);
    fixture.cluster.StartNode(owner_id);
    ASSERT_OK(fixture.ExecuteSql("db", kCountItems));
    SleepFor(kMaxLag);
    EXPECT_EQ(fixture.FindLastCommit("db").value(), token);
  });
}

TEST(Backup, ScanCoversSleepingDatabasesAndTheInlineTailOfACrashedOwner) {
  TestClusterOptions options = MakeQuietOptions();
  options.nodes_per_region = 1;
  options.database.backup.scan_interval = 5s;
  RunWithBackups(options, [](BackupFixture& fixture) {
    fixture.backup_bucket.SetOutage(true);
    for (const char* name : {"asleep", "inline"}) {
      ASSERT_OK(fixture.CreateDatabase(name));
      ASSERT_OK(fixture.SleepDatabase(name));
    }
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.UpdateRow("inline"));
    ASSERT_FALSE(fixture.GetManifest("inline").inline_tail.empty());
    EXPECT_EQ(fixture.InspectDatabase("asleep").backup->state, BackupState::kUnknown);
    const Manifest asleep = fixture.GetManifest("asleep");
    fixture.cluster.KillNode("us-0");
    fixture.backup_bucket.SetOutage(false);
    fixture.cluster.StartNode("us-0");
    SleepFor(20s);
    EXPECT_EQ(fixture.GetManifest("asleep").nonce, asleep.nonce);
    EXPECT_TRUE(fixture.HasBackup({"asleep"}, fixture.ExportDatabase("asleep").value()));
    EXPECT_EQ(fixture.FindLastCommit("inline").value(), token);
    // A pass over unchanged manifests makes no request to `backup_store`.
    SleepFor(30s);
    const uint64_t get_count = fixture.backup_bucket.GetStatistics().get_count;
    SleepFor(30s);
    EXPECT_EQ(fixture.backup_bucket.GetStatistics().get_count, get_count);
  });
}

TEST(Backup, RestoresEveryCommitByItsTimestamp) {
  RunWithBackups(MakeQuietOptions(), [](BackupFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    SleepFor(kMaxLag);
    // The backup then catches up over several flushes, bulk commits and a compaction.
    fixture.backup_bucket.SetOutage(true);
    std::vector<std::pair<WallTime, CommitToken>> commits;
    for (int index = 0; index < 16; ++index, SleepFor(100ms)) {
      ASSERT_OK_AND_ASSIGN(const CommitToken token,
                           index % 5 == 2 ? fixture.UpdateAllRows("db") : fixture.UpdateRow("db"));
      commits.emplace_back(GetWallTime(), token);
      if (index % 5 == 4) ASSERT_OK(fixture.SleepDatabase("db"));
    }
    fixture.backup_bucket.SetOutage(false);
    SleepFor(20s);
    for (const auto& [time, token] : commits) {
      const std::string name = fmt::format("at-{}", token.lsn);
      ASSERT_OK_AND_ASSIGN(const auto status, fixture.RestoreBackup(name, {"db", {}, time}));
      EXPECT_EQ(status.restored_commit->token, token);
      ASSERT_OK(fixture.ForkDatabase(name + "-fork", {"db", token}));
      EXPECT_TRUE(fixture.HasContent(name, fixture.ExportDatabase(name + "-fork").value()));
    }
    EXPECT_ERROR(fixture.RestoreBackup("x", {"db", {}, GetWallTime() + 1min}),
                 ErrorCode::kInvalidArgument, "future");
    EXPECT_ERROR(fixture.RestoreBackup("x", {"db", {}, GetWallTime() - 1h}),
                 ErrorCode::kInvalidArgument, "before the creation");
    EXPECT_ERROR(fixture.RestoreBackup("x", {"unknown"}), ErrorCode::kNotFound);
    EXPECT_ERROR(fixture.RestoreBackup("db", {"db"}), ErrorCode::kAlreadyExists);
  });
}

TEST(Backup, DamagedSegmentFailsARestoreOfItsCommits) {
  RunWithBackups(MakeQuietOptions(), [](BackupFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.UpdateRow("db"));
    SleepFor(kMaxLag);
    ASSERT_OK_AND_ASSIGN(const auto intact, fixture.RestoreBackup("intact", {"db"}));
    fixture.backup_bucket.SetInterceptor([&](const InterceptedRequest& request, RequestBehavior&) {
      if (!IsPut(request, "backup-logs/") || request.priority == StorePriority::kBackground) return;
      if (request.key.ends_with("-receipt")) return;
      std::string bytes = *request.bytes;
      bytes.back() ^= 1;
      std::ignore = fixture.backup_store->PutObject(request.key, ShareBytes(std::move(bytes)), {},
                                                    {kNoDeadline, StorePriority::kBackground});
    });
    ASSERT_OK(fixture.UpdateRow("db"));
    SleepFor(kMaxLag);
    fixture.backup_bucket.SetInterceptor(nullptr);
    EXPECT_ERROR(fixture.RestoreBackup("copy", {"db"}), ErrorCode::kCorrupt, "a timestamp up to");
    EXPECT_TRUE(fixture.HasBackup({"db", {}, intact.restored_commit->commit_time},
                                  fixture.ExportDatabase("intact").value()));
  });
}

TEST(Backup, RestoredDatabaseAnswersBeforeItsCopyAndKeepsThePurgePending) {
  RunWithBackups(MakeCollectingOptions(), [](BackupFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK_AND_ASSIGN(const std::string file, fixture.ExportDatabase("db"));
    SleepFor(kMaxLag);
    // The copies have epoch 0.
    auto is_failing = std::make_shared<bool>(true);
    fixture.bucket.SetInterceptor(
        [=](const InterceptedRequest& request, RequestBehavior& behavior) {
          if (*is_failing && IsPut(request, "/layers/") && request.key.contains("/0-"))
            behavior.fault = StoreFault::kInternalError;
        });
    ASSERT_OK(fixture.RestoreBackup("copy", {"db"}, {.allows_backup = false}));
    ASSERT_OK(fixture.ForkDatabase("fork", {"copy"}));
    ASSERT_OK_AND_ASSIGN(const JobId job_id, fixture.PurgeDatabase("db"));
    fixture.cluster.KillNode("us-0");
    fixture.cluster.StartNode("us-0");
    WaitForCollection();
    EXPECT_TRUE(fixture.InspectDatabase("copy").backup->is_restore_pending);
    EXPECT_TRUE(fixture.HasContent("copy", file));
    EXPECT_TRUE(fixture.HasContent("fork", file));
    EXPECT_TRUE(fixture.InspectDatabase("fork").backup->is_restore_pending);
    ASSERT_OK(fixture.UpdateRow("copy"));
    EXPECT_TRUE(fixture.IsJobRunning(job_id));

    *is_failing = false;
    ASSERT_OK(fixture.WaitForJob(job_id));
    EXPECT_FALSE(fixture.InspectDatabase("copy").backup->is_restore_pending);
    fixture.backup_bucket.SetOutage(true);
    EXPECT_TRUE(fixture.HasContent("fork", file));
    EXPECT_OK(fixture.ExportDatabase("copy"));
  });
}

TEST(Backup, CrashedRestoreDelaysAPurgeOnlyForItsOwnTimeout) {
  TestClusterOptions options = MakeCollectingOptions();
  options.database.collection.creation_timeout = 24h;
  options.database.sql.write_statement_timeout = 1min;
  RunWithBackups(options, [](BackupFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    SleepFor(kMaxLag);
    // The marker follows the pin, and precedes the manifest.
    fixture.HoldRequests(StoreOperation::kPut, "index/copy");
    TaskGroup restore;
    restore.SpawnTask([&] { EXPECT_FALSE(fixture.RestoreBackup("copy", {"db"})); });
    fixture.WaitForHeldRequest();
    fixture.cluster.KillNode("us-0");
    fixture.ReleaseRequests();
    restore.JoinAll();
    fixture.cluster.StartNode("us-0");
    ASSERT_OK_AND_ASSIGN(const JobId job_id, fixture.PurgeDatabase("db"));
    SleepFor(1min);
    EXPECT_TRUE(fixture.IsJobRunning(job_id));
    ASSERT_OK(fixture.WaitForJob(job_id));
    EXPECT_EQ(fixture.ListBackupPaths("layers/"), PathSet());
    EXPECT_EQ(fixture.ListPaths("layers/"), PathSet());
    EXPECT_EQ(fixture.ListPaths("restores/"), PathSet());
  });
}

TEST(Backup, ForksShareLayersUntilTheirSourceIsPurged) {
  RunWithBackups(MakeCollectingOptions(), [](BackupFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("template"));
    ASSERT_OK(fixture.ForkDatabase("fork", {"template"}));
    ASSERT_OK(fixture.UpdateRow("fork"));
    ASSERT_OK(fixture.ForkDatabase("nested", {"fork"}));
    ASSERT_OK_AND_ASSIGN(const std::string file, fixture.ExportDatabase("nested"));
    SleepFor(10s);
    const PathSet initial_paths = fixture.ListBackupPaths("layers/");
    EXPECT_EQ(initial_paths.size(), fixture.ListPaths("layers/").size());

    ASSERT_OK(fixture.ReplaceAllLayers("template"));
    ASSERT_OK(fixture.ReplaceAllLayers("fork"));
    WaitForCollection();
    EXPECT_TRUE(fixture.HasBackup({"nested"}, file));
    ASSERT_OK_AND_ASSIGN(const JobId job_id, fixture.PurgeDatabase("template"));
    ASSERT_OK(fixture.WaitForJob(job_id));
    EXPECT_TRUE(fixture.HasBackup({"nested"}, file));
    WaitForCollection();
    for (const std::string& path : initial_paths)
      EXPECT_FALSE(fixture.ListBackupPaths("layers/").contains(path)) << path;
    EXPECT_EQ(fixture.ListBackupPaths("pins/"), PathSet());
  });
}

TEST(Backup, RelocationCopiesNothingAndARelocatedForkLetsThePurgeEnd) {
  TestClusterOptions options = MakeCollectingOptions();
  options.regions = {"us", "eu"};
  RunWithBackups(options, [](BackupFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("template"));
    ASSERT_OK(fixture.ForkDatabase("db", {"template"}));
    ASSERT_OK(fixture.UpdateRow("db"));
    SleepFor(10s);
    const PathSet initial_paths = fixture.ListBackupPaths("layers/");
    ASSERT_OK(fixture.UpdateDatabase("db", {"eu"}));
    SleepFor(15s);
    ASSERT_EQ(fixture.InspectDatabase("db").data_region, "eu");
    ASSERT_OK(fixture.UpdateRow("db"));
    ASSERT_OK_AND_ASSIGN(const std::string file, fixture.ExportDatabase("db"));
    SleepFor(kMaxLag);
    EXPECT_EQ(fixture.ListBackupPaths("layers/").size(), initial_paths.size() + 1);
    ASSERT_OK_AND_ASSIGN(const JobId job_id, fixture.PurgeDatabase("template"));
    ASSERT_OK(fixture.WaitForJob(job_id));
    EXPECT_TRUE(fixture.HasBackup({"db"}, file));
  });
}

TEST(Backup, PurgeWaitsForTheBackupAndErasesItsLogRecords) {
  TestClusterOptions options = MakeQuietOptions();
  options.nodes_per_region = 1;
  options.database.collection.grace_period = 20s;
  RunWithBackups(options, [](BackupFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.cluster.CallAdministration("us-0", &Administration::CreateDatabase, "other",
                                                 DatabaseSettings()));
    ASSERT_OK(fixture.ExecuteSql("other", "CREATE TABLE items(value)"));
    CommitToken token;
    CommitToken other_token;
    for (int count = 0; count < 20; ++count, SleepFor(200ms)) {
      ASSERT_OK_AND_ASSIGN(token, fixture.UpdateRow("db"));
      ASSERT_OK_AND_ASSIGN(other_token, fixture.ExecuteSql("other", kInsertItem));
    }
    SleepFor(kMaxLag);
    ASSERT_GT(fixture.CountBackupChunks(token.database_id), 0);
    fixture.backup_bucket.SetOutage(true);
    ASSERT_OK_AND_ASSIGN(const JobId job_id, fixture.PurgeDatabase("db"));
    WaitForCollection();
    EXPECT_TRUE(fixture.IsJobRunning(job_id));
    const auto release = HoldPuts(fixture.backup_bucket, "/backups/");
    fixture.backup_bucket.SetOutage(false);
    SleepFor(kMaxLag);
    EXPECT_ERROR(fixture.RestoreBackup("copy", {"db"}), ErrorCode::kNotFound, "was purged");
    release->SetValue(true);
    ASSERT_OK(fixture.WaitForJob(job_id));
    EXPECT_EQ(fixture.CountBackupChunks(token.database_id), 0);
    EXPECT_EQ(fixture.ListBackupPaths("layers/"), PathSet());
    EXPECT_ERROR(fixture.RestoreBackup("copy", {"db"}), ErrorCode::kNotFound);
    EXPECT_EQ(fixture.FindLastCommit("other").value(), other_token);
  });
}

TEST(Backup, PurgeErasesItAfterAnOutageWithoutTheGracePeriod) {
  TestClusterOptions options = MakeQuietOptions();
  // It is also the delay after a failed step of a job.
  options.database.collection.stream_pass_interval = CollectionOptions().stream_pass_interval;
  RunWithBackups(options, [](BackupFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    SleepFor(kMaxLag);
    ASSERT_NE(fixture.ListBackupPaths("layers/"), PathSet());
    fixture.backup_bucket.SetOutage(true);
    ASSERT_OK(fixture.PurgeDatabase("db"));
    fixture.backup_bucket.SetOutage(false);
    SleepFor(2min);
    EXPECT_EQ(fixture.ListBackupPaths("layers/"), PathSet());
  });
}

TEST(Backup, ReusedNameDoesNotSelectItsPredecessor) {
  RunWithBackups(MakeQuietOptions(), [](BackupFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.CreateDatabase("db"));
    SleepFor(kMaxLag);
    ASSERT_OK(fixture.DeleteDatabase("db"));
    ASSERT_OK(fixture.cluster.CallAdministration("us-0", &Administration::CreateDatabase, "db",
                                                 DatabaseSettings{.allows_backup = false}));
    SleepFor(kMaxLag);
    EXPECT_ERROR(fixture.RestoreBackup("copy", {"db"}), ErrorCode::kInvalidArgument, "by its id");
    EXPECT_OK(fixture.RestoreBackup("copy", {"db", token.database_id}));
  });
}

TEST(Backup, RestartsIfItWasErasedWhileItsDatabaseWasUnreachable) {
  TestClusterOptions options = MakeCollectingOptions();
  options.regions = {"us", "eu"};
  RunWithBackups(options, [](BackupFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(const auto status,
                         fixture.cluster.CallAdministration("us-0", &Administration::CreateDatabase,
                                                            "db", DatabaseSettings{"eu"}));
    ASSERT_OK_AND_ASSIGN(const auto token, fixture.ExecuteSql("db", "CREATE TABLE items(value)"));
    SleepFor(1min);
    fixture.cluster.GetBucket("eu").SetOutage(true);
    ASSERT_OK(fixture.cluster.CallAdministration(
        "us-0", &Administration::DeleteBackup,
        BackupDeletion{"db", status.token.database_id, {}, /*is_forced=*/true}));
    fixture.cluster.GetBucket("eu").SetOutage(false);
    WaitForCollection();
    EXPECT_EQ(fixture.FindLastCommit("db").value(), token);
  });
}

TEST(Backup, RetentionEndsHistoryAndDeletedBackupsButNotThoseOfALostBucket) {
  RunWithBackups(MakeCollectingOptions(), [](BackupFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("deleted"));
    ASSERT_OK(fixture.UpdateRow("deleted"));
    ASSERT_OK_AND_ASSIGN(const std::string deleted_file, fixture.ExportDatabase("deleted"));
    ASSERT_OK(fixture.DeleteDatabase("deleted"));
    SleepFor(kMaxLag);
    EXPECT_TRUE(fixture.HasBackup({"deleted"}, deleted_file));
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.CreateDatabase("db"));
    SleepFor(kMaxLag);
    const WallTime expired_time = GetWallTime();
    ASSERT_OK(fixture.UpdateRow("db"));
    ASSERT_OK(fixture.ReplaceAllLayers("db"));
    ASSERT_OK(fixture.SleepDatabase("db"));
    ASSERT_OK_AND_ASSIGN(const std::string file, fixture.ExportDatabase("db"));
    const size_t layer_count = fixture.GetManifest("db").snapshot.layers.size();
    WaitForCollection();
    EXPECT_ERROR(fixture.RestoreBackup("copy", {"deleted"}), ErrorCode::kNotFound);
    EXPECT_ERROR(fixture.RestoreBackup("copy", {"db", {}, expired_time}),
                 ErrorCode::kInvalidArgument, "retention period");
    EXPECT_EQ(fixture.ListBackupPaths("layers/").size(), layer_count);
    EXPECT_EQ(fixture.ListBackupPaths("backup-logs/"), PathSet());

    const BackupDeletion deletion{"db", token.database_id};
    const auto delete_backup = [&] {
      return fixture.cluster.CallAdministration("us-0", &Administration::DeleteBackup, deletion);
    };
    EXPECT_ERROR(delete_backup(), ErrorCode::kAlreadyExists, "is live");
    for (const std::string& key : {MakeManifestKey("db"), MakePartitionedKey("catalog/db")})
      ASSERT_OK(fixture.store->DeleteObject(key, {kNoDeadline}));
    WaitForCollection();
    EXPECT_TRUE(fixture.HasBackup({"db"}, file));
    SleepFor(10s);
    EXPECT_TRUE(delete_backup().value());
    EXPECT_EQ(fixture.ListBackupPaths("layers/"), PathSet());
  });
}

TEST(Backup, CollectsTheLayersThatTheLastCommitBeforeASleepHasDropped) {
  RunWithBackups(MakeCollectingOptions(), [](BackupFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.ReplaceAllLayers("db"));
    // The backup copies the last snapshot before the release raises its floor.
    SleepFor(5s);
    ASSERT_OK(fixture.SleepDatabase("db"));
    WaitForCollection();
    EXPECT_EQ(fixture.ListBackupPaths("layers/").size(),
              fixture.GetManifest("db").snapshot.layers.size());
  });
}

TEST(Backup, SettingsEraseAndRestartIt) {
  TestClusterOptions options = MakeCollectingOptions();
  options.regions = {"us", "eu"};
  options.database.backup.region = "eu";
  options.database.flush_interval = options.database.idle_timeout = 24h;
  RunWithBackups(options, [](BackupFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    using Regions = std::vector<std::string>;
    const std::pair<DatabaseSettings, BackupState> exclusions[] = {
        {{.allows_backup = false}, BackupState::kDisabled},
        {{.allowed_regions = Regions{"us"}}, BackupState::kRegionNotAllowed}};
    for (const auto& [settings, state] : exclusions) {
      ASSERT_OK(fixture.UpdateDatabase("db", settings));
      ASSERT_OK_AND_ASSIGN(CommitToken token, fixture.UpdateRow("db"));
      SleepFor(30s);
      EXPECT_EQ(fixture.InspectDatabase("db").backup->state, state);
      EXPECT_ERROR(fixture.RestoreBackup("copy", {"db"}), ErrorCode::kNotFound);
      EXPECT_EQ(fixture.ListBackupPaths("layers/"), PathSet());
      EXPECT_EQ(fixture.CountBackupChunks(token.database_id), 0);

      ASSERT_OK(fixture.UpdateDatabase(
          "db", {.allowed_regions = Regions{"eu", "us"}, .allows_backup = true}));
      ASSERT_OK_AND_ASSIGN(token, fixture.UpdateRow("db"));
      SleepFor(2 * kMaxLag);
      EXPECT_EQ(fixture.InspectDatabase("db").backup->token, token);
      EXPECT_TRUE(fixture.HasBackup({"db"}, fixture.ExportDatabase("db").value()));
    }
    ASSERT_OK(fixture.UpdateDatabase("db", {"eu"}));
    SleepFor(30s);
    ASSERT_OK(fixture.UpdateDatabase("db", {.allowed_regions = Regions{"eu"}}));
    SleepFor(kMaxLag);
    EXPECT_ERROR(fixture.RestoreBackup("copy", {"db"}), ErrorCode::kInvalidArgument,
                 "allowed_regions");
    EXPECT_ERROR(fixture.RestoreBackup("copy", {"db"}, {.allowed_regions = Regions{"eu", "us"}}),
                 ErrorCode::kInvalidArgument, "allowed_regions");
    EXPECT_OK(fixture.RestoreBackup("copy", {"db"}, {"eu"}));
  });
}

}  // namespace
}  // namespace wakedb
