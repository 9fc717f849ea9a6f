#pragma once

// The payload of a kPageChanges record. See docs/formats/storage.md.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "log/record.h"
#include "storage/recent_requests.h"

namespace wakedb {

// The values are stored. journal/page-deltas.md compares them.
enum class PageEncoding : uint8_t {
  kXor,  // Runs of the XOR with the previous image.
  // Runs that apply to zeros, so reading the page needs no layer. Off because it multiplies the log
  // bytes. Turn it on only where commits replace most of each page that they change.
  kImage,
  // A zstd frame with the previous image as its prefix: the fewest bytes when cells move. Off
  // because it costs CPU on the one writer. Turn it on where replication bandwidth is scarce.
  kDictionary,
  kMaxValue = kDictionary,
};

struct PageDelta {
  PageNumber page_number = 0;
  PageEncoding encoding = PageEncoding::kXor;
  // Of the resulting page.
  uint64_t checksum = 0;
  // A view into the record.
  std::string_view bytes;
};

class PageDeltaEncoder {
 public:
  // A page that the commit adds is always kImage.
  explicit PageDeltaEncoder(PageEncoding encoding = PageEncoding::kXor);

  // Page numbers must ascend. `previous_image` is empty for a page that was absent or free.
  void AddPage(PageNumber page_number, std::string_view previous_image, std::string_view image,
               uint64_t checksum);
  std::string TakePayload();
  // The total size of the kImage deltas.
  size_t GetImageBytes() const { return image_bytes_; }

 private:
  const PageEncoding encoding_;
  std::string payload_;
  std::string delta_bytes_;
  size_t image_bytes_ = 0;
  PageNumber previous_page_number_ = 0;
};

// Adds `key` to a result of TakePayload(). It needs format level 5.
void AppendRequestKey(std::string& payload, const RequestKey& key);
std::optional<RequestKey> FindRequestKey(const LogRecord& record);

// Validates the whole payload, including that it has an image of every page after
// `previous_page_count`. Fails with kCorrupt.
Result<std::vector<PageDelta>> DecodePageDeltas(const LogRecord& record, uint32_t page_size,
                                                PageNumber previous_page_count);

// Turns the previous image in `page`, or zeros for kImage, into the result of a decoded delta. A
// second application of kXor undoes the first. Fails with kCorrupt.
Status ApplyPageDelta(const PageDelta& delta, std::span<char> page);

}  // namespace wakedb
