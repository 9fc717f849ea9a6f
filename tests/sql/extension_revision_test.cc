// Format level 5 changes the results of REGEXP and the vector functions.
// tests/regressions/upgrade/indexes-follow-revised-functions.slow.js compares with release 0.4.0.

#include "tests/sql/test_database.h"

namespace wakedb {
namespace {

// Each has other results at levels 4 and 5 for some rows of kTableSql.
constexpr const char* kRevisedCalls[] = {
    "vector_distance_l2(text, zeroblob(256))", "vector_distance_cos(text, vector(vector8(text)))",
    "vector64(text)", "vector_extract(vector64(text))", "regexp('^[+-]?[0-9]', text)"};

constexpr char kTableSql[] = R"(
    CREATE TABLE item (id INTEGER PRIMARY KEY, text TEXT);
    INSERT INTO item SELECT id, '[' || group_concat(printf('%d.%05d5e%d', number % 9 + 1,
        number * 7919 % 100000, number % 31 - 28)) || ']'
      FROM (SELECT value / 64 AS id, value AS number FROM generate_series(0, 12799)) GROUP BY id)";
constexpr int64_t kRowCount = 200;

bool UsesIndex(TestSession& session, std::string_view call) {
  const StepResult plan =
      session.RunSql(fmt::format("EXPLAIN QUERY PLAN SELECT id FROM item WHERE {} = 1", call));
  return std::get<std::string>(plan.rows.at(0).at(3)).contains("INDEX");
}

Value CountFoundRows(TestSession& session, std::string_view call) {
  return session.QueryValue(fmt::format(
      "SELECT count(*) FROM item WHERE {0} IN (SELECT {0} FROM item NOT INDEXED)", call));
}

SQL_TEST(ExtensionRevisionTest, FormatLevel5RebuildsAnIndexOnARevisedFunction) {
  for (const char* call : kRevisedCalls) {
    SCOPED_TRACE(call);
    TestDatabase database;
    database.format_level = FormatLevel::kV4;
    TestSession session(database);
    session.RunScript(fmt::format("{}; CREATE INDEX computed ON item ({})", kTableSql, call));
    const std::string results_sql = fmt::format("SELECT {} FROM item NOT INDEXED", call);
    const auto earlier_rows = session.RunSql(results_sql).rows;
    EXPECT_TRUE(UsesIndex(session, call));

    database.format_level = FormatLevel::kV5;
    EXPECT_TRUE(session.RunSql(results_sql).rows != earlier_rows);
    EXPECT_FALSE(UsesIndex(session, call));
    EXPECT_EQ(CountFoundRows(session, call), Value(kRowCount));
    session.RunScript("DELETE FROM item WHERE id = 0");
    EXPECT_TRUE(UsesIndex(session, call));
    EXPECT_EQ(CountFoundRows(session, call), Value(kRowCount - 1));
    EXPECT_EQ(session.QueryValue("PRAGMA integrity_check"), Value("ok"));
  }
}

SQL_TEST(ExtensionRevisionTest, ANodeThatHasNotSeenLevel5FollowsTheFile) {
  for (const char* call : kRevisedCalls) {
    SCOPED_TRACE(call);
    TestDatabase database;
    TestSession(database).RunScript(
        fmt::format("{}; CREATE INDEX computed ON item ({})", kTableSql, call));
    database.format_level = FormatLevel::kV4;
    TestSession session(database);
    session.RunScript("INSERT INTO item (text) SELECT text FROM item");
    EXPECT_TRUE(UsesIndex(session, call));
    database.format_level = FormatLevel::kV5;
    EXPECT_TRUE(UsesIndex(session, call));
    EXPECT_EQ(CountFoundRows(session, call), Value(2 * kRowCount));
    EXPECT_EQ(session.QueryValue("PRAGMA integrity_check"), Value("ok"));
  }
}

SQL_TEST(ExtensionRevisionTest, AUniqueIndexRefusesADuplicateAfterTheUpgrade) {
  TestDatabase database;
  database.format_level = FormatLevel::kV4;
  TestSession session(database);
  session.RunScript(R"(CREATE TABLE item (name);
      CREATE UNIQUE INDEX addresses ON item (name) WHERE name REGEXP '^[a-z+-]+@[a-z.-]+[.][a-z]+$';
      INSERT INTO item VALUES ('ann@example.com'))");
  database.format_level = FormatLevel::kV5;
  EXPECT_STEP_ERROR(session.RunSql("INSERT INTO item VALUES ('ann@example.com')"),
                    "SQLITE_CONSTRAINT", "UNIQUE");
}

SQL_TEST(ExtensionRevisionTest, FormatLevel5ExpiresATemporaryIndexOnARevisedFunction) {
  for (const char* call : kRevisedCalls) {
    TestDatabase database;
    database.format_level = FormatLevel::kV4;
    TestSession affected(database);
    TestSession unaffected(database);
    affected.RunScript(fmt::format("CREATE TEMP TABLE t(text); CREATE INDEX i ON t({})", call));
    unaffected.RunScript("CREATE TEMP TABLE t(text); CREATE INDEX i ON t(text LIKE 'a')");
    database.format_level = FormatLevel::kV5;
    EXPECT_ERROR(affected.TryProgram({{{.sql = "SELECT * FROM t"}}}), ErrorCode::kStreamExpired,
                 "temporary index");
    EXPECT_EQ(unaffected.QueryValue("SELECT count(*) FROM t"), Value(0));
  }
}

}  // namespace
}  // namespace wakedb
