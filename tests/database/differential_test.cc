#include "tests/database/test_cluster.h"
#include "tests/support/reference_database.h"
#include "tests/support/sql_generator.h"

namespace wakedb {
namespace {

Result<std::string> ExportFile(TestCluster& cluster) {
  std::string file;
  RETURN_IF_ERROR(cluster.CallAdministration(
      "us-0", &Administration::ExportDatabase, "db",
      [](uint64_t, const CommitToken&) { return Status(); },
      [&](std::string_view bytes) {
        file.append(bytes);
        return Status();
      },
      /*is_raw=*/false));
  return file;
}

Status RunAndCompare(TestCluster& cluster, ReferenceDatabase& reference, const Program& program) {
  TestCluster::Client client(cluster, fmt::format("us-{}", GenerateRandom() % 3), "db");
  std::vector<Program> requests = {program};
  if (GenerateRandom() % 2 == 0) {
    requests.clear();
    for (const Step& step : program.steps) requests.push_back({{step}});
  }
  std::vector<StepResult> actual;
  for (const Program& request : requests) {
    ASSIGN_OR_RETURN(const QueryResult result, client.SendRequest({request}));
    actual.insert(actual.end(), result.steps.begin(), result.steps.end());
  }
  return CompareResults(program, reference.ExecuteProgram(program), actual);
}

// Sleeps the database, or crashes its owner or every node.
void InterruptDatabase(TestCluster& cluster) {
  const uint64_t choice = GenerateRandom() % 4;
  if (choice < 2) {
    EXPECT_OK(cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db",
                                         choice == 0 ? CacheDrop::kAll : CacheDrop::kNone));
    return;
  }
  std::vector<std::string> node_ids = {"us-0", "us-1", "us-2"};
  if (choice == 2) node_ids = {cluster.InspectDatabase("us-0").owner_node_id.value_or("us-0")};
  for (const std::string& node_id : node_ids) cluster.GetProcess(node_id).Kill();
  for (const std::string& node_id : node_ids) cluster.StartNode(node_id);
}

class ClusterDifferentialTest : public testing::TestWithParam<int> {};

TEST_P(ClusterDifferentialTest, MatchesPlainSqliteAcrossSleepsAndCrashes) {
  // Small limits make flushes, bulk commits, compactions and evictions frequent.
  TestClusterOptions options;
  options.database.flush_tail_bytes = 256 * kKiB;
  options.database.storage.memory_cache_bytes = 4 * kMiB;
  options.database.storage.max_write_set_memory_bytes = 256 * kKiB;
  options.database.storage.base_layer_bytes = 256 * kKiB;
  const auto run_workload = [](TestCluster& cluster) {
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::CreateDatabase, "db",
                                         DatabaseSettings{}));
    ReferenceDatabase reference;
    SqlGenerator generator(GetParam());
    ASSERT_OK(RunAndCompare(cluster, reference, SqlGenerator::MakeSchemaProgram()));
    for (int index = 0; index < 600; ++index) {
      ASSERT_OK(RunAndCompare(cluster, reference, generator.GenerateTransaction()))
          << "program " << index;
      if (GenerateRandom() % 20 == 0) InterruptDatabase(cluster);
    }
    const Program dump = reference.MakeDumpProgram();
    ASSERT_OK(RunAndCompare(cluster, reference, dump));
    ASSERT_OK_AND_ASSIGN(const std::string file, ExportFile(cluster));
    EXPECT_OK(CompareResults(dump, reference.ExecuteProgram(dump),
                             ReferenceDatabase(file).ExecuteProgram(dump)));
    EXPECT_GT(cluster.InspectDatabase("us-0").epoch, 10);
  };
  RunWithCluster(options, run_workload, GetParam());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClusterDifferentialTest, testing::Range(1, 13));

}  // namespace
}  // namespace wakedb
