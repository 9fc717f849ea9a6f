#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include "base/envelope.h"
#include "storage/cache/extent_map.h"
#include "store/object_store.h"

namespace wakedb {

// Lists a database's complete layers in `cache_store`. It is a hint: any part can be missing.
struct CacheDirectoryObject {
  static constexpr ObjectFormat kFormat{"WKCS", 1};

  // Ascending fingerprints.
  std::vector<uint64_t> layers;
  WallTime write_time;

  WAKEDB_FIELDS(layers, write_time)
};

// The objects in `cache_store` (docs/formats/storage.md). Each database has its own copies, in
// parts that bound the memory of an upload. It stores what it is given, and decides nothing.
// Thread-safe.
class CacheBucket {
 public:
  static constexpr size_t kPartitionCount = 256;

  explicit CacheBucket(ObjectStore& store) : store_(store) {}

  // A missing or damaged directory is empty.
  Result<CacheDirectoryObject> ReadDirectory(DatabaseId database_id, const StoreContext& context);
  Status WriteDirectory(DatabaseId database_id, const CacheDirectoryObject& directory,
                        const StoreContext& context);

  // Returns no bytes if a part is missing or too short.
  Result<std::string> ReadRange(DatabaseId database_id, const CachedObjectInfo& layer,
                                ByteRange range, const StoreContext& context);
  // `offset` is a multiple of kCopyChunkBytes.
  Status WritePart(DatabaseId database_id, const CachedObjectInfo& layer, uint64_t offset,
                   std::string bytes, const StoreContext& context);

  // Deletes the parts of all other layers, and returns the fingerprints of the complete ones.
  Result<std::vector<uint64_t>> RetainLayers(DatabaseId database_id,
                                             std::span<const CachedObjectInfo> layers,
                                             const StoreContext& context);
  Status EraseDatabase(DatabaseId database_id, const StoreContext& context);
  // Deletes the databases whose directory was written before `min_time`, and every object of the
  // databases or storage ids in `purged_ids`. Returns the size of the remaining objects.
  Result<uint64_t> SweepPartition(size_t index, WallTime min_time,
                                  const absl::flat_hash_set<UniqueId>& purged_ids,
                                  const StoreContext& context);

 private:
  // Calls `should_delete` for each object with `prefix`, in key order.
  Status DeleteObjects(const std::string& prefix,
                       absl::FunctionRef<bool(const ObjectInfo&)> should_delete,
                       const StoreContext& context);

  ObjectStore& store_;
};

}  // namespace wakedb
