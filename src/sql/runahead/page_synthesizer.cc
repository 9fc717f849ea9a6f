#include "sql/runahead/page_synthesizer.h"

#include <algorithm>

namespace wakedb {
namespace {

constexpr size_t kMaxPayloadPageCount = 8;
// Exceeds SQLite's cache, so a page that is dropped here is normally read again before its
// children.
constexpr size_t kMaxInteriorBytes = 8 * kMiB;
constexpr uint64_t kVirtualFanout = 16;
// The assumed extent of a table past its last divider.
constexpr int64_t kOpenRangeSize = int64_t{1} << 48;
constexpr size_t kMaxRowOverheadBytes = 12;
constexpr uint64_t kSparseLeafRowCount = 8;
constexpr size_t kMaxDividerCopyCount = 64;

constexpr std::string_view kNullRecord("\x02\x00", 2);
// (NULL, x'00000004'): an FTS5 leaf without terms, after which a search tries the next segment.
constexpr std::string_view kFullTextRecord("\x03\x00\x14\x00\x00\x00\x04", 7);

std::string_view GetZeroRecord() {
  constexpr char kColumnCount = 63;
  constexpr char kZeroSerialType = 8;
  static const std::string record =
      char{kColumnCount + 1} + std::string(kColumnCount, kZeroSerialType);
  return record;
}

}  // namespace

PageSynthesizer::PageSynthesizer(size_t usable_size, PageNumber page_count,
                                 const RootPages& root_pages, ParentHints& parent_hints)
    : usable_size_(usable_size),
      page_count_(page_count),
      root_pages_(root_pages),
      parent_hints_(parent_hints) {}

bool PageSynthesizer::ObservePage(PageNumber page_number, PageRef image) {
  read_numbers_[page_number] = ++read_count_;
  const std::string_view bytes(image.get(), usable_size_);
  if (const std::optional<BtreePage> page = BtreePage::ParseImage(page_number, bytes)) {
    if (!page->IsLeaf()) {
      const auto [entry, is_new] = interior_pages_by_number_.try_emplace(page_number);
      if (!is_new) interior_pages_.erase(entry->second);
      entry->second = interior_pages_.insert(interior_pages_.begin(), {page_number, *page, image});
      if (interior_pages_.size() * usable_size_ > kMaxInteriorBytes) {
        interior_pages_by_number_.erase(interior_pages_.back().page_number);
        interior_pages_.pop_back();
      }
    }
    if (page->IsLeaf() || !page->IsTable()) {
      payload_pages_.push_front({page_number, *page, std::move(image)});
      if (payload_pages_.size() > kMaxPayloadPageCount) payload_pages_.pop_back();
    }
    return page->IsLeaf();
  }
  if (const auto position = FindOverflowPosition(page_number)) {
    overflow_positions_[LoadPageNumber(bytes)] = {position->remaining_page_count - 1,
                                                  position->is_guess};
  }
  return false;
}

PageSynthesizer::PageRole PageSynthesizer::SynthesizePage(PageNumber page_number,
                                                          std::span<char> image) {
  std::ranges::fill(image, '\0');
  image = image.first(usable_size_);
  read_numbers_[page_number] = ++read_count_;
  if (page_number > page_count_ && page_number <= GetEstimateOffset(page_count_)) {
    const size_t index = page_number - page_count_ - 1;
    if (index < virtual_ranges_.size()) BuildTablePage(RowidRange(virtual_ranges_[index]), image);
    return {};
  }
  if (const auto root = root_pages_.find(page_number); root != root_pages_.end()) {
    if (root->second == TreeKind::kIndex) {
      BtreePageBuilder(BtreePageType::kIndexLeaf, image).FinishPage();
    } else {
      BuildTablePage({-1, kOpenRangeSize}, image);
    }
    return {.root = page_number};
  }
  if (const auto parent =
          overflow_positions_.contains(page_number) ? std::nullopt : FindParent(page_number)) {
    if (parent->page.IsTable()) {
      BuildTablePage(FindRowidRange(*parent), image);
    } else {
      BuildIndexPage(*parent, image);
    }
    size_t scan_length = 1;
    const std::array siblings = {parent->page.GetChild(parent->child_index - 1),
                                 parent->page.GetChild(parent->child_index + 1)};
    for (const PageNumber sibling : siblings) {
      const auto entry = scan_lengths_.find(sibling);
      if (entry != scan_lengths_.end()) scan_length = entry->second + 1;
    }
    const PageNumber root = FindRoot(parent->page_number);
    return {.scan_length = scan_lengths_.try_emplace(page_number, scan_length).first->second,
            .row_count = parent->page.IsTable()
                             ? kSparseLeafRowCount
                             : std::clamp<size_t>(parent->page.GetCellCount(), kSparseLeafRowCount,
                                                  kMaxDividerCopyCount),
            .parent = parent->page_number,
            .root = root,
            .siblings = siblings,
            .follows_neighbor =
                HasReadNeighbor(*parent, std::exchange(miss_read_numbers_[root], read_count_))};
  }
  const std::optional<OverflowPosition> position = FindOverflowPosition(page_number);
  if (position && position->remaining_page_count > 1) {
    StorePageNumber(image.data(), page_number + 1);
    overflow_positions_[page_number + 1] = {position->remaining_page_count - 1, true};
  }
  return {.is_guess = position && position->is_guess};
}

std::optional<PageSynthesizer::ParentLink> PageSynthesizer::FindParent(PageNumber page_number) {
  const auto use_parent = [&](auto parent, size_t index) {
    interior_pages_.splice(interior_pages_.begin(), interior_pages_, parent);
    return ParentLink{parent->page_number, parent->page, index};
  };
  if (const auto hint = parent_hints_.find(page_number); hint != parent_hints_.end()) {
    const auto [parent_number, index] = hint->second;
    const auto parent = interior_pages_by_number_.find(parent_number);
    if (parent != interior_pages_by_number_.end() &&
        parent->second->page.GetChild(index) == page_number) {
      return use_parent(parent->second, index);
    }
  }
  for (auto parent = interior_pages_.begin(); parent != interior_pages_.end(); ++parent) {
    if (const std::optional<size_t> index = SearchChildren(*parent, page_number)) {
      parent_hints_[page_number] = {parent->page_number, *index};
      return use_parent(parent, *index);
    }
  }
  return std::nullopt;
}

std::optional<size_t> PageSynthesizer::SearchChildren(ObservedPage& parent,
                                                      PageNumber page_number) {
  constexpr size_t kMaxUnboundedSearchCount = 4;
  ++searched_cell_count_;
  if (page_number < parent.min_child || page_number > parent.max_child) return std::nullopt;
  searched_cell_count_ += parent.page.GetCellCount();
  const std::optional<size_t> child_index = parent.page.FindChildIndex(page_number);
  if (!child_index && ++parent.failed_search_count == kMaxUnboundedSearchCount) {
    parent.min_child = parent.max_child = parent.page.GetChild(0);
    for (size_t index = 1; index < parent.page.GetChildCount(); ++index) {
      const PageNumber child = parent.page.GetChild(index);
      parent.min_child = std::min(parent.min_child, child);
      parent.max_child = std::max(parent.max_child, child);
    }
  }
  return child_index;
}

bool PageSynthesizer::HasReadNeighbor(ParentLink link, size_t min_read_number) {
  // The neighbor of a first or last child is below a sibling of an ancestor.
  bool checks_left = true;
  bool checks_right = true;
  const auto has_read_child = [&](size_t index) {
    const auto entry = read_numbers_.find(link.page.GetChild(index));
    return entry != read_numbers_.end() && entry->second >= min_read_number;
  };
  for (size_t depth = 0; depth < kMaxTreeDepth; ++depth) {
    if (checks_left && has_read_child(link.child_index - 1)) return true;
    if (checks_right && has_read_child(link.child_index + 1)) return true;
    checks_left &= link.child_index == 0;
    checks_right &= link.child_index == link.page.GetCellCount();
    if ((!checks_left && !checks_right) || root_pages_.contains(link.page_number)) break;
    const std::optional<ParentLink> parent = FindParent(link.page_number);
    if (!parent) break;
    link = *parent;
  }
  return false;
}

PageNumber PageSynthesizer::FindRoot(PageNumber page_number) {
  for (size_t depth = 0; depth < kMaxTreeDepth; ++depth) {
    if (root_pages_.contains(page_number)) return page_number;
    const std::optional<ParentLink> parent = FindParent(page_number);
    if (!parent) break;
    page_number = parent->page_number;
  }
  return 0;
}

std::optional<PageSynthesizer::OverflowPosition> PageSynthesizer::FindOverflowPosition(
    PageNumber page_number) const {
  const auto known = overflow_positions_.find(page_number);
  if (known != overflow_positions_.end()) return known->second;
  for (const ObservedPage& entry : payload_pages_) {
    for (size_t index = 0; index < entry.page.GetCellCount(); ++index) {
      const std::optional<BtreeCell> cell = entry.page.ParseCell(index);
      if (cell && cell->overflow.first_page == page_number) return {{cell->overflow.page_count}};
    }
  }
  return std::nullopt;
}

PageSynthesizer::RowidRange PageSynthesizer::FindRowidRange(const ParentLink& parent) {
  std::optional<BtreeCell> lower;
  std::optional<BtreeCell> upper;
  bool is_full_text = false;
  std::optional<ParentLink> link = parent;
  for (size_t depth = 0; link && depth < kMaxTreeDepth; ++depth) {
    if (!lower) lower = link->page.ParseCell(link->child_index - 1);
    if (!upper) upper = link->page.ParseCell(link->child_index);
    if (const auto root = root_pages_.find(link->page_number); root != root_pages_.end()) {
      is_full_text = root->second == TreeKind::kFullTextData;
      break;
    }
    link = FindParent(link->page_number);
  }
  // Rowids are rarely negative.
  int64_t lower_bound = lower ? lower->rowid : -1;
  if (!lower && upper && upper->rowid < 0) {
    lower_bound = std::max(upper->rowid, INT64_MIN + kOpenRangeSize) - kOpenRangeSize;
  }
  return {lower_bound,
          upper ? upper->rowid : std::min(lower_bound, INT64_MAX - kOpenRangeSize) + kOpenRangeSize,
          is_full_text};
}

void PageSynthesizer::BuildTablePage(const RowidRange& range, std::span<char> image) {
  if (range.lower_bound >= range.upper_bound) return;
  const uint64_t row_count = static_cast<uint64_t>(range.upper_bound) - range.lower_bound;
  const auto get_rowid = [&](uint64_t offset) -> int64_t { return range.lower_bound + offset; };
  const std::string_view record = range.is_full_text       ? kFullTextRecord
                                  : options_.has_zero_rows ? GetZeroRecord()
                                                           : kNullRecord;
  const bool fits_in_leaf = row_count < image.size() / (kMaxRowOverheadBytes + record.size());
  // A seek from an index fails unless its rowid exists. A scan, which arrives from the adjacent
  // leaf, needs no particular rowid and must not visit all of a large range.
  const bool is_scan = leaf_upper_bounds_.contains(range.lower_bound) ||
                       leaf_lower_bounds_.contains(range.upper_bound);
  if (fits_in_leaf || is_scan) {
    BtreePageBuilder builder(BtreePageType::kTableLeaf, image);
    const uint64_t cell_count = fits_in_leaf ? row_count : kSparseLeafRowCount;
    for (uint64_t index = 1; index <= cell_count; ++index) {
      const uint64_t skipped_count = index > cell_count / 2 ? row_count - cell_count : 0;
      builder.AddTableRow(get_rowid(index + skipped_count), record);
    }
    builder.FinishPage();
    leaf_lower_bounds_.insert(range.lower_bound);
    leaf_upper_bounds_.insert(range.upper_bound);
    return;
  }
  if (virtual_ranges_.size() + kVirtualFanout > kMaxVirtualPageCount) return;
  BtreePageBuilder builder(BtreePageType::kTableInterior, image);
  RowidRange remaining = range;
  for (uint64_t index = 1; index < kVirtualFanout; ++index) {
    const int64_t divider = get_rowid(row_count / kVirtualFanout * index);
    virtual_ranges_.push_back(
        {std::exchange(remaining.lower_bound, divider), divider, range.is_full_text});
    builder.AddTableChild(page_count_ + virtual_ranges_.size(), divider);
  }
  virtual_ranges_.push_back(remaining);
  builder.FinishPage(page_count_ + virtual_ranges_.size());
}

// The first missing leaf has one entry, because a seek may end at its last one. Later leaves of a
// scan have many, so that they count towards a LIMIT. They repeat the divider at their far end,
// which satisfies the scan's condition only if all of the real leaf does.
void PageSynthesizer::BuildIndexPage(const ParentLink& parent, std::span<char> image) const {
  const size_t index = parent.child_index;
  const bool is_ascending = scan_lengths_.contains(parent.page.GetChild(index - 1));
  const bool is_descending = scan_lengths_.contains(parent.page.GetChild(index + 1));
  const bool uses_lower = index == parent.page.GetCellCount() || (is_descending && index > 0);
  const std::optional<BtreeCell> divider = parent.page.ParseCell(uses_lower ? index - 1 : index);
  if (!divider) return;
  const size_t copy_count = std::clamp<size_t>(
      image.size() / 2 / divider->body.size(), 1,
      options_.fills_index_leaves && (is_ascending || is_descending) ? kMaxDividerCopyCount : 1);
  BtreePageBuilder builder(BtreePageType::kIndexLeaf, image);
  for (size_t count = 0; count < copy_count; ++count) builder.AddCell(divider->body);
  builder.FinishPage();
}

}  // namespace wakedb
