#include "storage/read_ahead.h"

#include <algorithm>

namespace wakedb {
namespace {

constexpr int64_t kMaxStepBlocks = 8;
// A B-tree descent can take fewer ascending steps by chance.
constexpr int64_t kMinStepCount = 3;
// Bounds the bytes that a scan prefetches as a multiple of those that it has read.
constexpr int64_t kWindowBlocksPerStep = 4;
constexpr size_t kMaxWindowBytes = 64 * kMiB;

size_t GetMaxWindowBytes(const StorageOptions& options) {
  // The window and the pages copied from it must fit in one database's share of probation.
  return options.read_ahead ? std::min(kMaxWindowBytes, options.memory_cache_bytes / 24) : 0;
}

}  // namespace

ReadAheadDetector::ReadAheadDetector(const StorageOptions& options, uint32_t page_size)
    : pages_per_block_(std::max<size_t>(options.block_bytes / page_size, 1)),
      max_window_blocks_(GetMaxWindowBytes(options) / (pages_per_block_ * page_size)) {}

std::vector<PageNumber> ReadAheadDetector::RecordMiss(PageNumber page_number,
                                                      PageNumber page_count) {
  if (max_window_blocks_ == 0) return {};
  const int64_t position = (page_number - 1) / pages_per_block_;
  const std::lock_guard lock(mutex_);
  ++miss_count_;
  std::vector<PageNumber> page_numbers;
  const auto add_pages = [&](int64_t begin, int64_t end) {
    const int64_t last_page = std::min<int64_t>(end * pages_per_block_, page_count);
    for (int64_t page = std::max<int64_t>(begin, 0) * pages_per_block_ + 1; page <= last_page;
         ++page) {
      page_numbers.push_back(page);
    }
  };
  const auto [negated_begin, negated_end] = AdvanceScan(descending_scans_, -position);
  add_pages(1 - negated_end, 1 - negated_begin);
  const auto [begin, end] = AdvanceScan(ascending_scans_, position);
  add_pages(begin, end);
  return page_numbers;
}

std::pair<int64_t, int64_t> ReadAheadDetector::AdvanceScan(ScanTable& scans,
                                                           int64_t position) const {
  const auto scan = std::ranges::find_if(scans, [&](const Scan& candidate) {
    return candidate.last_miss_number != 0 && position + kMaxStepBlocks >= candidate.position &&
           position <= candidate.position + kMaxStepBlocks;
  });
  if (scan == scans.end()) {
    *std::ranges::min_element(scans, {}, &Scan::last_miss_number) = {
        .position = position, .last_miss_number = miss_count_};
    return {};
  }
  scan->last_miss_number = miss_count_;
  if (position <= scan->position) return {};
  scan->position = position;
  if (++scan->step_count < kMinStepCount) return {};

  const int64_t window = std::min(scan->step_count * kWindowBlocksPerStep, max_window_blocks_);
  const int64_t begin = std::max(scan->prefetch_end, position + 1);
  const int64_t end = position + 1 + window;
  if (end < begin + window / 4) return {};  // Larger increments merge into fewer requests.
  scan->prefetch_end = end;
  return {begin, end};
}

}  // namespace wakedb
