#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <fstream>
#include <random>
#include <thread>

#include "bench/dataset/generator.h"
#include "bench/scenarios/scenarios.h"
#include "runtime/real/real_runtime.h"
#include "store/profile.h"

namespace wakedb::bench {
namespace {

constexpr std::pair<const char*, Scenario (*)(CLI::App&)> kScenarios[] = {
    {"wake-storm", ConfigureWakeStorm}, {"reads", ConfigureReads},
    {"roofline", ConfigureRoofline},    {"interfaces", ConfigureInterfaces},
    {"commits", ConfigureCommits},      {"replicas", ConfigureReplicas},
    {"failover", ConfigureFailover},
};

struct RunOptions {
  ClusterOptions cluster;
  std::string dataset_file;
  std::string source;
  std::string profile = "standard";
  uint64_t seed = std::random_device()();
  size_t thread_count = 4;
  std::string json_file;
};

Status MeasureScenario(const RunOptions& options, const Scenario& scenario, Cluster& cluster) {
  const std::string source = options.source.empty()
                                 ? std::filesystem::path(options.dataset_file).stem().string()
                                 : options.source;
  if (source.empty()) return MakeError(ErrorCode::kInvalidArgument, "pass --dataset or --source");
  RETURN_IF_ERROR(ValidateName("source database", source));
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
  std::cout << report.FormatTables() << std::flush;
  if (!options.json_file.empty() &&
      !(std::ofstream(options.json_file) << report.sections.dump(2) << '\n'
                                         << std::flush)) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot write --json file {}", options.json_file);
  }
  if (!report.violations.empty()) {
    return MakeError(ErrorCode::kInternal, "{}", fmt::join(report.violations, "; "));
  }
  for (const Fleet& fleet : context.fleets) RETURN_IF_ERROR(fleet.DeleteDatabases());
  return {};
}

Status RunScenario(const RunOptions& options, const Scenario& scenario) {
  spdlog::info("starting seed={}", options.seed);
  Status status;
  RunOnRealRuntime({.worker_count = options.thread_count}, [&] {
    auto cluster = Cluster::ConnectToNodes(options.cluster);
    status =
        cluster ? MeasureScenario(options, scenario, **cluster) : std::unexpected(cluster.error());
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

void AddScenarioOptions(CLI::App& command, Scenario scenario) {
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
  rlimit file_limit{};
  getrlimit(RLIMIT_NOFILE, &file_limit);
  file_limit.rlim_cur = file_limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &file_limit);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("bench"));

  CLI::App app("Open-loop load generator for wakedb that checks every answer.", "wakedb-bench");
  app.require_subcommand(1);
  app.option_defaults()->take_last()->always_capture_default();
  AddGenerateOptions(*app.add_subcommand("generate", "Write a dataset as a SQLite file"));
  for (const auto& [name, configure] : kScenarios) {
    CLI::App& command = *app.add_subcommand(name);
    AddScenarioOptions(command, configure(command));
  }
  CLI11_PARSE(app, argc, argv);
}
