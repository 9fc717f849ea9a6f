// Counts the serial store rounds of an application's operations in virtual time.

#include <CLI/CLI.hpp>
#include <ctime>
#include <random>
#include <regex>

#include "bench/cold/reference_database.h"
#include "tests/sql/experiments/operations.h"

namespace wakedb {
namespace {

// Long enough that the virtual time of computation does not count as rounds.
constexpr Duration kRoundTime = 1s;

// Close to a hedged GET of the `s3` profile.
Duration DrawHedgedLatency() {
  std::mt19937_64 generator(GenerateRandom());
  return std::chrono::round<Duration>(std::lognormal_distribution(0.0, 0.5)(generator) * 25ms);
}

void RunRequests(TestDatabase& database, const bench::SqlOperation& operation) {
  TestSession session(database, {.read_statement_timeout = 1h, .write_statement_timeout = 1h});
  session.RunScript("BEGIN");
  static const std::regex control_pattern("^(BEGIN|COMMIT)");
  for (const bench::SqlRequest& request : operation.requests) {
    Program program;
    for (const bench::Query& query : request.queries) {
      if (!std::regex_search(query.sql, control_pattern)) program.steps.push_back(MakeStep(query));
    }
    session.RunProgram(program);
  }
}

// With a `sample_count` above 1 it prints means, and milliseconds in place of rounds.
void MeasureOperation(TestDatabase& database, const bench::SqlOperation& operation,
                      int sample_count) {
  const double initial_pass_count = GetPassCount();
  Duration duration{};
  double get_count = 0;
  double cpu_ms = 0;
  for (int index = 0; index < sample_count; ++index) {
    database.DropCache();
    database.draw_read_latency = [=] {
      return sample_count > 1 ? DrawHedgedLatency() : kRoundTime;
    };
    database.get_count = 0;
    const TimePoint start_time = GetTime();
    const std::clock_t start_cpu_time = std::clock();
    RunRequests(database, operation);
    cpu_ms += 1e3 * (std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
    duration += GetTime() - start_time;
    get_count += database.get_count;
    SleepFor(2 * kRoundTime);
    database.draw_read_latency = [] { return TestDatabase::kReadLatency; };
  }
  fmt::print("| {} | {} | {} | {:.0f} | {:.1f} | {:.1f} | {:.0f} | {:.2f} |\n", operation.name,
             duration / (sample_count > 1 ? sample_count * 1ms : kRoundTime),
             operation.dependent_round_count - 1 - !operation.verification_requests.empty(),
             get_count / sample_count, (GetPassCount() - initial_pass_count) / sample_count,
             cpu_ms / sample_count, 1e3 * ToSeconds(operation.local_time),
             operation.needed_bytes / 1e6);
  std::fflush(stdout);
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
  int sample_count = 1;
  parser.add_option("--samples", sample_count, "Above 1, runs with random latencies");
  CLI11_PARSE(parser, argument_count, arguments);
  const bench::Application application = bench::LoadApplication(directory).value();
  const auto reference = bench::ReferenceDatabase::LoadFile(path).value();
  RunSimulation(1, [&](Simulation&) {
    const std::unique_ptr<TestDatabase> database = ImportFile(path);
    database->StoreWakePacks();
    fmt::print("| Operation | {} | Minimum | GETs | Passes | CPU ms | Local ms | Needed MB |\n",
               sample_count > 1 ? "ms" : "Rounds");
    for (const bench::OperationTemplate& definition : application.operations) {
      if (std::regex_search(definition.name, std::regex(filter)))
        MeasureOperation(*database, reference.BuildOperation(definition, 1).value(), sample_count);
    }
  });
}
