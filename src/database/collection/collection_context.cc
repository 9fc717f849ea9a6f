#include "database/collection/collection_context.h"

#include "base/metrics.h"
#include "runtime/sync.h"
#include "store/partitioned_keys.h"

namespace wakedb {

Status CollectionContext::DeletePaths(std::span<const std::string> paths) const {
  constexpr size_t kDeleteConcurrency = 16;
  static auto& deleted_count = RegisterCounter("wakedb_collection_deleted_objects_total",
                                               "Objects deleted by garbage collection.");
  return RunConcurrently(paths.size(), kDeleteConcurrency, [&](size_t index) -> Status {
    RETURN_IF_ERROR(store.DeleteObject(MakePartitionedKey(paths[index]), request));
    deleted_count.Increment();
    return {};
  });
}

}  // namespace wakedb
