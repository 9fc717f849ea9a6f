// Statements that are cheap to execute must be cheap to analyze, because the analysis cannot yield.

#include <ctime>

#include "tests/sql/test_database.h"

namespace wakedb {
namespace {

SQL_TEST(RunaheadCostTest, DoesNotFormatLargeArguments) {
  TestDatabase database({}, 4096, MakePageGranularOptions(4096));
  TestSession(database).RunScript("CREATE TABLE items AS SELECT 1 AS id");
  database.DropCache();
  Step step{.sql = "SELECT id", .positional_arguments = {Blob{std::string(kMiB, 'x')}}};
  for (int index = 0; index < 200; ++index) step.sql += " + length(?1)";
  step.sql += " FROM items";
  const std::clock_t start_time = std::clock();
  EXPECT_EQ(TestSession(database).RunStep(step).rows.at(0).at(0), Value(int64_t{1 + 200 * kMiB}));
  EXPECT_LT(std::clock() - start_time, CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace wakedb
