#pragma once

#include <array>
#include <mutex>
#include <vector>

#include "storage/storage_engine.h"

namespace wakedb {

// Detects scans in the page cache misses of one database. It allows gaps, because the pages of
// tables and indexes interleave, and follows several scans at once. Thread-safe.
class ReadAheadDetector {
 public:
  ReadAheadDetector(const StorageOptions& options, uint32_t page_size);

  // Returns the pages to prefetch, usually none.
  std::vector<PageNumber> RecordMiss(PageNumber page_number, PageNumber page_count);

 private:
  // Positions count block-sized ranges of page numbers.
  struct Scan {
    uint64_t position = 0;
    uint64_t step_count = 0;
    uint64_t prefetch_end = 0;
    // 0 if the entry is unused.
    uint64_t last_miss_number = 0;
  };

  const uint64_t pages_per_block_;
  const uint64_t max_window_blocks_;

  std::mutex mutex_;
  std::array<Scan, 8> scans_;
  uint64_t miss_count_ = 0;
};

}  // namespace wakedb
