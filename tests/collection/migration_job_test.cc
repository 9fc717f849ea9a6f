#include "sql/resource_governor.h"
#include "tests/collection/collection_fixture.h"

namespace wakedb {
namespace {

constexpr char kLegacyCreation[] =
    "CREATE TABLE IF NOT EXISTS wakedb_migrations (name TEXT PRIMARY KEY) WITHOUT ROWID";

TestClusterOptions MakeOptions() { return {.nodes_per_region = 2, .store_profile = "express"}; }

JobId StartMigration(CollectionFixture& fixture, const Migration& migration,
                     const std::string& node_id = "us-0") {
  const FleetJobRequest request{.selector = {"app"}, .migration = migration};
  return fixture.cluster.CallAdministration(node_id, &Administration::StartJob, request).value().id;
}

// Returns the error of the first database that has failed.
std::string WaitForFailure(CollectionFixture& fixture, JobId id) {
  const Job job = fixture.WaitForJob(id).value();
  const std::vector<JobFailure>& failures = std::get<FleetTask>(job.task).failures;
  EXPECT_EQ(job.state, failures.empty() ? JobState::kSucceeded : JobState::kFailed);
  return failures.empty() ? "" : failures[0].error;
}

std::string RunMigration(CollectionFixture& fixture, const Migration& migration) {
  return WaitForFailure(fixture, StartMigration(fixture, migration));
}

int64_t QueryInteger(CollectionFixture& fixture, const std::string& sql,
                     const std::string& name = "app") {
  return TestCluster::Client(fixture.cluster, "us-0", name).ExecuteSql({sql}).value().GetInteger();
}

// The queries of the result compute for `duration` of simulated time, and at most 1 s each.
std::string MakeSlowScript(std::chrono::seconds duration) {
  // ResourceGovernor charges one time slice for 100 rows.
  const std::string query =
      fmt::format("SELECT 1 FROM generate_series(1, {});\n", 100 * (1s / kSqlTimeSlice));
  std::string sql = fmt::format("{};\n", kInsertItem);
  for (int64_t index = 0; index < duration.count(); ++index) sql += query;
  return sql;
}

TEST(MigrationJob, NamesOfThePreviousReleaseCountAndSurviveASchemaTool) {
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("app"));
    ASSERT_OK(fixture.ExecuteSql("app", kLegacyCreation));
    ASSERT_OK(fixture.ExecuteSql("app", "INSERT INTO wakedb_migrations VALUES ('a'), ('b')"));
    const auto drop = fixture.ExecuteSql("app", "DROP TABLE wakedb_migrations");
    ASSERT_FALSE(drop);
    EXPECT_THAT(drop.error().message, testing::HasSubstr("RENAME TO libsql_wakedb_migrations"));

    EXPECT_EQ(RunMigration(fixture, {"a", kInsertItem}), "");
    EXPECT_EQ(QueryInteger(fixture, "SELECT count(*) FROM wakedb_migrations"), 2);
    ASSERT_OK(fixture.ExecuteSql("app", "DROP VIEW wakedb_migrations"));
    for (const char* name : {"b", "c", "c"})
      EXPECT_EQ(RunMigration(fixture, {name, kInsertItem}), "");
    EXPECT_EQ(QueryInteger(fixture, kCountItems), 41);
    EXPECT_EQ(QueryInteger(fixture, "SELECT count(*) FROM wakedb_migrations"), 3);
  };
  RunWithFixture(test, MakeOptions());
}

TEST(MigrationJob, JobWithoutAWriteCopiesTheNamesOfThePreviousRelease) {
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("app"));
    ASSERT_OK(fixture.ExecuteSql("app", kLegacyCreation));
    ASSERT_OK(fixture.ExecuteSql("app", "INSERT INTO wakedb_migrations VALUES ('a')"));
    EXPECT_EQ(RunMigration(fixture, {"upgrade", "SELECT 1;"}), "");
    ASSERT_OK(fixture.ExecuteSql("app", "DROP VIEW wakedb_migrations"));
    EXPECT_EQ(RunMigration(fixture, {"a", kInsertItem}), "");
    EXPECT_EQ(QueryInteger(fixture, kCountItems), 40);
  };
  RunWithFixture(test, MakeOptions());
}

TEST(MigrationJob, KeepsTheTableOfThePreviousReleaseBelowFormatLevelFive) {
  TestClusterOptions options = MakeOptions();
  options.get_format_level = [](const std::string&) { return FormatLevel::kV4; };
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("app"));
    EXPECT_EQ(RunMigration(fixture, {"a", kInsertItem}), "");
    // What release 0.4.0 runs.
    ASSERT_OK(fixture.ExecuteSql("app", kLegacyCreation));
    EXPECT_FALSE(fixture.ExecuteSql("app", "INSERT INTO wakedb_migrations (name) VALUES ('a')"));
    ASSERT_OK(fixture.ExecuteSql("app", "INSERT INTO wakedb_migrations (name) VALUES ('b')"));
    EXPECT_FALSE(fixture.ExecuteSql("app", "DROP TABLE wakedb_migrations"));

    EXPECT_EQ(RunMigration(fixture, {"b", kInsertItem}), "");
    ASSERT_OK(fixture.ExecuteSql("app", "DROP TABLE wakedb_migrations"));
    for (const char* name : {"a", "b"}) EXPECT_EQ(RunMigration(fixture, {name, kInsertItem}), "");
    EXPECT_EQ(QueryInteger(fixture, kCountItems), 41);
  };
  RunWithFixture(test, options);
}

TEST(MigrationJob, WaitsForALongMigrationOnAnotherNode) {
  TestClusterOptions options = MakeOptions();
  options.regions = {"us", "eu"};
  options.nodes_per_region = 1;
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("app"));
    const TimePoint start_time = GetTime();
    const JobId id = StartMigration(fixture, {"slow", MakeSlowScript(330s)}, "eu-0");
    EXPECT_EQ(WaitForFailure(fixture, id), "");
    EXPECT_GT(GetTime() - start_time, 5min);
    EXPECT_EQ(QueryInteger(fixture, kCountItems), 41);
  };
  RunWithFixture(test, options);
}

TEST(MigrationJob, RepeatsATransactionWhoseNodeHasFailed) {
  TestClusterOptions options = MakeOptions();
  options.regions = {"us", "eu"};
  const auto test = [](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    ASSERT_OK(fixture.CreateDatabase("app"));
    // The failure follows the time for which a database's errors are retried.
    const JobId id = StartMigration(fixture, {"slow", MakeSlowScript(135s)}, "eu-0");
    SleepFor(125s);
    for (const char* node_id : {"us-0", "us-1"}) cluster.KillNode(node_id);
    SleepFor(5s);
    for (const char* node_id : {"us-0", "us-1"}) cluster.StartNode(node_id);
    EXPECT_EQ(WaitForFailure(fixture, id), "");
    EXPECT_EQ(QueryInteger(fixture, kCountItems), 41);
  };
  RunWithFixture(test, options);
}

TEST(MigrationJob, ErrorInALaterBatchNamesItsLineAndCommitsNothing) {
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("app"));
    std::string sql;
    for (int index = 0; index < 1200; ++index) sql += fmt::format("{};\n", kInsertItem);
    EXPECT_THAT(RunMigration(fixture, {"a", sql + "SELECT :unbound"}),
                testing::StartsWith("line 1201: ARGS_INVALID"));
    EXPECT_EQ(QueryInteger(fixture, kCountItems), 40);
    EXPECT_EQ(RunMigration(fixture, {"a", sql}), "");
    EXPECT_EQ(QueryInteger(fixture, kCountItems), 1240);
  };
  RunWithFixture(test, MakeOptions());
}

}  // namespace
}  // namespace wakedb
