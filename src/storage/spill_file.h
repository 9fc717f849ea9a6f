#pragma once

#include <array>
#include <map>
#include <memory>

#include "runtime/disk.h"
#include "storage/page_stream.h"

namespace wakedb {

// Page images in a sparse temporary file, each at its offset in the database. Their checksums stay
// in memory, 8 bytes per page. Reads may run concurrently on one worker.
class SpillFile {
 public:
  SpillFile(std::unique_ptr<TemporaryFile> file, uint32_t page_size)
      : file_(std::move(file)), page_size_(page_size) {}

  const PageSet& GetPages() const { return pages_; }

  Status WritePages(const PageBatch& batch);
  // `page_numbers` ascend and are all in GetPages(). A checksum mismatch is kUnavailable, because
  // the transaction can be retried.
  Result<std::vector<PageRef>> ReadPages(std::span<const PageNumber> page_numbers);
  void TruncatePages(PageNumber page_count) { pages_ &= MakePageRange(1, page_count); }

 private:
  static constexpr size_t kChecksumsPerChunk = 128;

  uint64_t& GetChecksum(PageNumber page_number) {
    return checksums_[page_number / kChecksumsPerChunk][page_number % kChecksumsPerChunk];
  }
  uint64_t GetOffset(PageNumber page_number) const {
    return uint64_t{page_number - 1} * page_size_;
  }

  const std::unique_ptr<TemporaryFile> file_;
  const uint32_t page_size_;
  PageSet pages_;
  std::map<uint32_t, std::array<uint64_t, kChecksumsPerChunk>> checksums_;
};

}  // namespace wakedb
