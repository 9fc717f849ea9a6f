#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "storage/page.h"

namespace wakedb {

// What the prefetches of one request have needed from each B-tree.
struct TreeDemand {
  // Runs of adjacent blocks.
  struct Reads {
    size_t run_count = 0;
    size_t size_bytes = 0;
    bool is_requested_whole = false;
  };

  struct GroupReads : Reads {
    // By block. A repeated execution needs the same blocks again.
    std::vector<bool> is_counted;
  };

  size_t run_count = 0;
  absl::flat_hash_map<TreeId, Reads> trees;
  // The part of a tree in one layer, by the layer's fingerprint and the part's first block.
  absl::flat_hash_map<std::pair<uint64_t, uint32_t>, GroupReads> groups;
  std::vector<TreeId> whole_trees;
  // Of the trees and groups that were requested whole.
  size_t whole_bytes = 0;
};

}  // namespace wakedb
