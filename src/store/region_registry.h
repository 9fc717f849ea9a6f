#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>
#include <set>

#include "base/identifiers.h"
#include "store/regional_stores.h"

namespace wakedb {

// Stored objects name regions, and each node maps them to buckets by its own settings. The registry
// detects a wrong mapping: every bucket has a random id, and the default bucket records the id of
// each region's bucket before that region is used. Neither ever changes.
//
// A contradiction is kInvalidArgument. Thread-safe.
class RegionRegistry {
 public:
  RegionRegistry(RegionalStores stores, std::string local_region)
      : stores_(std::move(stores)), local_region_(std::move(local_region)) {}

  const std::string& GetLocalRegion() const { return local_region_; }

  // Succeeds if `region` has no record, or this node maps it to the recorded bucket. After a match
  // it makes no request.
  Status VerifyRegion(std::string_view region, const StoreContext& context);
  // Like VerifyRegion(), but first records this node's mapping if `region` has no record.
  Status RegisterRegion(std::string_view region, const StoreContext& context);
  // Fails if `store` belongs to another cluster, or is another of this node's stores.
  Status VerifyBucket(ObjectStore& store, const StoreContext& context);

  Result<std::vector<std::string>> ListRegions(const StoreContext& context) const;

 private:
  bool IsVerified(std::string_view region);
  // Makes the checks of VerifyBucket(). kNotFound if the bucket has no id.
  Result<UniqueId> ReadBucketId(ObjectStore& store, const StoreContext& context);
  Result<UniqueId> ReadOrCreateBucketId(ObjectStore& store, const StoreContext& context);
  std::string GetSettingName(const ObjectStore& store) const;

  const RegionalStores stores_;
  const std::string local_region_;
  std::mutex mutex_;
  std::set<std::string, std::less<>> verified_regions_ ABSL_GUARDED_BY(mutex_);
  std::map<UniqueId, const ObjectStore*> stores_by_id_ ABSL_GUARDED_BY(mutex_);
};

// Returns the id of the default bucket of the cluster that uses `store`, or zero if the identity of
// `store` is missing or damaged.
Result<UniqueId> ReadClusterId(ObjectStore& store, const StoreContext& context);

// Gives `backup_store` an identity without a default bucket, which no registry accepts. Fails with
// kInvalidArgument if a cluster keeps its databases in that bucket. Returns the bucket's id, or
// zero if its identity is damaged.
Result<UniqueId> ReserveBackupBucket(ObjectStore& backup_store, const StoreContext& context);

}  // namespace wakedb
