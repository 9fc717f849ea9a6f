#include "sql/program_analysis.h"
#include "sql/result_writer.h"
#include "sql/statement_kind.h"
#include "tests/sql/test_database.h"

namespace wakedb {
namespace {

using testing::ElementsAre;
using enum ConditionTerm::Kind;

TEST(SkipStatementTest, SkipsTheBodyOfATrigger) {
  for (const std::string prefix :
       {"create", ";CREATE TEMP", "EXPLAIN CREATE", "EXPLAIN QUERY PLAN CREATE TEMPORARY"}) {
    const std::string sql = prefix +
                            " TRIGGER end DELETE ON t BEGIN SELECT CASE WHEN 1 THEN '; END;' END; "
                            "DELETE FROM u; /* ; */ end;COMMIT";
    EXPECT_EQ(SkipStatement(sql), "COMMIT") << prefix;
  }
  EXPECT_EQ(SkipStatement("CREATE TRIGGER r DELETE ON t BEGIN SELECT 1;"), "");
  EXPECT_EQ(SkipStatement("CREATE TABLE trigger(a);END"), "END");
  EXPECT_EQ(SkipStatement("DROP TRIGGER r;END"), "END");
}

SQL_TEST(StatementTest, CachedStatementReportsTheColumnsOfTheNewSchema) {
  TestDatabase database;
  TestSession reader(database);
  reader.RunScript("CREATE TABLE t(a TEXT)");
  EXPECT_THAT(reader.RunSql("SELECT * FROM t").declared_types, testing::ElementsAre("TEXT"));
  TestSession(database).RunScript("ALTER TABLE t ADD b REAL");
  EXPECT_THAT(reader.RunSql("SELECT * FROM t").declared_types,
              testing::ElementsAre("TEXT", "REAL"));
}

SQL_TEST(StatementTest, HintCommentsShareOneCachedStatement) {
  TestDatabase database;
  TestSession session(database);
  session.RunSql("SELECT 0");
  const size_t initial_bytes = session.connection->GetMemoryBytes();
  for (int index = 0; index < 1000; ++index) {
    ASSERT_EQ(session.QueryValue(fmt::format("/*+ min_token={} */ SELECT {}", index, index % 3)),
              Value(index % 3));
  }
  EXPECT_LE(session.connection->GetMemoryBytes(), initial_bytes + 64 * kKiB);
  EXPECT_STEP_ERROR(session.RunSql("/*+ SELECT 0"), "SQL_NO_STATEMENT");
}

SQL_TEST(StatementTest, ArgumentsThatAffectThePlanMayRepeatOrChange) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(
      "CREATE TABLE t(a TEXT COLLATE NOCASE, b); CREATE INDEX i ON t(a) WHERE b = 'x';"
      "CREATE INDEX j ON t(a);"
      "INSERT INTO t VALUES ('aa', 'x'), ('ab', 'x'), ('ac', 'y'), ('ba', 'x'), ('bb', 1)");
  const Row patterns = {"a%", "b%", "%", "", "a" + std::string(100, '%'), {}};
  const Row filters = {"x", "y", "1", 1, 1.0, Blob{"x"}};
  const Row limits = {1, 2, -1, "1"};
  Step step{.sql = "SELECT a FROM t WHERE a LIKE ? AND b = ? ORDER BY a LIMIT ?",
            .positional_arguments = {"a%", "x", 1}};
  for (int round = 0; round < 500; ++round) {
    const size_t index = GenerateRandom() % 3;
    const Row& values = *std::array{&patterns, &filters, &limits}[index];
    step.positional_arguments[index] = values[GenerateRandom() % values.size()];
    ASSERT_EQ(session.RunStep(step).rows, TestSession(database).RunStep(step).rows) << round;
  }
}

SQL_TEST(StatementTest, ReturnsEveryValueType) {
  TestDatabase database;
  TestSession session(database);
  const Row values = {{}, INT64_MIN, 0.5, std::string("a\0é", 4), "", Blob{"\xff"}, Blob{}};
  EXPECT_THAT(
      session.RunStep({.sql = "SELECT ?, ?, ?, ?, ?, ?, ?", .positional_arguments = values}).rows,
      ElementsAre(values));
  EXPECT_THAT(session.RunStep({.sql = "SELECT 1", .returns_rows = false}).rows, ElementsAre());
}

SQL_TEST(StatementTest, BindsArguments) {
  TestDatabase database;
  TestSession session(database);
  EXPECT_THAT(session
                  .RunStep({.sql = "SELECT :b, @a, $a, ?1",
                            .named_arguments = {{"a", 1}, {":b", 2}, {"$a", 3}}})
                  .rows,
              ElementsAre(Row{2, 1, 3, 2}));
  EXPECT_THAT(session.RunStep({.sql = "SELECT ?3, ?1", .positional_arguments = {1, 2, 3}}).rows,
              ElementsAre(Row{3, 1}));
  EXPECT_STEP_ERROR(session.RunSql("SELECT ?3, ?1"), "ARGS_INVALID");
  EXPECT_STEP_ERROR(session.RunStep({.sql = "SELECT :a", .named_arguments = {{"b", 1}}}),
                    "ARGS_INVALID", ":a");
  EXPECT_STEP_ERROR(session.RunStep({.sql = "SELECT 1", .positional_arguments = {1}}),
                    "ARGS_INVALID");
  EXPECT_STEP_ERROR(
      session.RunStep(
          {.sql = "SELECT :a", .positional_arguments = {1}, .named_arguments = {{"b", 2}}}),
      "ARGS_INVALID", "argument b");
  EXPECT_EQ(session.RunSql("EXPLAIN SELECT ?").error_code, "");
}

SQL_TEST(StatementTest, RequiresExactlyOneStatement) {
  TestDatabase database;
  TestSession session(database);
  EXPECT_STEP_ERROR(session.RunSql(" ; -- comment"), "SQL_NO_STATEMENT");
  EXPECT_STEP_ERROR(session.RunSql("CREATE TABLE t(a); SELECT 1"), "SQL_MANY_STATEMENTS");
  EXPECT_STEP_ERROR(session.RunSql(std::string("SELECT 1\0 WHERE 0", 17)), "SQLITE_ERROR", "NUL");
  EXPECT_EQ(session.QueryValue("; SELECT ';';; /* comment"), Value(";"));
  EXPECT_EQ(database.GetHeadLsn(), 0);
}

SQL_TEST(StatementTest, StopsSequenceAtTheFirstError) {
  TestDatabase database;
  TestSession session(database);
  EXPECT_STEP_ERROR(
      session.RunStep({Step::Kind::kSequence, "CREATE TABLE t(a); SELECT b; DROP TABLE t"}),
      "SQLITE_ERROR", "no such column");
  EXPECT_EQ(session.QueryValue("SELECT count(*) FROM t"), Value(0));
}

SQL_TEST(StatementTest, ReportsRowCounts) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(R"(CREATE TABLE t(a); CREATE TABLE audit(a);
      CREATE TRIGGER r AFTER INSERT ON t BEGIN INSERT INTO audit VALUES (1); END)");
  const StepSummary insert = session.RunSql("INSERT INTO t VALUES (1), (2), (3)").summary;
  EXPECT_EQ(insert.affected_row_count, 3);
  EXPECT_EQ(insert.rows_written, 6);
  EXPECT_EQ(insert.last_insert_rowid, 3);
  const StepSummary query = session.RunSql("SELECT sum(a) FROM t").summary;
  EXPECT_EQ(query.affected_row_count, 0);
  EXPECT_EQ(query.rows_read, 3);
  EXPECT_EQ(query.last_insert_rowid, std::nullopt);
  EXPECT_EQ(session.RunSql("SELECT sum(a) FROM t WHERE rowid > 0").summary.rows_read, 3);
  EXPECT_EQ(session.RunSql("SELECT count(*) FROM t").summary.rows_read, 3);
  EXPECT_EQ(session.RunSql("SELECT DISTINCT a FROM t ORDER BY -a").summary.rows_read, 3);
  EXPECT_EQ(session.RunSql("SELECT a FROM t WHERE rowid = 2").summary.rows_read, 1);
}

SQL_TEST(StatementTest, DescribesWithoutRunning) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript("CREATE TABLE t(a TEXT)");
  const StepResult result =
      session.RunStep({Step::Kind::kDescribe, "INSERT INTO t VALUES (? + :b) RETURNING a"});
  EXPECT_THAT(result.description.parameter_names, ElementsAre(std::nullopt, ":b"));
  EXPECT_FALSE(result.description.is_read_only);
  EXPECT_THAT(session.RunStep({Step::Kind::kDescribe, "SELECT a, 1 FROM t"}).declared_types,
              ElementsAre("TEXT", std::nullopt));
  EXPECT_EQ(database.write_lock_count, 1);
}

// The shape that @libsql/client gives a batch.
Program MakeDriverBatch(const std::string& begin, const std::string& sql) {
  return {{{.sql = begin},
           {.sql = sql, .condition = {{kStepSucceeded, 0}, {kIsAutocommit}, {kNot}, {kAnd, 2}}},
           {.sql = "COMMIT", .condition = {{kStepSucceeded, 1}}},
           {.sql = "ROLLBACK", .condition = {{kStepSucceeded, 2}, {kNot}}}}};
}

SQL_TEST(ProgramTest, SkipsStepsByCondition) {
  TestDatabase database;
  TestSession session(database);
  EXPECT_EQ(session.RunProgram(MakeDriverBatch("BEGIN", "SELECT 1")).back().step_index, 2);
  EXPECT_EQ(session.RunProgram(MakeDriverBatch("BEGIN", "SELECT a")).at(2).step_index, 3);
  EXPECT_THAT(session.RunProgram({{{.condition = {{kStepFailed, 7}, {kOr, 0}, {kOr, 2}}}}}),
              ElementsAre());
  EXPECT_ERROR(session.TryProgram({{{.sql = "CREATE TABLE t(a)"}, {.condition = {{kAnd, 1}}}}}),
               ErrorCode::kInvalidArgument);
  EXPECT_EQ(database.GetHeadLsn(), 0);
}

TEST(ProgramTest, RecognizesStatelessReads) {
  for (const char* sql :
       {"/*+ hint */ select 'DELETE'", "VALUES (1)", "WITH replace(a) AS (SELECT ')') SELECT 1",
        "SELECT (WITH optimize(a, b) AS (SELECT 1, 2) SELECT a FROM optimize)",
        "SELECT (WITH optimize(a) AS NOT MATERIALIZED (SELECT 1) SELECT a FROM optimize)",
        "EXPLAIN DELETE FROM t", "PRAGMA table_info(t)", "PRAGMA foreign_keys"}) {
    EXPECT_TRUE(IsStatelessRead(MakeProgram({sql}))) << sql;
    EXPECT_TRUE(IsStatelessRead(MakeDriverBatch("BEGIN TRANSACTION READONLY", sql))) << sql;
  }
  for (const char* sql :
       {"WITH c AS (SELECT 1) DELETE FROM t", "BEGIN", "SAVEPOINT s", "PRAGMA foreign_keys = 0",
        "PRAGMA optimize", "SELECT optimize(t) AS materialized FROM t", "CREATE TEMP TABLE t(a)",
        "unknown"}) {
    EXPECT_FALSE(IsStatelessRead(MakeProgram({sql}))) << sql;
  }
  EXPECT_FALSE(IsStatelessRead(MakeDriverBatch("BEGIN IMMEDIATE", "SELECT 1")));
  EXPECT_FALSE(IsStatelessRead(MakeProgram({"BEGIN", "COMMIT; SELECT 1"})));
  EXPECT_FALSE(IsStatelessRead({{{Step::Kind::kSequence, "SELECT 1; DELETE FROM t"}}}));
  Program without_rollback = MakeDriverBatch("BEGIN", "SELECT 1");
  without_rollback.steps.pop_back();
  EXPECT_FALSE(IsStatelessRead(without_rollback));
}

TEST(ProgramTest, RecognizesCommittedWrites) {
  EXPECT_TRUE(CommitsWrite(MakeProgram({"SELECT 1", "DELETE FROM t", "BEGIN"})));
  EXPECT_TRUE(CommitsWrite(MakeDriverBatch("BEGIN IMMEDIATE", "DELETE FROM t")));
  EXPECT_FALSE(CommitsWrite(MakeDriverBatch("BEGIN IMMEDIATE", "SELECT 1")));
  EXPECT_FALSE(CommitsWrite(MakeProgram({"BEGIN", "DELETE FROM t"})));
}

TEST(ResultsTest, RejectsTruncatedEvents) {
  std::string events;
  ResultWriter writer(events);
  writer.VisitStepBegin(0);
  const size_t row_offset = events.size();
  writer.VisitRow(std::vector<ValueView>{1.5, "text", BlobView{"blob"}});
  EXPECT_OK(CollectResults(events));
  for (size_t size = row_offset + 1; size < events.size(); ++size) {
    EXPECT_ERROR(CollectResults(events.substr(0, size)), ErrorCode::kCorrupt);
  }
  EXPECT_ERROR(CollectResults("\x7f"), ErrorCode::kCorrupt);
}

SQL_TEST(ResultsTest, StreamsWholeEventsPastTheSizeLimit) {
  TestDatabase database;
  TestSession session(database, {.read_statement_timeout = 1s, .max_result_bytes = 1000});
  std::string events;
  session.result_sink = [&](std::string_view chunk) {
    EXPECT_LT(chunk.size(), 70 * kKiB);
    events += chunk;
    SleepFor(1s);
    return Status();
  };
  const Program program =
      MakeProgram({"WITH c(n) AS (VALUES (1) UNION ALL SELECT n FROM c LIMIT 999) SELECT "
                   "zeroblob(999) FROM c"});
  ASSERT_OK(session.TryProgram(program));
  EXPECT_EQ(CollectResults(events).value().at(0).rows.size(), 999);
  session.result_sink = [](std::string_view) -> Status {
    return MakeError(ErrorCode::kUnavailable, "closed");
  };
  EXPECT_ERROR(session.TryProgram(program), ErrorCode::kUnavailable);
}

TEST(StatementTest, TableCopyTakesNoMissingColumnForAString) {
  RunSimulation(1, [&](Simulation&) {
    TestDatabase database;
    TestSession session(database);
    for (const char* sql : {"CREATE TABLE old (id)", "CREATE TABLE new (id, name)",
                            R"(CREATE VIEW names AS SELECT id, "name" AS name FROM old)",
                            R"(CREATE TRIGGER copy AFTER INSERT ON old BEGIN
                  INSERT INTO new ("name") SELECT "name" FROM old; END)",
                            "INSERT INTO old VALUES (1)",
                            R"(INSERT INTO new ("id", "name") SELECT "id", "name" FROM names)",
                            R"(INSERT INTO new ("id", "name") SELECT "id", "other" FROM old)",
                            R"(INSERT INTO new ("name") SELECT "name")"}) {
      session.RunScript(sql);
    }
    EXPECT_STEP_ERROR(
        session.RunSql(R"(INSERT INTO `new`("id", "name") SELECT "id", "name" FROM old)"),
        "SQLITE_ERROR", "no such column: name");
    EXPECT_EQ(session.QueryValue("SELECT group_concat(name) FROM new"),
              Value(std::string("name,name,other,name")));
  });
}

TEST(StatementTest, TakesTimeAndRandomnessFromTheRuntime) {
  const auto query_random_values = [](uint64_t seed) {
    Value value;
    RunSimulation(seed, [&](Simulation&) {
      TestDatabase database;
      TestSession session(database);
      SleepFor(1000h);
      EXPECT_EQ(session.QueryValue("SELECT unixepoch()"),
                Value(GetWallTime().time_since_epoch() / 1s));
      value = session.QueryValue("SELECT random() || hex(randomblob(9))");
    });
    return value;
  };
  EXPECT_EQ(query_random_values(1), query_random_values(1));
  EXPECT_NE(query_random_values(1), query_random_values(2));
}

SQL_TEST(StatementTest, SequenceRefusesAParameterExceptUnderExplain) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript("CREATE TABLE t AS SELECT 1 AS x; EXPLAIN SELECT :x");
  EXPECT_STEP_ERROR(session.RunStep({Step::Kind::kSequence, "SELECT 1; UPDATE t SET x = :x"}),
                    "ARGS_INVALID", ":x has no argument");
  EXPECT_EQ(session.QueryValue("SELECT x FROM t"), Value(1));
}

}  // namespace
}  // namespace wakedb
