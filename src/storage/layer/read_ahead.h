#pragma once

#include "storage/layer/page_locator.h"

namespace wakedb {

// The fallback for reads that runahead cannot predict: a share of the missed page's B-tree that
// grows with `serial_miss_count` (see ReadContext), nearest blocks first.
std::vector<BlockRequest> SelectReadAheadBlocks(PageLocator& locator, const BlockRequest& miss,
                                                uint32_t serial_miss_count);

// Returns the pages that are in the few layers with most of them. Updates scatter the adjacent
// leaves of a table over layers, and each layer takes a request.
std::vector<PageNumber> SelectPagesOfFewLayers(PageLocator& locator,
                                               std::span<const PageNumber> page_numbers);

}  // namespace wakedb
