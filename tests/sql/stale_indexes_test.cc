#include "tests/sql/test_database.h"
#include "tests/support/reference_database.h"

namespace wakedb {
namespace {

// Returns a file whose writer had a lower() that computes upper(). `script` calls it as upper().
std::string MakeForeignFile(std::string_view script) {
  ReferenceDatabase reference;
  const std::string sql = fmt::format(R"(
      CREATE TABLE t(name TEXT, padding TEXT, folded AS (upper(name)));
      CREATE TABLE other(x);
      INSERT INTO t(name) VALUES ('a'), ('b');
      {};
      PRAGMA writable_schema = ON;
      UPDATE sqlite_master SET sql = replace(replace(sql, 'upper', 'lower'), 'soundex', 'absent'))",
                                      script);
  EXPECT_EQ(reference.ExecuteProgram({{{Step::Kind::kSequence, sql}}}).at(0).error_message, "");
  return reference.SerializeFile();
}

bool UsesIndex(TestSession& session, const std::string& sql) {
  const StepResult plan = session.RunSql("EXPLAIN QUERY PLAN " + sql);
  return std::ranges::any_of(plan.rows, [](const auto& row) {
    return std::get<std::string>(row.at(3)).contains("INDEX computed");
  });
}

constexpr char kIndexSql[] = "CREATE UNIQUE INDEX computed ON t(upper(name))";
constexpr char kLookupSql[] = "SELECT count(*) FROM t WHERE lower(name) = 'a'";

SQL_TEST(StaleIndexesTest, QueriesIgnoreAnIndexUntilAWriteRebuildsIt) {
  const std::pair<const char*, const char*> cases[] = {
      {kIndexSql, kLookupSql},
      {kIndexSql, "SELECT count(*) FROM t INDEXED BY computed WHERE lower(name) = 'a'"},
      {"CREATE INDEX computed ON t(name) WHERE upper(name) = 'a'", kLookupSql},
      {"CREATE UNIQUE INDEX computed ON t(folded)", "SELECT count(*) FROM t WHERE folded = 'a'"},
      {"CREATE INDEX computed ON t(folded)", "SELECT 'a' IN (SELECT folded FROM t)"},
  };
  for (const auto& [script, query] : cases) {
    SCOPED_TRACE(fmt::format("{}; {}", script, query));
    TestDatabase database(MakeForeignFile(script));
    TestSession reader(database);
    EXPECT_EQ(reader.QueryValue(query), Value(1));
    EXPECT_FALSE(UsesIndex(reader, query));
    TestSession(database).RunScript("INSERT INTO other VALUES (1); VACUUM");
    EXPECT_EQ(reader.QueryValue(query), Value(1));
    EXPECT_TRUE(UsesIndex(reader, query));
    EXPECT_EQ(reader.QueryValue("PRAGMA integrity_check"), Value("ok"));
  }
}

SQL_TEST(StaleIndexesTest, RollbackMakesTheIndexStaleAgain) {
  for (const char* rollback : {"ROLLBACK", "ROLLBACK TO start"}) {
    TestDatabase database(MakeForeignFile(kIndexSql));
    TestSession session(database);
    session.RunScript("SAVEPOINT start; INSERT INTO other VALUES (1)");
    EXPECT_EQ(session.QueryValue(kLookupSql), Value(1));
    session.RunScript(rollback);
    EXPECT_EQ(session.QueryValue(kLookupSql), Value(1));
    EXPECT_THAT(session.RunSql("INSERT INTO t(name) VALUES ('A')").error_message,
                testing::HasSubstr("UNIQUE"));
  }
}

SQL_TEST(StaleIndexesTest, DuplicateKeysStopWritesUntilTheIndexIsDropped) {
  TestDatabase database(MakeForeignFile("CREATE UNIQUE INDEX computed ON t(upper(name) = 'A')"));
  TestSession session(database);
  EXPECT_THAT(session.RunSql("DELETE FROM t").error_message,
              testing::HasSubstr("cannot rebuild index computed"));
  EXPECT_FALSE(session.connection->IsInTransaction());
  EXPECT_EQ(session.QueryValue("SELECT count(*) FROM t WHERE (lower(name) = 'A') = 0"), Value(2));
  session.RunScript("DROP INDEX computed; DELETE FROM t");
}

SQL_TEST(StaleIndexesTest, AnIndexWithAnUnknownFunctionStaysUnused) {
  TestDatabase database(MakeForeignFile("CREATE INDEX computed_elsewhere ON t(soundex(name))"));
  TestSession session(database);
  session.RunScript("INSERT INTO other VALUES (1); CREATE INDEX computed ON other(abs(x))");
  EXPECT_FALSE(UsesIndex(session, "SELECT count(*) FROM t"));
  session.RunScript("INSERT INTO other VALUES (2)");
  EXPECT_TRUE(UsesIndex(session, "SELECT x FROM other WHERE abs(x) = 1"));
  EXPECT_FALSE(UsesIndex(session, "SELECT count(*) FROM t"));
}

SQL_TEST(StaleIndexesTest, ANewIndexIsUsedAtOnce) {
  for (const std::string& file : {std::string(), MakeForeignFile("")}) {
    TestDatabase database(file);
    TestSession session(database);
    session.RunScript(
        "CREATE TABLE IF NOT EXISTS t(name); CREATE INDEX computed ON t(lower(name))");
    EXPECT_TRUE(UsesIndex(session, kLookupSql));
  }
}

}  // namespace
}  // namespace wakedb
