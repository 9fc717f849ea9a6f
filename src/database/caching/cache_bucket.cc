#include "database/caching/cache_bucket.h"

#include <map>

#include "runtime/sync.h"
#include "storage/cache/copy_policy.h"

namespace wakedb {
namespace {

// Each page of a directory bucket reads the whole directory.
constexpr size_t kListPageSize = 50'000;
constexpr size_t kDeleteConcurrency = 32;
constexpr size_t kIdTextSize = 32;
// The directory sorts before the parts.
constexpr std::string_view kDirectoryName = "directory";
constexpr std::string_view kPartPrefix = "parts/";

std::string MakePartitionPrefix(std::string_view digits) {
  return fmt::format("copies/{}/", digits);
}

std::string MakeDatabasePrefix(DatabaseId database_id) {
  const std::string id = database_id.ToString();
  return fmt::format("{}{}/", MakePartitionPrefix(std::string_view(id).substr(0, 2)), id);
}

std::string MakeDirectoryKey(DatabaseId database_id) {
  return MakeDatabasePrefix(database_id).append(kDirectoryName);
}

std::string MakePartKey(DatabaseId database_id, const CachedObjectInfo& layer, uint64_t offset) {
  return fmt::format("{}{}{}-{:016x}-{}", MakeDatabasePrefix(database_id), kPartPrefix,
                     layer.storage_id.ToString(), layer.fingerprint, offset / kCopyChunkBytes);
}

// Removes an id and the character after it from `path`.
std::optional<UniqueId> ConsumeId(std::string_view& path) {
  const auto id = UniqueId::ParseHex(path.substr(0, kIdTextSize));
  path.remove_prefix(std::min(path.size(), kIdTextSize + 1));
  return id;
}

}  // namespace

Result<CacheDirectoryObject> CacheBucket::ReadDirectory(DatabaseId database_id,
                                                        const StoreContext& context) {
  const std::string key = MakeDirectoryKey(database_id);
  const Result<StoredObject> object = store_.GetObject(key, std::nullopt, context);
  if (object.HasError(ErrorCode::kNotFound)) return CacheDirectoryObject();
  RETURN_IF_ERROR(object);
  return DecodeObject<CacheDirectoryObject>(object->bytes, key).value_or(CacheDirectoryObject());
}

Status CacheBucket::WriteDirectory(DatabaseId database_id, const CacheDirectoryObject& directory,
                                   const StoreContext& context) {
  RETURN_IF_ERROR(store_.PutObject(MakeDirectoryKey(database_id),
                                   ShareBytes(EncodeObject(directory)), {}, context));
  return {};
}

Result<std::string> CacheBucket::ReadRange(DatabaseId database_id, const CachedObjectInfo& layer,
                                           ByteRange range, const StoreContext& context) {
  std::string bytes;
  while (bytes.size() < range.size) {
    const uint64_t offset = range.offset + bytes.size();
    const uint64_t part_offset = offset % kCopyChunkBytes;
    const uint64_t size = std::min(range.size - bytes.size(), kCopyChunkBytes - part_offset);
    Result<StoredObject> part = store_.GetObject(MakePartKey(database_id, layer, offset),
                                                 ByteRange{part_offset, size}, context);
    if (part.HasError(ErrorCode::kNotFound)) return std::string();
    RETURN_IF_ERROR(part);
    if (part->bytes.size() != size) return std::string();
    bytes = bytes.empty() ? std::move(part->bytes) : std::move(bytes) + part->bytes;
  }
  return bytes;
}

Status CacheBucket::WritePart(DatabaseId database_id, const CachedObjectInfo& layer,
                              uint64_t offset, std::string bytes, const StoreContext& context) {
  RETURN_IF_ERROR(store_.PutObject(MakePartKey(database_id, layer, offset),
                                   ShareBytes(std::move(bytes)), {}, context));
  return {};
}

Result<std::vector<uint64_t>> CacheBucket::RetainLayers(DatabaseId database_id,
                                                        std::span<const CachedObjectInfo> layers,
                                                        const StoreContext& context) {
  // By key: the layer's fingerprint and the part's size.
  std::map<std::string, std::pair<uint64_t, uint64_t>> expected_parts;
  // By fingerprint.
  std::map<uint64_t, uint64_t> missing_bytes;
  for (const CachedObjectInfo& layer : layers) {
    missing_bytes[layer.fingerprint] = layer.size_bytes;
    for (uint64_t offset = 0; offset < layer.size_bytes; offset += kCopyChunkBytes) {
      expected_parts[MakePartKey(database_id, layer, offset)] = {
          layer.fingerprint, std::min(kCopyChunkBytes, layer.size_bytes - offset)};
    }
  }
  const auto should_delete = [&](const ObjectInfo& object) {
    const auto part = expected_parts.find(object.key);
    if (part == expected_parts.end() || part->second.second != object.size) return true;
    missing_bytes[part->second.first] -= object.size;
    return false;
  };
  RETURN_IF_ERROR(
      DeleteObjects(MakeDatabasePrefix(database_id).append(kPartPrefix), should_delete, context));
  std::vector<uint64_t> fingerprints;
  for (const auto& [fingerprint, size_bytes] : missing_bytes) {
    if (size_bytes == 0) fingerprints.push_back(fingerprint);
  }
  return fingerprints;
}

Status CacheBucket::EraseDatabase(DatabaseId database_id, const StoreContext& context) {
  return DeleteObjects(
      MakeDatabasePrefix(database_id), [](const ObjectInfo&) { return true; }, context);
}

Result<uint64_t> CacheBucket::SweepPartition(size_t index, WallTime min_time,
                                             const absl::flat_hash_set<UniqueId>& purged_ids,
                                             const StoreContext& context) {
  const std::string prefix = MakePartitionPrefix(fmt::format("{:02x}", index));
  std::optional<DatabaseId> used_id;
  uint64_t size_bytes = 0;
  const auto should_delete = [&](const ObjectInfo& object) {
    std::string_view path = std::string_view(object.key).substr(prefix.size());
    const std::optional<DatabaseId> database_id = ConsumeId(path);
    // The bucket may hold objects of others.
    if (!database_id) return false;
    const bool is_recent = object.modified_time.GetLatestTime() >= min_time;
    if (path == kDirectoryName && is_recent) used_id = database_id;
    path.remove_prefix(std::min(path.size(), kPartPrefix.size()));
    const bool is_purged = purged_ids.contains(*database_id) ||
                           purged_ids.contains(ConsumeId(path).value_or(*database_id));
    if (is_purged || (!is_recent && database_id != used_id)) return true;
    size_bytes += object.size;
    return false;
  };
  RETURN_IF_ERROR(DeleteObjects(prefix, should_delete, context));
  return size_bytes;
}

Status CacheBucket::DeleteObjects(const std::string& prefix,
                                  absl::FunctionRef<bool(const ObjectInfo&)> should_delete,
                                  const StoreContext& context) {
  for (ObjectListing listing{.is_truncated = true}; listing.is_truncated;) {
    const std::string start_after = listing.objects.empty() ? "" : listing.objects.back().key;
    ASSIGN_OR_RETURN(listing, store_.ListObjects(prefix, start_after, kListPageSize, context));
    std::vector<const std::string*> keys;
    for (const ObjectInfo& object : listing.objects) {
      if (should_delete(object)) keys.push_back(&object.key);
    }
    RETURN_IF_ERROR(RunConcurrently(keys.size(), kDeleteConcurrency, [&](size_t index) {
      return store_.DeleteObject(*keys[index], context);
    }));
  }
  return {};
}

}  // namespace wakedb
