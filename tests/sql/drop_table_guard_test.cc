#include "tests/sql/test_database.h"

namespace wakedb {
namespace {

void CreateTables(TestSession& session, std::string_view action, std::string_view schema = "main") {
  session.RunScript(fmt::format(R"(
      CREATE TABLE {0}.shelf(id INTEGER PRIMARY KEY);
      CREATE TABLE {0}."bo""ok"("shelf id" REFERENCES SHELF ON DELETE {1});
      INSERT INTO shelf VALUES (1);
      INSERT INTO "bo""ok" VALUES (1), (NULL))",
                                schema, action));
}

constexpr char kCountSql[] = R"(SELECT count("shelf id") FROM "bo""ok")";

SQL_TEST(DropTableGuardTest, RefusesEveryActionThatChangesRows) {
  for (const char* schema : {"main", "temp"}) {
    for (const char* action : {"CASCADE", "SET NULL", "SET DEFAULT"}) {
      TestDatabase database;
      TestSession session(database);
      CreateTables(session, action, schema);
      EXPECT_STEP_ERROR(session.RunSql("DROP TABLE IF EXISTS Shelf"), "SQLITE_CONSTRAINT",
                        fmt::format("table bo\"ok through ON DELETE {}", action));
      session.RunScript("EXPLAIN DROP TABLE shelf");
      EXPECT_EQ(session.QueryValue(kCountSql), Value(1));
      session.RunScript(R"(DELETE FROM "bo""ok" WHERE "shelf id"; DROP TABLE shelf)");
    }
  }
}

SQL_TEST(DropTableGuardTest, FollowsOnlyAnEffectivePragmaOfTheSession) {
  const std::tuple<const char*, const char*, int> cases[] = {
      {"PRAGMA foreign_keys = OFF", "", 1},
      {"PRAGMA foreign_keys = ON", "SQLITE_CONSTRAINT", 1},
      {"PRAGMA foreign_keys = OFF; PRAGMA foreign_keys = ON; BEGIN", "SQLITE_CONSTRAINT", 1},
      {"PRAGMA foreign_keys = OFF; BEGIN; PRAGMA foreign_keys = ON", "", 1},
      {"PRAGMA foreign_keys = ON; BEGIN; PRAGMA foreign_keys = on", "SQLITE_CONSTRAINT", 1},
      {"BEGIN; PRAGMA foreign_keys = OFF", "SQLITE_CONSTRAINT", 1},
      {"BEGIN; PRAGMA foreign_keys = OFF; PRAGMA foreign_keys = ON", "SQLITE_CONSTRAINT", 1},
      {"PRAGMA foreign_keys = ON; BEGIN; PRAGMA foreign_keys = OFF", "SQLITE_CONSTRAINT", 1},
  };
  for (const auto& [script, expected_code, expected_count] : cases) {
    TestDatabase database;
    TestSession session(database);
    CreateTables(session, "CASCADE");
    session.RunScript(script);
    EXPECT_EQ(session.RunSql("DROP TABLE shelf").error_code, expected_code) << script;
    EXPECT_EQ(session.QueryValue(kCountSql), Value(expected_count)) << script;
  }
}

SQL_TEST(DropTableGuardTest, ExplicitSettingBelongsToTheSessionAndNotTheConnection) {
  TestDatabase database;
  TestSession first(database);
  TestSession second(database);
  CreateTables(first, "CASCADE");
  first.RunScript("PRAGMA foreign_keys = OFF");
  std::swap(first.state, second.state);
  EXPECT_STEP_ERROR(first.RunSql("DROP TABLE shelf"), "SQLITE_CONSTRAINT");
  second.RunScript("DROP TABLE shelf");
}

SQL_TEST(DropTableGuardTest, AllowsASelfReferenceUnlessItFiresTriggers) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(R"(
      CREATE TABLE tree(id INTEGER PRIMARY KEY, parent REFERENCES tree ON DELETE CASCADE);
      INSERT INTO tree VALUES (1, NULL), (2, 1);
      CREATE TABLE notes AS SELECT 2 id;
      CREATE TRIGGER cleanup AFTER DELETE ON tree BEGIN DELETE FROM notes WHERE id = old.id; END)");
  EXPECT_STEP_ERROR(session.RunSql("DROP TABLE tree"), "SQLITE_CONSTRAINT");
  session.RunScript(R"(
      DROP TRIGGER cleanup;
      CREATE TEMP TRIGGER cleanup AFTER DELETE ON tree BEGIN DELETE FROM notes; END)");
  EXPECT_STEP_ERROR(session.RunSql("DROP TABLE tree"), "SQLITE_CONSTRAINT");
  session.RunScript("DROP TRIGGER cleanup; DROP TABLE tree");
  EXPECT_EQ(session.QueryValue("SELECT count(*) FROM notes"), Value(1));
}

}  // namespace
}  // namespace wakedb
