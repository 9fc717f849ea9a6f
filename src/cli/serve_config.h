#pragma once

#include "cli/credential_source.h"
#include "cli/logging.h"
#include "cli/reloading_tls.h"
#include "cli/settings.h"
#include "server/node.h"
#include "store/s3_store.h"
#include "store/scheduled_store.h"

namespace wakedb {

inline constexpr size_t kMinMemoryLimitBytes = 256 * kMiB;

// The values that `wakedb serve` reads. serve_settings.cc describes each one.
struct ServeConfig {
  NodeOptions node{.region = "default",
                   .http = {.address = {"127.0.0.1", 8080}},
                   .peers = {.listen_address = {"127.0.0.1", 0}},
                   .database = {.storage = {.memory_cache_bytes = 0}}};
  // Saves about 8% of the user CPU time of reads over many databases. Off because, on a VM whose
  // host backs memory on demand, it more than doubled the p99 of wakes while the heap grew. Turn it
  // on where the machine's memory is preallocated (journal/allocator.md).
  bool huge_pages = false;
  std::string preallocation_mode = "auto";
  StoreSchedulerOptions scheduler{.min_cancelled_get_bytes = 0};
  size_t store_max_connections = 3500;
  Duration store_check_interval = 15min;
  LoggingOptions logging;
  size_t thread_count = 0;
  size_t isolated_niceness = 10;
  size_t isolated_cpu_percent = 50;
  std::string data_directory;
  std::string cache_directory;

  std::string store_url;
  std::string store_endpoint;
  // Off so that no node contacts a metadata address, or gets its machine's rights, unasked.
  bool uses_instance_role = false;
  std::string cache_store_url;
  std::string backup_store_url;
  // "REGION=VALUE" entries.
  std::vector<std::string> region_store_urls;
  std::vector<std::string> simulated_round_trips_ms;

  std::vector<std::string> public_key_files;
  std::string cluster_secret_file;
  TlsOptions client_tls;
  TlsOptions peer_tls;
  // Those of `node`.
  std::vector<std::shared_ptr<ReloadingTlsContext>> tls_contexts;
};

struct BucketConfig {
  S3StoreOptions default_bucket;
  std::map<std::string, S3StoreOptions> buckets_by_region;
  std::optional<S3StoreOptions> cache_bucket;
  std::optional<S3StoreOptions> backup_bucket;
  // If set, the buckets share `renewable_credentials`, which it has yet to fill.
  std::optional<CredentialSource> credential_source;
};

// `config` must outlive the settings.
std::vector<Setting> BindServeSettings(ServeConfig& config);

// Checks the settings against each other, fills in derived defaults, and loads keys, secrets and
// certificates into `config.node`. Makes no request.
Result<BucketConfig> ResolveServeConfig(
    ServeConfig& config, const std::function<const char*(const char*)>& get_variable = std::getenv);

// Returns the default of memory_limit for a node that has the machine or cgroup to itself.
size_t ComputeDefaultMemoryLimit();

// Reads a configuration, key or secret file of at most 1 MiB.
Result<std::string> ReadConfigFile(const std::string& path);

}  // namespace wakedb
