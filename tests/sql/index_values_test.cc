#include "tests/sql/test_database.h"
#include "tests/support/reference_database.h"

namespace wakedb {
namespace {

std::string MakeFile(std::string_view encoding) {
  ReferenceDatabase reference;
  const std::string sql = fmt::format("PRAGMA encoding = '{}'; CREATE TABLE u(x)", encoding);
  EXPECT_EQ(reference.ExecuteProgram({{{Step::Kind::kSequence, sql}}}).at(0).error_message, "");
  return reference.SerializeFile();
}

// `script` creates the table t with the index i.
void ExpectIndexMatchesTable(const std::string& script, std::string_view expression,
                             std::string_view encoding = "UTF-8") {
  SCOPED_TRACE(script);
  TestDatabase database(MakeFile(encoding));
  TestSession session(database);
  session.RunScript(script);
  const std::string sql = fmt::format("SELECT typeof({0}) || hex({0}) FROM t ", expression);
  EXPECT_EQ(session.QueryValue(sql + "INDEXED BY i"), session.QueryValue(sql + "NOT INDEXED"));
  EXPECT_EQ(session.QueryValue("PRAGMA integrity_check"), Value("ok"));
  EXPECT_EQ(
      TestSession(database, {.compares_indexes = true}).QueryValue("PRAGMA integrity_check(i)"),
      Value("ok"));
}

std::string MakeScript(std::string_view columns, std::string_view key, std::string_view value) {
  return fmt::format("CREATE TABLE t({}); CREATE INDEX i ON t({}); INSERT INTO t(a) VALUES ({});",
                     columns, key, value);
}

SQL_TEST(IndexValuesTest, AnEntryIgnoresTheSubtypeOfAWrittenValue) {
  for (const char* columns : {"a, g AS (json_array(a))", "a, g AS (json_array(a)) STORED"}) {
    for (const char* key : {"json_array(a)", "g", "json_array(g)"})
      ExpectIndexMatchesTable(MakeScript(columns, key, "json('[1]')"), key);
  }
  ExpectIndexMatchesTable(MakeScript("a", "a", "1") + R"(
      CREATE INDEX partial ON t(a) WHERE json_quote(a) = '[1]';
      UPDATE t SET a = json('[1]'))",
                          "a");
}

SQL_TEST(IndexValuesTest, AnIndexedVirtualColumnKeepsItsSubtype) {
  for (const char* key : {"g", "coalesce(g, 0)"}) {
    ExpectIndexMatchesTable(MakeScript("a, g AS (json_array(a))", key, "1"),
                            fmt::format("json_array({})", key));
  }
}

SQL_TEST(IndexValuesTest, AnIndexedArgumentOfAnAggregateKeepsItsSubtype) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(MakeScript("a", "json_array(a)", "1"));
  EXPECT_EQ(
      session.QueryValue("SELECT json_group_array(json_array(a)) FROM t INDEXED BY i GROUP BY a"),
      Value("[[1]]"));
}

SQL_TEST(IndexValuesTest, AnOperatorForwardsTheSubtypeOfAnIndexedExpression) {
  for (const char* expression : {"CASE WHEN a THEN json_array(a) END", "+json_array(a)",
                                 "CAST(json_array(a) AS TEXT)", "json_array(a) COLLATE NOCASE"}) {
    for (const char* key : {"json_array(a)", expression})
      ExpectIndexMatchesTable(MakeScript("a", key, "1"), fmt::format("json_array({})", expression));
  }
}

SQL_TEST(IndexValuesTest, AVirtualColumnKeepsItsSubtypeUnderGroupBy) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(R"(
      CREATE TABLE t(a, b, v AS (b + 1), g AS (iif(b, json_array(b), '[0]')));
      CREATE INDEX i ON t(a, g);
      INSERT INTO t VALUES (1, 0), (1, 1), (1, 0))");
  for (const char* plan : {"INDEXED BY i", "NOT INDEXED"}) {
    const auto query_groups = [&](std::string_view result, std::string_view key) {
      return session.QueryValue(fmt::format("SELECT {} FROM t {} GROUP BY {}", result, plan, key));
    };
    for (const char* key : {"a", "a + 0"}) {
      EXPECT_EQ(query_groups("sum(v) || max(g) || json_group_array(g ORDER BY b)", key),
                Value(R"(4[1]["[0]","[0]",[1]])"));
    }
    EXPECT_EQ(query_groups("g || json_array(g)", "g HAVING max(b)"), Value("[1][[1]]"));
  }
}

SQL_TEST(IndexValuesTest, AnIndexCoversAVirtualColumnWithARealInput) {
  for (const char* expression : {"a * 1", "abs(a)"}) {
    TestDatabase database;
    TestSession session(database);
    session.RunScript(MakeScript(fmt::format("a REAL, g AS ({})", expression), "g", "5"));
    for (const char* rebuild : {"", "REINDEX"}) {
      session.RunScript(rebuild);
      const char* sql = "SELECT quote(g) FROM t INDEXED BY i";
      EXPECT_EQ(session.QueryValue(sql), Value("5.0"));
      EXPECT_EQ(session.RunSql(sql).summary.rows_read, 1);
    }
  }
}

SQL_TEST(IndexValuesTest, AnIndexedExpressionKeepsItsNumericType) {
  for (const char* columns : {"a, g REAL AS (a) STORED", "a, g REAL AS (a)", "a REAL, g AS (+a)"}) {
    for (const char* key : {"g", "coalesce(g, 0)"}) {
      for (const char* rebuild : {"", "REINDEX"})
        ExpectIndexMatchesTable(MakeScript(columns, key, "5") + rebuild, key);
    }
  }
  ExpectIndexMatchesTable(MakeScript("a, g INTEGER AS (CAST(a AS REAL))", "g", "5"),
                          "CAST(a AS REAL)");
}

SQL_TEST(IndexValuesTest, AnUpdateThatStoresADefaultKeepsItsEntry) {
  for (const char* column : {"d REAL DEFAULT 9007199254740993", "d DEFAULT x'6100'"}) {
    ExpectIndexMatchesTable(fmt::format(R"(
        CREATE TABLE t(a); INSERT INTO t VALUES (1); ALTER TABLE t ADD {};
        CREATE INDEX i ON t(upper(d), d); UPDATE t SET a = 2)",
                                        column),
                            "upper(d)", "UTF-16le");
  }
}

SQL_TEST(IndexValuesTest, AnEntryReadsABlobInTheEncodingOfItsDatabase) {
  for (const char* encoding : {"UTF-16le", "UTF-16be"}) {
    TestDatabase database(MakeFile(encoding));
    TestSession session(database);
    session.RunScript("CREATE INDEX i ON u(lower(x))");
    session.RunStep({.sql = "INSERT INTO u VALUES (?)", .positional_arguments = {Blob{"ABCD"}}});
    EXPECT_EQ(session.QueryValue(
                  "SELECT count(*) FROM u WHERE lower(x) = (SELECT lower(x) FROM u NOT INDEXED)"),
              Value(1));
  }
}

}  // namespace
}  // namespace wakedb
