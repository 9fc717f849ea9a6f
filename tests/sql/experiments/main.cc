// Counts the serial store rounds and the GETs of each benchmark operation in virtual time.

#include <CLI/CLI.hpp>
#include <boost/interprocess/file_mapping.hpp>
#include <boost/interprocess/mapped_region.hpp>
#include <ctime>

#include "base/metrics.h"
#include "tests/sql/experiments/operations.h"

namespace wakedb {
namespace {

constexpr int kKeyCount = 30;
constexpr const char* kOperationNames[] = {"index lookup", "key lookup", "list",  "join",
                                           "range",        "page load",  "insert"};

double GetPassCount() {
  return RegisterCounter("wakedb_runahead_passes_total", "Speculative executions of a program")
      .Value();
}

void MeasureOperation(TestDatabase& database, const bench::Dataset& dataset,
                      bench::OperationKind kind, bool runahead) {
  int64_t round_count = 0;
  int64_t max_round_count = 0;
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
    const int64_t rounds = (GetTime() - start_time) / TestDatabase::kReadLatency;
    round_count += rounds;
    max_round_count = std::max(max_round_count, rounds);
    get_count += database.get_count;
  }
  fmt::print(" {:.1f} / {} / {:.1f} / {:.1f} / {:.1f} |", 1.0 * round_count / kKeyCount,
             max_round_count, 1.0 * get_count / kKeyCount,
             (GetPassCount() - initial_pass_count) / kKeyCount,
             1e3 * cpu_time / CLOCKS_PER_SEC / kKeyCount);
}

void MeasureDataset(const char* path, bool has_tree_pack) {
  namespace interprocess = boost::interprocess;
  const interprocess::mapped_region file(interprocess::file_mapping(path, interprocess::read_only),
                                         interprocess::read_only);
  TestDatabase database(
      std::string_view(static_cast<const char*>(file.get_address()), file.get_size()));
  const auto dataset = LoadDataset(database);
  if (has_tree_pack) database.StoreWakePacks();
  fmt::print(
      "Cells are mean rounds / maximum rounds / GETs / passes / CPU ms.\n\n"
      "| Operation | Off | On |\n|---|---|---|\n");
  for (size_t index = 0; index < std::size(kOperationNames); ++index) {
    fmt::print("| {} |", kOperationNames[index]);
    for (const bool runahead : {false, true}) {
      MeasureOperation(database, *dataset, static_cast<bench::OperationKind>(index), runahead);
    }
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
