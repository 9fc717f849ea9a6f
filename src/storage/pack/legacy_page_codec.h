#pragma once

#include "storage/page.h"

namespace wakedb {

// Like DecodePackedPage(), for the encoding of pack versions 1 and 2.
PageRef DecodeLegacyPackedPage(std::string_view bytes, uint32_t page_size);

}  // namespace wakedb
