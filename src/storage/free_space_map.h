#pragma once

#include <vector>

#include "runtime/memory_budget.h"
#include "storage/btree_page.h"
#include "storage/layer/layer_set.h"

namespace wakedb {

// The bytes of a SQLite file that no row uses, and that can still hold deleted ones: free pages,
// the space between cells, and the ends of overflow chains (journal/export-free-space.md).
class FreeSpaceMap {
 public:
  // Call it once, first. It reads every page, because the end of an overflow chain can precede the
  // cell that gives its length. Fails with kCorrupt if a page has two uses or is malformed, since
  // erasing could then destroy a row.
  Status SurveyPages(const LayerSet& layers, ReadContext& context);

  // Overwrites the free space of `image` with zeros. Needs no runtime.
  void EraseFreeSpace(PageNumber page_number, std::span<char> image) const;

 private:
  Status ReadFreeList(const LayerSet& layers, PageNumber first_trunk, ReadContext& context);
  Status CheckSchemaRoots(const LayerSet& layers, ReadContext& context) const;
  Status SurveyPage(PageNumber page_number, std::string_view image);
  Status FollowChain(const OverflowChain& chain);

  Status CheckIsInUse(PageNumber page_number) const;
  bool IsPointerMapPage(PageNumber page_number) const;

  PageNumber page_count_ = 0;
  size_t page_size_ = 0;
  size_t usable_size_ = 0;
  bool has_pointer_map_ = false;

  MemoryReservation reservation_;
  // With the trunk pages.
  PageSet free_pages_;
  PageSet trunk_pages_;
  PageSet btree_pages_;
  PageSet overflow_pages_;
  std::vector<OverflowChain> chains_;
  // By page number: the page's first field, which links an overflow chain. For a page of
  // `overflow_pages_`, FollowChain() replaces it with the number of bytes in use.
  std::vector<uint32_t> links_;
};

}  // namespace wakedb
