#include "runtime/real/real_runtime.h"
#include "tests/sql/test_database.h"

namespace wakedb {
namespace {

const std::string kEndlessRows = "WITH c(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM c) ";

std::string RepeatText(std::string_view text, size_t count) {
  std::string repeated;
  for (; count > 0; --count) repeated += text;
  return repeated;
}

// Concatenates `format` for each level from 1 to `depth`. {0} is the level and {1} the one before.
std::string FormatLevels(std::string_view format, int depth) {
  std::string sql;
  for (int level = 1; level <= depth; ++level)
    sql += fmt::format(fmt::runtime(format), level, level - 1);
  return sql;
}

SQL_TEST(LimitsTest, TimesOutAndYields) {
  TestDatabase database;
  TestSession session(database, {.read_statement_timeout = 10ms, .write_statement_timeout = 20ms});
  session.RunScript("CREATE TABLE t(a)");
  bool has_yielded = false;
  TaskGroup observer;
  observer.SpawnTask([&] { has_yielded = true; });
  EXPECT_STEP_ERROR(session.RunSql(kEndlessRows + "SELECT max(n) FROM c"), "SQLITE_INTERRUPT",
                    "timeout of 0.01 s");
  EXPECT_TRUE(has_yielded);
  EXPECT_STEP_ERROR(session.RunSql(kEndlessRows + "INSERT INTO t SELECT n FROM c"),
                    "SQLITE_INTERRUPT", "timeout of 0.02 s");
  EXPECT_EQ(session.QueryValue("SELECT count(*) FROM t"), Value(0));
}

SQL_TEST(LimitsTest, OnlyAStalledStoreMakesATimeoutRetryable) {
  TestDatabase database({}, 4096, MakePageGranularOptions(4096));
  TestSession(database).RunScript("CREATE TABLE t(a);" + kEndlessRows +
                                  "INSERT INTO t SELECT zeroblob(3000) FROM c LIMIT 200");
  const auto scan_table = [&] {
    database.DropCache();
    return TestSession(database, {.read_statement_timeout = 5s + 50ms, .runahead = false})
        .TryProgram(MakeProgram({"SELECT sum(length(a)) FROM t"}));
  };
  EXPECT_ERROR(scan_table(), ErrorCode::kLimitExceeded, "exceeds the timeout of 5.05 s");
  database.draw_read_latency = [end_time = GetTime() + 4s] {
    return GetTime() < end_time ? 100ms : 2000ms;
  };
  EXPECT_ERROR(scan_table(), ErrorCode::kTimeout, "timed out");
  SleepFor(10s);
}

// SQLite reads the statistics of an R*Tree in a nested statement, when it connects the table.
SQL_TEST(LimitsTest, TimeoutWhileConnectingAnRtreeLosesNoInsert) {
  TestDatabase database;
  TestSession(database).RunScript(
      FormatLevels("CREATE TABLE t{0}(a UNIQUE, b UNIQUE); INSERT INTO t{0} VALUES (1, 1);", 200) +
      "CREATE VIRTUAL TABLE places USING rtree(id, low, high, +name); ANALYZE");
  const std::string insert_sql = "INSERT INTO places VALUES (NULL, 1, 2, 'name')";
  const std::string count_sql = "SELECT count(*) FROM places_rowid";
  TestSession writer(database, {.write_statement_timeout = 0s});
  EXPECT_EQ(writer.QueryValue(count_sql), Value(0));
  EXPECT_STEP_ERROR(writer.RunSql(insert_sql), "SQLITE_INTERRUPT");

  // The transaction outlives a read that fails.
  TestSession reader(database, {.read_statement_timeout = 0s});
  reader.RunScript("BEGIN IMMEDIATE");
  EXPECT_STEP_ERROR(reader.RunSql("SELECT * FROM places"), "SQLITE_INTERRUPT");
  reader.RunScript(insert_sql + "; COMMIT");
  EXPECT_EQ(TestSession(database).QueryValue(count_sql), Value(1));
}

// FTS4 ignores a failure of the scan of its content.
SQL_TEST(LimitsTest, AnIgnoredTimeoutFailsTheStatement) {
  TestDatabase database;
  TestSession(database).RunScript(
      "CREATE TABLE log(result); CREATE VIRTUAL TABLE documents USING fts4(body);" + kEndlessRows +
      "INSERT INTO documents SELECT 'word' FROM c LIMIT 100000");
  const std::string select_sql = "SELECT * FROM pragma_integrity_check('documents')";
  for (const std::string& sql : {std::string("PRAGMA integrity_check(documents)"), select_sql,
                                 "INSERT INTO log " + select_sql}) {
    SCOPED_TRACE(sql);
    TestSession session(database, {.read_statement_timeout = 2ms, .write_statement_timeout = 2ms});
    EXPECT_STEP_ERROR(session.RunSql(sql), "SQLITE_INTERRUPT", "timeout");
    EXPECT_EQ(TestSession(database).QueryValue("SELECT count(*) FROM log"), Value(0));
  }
}

// The NOT NULL constraint makes the INSERT use a statement journal.
SQL_TEST(LimitsTest, AnIgnoredTimeoutFailsAWriteWithAStatementJournal) {
  TestDatabase database;
  TestSession(database).RunScript(
      "CREATE TABLE log(result NOT NULL); CREATE VIRTUAL TABLE documents USING fts4(body);" +
      kEndlessRows + "INSERT INTO documents SELECT 'word' FROM c LIMIT 100000");
  TestSession session(database, {.write_statement_timeout = 2ms});
  EXPECT_STEP_ERROR(
      session.RunSql("INSERT INTO log SELECT * FROM pragma_integrity_check('documents')"),
      "SQLITE_INTERRUPT", "timeout");
  EXPECT_EQ(TestSession(database).QueryValue("SELECT count(*) FROM log"), Value(0));
}

SQL_TEST(LimitsTest, BoundsTheColumnsOfWritesAndTheErrors) {
  constexpr size_t kStepCount = 100;
  TestDatabase database;
  TestSession session(database, {.max_result_bytes = 10 * kKiB});
  session.RunScript(fmt::format("CREATE TABLE t({0:a<2000}); INSERT INTO t VALUES (1)", ""));
  std::vector<std::string> statements(kStepCount, "DELETE FROM t WHERE 0 RETURNING *");
  statements.emplace_back("DELETE FROM t RETURNING *");
  statements.emplace_back("INSERT INTO t VALUES (2)");
  statements.push_back(fmt::format("SELECT {0:b<2000}", ""));
  const std::vector<StepResult> results = session.RunProgram(MakeProgram(statements));
  EXPECT_EQ(results.at(0).error_code, "");
  EXPECT_STEP_ERROR(results.at(6), "RESPONSE_TOO_LARGE");
  EXPECT_STEP_ERROR(results.back(), "SQLITE_ERROR", "no such column");
  EXPECT_LT(results.back().error_message.size(), 100);
  EXPECT_EQ(session.QueryValue("SELECT count(*) FROM t"), Value(2));
}

SQL_TEST(LimitsTest, LocalTimeIsUtc) {
  TestDatabase database;
  EXPECT_EQ(
      TestSession(database).QueryValue("SELECT unixepoch(1000000000, 'unixepoch', 'localtime')"),
      Value(1'000'000'000));
}

SQL_TEST(LimitsTest, RollsBackStatementWhoseResultIsTooLarge) {
  TestDatabase database;
  TestSession session(database, {.max_result_bytes = 1000});
  const auto results = session.RunProgram(
      MakeProgram({"CREATE TABLE t(a)", "INSERT INTO t VALUES (zeroblob(2000)) RETURNING a",
                   "SELECT count(*) FROM t"}));
  EXPECT_STEP_ERROR(results[1], "RESPONSE_TOO_LARGE", "1000 bytes");
  EXPECT_EQ(results[2].rows.at(0), Row{0});
}

SQL_TEST(LimitsTest, NamesTheExceededLimit) {
  TestDatabase database;
  TestSession session(database,
                      {.max_sql_bytes = 2000,
                       .max_value_bytes = 5'000'000,
                       .max_connection_memory_bytes = 8'000'000,
                       .max_temporary_bytes = 4 * kMiB},
                      100'000);
  session.RunScript("CREATE TABLE t(a)");
  EXPECT_STEP_ERROR(session.RunSql("SELECT '" + std::string(2000, 'a') + "'"), "SQLITE_TOOBIG",
                    "2000 bytes");
  EXPECT_STEP_ERROR(session.RunSql("SELECT randomblob(5000001)"), "SQLITE_TOOBIG", "5000000 bytes");
  EXPECT_STEP_ERROR(session.RunSql("SELECT zeroblob(4500000), zeroblob(4500001)"), "SQLITE_NOMEM",
                    "8000000 bytes");
  EXPECT_STEP_ERROR(session.RunSql(kEndlessRows + "SELECT zeroblob(999) FROM c ORDER BY -n"),
                    "SQLITE_FULL", "temporary storage");
  EXPECT_STEP_ERROR(session.RunSql("INSERT INTO t VALUES (zeroblob(100000))"), "SQLITE_FULL",
                    "100000 bytes");
  session.RunScript("INSERT INTO t VALUES (zeroblob(50000))");
}

// A failed allocation can hit a commit or a rollback, which must still be atomic.
SQL_TEST(LimitsTest, StaysAtomicAtEveryMemoryLimit) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript("CREATE TABLE t(a UNIQUE)");
  int64_t success_count = 0;
  int64_t attempt_count = 0;
  for (size_t limit = 200 * kKiB; limit < 900 * kKiB; limit += 3000, ++attempt_count) {
    TestSession limited(database, {.max_connection_memory_bytes = limit});
    success_count += limited.RunSql("INSERT INTO t VALUES (randomblob(40000)), (randomblob(40000))")
                         .error_code.empty();
    ASSERT_EQ(session.QueryValue("SELECT count(*) FROM t"), Value(2 * success_count));
  }
  EXPECT_GT(success_count, 0);
  EXPECT_LT(success_count, attempt_count);
  EXPECT_EQ(session.QueryValue("PRAGMA integrity_check"), Value("ok"));
}

SQL_TEST(LimitsTest, VacuumCommitsOnlyIfItSucceeds) {
  TestDatabase database;
  TestSession(database).RunScript("CREATE TABLE t AS " + kEndlessRows +
                                  "SELECT zeroblob(1000) FROM c LIMIT 100");
  size_t success_count = 0;
  for (size_t limit = 200 * kKiB; limit < 1500 * kKiB; limit += 8 * kKiB) {
    TestSession limited(database, {.max_connection_memory_bytes = limit});
    const Lsn lsn = database.GetHeadLsn();
    const bool has_succeeded = limited.RunSql("VACUUM").error_code.empty();
    success_count += has_succeeded;
    ASSERT_EQ(database.GetHeadLsn(), lsn + has_succeeded) << limit;
  }
  EXPECT_GT(success_count, 0);
  EXPECT_EQ(TestSession(database).QueryValue("PRAGMA integrity_check"), Value("ok"));
}

SQL_TEST(LimitsTest, OrFailKeepsNoChangeAfterALimitError) {
  const std::string insert = "INSERT OR FAIL INTO t " + kEndlessRows +
                             "SELECT iif(n < 60, hex(zeroblob(500))) FROM c LIMIT 60;";
  for (const std::string begin : {"", "BEGIN"}) {
    std::set<std::string> codes;
    // The padding of the SQL text occupies a part of the memory.
    for (size_t padding_bytes = 0; padding_bytes < 900 * kKiB; padding_bytes += 2 * kKiB) {
      TestDatabase database;
      TestSession session(database, {.max_connection_memory_bytes = 900 * kKiB});
      session.RunScript(R"(
          CREATE TABLE t(x NOT NULL); CREATE TEMP TABLE copy(x);
          CREATE TEMP TRIGGER r AFTER INSERT ON t BEGIN INSERT INTO copy VALUES (new.x); END;)" +
                        begin);
      const std::string code = session.RunSql(insert + std::string(padding_bytes, ' ')).error_code;
      codes.insert(code);
      session.RunSql("COMMIT");
      session.RunSql("ROLLBACK");
      ASSERT_EQ(session.QueryValue("SELECT count(*) FROM copy"),
                Value(code == "SQLITE_NOMEM" ? 0 : 59))
          << begin << padding_bytes;
    }
    EXPECT_THAT(codes, testing::ElementsAre("SQLITE_CONSTRAINT", "SQLITE_NOMEM"));
  }
}

// The heap's layout decides whether a statement or the transfer reaches the limit.
SQL_TEST(LimitsTest, ReportsTheMemoryLimitInATransferOfPragmas) {
  int failure_count = 0;
  for (size_t name_bytes = 1; name_bytes < 200; name_bytes += 16) {
    TestDatabase database;
    TestSession session(database, {.max_connection_memory_bytes = 400 * kKiB});
    session.RunScript("PRAGMA recursive_triggers = ON");
    const std::string savepoint = "SAVEPOINT " + std::string(name_bytes, 's');
    Result<std::vector<StepResult>> results;
    for (int count = 0; results && count < 20'000; ++count)
      results = session.TryProgram(MakeProgram({fmt::format("SELECT {}", count), savepoint}));
    if (results) continue;
    ++failure_count;
    EXPECT_ERROR(results, ErrorCode::kLimitExceeded, "memory limit");
  }
  EXPECT_GT(failure_count, 0);
}

SQL_TEST(LimitsTest, AllowsOrdinaryNesting) {
  TestDatabase database;
  TestSession session(database);
  EXPECT_EQ(session.QueryValue("SELECT a" + RepeatText(" + a", 900) + " FROM (SELECT 1 a)"),
            Value(901));
  const std::string first = "WITH c0 AS (SELECT 1 a)";
  constexpr std::string_view kLevel = ", c{0} AS (SELECT a FROM c{1})";
  EXPECT_EQ(session.QueryValue(first + FormatLevels(kLevel, 100) + " SELECT a FROM c100"),
            Value(1));
  // SQLite's name lookup is quadratic in the number of table expressions, so each adds 9 levels.
  const std::string deep_level =
      ", c{0} AS (" + RepeatText("SELECT a FROM (", 8) + "SELECT a FROM c{1}" + RepeatText(")", 9);
  EXPECT_ERROR(session.TryProgram(
                   MakeProgram({first + FormatLevels(deep_level, 1000) + " SELECT a FROM c1000"})),
               ErrorCode::kLimitExceeded, "nested too deeply");
}

TEST(LimitsTest, RecoversFromStackOverflowOnEveryWorker) {
  const Program program =
      MakeProgram({"BEGIN", "CREATE TABLE t(a)",
                   "SELECT 'a'" + RepeatText(" COLLATE nocase", 100'000), "COMMIT"});
  Future<bool> finished[2];
  RunOnRealRuntime({.worker_count = std::size(finished)}, [&] {
    for (size_t worker_index = 0; worker_index < std::size(finished); ++worker_index) {
      GetRuntime().SpawnFiber(worker_index, [&, worker_index] {
        {
          // Each attempt needs the write lock that the previous one held.
          TestDatabase database;
          for (int attempt = 0; attempt < 3; ++attempt) {
            EXPECT_ERROR(TestSession(database).TryProgram(program), ErrorCode::kLimitExceeded,
                         "nested too deeply");
          }
          EXPECT_EQ(database.GetHeadLsn(), 0);
        }
        finished[worker_index].SetValue(true);
      });
    }
    for (Future<bool>& future : finished) future.WaitForValue();
  });
}

struct NestingCase {
  const char* name;
  // The script is `prefix`, `opening` for each level, `middle`, `closing` for each level, `suffix`.
  // In `suffix`, {0} is the depth.
  const char* prefix;
  const char* opening;
  const char* middle = "";
  const char* closing = "";
  const char* suffix = "";
  int max_depth = 100'000;
};

constexpr NestingCase kNestingCases[] = {
    {"Parentheses", "SELECT ", "(", "1", ")"},
    {"Operators", "SELECT 1", " + 1"},
    {"Collations", "SELECT 'a'", " COLLATE nocase"},
    {"Functions", "SELECT ", "abs(", "1", ")"},
    {"ScalarSubqueries", "SELECT ", "(SELECT ", "1", ")"},
    {"FromSubqueries", "", "SELECT * FROM (", "SELECT 1", ")"},
    {"NestedWith", "", "WITH c AS (", "SELECT 1", ") SELECT 1"},
    {"Windows", "SELECT ", "sum(1) OVER (ORDER BY ", "1", ")"},
    {"Compounds", "SELECT 0", " UNION SELECT {0}"},
    {"ValuesRows", "SELECT 1 UNION VALUES (random())", ", (random())"},
    {"Upserts",
     "CREATE TABLE t(a UNIQUE); CREATE TRIGGER r AFTER DELETE ON t BEGIN INSERT INTO t VALUES (1)",
     " ON CONFLICT (a) DO NOTHING", "; END; DELETE FROM t"},
    {"TableExpressions", "WITH c0 AS (SELECT 1 a)", ", c{0} AS (SELECT max(a) a FROM c{1})", "", "",
     " SELECT * FROM c{0}", 10'000},
    {"Views", "BEGIN; CREATE VIEW v0 AS SELECT 1 a;", "CREATE VIEW v{0} AS SELECT a FROM v{1};", "",
     "", "SELECT * FROM v{0}", 4000},
    {"Triggers", "BEGIN; CREATE TABLE t0(a);",
     "CREATE TABLE t{0}(a); CREATE TRIGGER r{0} AFTER DELETE ON t{0} BEGIN DELETE FROM t{1}; END;",
     "", "", "DELETE FROM t{0}", 2000},
    {"ForeignKeys", "BEGIN; CREATE TABLE t0(a PRIMARY KEY);",
     "CREATE TABLE t{0}(a INTEGER PRIMARY KEY REFERENCES t{1} ON DELETE CASCADE);", "", "",
     "DELETE FROM t0", 2000},
    {"JsonArrays", "SELECT json('", "[", "1", "]", "')"},
    {"JsonPaths", "SELECT json_set('{}', '$", ".a", "', 1)"},
    {"Like", "SELECT '", "a", "' LIKE '", "%a", "'"},
    {"Glob", "SELECT '", "a", "' GLOB '", "*a", "'"},
    {"Fts5Parentheses", "CREATE VIRTUAL TABLE f USING fts5(b); SELECT * FROM f('", "(", "a", ")",
     "')"},
    {"Fts5Operators", "CREATE VIRTUAL TABLE f USING fts5(b); SELECT * FROM f('a", " NOT a", "')"},
    {"Fts4Parentheses", "CREATE VIRTUAL TABLE f USING fts4(b); SELECT * FROM f WHERE f MATCH '",
     "(", "a", ")", "'"},
    {"Fts4Operators", "CREATE VIRTUAL TABLE f USING fts4(b); SELECT * FROM f WHERE f MATCH 'a",
     " NOT a", "'", "", "", 10'000},
};

void PrintTo(const NestingCase& nesting, std::ostream* output) { *output << nesting.name; }

class NestingTest : public testing::TestWithParam<NestingCase> {};

// Each script may succeed or be refused. An unhandled stack overflow would end the process.
TEST_P(NestingTest, DoesNotCrash) {
  const NestingCase& nesting = GetParam();
  RunSimulation(1, [&](Simulation&) {
    for (int depth = nesting.max_depth; depth > 0; depth /= 2) {
      TestDatabase database;
      TestSession session(database);
      const std::string sql = nesting.prefix + FormatLevels(nesting.opening, depth) +
                              nesting.middle + RepeatText(nesting.closing, depth) +
                              fmt::format(fmt::runtime(nesting.suffix), depth);
      const auto results =
          session.TryProgram({{{Step::Kind::kSequence, sql}, {.sql = "SELECT 1"}}});
      if (results) {
        EXPECT_TRUE(depth > 1 || results->at(0).error_code.empty()) << results->at(0).error_message;
        EXPECT_EQ(results->at(1).rows, std::vector<Row>{Row{1}}) << results->at(1).error_message;
      } else {
        EXPECT_ERROR(results, ErrorCode::kLimitExceeded, "nested too deeply");
        EXPECT_GT(depth, 500);
      }
    }
  });
}

INSTANTIATE_TEST_SUITE_P(Constructs, NestingTest, testing::ValuesIn(kNestingCases),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace wakedb
