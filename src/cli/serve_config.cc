#include "cli/serve_config.h"

#include <absl/strings/ascii.h>
#include <sched.h>
#include <unistd.h>

#include <bit>
#include <cstring>
#include <fstream>

#include "cluster/peer_frame.h"
#include "http/cors.h"
#include "http/url.h"
#include "runtime/fiber_context.h"
#include "runtime/real/descriptor_limits.h"
#include "runtime/real/process_memory.h"
#include "server/hrana/stream_url.h"
#include "server/json_writer.h"
#include "server/text.h"
#include "storage/database_header.h"
#include "store/s3_location.h"

namespace wakedb {
namespace {

// For what cannot be refused: reads in flight, commits, a flush, and new client connections.
constexpr size_t kMinMemoryHeadroomBytes = 24 * kMiB;
// One purge, takeover or sweep starts hundreds of requests at once, and fails if one is shed. One
// database may use half of the queue.
constexpr size_t kMinStoreQueueLength = 2048;
constexpr size_t kMinClusterSecretSize = 16;
constexpr size_t kMaxThreadCount = 1024;
constexpr std::string_view kDevClusterSecret = "wakedb insecure development secret";

template <typename... Args>
Status CheckCondition(bool condition, fmt::format_string<Args...> format, Args&&... args) {
  if (condition) return {};
  return MakeError(ErrorCode::kInvalidArgument, format, std::forward<Args>(args)...);
}

// A later entry replaces an earlier one of the same region.
Result<std::map<std::string, std::string>> SplitRegionEntries(
    std::string_view setting_name, std::span<const std::string> entries) {
  std::map<std::string, std::string> values_by_region;
  for (const std::string& entry : entries) {
    const size_t separator = entry.find('=');
    RETURN_IF_ERROR(CheckCondition(separator != std::string::npos,
                                   "{}: expected REGION=VALUE, got {}", setting_name,
                                   QuoteExcerpt(entry)));
    RETURN_IF_ERROR(ValidateName("region", entry.substr(0, separator)));
    values_by_region[entry.substr(0, separator)] = entry.substr(separator + 1);
  }
  return values_by_region;
}

void FillDerivedDefaults(ServeConfig& config) {
  if (config.node.node_id.empty()) {
    char host_name[HOST_NAME_MAX + 1] = {};
    gethostname(host_name, HOST_NAME_MAX);
    config.node.node_id = fmt::format("{}-{}", host_name, config.node.http.address.port);
    std::ranges::replace(config.node.node_id, '.', '-');
  }
  if (config.thread_count == 0) {
    cpu_set_t cpus{};
    sched_getaffinity(0, sizeof(cpus), &cpus);
    config.thread_count = std::max(CPU_COUNT(&cpus), 1);
  }
  DatabaseOptions& database = config.node.database;
  if (database.memory_limit_bytes == 0) database.memory_limit_bytes = ComputeDefaultMemoryLimit();
  if (database.storage.memory_cache_bytes == 0)
    database.storage.memory_cache_bytes = database.memory_limit_bytes / 2;
  database.storage.base_layer_bytes = std::min(
      database.storage.base_layer_bytes, ComputeTransferBufferBytes(database.memory_limit_bytes));
  database.storage.max_resident_write_set_bytes =
      std::min(database.storage.max_resident_write_set_bytes, database.memory_limit_bytes / 16);
  database.min_memory_headroom_bytes = kMinMemoryHeadroomBytes;
  config.scheduler.max_read_window_bytes = database.memory_limit_bytes / 16;
  // Clients must not take the descriptors of the store and the peers, or the memory of the cache. A
  // connection with a queued request uses about a quarter of this.
  constexpr size_t kMemoryBytesPerConnection = 256 * kKiB;
  // A WebSocket has three fibers, and a quarter of the stacks remains for other work.
  constexpr size_t kStacksPerConnection = 4;
  const DescriptorLimits limits = ReadDescriptorLimits();
  HttpServerOptions& http = config.node.http;
  http.max_connection_count =
      std::min<size_t>({http.max_connection_count, limits.client_count,
                        database.memory_limit_bytes / kMemoryBytesPerConnection,
                        GetMaxStackCount() / kStacksPerConnection});
  database.max_waiting_queries =
      std::min(database.max_waiting_queries, http.max_connection_count / 2 + 1);
  http.max_refused_connection_count =
      std::min(http.max_refused_connection_count, limits.refused_client_count);
  config.store_max_connections = std::min(config.store_max_connections, limits.store_count);
}

Status CheckRanges(const ServeConfig& config) {
  const NodeOptions& node = config.node;
  // A forwarded request or its results must fit into one message, with their envelope.
  constexpr size_t kMaxForwardedBytes = kMaxFramePayloadSize - kMiB;
  RETURN_IF_ERROR(CheckCondition(node.hrana.max_request_bytes <= kMaxForwardedBytes,
                                 "max_request_bytes must be at most {} MiB",
                                 kMaxForwardedBytes / kMiB));
  RETURN_IF_ERROR(CheckCondition(node.database.sql.max_result_bytes <= kMaxForwardedBytes,
                                 "max_result_bytes must be at most {} MiB",
                                 kMaxForwardedBytes / kMiB));
  RETURN_IF_ERROR(CheckCondition(node.database.memory_limit_bytes >= kMinMemoryLimitBytes,
                                 "memory_limit must be at least {} MiB",
                                 kMinMemoryLimitBytes / kMiB));
  RETURN_IF_ERROR(CheckCondition(config.scheduler.max_queue_length >= kMinStoreQueueLength,
                                 "store_max_queue_length must be at least {}",
                                 kMinStoreQueueLength));
  const std::string& mode = config.preallocation_mode;
  RETURN_IF_ERROR(CheckCondition(mode == "auto" || mode == "on" || mode == "off",
                                 "preallocate_memory must be auto, on or off, not {:?}", mode));
  RETURN_IF_ERROR(
      CheckCondition(config.isolated_niceness <= 20, "isolated_niceness must be at most 20"));
  RETURN_IF_ERROR(CheckCondition(config.isolated_cpu_percent <= 100,
                                 "isolated_cpu_percent must be at most 100"));
  RETURN_IF_ERROR(ValidateName("node", node.node_id));
  RETURN_IF_ERROR(ValidateName("region", node.region));
  RETURN_IF_ERROR(
      CheckCondition(!node.http.address.host.empty() && !node.peers.listen_address.host.empty(),
                     "listen and peer_listen must be HOST:PORT"));
  RETURN_IF_ERROR(CheckCondition(config.thread_count <= kMaxThreadCount,
                                 "threads must be at most {}", kMaxThreadCount));
  constexpr size_t kNewestLevel = std::to_underlying(FormatLevel::kNewest);
  RETURN_IF_ERROR(CheckCondition(node.max_format_level <= kNewestLevel,
                                 "max_format_level must be at most {}, got {}", kNewestLevel,
                                 node.max_format_level));
  constexpr size_t kOldestLevel = std::to_underlying(FormatLevel::kOldestPeer);
  RETURN_IF_ERROR(CheckCondition(
      node.max_format_level >= kOldestLevel,
      "max_format_level must be at least {}, got {}: this release opens older buckets, but cannot "
      "write their formats. Remove the setting, or set it to {} to keep a rollback possible",
      kOldestLevel, node.max_format_level, kOldestLevel));
  const uint32_t page_size = node.database.default_page_size;
  RETURN_IF_ERROR(CheckCondition(
      IsValidPageSize(page_size),
      "default_page_size must be a power of two from 512 to 65536, got {}", page_size));
  RETURN_IF_ERROR(CheckCondition(node.database.flush_tail_bytes <= node.database.max_tail_bytes,
                                 "flush_tail_bytes must not exceed max_tail_bytes"));
  RETURN_IF_ERROR(
      CheckCondition(node.membership.heartbeat_interval < node.membership.failure_timeout,
                     "heartbeat_interval must be less than failure_timeout"));
  for (const auto& quantiles :
       {config.scheduler.get_hedge_quantiles, config.scheduler.steady_get_hedge_quantiles,
        config.scheduler.put_hedge_quantiles}) {
    RETURN_IF_ERROR(CheckCondition(
        std::ranges::is_sorted(quantiles) && (quantiles.empty() || quantiles.back() < 1),
        "get_hedge_quantiles, steady_get_hedge_quantiles and put_hedge_quantiles must be ascending "
        "and below 1"));
  }
  return {};
}

Status ResolveInsecureDev(ServeConfig& config) {
  for (const Address& address : {config.node.http.address, config.node.peers.listen_address}) {
    RETURN_IF_ERROR(CheckCondition(IsLoopbackHost(address.host),
                                   "insecure_dev listens on loopback only, not on {}",
                                   address.ToString()));
  }
  if (config.node.peers.cluster_secret.empty())
    config.node.peers.cluster_secret = kDevClusterSecret;
  return CheckCondition(config.public_key_files.empty(),
                        "insecure_dev checks no token: remove it or jwt_public_key_file");
}

Status ResolveAuthentication(ServeConfig& config) {
  std::string& secret = config.node.peers.cluster_secret;
  if (!config.cluster_secret_file.empty()) {
    RETURN_IF_ERROR(
        CheckCondition(secret.empty(), "set only one of cluster_secret and cluster_secret_file"));
    ASSIGN_OR_RETURN(secret, ReadConfigFile(config.cluster_secret_file));
  }
  absl::StripAsciiWhitespace(&secret);
  if (config.node.authentication.is_insecure_dev) return ResolveInsecureDev(config);
  RETURN_IF_ERROR(
      CheckCondition(!config.public_key_files.empty() && !secret.empty(),
                     "jwt_public_key_file and cluster_secret_file are required: create them with "
                     "`wakedb token generate-keys`, or use --insecure-dev on loopback"));
  for (const std::string& path : config.public_key_files) {
    ASSIGN_OR_RETURN(const std::string text, ReadConfigFile(path));
    const Result<std::vector<PublicKey>> keys = ParsePublicKeys(text);
    if (!keys) return MakeError(ErrorCode::kInvalidArgument, "{}: {}", path, keys.error().message);
    std::ranges::copy(*keys, std::back_inserter(config.node.authentication.public_keys));
  }
  return CheckCondition(secret.size() >= kMinClusterSecretSize,
                        "the cluster secret must have at least {} bytes", kMinClusterSecretSize);
}

// Returns null if `options` is empty.
Result<std::shared_ptr<TlsContext>> LoadTlsContext(ServeConfig& config, const char* setting_prefix,
                                                   const TlsOptions& options) {
  if (options.certificate_file.empty() && options.private_key_file.empty() &&
      options.ca_file.empty())
    return nullptr;
  RETURN_IF_ERROR(CheckCondition(
      !options.certificate_file.empty() && !options.private_key_file.empty(),
      "TLS needs both {0}_certificate_file and {0}_private_key_file", setting_prefix));
  ASSIGN_OR_RETURN(auto context, ReloadingTlsContext::LoadFiles(setting_prefix, options));
  return config.tls_contexts.emplace_back(std::move(context));
}

// Drivers send their token to the URL that a response names, and a proxy can end TLS without a
// trace.
Status ResolvePublicUrl(NodeOptions& node) {
  std::string& url = node.hrana.public_url;
  if (url.empty()) {
    node.hrana.lacks_public_url = !node.http.tls && !node.authentication.is_insecure_dev;
    return CheckCondition(!node.hrana.lacks_public_url || IsLoopbackHost(node.http.address.host),
                          "public_url is required without tls_certificate_file: set it to the URL "
                          "under which clients reach this region, such as https://db.example.com");
  }
  while (url.size() > 1 && url.ends_with('/')) url.pop_back();
  if (HasWildcardHost(url)) return {};
  RETURN_IF_ERROR(
      CheckCondition(!url.contains('*'), "public_url: \"*\" must be all that follows the scheme"));
  const Result<HttpUrl> parsed = ParseHttpUrl(url);
  if (!parsed)
    return MakeError(ErrorCode::kInvalidArgument, "public_url: {}", parsed.error().message);
  return CheckCondition(parsed->uses_tls || !node.http.tls,
                        "public_url must start with https:// if tls_certificate_file is set");
}

Status CheckAllowedOrigins(const NodeOptions& node) {
  for (const std::string& origin : node.http.cors_allowed_origins) {
    if (const Status status = ValidateAllowedOrigin(origin); !status)
      return MakeError(status.error().code, "cors_allowed_origins: {}", status.error().message);
    RETURN_IF_ERROR(CheckCondition(origin != "*" || !node.authentication.is_insecure_dev,
                                   "cors_allowed_origins: with insecure_dev, \"*\" would give "
                                   "every web page full access"));
  }
  return {};
}

Status ResolveSimulatedRoundTrips(ServeConfig& config) {
  ASSIGN_OR_RETURN(const auto entries,
                   SplitRegionEntries("simulated_rtt_ms", config.simulated_round_trips_ms));
  for (const auto& [region, milliseconds] : entries) {
    const Status status =
        ParseSettingValue(milliseconds + "ms", config.node.peers.simulated_round_trips[region]);
    RETURN_IF_ERROR(CheckCondition(status.has_value(),
                                   "simulated_rtt_ms: expected a number of milliseconds, got {}",
                                   QuoteExcerpt(milliseconds)));
  }
  return {};
}

Result<BucketConfig> ResolveBuckets(const ServeConfig& config,
                                    const std::function<const char*(const char*)>& get_variable) {
  BucketConfig buckets;
  ASSIGN_OR_RETURN(
      buckets.credential_source,
      SelectCredentialSource(
          {config.uses_instance_role, config.node.authentication.is_insecure_dev}, get_variable));
  const auto credentials =
      buckets.credential_source ? std::make_shared<RenewableCredentials>(S3Credentials()) : nullptr;
  const auto resolve_bucket = [&](const std::string& url,
                                  bool is_cache = false) -> Result<S3StoreOptions> {
    ASSIGN_OR_RETURN(S3StoreOptions bucket, ParseS3Url(url, /*allows_directory_bucket=*/is_cache));
    if (bucket.endpoint.empty()) bucket.endpoint = config.store_endpoint;
    ApplyAwsEnvironment(bucket, get_variable);
    bucket.renewable_credentials = credentials;
    RETURN_IF_ERROR(CheckCondition(
        config.node.authentication.is_insecure_dev || credentials ||
            !bucket.credentials.access_key_id.empty(),
        "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY for {}, AWS_SHARED_CREDENTIALS_FILE, "
        "the variables of a web identity or a container's credentials, or use_instance_role",
        url));
    RETURN_IF_ERROR(ResolveS3Location(bucket));
    return bucket;
  };
  RETURN_IF_ERROR(
      CheckCondition(!config.store_url.empty(), "store is required: --store s3://BUCKET/PREFIX"));
  ASSIGN_OR_RETURN(buckets.default_bucket, resolve_bucket(config.store_url));
  ASSIGN_OR_RETURN(const auto urls, SplitRegionEntries("region_store", config.region_store_urls));
  for (const auto& [region, url] : urls) {
    ASSIGN_OR_RETURN(buckets.buckets_by_region[region], resolve_bucket(url));
  }
  if (!config.cache_store_url.empty()) {
    ASSIGN_OR_RETURN(buckets.cache_bucket,
                     resolve_bucket(config.cache_store_url, /*is_cache=*/true));
  }
  if (!config.backup_store_url.empty()) {
    ASSIGN_OR_RETURN(buckets.backup_bucket, resolve_bucket(config.backup_store_url));
  }
  if (const std::string& region = config.node.database.backup.region; !region.empty())
    RETURN_IF_ERROR(ValidateName("backup_region", region));
  return buckets;
}

// A cancelled GET costs a new connection. A TLS handshake takes more CPU time than discarding the
// rest of a wake pack (journal/wake-cost.md).
Status ResolveMinCancelledBytes(ServeConfig& config, const BucketConfig& buckets) {
  constexpr size_t kMinCancelledTlsBytes = 4 * kMiB;
  size_t& min_bytes = config.scheduler.min_cancelled_get_bytes;
  if (min_bytes != 0) return {};
  const auto entry = buckets.buckets_by_region.find(config.node.region);
  const S3StoreOptions& bucket =
      entry != buckets.buckets_by_region.end() ? entry->second : buckets.default_bucket;
  ASSIGN_OR_RETURN(const S3Location location, ResolveS3Location(bucket));
  min_bytes = location.origin.uses_tls ? kMinCancelledTlsBytes
                                       : StoreSchedulerOptions().min_cancelled_get_bytes;
  return {};
}

}  // namespace

Result<BucketConfig> ResolveServeConfig(
    ServeConfig& config, const std::function<const char*(const char*)>& get_variable) {
  FillDerivedDefaults(config);
  RETURN_IF_ERROR(CheckRanges(config));
  RETURN_IF_ERROR(ResolveAuthentication(config));
  RETURN_IF_ERROR(ResolveSimulatedRoundTrips(config));
  ASSIGN_OR_RETURN(config.node.http.tls, LoadTlsContext(config, "tls", config.client_tls));
  ASSIGN_OR_RETURN(config.node.peers.tls, LoadTlsContext(config, "peer_tls", config.peer_tls));
  RETURN_IF_ERROR(ResolvePublicUrl(config.node));
  RETURN_IF_ERROR(CheckAllowedOrigins(config.node));
  ASSIGN_OR_RETURN(BucketConfig buckets, ResolveBuckets(config, get_variable));
  RETURN_IF_ERROR(ResolveMinCancelledBytes(config, buckets));
  return buckets;
}

size_t ComputeDefaultMemoryLimit() { return ReadAvailableMemoryBytes() / kMiB * 4 / 5 * kMiB; }

Result<std::string> ReadConfigFile(const std::string& path) {
  constexpr size_t kMaxSize = 1 * kMiB;
  std::ifstream file(path, std::ios::binary);
  std::string text(kMaxSize + 1, '\0');
  text.resize(file.read(text.data(), text.size()).gcount());
  RETURN_IF_ERROR(CheckCondition(file.is_open() && !file.bad(), "cannot read {}: {}", path,
                                 std::strerror(errno)));
  RETURN_IF_ERROR(
      CheckCondition(text.size() <= kMaxSize, "{} is larger than {} bytes", path, kMaxSize));
  text.shrink_to_fit();
  return text;
}

}  // namespace wakedb
