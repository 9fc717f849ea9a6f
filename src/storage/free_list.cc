#include "storage/free_list.h"

#include <algorithm>

#include "storage/btree_page.h"

namespace wakedb {
namespace {

// Indexes of 32-bit fields, in page 1 and in a trunk page.
constexpr size_t kFirstTrunkIndex = 8;
constexpr size_t kNextTrunkIndex = 0;
constexpr size_t kLeafCountIndex = 1;
constexpr size_t kFirstLeafIndex = 2;

uint32_t ReadField(const PageRef& page, size_t index) {
  return LoadPageNumber({page.get() + index * sizeof(uint32_t), sizeof(uint32_t)});
}

}  // namespace

std::vector<PageNumber> ListNextFreePages(const Snapshot& snapshot) {
  const PageRef header = snapshot.FindCachedPage(1);
  const PageRef trunk =
      header ? snapshot.FindCachedPage(ReadField(header, kFirstTrunkIndex)) : nullptr;
  if (!trunk) return {};
  const size_t end_index = std::min(kFirstLeafIndex + ReadField(trunk, kLeafCountIndex),
                                    snapshot.GetPageSize() / sizeof(uint32_t));
  std::vector<PageNumber> page_numbers = {ReadField(trunk, kNextTrunkIndex)};
  for (size_t index = kFirstLeafIndex; index < end_index; ++index)
    page_numbers.push_back(ReadField(trunk, index));
  return page_numbers;
}

}  // namespace wakedb
