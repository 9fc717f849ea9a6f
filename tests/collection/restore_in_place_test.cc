#include "tests/collection/collection_fixture.h"

namespace wakedb {
namespace {

Result<RestoreReport> RestoreDatabase(CollectionFixture& fixture, const ForkSource& target) {
  return fixture.cluster.CallAdministration("us-1", &Administration::RestoreDatabase, target);
}

// A restore changes the schema cookie.
std::string ExportWithoutCookie(CollectionFixture& fixture, const std::string& name) {
  return fixture.ExportDatabase(name).value().erase(kSchemaCookieOffset, sizeof(uint32_t));
}

Result<CommitToken> RunRandomWrite(CollectionFixture& fixture) {
  switch (GenerateRandom() % 8) {
    case 0:
      return fixture.UpdateAllRows("db");
    case 1:
      return fixture.ExecuteSql("db", "DELETE FROM items WHERE rowid % 2 = 0");
    case 2:
      return fixture.ExecuteSql("db", "VACUUM");
    case 3:
      return fixture.ExecuteSql("db", "INSERT INTO items SELECT value FROM items LIMIT 30");
    default:
      return fixture.UpdateRow("db");
  }
}

TEST(RestoreInPlace, EqualsAForkAtTheSameToken) {
  TestClusterOptions options = MakeShortPeriodOptions();
  options.database.collection.retention_period = 1h;
  options.database.collection.pass_interval = 1min;
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("source"));
    ASSERT_OK_AND_ASSIGN(const DatabaseStatus status, fixture.ForkDatabase("db", {"source"}));
    CommitToken token = status.token;
    for (int round = 0; round < 20; ++round) {
      for (uint64_t count = GenerateRandom() % 5; count > 0; --count)
        token = RunRandomWrite(fixture).value();
      if (GenerateRandom() % 4 == 0) {
        ASSERT_OK(fixture.SleepDatabase("db"));
      }
      const ForkSource target{"db",
                              CommitToken{token.database_id, 1 + GenerateRandom() % token.lsn}};
      ASSERT_OK_AND_ASSIGN(const RestoreReport report, RestoreDatabase(fixture, target));
      EXPECT_EQ(report.previous_token, token);
      EXPECT_EQ(report.restored_token, target.token);
      token = report.token;
      const std::string fork_name = fmt::format("fork{}", round);
      ASSERT_OK(fixture.ForkDatabase(fork_name, target));
      ASSERT_TRUE(ExportWithoutCookie(fixture, "db") == ExportWithoutCookie(fixture, fork_name))
          << "round " << round;
    }
  };
  for (uint64_t seed = 1; seed <= 5; ++seed) RunWithFixture(test, options, seed);
}

TEST(RestoreInPlace, UndoingDropTableCopiesNoDataPageAndSurvivesCollection) {
  RunWithFixture([](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.ExecuteSql(
        "db", "INSERT INTO items SELECT randomblob(3000) FROM items, items AS other"));
    const std::string expected_file = ExportWithoutCookie(fixture, "db");
    const WallTime time = GetWallTime();
    SleepFor(1ms);
    ASSERT_OK(fixture.ExecuteSql("db", "DROP TABLE items"));
    const auto before = fixture.bucket.GetStatistics();
    ASSERT_OK(RestoreDatabase(fixture, {"db", {}, time}));
    const auto after = fixture.bucket.GetStatistics();
    EXPECT_LT(after.get_bytes - before.get_bytes, expected_file.size() / 4);
    EXPECT_LT(after.put_bytes - before.put_bytes, expected_file.size() / 20);
    WaitForCollection();
    EXPECT_TRUE(ExportWithoutCookie(fixture, "db") == expected_file);
  });
}

TEST(RestoreInPlace, InvalidTargetCommitsNothing) {
  RunWithFixture([](CollectionFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(const CommitToken first_token, fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.ExecuteSql("db", "DELETE FROM items"));
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.ExecuteSql("db", "VACUUM"));
    ASSERT_OK(fixture.cluster.CallAdministration("us-0", &Administration::UpdateDatabase, "db",
                                                 DatabaseSettings{.max_size_bytes = 64 * kKiB}));
    EXPECT_ERROR(RestoreDatabase(fixture, {"db", first_token}), ErrorCode::kLimitExceeded,
                 "max_size_bytes");
    EXPECT_ERROR(RestoreDatabase(fixture, {"other", token}), ErrorCode::kNotFound, "other");
    WaitForCollection();
    const std::pair<ForkSource, const char*> cases[] = {
        {{"db"}, "either a token or a timestamp"},
        {{"db", first_token}, "retention period"},
        {{"db", CommitToken{token.database_id, token.lsn + 1}}, "beyond the last commit"},
        {{"db", CommitToken{{1, 1}, 1}}, "does not belong"},
        {{"db", {}, GetWallTime() + 1h}, "future"}};
    for (const auto& [target, expected_message] : cases)
      EXPECT_ERROR(RestoreDatabase(fixture, target), ErrorCode::kInvalidArgument, expected_message);
    EXPECT_EQ(fixture.cluster.InspectDatabase("us-0").token, token);
  });
}

// Starts a restore of database "db" whose GETs of layer objects with `priority` are held back.
struct HeldRestore {
  HeldRestore(CollectionFixture& fixture, StorePriority priority) {
    EXPECT_OK(fixture.CreateDatabase("db"));
    EXPECT_OK(fixture.UpdateRow("db"));
    target = {"db", fixture.UpdateRow("db").value()};
    EXPECT_OK(fixture.UpdateRow("db"));
    EXPECT_OK(fixture.UpdateAllRows("db"));
    EXPECT_OK(fixture.ForkDatabase("expected", target));
    EXPECT_OK(fixture.ExecuteSql("db", "SELECT max(hex(value)) FROM items"));
    fixture.HoldRequests(StoreOperation::kGet, target.token->database_id.ToString(), priority);
    group.SpawnTask([&] {
      report = fixture.cluster.CallService("us-1", [&](DatabaseService& service) {
        return service.GetAdministration()
            .BindConditions({stop_source.get_token()})
            ->RestoreDatabase(target);
      });
    });
    fixture.WaitForHeldRequest();
  }

  ForkSource target;
  std::stop_source stop_source;
  Result<RestoreReport> report;
  TaskGroup group;
};

TestClusterOptions MakeHeldRestoreOptions() {
  TestClusterOptions options;
  options.database.storage.max_write_set_memory_bytes = 64 * kKiB;
  return options;
}

TEST(RestoreInPlace, ReplacesTheWritesDuringASlowDownloadOfItsHistory) {
  const auto test = [](CollectionFixture& fixture) {
    HeldRestore restore(fixture, StorePriority::kQuery);
    const TimePoint start_time = GetTime();
    const auto token = fixture.ExecuteSql("db", "CREATE TABLE late AS SELECT randomblob(9000)");
    EXPECT_LT(GetTime() - start_time, 3s);
    fixture.ReleaseRequests();
    restore.group.JoinAll();
    ASSERT_OK(token);
    ASSERT_OK(restore.report);
    EXPECT_EQ(restore.report->previous_token, *token);
    EXPECT_TRUE(ExportWithoutCookie(fixture, "db") == ExportWithoutCookie(fixture, "expected"));
  };
  RunWithFixture(test, MakeHeldRestoreOptions());
}

TEST(RestoreInPlace, DoesNotOvertakeASlowRestore) {
  const auto test = [](CollectionFixture& fixture) {
    HeldRestore restore(fixture, StorePriority::kQuery);
    const CommitToken token = fixture.cluster.InspectDatabase("us-0").token;
    restore.group.SpawnTask([&] {
      SleepFor(5s);
      fixture.ReleaseRequests();
    });
    ASSERT_OK_AND_ASSIGN(const RestoreReport report, RestoreDatabase(fixture, {"db", token}));
    restore.group.JoinAll();
    ASSERT_OK(restore.report);
    EXPECT_EQ(report.previous_token, restore.report->token);
  };
  RunWithFixture(test, MakeHeldRestoreOptions());
}

TEST(RestoreInPlace, CancellationReleasesTheWriteLockDuringADownload) {
  // These are the priorities of the history and of the pages.
  for (const StorePriority priority : {StorePriority::kQuery, StorePriority::kFlush}) {
    const auto test = [&](CollectionFixture& fixture) {
      HeldRestore restore(fixture, priority);
      restore.stop_source.request_stop();
      const TimePoint start_time = GetTime();
      const Result<CommitToken> token = fixture.UpdateRow("db");
      EXPECT_LT(GetTime() - start_time, 1s);
      fixture.ReleaseRequests();
      restore.group.JoinAll();
      ASSERT_OK(token);
      EXPECT_ERROR(restore.report, ErrorCode::kUnavailable, "cancelled");
      EXPECT_EQ(fixture.cluster.InspectDatabase("us-0").token, *token);
    };
    RunWithFixture(test, MakeHeldRestoreOptions());
  }
}

}  // namespace
}  // namespace wakedb
