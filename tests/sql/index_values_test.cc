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

SQL_TEST(IndexValuesTest, AnUpdateOfAnotherColumnMaintainsTheIndexesOfAStoredColumn) {
  for (const char* key : {"g", "b, length(g)", "w", "length(v)"}) {
    for (const char* update : {"UPDATE t SET c = 1", "UPDATE t SET c = 1 WHERE g > ''",
                               "INSERT INTO t(id) VALUES (1) ON CONFLICT DO UPDATE SET c = 1"}) {
      ExpectIndexMatchesTable(
          MakeScript("id INTEGER PRIMARY KEY, a, b, c, w AS (v || 1), v AS (g || 1), "
                     "g AS (json_array(a)) STORED",
                     key, "json_array(1)") +
              "CREATE INDEX partial ON t(b) WHERE g = '[[1]]';" + update,
          "g || w");
    }
  }
}

SQL_TEST(IndexValuesTest, AnAggregateOrderedByItsIndexedArgumentKeepsTheSubtype) {
  for (const char* key : {"json_array(a)", "g", "coalesce(g, 0)"}) {
    TestDatabase database;
    TestSession session(database);
    session.RunScript(MakeScript("a, g AS (json_array(a))", key, "4"));
    for (const char* quantifier : {"ALL", "DISTINCT"}) {
      for (const char* grouping : {"", "GROUP BY a"}) {
        const std::string sql =
            fmt::format("SELECT json_group_array({0} {1} ORDER BY {1}) FROM t INDEXED BY i {2}",
                        quantifier, key, grouping);
        EXPECT_EQ(session.QueryValue(sql), Value("[[4]]")) << sql;
      }
    }
    EXPECT_EQ(session.QueryValue(
                  fmt::format("SELECT max({0}) || json_array(max({0})) FROM t INDEXED BY i", key)),
              Value("[4][[4]]"));
  }
}

SQL_TEST(IndexValuesTest, AComputedRealKeepsItsTypeInARecord) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(R"(
      CREATE TABLE t(a UNIQUE, x, r REAL, g REAL AS (a + 1), h AS (coalesce(g, 0)), n AS (a + 1));
      CREATE INDEX i ON t(a) WHERE r = 3;
      CREATE TABLE copy(x);
      CREATE TRIGGER copy_row AFTER INSERT ON t BEGIN INSERT INTO copy VALUES (new.h); END;
      INSERT INTO t VALUES (2, 0, 3), (2, 0, 3) ON CONFLICT DO UPDATE SET x = excluded.h)");
  for (const char* sql :
       {"SELECT g FROM t ORDER BY -a", "SELECT h FROM t ORDER BY -a",
        "SELECT g FROM t UNION SELECT 4", "SELECT max(g) OVER () FROM t",
        "SELECT max(h) FROM t GROUP BY -a", "SELECT x FROM copy", "SELECT x FROM t",
        "SELECT r FROM t INDEXED BY i WHERE r = 3 ORDER BY -a"}) {
    EXPECT_EQ(session.QueryValue(sql), Value(3.0)) << sql;
  }
  EXPECT_EQ(session.QueryValue("SELECT n FROM t ORDER BY -a"), Value(3));
}

struct Alteration {
  const char* columns;
  const char* index;
  const char* action;
};

void CreateIndexedRow(TestSession& session, const Alteration& alteration) {
  session.RunScript(
      fmt::format("CREATE TABLE t({}); CREATE INDEX i ON t{}; INSERT INTO t(a) VALUES ('b')",
                  alteration.columns, alteration.index));
}

SQL_TEST(IndexValuesTest, AlterTableRefusesToChangeTheMeaningOfAnIndex) {
  for (const Alteration& alteration :
       std::initializer_list<Alteration>{{"a", "(\"b\")", "ADD B"},
                                         {"a", "(a || \"b\")", "ADD b"},
                                         {"a", "(a) WHERE a IN (\"b\", 1)", "ADD b AS (1)"},
                                         {"a, w AS (v), v AS (a = \"b\")", "(w)", "ADD b"},
                                         {"a, v AS (a = \"b\") UNIQUE", "(a)", "ADD b"},
                                         {"a", "(a) WHERE a > true", "ADD \"true\""},
                                         {"a", "(a) WHERE oid > 0", "ADD oid"},
                                         {"a", "(a) WHERE t.oid > 0", "ADD oid"},
                                         {"a, c", "(a) WHERE oid > 0", "RENAME c TO oid"},
                                         {"a, c", "(\"b\" COLLATE NOCASE)", "RENAME c TO b"},
                                         {"a, oid", "(a) WHERE oid > 0", "DROP oid"}}) {
    SCOPED_TRACE(fmt::format("{} {}", alteration.index, alteration.action));
    TestDatabase database;
    TestSession session(database);
    CreateIndexedRow(session, alteration);
    const char* schema_sql = "SELECT group_concat(sql) FROM sqlite_schema";
    const Value schema = session.QueryValue(schema_sql);
    const StepResult result = session.RunSql(fmt::format("ALTER TABLE t {}", alteration.action));
    EXPECT_TRUE(result.error_message.contains(" uses ")) << result.error_message;
    EXPECT_EQ(session.QueryValue(schema_sql), schema);
    EXPECT_EQ(session.QueryValue("PRAGMA integrity_check"), Value("ok"));
  }
}

SQL_TEST(IndexValuesTest, AddColumnKeepsTheMeaningOfAConstraintOrGeneratedColumn) {
  for (const char* definition :
       {R"(g AS ("b"))", R"(g AS ("b") STORED)", R"(g DEFAULT 'b' CHECK (g IN ("a1", "b")))"}) {
    SCOPED_TRACE(definition);
    TestDatabase database;
    TestSession session(database);
    session.RunScript(
        fmt::format("CREATE TABLE t(a, {}); INSERT INTO t(a) VALUES (1)", definition));
    EXPECT_STEP_ERROR(session.RunSql("ALTER TABLE t ADD b DEFAULT 2"), "SQLITE_ERROR",
                      "a CHECK constraint or generated column uses that identifier");
    session.RunScript(R"(ALTER TABLE t ADD other DEFAULT 2; ALTER TABLE t RENAME other TO b;
                         UPDATE t SET a = 3; INSERT INTO t(a) VALUES (4))");
    EXPECT_EQ(session.QueryValue("SELECT group_concat(g) FROM t"), Value("b,b"));
  }
}

SQL_TEST(IndexValuesTest, AlterTableAcceptsANameThatChangesNoEntry) {
  for (const Alteration& alteration : std::initializer_list<Alteration>{
           {"a", "(\"a\") WHERE a = 'b'", "ADD b"},
           {"a", "(\"b\")", "ADD c"},
           {"a DEFAULT \"b\", v AS ('b') CHECK (v != \"c\")", "(a)", "ADD b"},
           {"a, c, g AS (\"b\") STORED CHECK (g = \"b\")", "(g)", "RENAME c TO b"},
           {"id INTEGER PRIMARY KEY, a", "(id + 1) WHERE rowid > 0", "ADD oid"},
           {"a, c", "(a) WHERE a = \"b\"", "RENAME c TO b"},
           {"a, oid", "(a) WHERE rowid > 0", "DROP oid"}}) {
    SCOPED_TRACE(fmt::format("{} {}", alteration.index, alteration.action));
    TestDatabase database;
    TestSession session(database);
    CreateIndexedRow(session, alteration);
    session.RunScript(fmt::format("ALTER TABLE t {}; UPDATE t SET a = a", alteration.action));
    EXPECT_EQ(session.QueryValue("PRAGMA integrity_check"), Value("ok"));
  }
  ExpectIndexMatchesTable(R"(CREATE TABLE t(a); CREATE INDEX i ON t("b"); ALTER TABLE t ADD b;
                             INSERT INTO t VALUES (1, 2))",
                          "b");
}

}  // namespace
}  // namespace wakedb
