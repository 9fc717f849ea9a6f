#pragma once

// SQLite's page cache (SQLITE_CONFIG_PCACHE2). Unlike the built-in one, it can keep the unchanged
// pages when a connection moves to another snapshot (journal/sqlite-page-cache.md).

#include <sqlite3.h>

#include <array>
#include <optional>

#include "storage/snapshot.h"

namespace wakedb {

// Connects the main file of a connection to its page caches, which SQLite creates without a
// reference to either.
struct PageCacheControl {
  // Whether the connection holds a write set. A page that it uses meanwhile may differ from the
  // file afterwards, because SQLite does not write the pages that it has freed.
  bool is_writing = false;
  // If set, the next request to clear a cache consumes it. That request then drops only these
  // pages, page 1 and the pages that were used while `is_writing` was true.
  std::optional<SnapshotDifference> difference;
  // The hash table and the headers of page 1, as of its last fetch. They are only prefetched,
  // because they may have been freed.
  std::array<std::span<const std::byte>, 2> first_page_ranges;
};

// The caches use the PageCacheControl of the current ResourceGovernor, if there is one.
const sqlite3_pcache_methods2& GetPageCacheMethods();

}  // namespace wakedb
