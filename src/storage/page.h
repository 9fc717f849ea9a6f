#pragma once

// Page images and sets of page numbers.

#include <cstring>
#include <memory>
#include <roaring/roaring.hh>
#include <string_view>

#include "base/checksum.h"
#include "runtime/runtime.h"
#include "storage/snapshot.h"

namespace wakedb {

using PageSet = Roaring;

// Names the B-tree of a page by its root page. It is a hint, which only affects where the page is
// stored. The values from kFirstShape on stand for all trees with one shape of records.
enum class TreeId : uint32_t {
  kUnknown = 0,
  kSchema = 1,
  kFirstShape = 1U << 31,
  kMaxValue = UINT32_MAX,
};

constexpr bool IsRootPage(TreeId id) { return id != TreeId::kUnknown && id < TreeId::kFirstShape; }

// Both bounds are inclusive. The set is empty if `first_page` is above `last_page`.
inline PageSet MakePageRange(uint64_t first_page, uint64_t last_page) {
  PageSet pages;
  if (first_page <= last_page) pages.addRange(first_page, last_page + 1);
  return pages;
}

// The bytes are uninitialized. make_shared() would append its control block, which moves a page of
// 4 KiB to the allocator's size class of 5 KiB.
inline std::shared_ptr<char[]> AllocatePage(size_t page_size) {
  return {std::allocator<char>().allocate(page_size),
          [page_size](char* image) { std::allocator<char>().deallocate(image, page_size); }};
}

inline std::shared_ptr<char[]> CopyPage(std::string_view image) {
  auto copy = AllocatePage(image.size());
  std::memcpy(copy.get(), image.data(), image.size());
  return copy;
}

// Returns zeros for any page size.
inline PageRef GetZeroPage() {
  static constexpr char kZeros[64 * kKiB] = {};
  return {PageRef(), kZeros};
}

inline uint64_t ComputePageChecksum(PageNumber page_number, const PageRef& image,
                                    uint32_t page_size) {
  return ComputeChecksum({image.get(), page_size}, page_number);
}

inline uint64_t CombinePageChecksums(std::span<const PageNumber> page_numbers,
                                     std::span<const PageRef> images, uint32_t page_size) {
  uint64_t checksum = 0;
  for (size_t i = 0; i < images.size(); ++i) {
    checksum ^= ComputePageChecksum(page_numbers[i], images[i], page_size);
  }
  return checksum;
}

// Runs `task`, which processes `size_bytes`, on the thread pool unless the switch would cost more.
inline void RunCpuTask(size_t size_bytes, Task task) {
  if (size_bytes <= 128 * kKiB) {
    task();
  } else {
    RunBlocking(std::move(task));
  }
}

}  // namespace wakedb
