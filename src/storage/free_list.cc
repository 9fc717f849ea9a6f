#include "storage/free_list.h"

#include <algorithm>

#include "storage/btree_page.h"

namespace wakedb {
namespace {

// In page 1, and in a trunk page.
constexpr size_t kFirstTrunkOffset = 32;
constexpr size_t kLeafCountOffset = 4;
constexpr size_t kFirstLeafOffset = 8;

}  // namespace

PageNumber FreeListTrunk::GetNextTrunk() const { return LoadPageNumber(image_); }

size_t FreeListTrunk::GetUsedBytes() const {
  const size_t leaf_count = LoadPageNumber(image_.substr(kLeafCountOffset));
  return std::min(kFirstLeafOffset + leaf_count * sizeof(PageNumber), image_.size());
}

std::vector<PageNumber> FreeListTrunk::ListLeaves() const {
  std::vector<PageNumber> leaves((GetUsedBytes() - kFirstLeafOffset) / sizeof(PageNumber));
  for (size_t index = 0; index < leaves.size(); ++index)
    leaves[index] = LoadPageNumber(image_.substr(kFirstLeafOffset + index * sizeof(PageNumber)));
  return leaves;
}

PageNumber ReadFirstTrunkPage(std::string_view first_page) {
  return LoadPageNumber(first_page.substr(kFirstTrunkOffset));
}

std::vector<PageNumber> ListNextFreePages(const Snapshot& snapshot) {
  const PageRef header = snapshot.FindCachedPage(1);
  if (!header) return {};
  const PageRef image =
      snapshot.FindCachedPage(ReadFirstTrunkPage({header.get(), snapshot.GetPageSize()}));
  if (!image) return {};
  const FreeListTrunk trunk({image.get(), snapshot.GetPageSize()});
  std::vector<PageNumber> page_numbers = trunk.ListLeaves();
  page_numbers.insert(page_numbers.begin(), trunk.GetNextTrunk());
  return page_numbers;
}

}  // namespace wakedb
