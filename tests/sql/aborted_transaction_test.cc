#include "tests/sql/test_database.h"

namespace wakedb {
namespace {

constexpr char kSchema[] = R"(
    CREATE TABLE t(a UNIQUE);
    CREATE TRIGGER reject BEFORE INSERT ON t WHEN new.a = 'bad'
      BEGIN SELECT RAISE(ROLLBACK, 'bad value'); END)";
constexpr char kAbortingSql[] = "INSERT INTO t VALUES ('bad')";

SQL_TEST(AbortedTransactionTest, RunsNothingAfterAnyAutomaticRollback) {
  const std::pair<const char*, const char*> failures[] = {
      {kAbortingSql, "SQLITE_CONSTRAINT"},
      {"INSERT OR ROLLBACK INTO t VALUES (1)", "SQLITE_CONSTRAINT"},
      {"INSERT INTO plain VALUES (zeroblob(2000000))", "SQLITE_FULL"},
      {"INSERT INTO plain VALUES (randomblob(30000000))", "SQLITE_NOMEM"},
      {"INSERT INTO t VALUES (3) RETURNING zeroblob(200000)", "RESPONSE_TOO_LARGE"},
  };
  for (const auto& [sql, code] : failures) {
    SCOPED_TRACE(sql);
    TestDatabase database;
    TestSession session(database,
                        {.max_result_bytes = 64 * kKiB, .max_connection_memory_bytes = 16 * kMiB},
                        1 * kMiB);
    session.RunScript(kSchema);
    session.RunScript("CREATE TABLE plain(a); BEGIN; INSERT INTO t VALUES (1)");
    EXPECT_STEP_ERROR(session.RunSql(sql), code);
    for (const char* later : {"INSERT INTO t VALUES (2)", "SELECT 1", "BEGIN", "SAVEPOINT s",
                              "RELEASE s", "ROLLBACK TO s", "ROLLBACK now"}) {
      EXPECT_STEP_ERROR(session.RunSql(later), "SQLITE_ABORT", code) << later;
    }
    EXPECT_STEP_ERROR(session.RunSql("ROLLBACK; SELECT 1"), "SQL_MANY_STATEMENTS");
    session.RunStep({Step::Kind::kDescribe, "ROLLBACK"});
    EXPECT_STEP_ERROR(session.RunStep({Step::Kind::kSequence, "DROP TABLE t"}), "SQLITE_ABORT");
    EXPECT_TRUE(session.connection->IsInTransaction());
    // The write lock is free.
    TestSession(database).RunScript("INSERT INTO t VALUES (10)");
    session.RunScript("ROLLBACK; INSERT INTO t VALUES (20)");
    EXPECT_FALSE(session.connection->IsBoundToSession());
    EXPECT_EQ(session.QueryValue("SELECT sum(a) FROM t"), Value(30));
  }
}

SQL_TEST(AbortedTransactionTest, CommitFailsAndEndsIt) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(kSchema);
  for (const char* next : {"ROLLBACK", "INSERT INTO t VALUES (1)"}) {
    const auto results =
        session.RunProgram(MakeProgram({"BEGIN", kAbortingSql, "END TRANSACTION"}));
    EXPECT_STEP_ERROR(results[2], "SQLITE_ABORT", "bad value");
    EXPECT_FALSE(session.connection->IsInTransaction());
    session.RunScript(next);
    EXPECT_FALSE(session.connection->IsBoundToSession());
  }
}

SQL_TEST(AbortedTransactionTest, GetAutocommitIsFalseUntilRollback) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(kSchema);
  const Step get_autocommit{Step::Kind::kGetAutocommit};
  EXPECT_FALSE(session.RunProgram({{{.sql = "BEGIN"}, {.sql = kAbortingSql}, get_autocommit}})
                   .at(2)
                   .summary.is_autocommit);
  EXPECT_FALSE(session.RunStep(get_autocommit).summary.is_autocommit);
  EXPECT_STEP_ERROR(session.RunSql("INSERT INTO t VALUES (1)"), "SQLITE_ABORT");
  EXPECT_STEP_ERROR(session.RunSql("BEGIN"), "SQLITE_ABORT");
  session.RunScript("ROLLBACK; BEGIN; INSERT INTO t VALUES (2); COMMIT");
  EXPECT_TRUE(session.RunStep(get_autocommit).summary.is_autocommit);
  EXPECT_EQ(session.QueryValue("SELECT sum(a) FROM t"), Value(2));
}

SQL_TEST(AbortedTransactionTest, StatementsBehindAFailedBeginDoNotAutocommit) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(kSchema);
  const auto results = session.RunProgram(MakeProgram(
      {"BEGIN UNKNOWN", "INSERT INTO t VALUES (1)", "ROLLBACK", "INSERT INTO t VALUES (2)"}));
  EXPECT_STEP_ERROR(results[1], "SQLITE_ABORT", "BEGIN");
  EXPECT_EQ(session.QueryValue("SELECT sum(a) FROM t"), Value(2));
}

SQL_TEST(AbortedTransactionTest, EveryFailedTransactionStartRefusesLaterStatements) {
  using std::string_literals::operator""s;
  for (const std::string& begin : {"SAVEPOINT a-1"s, "SAVEPOINT a; SELECT 1"s, "BEGIN\0"s}) {
    SCOPED_TRACE(begin);
    TestDatabase database;
    TestSession session(database);
    session.RunScript(kSchema);
    const Program program{{{.sql = begin}, {.sql = "INSERT INTO t VALUES (1)"}}};
    EXPECT_STEP_ERROR(session.RunProgram(program).at(1), "SQLITE_ABORT");
    EXPECT_EQ(session.QueryValue("SELECT count(*) FROM t"), Value(0));

    // An open transaction continues.
    session.RunScript("BEGIN");
    session.RunProgram(program);
    session.RunScript("COMMIT");
    EXPECT_EQ(session.QueryValue("SELECT count(*) FROM t"), Value(1));
  }
}

SQL_TEST(AbortedTransactionTest, AFailedBeginEndsAtANamedCommitOrRollback) {
  for (const char* end : {"COMMIT TRANSACTION x", "ROLLBACK TRANSACTION 'x';"}) {
    TestDatabase database;
    TestSession session(database);
    session.RunScript(kSchema);
    session.RunProgram(MakeProgram({"BEGIN UNKNOWN", "ROLLBACK TRANSACTION x TO a",
                                    "INSERT INTO t VALUES (1)", end, "INSERT INTO t VALUES (2)"}));
    EXPECT_EQ(session.QueryValue("SELECT sum(a) FROM t"), Value(2)) << end;
  }
}

SQL_TEST(AbortedTransactionTest, AFailedBeginDoesNotEndAtACommitWithAnInvalidName) {
  for (const std::string name : {"1", "1x", "?", "$x", "*", "select", "WHERE", "'x''", "[x"}) {
    TestDatabase database;
    TestSession session(database);
    session.RunScript(kSchema);
    const std::string commit = "COMMIT TRANSACTION " + name;
    session.RunProgram(
        {{{.sql = "BEGIN UNKNOWN"}, {.sql = commit}, {.sql = "INSERT INTO t VALUES (1)"}}});
    EXPECT_EQ(session.QueryValue("SELECT count(*) FROM t"), Value(0)) << name;
  }
}

SQL_TEST(AbortedTransactionTest, ACommitThatCannotRunEndsNoRefusals) {
  const Step commits[] = {{.sql = "COMMIT; SELECT 1"},
                          {.sql = "ROLLBACK; SELECT 1"},
                          {.sql = "COMMIT", .positional_arguments = {Value(1)}}};
  for (const Step& commit : commits) {
    for (const Program& prefix :
         {MakeProgram({"BEGIN UNKNOWN"}), MakeProgram({"BEGIN", kAbortingSql})}) {
      Program program = prefix;
      SCOPED_TRACE(program.steps.back().sql + ", " + commit.sql);
      TestDatabase database;
      TestSession session(database);
      session.RunScript(kSchema);
      program.steps.insert(program.steps.end(), {commit,
                                                 {.sql = "INSERT INTO t VALUES (1)"},
                                                 {.sql = "ROLLBACK"},
                                                 {.sql = "INSERT INTO t VALUES (2)"}});
      session.RunProgram(program);
      EXPECT_EQ(session.QueryValue("SELECT sum(a) FROM t"), Value(2));
    }
  }
}

// SQLite decides which scripts are valid and which of them leave a transaction open.
SQL_TEST(AbortedTransactionTest, AFailedSequenceRefusesTheTransactionThatItWouldLeaveOpen) {
  const std::string statements[] = {"SELECT 'BEGIN';", "BEGIN;",       "COMMIT;",
                                    "SAVEPOINT a;",    "SAVEPOINT b;", "RELEASE A;",
                                    "ROLLBACK TO a;"};
  TestDatabase database;
  TestSession session(database);
  const auto check_script = [&](const std::string& script) {
    const bool is_valid = session.RunStep({Step::Kind::kSequence, script}).error_code.empty();
    const bool is_open = session.connection->IsInTransaction();
    if (is_open) session.RunScript("ROLLBACK");
    if (!is_valid) return;
    for (const std::string& sql : {"SELECT missing;" + script, "SELECT 1;" + script + '\0'}) {
      const auto results =
          session.RunProgram({{{Step::Kind::kSequence, sql}, {.sql = "SELECT 1"}}});
      EXPECT_EQ(results.at(1).error_code, is_open ? "SQLITE_ABORT" : "") << sql;
    }
  };
  for (const std::string& first : statements) {
    for (const std::string& second : statements) {
      for (const std::string& third : statements)
        check_script(fmt::format("{}{}{}", first, second, third));
    }
  }
}

SQL_TEST(AbortedTransactionTest, EndsAtAGuardedRollbackWithAName) {
  using enum ConditionTerm::Kind;
  TestDatabase database;
  TestSession session(database);
  session.RunScript(kSchema);
  Program program = MakeProgram({"BEGIN", kAbortingSql, "ROLLBACK TRANSACTION x"});
  program.steps.back().condition = {{kIsAutocommit}, {kNot}};
  session.RunProgram(program);
  EXPECT_TRUE(session.RunStep({Step::Kind::kGetAutocommit}).summary.is_autocommit);
}

SQL_TEST(AbortedTransactionTest, EndsAtTheOutermostSavepoint) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(kSchema);
  session.RunProgram(MakeProgram({"SAVEPOINT a", "SAVEPOINT b", kAbortingSql}));
  EXPECT_STEP_ERROR(session.RunSql("ROLLBACK TO b"), "SQLITE_ABORT");
  session.RunScript("ROLLBACK TO SAVEPOINT \"A\"; INSERT INTO t VALUES (1)");
  session.RunSql(kAbortingSql);
  EXPECT_STEP_ERROR(session.RunSql("RELEASE a"), "SQLITE_ABORT", "cannot commit");
  EXPECT_EQ(session.QueryValue("SELECT count(*) FROM t"), Value(0));

  for (const char* begin : {"BEGIN", "SAVEPOINT a"}) {
    session.RunProgram(MakeProgram({begin, "SAVEPOINT a", kAbortingSql}));
    EXPECT_STEP_ERROR(session.RunSql("ROLLBACK TO a"), "SQLITE_ABORT");
    session.RunScript("ROLLBACK");
  }
}

SQL_TEST(AbortedTransactionTest, SkipsGuardedStepsButNotTheRollback) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(kSchema);
  Program program = MakeProgram(
      {"BEGIN", kAbortingSql, "INSERT INTO t VALUES (1)", "ROLLBACK", "INSERT INTO t VALUES (2)"});
  program.steps[2].condition = program.steps[3].condition = {{ConditionTerm::Kind::kIsAutocommit},
                                                             {ConditionTerm::Kind::kNot}};
  EXPECT_EQ(session.RunProgram(program)[2].error_code, "");
  EXPECT_EQ(session.QueryValue("SELECT sum(a) FROM t"), Value(2));
}

}  // namespace
}  // namespace wakedb
