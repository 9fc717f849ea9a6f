#pragma once

#include <vector>

#include "storage/btree_page.h"
#include "storage/snapshot.h"

namespace wakedb {

// Detects a scan of a B-tree in either direction, and prefetches its next pages. The leaves
// of an index built by random inserts are in no order in the file, so read-ahead by page number
// does not find them. See journal/large-operations.md.
class SiblingPrefetcher {
 public:
  // Shorter requests are left to runahead, which fetches only the pages that they need.
  static constexpr uint32_t kMinRoundCount = 64;

  // Called after each page read of a request that has waited for the store kMinRoundCount times.
  void RecordRead(const Snapshot& snapshot, PageNumber page_number, const PageRef& image,
                  bool has_waited, ReadContext& context);
  void ClearParents() { cursors_.clear(); }

 private:
  struct Parent {
    PageRef image;
    BtreePage page;
    // The child that was read last.
    std::optional<int64_t> child_index;
  };

  // The position of the reads in one tree.
  struct Cursor {
    // Interior pages, from the highest known one down.
    std::vector<Parent> path;
    // The last `scan_length` reads advanced by `step`, which is 1 or -1, in their parents.
    int64_t step = 1;
    size_t scan_length = 0;

    // Returns false, and changes nothing, if the page is no child of a page in `path`.
    bool MoveTo(PageNumber page_number);
    std::vector<PageNumber> ListNextMissingPages(const Snapshot& snapshot) const;
  };

  // Most recently used first.
  std::vector<Cursor> cursors_;
};

}  // namespace wakedb
