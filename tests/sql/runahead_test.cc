#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "storage/btree_page.h"
#include "tests/sql/test_database.h"
#include "tests/support/reference_database.h"

namespace wakedb {
namespace {

constexpr size_t kPageSize = 1024;

// Small pages give trees of three levels. Each customer has 20 scattered orders.
const std::string& GetTestFile() {
  static const std::string file = [] {
    ReferenceDatabase reference;
    const auto results = reference.ExecuteProgram({{{.kind = Step::Kind::kSequence, .sql = R"sql(
      PRAGMA page_size = 1024;
      CREATE TABLE customers(id INTEGER PRIMARY KEY, email TEXT UNIQUE, padding);
      CREATE TABLE products(id INTEGER PRIMARY KEY, name);
      CREATE TABLE orders(id INTEGER PRIMARY KEY, customer INT REFERENCES customers ON DELETE CASCADE,
                          product INT REFERENCES products, total INT NOT NULL, padding);
      CREATE INDEX orders_by_customer ON orders(customer);
      CREATE INDEX orders_by_product ON orders(product);
      CREATE TABLE tasks(id TEXT PRIMARY KEY, owner INT, padding) WITHOUT ROWID;
      CREATE INDEX tasks_by_owner ON tasks(owner);
      CREATE TABLE events(id INTEGER PRIMARY KEY, source INT, padding);
      CREATE INDEX events_by_source ON events(source);
      CREATE TABLE files(content);
      CREATE VIRTUAL TABLE search USING fts5(body);
      INSERT INTO search(search, rank) VALUES ('automerge', 0), ('pgsz', 500), ('hashsize', 200000);
      CREATE TEMP TABLE numbers AS WITH RECURSIVE r(n) AS
        (SELECT 1 UNION ALL SELECT n + 1 FROM r LIMIT 40000) SELECT n, printf('%80d', n) text FROM r;
      INSERT INTO customers SELECT n, 'user' || n, text FROM numbers LIMIT 2000;
      INSERT INTO products SELECT n, text FROM numbers LIMIT 9973;
      INSERT INTO orders SELECT n, n % 2000 + 1, n * 7919 % 9973 + 1, n, text FROM numbers;
      INSERT INTO tasks SELECT 'task' || (n * 7919 % 20011), n % 1000, text FROM numbers LIMIT 20000;
      INSERT INTO events SELECT (n - 5000) << 40, n % 1000, text FROM numbers LIMIT 20000;
      INSERT INTO search SELECT 'tag' || (n % 1000) || ' word' || n FROM numbers LIMIT 20000;
      INSERT INTO files VALUES (printf('%100000d', 1)), (zeroblob(100000));
      ANALYZE main;
      DELETE FROM files WHERE rowid = 2;
    )sql"}}});
    EXPECT_EQ(results.at(0).error_message, "");
    return reference.SerializeFile();
  }();
  return file;
}

struct Measurement {
  std::vector<StepResult> results;
  int64_t round_count = 0;
  size_t get_count = 0;
};

Measurement MeasureProgram(TestSession& session, const Program& program) {
  session.database.get_count = 0;
  const TimePoint start_time = GetTime();
  return {session.RunProgram(program), (GetTime() - start_time) / TestDatabase::kReadLatency,
          session.database.get_count};
}

// A session with only the schema in the cache.
struct ColdSession {
  explicit ColdSession(bool runahead = true,
                       const StorageOptions& options = MakePageGranularOptions(kPageSize))
      : database(GetTestFile(), kPageSize, options),
        session(database, {.read_statement_timeout = 1h, .runahead = runahead}) {
    database.DropCache();
    session.QueryValue("SELECT count(*) FROM sqlite_master");
  }

  TestDatabase database;
  TestSession session;
};

// A session with a tree pack that is too small for most interior pages.
struct PackedSession {
  explicit PackedSession(bool page_outlines)
      : database(GetTestFile(), kPageSize, MakeOptions(page_outlines)),
        session(database, {.read_statement_timeout = 1h}) {
    database.StoreWakePacks();
    database.DropCache();
  }

  static StorageOptions MakeOptions(bool page_outlines) {
    StorageOptions options = MakePageGranularOptions(kPageSize);
    options.tree_pack_bytes = 48 * kKiB;
    options.page_outlines = page_outlines;
    return options;
  }

  TestDatabase database;
  TestSession session;
};

struct QueryShape {
  std::string name;
  std::vector<std::string> statements;
  // At most the levels of the trees in the longest chain of dependent accesses.
  int64_t max_round_count = 0;
  // GETs in addition to those without runahead.
  size_t max_extra_get_count = 0;
};

void PrintTo(const QueryShape& shape, std::ostream* output) { *output << shape.name; }

std::vector<QueryShape> ListQueryShapes() {
  const std::string join = "SELECT name FROM orders CROSS JOIN products ON products.id = product ";
  return {
      {"IndexList", {"SELECT * FROM orders WHERE customer = 700"}, 6, 0},
      {"Join", {join + "WHERE customer = 700"}, 9, 0},
      {"JoinWithLimit", {join + "WHERE orders.id > 9000 LIMIT 10"}, 6, 5},
      {"InList", {"SELECT * FROM orders WHERE id IN (5, 5000, 11000, 19000, 27000, 39999)"}, 3, 0},
      {"AscendingRange", {"SELECT sum(total) FROM orders WHERE id BETWEEN 7000 AND 8000"}, 3, 0},
      {"DescendingRange",
       {"SELECT total FROM orders WHERE id BETWEEN 7000 AND 8000 ORDER BY id DESC"},
       3,
       0},
      {"AscendingIndexRange",
       {"SELECT count(*) FROM orders WHERE customer BETWEEN 300 AND 500"},
       3,
       0},
      {"DescendingIndexRange",
       {"SELECT id FROM orders WHERE customer BETWEEN 300 AND 400 ORDER BY customer DESC"},
       3,
       0},
      {"IndexRangeWithLimit",
       {"SELECT * FROM orders WHERE product > 5000 ORDER BY product LIMIT 20"},
       5,
       4},
      {"FilterWithLimit", {"SELECT id FROM orders WHERE total = 1000 LIMIT 1"}, 8, 151},
      {"SortWithLimit",
       {"SELECT id FROM orders WHERE customer IN (1, 500, 900) ORDER BY total LIMIT 1"},
       10,
       0},
      {"SparseRowidList", {"SELECT * FROM events WHERE source = 1"}, 7, 0},
      {"SparseRowidRange",
       {"SELECT sum(source) FROM events WHERE id BETWEEN 0 AND 500 << 40"},
       3,
       0},
      {"WithoutRowidList", {"SELECT * FROM tasks WHERE owner = 77"}, 7, 0},
      {"WithoutRowidRange",
       {"SELECT max(padding) FROM tasks WHERE id BETWEEN 'task30' AND 'task35'"},
       5,
       0},
      {"OverflowChain", {"SELECT content FROM files"}, 2, 0},
      {"FullTextSearch", {"SELECT body FROM search('tag77')"}, 10, 8},
      {"Pipeline",
       {"SELECT * FROM customers WHERE email = 'user5'", "SELECT * FROM missing",
        "SELECT * FROM orders WHERE id = 777", "SELECT * FROM products WHERE id = 5000"},
       5,
       0},
      {"Insert", {"INSERT INTO orders VALUES (NULL, 700, 5000, 1, '')"}, 4, 1},
      {"InsertIntoFreePages",
       {"INSERT INTO products VALUES (NULL, zeroblob(9000))",
        "INSERT INTO files VALUES (zeroblob(9000))"},
       3,
       0},
      {"Transaction",
       {"BEGIN", "INSERT INTO customers VALUES (NULL, 'user55x', '')",
        "INSERT INTO orders VALUES (NULL, last_insert_rowid(), 5000, 1, '')",
        "UPDATE tasks SET padding = 1 WHERE id = 'task7919'", "COMMIT"},
       5,
       0},
      {"Update", {"UPDATE orders SET total = total + 1 WHERE customer = 700"}, 6, 0},
      {"Delete", {"DELETE FROM orders WHERE customer = 700"}, 8, 2},
      {"CascadingDelete", {"DELETE FROM customers WHERE id = 700"}, 9, 4},
  };
}

// Expects the same results and final state from both sessions.
std::pair<Measurement, Measurement> MeasureAndCompare(TestSession& disabled, TestSession& enabled,
                                                      const QueryShape& shape) {
  const Program program = MakeProgram(shape.statements);
  const Measurement baseline = MeasureProgram(disabled, program);
  const Measurement actual = MeasureProgram(enabled, program);
  EXPECT_EQ(actual.results.back().error_message, "");
  EXPECT_OK(CompareResults(program, baseline.results, actual.results));
  EXPECT_EQ(enabled.database.BeginRead(false)->GetCommit().database_checksum,
            disabled.database.BeginRead(false)->GetCommit().database_checksum);
  return {baseline, actual};
}

class RunaheadShapeTest : public testing::TestWithParam<QueryShape> {};

TEST_P(RunaheadShapeTest, ReducesRoundsWithoutChangingResults) {
  RunSimulation(1, [](Simulation&) {
    ColdSession disabled(false);
    ColdSession enabled(true);
    const auto [baseline, actual] =
        MeasureAndCompare(disabled.session, enabled.session, GetParam());
    EXPECT_EQ(enabled.database.write_lock_count, disabled.database.write_lock_count);
    EXPECT_EQ(enabled.session.state.total_change_count, disabled.session.state.total_change_count);
    EXPECT_LT(actual.round_count, baseline.round_count);
    EXPECT_LE(actual.round_count, GetParam().max_round_count);
    EXPECT_LE(actual.get_count, baseline.get_count + GetParam().max_extra_get_count);
  });
}

TEST_P(RunaheadShapeTest, OutlinesChangeNoResultAndAddNoRound) {
  RunSimulation(1, [](Simulation&) {
    PackedSession disabled(false);
    PackedSession enabled(true);
    const auto [baseline, actual] =
        MeasureAndCompare(disabled.session, enabled.session, GetParam());
    EXPECT_LE(actual.round_count, baseline.round_count);
  });
}

INSTANTIATE_TEST_SUITE_P(Shapes, RunaheadShapeTest, testing::ValuesIn(ListQueryShapes()),
                         testing::PrintToStringParamName());

SQL_TEST(RunaheadTest, OutlinesMakeEachDescentOneRound) {
  int64_t saved_round_count = 0;
  for (const auto& [sql, expected_round_count] :
       {std::pair("SELECT * FROM orders WHERE id = 12345", 1),
        {"SELECT * FROM events WHERE id = 777 << 40", 1},
        {"SELECT * FROM tasks WHERE id = 'task7919'", 1},
        {"SELECT sum(total) FROM orders WHERE id BETWEEN 7000 AND 8000", 1},
        {"SELECT * FROM orders WHERE customer = 700", 2}}) {
    PackedSession packed(true);
    EXPECT_EQ(MeasureProgram(packed.session, MakeProgram({sql})).round_count, expected_round_count)
        << sql;
    PackedSession disabled(false);
    saved_round_count +=
        MeasureProgram(disabled.session, MakeProgram({sql})).round_count - expected_round_count;
  }
  EXPECT_GT(saved_round_count, 0);
}

SQL_TEST(RunaheadTest, StaleOutlinesChangeNoResult) {
  ColdSession reference(false);
  PackedSession packed(true);
  // Frees the pages that the outlines describe, and reuses them in other trees.
  for (TestSession* session : {&reference.session, &packed.session}) {
    ReadContext context{kNoDeadline};
    const SnapshotRef snapshot = session->database.BeginRead(false);
    std::vector<PageNumber> page_numbers(snapshot->GetCommit().page_count);
    std::iota(page_numbers.begin(), page_numbers.end(), 1);
    ASSERT_OK(snapshot->FetchPages(page_numbers, context));
    session->RunScript(R"sql(DELETE FROM orders WHERE id % 4000 < 2000;
        DELETE FROM tasks WHERE owner % 2 = 0; UPDATE events SET padding = padding || padding)sql");
  }
  for (const QueryShape& shape : ListQueryShapes()) {
    reference.database.DropCache();
    packed.database.DropCache();
    const Program program = MakeProgram(shape.statements);
    EXPECT_OK(CompareResults(program, reference.session.RunProgram(program),
                             packed.session.RunProgram(program)));
  }
  EXPECT_EQ(packed.database.BeginRead(false)->GetCommit().database_checksum,
            reference.database.BeginRead(false)->GetCommit().database_checksum);
}

SQL_TEST(RunaheadTest, RunsNoPassWhenWarm) {
  ColdSession cold;
  const std::string sql = "SELECT sum(total) FROM orders WHERE customer = 700";
  const double initial_pass_count = GetPassCount();
  cold.session.QueryValue(sql);
  const double pass_count = GetPassCount();
  EXPECT_GT(pass_count, initial_pass_count);
  cold.session.QueryValue(sql);
  EXPECT_EQ(GetPassCount(), pass_count);
}

SQL_TEST(RunaheadTest, SkipsPassesOnlyWhileAStatementBehavesAsALookup) {
  TestDatabase database(GetTestFile(), kPageSize, MakePageGranularOptions(kPageSize));
  database.StoreWakePacks();
  database.DropCache();
  TestSession session(database);
  const auto measure_list = [&](int64_t first_id, int64_t limit) {
    return MeasureProgram(session, {{{.sql = "SELECT * FROM orders WHERE id >= ? LIMIT ?",
                                      .positional_arguments = {first_id, limit}}}});
  };
  session.QueryValue("SELECT count(*) FROM sqlite_master");
  measure_list(105, 1);
  const double pass_count = GetPassCount();
  EXPECT_EQ(measure_list(7005, 1).get_count, 1);
  EXPECT_EQ(GetPassCount(), pass_count);
  // Only the first range loses a round to the skipped pass.
  EXPECT_EQ(measure_list(10000, 200).round_count, 2);
  EXPECT_EQ(measure_list(15000, 200).round_count, 1);
}

SQL_TEST(RunaheadTest, KeepsThePriorityOfBackgroundWarming) {
  ColdSession cold;
  cold.session.priority = StorePriority::kPrefetch;
  const Measurement actual =
      MeasureProgram(cold.session, MakeProgram({"SELECT * FROM orders WHERE customer = 700"}));
  EXPECT_LE(actual.round_count, 6);
  EXPECT_EQ(cold.database.prefetch_get_count, actual.get_count);
}

SQL_TEST(RunaheadTest, PreservesAnInteractiveTransaction) {
  ColdSession cold;
  cold.session.RunScript("BEGIN; INSERT INTO orders VALUES (NULL, 700, 1, 1, ''); SAVEPOINT s");
  const Measurement actual = MeasureProgram(
      cold.session,
      MakeProgram({"SELECT count(total), last_insert_rowid() FROM orders WHERE customer = 700"}));
  EXPECT_THAT(actual.results.at(0).rows, testing::ElementsAre(Row{int64_t{21}, int64_t{40001}}));
  EXPECT_LE(actual.round_count, 3);
  cold.session.RunScript("RELEASE s; ROLLBACK");
  EXPECT_EQ(cold.session.QueryValue("SELECT max(id) FROM orders"), Value(int64_t{40000}));
}

SQL_TEST(RunaheadTest, NeitherAppliesNorPrefetchesASkippedWrite) {
  ColdSession cold;
  Program program = MakeProgram({"SELECT * FROM orders WHERE customer = 700", "DELETE FROM files"});
  program.steps[1].condition = {{ConditionTerm::Kind::kStepFailed, 0}};
  const Measurement actual = MeasureProgram(cold.session, program);
  EXPECT_EQ(actual.results.size(), 1);
  ColdSession disabled(false);
  EXPECT_EQ(actual.get_count, MeasureProgram(disabled.session, program).get_count);
  EXPECT_EQ(cold.database.write_lock_count, 0);
  EXPECT_EQ(cold.session.QueryValue("SELECT count(*) FROM files"), Value(int64_t{1}));
}

SQL_TEST(RunaheadTest, EndsALoopThatOnlyUnknownRowsMakeInfinite) {
  ColdSession cold;
  const Measurement actual = MeasureProgram(cold.session, MakeProgram({R"sql(
      WITH RECURSIVE r(n) AS (SELECT total FROM orders WHERE id = 9000
                              UNION ALL SELECT n FROM r WHERE n IS NULL) SELECT n FROM r)sql"}));
  EXPECT_EQ(actual.results.at(0).rows.size(), 1);
  EXPECT_EQ(actual.round_count, 3);
}

SQL_TEST(RunaheadTest, BoundsThePassesOfLongStatements) {
  for (const char* sql : {"SELECT sum(length(padding)) FROM (SELECT padding FROM orders UNION ALL "
                          "SELECT padding FROM events)",
                          "CREATE INDEX i ON orders(total)"}) {
    ColdSession disabled(false, {});
    ColdSession enabled(true, {});
    const double initial_pass_count = GetPassCount();
    EXPECT_LE(MeasureProgram(enabled.session, MakeProgram({sql})).round_count,
              MeasureProgram(disabled.session, MakeProgram({sql})).round_count)
        << sql;
    EXPECT_LE(GetPassCount() - initial_pass_count, 20) << sql;
  }
}

// Each statement changes many more rows than a pass applies, and splits or merges most of the
// leaves that it changes. An index, the table and the other index each take one round, and one for
// siblings.
SQL_TEST(RunaheadTest, LargeWritesTakeFewRoundsAndChangeTheSamePages) {
  for (const char* sql : {"DELETE FROM orders WHERE customer < 300",
                          "UPDATE orders SET product = product / 2 + 1, padding = padding || "
                          "padding WHERE customer < 200",
                          "INSERT INTO orders SELECT NULL, customer, product, 1, '' FROM orders "
                          "WHERE product < 2000"}) {
    SCOPED_TRACE(sql);
    TestDatabase expected_database(GetTestFile(), kPageSize);
    TestSession disabled(expected_database, {.runahead = false});
    TestDatabase database(GetTestFile(), kPageSize, MakePageGranularOptions(kPageSize));
    database.StoreWakePacks();
    database.DropCache();
    // Long enough that the virtual time of computation is a small part of a round.
    static constexpr int kLatencyFactor = 20;
    database.draw_read_latency = [] { return kLatencyFactor * TestDatabase::kReadLatency; };
    TestSession enabled(database, {.write_statement_timeout = 1h});
    const Measurement actual = MeasureAndCompare(disabled, enabled, {.statements = {sql}}).second;
    EXPECT_GT(actual.get_count, 500);
    EXPECT_LE(actual.round_count / kLatencyFactor, 6);
  }
}

// The subquery takes about 2.5 million instructions before the first miss.
SQL_TEST(RunaheadTest, ContinuesALongStatementFromItsMiss) {
  ColdSession cold;
  const Measurement actual = MeasureProgram(cold.session, MakeProgram({R"sql(
      WITH r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 150000)
      SELECT sum(total) FROM orders WHERE id IN (SELECT n / 10 FROM r WHERE n % 500 = 0))sql"}));
  EXPECT_GE(actual.get_count, 300);
  EXPECT_LE(actual.round_count, 4);
}

// Each segment's window grows geometrically.
SQL_TEST(RunaheadTest, PrefetchesTheLeavesOfAFullTextMerge) {
  TestDatabase database(GetTestFile(), kPageSize, MakePageGranularOptions(kPageSize));
  database.StoreWakePacks();
  database.DropCache();
  TestSession session(database);
  const Measurement actual =
      MeasureProgram(session, MakeProgram({"INSERT INTO search(search) VALUES ('optimize')"}));
  EXPECT_EQ(actual.results.at(0).error_message, "");
  EXPECT_GT(actual.get_count, 200);
  EXPECT_LE(actual.round_count, 2 * std::bit_width(actual.get_count));
}

SQL_TEST(RunaheadTest, ChecksATableLevelByLevel) {
  for (const char* sql : {"PRAGMA quick_check(products)",
                          "ALTER TABLE products ADD COLUMN stock DEFAULT 1 CHECK (stock > 0)"}) {
    TestDatabase expected_database(GetTestFile(), kPageSize);
    TestSession disabled(expected_database, {.runahead = false});
    TestDatabase database(GetTestFile(), kPageSize, MakePageGranularOptions(kPageSize));
    TestSession enabled(database);
    // SQLite would check this table too.
    for (TestSession* session : {&disabled, &enabled}) session->RunScript("DROP TABLE search");
    database.DropCache();
    const Measurement actual = MeasureAndCompare(disabled, enabled, {.statements = {sql}}).second;
    EXPECT_GT(actual.get_count, 800) << sql;
    // The schema has 2 levels and the table 3.
    EXPECT_LE(actual.round_count, 5) << sql;
  }
}

// Two chains of dependent reads let each pass find one page.
SQL_TEST(RunaheadTest, ReadsAheadIfPassesFindFewPages) {
  ColdSession disabled(false, {});
  ColdSession enabled(true, {});
  const Measurement actual =
      MeasureAndCompare(disabled.session, enabled.session, {.statements = {R"sql(
      WITH r(n) AS (VALUES (5), (20000) UNION ALL
                    SELECT (total * 7919 + 1) % 39989 + 1 FROM r JOIN orders ON id = n LIMIT 2000)
      SELECT sum(n) FROM r)sql"}})
          .second;
  EXPECT_LE(actual.round_count, 4 * kReadAheadMissCount);
}

// The position lists span leaves, and the merge covers only the start of each segment.
SQL_TEST(RunaheadTest, PrefetchesOnlyTheNextLeavesOfAnIncrementalMerge) {
  const auto open_database = [] {
    auto database =
        std::make_unique<TestDatabase>("", kPageSize, MakePageGranularOptions(kPageSize));
    TestSession writer(*database);
    writer.RunScript(R"sql(CREATE VIRTUAL TABLE notes USING fts5(body, content = '');
        INSERT INTO notes(notes, rank) VALUES ('automerge', 0), ('pgsz', 900))sql");
    for (int segment = 0; segment < 4; ++segment) {
      writer.RunScript(
          fmt::format(R"sql(WITH r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r LIMIT 2000)
          INSERT INTO notes(rowid, body)
          SELECT {} * 2000 + n, replace(printf('%200s', ''), ' ', 'w' || n || ' ') FROM r)sql",
                      segment));
    }
    database->StoreWakePacks();
    database->DropCache();
    return database;
  };
  const auto expected_database = open_database();
  const auto database = open_database();
  TestSession disabled(*expected_database, {.write_statement_timeout = 1h, .runahead = false});
  TestSession enabled(*database);
  const auto [baseline, actual] = MeasureAndCompare(
      disabled, enabled, {.statements = {"INSERT INTO notes(notes, rank) VALUES ('merge', 100)"}});
  EXPECT_GT(baseline.round_count, 100);
  EXPECT_LE(actual.round_count, 6);
  // Any of the 4 inputs could supply all the leaves.
  EXPECT_LE(actual.get_count, 4 * baseline.get_count);
}

SQL_TEST(RunaheadTest, DoesNotRefetchEvictedPages) {
  StorageOptions options = MakePageGranularOptions(kPageSize);
  options.memory_cache_bytes = 512 * kKiB;
  const Program program = MakeProgram(
      {"SELECT sum(total) FROM orders INDEXED BY orders_by_product WHERE product < 300"});
  ColdSession disabled(false, options);
  ColdSession enabled(true, options);
  EXPECT_LE(MeasureProgram(enabled.session, program).get_count,
            2 * MeasureProgram(disabled.session, program).get_count);
}

SQL_TEST(RunaheadTest, LoadsALargeSchemaLevelByLevel) {
  TestDatabase database({}, kPageSize, MakePageGranularOptions(kPageSize));
  TestSession writer(database);
  for (int index = 0; index < 100; ++index) {
    writer.RunScript(fmt::format("CREATE TABLE t{}(a UNIQUE, b DEFAULT '{:300}')", index, ""));
  }
  for (const bool runahead : {false, true}) {
    database.DropCache();
    TestSession session(database, {.runahead = runahead});
    const int64_t round_count =
        MeasureProgram(session, MakeProgram({"SELECT * FROM t50"})).round_count;
    EXPECT_TRUE(runahead ? round_count <= 4 : round_count > 50) << round_count;
  }
}

SQL_TEST(RunaheadTest, FetchesAnEvictedFirstPage) {
  ColdSession cold;
  cold.database.DropCache();
  const Program program = MakeProgram({"SELECT * FROM orders WHERE customer = 700"});
  EXPECT_LE(MeasureProgram(cold.session, program).round_count, 8);
}

void AddEmptyTables(TestSession& session) {
  for (int index = 0; index < 100; ++index)
    session.RunScript(fmt::format("CREATE TABLE t{}(a UNIQUE)", index));
}

SQL_TEST(RunaheadTest, PrefetchesFromTablesThatEarlierProgramsDidNotName) {
  TestDatabase database(GetTestFile(), kPageSize, MakePageGranularOptions(kPageSize));
  TestSession writer(database);
  AddEmptyTables(writer);
  writer.RunScript("CREATE VIEW recent AS SELECT * FROM events");
  database.DropCache();
  TestSession session(database);
  session.QueryValue("SELECT count(*) FROM sqlite_master, t50");
  for (const char* sql :
       {R"(SELECT * FROM main."Orders" WHERE customer = 700)",
        "SELECT * FROM tasks WHERE owner = 77", "SELECT * FROM recent WHERE source = 1"}) {
    const Measurement actual = MeasureProgram(session, MakeProgram({sql}));
    EXPECT_GT(actual.get_count, 20) << sql;
    EXPECT_LE(actual.round_count, 7) << sql;
  }
}

SQL_TEST(RunaheadTest, PrefetchesFromTablesThatARowChangeDoesNotName) {
  TestDatabase database(GetTestFile(), kPageSize, MakePageGranularOptions(kPageSize));
  TestSession writer(database);
  AddEmptyTables(writer);
  writer.RunScript(R"sql(
      CREATE TABLE links(order_id references"Orders");
      CREATE TABLE parents(id INTEGER PRIMARY KEY);
      CREATE TABLE children(parent INTEGER REFERENCES parents ON UPDATE CASCADE, padding);
      CREATE INDEX children_by_parent ON children(parent);
      INSERT INTO parents SELECT DISTINCT customer FROM orders;
      INSERT INTO children SELECT customer, padding FROM orders;
      CREATE TRIGGER count_orders AFTER INSERT ON t1 BEGIN
        UPDATE orders SET total = total + 1 WHERE customer = new.a;
      END)sql");
  database.StoreWakePacks();
  for (const char* sql :
       {"INSERT INTO links VALUES (1000), (3000), (5000), (7000), (9000), (11000)",
        "INSERT INTO t1 VALUES (700)", "UPDATE parents SET id = -1 WHERE id = 700"}) {
    database.DropCache();
    TestSession session(database);
    const Measurement actual = MeasureProgram(session, MakeProgram({"BEGIN", sql, "ROLLBACK"}));
    EXPECT_EQ(actual.results.at(1).error_message, "");
    EXPECT_GE(actual.get_count, 6) << sql;
    EXPECT_LE(actual.round_count, 4) << sql;
  }
}

SQL_TEST(RunaheadTest, GivesTheSameResultsOnACorruptFile) {
  Program program;
  for (const QueryShape& shape : ListQueryShapes())
    program.steps.push_back({.sql = shape.statements.back()});
  for (int iteration = 0; iteration < 5; ++iteration) {
    std::string file = GetTestFile();
    for (size_t offset = 32 * kPageSize; offset < file.size(); offset += kPageSize) {
      const bool is_interior = file[offset] == 2 || file[offset] == 5;
      if (is_interior)
        file[offset + GenerateRandom() % kPageSize] = static_cast<char>(GenerateRandom());
    }
    const auto run_program = [&](bool runahead) {
      TestDatabase database(file, kPageSize, MakePageGranularOptions(kPageSize));
      database.DropCache();
      return TestSession(database, {.runahead = runahead}).RunProgram(program);
    };
    EXPECT_OK(CompareResults(program, run_program(false), run_program(true)));
  }
}

}  // namespace
}  // namespace wakedb
