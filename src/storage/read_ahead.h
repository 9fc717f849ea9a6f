#pragma once

#include <array>
#include <mutex>
#include <vector>

#include "storage/storage_engine.h"

namespace wakedb {

// Detects ascending and descending scans in the page cache misses of one database. It allows gaps,
// because the pages of tables and indexes interleave, and follows several scans at once.
// Thread-safe.
class ReadAheadDetector {
 public:
  ReadAheadDetector(const StorageOptions& options, uint32_t page_size);

  // Returns the pages to prefetch, usually none.
  std::vector<PageNumber> RecordMiss(PageNumber page_number, PageNumber page_count);

 private:
  // Positions count block-sized ranges of page numbers. They are negated in a descending scan.
  struct Scan {
    int64_t position = 0;
    int64_t step_count = 0;
    int64_t prefetch_end = INT64_MIN;
    // 0 if the entry is unused.
    uint64_t last_miss_number = 0;
  };

  using ScanTable = std::array<Scan, 8>;

  // Returns the half-open range of positions to prefetch. Needs `mutex_`.
  std::pair<int64_t, int64_t> AdvanceScan(ScanTable& scans, int64_t position) const;

  const int64_t pages_per_block_;
  const int64_t max_window_blocks_;

  std::mutex mutex_;
  ScanTable ascending_scans_;
  ScanTable descending_scans_;
  uint64_t miss_count_ = 0;
};

}  // namespace wakedb
