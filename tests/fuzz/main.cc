// Runs one mutation per seed, each in its own process: abandoned fibers leak, and a seed may crash.

#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "base/result.h"
#include "tests/fuzz/mutator.h"
#include "tests/fuzz/targets.h"

namespace wakedb {
namespace {

// The product answered the mutation with an error.
constexpr int kRejectedExitCode = 10;

// Returns the exit code.
int RunInputInChild(const FuzzTarget& target, std::string_view input, rlim_t cpu_seconds) {
  const pid_t process_id = fork();
  WAKEDB_CHECK(process_id >= 0);
  if (process_id == 0) {
    const rlimit limit = {cpu_seconds, RLIM_INFINITY};
    setrlimit(RLIMIT_CPU, &limit);
    signal(SIGXCPU, [](int) { std::abort(); });  // Prints the stack of an endless loop.
    _exit(RunInput(target, input) ? EXIT_SUCCESS : kRejectedExitCode);
  }
  int status = 0;
  WAKEDB_CHECK(waitpid(process_id, &status, 0) == process_id);
  return WIFEXITED(status) ? WEXITSTATUS(status) : EXIT_FAILURE;
}

int RunSeeds(const FuzzTarget& target, uint64_t first_seed, uint64_t seed_count,
             rlim_t cpu_seconds) {
  const auto groups = RecordSeedInputs(target);
  size_t failure_count = 0;
  size_t rejected_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    std::mt19937_64 random(seed);
    const auto& [group, inputs] = *std::next(groups.begin(), seed % groups.size());
    std::string input = inputs[random() % inputs.size()];
    MutateInput(input, random);
    const int exit_code = RunInputInChild(target, input, cpu_seconds);
    if (exit_code == kRejectedExitCode) ++rejected_count;
    if (exit_code == kRejectedExitCode || exit_code == EXIT_SUCCESS) continue;
    ++failure_count;
    fmt::print(stderr, "seed {} failed: it mutates a payload of {}\n", seed, group);
  }
  fmt::print("ran {} seeds on {} formats; {} rejected; {} failed\n", seed_count, groups.size(),
             rejected_count, failure_count);
  return failure_count == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace wakedb

int main(int argc, char** argv) {
  const auto& targets = wakedb::GetFuzzTargets();
  std::string target_name;
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  rlim_t cpu_seconds = 60;
  CLI::App app("Runs seeded mutations of a fuzz target's payloads");
  app.option_defaults()->always_capture_default();
  app.add_option("target", target_name)->required()->check(CLI::IsMember(targets));
  app.add_option("--first-seed", first_seed, "First seed of the range");
  app.add_option("--seed-count", seed_count, "Number of seeds");
  app.add_option("--cpu-seconds", cpu_seconds, "CPU time after which a seed fails");
  CLI11_PARSE(app, argc, argv);
  return wakedb::RunSeeds(targets.at(target_name), first_seed, seed_count, cpu_seconds);
}
