#pragma once

#include "cli/serve_config.h"

namespace wakedb {

// Opens a node's buckets. Fails if one cannot fence writers, or if `buckets` contradicts the
// mapping of regions to buckets that the cluster has recorded.
Result<RegionalStores> OpenCheckedStores(const ServeConfig& config, const BucketConfig& buckets);

}  // namespace wakedb
