#pragma once

#include "cli/serve_config.h"

namespace wakedb {

// Opens a node's buckets. Fails if one cannot fence writers, or if `buckets` contradicts the
// mapping of regions to buckets that the cluster has recorded.
// Also opens `cache_store` and `backup_store` in `options`, without a request: a node serves
// without those buckets.
Result<RegionalStores> OpenCheckedStores(const ServeConfig& config, const BucketConfig& buckets,
                                         DatabaseOptions& options);

}  // namespace wakedb
