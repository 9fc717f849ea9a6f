// M1: the memory of an awake, idle database outside the page cache.

#include "bench/core/arrivals.h"
#include "bench/dataset/random.h"
#include "bench/scenarios/scenarios.h"
#include "bench/scenarios/wake_plan.h"
#include "runtime/runtime.h"

namespace wakedb::bench {
namespace {

struct IdleMemoryOptions {
  size_t database_count = 2000;
  double idle_seconds = 6;
};

// Returns the sum over the nodes.
Result<double> FetchTotal(Cluster& cluster, std::string_view metric) {
  double total = 0;
  for (const NodeProcess& process : cluster.GetProcesses()) {
    ASSIGN_OR_RETURN(const double value, process.FetchMetric(metric));
    total += value;
  }
  return total;
}

// The first half of the databases makes the nodes allocate their buffers, stacks and sockets, and
// the growth during the second half is attributed to the databases.
Status RunIdleMemory(const IdleMemoryOptions& options, ScenarioContext& context) {
  Cluster& cluster = context.cluster;
  if (cluster.GetProcesses().empty())
    return MakeError(ErrorCode::kInvalidArgument, "idle-memory needs --cluster");
  const size_t half_count = options.database_count / 2;
  ASSIGN_OR_RETURN(const Fleet* fleet, context.CreateFleet(context.source, 2 * half_count));
  double growth_bytes = 0;
  for (const size_t first_index : {size_t{0}, half_count}) {
    RETURN_IF_ERROR(RunOnAllWorkers(half_count, [&](size_t offset) -> Status {
      const size_t index = first_index + offset;
      for (const Operation& operation :
           BuildPreviousPeriod(context.dataset, HashNumber(context.seed, index))) {
        RETURN_IF_ERROR(
            cluster.ExecuteOperation(index, fleet->GetName(index), operation, GetTime()).status);
      }
      return {};
    }));
    SleepFor(std::chrono::duration_cast<Duration>(1s * options.idle_seconds));
    ASSIGN_OR_RETURN(const double awake_count, FetchTotal(cluster, "wakedb_primaries"));
    ASSIGN_OR_RETURN(const double resident_bytes,
                     FetchTotal(cluster, "process_resident_memory_bytes"));
    ASSIGN_OR_RETURN(const double cache_bytes, FetchTotal(cluster, "wakedb_memory_cache_bytes"));
    if (awake_count < first_index + half_count)
      context.report.violations.emplace_back("some databases slept before the measurement");
    context.report.sections["memory"][first_index == 0 ? "first_half" : "all"] = {
        {"awake", awake_count},
        {"rss_mib", resident_bytes / kMiB},
        {"cache_mib", cache_bytes / kMiB}};
    growth_bytes = resident_bytes - cache_bytes - growth_bytes;
  }
  context.report.sections["headline"] = {{"kib_per_database", growth_bytes / half_count / kKiB}};
  return {};
}

}  // namespace

Scenario ConfigureIdleMemory(CLI::App& command) {
  auto options = std::make_shared<IdleMemoryOptions>();
  command.description("Memory of an awake, idle database outside the cache");
  AddNumberOption(command, "--databases", options->database_count, 2, "Number of databases");
  AddNumberOption(command, "--idle-seconds", options->idle_seconds, 0,
                  "Time between the last request and the measurement");
  return [options](ScenarioContext& context) { return RunIdleMemory(*options, context); };
}

}  // namespace wakedb::bench
