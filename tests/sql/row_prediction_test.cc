#include "sql/runahead/row_prediction.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <list>

#include "tests/sql/test_database.h"
#include "tests/support/reference_database.h"

namespace wakedb {
namespace {

constexpr size_t kPageSize = 1024;
constexpr int64_t kRowCount = 40000;

// Every index but that of `token` is in the order of the rowids, or in the opposite one.
const std::string& GetTestFile() {
  static const std::string file = [] {
    ReferenceDatabase reference;
    const auto results = reference.ExecuteProgram({{{.kind = Step::Kind::kSequence, .sql = R"sql(
      PRAGMA page_size = 1024;
      CREATE TABLE messages(ulid TEXT UNIQUE, thread INT, rank INT, token TEXT UNIQUE, body);
      CREATE INDEX messages_by_thread ON messages(thread);
      CREATE INDEX messages_by_rank ON messages(rank DESC);
      CREATE TABLE files(name TEXT UNIQUE, content);
      CREATE VIRTUAL TABLE search USING fts5(body);
      CREATE TEMP TABLE numbers AS WITH RECURSIVE r(n) AS
        (SELECT 1 UNION ALL SELECT n + 1 FROM r LIMIT 40000) SELECT n FROM r;
      INSERT INTO messages SELECT printf('%08d%016x', n * 37, n * 2654435761), n / 2, n,
        printf('%05d', n * 7919 % 40009), printf('%40d', n) FROM numbers;
      INSERT INTO files SELECT printf('%05d', n), zeroblob(900) FROM numbers LIMIT 2000;
      INSERT INTO search SELECT 'word' || n FROM numbers LIMIT 5000;
    )sql"}}});
    EXPECT_EQ(results.at(0).error_message, "");
    return reference.SerializeFile();
  }();
  return file;
}

struct LookupTotals {
  int64_t round_count = 0;
  size_t get_count = 0;
};

constexpr int64_t kLookupCount = 40;

// `{}` in `sql_format` stands for a rowid. Each lookup returns a row, on a new connection.
LookupTotals MeasureLookups(TestDatabase& database, std::string_view sql_format,
                            int64_t row_count = kRowCount) {
  LookupTotals totals;
  for (int64_t index = 1; index <= kLookupCount; ++index) {
    database.DropCache();
    database.get_count = 0;
    TestSession session(database);
    const TimePoint start_time = GetTime();
    const std::string sql = fmt::format(fmt::runtime(sql_format), index * 997 % row_count);
    EXPECT_THAT(session.RunSql(sql).rows, testing::Not(testing::IsEmpty())) << sql;
    totals.round_count += (GetTime() - start_time) / TestDatabase::kReadLatency;
    totals.get_count += database.get_count;
  }
  return totals;
}

constexpr std::string_view kClusteredLookups[] = {
    "SELECT body FROM messages WHERE ulid = printf('%08d%016x', {0} * 37, {0} * 2654435761)",
    "SELECT body FROM messages WHERE thread = {} / 2", "SELECT body FROM messages WHERE rank = {}",
    "SELECT body FROM messages WHERE rank < {} ORDER BY rank DESC LIMIT 1"};

SQL_TEST(RowPredictionTest, ClusteredIndexAndItsTableTakeOneRound) {
  TestDatabase database(GetTestFile(), kPageSize);
  database.StoreWakePacks();
  for (const std::string_view sql : kClusteredLookups) {
    const LookupTotals totals = MeasureLookups(database, sql);
    // A few keys are dividers, or are at the edge of an interior page.
    EXPECT_LE(totals.round_count, kLookupCount * 11 / 10) << sql;
    EXPECT_LE(totals.get_count, kLookupCount * 23 / 10) << sql;
  }
}

SQL_TEST(RowPredictionTest, LeavesInManyLayersTakeFewRequests) {
  TestDatabase database(GetTestFile(), kPageSize);
  // The 7 leaves for one leaf of the index end up in 7 layers.
  for (int remainder = 0; remainder < 7; ++remainder) {
    TestSession(database).RunScript(fmt::format(
        "UPDATE messages SET body = printf('%40d', 0) WHERE rowid % 77 = {} * 11", remainder));
    ASSERT_OK(database.FlushTail());
  }
  database.StoreWakePacks();
  // The index, the predicted layers and the row.
  EXPECT_LE(MeasureLookups(database, kClusteredLookups[2]).get_count, 4 * kLookupCount);
}

SQL_TEST(RowPredictionTest, NeedsReadAhead) {
  TestDatabase database(GetTestFile(), kPageSize, {.read_ahead = false});
  database.StoreWakePacks();
  EXPECT_GE(MeasureLookups(database, kClusteredLookups[0]).round_count, kLookupCount * 19 / 10);
}

SQL_TEST(RowPredictionTest, OutlinesPredictRowsToo) {
  TestDatabase database(GetTestFile(), kPageSize, {.tree_pack_bytes = 32 * kKiB});
  database.StoreWakePacks();
  for (const std::string_view sql : kClusteredLookups) {
    const LookupTotals totals = MeasureLookups(database, sql);
    EXPECT_LE(totals.round_count, kLookupCount * 12 / 10) << sql;
    EXPECT_GE(totals.get_count, kLookupCount * 5 / 2) << "expected no exact parents for " << sql;
  }
}

SQL_TEST(RowPredictionTest, RequestsNothingForOtherLookups) {
  StorageOptions options = MakePageGranularOptions(kPageSize);
  options.read_ahead = true;
  TestDatabase database(GetTestFile(), kPageSize, options);
  database.StoreWakePacks();
  const auto count_gets = [&](std::string_view sql, int64_t row_count = kRowCount) {
    return MeasureLookups(database, sql, row_count).get_count;
  };
  EXPECT_LE(count_gets("SELECT body FROM messages WHERE token = printf('%05d', {} * 7919 % 40009)"),
            2 * kLookupCount);
  // The index covers it.
  EXPECT_LE(count_gets("SELECT rowid FROM messages WHERE rank = {}"), kLookupCount * 11 / 10);
  // The rows of one leaf of the index take too many pages.
  EXPECT_LE(count_gets("SELECT content FROM files WHERE name = printf('%05d', {})", 2000),
            2 * kLookupCount);
}

SQL_TEST(RowPredictionTest, TreePackHasTheStructureOfAFullTextIndex) {
  TestDatabase database(GetTestFile(), kPageSize, MakePageGranularOptions(kPageSize));
  database.StoreWakePacks();
  EXPECT_EQ(MeasureLookups(database, "SELECT block, {} FROM search_data WHERE id = 10").get_count,
            0);
}

TEST(RowPredictionTest, DividersBoundTheRowidsOfEachChild) {
  const std::vector<int64_t> rowids = {100, 200, 300, 400, 90'000, 90'100, 7};
  const auto predict = [&](size_t child_index, bool is_estimate = false) {
    return PredictRowids(
        rowids.size(), [&](size_t index) { return std::optional(rowids.at(index)); }, child_index,
        is_estimate, 4096);
  };
  EXPECT_EQ(predict(0), (RowidRange{0, 100}));
  EXPECT_EQ(predict(2), (RowidRange{200, 300}));
  EXPECT_EQ(predict(2, /*is_estimate=*/true), (RowidRange{150, 350}));
  EXPECT_EQ(predict(4), std::nullopt);
  EXPECT_EQ(predict(5), std::nullopt) << "one close pair is a coincidence";
  EXPECT_EQ(predict(8), std::nullopt);
}

RC_GTEST_PROP(RowPredictionTest, DamagedTableYieldsFewLeaves,
              (const std::vector<std::pair<uint16_t, char>>& mutations, uint16_t first_rowid,
               uint8_t row_count)) {
  constexpr size_t kMaxLeafCount = 16;
  std::list<std::string> images;
  const auto find_page = [&](PageNumber page_number) -> std::optional<BtreePage> {
    if (page_number == 0 || page_number > GetTestFile().size() / kPageSize) return std::nullopt;
    std::string& image =
        images.emplace_back(GetTestFile(), (page_number - 1) * kPageSize, kPageSize);
    for (const auto& [index, byte] : mutations) image[index % kPageSize] = byte;
    return BtreePage::ParseImage(page_number, image);
  };
  const std::vector<TableLeaf> leaves = ListTableLeaves(2, {first_rowid, first_rowid + row_count},
                                                        kMaxLeafCount, kPageSize, find_page);
  RC_ASSERT(leaves.size() <= 2 * kMaxLeafCount);
  RC_ASSERT(images.size() <= 2 * kMaxTreeDepth);
}

}  // namespace
}  // namespace wakedb
