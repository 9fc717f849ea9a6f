#include "tests/sql/test_database.h"
#include "tests/support/reference_database.h"
#include "tests/support/sql_generator.h"

namespace wakedb {
namespace {

std::vector<StepResult> RunInteractively(TestSession& session, const Program& program) {
  std::vector<StepResult> results;
  results.reserve(program.steps.size());
  for (const Step& step : program.steps) results.push_back(session.RunStep(step));
  return results;
}

// Spreads one workload over three connections, so each finds its caches outdated by the others.
// If `file_settings` is not empty, the database starts as an imported file with those settings.
void RunDifferentialTest(uint64_t seed, const std::string& file_settings) {
  ReferenceDatabase reference;
  std::string file;
  if (!file_settings.empty()) {
    reference.ExecuteProgram(MakeProgram({file_settings, "CREATE TABLE imported AS SELECT 'é' a"}));
    file = reference.SerializeFile();
  }
  StorageOptions options{.max_write_set_memory_bytes = 256 * kKiB,
                         .max_resident_write_set_bytes = 512 * kKiB};
  // Small blocks make most first reads of a page a miss.
  options.block_bytes = 4 * kKiB;
  TestDatabase database(file, 4096, options);
  TestSession sessions[] = {TestSession(database), TestSession(database),
                            TestSession(database, {.runahead = false})};
  SqlGenerator generator(seed);
  const double initial_pass_count = GetPassCount();
  constexpr int kProgramCount = 600;
  for (int index = 0; index <= kProgramCount; ++index) {
    const Program program = index == 0         ? SqlGenerator::MakeSchemaProgram()
                            : index % 200 == 0 ? reference.MakeDumpProgram()
                                               : generator.GenerateTransaction();
    TestSession& session = sessions[GenerateRandom() % std::size(sessions)];
    const auto actual = GenerateRandom() % 2 == 0 ? session.RunProgram(program)
                                                  : RunInteractively(session, program);
    ASSERT_OK(CompareResults(program, reference.ExecuteProgram(program), actual))
        << "seed " << seed << ", program " << index;
    ASSERT_FALSE(session.connection->IsBoundToSession());
    if (seed % 2 == 0 && GenerateRandom() % 3 == 0) {
      database.DropCache();
      // SQLite's own cache would hide most misses.
      session.connection =
          OpenConnection(database.GetPages().GetBase()->page_size, kGiB, {}).value();
    }
    if (GenerateRandom() % 50 == 0) {
      ASSERT_OK(database.FlushTail());
    }
  }
  EXPECT_GT(database.GetHeadLsn(), kProgramCount / 4);
  if (seed % 2 == 0) {
    EXPECT_GT(GetPassCount() - initial_pass_count, kProgramCount / 2);
  }
}

class DifferentialTest : public testing::TestWithParam<std::string> {};

TEST_P(DifferentialTest, MatchesPlainSqlite) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    RunSimulation(seed, [&](Simulation&) { RunDifferentialTest(seed, GetParam()); });
  }
}

INSTANTIATE_TEST_SUITE_P(FileSettings, DifferentialTest,
                         testing::Values("", "PRAGMA encoding = 'UTF-16be'",
                                         "PRAGMA auto_vacuum = FULL",
                                         "PRAGMA auto_vacuum = INCREMENTAL",
                                         "PRAGMA page_size = 512", "PRAGMA page_size = 65536"));

SQL_TEST(ComparisonTest, DetectsStaleReads) {
  TestDatabase database;
  TestSession session(database);
  ReferenceDatabase reference;
  const auto compare = [&](const Program& program) {
    return CompareResults(program, reference.ExecuteProgram(program), session.RunProgram(program));
  };
  ASSERT_OK(compare(MakeProgram({"CREATE TABLE t(a)", "INSERT INTO t VALUES (1)"})));
  reference = ReferenceDatabase(reference.SerializeFile());
  ASSERT_OK(compare(reference.MakeDumpProgram()));

  database.publishes_commits = false;
  ASSERT_OK(compare(MakeProgram({"UPDATE t SET a = 2"})));
  EXPECT_ERROR(compare(reference.MakeDumpProgram()), ErrorCode::kInternal, "rows differ");
  EXPECT_ERROR(compare(MakeProgram({"ALTER TABLE t ADD b", "SELECT * FROM t WHERE 0"})),
               ErrorCode::kInternal, "column names differ");
  EXPECT_ERROR(compare(MakeProgram({"SELECT b FROM t"})), ErrorCode::kInternal, "no such column");
}

}  // namespace
}  // namespace wakedb
