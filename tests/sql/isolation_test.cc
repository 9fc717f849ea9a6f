#include "tests/sql/test_database.h"
#include "tests/support/reference_database.h"
#include "tests/support/sql_generator.h"

namespace wakedb {
namespace {

SQL_TEST(IsolationTest, DeniesFilesAndProcessWideState) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript("CREATE VIRTUAL TABLE f USING fts5(body)");
  for (const char* sql :
       {"ATTACH ':memory:' AS other", "ATTACH '' AS other", "ATTACH ':mem' || 'ory:' AS other",
        "VACUUM INTO ':memory:'", "VACUUM INTO ''", "SELECT load_extension('')",
        "SELECT fts3_tokenizer('simple')", "PRAGMA writable_schema = ON",
        "PRAGMA schema_version = 1", "PRAGMA hard_heap_limit = 1", "PRAGMA Soft_Heap_Limit",
        "EXPLAIN PRAGMA hard_heap_limit = 1", "PRAGMA temp_store_directory = ''",
        "PRAGMA threads = 4", "SELECT * FROM pragma_hard_heap_limit",
        "PRAGMA TEMP.user_version = 1"}) {
    EXPECT_STEP_ERROR(session.RunSql(sql), "SQLITE_AUTH", "not allowed") << sql;
  }
  for (const char* sql : {"SELECT * FROM sqlite_stmt", "SELECT * FROM sqlite_dbpage",
                          "DELETE FROM sqlite_schema", "DELETE FROM f_data"}) {
    EXPECT_STEP_ERROR(session.RunSql(sql), "SQLITE_ERROR") << sql;
  }
}

SQL_TEST(IsolationTest, IgnoresTuningPragmas) {
  TestDatabase database;
  TestSession session(database);
  EXPECT_EQ(session.QueryValue("PRAGMA journal_mode = WAL"), Value("wal"));
  session.RunScript(R"(
      PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA busy_timeout = 5000;
      PRAGMA cache_size = 1000000; PRAGMA locking_mode = EXCLUSIVE; PRAGMA mmap_size = 1000000;
      PRAGMA temp_store = MEMORY; PRAGMA wal_checkpoint(TRUNCATE);
      CREATE TABLE t(a); BEGIN; INSERT INTO t VALUES (zeroblob(5000000)); ROLLBACK)");
  TestSession(database).RunScript("INSERT INTO t VALUES (1)");
  EXPECT_EQ(session.QueryValue("SELECT count(*) FROM t"), Value(1));
  EXPECT_EQ(session.QueryValue("PRAGMA cache_size"), Value(-2000));
  EXPECT_EQ(session.QueryValue("PRAGMA locking_mode"), Value("normal"));
}

SQL_TEST(IsolationTest, MovesSessionStateBetweenConnections) {
  TestDatabase database;
  TestSession session(database);
  const std::string query =
      "SELECT last_insert_rowid(), changes(), total_changes(), 'a' LIKE 'A', * FROM "
      "pragma_foreign_keys";
  session.RunScript(
      R"(CREATE TABLE t(a); INSERT INTO t VALUES (1); INSERT INTO t(rowid) VALUES (6), (7);
      PRAGMA foreign_keys = OFF; PRAGMA case_sensitive_like = ON)");
  const Row expected = {7, 2, 3, 0, 0};
  EXPECT_EQ(session.RunSql(query).rows.at(0), expected);
  EXPECT_FALSE(session.connection->IsBoundToSession());

  TestSession moved(database);
  moved.state = std::exchange(session.state, {});
  EXPECT_EQ(moved.RunSql(query).rows.at(0), expected);
  EXPECT_EQ(session.RunSql(query).rows.at(0), (Row{0, 0, 0, 1, 1}));
}

SQL_TEST(IsolationTest, CarriesOnlyPragmasThatAreInEffect) {
  TestDatabase database;
  TestSession session(database);
  session.RunStep({Step::Kind::kDescribe, "PRAGMA foreign_keys = OFF"});
  session.RunSql("EXPLAIN PRAGMA foreign_keys = OFF");
  session.RunSql("PRAGMA foreign_keys = OFF; SELECT 1");
  session.RunScript("BEGIN; PRAGMA foreign_keys = OFF; PRAGMA defer_foreign_keys = ON");
  EXPECT_EQ(session.QueryValue("PRAGMA defer_foreign_keys"), Value(1));
  session.RunScript("COMMIT");
  EXPECT_THAT(session.state.pragmas, testing::IsEmpty());
  EXPECT_EQ(session.QueryValue("PRAGMA foreign_keys"), Value(1));
}

SQL_TEST(IsolationTest, BindsConnectionWithTemporaryObjects) {
  TestDatabase database;
  TestSession(database).RunScript("CREATE TABLE t(a)");
  for (const char* sql :
       {"CREATE TEMP TABLE u(a)", "CREATE TABLE TEMP.u(a)", "CREATE TEMP VIEW v AS SELECT 1",
        "CREATE TRIGGER temp.r AFTER INSERT ON t BEGIN SELECT 1; END",
        "CREATE VIRTUAL TABLE temp.s USING dbstat", "ANALYZE temp", "PRAGMA auto_vacuum = FULL",
        "SAVEPOINT s"}) {
    TestSession session(database);
    session.RunScript(sql);
    EXPECT_TRUE(session.connection->IsBoundToSession()) << sql;
  }
}

SQL_TEST(IsolationTest, ReportsDamagedImportsAsStepErrors) {
  ReferenceDatabase reference;
  SqlGenerator generator(1);
  reference.ExecuteProgram(SqlGenerator::MakeSchemaProgram());
  for (int index = 0; index < 50; ++index)
    reference.ExecuteProgram(generator.GenerateTransaction());
  size_t corruption_count = 0;
  for (int file_index = 0; file_index < 40; ++file_index) {
    std::string file = reference.SerializeFile();
    for (int index = 0; index < 20; ++index) {
      const size_t page_index = 1 + GenerateRandom() % (file.size() / 4096 - 1);
      file[page_index * 4096 + index] = static_cast<char>(GenerateRandom());
    }
    TestDatabase database(file);
    TestSession session(database);
    for (int index = 0; index < 30; ++index) {
      for (const StepResult& result : session.RunProgram(generator.GenerateTransaction())) {
        corruption_count += result.error_code == "SQLITE_CORRUPT";
      }
    }
  }
  EXPECT_GT(corruption_count, 0);
}

}  // namespace
}  // namespace wakedb
