#include "tests/sql/test_database.h"

namespace wakedb {
namespace {

constexpr char kDefinitionSql[] = "SELECT sql FROM sqlite_master WHERE name = 't'";

SQL_TEST(AlterColumnTest, ReplacesOnlyTheDefinitionForEveryConnection) {
  TestDatabase database;
  TestSession session(database);
  TestSession other(database);
  session.RunScript(
      R"(CREATE TABLE t(a DECIMAL(1, 2) DEFAULT ',' /* , */, "b""" TEXT, CHECK (t.a != 0)))");
  const std::string insert = R"(INSERT INTO t DEFAULT VALUES RETURNING "b""")";
  EXPECT_EQ(other.QueryValue(insert), Value());
  session.RunScript(R"(alter table main.[T] alter column `B"` to "b""" TEXT DEFAULT 'x;''' -- note
                       ; SELECT 1)");
  EXPECT_EQ(other.QueryValue(insert), Value("x;'"));
  EXPECT_EQ(other.QueryValue(kDefinitionSql),
            Value(R"(CREATE TABLE t(a DECIMAL(1, 2) DEFAULT ',' /* , */, )"
                  R"("b""" TEXT DEFAULT 'x;''', CHECK (t.a != 0)))"));
}

SQL_TEST(AlterColumnTest, KeepsRowsChildrenTriggersAndCounters) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(R"(
        CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT);
        CREATE TABLE child(id REFERENCES t ON DELETE CASCADE ON UPDATE SET NULL);
        CREATE TRIGGER clear AFTER UPDATE ON t BEGIN DELETE FROM child; END;
        INSERT INTO t VALUES (7);
        INSERT INTO child VALUES (7);
        ALTER TABLE t ADD COLUMN c DEFAULT 'old';
        ALTER TABLE t ALTER COLUMN c TO c DEFAULT 'new';
        ALTER TABLE t ALTER COLUMN id TO id INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL)");
  EXPECT_EQ(session.QueryValue("SELECT c FROM t JOIN child USING (id)"), Value("old"));
  EXPECT_EQ(session.QueryValue("SELECT total_changes()"), Value(2));
  session.RunScript("UPDATE t SET c = 1");
  EXPECT_EQ(session.QueryValue("SELECT count(*) FROM child"), Value(0));
  EXPECT_STEP_ERROR(session.RunSql("DELETE FROM sqlite_master"), "SQLITE_ERROR");
}

SQL_TEST(AlterColumnTest, PrefersATemporaryTableAndRefusesSideEffects) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(R"(
      CREATE TABLE t AS SELECT 5 c;
      CREATE TEMP TABLE t(c);
      CREATE TEMP TRIGGER copy AFTER UPDATE ON main.t BEGIN INSERT INTO t VALUES (0); END;
      ALTER TABLE t ALTER COLUMN c TO c DEFAULT 1;
      INSERT INTO t DEFAULT VALUES)");
  EXPECT_STEP_ERROR(session.RunSql("ALTER TABLE main.t ALTER COLUMN c TO c"), "SQLITE_CONSTRAINT",
                    "temporary trigger");
  EXPECT_EQ(session.QueryValue("SELECT group_concat(c) FROM t"), Value("1"));
  EXPECT_EQ(session.QueryValue(kDefinitionSql), Value("CREATE TABLE t(c)"));
}

SQL_TEST(AlterColumnTest, ConvertsValuesAndIndexesBetweenAnyDefinitions) {
  const char* definitions[] = {"", "TEXT", "INTEGER", "REAL", "TEXT COLLATE NOCASE DEFAULT 1"};
  for (const char* suffix : {"", "WITHOUT ROWID"}) {
    for (const char* before : definitions) {
      for (const char* after : definitions) {
        SCOPED_TRACE(fmt::format("{} to {} {}", before, after, suffix));
        TestDatabase database;
        TestSession session(database);
        session.RunScript(fmt::format(R"(
            CREATE TABLE t(id INT PRIMARY KEY, c {0}, s AS (c || '') STORED, v AS (typeof(c))) {2};
            CREATE INDEX plain ON t(c, v);
            CREATE INDEX partial ON t(c || '', s) WHERE c > 5;
            INSERT INTO t VALUES (1, 10), (2, '9'), (3, 2.0), (4, 'a'), (5, 'B'), (6, NULL);
            CREATE TABLE expected(id, d {1});
            INSERT INTO expected SELECT id, c FROM t;
            ALTER TABLE t ALTER COLUMN c TO d {1})",
                                      before, after, suffix));
        EXPECT_EQ(session.QueryValue("PRAGMA integrity_check"), Value("ok"));
        EXPECT_EQ(session.RunSql("SELECT id, d + 0.0 FROM t ORDER BY d").rows,
                  session.RunSql("SELECT id, d + 0.0 FROM expected ORDER BY d").rows);
      }
    }
  }
}

SQL_TEST(AlterColumnTest, RecomputesAGeneratedColumn) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(R"(
      CREATE TABLE t(a, s AS (a) STORED, v AS (a));
      CREATE INDEX generated ON t(s, v);
      INSERT INTO t VALUES (1);
      ALTER TABLE t ALTER COLUMN s TO s AS (a * 10) STORED;
      ALTER TABLE t ALTER COLUMN v TO v AS (a * 2))");
  EXPECT_EQ(session.QueryValue("SELECT s + v FROM t"), Value(12));
  EXPECT_EQ(session.QueryValue("PRAGMA integrity_check"), Value("ok"));
}

SQL_TEST(AlterColumnTest, FailureChangesNothing) {
  const std::pair<const char*, const char*> cases[] = {
      {"t ALTER COLUMN c TO d NOT NULL ON CONFLICT REPLACE DEFAULT 1", "NOT NULL constraint"},
      {"t ALTER COLUMN c TO c CHECK (c > 5)", "CHECK constraint"},
      {"t ALTER COLUMN c TO c REFERENCES t", "FOREIGN KEY constraint"},
      {"t ALTER COLUMN u TO u UNIQUE COLLATE NOCASE", "UNIQUE constraint"},
      {"t ALTER COLUMN c TO c UNIQUE", "rebuild the table"},
      {"t ALTER COLUMN u TO u", "rebuild the table"},
      {"t ALTER COLUMN c TO c AS (1)", "rebuild the table"},
      {"t ALTER COLUMN id TO id INTEGER", "rebuild the table"},
      {"t ALTER COLUMN id TO id INT PRIMARY KEY", "rebuild the table"},
      {"t ALTER COLUMN id TO id INTEGER PRIMARY KEY AUTOINCREMENT", "rebuild the table"},
      {"t ALTER COLUMN c TO c CHECK (absent(c))", "no such function"},
      {"t ALTER COLUMN c TO c COLLATE absent", "no such collation"},
      {"t ALTER COLUMN c TO c, d", "syntax error"},
      {"t ALTER COLUMN c TO c DEFAULT", "syntax error"},
      {"t ALTER COLUMN c TO c; SELECT 1", "more than one statement"},
      {"t ALTER COLUMN absent TO c", "no such column: absent"},
      {"temp.t ALTER COLUMN c TO c", "no such table"},
      {"f ALTER COLUMN c TO c", "may not be altered"},
      {"f_content ALTER COLUMN c0 TO c0", "may not be altered"},
      {"sqlite_master ALTER COLUMN sql TO sql", "may not be altered"},
  };
  TestDatabase database;
  TestSession session(database);
  session.RunScript(R"(
      CREATE TABLE t(id INTEGER PRIMARY KEY, c, u UNIQUE);
      CREATE VIRTUAL TABLE f USING fts5(c);
      INSERT INTO t VALUES (1, NULL, 'a'), (2, 3, 'A'))");
  const Value definition = session.QueryValue(kDefinitionSql);
  const Lsn lsn = database.GetHeadLsn();
  for (const bool is_in_transaction : {false, true}) {
    if (is_in_transaction) session.RunScript("BEGIN");
    for (const auto& [sql, message] : cases) {
      SCOPED_TRACE(sql);
      EXPECT_THAT(session.RunSql(fmt::format("ALTER TABLE {}", sql)).error_message,
                  testing::HasSubstr(message));
      EXPECT_EQ(session.connection->IsInTransaction(), is_in_transaction);
      EXPECT_EQ(session.QueryValue("SELECT id FROM t WHERE c IS NULL"), Value(1));
      EXPECT_EQ(session.QueryValue(kDefinitionSql), definition);
    }
  }
  EXPECT_EQ(database.GetHeadLsn(), lsn);
  session.RunScript("COMMIT");
  EXPECT_EQ(TestSession(database).QueryValue("PRAGMA integrity_check"), Value("ok"));
}

SQL_TEST(AlterColumnTest, RefusesViolationsThatAnUpdateDoesNotDetect) {
  const std::tuple<const char*, const char*, const char*> cases[] = {
      {"CREATE TABLE t(c INT PRIMARY KEY) WITHOUT ROWID; INSERT INTO t VALUES (1)",
       "TEXT PRIMARY KEY", "WITHOUT ROWID"},
      {"CREATE TABLE t(a, c TEXT, PRIMARY KEY (a, c)) WITHOUT ROWID; INSERT INTO t VALUES (1, 1)",
       "INT", "WITHOUT ROWID"},
      {"CREATE TABLE t(a, c); INSERT INTO t VALUES (1, 1)", "CHECK (a > 1)", "CHECK constraint"},
      {"CREATE TABLE t(a, c AS (1), CHECK (c < 3)); INSERT INTO t VALUES (1)", "AS (5)",
       "CHECK constraint"},
      {"CREATE TABLE t(c UNIQUE COLLATE NOCASE); CREATE TABLE child(c REFERENCES t(c));"
       "INSERT INTO t VALUES ('a'); INSERT INTO child VALUES ('A')",
       "UNIQUE", "FOREIGN KEY"},
      {"CREATE TABLE t(c INT UNIQUE); CREATE TABLE child(c REFERENCES t(c));"
       "INSERT INTO t VALUES (1); INSERT INTO child VALUES ('01')",
       "BLOB UNIQUE", "FOREIGN KEY"},
      {"CREATE TABLE t(id INTEGER PRIMARY KEY, c); INSERT INTO t VALUES (1, 8), (2, 9); BEGIN",
       "REFERENCES t DEFERRABLE INITIALLY DEFERRED", "FOREIGN KEY"},
  };
  for (const auto& [script, definition, message] : cases) {
    SCOPED_TRACE(script);
    TestDatabase database;
    TestSession session(database);
    session.RunScript(script);
    const Value old_definition = session.QueryValue(kDefinitionSql);
    EXPECT_THAT(session.RunSql(fmt::format("ALTER TABLE t ALTER COLUMN c TO c {}", definition))
                    .error_message,
                testing::HasSubstr(message));
    EXPECT_EQ(session.QueryValue(kDefinitionSql), old_definition);
    EXPECT_EQ(session.QueryValue("PRAGMA integrity_check"), Value("ok"));
  }
}

SQL_TEST(AlterColumnTest, AllowsRowsThatViolateAnUnrelatedCheck) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(R"(
      CREATE TABLE t(a CHECK (a > 0), c);
      PRAGMA ignore_check_constraints = ON;
      INSERT INTO t VALUES (0, 1);
      PRAGMA ignore_check_constraints = OFF;
      BEGIN;
      ALTER TABLE t ALTER COLUMN c TO c TEXT NOT NULL CHECK (c != ')') CHECK (NULL))");
  EXPECT_EQ(session.QueryValue("SELECT c FROM t"), Value("1"));
  EXPECT_STEP_ERROR(session.RunSql("INSERT INTO t VALUES (0, 1)"), "SQLITE_CONSTRAINT", "CHECK");
  EXPECT_STEP_ERROR(
      session.RunSql("ALTER TABLE t ALTER COLUMN c TO c CHECK (1) CHECK (abs(t.a) = 1)"),
      "SQLITE_CONSTRAINT", "CHECK constraint failed: (abs(t.a) = 1)");
}

SQL_TEST(AlterColumnTest, AllowsExistingOrphansAndUnchangedKeys) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(R"(
      CREATE TABLE t(id INT PRIMARY KEY, c) WITHOUT ROWID;
      CREATE TABLE child(id REFERENCES t);
      CREATE TABLE mismatched(c REFERENCES t(c));
      PRAGMA foreign_keys = OFF;
      INSERT INTO t VALUES (1, 2);
      INSERT INTO child VALUES (1), (5);
      PRAGMA foreign_keys = ON;
      ALTER TABLE mismatched ALTER COLUMN c TO c REFERENCES t;
      ALTER TABLE t ALTER COLUMN id TO id BIGINT PRIMARY KEY;
      ALTER TABLE t ALTER COLUMN c TO c TEXT)");
  EXPECT_EQ(session.QueryValue("SELECT c FROM t WHERE id = 1"), Value("2"));
}

SQL_TEST(AlterColumnTest, RollbackDropsTheParsedSchema) {
  TestDatabase database;
  TestSession session(database);
  const std::string insert = "INSERT INTO t DEFAULT VALUES RETURNING c";
  session.RunScript("CREATE TABLE t(c); BEGIN; ALTER TABLE t ALTER COLUMN c TO c DEFAULT 1");
  EXPECT_EQ(session.QueryValue(insert), Value(1));
  session.RunScript("ROLLBACK");
  TestSession(database).RunScript("ALTER TABLE t ALTER COLUMN c TO c DEFAULT 2");
  EXPECT_EQ(session.QueryValue(insert), Value(2));
  session.is_read_only = true;
  EXPECT_STEP_ERROR(session.RunSql("ALTER TABLE t ALTER COLUMN c TO c"), "SQLITE_READONLY");
}

}  // namespace
}  // namespace wakedb
