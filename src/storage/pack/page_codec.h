#pragma once

// Compresses single pages without loss. See docs/formats/storage.md.

#include <string>

#include "storage/page.h"

namespace wakedb {

std::string EncodePackedPage(std::string_view image);

// Returns null if `bytes` is not the encoding of a page of `page_size` bytes.
PageRef DecodePackedPage(std::string_view bytes, uint32_t page_size);

}  // namespace wakedb
