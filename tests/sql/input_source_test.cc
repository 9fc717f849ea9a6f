#include "sql/input_source.h"

#include "tests/sql/test_database.h"

namespace wakedb {
namespace {

// Answers with fixed values.
struct FixedInputs final : InputSource {
  Scope StartProgram() override { return scope; }
  void StartStatement(uint64_t /*position*/) override {}
  int64_t GetUnixMilliseconds() override { return 1'000'000; }
  uint64_t GenerateSeedWord() override { return 7; }
  int64_t ChooseRowid(const RowidRequest& request) override {
    requests.push_back(request);
    return request.is_retry ? request.default_rowid : rowid;
  }
  void RecordExplicitRowid(uint32_t /*root_page*/, int64_t explicit_rowid) override {
    explicit_rowids.push_back(explicit_rowid);
  }

  Scope scope{.seeds_random = true, .chooses_all_rowids = true};
  int64_t rowid = 0;
  std::vector<RowidRequest> requests;
  std::vector<int64_t> explicit_rowids;
};

SQL_TEST(InputSource, RepeatsTimesAndRandomValuesButLeavesNoSharedSeed) {
  TestDatabase database;
  FixedInputs inputs;
  TestSession first(database);
  TestSession second(database);
  first.inputs = second.inputs = &inputs;
  EXPECT_EQ(first.QueryValue("SELECT unixepoch()"), Value(int64_t{1000}));
  EXPECT_EQ(first.QueryValue("SELECT randomblob(16)"), second.QueryValue("SELECT randomblob(16)"));
  first.inputs = second.inputs = nullptr;
  EXPECT_NE(first.QueryValue("SELECT randomblob(16)"), second.QueryValue("SELECT randomblob(16)"));
}

SQL_TEST(InputSource, ChoosesAnyUnusedRowid) {
  for (const std::string suffix : {"", "AUTOINCREMENT"}) {
    TestDatabase database;
    TestSession session(database);
    FixedInputs inputs;
    inputs.scope.seeds_random = false;
    session.inputs = &inputs;
    session.RunScript("CREATE TABLE t(id INTEGER PRIMARY KEY " + suffix + ", value UNIQUE)");
    // The schema keeps SQLite's rowids, because they order its entries.
    EXPECT_TRUE(inputs.requests.empty());
    const auto insert_row = [&](int64_t rowid) {
      inputs.rowid = rowid;
      return session.QueryValue("INSERT INTO t VALUES (NULL, randomblob(8)) RETURNING id");
    };
    EXPECT_EQ(insert_row(10), Value(int64_t{10}));
    EXPECT_EQ(insert_row(5), Value(int64_t{5}));
    EXPECT_EQ(insert_row(5), Value(int64_t{11}));
    EXPECT_EQ(inputs.requests.back().is_autoincrement, !suffix.empty());
    EXPECT_EQ(insert_row(6), Value(int64_t{6}));
    if (!suffix.empty()) {
      EXPECT_EQ(session.QueryValue("SELECT seq FROM sqlite_sequence"), Value(int64_t{11}));
    }
    EXPECT_EQ(session.QueryValue("PRAGMA integrity_check"), Value("ok"));

    inputs.scope.chooses_all_rowids = false;
    EXPECT_EQ(insert_row(20), Value(int64_t{suffix.empty() ? 12 : 20}));
  }
}

SQL_TEST(InputSource, ReportsEachExplicitRowidOfAnAutoincrementTable) {
  TestDatabase database;
  TestSession session(database);
  FixedInputs inputs;
  session.inputs = &inputs;
  session.RunScript(
      "CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, value NOT NULL); "
      "CREATE TABLE plain(id INTEGER PRIMARY KEY, value NOT NULL); "
      "INSERT INTO plain VALUES (3, 0); INSERT INTO t SELECT * FROM plain");
  inputs.rowid = 7;
  session.RunScript("INSERT INTO t VALUES (5, 0), (NULL, 0); UPDATE t SET value = 1");
  inputs.rowid = 9;
  session.RunScript("INSERT OR IGNORE INTO t VALUES (NULL, NULL); INSERT INTO t VALUES (9, 0)");
  EXPECT_EQ(inputs.explicit_rowids, (std::vector<int64_t>{3, 5, 9}));
}

SQL_TEST(InputSource, RandomValuesOfStatementsAndTriggersAreDistinct) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(
      "CREATE TABLE t(value); CREATE TABLE copies(value); "
      "CREATE TRIGGER a AFTER INSERT ON t BEGIN INSERT INTO copies VALUES (random()); END; "
      "CREATE TRIGGER b AFTER INSERT ON t BEGIN INSERT INTO copies VALUES (random()); END");
  const std::string insert = "INSERT INTO t SELECT random() FROM generate_series(1, 100);";
  FixedInputs inputs;
  inputs.scope.chooses_all_rowids = false;
  session.inputs = &inputs;
  session.RunScript(insert + insert);
  session.inputs = nullptr;
  session.RunScript(insert + insert);
  session.RunScript(insert);
  EXPECT_EQ(session.QueryValue("SELECT count(*) FROM (SELECT * FROM t UNION SELECT * FROM copies)"),
            Value(int64_t{1500}));
}

SQL_TEST(InputSource, TemporaryAndTransientTablesKeepTheirRowids) {
  TestDatabase database;
  TestSession session(database);
  FixedInputs inputs;
  session.inputs = &inputs;
  session.RunScript(
      "CREATE TEMP TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, value); "
      "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 3) "
      "INSERT INTO t(value) SELECT i FROM n; VACUUM");
  EXPECT_TRUE(inputs.requests.empty());
}

}  // namespace
}  // namespace wakedb
