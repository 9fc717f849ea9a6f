#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <deque>
#include <list>
#include <vector>

#include "sql/runahead/schema_pages.h"
#include "storage/btree_page.h"
#include "storage/snapshot.h"

namespace wakedb {

// Builds substitutes for missing pages that let SQLite continue to its next independent miss. It
// infers a page's role from the real pages that SQLite read before it in the same pass.
//
//   table page     Every rowid of the parent's key range, with NULL columns. A range that exceeds
//                  one leaf becomes a subtree of virtual pages, numbered past the end of the file.
//   index page     A leaf with copies of a divider cell of the parent, or an empty root.
//   overflow page  Zeros, followed by the next page of the file.
//   other pages    Zeros, which usually end the statement with SQLITE_CORRUPT.
class PageSynthesizer {
 public:
  static constexpr PageNumber kMaxVirtualPageCount = 1 << 17;

  struct PageRole {
    // Whether the page number came from a synthetic overflow page.
    bool is_guess = false;
    // The number of consecutive missing siblings that end with this page.
    size_t scan_length = 0;
    // An estimate of the rows in it, at least 1.
    size_t row_count = 1;
    // 0 if they are unknown.
    PageNumber parent = 0;
    PageNumber root = 0;
    std::array<PageNumber, 2> siblings{};
    // Whether an adjacent page of its tree was the last miss there, or was read since then.
    bool follows_neighbor = false;
  };

  struct Options {
    // Gives the columns of synthetic rows the value 0 instead of NULL.
    bool has_zero_rows = false;
    // Gives the index leaves of a scan many entries. Only a scan that counts entries needs them.
    bool fills_index_leaves = false;
  };

  // The parent and child index that earlier passes found for each page.
  using ParentHints = absl::flat_hash_map<PageNumber, std::pair<PageNumber, size_t>>;

  // `usable_size` is at least kMinUsablePageBytes. The references must outlive this object.
  PageSynthesizer(size_t usable_size, PageNumber page_count, const RootPages& root_pages,
                  ParentHints& parent_hints);

  // Numbers above this offset are an outline's estimate of a page number plus the offset.
  static PageNumber GetEstimateOffset(PageNumber page_count) {
    return page_count + kMaxVirtualPageCount;
  }

  // Returns whether it is a leaf.
  bool ObservePage(PageNumber page_number, PageRef image);
  // Returns 0 if the tree of the page is unknown.
  PageNumber FindRoot(PageNumber page_number);
  // `image` has the page size.
  PageRole SynthesizePage(PageNumber page_number, std::span<char> image);
  void SetOptions(const Options& options) { options_ = options; }

  // Returns and resets the number of cells examined in searches for parents.
  size_t TakeSearchedCellCount() { return std::exchange(searched_cell_count_, 0); }

 private:
  struct ObservedPage {
    PageNumber page_number = 0;
    BtreePage page;
    PageRef image;
    // Bounds on the numbers of its children, which a few failed searches make exact.
    PageNumber min_child = 0;
    PageNumber max_child = UINT32_MAX;
    size_t failed_search_count = 0;
  };
  struct ParentLink {
    PageNumber page_number = 0;
    BtreePage page;
    size_t child_index = 0;
  };
  // The rowids above `lower_bound`, up to and including `upper_bound`.
  struct RowidRange {
    int64_t lower_bound = 0;
    int64_t upper_bound = 0;
    bool is_full_text = false;
  };
  struct OverflowPosition {
    // Includes the page itself.
    uint64_t remaining_page_count = 0;
    bool is_guess = false;
  };

  std::optional<ParentLink> FindParent(PageNumber page_number);
  std::optional<size_t> SearchChildren(ObservedPage& parent, PageNumber page_number);
  bool HasReadNeighbor(ParentLink link, size_t min_read_number);
  std::optional<OverflowPosition> FindOverflowPosition(PageNumber page_number) const;
  RowidRange FindRowidRange(const ParentLink& parent);
  void BuildTablePage(const RowidRange& range, std::span<char> image);
  void BuildIndexPage(const ParentLink& parent, std::span<char> image) const;

  size_t usable_size_;
  PageNumber page_count_;
  const RootPages& root_pages_;
  ParentHints& parent_hints_;
  Options options_;
  // Most recently used first.
  std::list<ObservedPage> interior_pages_;
  absl::flat_hash_map<PageNumber, std::list<ObservedPage>::iterator> interior_pages_by_number_;
  // The last pages whose cells can have overflow chains, newest first.
  std::deque<ObservedPage> payload_pages_;
  absl::flat_hash_map<PageNumber, OverflowPosition> overflow_positions_;
  absl::flat_hash_map<PageNumber, size_t> scan_lengths_;
  // Reads are numbered from 1. These hold the last one of each page, and the last miss by root.
  size_t read_count_ = 0;
  absl::flat_hash_map<PageNumber, size_t> read_numbers_;
  absl::flat_hash_map<PageNumber, size_t> miss_read_numbers_;
  // The range of each virtual page, and the bounds of the synthetic table leaves.
  std::vector<RowidRange> virtual_ranges_;
  absl::flat_hash_set<int64_t> leaf_lower_bounds_;
  absl::flat_hash_set<int64_t> leaf_upper_bounds_;
  size_t searched_cell_count_ = 0;
};

}  // namespace wakedb
