#include "store/region_registry.h"

#include <spdlog/spdlog.h>

#include "base/envelope.h"
#include "runtime/runtime.h"
#include "store/conditional_write_check.h"

namespace wakedb {
namespace {

constexpr char kBucketIdentityKey[] = "cluster/identity/bucket";
constexpr std::string_view kRegionRecordPrefix = "cluster/identity/regions/";
constexpr size_t kListPageSize = 1000;

struct BucketIdentity {
  static constexpr ObjectFormat kFormat{"WKBI", 1};

  UniqueId bucket_id;
  // Zero in a `backup_store`.
  UniqueId default_bucket_id;

  WAKEDB_FIELDS(bucket_id, default_bucket_id)
};

struct RegionRecord {
  static constexpr ObjectFormat kFormat{"WKRB", 1};

  UniqueId bucket_id;

  WAKEDB_FIELDS(bucket_id)
};

std::string MakeRegionRecordKey(std::string_view region) {
  return fmt::format("{}{}", kRegionRecordPrefix, region);
}

template <typename T>
Result<T> ReadObject(ObjectStore& store, const std::string& key, const StoreContext& context) {
  ASSIGN_OR_RETURN(const StoredObject object, store.GetObject(key, std::nullopt, context));
  return DecodeObject<T>(object.bytes, key);
}

// Succeeds if `key` exists afterwards, with `bytes` or with those of a concurrent creator.
Status CreateObject(ObjectStore& store, const std::string& key, std::string bytes,
                    const StoreContext& context) {
  const auto etag =
      store.PutObject(key, ShareBytes(std::move(bytes)), PutCondition::RequireAbsent(), context);
  if (etag || store.GetObject(key, std::nullopt, context)) return {};
  return MakeError(ErrorCode::kUnavailable, "{}", etag.error().message);
}

// No database needs these objects, so their damage must not make one unavailable.
template <typename T>
bool ReportDamage(const Result<T>& result) {
  if (!result.HasError(ErrorCode::kCorrupt)) return false;
  spdlog::error("identity_unreadable error={:?}", result.error().message);
  return true;
}

}  // namespace

Status RegionRegistry::VerifyRegion(std::string_view region, const StoreContext& context) {
  if (IsVerified(region)) return {};
  const std::string key = MakeRegionRecordKey(region);
  const auto record = ReadObject<RegionRecord>(*stores_.default_store, key, context);
  if (record.HasError(ErrorCode::kNotFound)) return {};
  const auto compare_ids = [&]() -> Status {
    RETURN_IF_ERROR(record);
    ObjectStore& store = stores_.GetStore(region);
    const Result<UniqueId> bucket_id = ReadBucketId(store, context);
    if (!bucket_id.HasError(ErrorCode::kNotFound)) RETURN_IF_ERROR(bucket_id);
    if (bucket_id && *bucket_id == record->bucket_id) return {};
    return MakeError(ErrorCode::kInvalidArgument,
                     "this node maps region {} to the bucket of {}, but object {} records another "
                     "bucket: give all nodes the same region_store table",
                     region, GetSettingName(store), key);
  };
  if (const Status status = compare_ids(); !ReportDamage(status)) RETURN_IF_ERROR(status);
  const std::lock_guard lock(mutex_);
  verified_regions_.emplace(region);
  return {};
}

Status RegionRegistry::RegisterRegion(std::string_view region, const StoreContext& context) {
  RETURN_IF_ERROR(VerifyRegion(region, context));
  if (IsVerified(region)) return {};
  const Result<UniqueId> bucket_id = ReadOrCreateBucketId(stores_.GetStore(region), context);
  if (ReportDamage(bucket_id)) return {};
  RETURN_IF_ERROR(bucket_id);
  RETURN_IF_ERROR(CreateObject(*stores_.default_store, MakeRegionRecordKey(region),
                               EncodeObject(RegionRecord{*bucket_id}), context));
  return VerifyRegion(region, context);
}

Status RegionRegistry::VerifyBucket(ObjectStore& store, const StoreContext& context) {
  const Result<UniqueId> bucket_id = ReadBucketId(store, context);
  if (bucket_id || bucket_id.HasError(ErrorCode::kNotFound) || ReportDamage(bucket_id)) return {};
  return std::unexpected(bucket_id.error());
}

Result<std::vector<std::string>> RegionRegistry::ListRegions(const StoreContext& context) const {
  std::vector<std::string> regions;
  for (std::string last_key;;) {
    ASSIGN_OR_RETURN(const ObjectListing listing,
                     stores_.default_store->ListObjects(std::string(kRegionRecordPrefix), last_key,
                                                        kListPageSize, context));
    for (const ObjectInfo& object : listing.objects)
      regions.push_back(object.key.substr(kRegionRecordPrefix.size()));
    if (!listing.is_truncated) return regions;
    last_key = listing.objects.back().key;
  }
}

bool RegionRegistry::IsVerified(std::string_view region) {
  const std::lock_guard lock(mutex_);
  return verified_regions_.contains(region);
}

Result<UniqueId> RegionRegistry::ReadBucketId(ObjectStore& store, const StoreContext& context) {
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [bucket_id, known_store] : stores_by_id_) {
      if (known_store == &store) return bucket_id;
    }
  }
  ASSIGN_OR_RETURN(const auto identity,
                   ReadObject<BucketIdentity>(store, kBucketIdentityKey, context));
  if (identity.default_bucket_id == UniqueId()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "object {} shows that the bucket of {} is a backup_store: use another bucket "
                     "or prefix",
                     kBucketIdentityKey, GetSettingName(store));
  }
  Result<UniqueId> default_id = identity.bucket_id;
  if (&store != stores_.default_store.get())
    default_id = ReadBucketId(*stores_.default_store, context);
  if (!default_id.HasError(ErrorCode::kNotFound)) RETURN_IF_ERROR(default_id);
  if (!default_id || *default_id != identity.default_bucket_id) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "object {} in the bucket of {} belongs to a cluster with another default "
                     "bucket: give all nodes the same store",
                     kBucketIdentityKey, GetSettingName(store));
  }
  const std::lock_guard lock(mutex_);
  const ObjectStore* const known_store =
      stores_by_id_.try_emplace(identity.bucket_id, &store).first->second;
  if (known_store == &store) return identity.bucket_id;
  return MakeError(ErrorCode::kInvalidArgument,
                   "{} and {} name one bucket, or copies of it, by different URLs: use one URL "
                   "and endpoint for both",
                   GetSettingName(*known_store), GetSettingName(store));
}

Result<UniqueId> RegionRegistry::ReadOrCreateBucketId(ObjectStore& store,
                                                      const StoreContext& context) {
  Result<UniqueId> stored_id = ReadBucketId(store, context);
  if (!stored_id.HasError(ErrorCode::kNotFound)) return stored_id;
  const UniqueId bucket_id = GenerateUniqueId();
  BucketIdentity identity{bucket_id, bucket_id};
  if (&store != stores_.default_store.get()) {
    ASSIGN_OR_RETURN(identity.default_bucket_id,
                     ReadOrCreateBucketId(*stores_.default_store, context));
  }
  // A node checks its own region's bucket at every start, but this bucket may never have a node.
  if (&store != &stores_.GetStore(local_region_))
    RETURN_IF_ERROR(CheckConditionalWrites(store, context.deadline));
  RETURN_IF_ERROR(CreateObject(store, kBucketIdentityKey, EncodeObject(identity), context));
  return ReadBucketId(store, context);
}

std::string RegionRegistry::GetSettingName(const ObjectStore& store) const {
  for (const auto& [region, regional_store] : stores_.stores_by_region) {
    if (regional_store.get() == &store && regional_store != stores_.default_store)
      return "region_store." + region;
  }
  return "store";
}

Result<UniqueId> ReadClusterId(ObjectStore& store, const StoreContext& context) {
  const auto identity = ReadObject<BucketIdentity>(store, kBucketIdentityKey, context);
  if (identity.HasError(ErrorCode::kNotFound) || ReportDamage(identity)) return UniqueId();
  RETURN_IF_ERROR(identity);
  return identity->default_bucket_id;
}

Result<UniqueId> ReserveBackupBucket(ObjectStore& backup_store, const StoreContext& context) {
  auto identity = ReadObject<BucketIdentity>(backup_store, kBucketIdentityKey, context);
  if (identity.HasError(ErrorCode::kNotFound)) {
    RETURN_IF_ERROR(CreateObject(backup_store, kBucketIdentityKey,
                                 EncodeObject(BucketIdentity{GenerateUniqueId()}), context));
    identity = ReadObject<BucketIdentity>(backup_store, kBucketIdentityKey, context);
  }
  if (ReportDamage(identity)) return UniqueId();
  RETURN_IF_ERROR(identity);
  if (identity->default_bucket_id == UniqueId()) return identity->bucket_id;
  return MakeError(ErrorCode::kInvalidArgument,
                   "object {} shows that a cluster uses this bucket as its store or region_store: "
                   "use another bucket or prefix",
                   kBucketIdentityKey);
}

}  // namespace wakedb
