#pragma once

#include <vector>

#include "storage/btree_page.h"
#include "storage/snapshot.h"

namespace wakedb {

// Detects a scan in B-tree order, and prefetches the next children of the parent page. The leaves
// of an index built by random inserts are in no order in the file, so read-ahead by page number
// does not find them. See journal/large-operations.md.
class SiblingPrefetcher {
 public:
  // Shorter requests are left to runahead, which fetches only the pages that they need.
  static constexpr uint32_t kMinRoundCount = 64;

  // Called after each page read of a request that has waited for the store kMinRoundCount times.
  void RecordRead(const Snapshot& snapshot, PageNumber page_number, const PageRef& image,
                  bool has_waited, ReadContext& context);
  void ClearParents() { parents_.clear(); }

 private:
  struct Parent {
    PageRef image;
    BtreePage page;
    // Child indexes. The scan began at `scan_begin`, and `scan_end` follows the last child
    // that it has read or prefetched.
    size_t scan_begin = 0;
    size_t scan_end = 0;

    // Returns the children to prefetch.
    std::vector<PageNumber> RecordMiss(size_t child_index);
  };

  // Recently read interior pages, most recently used first.
  std::vector<Parent> parents_;
};

}  // namespace wakedb
