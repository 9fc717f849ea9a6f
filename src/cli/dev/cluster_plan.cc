#include "cli/dev/cluster_plan.h"

#include <netinet/in.h>

#include <algorithm>
#include <thread>

#include "base/decimal.h"
#include "base/identifiers.h"
#include "cli/dev/world_regions.h"
#include "cli/serve_config.h"
#include "localstore/certificate_chain.h"
#include "store/profile.h"

namespace wakedb {
namespace {

constexpr const char* kBackupBucket = "wakedb-backup";

Result<Address> ReservePort(uint16_t port, ClusterPlan& plan) {
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return MakeSystemError("create", "a socket");
  plan.port_reservations.emplace_back(descriptor, "socket");
  const int enabled = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  sockaddr_in address = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof(address);
  if (bind(descriptor, reinterpret_cast<sockaddr*>(&address), size) != 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "cannot listen on port {}: {}. Set another --base-port, or 0 for free ports",
                     port, std::generic_category().message(errno));
  }
  getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size);
  return Address{"127.0.0.1", ntohs(address.sin_port)};
}

size_t CountNodes(const DevOptions& options) {
  return options.regions.size() * options.nodes_per_region;
}

Status ValidateOptions(const DevOptions& options) {
  if (options.regions.empty()) return MakeError(ErrorCode::kInvalidArgument, "--regions is empty");
  for (const std::string& region : options.regions) {
    RETURN_IF_ERROR(ValidateName("region", region));
    if (std::ranges::count(options.regions, region) > 1) {
      return MakeError(ErrorCode::kInvalidArgument, "--regions lists {} twice", region);
    }
  }
  if (options.base_port + CountNodes(options) - 1 > UINT16_MAX) {
    return MakeError(ErrorCode::kInvalidArgument, "--base-port {} is too high for {} nodes",
                     options.base_port, CountNodes(options));
  }
  return {};
}

std::string GetBucketName(const std::string& region) { return "wakedb-" + region; }

// Appends a command prefix that pins a process to `cpus`. Returns the number of usable CPUs.
Result<size_t> AppendAffinityPrefix(const std::string& cpus, std::vector<std::string>& argv) {
  if (cpus.empty()) return std::thread::hardware_concurrency();
  const auto first = ParseDecimal<uint16_t>(cpus.substr(0, cpus.find('-')));
  const auto last = ParseDecimal<uint16_t>(cpus.substr(cpus.find('-') + 1));
  if (!first || !last || *first > *last) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "CPU range {:?} is not FIRST-LAST or one CPU number", cpus);
  }
  argv.insert(argv.end(), {"/usr/bin/taskset", "--cpu-list", cpus});
  return *last - *first + 1;
}

Result<std::vector<std::string>> BuildServeArgv(const DevOptions& options, const ProcessPlan& store,
                                                const ProcessPlan& node) {
  std::vector<std::string> argv;
  if (store.tls_address) {
    // With credentials a node signs its requests, and the store can tell the nodes apart.
    argv = {"/usr/bin/env",
            "AWS_CA_BUNDLE=" + GetStoreAuthorityPath(options.data_directory / "store").native(),
            "AWS_ACCESS_KEY_ID=" + node.id, "AWS_SECRET_ACCESS_KEY=unchecked"};
  }
  ASSIGN_OR_RETURN(const size_t cpu_count, AppendAffinityPrefix(options.node_cpus, argv));
  const size_t thread_count = std::clamp<size_t>(cpu_count / CountNodes(options), 1, 8);
  argv.insert(argv.end(), {options.node_executable, "serve", "--insecure-dev"});
  const auto add_flag = [&](const std::string& name, const std::string& value) {
    argv.insert(argv.end(), {name, value});
  };
  add_flag("--node-id", node.id);
  add_flag("--region", node.region);
  add_flag("--listen", node.address.ToString());
  // The command line then also works with authentication. Release 0.3.0 does not have the flag.
  if (!options.uses_other_build && std::getenv("WAKEDB_PUBLIC_URL") == nullptr)
    add_flag("--public-url", "http://*");
  add_flag("--peer-listen", node.peer_address.ToString());
  // No key prefix: the store partitions its rate limit by a key's first byte.
  add_flag("--store", "s3://" + GetBucketName(options.regions.front()));
  add_flag("--store-endpoint",
           store.tls_address ? "https://" + store.tls_address->ToString() : store.GetUrl());
  if (options.has_backups) add_flag("--backup-store", fmt::format("s3://{}", kBackupBucket));
  add_flag("--data-dir", options.data_directory / "nodes" / node.id);
  // Release 0.3.0 has no such cache.
  if (!options.uses_other_build || !options.cache_directory.empty()) {
    const std::filesystem::path& directory = options.cache_directory;
    add_flag("--cache-dir",
             (directory.empty() ? options.data_directory / "cache" : directory) / node.id);
    if (std::getenv("WAKEDB_CACHE_BYTES") == nullptr) add_flag("--cache-bytes", "2GiB");
  }
  add_flag("--threads", std::to_string(thread_count));
  // A flag would override the variable. A single node keeps its default.
  if (CountNodes(options) > 1 && std::getenv("WAKEDB_MEMORY_LIMIT") == nullptr) {
    const size_t limit_bytes =
        std::max(kMinMemoryLimitBytes, ComputeDefaultMemoryLimit() / CountNodes(options));
    add_flag("--memory-limit", fmt::format("{}MiB", limit_bytes / kMiB));
  }
  for (const std::string& region : options.regions) {
    add_flag("--region-store", fmt::format("{}=s3://{}", region, GetBucketName(region)));
    const int rtt_ms =
        options.region_rtt_ms.value_or(EstimateRoundTripMs(node.region, region).value_or(0));
    if (region != node.region && rtt_ms > 0) {
      add_flag("--simulated-rtt-ms", fmt::format("{}={}", region, rtt_ms));
    }
  }
  argv.insert(argv.end(), options.serve_arguments.begin(), options.serve_arguments.end());
  return argv;
}

}  // namespace

Result<ClusterPlan> PlanCluster(DevOptions options, const std::string& executable) {
  if (options.regions == std::vector<std::string>{"world"}) options.regions = GetWorldRegionNames();
  RETURN_IF_ERROR(ValidateOptions(options));
  options.uses_other_build = !options.node_executable.empty();
  options.node_executable = options.node_executable.empty()
                                ? executable
                                : std::filesystem::absolute(options.node_executable).native();
  const std::filesystem::path log_directory = options.data_directory / "logs";

  ClusterPlan plan{.store = {.id = "store", .log_path = log_directory / "store.log"}};
  // Client ports first, so that no kernel-assigned port takes one of them.
  for (const std::string& region : options.regions) {
    for (size_t number = 1; number <= options.nodes_per_region; ++number) {
      ProcessPlan node{.id = fmt::format("{}-{}", region, number), .region = region};
      node.log_path = log_directory / (node.id + ".log");
      const size_t port = options.base_port == 0 ? 0 : options.base_port + plan.nodes.size();
      ASSIGN_OR_RETURN(node.address, ReservePort(port, plan));
      plan.nodes.push_back(std::move(node));
    }
  }

  ProcessPlan& store = plan.store;
  ASSIGN_OR_RETURN(store.address, ReservePort(0, plan));
  ASSIGN_OR_RETURN(const size_t cpu_count, AppendAffinityPrefix(options.store_cpus, store.argv));
  store.argv.insert(store.argv.end(),
                    {executable, "store", "--data-dir", options.data_directory / "store",
                     "--listen", store.address.ToString(), "--profile", options.store_profile});
  if (!options.store_cpus.empty())
    store.argv.insert(store.argv.end(), {"--threads", std::to_string(cpu_count)});
  // The store reports an unknown profile.
  if (const auto profile = StoreProfile::CreateFromName(options.store_profile);
      profile && (*profile)->GetConnectionBehavior()) {
    ASSIGN_OR_RETURN(store.tls_address, ReservePort(0, plan));
    store.argv.insert(store.argv.end(), {"--tls-listen", store.tls_address->ToString()});
  }
  for (const std::string& region : options.regions) {
    store.argv.insert(store.argv.end(), {"--bucket", GetBucketName(region)});
  }
  // Also without the flag, so that WAKEDB_BACKUP_STORE can name it.
  store.argv.insert(store.argv.end(), {"--bucket", kBackupBucket});
  for (ProcessPlan& node : plan.nodes) {
    ASSIGN_OR_RETURN(node.peer_address, ReservePort(0, plan));
    ASSIGN_OR_RETURN(node.argv, BuildServeArgv(options, store, node));
  }
  return plan;
}

}  // namespace wakedb
