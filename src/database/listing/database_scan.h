#pragma once

#include "database/api/administration.h"
#include "database/common/catalog.h"

namespace wakedb {

// One LIST of each partition covers about this many names.
inline constexpr size_t kMaxScanCount = 16000;

// Returns the databases that match `filter` among the next names after `start_after`. It reads at
// most `max_count` manifests. The result's cursor is a name.
Result<DatabaseListing> ScanDatabases(const NodeContext& node, Catalog& catalog,
                                      const ListingFilter& filter, const std::string& start_after,
                                      size_t max_count);

}  // namespace wakedb
