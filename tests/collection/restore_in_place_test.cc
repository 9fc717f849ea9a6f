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

}  // namespace
}  // namespace wakedb
