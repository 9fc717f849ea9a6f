// The morning peak: wakes, reads and writes in all regions at once, from one or many generators.

#include <spdlog/spdlog.h>

#include <fstream>
#include <ranges>

#include "bench/core/arrivals.h"
#include "bench/peak/disk_setup.h"
#include "bench/peak/peak_load.h"
#include "bench/peak/peak_report.h"
#include "bench/scenarios/scenarios.h"
#include "runtime/sync.h"
#include "server/jwt.h"

namespace wakedb::bench {
namespace {

// A fork takes several round trips to the catalog's region.
constexpr size_t kForkConcurrency = 768;
// A node refuses an import that waits too long behind others.
constexpr size_t kImportsPerNode = 2;

struct PeakCommandOptions {
  PeakOptions load;
  ClientOptions client;
  PeakReportOptions report;
  // Multiplies the rates of `load`.
  double scale = 1;
  std::string private_key_file;
  // Files whose names without the extension name the sources. Only the step "import" reads them.
  std::vector<std::string> dataset_files;
  size_t import_count = 1;
  bool is_cached = false;
  std::vector<std::string> steps = {"import", "fork", "load"};
  int64_t start_unix_seconds = 0;
  std::string result_file;

  bool HasStep(std::string_view step) const { return std::ranges::count(steps, step) > 0; }
};

Status ValidateOptions(const PeakCommandOptions& options) {
  const PeakOptions& load = options.load;
  const auto require = [](bool condition, const char* message) -> Status {
    if (condition) return {};
    return MakeError(ErrorCode::kInvalidArgument, "{}", message);
  };
  RETURN_IF_ERROR(ValidateName("--prefix", load.database_prefix));
  RETURN_IF_ERROR(require(load.generator_index < load.generator_count,
                          "--generator-index must be below --generators"));
  RETURN_IF_ERROR(require(load.generator_count <= load.database_count,
                          "--databases must be at least --generators"));
  RETURN_IF_ERROR(require(std::ranges::max(load.freshness_weights) > 0,
                          "--freshness-mix needs a positive weight"));
  RETURN_IF_ERROR(
      require(load.generator_count == 1 || options.steps.size() == 1,
              "with several --generators, run one of --steps at a time on all of them"));
  RETURN_IF_ERROR(
      require(std::ranges::max(load.read_weights) > 0, "--read-mix needs a positive weight"));
  RETURN_IF_ERROR(require(!options.client.uses_websocket || load.reads_per_request == 1,
                          "--websocket needs --reads-per-request 1"));
  if (!options.HasStep("load")) return {};
  RETURN_IF_ERROR(require(std::fmod(load.seconds, load.window_seconds) == 0,
                          "--seconds must be a multiple of --window-seconds"));
  RETURN_IF_ERROR(require(
      load.wakes_per_minute / 60 * (load.ramp_seconds + load.seconds) <= load.database_count,
      "each database wakes at most once: raise --databases, or lower --wakes-per-minute or "
      "--seconds"));
  return require(
      load.generator_count == 1 || (options.start_unix_seconds > 0 && !options.result_file.empty()),
      "several --generators need --start-time and --result");
}

class PeakCommand {
 public:
  PeakCommand(const PeakCommandOptions& options, const RunOptions& run)
      : options_(options), load_(options.load), run_(run) {}

  Status RunSteps(Cluster& entry) {
    RETURN_IF_ERROR(ValidateOptions(options_));
    RETURN_IF_ERROR(ListSources());
    RETURN_IF_ERROR(ConnectToRegions(entry));
    if (options_.HasStep("import") || options_.HasStep("fork"))
      RETURN_IF_ERROR(entry.SetStoreProfile("local"));
    if (options_.HasStep("import")) RETURN_IF_ERROR(ImportSources());
    if (!options_.HasStep("fork") && !options_.HasStep("load")) return {};

    const size_t region = load_.generator_index % GetRegionCount();
    std::vector<std::shared_ptr<const Dataset>> datasets(sources_.size());
    for (size_t index = 0; index < sources_.size(); ++index) {
      ASSIGN_OR_RETURN(datasets[index],
                       ReadDataset(*cluster_.regions[region], source_names_[region][index]));
    }
    const PeakPlan plan(load_, std::move(datasets), GetRegionCount(), run_.seed);
    if (options_.HasStep("fork")) RETURN_IF_ERROR(ForkDatabases(plan));
    if (!options_.HasStep("load")) return {};

    RETURN_IF_ERROR(entry.SetStoreProfile(run_.profile));
    ASSIGN_OR_RETURN(const TimePoint start_time, GetStartTime());
    const auto save_result = [&](PeakResult& result) {
      result.configuration = DescribeConfiguration().dump();
      return options_.result_file.empty() ? Status() : result.WriteFile(options_.result_file);
    };
    ASSIGN_OR_RETURN(const PeakResult result,
                     RunPeakLoad(cluster_, plan, run_.seed, start_time, save_result));
    ASSIGN_OR_RETURN(const auto profile, StoreProfile::CreateFromName(run_.profile));
    const Histogram roofline = plan.SampleWakeRoofline(*profile);
    spdlog::info("wake_roofline p50_ms={:.0f} p99_ms={:.0f}", GetQuantileMs(roofline, 0.5),
                 GetQuantileMs(roofline, 0.99));
    if (load_.generator_count > 1) return {};
    ASSIGN_OR_RETURN(const Report report, BuildPeakReport(result, options_.report));
    return report.WriteOutput(run_.json_file);
  }

 private:
  struct Source {
    std::string name;
    std::string file;
  };

  size_t GetRegionCount() const { return cluster_.router->GetRegions().size(); }

  Status ListSources() {
    for (const std::string& file : options_.dataset_files) {
      ASSIGN_OR_RETURN(std::string name, RunOptions{.dataset_file = file}.GetSourceName());
      sources_.insert(sources_.end(), options_.import_count, {std::move(name), file});
    }
    if (!sources_.empty()) return {};
    ASSIGN_OR_RETURN(std::string name, run_.GetSourceName());
    sources_.assign(options_.import_count, {std::move(name), run_.dataset_file});
    return {};
  }

  Status ConnectToRegions(const Cluster& entry) {
    ClientOptions client = options_.client;
    if (!options_.private_key_file.empty()) {
      std::getline(std::ifstream(options_.private_key_file), client.private_key_pem, '\0');
      RETURN_IF_ERROR(SignJwt("{}", client.private_key_pem));
    }
    ASSIGN_OR_RETURN(
        cluster_.router,
        NodeRouter::DiscoverNodes(entry.GetNode(0), run_.cluster.bearer_token, std::move(client)));
    for (size_t region = 0; region < GetRegionCount(); ++region) {
      ClusterOptions options{.bearer_token = run_.cluster.bearer_token};
      for (const Endpoint& store : entry.GetStores()) options.store_urls.push_back(store.GetUrl());
      for (const RoutedNode& node : cluster_.router->GetNodes()) {
        if (node.region_index == region) options.node_urls.push_back(node.endpoint.GetUrl());
      }
      ASSIGN_OR_RETURN(cluster_.regions.emplace_back(), Cluster::ConnectToNodes(options));
      const DiskSetup& disks = disks_.emplace_back(*cluster_.router, region);
      std::vector<std::string>& names = source_names_.emplace_back();
      for (const Source& source : sources_) {
        names.push_back(disks.SelectSourceName(fmt::format("{}-{}-{}", source.name,
                                                           cluster_.router->GetRegions()[region],
                                                           names.size() % options_.import_count)));
      }
    }
    return {};
  }

  bool IsOwnRegion(size_t region) const {
    return region % load_.generator_count == load_.generator_index;
  }

  Status ImportSources() {
    RETURN_IF_ERROR(RunOnAllWorkers(GetRegionCount() * sources_.size(),
                                    std::bind_front(&PeakCommand::ImportSource, this),
                                    kImportsPerNode * cluster_.router->GetNodes().size()));
    return RunOnAllWorkers(GetRegionCount(), [&](size_t region) {
      return options_.is_cached && IsOwnRegion(region)
                 ? disks_[region].CopySources(source_names_[region])
                 : Status();
    });
  }

  // The forks inherit the source's record of its last working set.
  Status ImportSource(size_t index) {
    const size_t region = index / sources_.size();
    const size_t source_index = index % sources_.size();
    Cluster& cluster = *cluster_.regions[region];
    const std::string& name = source_names_[region][source_index];
    if (!IsOwnRegion(region) || cluster.FetchStatusField(name, "size_bytes")) return {};
    ASSIGN_OR_RETURN(const auto dataset, PrepareSource(cluster, name, sources_[source_index].file));
    for (const Operation& operation :
         PeakPlan(load_, {}, GetRegionCount(), GenerateRandom()).BuildSourcePeriod(*dataset))
      RETURN_IF_ERROR(cluster.ExecuteOperation(0, name, operation, GetTime()).status);
    return cluster.SleepDatabase(name);
  }

  Status ForkDatabases(const PeakPlan& plan) {
    spdlog::info("forking count={}", plan.GetOwnDatabaseCount());
    const auto fork_database = [&](size_t own_index) {
      const size_t index = plan.GetDatabaseIndex(own_index);
      const size_t region = plan.GetHomeRegion(index);
      const std::string name = plan.GetDatabaseName(index);
      const std::string& source = source_names_[region][plan.GetDatasetIndex(index)];
      const Status status = options_.is_cached
                                ? disks_[region].CreatePinnedFork(name, source)
                                : cluster_.regions[region]->ForkDatabase(name, source);
      return status.HasError(ErrorCode::kAlreadyExists) ? Status() : status;
    };
    RETURN_IF_ERROR(RunOnAllWorkers(plan.GetOwnDatabaseCount(), fork_database, kForkConcurrency));
    return RunOnAllWorkers(GetRegionCount(), [&](size_t region) {
      if (!options_.is_cached || !IsOwnRegion(region)) return Status();
      std::vector<std::string> forks;
      for (size_t index = region; index < load_.database_count; index += GetRegionCount())
        forks.push_back(plan.GetDatabaseName(index));
      return disks_[region].WaitForForks(sources_.size(), forks);
    });
  }

  Result<TimePoint> GetStartTime() const {
    if (options_.start_unix_seconds == 0) return GetTime();
    const Duration delay = WallTime(options_.start_unix_seconds * 1s) - GetWallTime();
    if (delay >= 0s) return GetTime() + delay;
    return MakeError(ErrorCode::kInvalidArgument, "--start-time passed {:.1f} s ago",
                     -ToSeconds(delay));
  }

  Json DescribeConfiguration() const {
    return {{"profile", run_.profile},
            {"regions", GetRegionCount()},
            {"nodes", cluster_.router->GetNodes().size()},
            {"generators", load_.generator_count},
            {"databases", load_.database_count},
            {"wakes_per_minute", load_.wakes_per_minute},
            {"reads_per_second", load_.read_rate},
            {"writes_per_second", load_.write_rate},
            {"reads_per_request", load_.reads_per_request},
            {"sources",
             fmt::format("{}", fmt::join(sources_ | std::views::transform(&Source::name), ","))},
            {"starts_on_disk", options_.is_cached},
            {"miss_share", load_.miss_share},
            {"read_mix", fmt::format("{}", fmt::join(load_.read_weights, ","))},
            {"websocket", options_.client.uses_websocket},
            {"round_robin", options_.client.uses_round_robin},
            {"tls", cluster_.router->GetNodes()[0].endpoint.GetUrl().starts_with("https:")},
            {"database_tokens", !options_.private_key_file.empty()},
            {"remote_share", load_.remote_read_share},
            {"freshness_mix", fmt::format("{}", fmt::join(load_.freshness_weights, ","))},
            {"max_staleness_ms", load_.max_staleness_ms},
            {"keys", load_.key_count},
            {"database_skew", load_.database_skew},
            {"burst_seconds", load_.burst_seconds},
            {"start_time", options_.start_unix_seconds},
            {"ramp_seconds", load_.ramp_seconds},
            {"seconds", load_.seconds},
            {"window_seconds", load_.window_seconds}};
  }

  const PeakCommandOptions& options_;
  const PeakOptions& load_;
  const RunOptions& run_;
  std::vector<Source> sources_;
  PeakCluster cluster_;
  // These are by region index. The names are parallel to `sources_`.
  std::vector<DiskSetup> disks_;
  std::vector<std::vector<std::string>> source_names_;
};

void AddReportOptions(CLI::App& command, PeakReportOptions& options) {
  AddNumberOption(command, "--from-seconds", options.from_seconds, 0,
                  "Start of the summary tables, after the ramp");
  AddNumberOption(command, "--to-seconds", options.to_seconds, 0, "End of the summary tables");
  command.add_flag("--allow-failures", options.allows_failures,
                   "Accept operations without an answer, for runs with injected faults");
}

void AddLoadOptions(CLI::App& command, PeakOptions& load) {
  AddNumberOption(command, "--databases", load.database_count, 1, "Databases of the fleet");
  AddNumberOption(command, "--wakes-per-minute", load.wakes_per_minute, 1, "Wakes of the fleet");
  AddNumberOption(command, "--reads", load.read_rate, 0, "Reads per second of the fleet");
  AddNumberOption(command, "--writes", load.write_rate, 0, "Transactions per second of the fleet");
  AddNumberOption(command, "--seconds", load.seconds, 1, "Duration after the ramp");
  AddNumberOption(command, "--ramp-seconds", load.ramp_seconds, 0,
                  "Checked but untimed start of the load");
  AddNumberOption(command, "--window-seconds", load.window_seconds, 1,
                  "Resolution of the time series");
  AddNumberOption(command, "--burst-seconds", load.burst_seconds, 0.1,
                  "Duration of a woken database's reads and writes");
  AddNumberOption(command, "--database-skew", load.database_skew, 0,
                  "Zipfian exponent of the load over the busy databases");
  AddNumberOption(command, "--keys", load.key_count, 1, "Lookups in each database's working set");
  command.add_option("--miss-share", load.miss_share, "Share of reads outside the working set")
      ->check(CLI::Range(0.0, 1.0));
  command.add_option("--read-mix", load.read_weights, "Weights of lookups, lists and joins")
      ->delimiter(',')
      ->expected(3)
      ->check(CLI::Range(0.0, 1e9).description(""));
  AddNumberOption(command, "--reads-per-request", load.reads_per_request, 1,
                  "Reads in one pipeline");
  command
      .add_option("--remote-share", load.remote_read_share, "Share of reads from another region")
      ->check(CLI::Range(0.0, 0.5));
  command
      .add_option("--freshness-mix", load.freshness_weights,
                  "Weights of linearizable, bounded and token reads")
      ->delimiter(',')
      ->expected(3)
      ->check(CLI::Range(0.0, 1e9).description(""));
  AddNumberOption(command, "--max-staleness-ms", load.max_staleness_ms, 1,
                  "Bound of the bounded reads");
  command.add_flag("--weaken-reads", load.weakens_reads,
                   "Request any freshness, to show that the freshness check fails");
  command.add_option("--prefix", load.database_prefix, "Prefix of the database names");
  AddNumberOption(command, "--generators", load.generator_count, 1,
                  "Processes that share the load");
  AddNumberOption(command, "--generator-index", load.generator_index, 0, "Index of this process");
}

}  // namespace

ClusterCommand ConfigurePeak(CLI::App& command) {
  auto options = std::make_shared<PeakCommandOptions>();
  command.description("Wakes, reads and writes of a whole fleet in all regions");
  AddLoadOptions(command, options->load);
  AddNumberOption(command, "--scale", options->scale, 0.0001,
                  "Factor on the rates of wakes, reads and writes; one region of 12 is 0.08333");
  command
      .add_option("--datasets", options->dataset_files,
                  "Files that equal shares of the fleet are forks of, instead of --dataset")
      ->delimiter(',')
      ->take_all();
  AddNumberOption(command, "--imports", options->import_count, 1,
                  "Imports of each file. More spread the GETs over the store's partitions");
  command.add_flag("--cached", options->is_cached,
                   "Start with each database on its two nodes' disks. The forks share one copy");
  command.add_flag("--websocket", options->client.uses_websocket,
                   "Use WebSocket after each database's first operation");
  command.add_flag("--round-robin", options->client.uses_round_robin,
                   "Send requests to a region's nodes in turn, whatever their database");
  command
      .add_option("--private-key-file", options->private_key_file,
                  "Key that signs a token for each database")
      ->check(CLI::ExistingFile);
  AddReportOptions(command, options->report);
  command.add_option("--steps", options->steps, "Steps to run")
      ->delimiter(',')
      ->take_all()
      ->check(CLI::IsMember({"import", "fork", "load"}));
  command
      .add_option("--start-time", options->start_unix_seconds,
                  "Unix time in seconds at which the ramp starts; 0 is now")
      ->check(CLI::Range(0.0, 4e9).description(""));
  command.add_option("--result", options->result_file, "Output file for peak-merge");
  return [options](const RunOptions& run, Cluster& cluster) {
    PeakCommandOptions scaled = *options;
    for (double* rate :
         {&scaled.load.wakes_per_minute, &scaled.load.read_rate, &scaled.load.write_rate})
      *rate *= scaled.scale;
    return PeakCommand(scaled, run).RunSteps(cluster);
  };
}

std::function<Status()> ConfigurePeakMerge(CLI::App& command) {
  struct MergeOptions {
    std::vector<std::string> result_files;
    std::string json_file;
    PeakReportOptions report;
  };
  auto options = std::make_shared<MergeOptions>();
  command.description("Report on the result files of all generators of a peak run");
  command.add_option("files", options->result_files, "Result files")->required()->take_all();
  command.add_option("--json", options->json_file, "Also write the report to this file as JSON");
  AddReportOptions(command, options->report);
  return [options]() -> Status {
    PeakResult total;
    for (const std::string& path : options->result_files) {
      ASSIGN_OR_RETURN(const PeakResult result, PeakResult::ReadFile(path));
      RETURN_IF_ERROR(total.MergeFrom(result));
    }
    ASSIGN_OR_RETURN(const Report report, BuildPeakReport(total, options->report));
    return report.WriteOutput(options->json_file);
  };
}

}  // namespace wakedb::bench
