// ExecutionContext::may_stop_at_miss.

#include <gmock/gmock.h>

#include "tests/sql/test_database.h"

namespace wakedb {
namespace {

constexpr size_t kPageSize = 1024;

void CreateTables(TestDatabase& database) {
  TestSession(database).RunScript(R"sql(
      CREATE TABLE t(id INTEGER PRIMARY KEY, a, b, body);
      WITH s(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM s LIMIT 600)
      INSERT INTO t SELECT n, n * 37 % 600, n % 2, printf('word%d %.*c', n % 7, n * 4, 'x') FROM s;
      CREATE INDEX by_a ON t(a);
      CREATE INDEX by_b ON t(b);
      CREATE VIRTUAL TABLE text5 USING fts5(body);
      INSERT INTO text5 SELECT body FROM t LIMIT 150;
      CREATE VIRTUAL TABLE text4 USING fts4(body);
      INSERT INTO text4 SELECT body FROM t LIMIT 150;
      CREATE VIRTUAL TABLE boxes USING rtree(id, low, high);
      INSERT INTO boxes SELECT id, a, a + 5 FROM t;
      ANALYZE)sql");
}

// Runs `sql` until it does not stop, and waits for the missing page after each stop.
StepResult RunWithRestarts(TestSession& session, const std::string& sql, size_t& stop_count) {
  for (stop_count = 0;; ++stop_count) {
    ReadContext read_context;
    std::string results;
    ExecutionContext context{session.database, read_context, session.state, results};
    context.may_stop_at_miss = true;
    EXPECT_OK(session.connection->ExecuteProgram(MakeProgram({sql}), context));
    if (!context.miss) return CollectResults(results).value().at(0);
    EXPECT_EQ(results, "");
    EXPECT_FALSE(session.connection->IsBoundToSession());
    EXPECT_OK(context.miss->snapshot->ReadPage(context.miss->page_number, read_context));
  }
}

SQL_TEST(StopAtMissTest, StoppedStatementsLeaveTheConnectionIntact) {
  TestDatabase database({}, kPageSize, MakePageGranularOptions(kPageSize));
  CreateTables(database);
  for (const std::string sql :
       {"SELECT * FROM t WHERE a = 599", "SELECT count(*) FROM t",
        "SELECT x.id, length(y.body) FROM t x JOIN t y ON y.a = x.id WHERE x.a < 20 ORDER BY 2, 1",
        "SELECT DISTINCT substr(body, 1, 5) FROM t WHERE id < 100",
        "SELECT rowid, highlight(text5, 0, '<', '>') FROM text5('word3') ORDER BY rank",
        "SELECT docid, matchinfo(text4, 'pcxl') FROM text4 WHERE body MATCH 'word3'",
        "SELECT id FROM boxes WHERE low > 300 AND high < 400 ORDER BY id"}) {
    SCOPED_TRACE(sql);
    const StepResult expected = TestSession(database).RunSql(sql);
    EXPECT_THAT(expected.rows, testing::Not(testing::IsEmpty()));
    database.DropCache();
    TestSession session(database);
    session.RunStep({Step::Kind::kDescribe, sql});
    session.RunSql("SELECT 1 FROM text5('absent')");
    size_t stop_count = 0;
    EXPECT_EQ(RunWithRestarts(session, sql, stop_count).rows, expected.rows);
    EXPECT_GT(stop_count, 0);
  }
}

SQL_TEST(StopAtMissTest, ReloadingTheSchemaWaitsForTheStatistics) {
  TestDatabase database({}, kPageSize, MakePageGranularOptions(kPageSize));
  CreateTables(database);
  TestSession session(database);
  const std::string sql = "SELECT 1 FROM t WHERE 0";
  session.RunSql(sql);
  // The scans evict the statistics from SQLite's page cache, and the rollback unloads the schema.
  session.RunScript(
      "BEGIN; CREATE TABLE u AS SELECT zeroblob(1500000) a; SELECT max(body) FROM t; "
      "SELECT max(body) FROM t; ROLLBACK");
  database.DropCache();
  size_t stop_count = 0;
  EXPECT_EQ(RunWithRestarts(session, sql, stop_count).error_message, "");
  EXPECT_GT(database.get_count, 0);
  EXPECT_EQ(stop_count, 0);
}

}  // namespace
}  // namespace wakedb
