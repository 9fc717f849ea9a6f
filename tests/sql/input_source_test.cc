#include "sql/input_source.h"

#include "tests/sql/test_database.h"

namespace wakedb {
namespace {

// Answers with fixed values.
struct FixedInputs final : InputSource {
  Scope StartProgram() override { return scope; }
  int64_t GetUnixMilliseconds() override { return 1'000'000; }
  uint64_t GenerateSeedWord() override { return 7; }
  int64_t ChooseRowid(const RowidRequest& request) override {
    requests.push_back(request);
    return request.is_retry ? request.default_rowid : rowid;
  }

  Scope scope{.seeds_random = true, .chooses_all_rowids = true};
  int64_t rowid = 0;
  std::vector<RowidRequest> requests;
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
