#pragma once

#include "cli/serve_config.h"

namespace wakedb {

// Opens a node's buckets. Fails if one cannot fence writers, or if `buckets` contradicts the
// mapping of regions to buckets that the cluster has recorded.
// Also sets `cache_store` if one is configured, without a check: a node serves without that bucket.
Result<RegionalStores> OpenCheckedStores(const ServeConfig& config, const BucketConfig& buckets,
                                         std::shared_ptr<ObjectStore>& cache_store);

}  // namespace wakedb
