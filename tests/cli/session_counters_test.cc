#include "cli/client/session_counters.h"

#include "tests/support/assertions.h"

namespace wakedb {
namespace {

SessionCounters LoseStreamAfter(std::string_view sql) {
  SessionCounters counters;
  counters.RecordAttempt(sql);
  counters.RecordLostStream();
  return counters;
}

TEST(SessionCountersTest, RefusesOnlyCallsOfLostFunctions) {
  const SessionCounters counters = LoseStreamAfter("INSERT INTO t VALUES (1)");
  for (const char* sql :
       {"SELECT Last_Insert_Rowid /* */ ( )", "UPDATE t SET n = \"changes\"()",
        "SELECT total_changes()", "CREATE TEMP TABLE u AS SELECT last_insert_rowid()"})
    EXPECT_FALSE(counters.CheckStatement(sql)) << sql;
  for (const char* sql :
       {"INSERT INTO changes(n) VALUES (1)", "SELECT 'changes()', changes FROM t -- changes()",
        "CREATE TEMP VIEW v AS SELECT changes()",
        "CREATE TRIGGER r AFTER INSERT ON t BEGIN SELECT last_insert_rowid(); END"})
    EXPECT_OK(counters.CheckStatement(sql)) << sql;
}

TEST(SessionCountersTest, ChecksBytecodeOnlyWhileAValueIsLost) {
  EXPECT_FALSE(LoseStreamAfter("SELECT 1").NeedsBytecodeCheck("SELECT * FROM v"));
  const SessionCounters counters = LoseStreamAfter("DELETE FROM t");
  EXPECT_TRUE(counters.NeedsBytecodeCheck("SELECT * FROM v"));
  EXPECT_FALSE(counters.NeedsBytecodeCheck("COMMIT"));
  EXPECT_FALSE(counters.CheckCall("changes(0)"));
  EXPECT_OK(counters.CheckCall("last_insert_rowid(0)"));
}

TEST(SessionCountersTest, ValueThatWasNeverSetIsNotLost) {
  EXPECT_OK(LoseStreamAfter("SELECT 1").CheckStatement("SELECT changes(), total_changes()"));
  EXPECT_OK(LoseStreamAfter("DELETE FROM t").CheckStatement("SELECT last_insert_rowid()"));
}

TEST(SessionCountersTest, LaterStatementsSetTheValuesAgain) {
  SessionCounters counters = LoseStreamAfter("INSERT INTO t VALUES (1)");
  counters.RecordSuccess("INSERT OR IGNORE INTO t VALUES (1)", /*has_rowid=*/false);
  EXPECT_OK(counters.CheckStatement("SELECT changes()"));
  EXPECT_FALSE(counters.CheckStatement("SELECT last_insert_rowid()"));
  counters.RecordSuccess("INSERT INTO t VALUES (2)", /*has_rowid=*/true);
  EXPECT_OK(counters.CheckStatement("SELECT last_insert_rowid()"));
  EXPECT_FALSE(counters.CheckStatement("SELECT total_changes()"));
}

}  // namespace
}  // namespace wakedb
