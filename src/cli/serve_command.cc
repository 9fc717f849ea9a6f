#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/metrics.h"
#include "cli/commands.h"
#include "cli/heap_preallocation.h"
#include "cli/process_metrics.h"
#include "cli/serve_config.h"
#include "cli/serve_stores.h"
#include "runtime/disk.h"
#include "runtime/real/descriptor_limits.h"
#include "runtime/real/memory_teardown.h"
#include "runtime/real/real_cache_directory.h"
#include "runtime/real/real_runtime.h"
#include "runtime/real/signals.h"
#include "runtime/sync.h"
#include "store/conditional_write_check.h"

namespace wakedb {
namespace {

constexpr Duration kHeapTuningInterval = 200ms;

struct ServeCommand {
  ServeConfig config;
  const std::vector<Setting> settings = BindServeSettings(config);
  // Parallel to `settings`.
  std::vector<const CLI::Option*> flags;
  std::string config_path;
  bool checks_config_only = false;
};

// Flags override variables, which override the file.
Status LoadSettings(const ServeCommand& command) {
  if (!command.config_path.empty()) {
    ASSIGN_OR_RETURN(const std::string text, ReadConfigFile(command.config_path));
    RETURN_IF_ERROR(ApplyTomlSettings(command.settings, text, command.config_path));
  }
  std::vector<std::string_view> environment;
  for (char** entry = environ; *entry != nullptr; ++entry) environment.emplace_back(*entry);
  RETURN_IF_ERROR(ApplyEnvironmentSettings(command.settings, environment));
  for (size_t index = 0; index < command.settings.size(); ++index) {
    const Setting& setting = command.settings[index];
    const CLI::results_t& texts = command.flags[index]->results();
    if (!texts.empty()) RETURN_IF_ERROR(ApplySetting(setting, texts, setting.GetFlagName()));
  }
  return {};
}

void TuneHeapPeriodically(const ServeConfig& config, const AllocatorHooks& allocator) {
  for (;; SleepFor(kHeapTuningInterval)) {
    allocator.tune_heap(GetRuntime().ReadResidentBytes(), config.node.database.memory_limit_bytes,
                        config.huge_pages);
  }
}

Status ServeUntilSignal(const ServeConfig& config, const BucketConfig& buckets) {
  RETURN_IF_ERROR(GetRuntime().GetDisk().CreateTemporaryFile());  // Checks data_dir.
  GetRuntime().GetLedger()->SetCapacity(Resource::kTemporaryFiles,
                                        ReadDescriptorLimits().temporary_file_count);
  NodeOptions options = config.node;
  StorageOptions& storage = options.database.storage;
  if (!config.cache_directory.empty() && storage.cache_bytes > 0) {
    ASSIGN_OR_RETURN(storage.cache_directory, OpenRealCacheDirectory(config.cache_directory));
  }
  if (buckets.credential_source) {
    RETURN_IF_ERROR(StartCredentialRenewal(*buckets.credential_source,
                                           buckets.default_bucket.renewable_credentials,
                                           GetTime() + options.start_timeout));
  }
  for (const auto& tls : config.tls_contexts) SpawnFiber([tls] { tls->ReloadPeriodically(); });
  ASSIGN_OR_RETURN(RegionalStores stores, OpenCheckedStores(config, buckets, options.database));
  ASSIGN_OR_RETURN(const std::shared_ptr<Node> node, StartNode(options, stores));
  const auto exit_status = std::make_shared<Future<Status>>();
  SpawnFiber([exit_status] {
    WaitForTerminationSignal();
    exit_status->SetValue({});
  });
  SpawnFiber([exit_status, stores, &config] {
    Error defect =
        WaitForStoreDefect(stores.GetStore(config.node.region), config.store_check_interval);
    spdlog::error("store_refused error={:?}", defect.message);
    exit_status->SetValue(std::unexpected(std::move(defect)));
  });
  const Status status = *exit_status->WaitForValue();
  node->DrainNode();
  return status;
}

Status RunServeCommand(ServeCommand& command, AllocatorHooks allocator) {
  RETURN_IF_ERROR(LoadSettings(command));
  ServeConfig& config = command.config;
  RETURN_IF_ERROR(ConfigureLogging(config.logging));
  ASSIGN_OR_RETURN(const BucketConfig buckets, ResolveServeConfig(config));
  if (command.checks_config_only) {
    fmt::print("{}", FormatSettings(command.settings));
    return {};
  }
  RealRuntimeOptions runtime_options{
      .worker_count = config.thread_count,
      .low_priority_worker_count = config.thread_count,
      .low_priority_niceness = static_cast<int>(config.isolated_niceness),
      .low_priority_cpu_percent = static_cast<int>(config.isolated_cpu_percent),
      .has_system_worker = true,
      .trim_heap = allocator.trim_heap};
  if (!config.data_directory.empty()) {
    runtime_options.scratch_directory = config.data_directory;
    std::error_code error;
    std::filesystem::create_directories(config.data_directory, error);
    if (error)
      return MakeError(ErrorCode::kInvalidArgument, "cannot create data_dir {}: {}",
                       config.data_directory, error.message());
  }
  SetScrapeHook(UpdateProcessMetrics);
  BlockTerminationSignals();
  if (const Status deferred = DeferMemoryTeardown(); !deferred)
    spdlog::warn("memory_teardown_not_deferred error={:?}", deferred.error().message);
  StartHeapPreallocation(allocator.reserve_pinned_heap(ComputePreallocatedBytes(config)),
                         ComputePreallocatedConnectionCount(config));
  Status status;
  RunOnRealRuntime(runtime_options, [&] {
    SpawnFiber([&] { TuneHeapPeriodically(config, allocator); });
    status = ServeUntilSignal(config, buckets);
  });
  return status;
}

const CLI::Option* AddSettingFlag(CLI::App& app, const Setting& setting) {
  const std::string default_value = setting.FormatForHelp();
  const std::string description =
      setting.description + (default_value.empty() ? "" : " Default: " + default_value);
  CLI::Option* const flag =
      setting.kind == Setting::Kind::kBoolean
          ? app.add_flag(setting.GetFlagName(), description)
          : app.add_option(setting.GetFlagName(), description)->type_name("VALUE");
  if (!setting.tuning_section.empty()) flag->group("");  // Hides it from --help.
  return flag->take_all();
}

}  // namespace

void AddServeCommand(CLI::App& app, AllocatorHooks allocator) {
  CLI::App& serve = *app.add_subcommand("serve", "Run one node.");
  serve.footer(
      "A flag such as --idle-timeout is also the variable WAKEDB_IDLE_TIMEOUT and the key "
      "idle_timeout in the --config file.");
  auto command = std::make_shared<ServeCommand>();
  serve.add_option("--config", command->config_path, "TOML file of settings.")
      ->envname("WAKEDB_CONFIG");
  serve.add_flag("--check-config", command->checks_config_only,
                 "Print the effective settings, without secrets, and exit.");
  const auto print_tuning_page = [command] {
    fmt::print("{}", FormatTuningPage(command->settings));
    throw CLI::Success();
  };
  serve.add_flag_callback("--help-tuning", print_tuning_page, "Print the other settings and exit.");
  for (const Setting& setting : command->settings)
    command->flags.push_back(AddSettingFlag(serve, setting));
  SetCommandAction(serve, [=] { return RunServeCommand(*command, allocator); });
}

}  // namespace wakedb
