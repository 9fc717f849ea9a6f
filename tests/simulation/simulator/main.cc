// Runs a range of seeds, each in its own process: abandoned fibers leak, and a seed may crash.

#include <fmt/ranges.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "tests/simulation/simulator/simulator.h"

namespace wakedb {
namespace {

// Ends a seed that loops without advancing simulated time.
constexpr rlimit kCpuSecondsPerSeed = {300, 300};

struct RunnerOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  uint64_t seed_step = 1;
  size_t job_count = 1;
  size_t max_failure_count = 20;
  bool prints_summaries = false;
  bool prints_log = false;
};

[[noreturn]] void RunSeedAndExit(uint64_t seed, const RunnerOptions& options) {
  setrlimit(RLIMIT_CPU, &kCpuSecondsPerSeed);
  const SeedOutcome outcome = SimulateSeed(seed, options.prints_log);
  if (options.prints_summaries) {
    fmt::print("seed {} trace={:016x} events={}\n", seed, outcome.trace_hash, outcome.event_counts);
  }
  if (!outcome.violations.empty())
    fmt::print("seed {} failed: {}\n", seed, outcome.violations.front());
  std::fflush(stdout);
  _exit(outcome.violations.empty() ? EXIT_SUCCESS : EXIT_FAILURE);
}

int RunSeeds(const RunnerOptions& options) {
  std::map<pid_t, uint64_t> running_seeds;
  std::set<uint64_t> failed_seeds;
  uint64_t started_count = 0;
  while (true) {
    while (running_seeds.size() < options.job_count && started_count < options.seed_count &&
           failed_seeds.size() < options.max_failure_count) {
      const uint64_t seed = options.first_seed + options.seed_step * started_count++;
      const pid_t process_id = fork();
      WAKEDB_CHECK(process_id >= 0);
      if (process_id == 0) RunSeedAndExit(seed, options);
      running_seeds[process_id] = seed;
    }
    if (running_seeds.empty()) break;
    int status = 0;
    const auto finished = running_seeds.extract(wait(&status));
    if (finished.empty() || status == 0) continue;
    failed_seeds.insert(finished.mapped());
    if (WIFSIGNALED(status))
      fmt::print(stderr, "seed {} failed: signal {}\n", finished.mapped(), WTERMSIG(status));
  }
  fmt::print("ran {} seeds; {} failed: {}\n", started_count, failed_seeds.size(), failed_seeds);
  return failed_seeds.empty() ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace wakedb

int main(int argc, char** argv) {
  wakedb::RunnerOptions options;
  CLI::App app("Runs the deterministic cluster simulation");
  app.option_defaults()->always_capture_default();
  app.add_option("--first-seed", options.first_seed, "First seed of the range");
  app.add_option("--seed-count", options.seed_count, "Number of seeds");
  app.add_option("--seed-step", options.seed_step, "Difference between consecutive seeds");
  app.add_option("--jobs", options.job_count, "Concurrent processes")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber);
  app.add_flag("--print-summaries", options.prints_summaries,
               "Print each seed's trace hash and event counts");
  app.add_flag("--print-log", options.prints_log, "Print faults, responses and the nodes' log");
  CLI11_PARSE(app, argc, argv);
  return wakedb::RunSeeds(options);
}
