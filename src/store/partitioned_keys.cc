#include "store/partitioned_keys.h"

#include <algorithm>

#include "base/checksum.h"
#include "runtime/sync.h"

namespace wakedb {
namespace {

constexpr size_t kPartitionPrefixSize = 2;

}  // namespace

std::string AddPartitionPrefix(size_t partition_index, std::string_view path) {
  return fmt::format("{:x}/{}", partition_index, path);
}

std::string MakePartitionedKey(std::string_view path) {
  return AddPartitionPrefix(ComputeChecksum(path) % kPartitionCount, path);
}

// Maps each hexadecimal digit to its value.
size_t GetPartitionIndex(std::string_view key) {
  const unsigned char first_byte = key.empty() ? 0 : key.front();
  return (first_byte > '9' ? first_byte + 9 : first_byte) % kPartitionCount;
}

Result<ObjectListing> ListPartitionedPaths(ObjectStore& store, const std::string& path_prefix,
                                           const std::string& start_after_path, size_t max_count,
                                           const StoreContext& context) {
  ObjectListing merged;
  RETURN_IF_ERROR(RunConcurrently(kPartitionCount, kPartitionCount, [&](size_t index) -> Status {
    const std::string start_after =
        start_after_path.empty() ? "" : AddPartitionPrefix(index, start_after_path);
    ASSIGN_OR_RETURN(
        ObjectListing listing,
        store.ListObjects(AddPartitionPrefix(index, path_prefix), start_after, max_count, context));
    merged.is_truncated |= listing.is_truncated;
    for (ObjectInfo& object : listing.objects) {
      object.key.erase(0, kPartitionPrefixSize);
      merged.objects.push_back(std::move(object));
    }
    return {};
  }));
  // A truncated partition returned `max_count` paths, so none is missing from the first
  // `max_count`.
  std::ranges::sort(merged.objects, {}, &ObjectInfo::key);
  merged.TruncateObjects(max_count);
  return merged;
}

Status VisitPartitionedPaths(ObjectStore& store, const std::string& path_prefix, size_t concurrency,
                             const StoreContext& context,
                             const std::function<Status(const ObjectInfo&)>& visit_object) {
  constexpr size_t kListPageSize = 1000;
  const size_t partition_concurrency = std::max<size_t>(1, concurrency / kPartitionCount);
  return RunConcurrently(kPartitionCount, concurrency, [&](size_t partition_index) -> Status {
    const std::string key_prefix = AddPartitionPrefix(partition_index, path_prefix);
    for (std::string cursor;;) {
      ASSIGN_OR_RETURN(ObjectListing listing,
                       store.ListObjects(key_prefix, cursor, kListPageSize, context));
      if (listing.is_truncated) cursor = listing.objects.back().key;
      RETURN_IF_ERROR(
          RunConcurrently(listing.objects.size(), partition_concurrency, [&](size_t index) {
            listing.objects[index].key.erase(0, kPartitionPrefixSize);
            return visit_object(listing.objects[index]);
          }));
      if (!listing.is_truncated) return {};
    }
  });
}

}  // namespace wakedb
