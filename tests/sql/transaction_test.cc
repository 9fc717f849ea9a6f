#include "tests/sql/test_database.h"
#include "tests/support/reference_database.h"

namespace wakedb {
namespace {

SQL_TEST(TransactionTest, CommitsOnlyChanges) {
  TestDatabase database;
  TestSession session(database);
  EXPECT_EQ(session.QueryValue("PRAGMA page_count"), Value(0));
  session.RunScript("CREATE TABLE t(a)");
  session.RunScript(
      "BEGIN IMMEDIATE; COMMIT; DELETE FROM t WHERE a = 1; CREATE TABLE IF NOT EXISTS t(a)");
  session.RunScript("BEGIN; INSERT INTO t VALUES (zeroblob(5000000)); ROLLBACK");
  EXPECT_EQ(database.GetHeadLsn(), 1);
  EXPECT_EQ(session.QueryValue("SELECT count(*) FROM t"), Value(0));
}

SQL_TEST(TransactionTest, UpgradesOnlyFromTheNewestSnapshot) {
  TestDatabase database;
  TestSession session(database);
  TestSession other(database);
  session.RunScript("CREATE TABLE t(a); BEGIN; SELECT * FROM t");
  EXPECT_TRUE(database.last_read_may_write);
  session.RunScript("INSERT INTO t VALUES (1); COMMIT; BEGIN; SELECT * FROM t");
  other.RunScript("INSERT INTO t VALUES (2)");
  EXPECT_STEP_ERROR(session.RunSql("INSERT INTO t VALUES (3)"), "SQLITE_BUSY_SNAPSHOT");
  other.RunScript("INSERT INTO t VALUES (4)");
  EXPECT_EQ(session.QueryValue("SELECT sum(a) FROM t"), Value(1));
  session.RunScript("ROLLBACK");
  EXPECT_EQ(session.QueryValue("SELECT sum(a) FROM t"), Value(7));
}

SQL_TEST(TransactionTest, WritersWaitForTheLockInsteadOfFailing) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript("CREATE TABLE t AS SELECT 0 a");
  const std::string update = "UPDATE t SET a = a + 1";
  const Program programs[] = {
      MakeProgram({update}),
      MakeProgram({"VACUUM", update}),
      MakeProgram({"BEGIN EXCLUSIVE", update, "COMMIT"}),
      MakeProgram({"BEGIN", "SELECT * FROM t", update, "COMMIT"}),
      MakeProgram(
          {"SAVEPOINT s", "SELECT * FROM t", "WITH c AS (SELECT 1) " + update, "RELEASE s"}),
      {{{.kind = Step::Kind::kSequence, .sql = "BEGIN; SELECT * FROM t;" + update + "; COMMIT"}}},
  };
  session.RunScript("BEGIN;" + update);
  TaskGroup writers;
  for (const Program& program : programs) {
    writers.SpawnTask([&] {
      for (const StepResult& result : TestSession(database).RunProgram(program)) {
        EXPECT_EQ(result.error_code, "");
      }
    });
  }
  SleepFor(1s);
  session.RunScript("COMMIT");
  writers.JoinAll();
  EXPECT_EQ(session.QueryValue("SELECT a FROM t"), Value(7));
}

SQL_TEST(TransactionTest, ReadTransactionsTakeNoWriteLock) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript("BEGIN; SELECT 1; COMMIT; CREATE TABLE t(a)");
  session.RunProgram(MakeProgram({"BEGIN", "SELECT * FROM t", "COMMIT"}));
  EXPECT_FALSE(database.last_read_may_write);
  session.RunScript("BEGIN TRANSACTION READONLY; SELECT * FROM t");
  EXPECT_FALSE(database.last_read_may_write);
  EXPECT_EQ(database.write_lock_count, 1);
}

SQL_TEST(TransactionTest, EnforcesReadOnlyAccess) {
  TestDatabase database;
  TestSession session(database);
  TestSession reader(database);
  reader.is_read_only = true;
  session.RunScript("BEGIN; CREATE TABLE t(a UNIQUE); INSERT INTO t VALUES (1); COMMIT");
  session.RunScript("BEGIN TRANSACTION READONLY");
  for (TestSession* restricted : {&session, &reader}) {
    for (const char* sql :
         {"DELETE FROM t", "WITH c AS (SELECT 1) DELETE FROM t", "DROP TABLE t", "VACUUM",
          "BEGIN IMMEDIATE", "PRAGMA main.'user_version'(3)", "; ANALYZE"}) {
      EXPECT_STEP_ERROR(restricted->RunSql(sql), "SQLITE_READONLY") << sql;
    }
    // SQLite reads `$a(')` as one parameter, so the text classifier misses this DELETE.
    EXPECT_STEP_ERROR(restricted->RunStep({.sql = "WITH c AS (SELECT $a(')) DELETE FROM t",
                                           .positional_arguments = {1}}),
                      "SQLITE_READONLY");
    restricted->RunSql("SELECT * FROM pragma_optimize(0x10002)");
  }
  EXPECT_EQ(database.write_lock_count, 1);
  session.RunScript("COMMIT; DELETE FROM t");
}

// The Rust driver, and the drivers built on it, send this form.
SQL_TEST(TransactionTest, AcceptsLibsqlBeginReadOnly) {
  TestDatabase database;
  TestSession session(database);
  EXPECT_EQ(session.RunSql("BEGIN READONLY").error_message, "");
  EXPECT_STEP_ERROR(session.RunSql("CREATE TABLE t(a)"), "SQLITE_READONLY");
  session.RunScript("COMMIT; begin readonly transaction; COMMIT; CREATE TABLE t(a)");
  EXPECT_STEP_ERROR(session.RunSql("BEGIN READONLY now"), "SQLITE_ERROR", "syntax error");
}

SQL_TEST(TransactionTest, DestructionRollsBackWithoutSuspending) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript("CREATE TABLE t AS SELECT randomblob(12000000) a");
  session.RunScript(
      "BEGIN; UPDATE t SET a = zeroblob(12000000); CREATE TEMP TABLE u AS SELECT * FROM t");
  bool has_suspended = false;
  TaskGroup observer;
  observer.SpawnTask([&] { has_suspended = true; });
  session.connection.reset();
  EXPECT_FALSE(has_suspended);
  EXPECT_EQ(database.GetHeadLsn(), 1);
  TestSession(database).RunScript("DROP TABLE t");
}

SQL_TEST(TransactionTest, RollsBackSavepointsFromSpilledJournals) {
  TestDatabase database;
  TestSession session(database, {.max_connection_memory_bytes = 12 * kMiB});
  session.RunScript(R"(
      CREATE TABLE t AS WITH c(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM c LIMIT 30000)
        SELECT n, randomblob(700) payload FROM c;
      CREATE INDEX by_payload ON t(payload);
      BEGIN; UPDATE t SET n = 2; SAVEPOINT s; UPDATE t SET n = 3; ROLLBACK TO s; COMMIT;
      BEGIN; DELETE FROM t WHERE n; ROLLBACK;
      VACUUM)");
  EXPECT_EQ(TestSession(database).QueryValue("SELECT sum(n) FROM t"), Value(60000));
  EXPECT_EQ(session.QueryValue("PRAGMA integrity_check"), Value("ok"));
}

SQL_TEST(TransactionTest, ReturnsHostAndStorageErrors) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript("CREATE TABLE t(a); BEGIN IMMEDIATE");
  const Program insert = MakeProgram({"INSERT INTO t VALUES (1)", "COMMIT"});
  EXPECT_ERROR(TestSession(database).TryProgram(insert), ErrorCode::kTimeout, "write lock");
  database.commit_status = MakeError(ErrorCode::kFenced, "deposed");
  EXPECT_ERROR(session.TryProgram(insert), ErrorCode::kFenced);
  EXPECT_ERROR(session.TryProgram(MakeProgram({"SELECT * FROM t"})), ErrorCode::kFenced);
  database.LoseStoredObjects();
  EXPECT_ERROR(TestSession(database).TryProgram(insert), ErrorCode::kCorrupt);
}

SQL_TEST(CacheTest, MovesBetweenHeadAndOlderSnapshots) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript("CREATE TABLE t AS SELECT 1 a; CREATE VIRTUAL TABLE f USING fts5(body)");
  database.publishes_commits = false;
  for (int count = 1; count <= 3; ++count) {
    session.RunScript(fmt::format(
        "BEGIN; ALTER TABLE t ADD b{}; UPDATE t SET a = 2; INSERT INTO f VALUES ('x')", count));
    EXPECT_EQ(session.QueryValue("SELECT count(*) FROM f('x')"), Value(count));
    session.RunScript("COMMIT");
    EXPECT_THAT(session.RunStep({Step::Kind::kDescribe, "SELECT * FROM t"}).column_names,
                testing::ElementsAre("a"));
    EXPECT_EQ(session.QueryValue("SELECT a FROM t"), Value(1));
    EXPECT_EQ(session.QueryValue("SELECT count(*) FROM f('x')"), Value(0));
  }
}

SQL_TEST(CacheTest, DoesNotTrustTheChangeCounter) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript("CREATE TABLE t AS SELECT 'old' a");
  EXPECT_EQ(session.QueryValue("SELECT a FROM t"), Value("old"));
  ASSERT_OK_AND_ASSIGN(const auto write_set, database.BeginWrite());
  ReadContext context{.deadline = GetTime() + 1s};
  ASSERT_OK_AND_ASSIGN(const PageRef page, write_set->ReadPage(2, context));
  ASSERT_OK(write_set->WritePage(2, std::string(page.get(), 4093) + "new"));
  ASSERT_OK(database.CommitWrite(*write_set));
  EXPECT_EQ(session.QueryValue("SELECT a FROM t"), Value("new"));
}

SQL_TEST(CacheTest, DropsRolledBackSchemaWithTheSameCookie) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript("BEGIN; CREATE VIEW v AS SELECT 1");
  EXPECT_EQ(session.QueryValue("SELECT * FROM v"), Value(1));
  session.RunScript("ROLLBACK");
  TestSession(database).RunScript("CREATE VIEW v AS SELECT 2");
  EXPECT_EQ(session.QueryValue("SELECT * FROM v"), Value(2));
}

SQL_TEST(CacheTest, ChecksIntegrityOfTheCurrentFullTextIndex) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript("CREATE VIRTUAL TABLE f USING fts5(body); INSERT INTO f VALUES ('a')");
  for (const char* sql : {"PRAGMA integrity_check", "SELECT * FROM pragma_quick_check",
                          "SELECT * FROM pragma_quick_check"}) {
    session.RunScript("SELECT * FROM f('a')");
    TestSession(database).RunScript("INSERT INTO f VALUES ('b')");
    EXPECT_EQ(session.QueryValue(sql), Value("ok"));
  }
}

SQL_TEST(CacheTest, ReplacesAnOversizedInstanceAndBoundsItsStatements) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript("CREATE TABLE t AS SELECT zeroblob(5000000) a");
  SleepFor(1min);
  for (int index = 0; index < 5000; ++index) session.RunSql(fmt::format("SELECT {} FROM t", index));
  EXPECT_LT(session.connection->GetMemoryBytes(), 3 * kMiB);
}

SQL_TEST(FileFormatTest, KeepsThePageSize) {
  for (const int page_size : {512, 16384, 65536}) {
    TestDatabase database({}, page_size);
    TestSession(database).RunScript("PRAGMA page_size = 1024; CREATE TABLE t(a); VACUUM");
    EXPECT_EQ(TestSession(database).QueryValue("PRAGMA page_size"), Value(page_size));
  }
}

SQL_TEST(FileFormatTest, ChangesAutoVacuum) {
  TestDatabase database;
  TestSession(database).RunScript(
      "PRAGMA auto_vacuum = FULL; CREATE TABLE t AS SELECT zeroblob(99999); DELETE FROM t");
  TestSession session(database);
  EXPECT_EQ(session.QueryValue("PRAGMA page_count"), Value(3));
  TestSession(database).RunScript("PRAGMA auto_vacuum = NONE; VACUUM");
  EXPECT_EQ(session.QueryValue("PRAGMA auto_vacuum"), Value(0));
}

SQL_TEST(FileFormatTest, OpensUtf16WalFileWithSchemaCookieZero) {
  ReferenceDatabase reference;
  reference.ExecuteProgram(MakeProgram(
      {"PRAGMA encoding = 'UTF-16le'", "CREATE TABLE t(a)", "PRAGMA schema_version = 0"}));
  TestDatabase database(reference.SerializeFile().replace(18, 2, "\2\2"));
  TestSession session(database);
  EXPECT_EQ(session.QueryValue("SELECT hex('é')"), Value("E900"));
  EXPECT_EQ(session.QueryValue("INSERT INTO t VALUES ('é') RETURNING a"), Value("é"));
}

}  // namespace
}  // namespace wakedb
