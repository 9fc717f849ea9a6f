#pragma once

// Stores limit the request rate per key prefix, so each key starts with one hexadecimal digit of
// its path's hash: "manifests/shop" is stored as, for example, "7/manifests/shop".

#include <functional>
#include <string>
#include <string_view>

#include "store/object_store.h"

namespace wakedb {

inline constexpr size_t kPartitionCount = 16;

std::string AddPartitionPrefix(size_t partition_index, std::string_view path);

std::string MakePartitionedKey(std::string_view path);

// Returns a value below kPartitionCount, also for a `key` without a partition prefix.
size_t GetPartitionIndex(std::string_view key);

// Lists all 16 partitions in parallel and merges them. The arguments and the returned
// ObjectInfo::key values are paths, without the partition prefix.
Result<ObjectListing> ListPartitionedPaths(ObjectStore& store, const std::string& path_prefix,
                                           const std::string& start_after_path, size_t max_count,
                                           const StoreContext& context);

// Calls `visit_object` for every path with `path_prefix`, in no order, on up to `concurrency`
// fibers of the caller's worker. Returns the first error.
Status VisitPartitionedPaths(ObjectStore& store, const std::string& path_prefix, size_t concurrency,
                             const StoreContext& context,
                             const std::function<Status(const ObjectInfo&)>& visit_object);

}  // namespace wakedb
