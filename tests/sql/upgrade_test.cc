// A deferred transaction whose first write follows another transaction's commit.

#include "tests/sql/test_database.h"

namespace wakedb {
namespace {

constexpr char kSchema[] = R"sql(
    CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance);
    INSERT INTO accounts VALUES (1, 10), (2, 20);
    CREATE VIRTUAL TABLE notes USING fts5(body);
    CREATE TABLE log(total))sql";

SQL_TEST(UpgradeTest, ContinuesOnTheNewestSnapshotIfItsResultsAreUnchanged) {
  TestDatabase database;
  TestSession session(database);
  TestSession other(database);
  other.RunScript(kSchema);
  session.RunScript("BEGIN; SAVEPOINT s");
  session.RunStep(
      {.sql = "SELECT balance FROM accounts WHERE id = ?", .positional_arguments = {1}});
  session.QueryValue("SELECT count(*) FROM notes('absent')");
  other.RunScript(
      "UPDATE accounts SET balance = 25 WHERE id = 2; INSERT INTO notes VALUES ('present');"
      "CREATE INDEX by_total ON log(total)");
  const std::string write = "INSERT INTO log SELECT sum(balance) FROM accounts RETURNING total";
  EXPECT_EQ(session.QueryValue(write), Value(35));
  EXPECT_EQ(session.QueryValue("SELECT count(*) FROM notes('present')"), Value(1));
  session.RunScript("ROLLBACK TO s; " + write + "; COMMIT");
  EXPECT_EQ(other.QueryValue("SELECT group_concat(total) FROM log"), Value("35"));
  EXPECT_EQ(other.QueryValue("PRAGMA integrity_check"), Value("ok"));
}

SQL_TEST(UpgradeTest, FailsAndKeepsItsSnapshotUnlessItsResultsAreVerified) {
  const std::string update = "UPDATE accounts SET balance = 11 WHERE id = 1";
  for (const auto& [read, write] : std::vector<std::pair<std::string, std::string>>{
           {"SELECT balance FROM accounts WHERE id = 1", update},
           {"SELECT * FROM accounts WHERE id = 3", "INSERT INTO accounts VALUES (3, 0)"},
           {"SELECT * FROM notes('new')", "INSERT INTO notes VALUES ('new')"},
           {"SELECT * FROM log", "ALTER TABLE log RENAME total TO amount"},
           {"SELECT * FROM notes", "DROP TABLE notes"},
           {"PRAGMA user_version", "PRAGMA user_version = 1"},
           {"SELECT json(iif(balance = 10, 'malformed', 1)) FROM accounts", update},
           {"CREATE TEMP TABLE copy AS SELECT * FROM accounts", update},
           {fmt::format("SELECT length('{:300000}')", ""), update}}) {
    SCOPED_TRACE(read.substr(0, 80));
    TestDatabase database;
    TestSession session(database);
    TestSession other(database);
    other.RunScript(kSchema);
    session.RunProgram(MakeProgram({"BEGIN", "SELECT 1"}));
    session.RunProgram(MakeProgram({read, "SELECT 2"}));
    other.RunScript(write + "; UPDATE accounts SET balance = 21 WHERE id = 2");
    EXPECT_STEP_ERROR(session.RunSql("INSERT INTO log VALUES (1)"), "SQLITE_BUSY_SNAPSHOT");
    other.RunScript("UPDATE accounts SET balance = 22 WHERE id = 2");
    EXPECT_EQ(session.QueryValue("SELECT sum(balance) FROM accounts"), Value(30));
    session.RunScript("COMMIT");
    EXPECT_EQ(session.QueryValue("SELECT count(*) FROM log"), Value(0));
  }
}

SQL_TEST(UpgradeTest, ConcurrentIncrementsLoseNoUpdate) {
  TestDatabase database;
  TestSession sessions[] = {TestSession(database), TestSession(database), TestSession(database)};
  sessions[0].RunScript(kSchema);
  std::string pending_updates[std::size(sessions)];
  int64_t commit_count = 0;
  int64_t conflict_count = 0;
  for (int iteration = 0; iteration < 600; ++iteration) {
    const size_t index = GenerateRandom() % std::size(sessions);
    TestSession& session = sessions[index];
    if (pending_updates[index].empty()) {
      const std::string filter = fmt::format("WHERE id = {}", 1 + GenerateRandom() % 2);
      session.RunScript("BEGIN");
      const Value balance = session.QueryValue("SELECT balance FROM accounts " + filter);
      pending_updates[index] = fmt::format("UPDATE accounts SET balance = {} {}",
                                           std::get<int64_t>(balance) + 1, filter);
    } else {
      const StepResult result = session.RunSql(std::exchange(pending_updates[index], ""));
      ++(result.error_code.empty() ? commit_count : conflict_count);
      session.RunScript("COMMIT");
    }
  }
  EXPECT_GT(conflict_count, 0);
  EXPECT_EQ(TestSession(database).QueryValue("SELECT sum(balance) FROM accounts"),
            Value(30 + commit_count));
}

}  // namespace
}  // namespace wakedb
