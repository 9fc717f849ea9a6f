#include "cli/serve_stores.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "cluster/heartbeat_reader.h"
#include "runtime/sync.h"
#include "store/checked_backup_store.h"
#include "store/conditional_write_check.h"
#include "store/delayed_store.h"
#include "store/region_registry.h"
#include "store/s3_location.h"

namespace wakedb {
namespace {

constexpr Duration kRemoteCheckTimeout = 3s;
constexpr size_t kMaxConcurrentChecks = 64;

Result<std::string> GetBucketLocation(const S3StoreOptions& bucket) {
  ASSIGN_OR_RETURN(const S3Location location, ResolveS3Location(bucket));
  return fmt::format("{}{}/{}", absl::AsciiStrToLower(location.host_header), location.bucket_path,
                     bucket.prefix);
}

// Returns the simulated round trip to the nearest region that has the bucket at `location`.
Duration GetBucketRoundTrip(const ServeConfig& config, const BucketConfig& buckets,
                            std::string_view location) {
  std::optional<Duration> shortest;
  const auto& round_trips = config.node.peers.simulated_round_trips;
  for (const auto& [region, bucket] : buckets.buckets_by_region) {
    if (GetBucketLocation(bucket).value_or("") != location) continue;
    const auto entry = round_trips.find(region);
    shortest = std::min(shortest.value_or(Duration::max()),
                        entry == round_trips.end() ? Duration::zero() : entry->second);
  }
  return shortest.value_or(Duration::zero());
}

Result<RegionalStores> OpenStores(const ServeConfig& config, const BucketConfig& buckets,
                                  const std::shared_ptr<ConnectionBudget>& connection_budget) {
  std::map<std::string, std::shared_ptr<ObjectStore>> stores_by_location;
  const auto local_entry = buckets.buckets_by_region.find(config.node.region);
  ASSIGN_OR_RETURN(
      const std::string local_location,
      GetBucketLocation(local_entry == buckets.buckets_by_region.end() ? buckets.default_bucket
                                                                       : local_entry->second));
  const auto open_store = [&](S3StoreOptions bucket) -> Result<std::shared_ptr<ObjectStore>> {
    ASSIGN_OR_RETURN(const std::string location, GetBucketLocation(bucket));
    std::shared_ptr<ObjectStore>& store = stores_by_location[location];
    if (store) return store;
    bucket.is_remote = location != local_location;
    ASSIGN_OR_RETURN(store, CreateS3Store(bucket, connection_budget));
    const Duration round_trip = GetBucketRoundTrip(config, buckets, location);
    if (round_trip > Duration::zero()) store = CreateDelayedStore(store, round_trip);
    StoreSchedulerOptions options = config.scheduler;
    options.bucket_name = bucket.bucket;
    options.is_remote = bucket.is_remote;
    return store = CreateScheduledStore(store, options);
  };
  RegionalStores stores;
  ASSIGN_OR_RETURN(stores.default_store, open_store(buckets.default_bucket));
  for (const auto& [region, bucket] : buckets.buckets_by_region) {
    ASSIGN_OR_RETURN(stores.stores_by_region[region], open_store(bucket));
  }
  return stores;
}

Result<std::shared_ptr<ObjectStore>> OpenBackupStore(
    const ServeConfig& config, const BucketConfig& buckets,
    const std::shared_ptr<ConnectionBudget>& connection_budget) {
  const S3StoreOptions& bucket = *buckets.backup_bucket;
  ASSIGN_OR_RETURN(const std::string location, GetBucketLocation(bucket));
  const auto is_same = [&](const S3StoreOptions& other) {
    return GetBucketLocation(other).value_or("") == location;
  };
  // Each would collect the other's layers.
  if (is_same(buckets.default_bucket) ||
      std::ranges::any_of(buckets.buckets_by_region | std::views::values, is_same) ||
      (buckets.cache_bucket && is_same(*buckets.cache_bucket))) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "backup_store must differ from store, region_store and cache_store");
  }
  ASSIGN_OR_RETURN(std::shared_ptr<ObjectStore> store, CreateS3Store(bucket, connection_budget));
  const auto& round_trips = config.node.peers.simulated_round_trips;
  if (const auto entry = round_trips.find(config.node.database.backup.region);
      entry != round_trips.end())
    store = CreateDelayedStore(store, entry->second);
  StoreSchedulerOptions options = config.scheduler;
  options.bucket_name = bucket.bucket;
  return CreateScheduledStore(store, options);
}

// A node serves its own region's databases without the other buckets, so only one that answers
// wrongly prevents the start. The registry repeats its part when the bucket is needed.
Status IgnoreCatalogOutage(Status status) {
  if (status || !(IsRetryable(status.error().code) || status.HasError(ErrorCode::kOutcomeUnknown)))
    return status;
  spdlog::warn("catalog_unreachable error={:?}", status.error().message);
  return {};
}

Status CheckLocalRegion(const RegionalStores& stores, const NodeOptions& node) {
  const TimePoint deadline = GetTime() + node.start_timeout;
  ObjectStore& store = stores.GetStore(node.region);
  RETURN_IF_ERROR(CheckConditionalWrites(store, deadline));
  // Without the default bucket, only an earlier node's heartbeat shows that `store` is right.
  ASSIGN_OR_RETURN(const bool has_heartbeat, HasRegionHeartbeat(stores, node.region, deadline));
  if (has_heartbeat && &store != stores.default_store.get()) return {};
  return stores.registry->RegisterRegion(node.region, {deadline});
}

Status CheckTableEntry(const RegionalStores& stores, const std::string& region,
                       TimePoint deadline) {
  RETURN_IF_ERROR(stores.registry->VerifyRegion(region, {deadline}));
  RETURN_IF_ERROR(stores.registry->VerifyBucket(stores.GetStore(region), {deadline}));
  // Releases before 0.3.0 used regions without recording them.
  ASSIGN_OR_RETURN(const bool has_heartbeat, HasRegionHeartbeat(stores, region, deadline));
  return has_heartbeat ? stores.registry->RegisterRegion(region, {deadline}) : Status();
}

Status CheckTable(const RegionalStores& stores, TimePoint deadline) {
  ASSIGN_OR_RETURN(std::vector<std::string> regions, stores.registry->ListRegions({deadline}));
  for (const auto& [region, store] : stores.stores_by_region) {
    if (std::ranges::count(regions, region) == 0) regions.push_back(region);
  }
  return RunConcurrently(regions.size(), kMaxConcurrentChecks, [&](size_t index) {
    const Status status = CheckTableEntry(stores, regions[index], deadline);
    return status.HasError(ErrorCode::kInvalidArgument) ? status : Status();
  });
}

}  // namespace

Result<RegionalStores> OpenCheckedStores(const ServeConfig& config, const BucketConfig& buckets,
                                         DatabaseOptions& options) {
  const auto connection_budget = std::make_shared<ConnectionBudget>(config.store_max_connections);
  if (buckets.cache_bucket) {
    ASSIGN_OR_RETURN(auto backend, CreateS3Store(*buckets.cache_bucket, connection_budget));
    options.storage.cache_store = CreateScheduledStore(std::move(backend), config.scheduler);
  }
  std::shared_ptr<ObjectStore> backup_store;
  if (buckets.backup_bucket) {
    ASSIGN_OR_RETURN(backup_store, OpenBackupStore(config, buckets, connection_budget));
  }
  ASSIGN_OR_RETURN(RegionalStores stores, OpenStores(config, buckets, connection_budget));
  stores.registry = std::make_shared<RegionRegistry>(stores, config.node.region);
  const TimePoint deadline = GetTime() + kRemoteCheckTimeout;
  std::vector<std::function<Status()>> checks = {
      [&] { return CheckLocalRegion(stores, config.node); },
      [&] { return IgnoreCatalogOutage(CheckTable(stores, deadline)); }};
  if (&stores.GetStore(config.node.region) != stores.default_store.get()) {
    checks.emplace_back([&] {
      return IgnoreCatalogOutage(CheckConditionalWrites(*stores.default_store, deadline));
    });
  }
  RETURN_IF_ERROR(
      RunConcurrently(checks.size(), checks.size(), [&](size_t index) { return checks[index](); }));
  if (backup_store) {
    ASSIGN_OR_RETURN(options.backup.cluster.id,
                     ReadClusterId(stores.GetStore(config.node.region),
                                   {GetTime() + config.node.start_timeout}));
    const S3StoreOptions& bucket = buckets.default_bucket;
    options.backup.cluster.store_url = fmt::format("s3://{}/{}", bucket.bucket, bucket.prefix);
    // After the other checks, which give this cluster's buckets their identities.
    ASSIGN_OR_RETURN(options.backup.store,
                     CreateCheckedBackupStore(backup_store, GetTime() + kRemoteCheckTimeout));
  }
  return stores;
}

}  // namespace wakedb
