#pragma once

#include "storage/layer/page_locator.h"

namespace wakedb {

// The fallback for reads that runahead cannot predict: a share of the missed page's B-tree that
// grows with `serial_miss_count` (see ReadContext), nearest blocks first.
std::vector<BlockRequest> SelectReadAheadBlocks(PageLocator& locator, const BlockRequest& miss,
                                                uint32_t serial_miss_count);

}  // namespace wakedb
