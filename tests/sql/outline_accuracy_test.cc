// How often page outlines predict the leaves of a cold lookup, for each type of key.

#include <gtest/gtest.h>

#include "tests/sql/test_database.h"
#include "tests/support/reference_database.h"

namespace wakedb {
namespace {

constexpr size_t kPageSize = 1024;

struct KeyShape {
  std::string name;
  // Of the table keys(first, second).
  std::string primary_key;
  // Its two values, from `id`, from `parent`, which 8 rows share, and from their hashes.
  std::string values;
  std::string condition;
  // Holds the outlines of the lowest interior level, but not its exact pages.
  size_t tree_pack_bytes = 18 * kKiB;
};

void PrintTo(const KeyShape& shape, std::ostream* output) { *output << shape.name; }

std::vector<KeyShape> ListKeyShapes() {
  const std::string by_first = "first = ?1 AND ?2 NOTNULL";
  const std::string by_both = "first = ?1 AND second = ?2";
  const std::string newest = by_first + " ORDER BY second DESC LIMIT 20";
  return {
      {"RandomText", "first", "uuid, id", by_first},
      {"DescendingText", "first DESC", "uuid, id", by_first},
      {"Blob", "first", "CAST(uuid AS BLOB), id", by_first},
      {"MixedCase", "first COLLATE NOCASE", "iif(hash % 2, 'Member-', 'member-') || uuid, id",
       "first = ?1 COLLATE NOCASE AND ?2 NOTNULL", 30 * kKiB},
      {"TextTimestamp", "first", "datetime(1700000000 + id * 100, 'unixepoch'), uuid", by_first},
      {"Real", "first", "hash / 1000.0 - 1e6, uuid", by_first, 30 * kKiB},
      {"TextParent", "first, second", "parent_uuid, id", by_first},
      {"TextParentNewestFirst", "first, second", "parent_uuid, uuid", newest, 30 * kKiB},
      {"DescendingTextParent", "first DESC, second", "parent_uuid, id", by_first},
      {"TextPair", "first, second", "parent_uuid, uuid", by_both, 30 * kKiB},
      {"IntegerParent", "first, second DESC", "parent, uuid", by_first},
      {"IntegerAndText", "first, second", "parent, uuid", by_both},
      {"IntegerAndTimestamp", "first, second", "parent / 4, 1700000000000 + id", by_both, 7 * kKiB},
      {"StatusAndTimestamp", "first, second DESC",
       "iif(hash % 3, 'delivered', 'cancelled'), 1700000000000 + id * 77", by_both, 12 * kKiB},
  };
}

std::string BuildRowQuery(const KeyShape& shape, int id_step) {
  return fmt::format(R"sql(
      WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + {1} FROM ids WHERE id + {1} <= 40000),
      parents AS (SELECT id, id * 7919 % 5000 AS parent FROM ids),
      hashes AS (SELECT *, id * id * 1103515245 % 2147483647 AS hash,
                 parent * parent * 1103515245 % 2147483647 AS parent_hash FROM parents),
      texts AS (SELECT *, printf('%08x-%027d', hash, hash * hash) AS uuid,
                printf('%08x-%027d', parent_hash, parent_hash * parent_hash) AS parent_uuid
                FROM hashes)
      SELECT {0} FROM texts)sql",
                     shape.values, id_step);
}

// Returns the percentage of the lookups that take more than one round.
int MeasureMispredictions(const KeyShape& shape, const std::string& file, bool page_outlines,
                          int lookup_count) {
  // With outlines, exact pages may use only two thirds of the pack.
  const size_t pack_bytes = page_outlines ? shape.tree_pack_bytes : shape.tree_pack_bytes * 2 / 3;
  TestDatabase database(
      file, kPageSize,
      {.block_bytes = kPageSize, .tree_pack_bytes = pack_bytes, .page_outlines = page_outlines});
  database.StoreWakePacks();
  const StepResult keys = TestSession(database).RunSql(BuildRowQuery(shape, 40000 / lookup_count));
  int misprediction_count = 0;
  for (const Row& key : keys.rows) {
    database.DropCache();
    const TimePoint start_time = GetTime();
    const StepResult result =
        TestSession(database).RunStep({.sql = "SELECT * FROM keys WHERE " + shape.condition,
                                       .positional_arguments = {key[0], key[1]}});
    EXPECT_EQ(std::ranges::count(result.rows, key), 1);
    misprediction_count += GetTime() - start_time >= 2 * TestDatabase::kReadLatency;
    SleepFor(2 * TestDatabase::kReadLatency);
  }
  return 100 * misprediction_count / lookup_count;
}

class OutlineAccuracyTest : public testing::TestWithParam<KeyShape> {};

TEST_P(OutlineAccuracyTest, MostLookupsTakeOneRound) {
  const KeyShape& shape = GetParam();
  ReferenceDatabase reference;
  // Debian's SQLite zeroes unused bytes by default, so that its exact pages would fit in the pack.
  const std::string sql = fmt::format(
      "PRAGMA secure_delete = OFF;"
      "PRAGMA page_size = {}; CREATE TABLE keys(first, second, PRIMARY KEY ({})) WITHOUT ROWID;"
      "INSERT INTO keys {}",
      kPageSize, shape.primary_key, BuildRowQuery(shape, 1));
  ASSERT_EQ(
      reference.ExecuteProgram({{{.kind = Step::Kind::kSequence, .sql = sql}}}).at(0).error_message,
      "");
  const std::string file = reference.SerializeFile();
  RunSimulation(1, [&](Simulation&) {
    const int percent = MeasureMispredictions(shape, file, /*page_outlines=*/true, 200);
    RecordProperty("misprediction_percent", percent);
    EXPECT_LE(percent, 5);
    EXPECT_GT(MeasureMispredictions(shape, file, /*page_outlines=*/false, 10), 60);
  });
}

INSTANTIATE_TEST_SUITE_P(Keys, OutlineAccuracyTest, testing::ValuesIn(ListKeyShapes()),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace wakedb
