#include "tests/sql/test_database.h"
#include "tests/support/reference_database.h"
#include "tests/support/sql_generator.h"

namespace wakedb {
namespace {

SQL_TEST(SqlitePageCacheTest, KeepsUnchangedPagesAfterAnotherConnectionCommits) {
  // Without a storage cache, each page that SQLite reads costs a GET.
  StorageOptions options{.memory_cache_bytes = 1};
  options.block_bytes = 4 * kKiB;
  TestDatabase database({}, 4096, options);
  TestSession writer(database);
  TestSession reader(database);
  writer.RunScript(
      "CREATE TABLE constant AS SELECT randomblob(80000) a; CREATE TABLE counter AS SELECT 0 b");
  database.DropCache();
  const std::string sql = "SELECT length(hex(a)) + b FROM constant, counter";
  EXPECT_EQ(reader.QueryValue(sql), Value(160000));

  writer.RunScript("UPDATE counter SET b = 1");
  database.get_count = 0;
  EXPECT_EQ(reader.QueryValue(sql), Value(160001));
  EXPECT_LE(database.get_count, 4);

  SleepFor(1min);
  writer.RunScript("UPDATE counter SET b = 2");
  database.get_count = 0;
  EXPECT_EQ(reader.QueryValue(sql), Value(160002));
  EXPECT_GT(database.get_count, 4) << "an old cache must be filled again";
}

SQL_TEST(SqlitePageCacheTest, GrowsOnlyWhileReadsDoNotWaitForTheStore) {
  TestDatabase database({}, 4096, MakePageGranularOptions(4096));
  TestSession(database).RunScript(
      "CREATE TABLE t AS WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 1200) "
      "SELECT randomblob(3000) a FROM n");
  database.DropCache();
  TestSession session(database);
  const auto read_rows = [&] {
    for (int index = 0; index < 300; ++index) {
      EXPECT_EQ(session
                    .RunStep({.sql = "SELECT a FROM t WHERE rowid = ?",
                              .positional_arguments = {1 + index * 457 % 1200}})
                    .rows.size(),
                1);
    }
    return session.connection->GetMemoryBytes();
  };
  EXPECT_LT(read_rows(), 512 * kKiB);
  read_rows();
  EXPECT_GT(read_rows(), 1200 * kKiB);
}

// SQLite does not write the overflow pages that it has changed and then freed. The second insertion
// stores the bytes that the file still has, so its record does not list those pages.
SQL_TEST(SqlitePageCacheTest, DropsFreedPagesThatDifferFromTheFile) {
  // The larger value has more pages than the cache tracks.
  for (const size_t value_size : {40'000, 1'000'000}) {
    TestDatabase database;
    TestSession first(database);
    TestSession second(database);
    const std::string insertion =
        fmt::format("INSERT INTO t VALUES (printf('%.{}c', 'a'))", value_size);
    first.RunScript("CREATE TABLE t(a); " + insertion);
    for (int round = 0; round < 4; ++round) {
      first.RunScript(fmt::format(
          "BEGIN; UPDATE t SET a = printf('%.{}c', 'b'); DELETE FROM t WHERE rowid = 1; COMMIT",
          value_size));
      second.RunScript(insertion);
      EXPECT_EQ(first.QueryValue("SELECT instr(a, 'b') FROM t"), Value(0));
    }
  }
}

void CompareWithNewConnection(uint64_t seed, const std::string& file_settings) {
  ReferenceDatabase reference;
  reference.ExecuteProgram(MakeProgram({file_settings}));
  reference.ExecuteProgram(SqlGenerator::MakeSchemaProgram());
  TestDatabase database(reference.SerializeFile());
  database.publishes_commits = false;
  const Program dump = reference.MakeDumpProgram();
  TestSession sessions[] = {TestSession(database), TestSession(database), TestSession(database)};
  SqlGenerator generator(seed);
  for (int index = 0; index < 150; ++index) {
    // The last session never writes.
    sessions[GenerateRandom() % 2].RunProgram(generator.GenerateTransaction());
    const Lsn head_lsn = database.GetHeadLsn();
    database.GetPages().PublishCommits(head_lsn -
                                       std::min<uint64_t>(head_lsn, GenerateRandom() % 4));
    ASSERT_OK(CompareResults(dump, TestSession(database).RunProgram(dump),
                             sessions[GenerateRandom() % std::size(sessions)].RunProgram(dump)))
        << "seed " << seed << ", program " << index;
  }
}

// Writes use the head and reads an older, published commit, so caches move in both directions.
TEST(SqlitePageCacheTest, MatchesNewConnectionAtOlderAndNewerSnapshots) {
  uint64_t seed = 0;
  for (const char* file_settings :
       {"PRAGMA page_size = 4096", "PRAGMA page_size = 512", "PRAGMA auto_vacuum = FULL"}) {
    RunSimulation(++seed, [&](Simulation&) { CompareWithNewConnection(seed, file_settings); });
  }
}

// Few distinct values make a commit rewrite pages with the bytes that they had before. The largest
// value exceeds SQLite's cache, so it writes pages before the transaction ends.
Program GenerateFileOperation() {
  constexpr size_t kValueSizes[] = {9000, 9000, 9000, 40'000, 40'000, 300'000, 2'500'000};
  const std::string value =
      fmt::format("printf('%.{}c', '{}')", kValueSizes[GenerateRandom() % std::size(kValueSizes)],
                  GenerateRandom() % 2);
  const std::string write =
      fmt::format("REPLACE INTO large VALUES ({}, {})", GenerateRandom() % 2, value);
  const std::vector<std::string> programs[] = {
      {write},
      {write},
      {"BEGIN", write, "ROLLBACK"},
      {"BEGIN", write, "DELETE FROM large", "COMMIT"},
      {"BEGIN", "DELETE FROM audit", "SAVEPOINT b", write, "ROLLBACK TO b", "COMMIT"},
      {"UPDATE large SET value = " + value},
      {"BEGIN", "UPDATE large SET value = " + value, "DELETE FROM large WHERE id < 2", "COMMIT"},
      {"BEGIN", "CREATE TEMP TABLE copy AS SELECT * FROM large", "DROP TABLE copy", "COMMIT"},
      {"PRAGMA incremental_vacuum(5)"},
      {"VACUUM"},
  };
  return MakeProgram(programs[GenerateRandom() % std::size(programs)]);
}

void CompareWithPlainSqlite(uint64_t seed) {
  ReferenceDatabase reference;
  reference.ExecuteProgram(MakeProgram({fmt::format("PRAGMA auto_vacuum = {}", seed % 3),
                                        "CREATE TABLE large(id INTEGER PRIMARY KEY, value)"}));
  reference.ExecuteProgram(SqlGenerator::MakeSchemaProgram());
  TestDatabase database(reference.SerializeFile(), 4096,
                        {.max_write_set_memory_bytes = kMiB, .max_resident_write_set_bytes = 0});
  TestSession sessions[] = {TestSession(database), TestSession(database), TestSession(database)};
  SqlGenerator generator(seed);
  for (int index = 0; index < 150; ++index) {
    const auto compare_results = [&](const Program& program) {
      return CompareResults(program, reference.ExecuteProgram(program),
                            sessions[GenerateRandom() % std::size(sessions)].RunProgram(program));
    };
    SCOPED_TRACE(fmt::format("seed {}, program {}", seed, index));
    ASSERT_OK(compare_results(index % 3 != 0 ? GenerateFileOperation()
                                             : generator.GenerateTransaction()));
    if (GenerateRandom() % 20 == 0) {
      ASSERT_OK(database.FlushTail());
    }
    ASSERT_OK(compare_results(reference.MakeDumpProgram()));
  }
}

TEST(SqlitePageCacheTest, MatchesPlainSqliteAcrossRollbacksVacuumsFlushesAndBulkCommits) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    RunSimulation(seed, [&](Simulation&) { CompareWithPlainSqlite(seed); });
  }
}

}  // namespace
}  // namespace wakedb
