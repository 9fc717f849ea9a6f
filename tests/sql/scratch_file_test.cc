#include "sql/scratch_file.h"

#include "base/metrics.h"
#include "sql/authorizer.h"
#include "tests/sql/test_database.h"

namespace wakedb {
namespace {

// 50,000 random strings of 300 characters, in 15 MB.
constexpr const char* kCreateStringsSql =
    "CREATE TABLE strings AS WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s "
    "LIMIT 50000) SELECT hex(randomblob(150)) AS v FROM s";
constexpr int64_t kStringCount = 50000;
constexpr size_t kStringBytes = 300;
constexpr size_t kPageSize = 4096;

struct DiskUsage {
  double call_count = 0;
  double byte_count = 0;
};

// Returns the process's totals for `operation`, less `initial_usage`.
DiskUsage GetDiskUsage(const char* operation, const DiskUsage& initial_usage = {}) {
  const auto get_value = [&](const char* name) {
    return RegisterCounter(name, "", {{"operation", operation}}).Value();
  };
  return {get_value("wakedb_sql_temporary_disk_calls_total") - initial_usage.call_count,
          get_value("wakedb_sql_temporary_disk_bytes_total") - initial_usage.byte_count};
}

SQL_TEST(ScratchFileTest, MatchesStringUnderRandomAccess) {
  const SqlAuthorizer authorizer;
  ResourceGovernor governor({.max_temporary_bytes = 1200}, authorizer);
  ScratchFile file(governor, {.block_bytes = 16,
                              .max_buffered_block_count = 10,
                              .max_read_ahead_block_count = 4,
                              .max_read_window_count = 3});
  for (int iteration = 0; iteration < 50; ++iteration) {
    ASSERT_EQ(file.TruncateTo(0), SQLITE_OK);
    std::string expected;
    for (size_t index = 1; index <= 100; ++index) {
      const size_t offset = GenerateRandom() % (10 * index);
      std::string bytes(1 + GenerateRandom() % 120, static_cast<char>(index));
      if (GenerateRandom() % 2 == 0) {
        ASSERT_EQ(file.WriteAt(offset, bytes), SQLITE_OK);
        expected.resize(std::max(expected.size(), offset + bytes.size()));
        expected.replace(offset, bytes.size(), bytes);
      } else {
        const bool is_short = offset + bytes.size() > expected.size();
        ASSERT_EQ(file.ReadAt(offset, bytes), is_short ? SQLITE_IOERR_SHORT_READ : SQLITE_OK);
        ASSERT_EQ(bytes, (expected + std::string(1200, '\0')).substr(offset, bytes.size()));
      }
      ASSERT_EQ(file.GetSizeBytes(), expected.size());
    }
    EXPECT_EQ(file.WriteAt(1200, "x"), SQLITE_FULL);
  }
}

SQL_TEST(ScratchFileTest, TemporaryBtreeTransfersAtMostTwoPagesPerOperation) {
  TestDatabase database;
  // Too little memory for the page cache to grow.
  TestSession session(database, {.max_connection_memory_bytes = 12 * kMiB});
  session.RunScript(kCreateStringsSql);
  for (const auto& [script, query] : std::initializer_list<std::pair<const char*, const char*>>{
           {"", "SELECT count(DISTINCT v) FROM strings"},
           {"", "SELECT count(*) FROM strings WHERE v IN (SELECT v FROM strings)"},
           {"",
            "SELECT 49990 + count(*) FROM (SELECT v FROM strings ORDER BY v LIMIT 20 OFFSET "
            "49990)"},
           {"CREATE TEMP TABLE copies(v PRIMARY KEY) WITHOUT ROWID; INSERT INTO copies SELECT v "
            "FROM strings",
            "SELECT count(*) FROM copies"}}) {
    SCOPED_TRACE(query);
    const DiskUsage initial_reads = GetDiskUsage("read");
    const DiskUsage initial_writes = GetDiskUsage("write");
    session.RunScript(script);
    EXPECT_EQ(session.QueryValue(query), Value(kStringCount));
    const DiskUsage writes = GetDiskUsage("write", initial_writes);
    EXPECT_GT(writes.byte_count, kStringCount * kStringBytes);
    EXPECT_LT(writes.byte_count, 2 * kStringCount * kPageSize);
    EXPECT_LT(writes.call_count, writes.byte_count / kMiB);
    // IN inserts each row and then looks it up.
    const int64_t operation_count =
        (std::string_view(query).contains(" IN ") ? 2 : 1) * kStringCount;
    EXPECT_LT(GetDiskUsage("read", initial_reads).byte_count, 2 * operation_count * kPageSize);
  }
}

SQL_TEST(ScratchFileTest, SortTransfersItsInputOnceInLargeCalls) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(kCreateStringsSql);
  const DiskUsage initial_reads = GetDiskUsage("read");
  const DiskUsage initial_writes = GetDiskUsage("write");
  session.RunScript("CREATE INDEX strings_by_v ON strings(v)");
  for (const DiskUsage& usage :
       {GetDiskUsage("read", initial_reads), GetDiskUsage("write", initial_writes)}) {
    EXPECT_GT(usage.byte_count, 0.8 * kStringCount * kStringBytes);
    EXPECT_LT(usage.byte_count, 1.1 * kStringCount * kStringBytes);
    EXPECT_LT(usage.call_count, usage.byte_count / (32 * kKiB));
  }
  EXPECT_EQ(session.QueryValue("PRAGMA integrity_check"), session.QueryValue("SELECT 'ok'"));
}

SQL_TEST(ScratchFileTest, StatementJournalOnDiskRestoresRows) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(kCreateStringsSql);
  session.RunScript(
      "BEGIN; UPDATE strings SET v = lower(v); SAVEPOINT s; UPDATE strings SET v = upper(v)");
  const DiskUsage initial_reads = GetDiskUsage("read");
  session.RunScript("ROLLBACK TO s; COMMIT");
  const DiskUsage reads = GetDiskUsage("read", initial_reads);
  EXPECT_GT(reads.byte_count, 0.8 * kStringCount * kStringBytes);
  EXPECT_LT(reads.byte_count, 1.1 * kStringCount * kStringBytes);
  EXPECT_EQ(session.QueryValue("SELECT sum(v = lower(v)) FROM strings"), Value(kStringCount));
}

}  // namespace
}  // namespace wakedb
