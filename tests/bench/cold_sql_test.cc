#include <fstream>

#include "bench/cold/data_generator.h"
#include "bench/cold/random_application.h"
#include "bench/cold/suite.h"
#include "bench/core/hrana.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"

namespace wakedb::bench {
namespace {

class ColdSqlTest : public testing::Test {
 protected:
  Result<ReferenceDatabase> CreateReference(const Application& application) {
    ASSIGN_OR_RETURN(const auto file,
                     PrepareApplicationFile(application, 3'000'000, directory_.GetPath()));
    return ReferenceDatabase::LoadFile(file);
  }

  // Runs `sql` on the tables a, b and c, of 100-byte rows, and on one value of 100 KB.
  Result<SqlOperation> TraceSql(const std::string& sql) {
    Application application{.name = "test",
                            .schema_sql = "CREATE TABLE large AS SELECT noise(100000) AS value;"};
    for (const char* table : {"a", "b", "c"}) {
      application.schema_sql += fmt::format(
          "CREATE TABLE {0} (id INTEGER PRIMARY KEY, name TEXT UNIQUE, link INTEGER, payload);",
          table);
      application.growth_sql += fmt::format(
          "INSERT INTO {} SELECT NULL, uuid(:step * 50 + n), uniform(5000), noise(50) FROM numbers "
          "LIMIT 50;\n",
          table);
    }
    ASSIGN_OR_RETURN(const ReferenceDatabase reference, CreateReference(application));
    ASSIGN_OR_RETURN(const auto definitions,
                     ParseOperations("test", "-- name: test\n" + sql, false));
    return reference.BuildOperation(definitions[0], /*seed=*/1);
  }

  TemporaryDirectory directory_;
};

TEST_F(ColdSqlTest, DependentRoundsFollowTheDataFlow) {
  // Each count includes the round of the wake.
  const std::pair<const char*, int> cases[] = {
      {"SELECT 1;", 1},
      {"SELECT * FROM a WHERE id = 7;", 2},
      {"SELECT sum(link) FROM a;", 2},
      {"SELECT id FROM a WHERE name > '8' LIMIT 50;", 2},
      {"SELECT link FROM a WHERE name > '8' ORDER BY name LIMIT 50;", 3},
      {"SELECT value FROM large;", 3},
      {"SELECT * FROM a, b, c WHERE a.id = 7 AND b.id = a.link AND c.id = a.link + 1;", 3},
      {"SELECT * FROM a, b, c WHERE a.id = 7 AND b.id = a.link AND c.id = abs(b.link);", 4},
      {"SELECT * FROM b WHERE id IN (SELECT link FROM a WHERE id < 20);", 3},
      {"SELECT b.* FROM (SELECT link FROM a GROUP BY link LIMIT 5) s CROSS JOIN b ON b.id = "
       "s.link;",
       3},
      {"SELECT * FROM a WHERE id = 7;\nSELECT * FROM b WHERE id = 7;", 2},
      {"SELECT * FROM a WHERE id = 7;\n-- request\nSELECT * FROM b WHERE id = 7;", 3},
      {"SELECT * FROM a WHERE id = 7;\n-- request\nSELECT * FROM a WHERE id = 8;", 2},
      {"UPDATE a SET link = 0 WHERE id = 7;\n-- verify\nSELECT 1;", 3},
      {"DELETE FROM a WHERE id < 100;\n-- verify\nSELECT 1;", 4},
      {"DROP TABLE a;\n-- verify\nSELECT 1;", 3},
      {"-- parameters\nSELECT 5 AS extra_rounds;\n-- request\nSELECT 1;", 6},
  };
  for (const auto& [sql, expected_round_count] : cases) {
    ASSERT_OK_AND_ASSIGN(const SqlOperation operation, TraceSql(sql));
    EXPECT_EQ(operation.dependent_round_count, expected_round_count) << sql;
  }
}

TEST_F(ColdSqlTest, ScanNeedsItsTreeAndTheSchema) {
  ASSERT_OK_AND_ASSIGN(const SqlOperation scan, TraceSql("SELECT sum(link) FROM b;"));
  ASSERT_OK_AND_ASSIGN(
      const SqlOperation sizes,
      TraceSql("SELECT total(pgsize) FROM dbstat WHERE name IN ('b', 'sqlite_schema');"));
  EXPECT_EQ(Value(scan.needed_bytes), sizes.requests[0].queries[0].expected_rows[0][0]);
  EXPECT_LT(scan.compressed_bytes, scan.needed_bytes);
  EXPECT_GT(scan.compressed_bytes, scan.needed_bytes / 2);
}

TEST_F(ColdSqlTest, WriteIsVisibleOnlyWithinItsOperation) {
  for (int run = 0; run < 2; ++run) {
    ASSERT_OK_AND_ASSIGN(const SqlOperation operation, TraceSql(R"(-- parameters
SELECT id AS keys FROM b WHERE id <= 2;
-- request
BEGIN;
DELETE FROM a WHERE id IN (:keys) RETURNING id;
-- request
COMMIT;
-- verify
SELECT min(id) FROM a;)"));
    EXPECT_FALSE(operation.requests[0].closes_stream);
    EXPECT_EQ(operation.requests[0].queries[1].expected_rows, (std::vector{Row{1}, Row{2}}));
    EXPECT_EQ(operation.verification_requests[0].queries[0].expected_rows[0], Row{3});
  }
}

TEST_F(ColdSqlTest, RejectsMalformedOperations) {
  for (const char* sql : {"", "SELECT 1", "BEGIN;", "DELETE FROM a;",
                          "-- parameters\nSELECT NULL AS key;\n-- request\nSELECT :key;"}) {
    EXPECT_TRUE(TraceSql(sql).HasError(ErrorCode::kInvalidArgument)) << sql;
  }
}

TEST_F(ColdSqlTest, CheckerComparesNullsAndFloatsExactly) {
  const std::string response = R"({"results":[{"type":"ok","response":{"result":{"rows":[
      [{"type":"null"},{"type":"float","value":2}]]}}}]})";
  const auto check_row = [&](const Row& row) {
    return CheckPipelineResponse(response, std::vector{Query{.expected_rows = {row}}});
  };
  EXPECT_OK(check_row({std::monostate(), 2.0}));
  for (const Row& row : {Row{"NULL", 2.0}, Row{std::monostate(), 2},
                         Row{std::monostate(), std::nextafter(2.0, 3.0)}})
    EXPECT_TRUE(check_row(row).HasError(ErrorCode::kCorrupt));
}

TEST_F(ColdSqlTest, HeldOutApplicationsAreSelectedOnlyOnRequest) {
  SuiteOptions options;
  options.application_directory = directory_.GetPath();
  for (const char* name : {"/held", "/tuned"})
    std::filesystem::copy(APPLICATION_DIRECTORY "/wiki", options.application_directory + name);
  std::ofstream(options.application_directory + "/held/HELD_OUT").flush();
  for (const bool use_held_out : {false, true}) {
    options.use_held_out = use_held_out;
    ASSERT_OK_AND_ASSIGN(const auto applications, SelectApplications(options));
    ASSERT_EQ(applications.size(), 1);
    EXPECT_EQ(applications[0].name, use_held_out ? "held" : "tuned");
  }
}

TEST_F(ColdSqlTest, EveryApplicationRunsOnLocalSqlite) {
  for (const auto& directory : std::filesystem::directory_iterator(APPLICATION_DIRECTORY)) {
    ASSERT_OK_AND_ASSIGN(const Application application, LoadApplication(directory));
    ASSERT_OK_AND_ASSIGN(const ReferenceDatabase reference, CreateReference(application));
    for (const OperationTemplate& definition : application.operations)
      EXPECT_OK(reference.BuildOperation(definition, /*seed=*/1));
    ASSERT_OK_AND_ASSIGN(
        const SqlOperation check,
        reference.BuildOperation({.requests = {{"PRAGMA foreign_key_check"}}}, /*seed=*/1));
    EXPECT_TRUE(check.requests[0].queries[0].expected_rows.empty()) << application.name;
  }
}

TEST_F(ColdSqlTest, GeneratedStatementsRunOnLocalSqlite) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    ASSERT_OK_AND_ASSIGN(const ReferenceDatabase reference,
                         CreateReference(GenerateApplication(seed)));
    std::mt19937_64 random(seed);
    for (uint64_t kind = 0; kind < 40; ++kind) {
      StatementChoices choices;
      std::ranges::generate(choices, std::ref(random));
      choices[0] = kind;
      ASSERT_OK_AND_ASSIGN(const auto definitions,
                           ParseOperations("test", GenerateOperationSql("test", choices), false));
      EXPECT_OK(reference.BuildOperation(definitions[0], seed));
    }
  }
}

}  // namespace
}  // namespace wakedb::bench
