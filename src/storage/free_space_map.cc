#include "storage/free_space_map.h"

#include <algorithm>

#include "storage/free_list.h"

namespace wakedb {
namespace {

constexpr size_t kLargestRootPageOffset = 52;
constexpr size_t kPointerMapEntryBytes = 5;
constexpr uint64_t kLockByteOffset = 1 * kGiB;

std::unexpected<Error> MakeStructureError(PageNumber page_number, std::string_view cause) {
  return MakeError(ErrorCode::kCorrupt,
                   "page {} {}, so the file's free space cannot be erased: export it with "
                   "raw=true, and run PRAGMA integrity_check",
                   page_number, cause);
}

Result<PageRef> ReadOnePage(const LayerSet& layers, PageNumber page_number, ReadContext& context) {
  ASSIGN_OR_RETURN(auto images, layers.ReadPages({&page_number, 1}, CachePolicy::kBypass, context));
  return std::move(images.front());
}

}  // namespace

Status FreeSpaceMap::SurveyPages(const LayerSet& layers, ReadContext& context) {
  page_count_ = layers.GetSnapshot()->commit.page_count;
  page_size_ = layers.GetSnapshot()->page_size;
  ASSIGN_OR_RETURN(const PageRef first_page, ReadOnePage(layers, 1, context));
  const std::string_view header(first_page.get(), page_size_);
  usable_size_ = ReadUsableSize(header);
  if (usable_size_ < kMinUsablePageBytes)
    return MakeStructureError(1, "reserves too many bytes of each page");
  has_pointer_map_ = LoadPageNumber(header.substr(kLargestRootPageOffset)) != 0;
  RETURN_IF_ERROR(ReadFreeList(layers, ReadFirstTrunkPage(header), context));
  RETURN_IF_ERROR(CheckSchemaRoots(layers, context));

  const size_t link_bytes = (size_t{page_count_} + 1) * sizeof(links_[0]);
  RETURN_IF_ERROR(reservation_.GrowTo(link_bytes));
  links_.resize(size_t{page_count_} + 1);
  const PageSet used_pages = MakePageRange(1, page_count_) - free_pages_;
  RETURN_IF_ERROR(layers.StreamPages({&used_pages, 1}, context, [&](const PageBatch& batch) {
    Status status;
    RunCpuTask(batch.images.size() * page_size_, [&] {
      for (size_t i = 0; status && i < batch.images.size(); ++i)
        status = SurveyPage(batch.page_numbers[i], {batch.images[i].get(), usable_size_});
    });
    return status ? reservation_.GrowTo(link_bytes + chains_.capacity() * sizeof(OverflowChain))
                  : status;
  }));
  Status status;
  RunCpuTask(link_bytes, [&] {
    for (size_t i = 0; status && i < chains_.size(); ++i) status = FollowChain(chains_[i]);
  });
  return status;
}

Status FreeSpaceMap::ReadFreeList(const LayerSet& layers, PageNumber first_trunk,
                                  ReadContext& context) {
  const auto add_page = [&](PageNumber page_number) -> Status {
    if (page_number > 1 && page_number <= page_count_ && !IsPointerMapPage(page_number) &&
        free_pages_.addChecked(page_number)) {
      return {};
    }
    return MakeStructureError(page_number, "is an invalid or repeated entry of the freelist");
  };
  for (PageNumber page_number = first_trunk; page_number != 0;) {
    RETURN_IF_ERROR(add_page(page_number));
    trunk_pages_.add(page_number);
    ASSIGN_OR_RETURN(const PageRef image, ReadOnePage(layers, page_number, context));
    const FreeListTrunk trunk({image.get(), usable_size_});
    for (const PageNumber leaf : trunk.ListLeaves()) RETURN_IF_ERROR(add_page(leaf));
    page_number = trunk.GetNextTrunk();
  }
  return {};
}

// Only sqlite_schema refers to a root page.
Status FreeSpaceMap::CheckSchemaRoots(const LayerSet& layers, ReadContext& context) const {
  if (free_pages_.isEmpty()) return {};
  PageSet visited_pages;
  for (std::vector<PageNumber> pending = {1}; !pending.empty();) {
    const size_t count = std::min(pending.size(), kPageBatchBytes / page_size_);
    const std::vector batch(pending.end() - static_cast<ptrdiff_t>(count), pending.end());
    pending.resize(pending.size() - count);
    ASSIGN_OR_RETURN(const auto images, layers.ReadPages(batch, CachePolicy::kBypass, context));
    for (size_t i = 0; i < count; ++i) {
      const auto page = BtreePage::ParseImage(batch[i], {images[i].get(), usable_size_});
      for (size_t index = 0; page && index < page->GetChildCount(); ++index) {
        RETURN_IF_ERROR(CheckIsInUse(page->GetChild(index)));
        if (visited_pages.addChecked(page->GetChild(index)))
          pending.push_back(page->GetChild(index));
      }
      for (size_t index = 0; page && page->IsLeaf() && index < page->GetCellCount(); ++index) {
        const PageNumber root = ReadRootPage(page->ParseCell(index).value_or(BtreeCell()).payload);
        if (free_pages_.contains(root)) return MakeStructureError(root, "is both in use and free");
      }
    }
  }
  return {};
}

Status FreeSpaceMap::SurveyPage(PageNumber page_number, std::string_view image) {
  if (IsPointerMapPage(page_number)) return {};
  links_[page_number] = LoadPageNumber(image);
  // In a file of over 2^25 pages, a link can look like the start of a B-tree page. Such a page
  // stays as it is unless a chain ends in it.
  if (page_number != 1 && links_[page_number] <= page_count_) return {};
  const std::optional<BtreePage> page = BtreePage::ParseImage(page_number, image);
  if (!page) return {};
  btree_pages_.add(page_number);
  for (size_t index = 0; index < page->GetChildCount(); ++index)
    RETURN_IF_ERROR(CheckIsInUse(page->GetChild(index)));
  for (size_t index = 0; index < page->GetCellCount(); ++index) {
    const std::optional<BtreeCell> cell = page->ParseCell(index);
    if (!cell) return MakeStructureError(page_number, "has a malformed cell");
    if (cell->overflow.page_count > 0) chains_.push_back(cell->overflow);
  }
  return {};
}

Status FreeSpaceMap::FollowChain(const OverflowChain& chain) {
  PageNumber page_number = chain.first_page;
  for (uint64_t remaining_count = chain.page_count; remaining_count > 0; --remaining_count) {
    RETURN_IF_ERROR(CheckIsInUse(page_number));
    if (btree_pages_.contains(page_number) || !overflow_pages_.addChecked(page_number))
      return MakeStructureError(page_number, "is in an overflow chain and has another use");
    const size_t used_bytes =
        remaining_count > 1 ? usable_size_ : sizeof(PageNumber) + chain.last_page_bytes;
    page_number = std::exchange(links_[page_number], used_bytes);
  }
  return {};
}

Status FreeSpaceMap::CheckIsInUse(PageNumber page_number) const {
  if (page_number == 0 || page_number > page_count_ || IsPointerMapPage(page_number))
    return MakeStructureError(page_number, "is referenced but cannot hold rows");
  if (free_pages_.contains(page_number))
    return MakeStructureError(page_number, "is both in use and free");
  return {};
}

bool FreeSpaceMap::IsPointerMapPage(PageNumber page_number) const {
  if (!has_pointer_map_ || page_number < 2) return false;
  const PageNumber interval = usable_size_ / kPointerMapEntryBytes + 1;
  const PageNumber map_page = (page_number - 2) / interval * interval + 2;
  return page_number == map_page + (map_page == kLockByteOffset / page_size_ + 1);
}

void FreeSpaceMap::EraseFreeSpace(PageNumber page_number, std::span<char> image) const {
  // The reserved bytes belong to an extension of the file's writer.
  const std::span<char> usable = image.first(usable_size_);
  if (btree_pages_.contains(page_number)) return EraseUnusedBtreeBytes(page_number, usable);
  size_t used_bytes = usable_size_;
  if (overflow_pages_.contains(page_number)) {
    used_bytes = links_[page_number];
  } else if (trunk_pages_.contains(page_number)) {
    used_bytes = FreeListTrunk({usable.data(), usable.size()}).GetUsedBytes();
  } else if (free_pages_.contains(page_number)) {
    used_bytes = 0;
  }
  std::ranges::fill(usable.subspan(used_bytes), 0);
}

}  // namespace wakedb
