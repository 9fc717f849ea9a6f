#include "storage/compaction_policy.h"
#include "tests/sql/test_database.h"

namespace wakedb {
namespace {

// Returns the duration of a cold scan, during which all layers are replaced after `delay`.
Duration MeasureScan(std::optional<Duration> delay) {
  TestDatabase database({}, 4096, {.memory_cache_bytes = 64 * kMiB});
  TestSession(database).RunScript("CREATE TABLE files(version, content)");
  for (int layer_count = 0; layer_count < 10; ++layer_count) {
    TestSession(database).RunScript(R"sql(
      WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r LIMIT 600)
      INSERT INTO files SELECT 2, randomblob(3000) FROM r)sql");
    EXPECT_OK(database.FlushTail());
  }
  ReadContext context{kNoDeadline};
  StoredSnapshot compacted = *database.GetPages().GetBase();
  const Result<Compaction> compaction = database.GetPages().UploadCompaction(1, context);
  EXPECT_TRUE(compaction && compaction->inputs.size() == 10 &&
              ApplyCompaction(*compaction, compacted));
  database.DropCache();

  TestSession session(database, {.read_statement_timeout = 1h});
  TaskGroup installer;
  installer.SpawnTask([&] {
    if (!delay) return;
    SleepFor(*delay);
    database.GetPages().InstallBase(compacted);
  });
  const TimePoint start_time = GetTime();
  EXPECT_EQ(session.QueryValue("SELECT sum(version) FROM files"), Value(int64_t{12000}));
  return GetTime() - start_time;
}

SQL_TEST(RunaheadCompactionTest, PrefetchesAgainFromTheNewLayers) {
  const double baseline_seconds = ToSeconds(MeasureScan(std::nullopt));
  for (const Duration delay : {450ms, 550ms, 650ms}) {
    ASSERT_LT(ToSeconds(delay), baseline_seconds);
    EXPECT_LE(ToSeconds(MeasureScan(delay)), 2 * baseline_seconds) << ToSeconds(delay);
  }
}

}  // namespace
}  // namespace wakedb
