#pragma once

// Compresses single pages without loss. An interior B-tree page is first split into columns of
// differences, because its child numbers and rowids mostly ascend in small steps.

#include <string>

#include "storage/page.h"

namespace wakedb {

std::string EncodePackedPage(std::string_view image);

// Returns null if `bytes` is not the encoding of a page of `page_size` bytes.
PageRef DecodePackedPage(std::string_view bytes, uint32_t page_size);

}  // namespace wakedb
