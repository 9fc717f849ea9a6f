#pragma once

// The payload of a kPageChanges record. See docs/formats/storage.md.

#include <string>
#include <string_view>
#include <vector>

#include "log/record.h"

namespace wakedb {

struct PageDelta {
  PageNumber page_number = 0;
  // Whether `runs` apply to zeros instead of the previous image.
  bool is_image = false;
  // Of the resulting page.
  uint64_t checksum = 0;
  // A view into the record.
  std::string_view runs;
};

class PageDeltaEncoder {
 public:
  PageDeltaEncoder();

  // Page numbers must ascend. `previous_image` is empty for a page that the commit adds.
  void AddPage(PageNumber page_number, std::string_view previous_image, std::string_view image,
               uint64_t checksum);
  std::string TakePayload();

 private:
  std::string payload_;
  std::string runs_;
  PageNumber previous_page_number_ = 0;
};

// Validates the whole payload, including that it has an image of every page after
// `previous_page_count`. Fails with kCorrupt.
Result<std::vector<PageDelta>> DecodePageDeltas(const LogRecord& record, uint32_t page_size,
                                                PageNumber previous_page_count);

// XORs validated `runs` into `page`. A second application undoes the first.
void ApplyRuns(std::string_view runs, char* page);

}  // namespace wakedb
