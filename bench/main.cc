#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <ranges>
#include <thread>

#include "bench/dataset/generator.h"
#include "bench/scenarios/scenarios.h"
#include "runtime/real/descriptor_limits.h"
#include "runtime/real/real_runtime.h"
#include "store/profile.h"

namespace wakedb::bench {
namespace {

constexpr std::pair<const char*, Scenario (*)(CLI::App&)> kScenarios[] = {
    {"wake-storm", ConfigureWakeStorm},
    {"reads", ConfigureReads},
    {"roofline", ConfigureRoofline},
    {"interfaces", ConfigureInterfaces},
    {"commits", ConfigureCommits},
    {"replicas", ConfigureReplicas},
    {"failover", ConfigureFailover},
    {"noisy-neighbor", ConfigureNoisyNeighbor},
    {"idle-memory", ConfigureIdleMemory},
    {"skew", ConfigureSkew},
    {"misses", ConfigureMisses},
    {"regions", ConfigureRegions},
    {"overload", ConfigureOverload},
    {"returning-fleet", ConfigureReturningFleet},
    {"transactions", ConfigureTransactions},
};

constexpr std::pair<const char*, ClusterCommand (*)(CLI::App&)> kClusterCommands[] = {
    {"cold-sql", ConfigureColdSql},       {"cold-writes", ConfigureColdWrites},
    {"cold-search", ConfigureColdSearch}, {"cold-storm", ConfigureColdStorm},
    {"cold-deploy", ConfigureColdDeploy}, {"peak", ConfigurePeak},
};

// Adds what each node of the first region has done against overload since its start.
void ReportNodes(Cluster& cluster, Report& report) {
  constexpr std::pair<const char*, const char*> kCounters[] = {
      {"refusals", "wakedb_refusals_total"},
      {"early_sleeps", "wakedb_early_sleeps_total"},
      {"isolated_requests", "wakedb_isolated_programs_total"},
      {"fenced_streams", "wakedb_log_fenced_streams_total"}};
  for (const NodeProcess& process :
       cluster.GetProcesses() | std::views::take(cluster.GetNodeCount())) {
    if (!process.CheckReadiness()) continue;
    Json& row = report.sections["node_totals"][process.endpoint.GetUrl()];
    row["peak_rss_mib"] = process.ReadPeakResidentBytes() / kMiB;
    for (const auto& [column, metric] : kCounters)
      row[column] = process.FetchMetric(metric).value_or(NAN);
  }
}

Status MeasureScenario(const Scenario& scenario, const RunOptions& options, Cluster& cluster) {
  ASSIGN_OR_RETURN(const std::string source, options.GetSourceName());
  RETURN_IF_ERROR(StoreProfile::CreateFromName(options.profile));
  RETURN_IF_ERROR(cluster.SetStoreProfile("local"));
  ASSIGN_OR_RETURN(const auto dataset, PrepareSource(cluster, source, options.dataset_file));
  ASSIGN_OR_RETURN(const double source_bytes, cluster.FetchStatusField(source, "size_bytes"));

  Report report;
  ScenarioContext context{cluster, *dataset, report, source, options.profile, options.seed};
  report.sections["run"] = {{"source", source},
                            {"source_bytes", source_bytes},
                            {"nodes", cluster.GetNodeCount()},
                            {"profile", options.profile},
                            {"seed", options.seed}};
  RETURN_IF_ERROR(scenario(context));
  ReportNodes(cluster, report);
  RETURN_IF_ERROR(report.WriteOutput(options.json_file));
  for (const Fleet& fleet : context.fleets) RETURN_IF_ERROR(fleet.DeleteDatabases());
  return {};
}

// Otherwise its CPU time would count as that of the scenario.
void WaitForPreallocation(Cluster& cluster) {
  for (const NodeProcess& process : cluster.GetProcesses()) {
    while (process.FetchMetric("wakedb_memory_preallocation_pending_bytes").value_or(0) > 0)
      SleepFor(200ms);
  }
}

Status RunScenario(const RunOptions& options, const ClusterCommand& scenario) {
  spdlog::info("starting seed={}", options.seed);
  Status status;
  RunOnRealRuntime({.worker_count = options.thread_count}, [&] {
    auto cluster = Cluster::ConnectToNodes(options.cluster);
    if (cluster) WaitForPreallocation(**cluster);
    status = cluster ? scenario(options, **cluster) : std::unexpected(cluster.error());
  });
  return status;
}

void SetAction(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    if (const Status status = action(); !status) {
      fmt::print(stderr, "wakedb-bench: {}\n", status.error().message);
      throw CLI::RuntimeError(EXIT_FAILURE);
    }
  });
}

void AddScenarioOptions(CLI::App& command, ClusterCommand scenario) {
  auto options = std::make_shared<RunOptions>();
  CLI::Option* cluster_file =
      command
          .add_option("--cluster", options->cluster.cluster_file, "cluster.json of `wakedb dev`")
          ->check(CLI::ExistingFile);
  command
      .add_option("--node", options->cluster.node_urls, "URL of each node of the primary region")
      ->take_all()
      ->excludes(cluster_file);
  command.add_option("--store", options->cluster.store_urls, "URL of each `wakedb store`")
      ->take_all()
      ->excludes(cluster_file);
  command.add_option("--token", options->cluster.bearer_token, "Token for administration and SQL")
      ->envname("WAKEDB_TOKEN");
  command.add_option("--dataset", options->dataset_file, "File to import unless the source exists")
      ->check(CLI::ExistingFile);
  command.add_option("--source", options->source,
                     "Database to fork; by default the dataset's file name without its extension");
  command.add_option("--profile", options->profile, "Store profile during measurements");
  command.add_option("--seed", options->seed, "Seed of keys and arrivals")->default_str("random");
  command.add_option("--threads", options->thread_count, "Threads of the load generator")
      ->check(CLI::Range(1, 256));
  command.add_option("--json", options->json_file, "Also write the report to this file as JSON");
  SetAction(command,
            [options, scenario = std::move(scenario)] { return RunScenario(*options, scenario); });
}

void AddGenerateOptions(CLI::App& command) {
  auto options = std::make_shared<GeneratorOptions>();
  const CLI::Option* path = command.add_option("file", "Output path")->required();
  command.add_option("--schema", options->schema)->check(CLI::IsMember(ListSchemaNames()));
  command.add_option("--size", options->size_bytes, "Approximate file size, such as 50MB or 2GB")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""));
  command.add_option("--page-size", options->page_size)
      ->check(CLI::IsMember({512, 1024, 2048, 4096, 8192, 16384, 32768, 65536}));
  command.add_option("--seed", options->seed, "Seed of the rows");
  SetAction(command, [options, path]() -> Status {
    RETURN_IF_ERROR(GenerateDatasetFile(*options, path->as<std::string>()));
    return {};
  });
}

}  // namespace
}  // namespace wakedb::bench

int main(int argc, char** argv) {
  using namespace wakedb::bench;
  // Each request in flight has its own connection.
  wakedb::ReserveDescriptors();
  spdlog::set_default_logger(spdlog::stderr_logger_mt("bench"));

  CLI::App app("Open-loop load generator for wakedb that checks every answer.", "wakedb-bench");
  app.require_subcommand(1);
  app.option_defaults()->take_last()->always_capture_default();
  AddGenerateOptions(*app.add_subcommand("generate", "Write a dataset as a SQLite file"));
  for (const auto& [name, configure] : kScenarios) {
    CLI::App& command = *app.add_subcommand(name);
    AddScenarioOptions(command, std::bind_front(MeasureScenario, configure(command)));
  }
  CLI::App& warm_sql_command = *app.add_subcommand("warm-sql");
  AddScenarioOptions(warm_sql_command, ConfigureWarmSql(warm_sql_command));
  warm_sql_command.get_option("--profile")->default_val("local");
  for (const auto& [name, configure] : kClusterCommands) {
    CLI::App& command = *app.add_subcommand(name);
    AddScenarioOptions(command, configure(command));
  }
  CLI::App& merge_command = *app.add_subcommand("peak-merge");
  SetAction(merge_command, ConfigurePeakMerge(merge_command));
  CLI11_PARSE(app, argc, argv);
}
