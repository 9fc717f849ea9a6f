// Counts the serial store rounds of an application's operations in virtual time.

#include <CLI/CLI.hpp>
#include <ctime>
#include <regex>

#include "bench/cold/reference_database.h"
#include "tests/sql/experiments/operations.h"

namespace wakedb {
namespace {

// Long enough that the virtual time of computation does not count as rounds.
constexpr Duration kRoundTime = 1s;

void MeasureOperation(TestDatabase& database, const bench::SqlOperation& operation) {
  database.DropCache();
  database.draw_read_latency = [] { return kRoundTime; };
  database.get_count = 0;
  const double initial_pass_count = GetPassCount();
  const TimePoint start_time = GetTime();
  const std::clock_t start_cpu_time = std::clock();
  {
    TestSession session(database, {.read_statement_timeout = 1h, .write_statement_timeout = 1h});
    session.RunScript("BEGIN");
    static const std::regex control_pattern("^(BEGIN|COMMIT)");
    for (const bench::SqlRequest& request : operation.requests) {
      Program program;
      for (const bench::Query& query : request.queries) {
        if (!std::regex_search(query.sql, control_pattern))
          program.steps.push_back(MakeStep(query));
      }
      session.RunProgram(program);
    }
  }
  fmt::print("| {} | {} | {} | {} | {} | {:.0f} | {:.0f} | {:.2f} |\n", operation.name,
             (GetTime() - start_time) / kRoundTime,
             operation.dependent_round_count - 1 - !operation.verification_requests.empty(),
             database.get_count, GetPassCount() - initial_pass_count,
             1e3 * (std::clock() - start_cpu_time) / CLOCKS_PER_SEC,
             1e3 * ToSeconds(operation.local_time), operation.needed_bytes / 1e6);
  std::fflush(stdout);
  SleepFor(2 * kRoundTime);
  database.draw_read_latency = [] { return TestDatabase::kReadLatency; };
}

}  // namespace
}  // namespace wakedb

int main(int argument_count, char** arguments) {
  using namespace wakedb;
  CLI::App parser("Runs each operation of a cold-sql application without its commit.");
  std::string directory;
  std::string path;
  std::string filter;
  parser.add_option("application_directory", directory)->required()->check(CLI::ExistingDirectory);
  parser.add_option("dataset_file", path)->required()->check(CLI::ExistingFile);
  parser.add_option("--filter", filter);
  CLI11_PARSE(parser, argument_count, arguments);
  const bench::Application application = bench::LoadApplication(directory).value();
  const auto reference = bench::ReferenceDatabase::LoadFile(path).value();
  RunSimulation(1, [&](Simulation&) {
    const std::unique_ptr<TestDatabase> database = ImportFile(path);
    database->StoreWakePacks();
    fmt::print(
        "| Operation | Rounds | Minimum | GETs | Passes | CPU ms | Local ms | Needed MB |\n");
    for (const bench::OperationTemplate& definition : application.operations) {
      if (std::regex_search(definition.name, std::regex(filter)))
        MeasureOperation(*database, reference.BuildOperation(definition, 1).value());
    }
  });
}
