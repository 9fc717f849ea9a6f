// What one statement or session leaves in a connection for the next.

#include "tests/sql/test_database.h"

namespace wakedb {
namespace {

SQL_TEST(SessionStateTest, DescribeDoesNotAffectTheTransaction) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript("CREATE TABLE t(a); BEGIN");
  session.RunStep({Step::Kind::kDescribe, "SELECT * FROM t"});
  session.RunStep({Step::Kind::kDescribe, "BEGIN READONLY"});
  TestSession(database).RunScript("INSERT INTO t VALUES (1)");
  session.RunScript("INSERT INTO t VALUES (2); COMMIT");
  EXPECT_EQ(session.QueryValue("SELECT group_concat(a) FROM t"), Value("1,2"));
}

SQL_TEST(SessionStateTest, CachedDeleteRestrictsAfterDeferredTransaction) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(R"sql(
      CREATE TABLE parent(id INTEGER PRIMARY KEY);
      CREATE TABLE child(id REFERENCES parent ON DELETE RESTRICT DEFERRABLE INITIALLY DEFERRED);
      BEGIN; PRAGMA defer_foreign_keys = ON)sql");
  session.QueryValue("DELETE FROM parent");
  session.RunScript("INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1); COMMIT; BEGIN");
  EXPECT_STEP_ERROR(session.RunSql("DELETE FROM parent"), "SQLITE_CONSTRAINT");
}

SQL_TEST(SessionStateTest, ReadOnlyAccessCannotWriteInAWriteTransaction) {
  TestDatabase database;
  TestSession(database).RunScript(
      "CREATE VIRTUAL TABLE t USING fts4; INSERT INTO t VALUES ('a'); INSERT INTO t VALUES ('b')");
  TestSession session(database);
  session.RunScript("BEGIN IMMEDIATE");
  session.is_read_only = true;
  const std::string sql = "WITH c AS (SELECT optimize(t) FROM t LIMIT 1) SELECT * FROM c";
  EXPECT_STEP_ERROR(session.RunSql(sql), "SQLITE_READONLY");
  session.RunScript("COMMIT");
  EXPECT_EQ(session.QueryValue("SELECT count(*) FROM t_segdir"), Value(2));
  EXPECT_FALSE(session.connection->IsReusable());
}

// Each limit stops SQLite at another point: in the schema load, the statement or FTS5's commit.
SQL_TEST(SessionStateTest, ConnectionIsNotReusedAfterExceedingItsMemory) {
  TestDatabase database;
  TestSession observer(database);
  observer.RunScript("CREATE VIRTUAL TABLE t USING fts5(a)");
  for (int index = 0; index < 20; ++index)
    observer.RunScript(fmt::format("CREATE VIEW v{} AS SELECT '{:20000}'", index, ""));
  int64_t success_count = 0;
  int64_t failure_count = 0;
  for (size_t limit_bytes = 512 * kKiB; limit_bytes < 4 * kMiB; limit_bytes += 64 * kKiB) {
    TestSession session(database, {.max_connection_memory_bytes = limit_bytes});
    const StepResult result = session.RunSql(
        "WITH s(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM s LIMIT 3000) "
        "INSERT INTO t SELECT 'common ' || group_concat('word' || n, ' ') FROM s");
    ++(result.error_code.empty() ? success_count : failure_count);
    if (!result.error_code.empty()) {
      EXPECT_STEP_ERROR(result, "SQLITE_NOMEM");
      EXPECT_FALSE(session.connection->IsReusable());
    }
    EXPECT_EQ(observer.QueryValue("SELECT count(*) FROM t('common')"), Value(success_count));
  }
  EXPECT_GT(success_count, 0);
  EXPECT_GT(failure_count, 5);
  EXPECT_EQ(observer.QueryValue("PRAGMA integrity_check"), Value("ok"));
}

SQL_TEST(SessionStateTest, ConnectionIsReusedOnlyAfterOrdinaryErrors) {
  TestDatabase database;
  TestSession session(database, {.read_statement_timeout = 10ms});
  EXPECT_STEP_ERROR(session.RunSql("SELECT * FROM absent"), "SQLITE_ERROR");
  EXPECT_TRUE(session.connection->IsReusable());
  EXPECT_STEP_ERROR(
      session.RunSql("WITH s(n) AS (VALUES (1) UNION ALL SELECT n FROM s) SELECT count(*) FROM s"),
      "SQLITE_INTERRUPT");
  EXPECT_FALSE(session.connection->IsReusable());
}

SQL_TEST(SessionStateTest, ConnectionReportsFullTextAndSpatialCode) {
  TestDatabase database;
  TestSession(database).RunScript(R"(
      CREATE TABLE plain (a); CREATE TABLE logged (a);
      CREATE VIRTUAL TABLE text3 USING fts3(a); CREATE VIRTUAL TABLE text5 USING fts5(a);
      CREATE VIRTUAL TABLE terms USING fts5vocab(text5, row);
      CREATE VIRTUAL TABLE box USING rtree(id, low, high); CREATE VIRTUAL TABLE shape USING geopoly;
      CREATE VIEW search AS SELECT * FROM text5('a');
      CREATE TRIGGER copy AFTER INSERT ON logged BEGIN INSERT INTO text5 VALUES (new.a); END)");
  const auto uses_extension = [&](const char* sql) {
    TestSession session(database);
    session.RunScript(sql);
    return session.connection->HasUsedIndexExtension();
  };
  for (const char* sql :
       {"SELECT * FROM text3 WHERE a MATCH 'a'", "SELECT * FROM search", "SELECT * FROM terms",
        "SELECT * FROM box", "SELECT * FROM shape", "INSERT INTO logged VALUES ('a')",
        "PRAGMA integrity_check", "SELECT RTreeNode(1, x'0000')", "SELECT geopoly_area(x'00')"}) {
    EXPECT_TRUE(uses_extension(sql)) << sql;
  }
  for (const char* sql : {"SELECT * FROM plain, logged, json_each('[1]')", "PRAGMA table_list",
                          "INSERT INTO plain VALUES (1)"}) {
    EXPECT_FALSE(uses_extension(sql)) << sql;
  }
}

SQL_TEST(SessionStateTest, MaxPageCountFollowsItsStreamFromFormatLevel4) {
  const std::string insert_sql = "INSERT INTO t VALUES (zeroblob(100000))";
  TestDatabase database;
  TestSession session(database);
  database.format_level = FormatLevel::kV3;
  session.RunScript("CREATE TABLE t(a); PRAGMA max_page_count = 10;" + insert_sql);
  EXPECT_THAT(session.state.pragmas, testing::IsEmpty());

  database.format_level = FormatLevel::kV4;
  session.RunScript("PRAGMA max_page_count = 10");
  TestSession other_session(database);
  std::swap(session.connection, other_session.connection);
  EXPECT_STEP_ERROR(session.RunSql(insert_sql), "SQLITE_FULL", "max_page_count is 10");
  other_session.RunScript(insert_sql);

  // The limit does not stay at the size of a larger file.
  EXPECT_EQ(session.QueryValue("SELECT count(*) FROM t"), Value(2));
  other_session.RunScript("DELETE FROM t; VACUUM");
  EXPECT_EQ(session.QueryValue("PRAGMA max_page_count"), Value(10));
}

}  // namespace
}  // namespace wakedb
