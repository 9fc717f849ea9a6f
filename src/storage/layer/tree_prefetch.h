#pragma once

#include "storage/layer/page_locator.h"

namespace wakedb {

// Adds `requests` to `demand`. Appends every block of each B-tree, or of its part in one layer,
// whose scattered reads have now cost as much as fetching all of it. It appends at most `max_bytes`
// for one `demand` (journal/large-cold-statements.md).
void AppendWholeTrees(PageLocator& locator, size_t max_bytes, TreeDemand& demand,
                      std::vector<BlockRequest>& requests);

}  // namespace wakedb
