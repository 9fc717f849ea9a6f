#pragma once

#include <absl/functional/function_ref.h>

#include "storage/layer/layer_set.h"
#include "storage/pack/pack_format.h"

namespace wakedb {

inline constexpr size_t kPagesPerPackRead = 96;

// Adds the pages of `layers` in the order of `page_numbers`. It copies those that a pack in memory
// holds without decoding them, and leaves out the others if `find_image` returns null.
Status AddPagesToPack(const LayerSet& layers, std::span<const PageNumber> page_numbers,
                      absl::FunctionRef<PageRef(PageNumber)> find_image, PackBuilder& builder,
                      ReadContext& context);

}  // namespace wakedb
