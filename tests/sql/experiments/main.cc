// Counts the serial store rounds and the GETs of each benchmark operation in virtual time.

#include <CLI/CLI.hpp>
#include <ctime>
#include <random>

#include "tests/sql/experiments/operations.h"

namespace wakedb {
namespace {

constexpr int kKeyCount = 50;
constexpr const char* kOperationNames[] = {"index lookup", "key lookup", "list",  "join",
                                           "range",        "page load",  "insert"};

// Reports latencies as multiples of `time_unit`.
void MeasureOperation(TestDatabase& database, const bench::Dataset& dataset,
                      bench::OperationKind kind, bool runahead, Duration time_unit) {
  int64_t total_latency = 0;
  int64_t max_latency = 0;
  size_t get_count = 0;
  std::clock_t cpu_time = 0;
  const double initial_pass_count = GetPassCount();
  for (uint64_t key = 1; key <= kKeyCount; ++key) {
    database.DropCache();
    TestSession session(database, {.read_statement_timeout = 1h, .runahead = runahead});
    const bench::Operation operation = dataset.BuildOperation(kind, key);
    database.get_count = 0;
    const TimePoint start_time = GetTime();
    cpu_time -= std::clock();
    RunOperation(session, operation);
    cpu_time += std::clock();
    const int64_t latency = (GetTime() - start_time) / time_unit;
    total_latency += latency;
    max_latency = std::max(max_latency, latency);
    get_count += database.get_count;
  }
  fmt::print(" {:.1f} / {} / {:.1f} / {:.1f} / {:.1f} |", 1.0 * total_latency / kKeyCount,
             max_latency, 1.0 * get_count / kKeyCount,
             (GetPassCount() - initial_pass_count) / kKeyCount,
             1e3 * cpu_time / CLOCKS_PER_SEC / kKeyCount);
}

void MeasureDataset(const char* path, bool has_tree_pack) {
  const std::unique_ptr<TestDatabase> owner = ImportFile(path);
  TestDatabase& database = *owner;
  const auto dataset = LoadDataset(database);
  if (has_tree_pack) database.StoreWakePacks();
  fmt::print(
      "Cells are mean latency / maximum latency / GETs / passes / CPU ms.\n\n"
      "| Operation | Off, rounds | On, rounds | On, ms with random latencies "
      "|\n|---|---|---|---|\n");
  for (size_t index = 0; index < std::size(kOperationNames); ++index) {
    const auto kind = static_cast<bench::OperationKind>(index);
    fmt::print("| {} |", kOperationNames[index]);
    database.draw_read_latency = [] { return TestDatabase::kReadLatency; };
    for (const bool runahead : {false, true}) {
      MeasureOperation(database, *dataset, kind, runahead, TestDatabase::kReadLatency);
    }
    // Approximates hedged GETs on the profile `standard`: p50 is 25 ms and p99 is 71 ms.
    database.draw_read_latency = [engine = std::mt19937()]() mutable {
      return std::chrono::duration_cast<Duration>(25ms *
                                                  std::lognormal_distribution(0.0, 0.45)(engine));
    };
    MeasureOperation(database, *dataset, kind, true, 1ms);
    fmt::print("\n");
    std::fflush(stdout);
  }
}

}  // namespace
}  // namespace wakedb

int main(int argument_count, char** arguments) {
  CLI::App parser("Measures the operations of a benchmark dataset with runahead off and on.");
  std::string path;
  bool has_tree_pack = true;
  parser.add_option("dataset_file", path)->required()->check(CLI::ExistingFile);
  parser.add_option("--tree-pack", has_tree_pack);
  CLI11_PARSE(parser, argument_count, arguments);
  wakedb::RunSimulation(
      1, [&](wakedb::Simulation&) { wakedb::MeasureDataset(path.c_str(), has_tree_pack); });
}
