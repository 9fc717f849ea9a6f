#pragma once

#include <functional>
#include <ranges>
#include <string_view>

#include "base/checksum.h"

namespace wakedb {

// `database_hash` is the checksum of the database's name.
inline uint64_t ComputePlacementScore(std::string_view node_id, uint64_t database_hash) {
  return ComputeChecksum(node_id, database_hash);
}

// Rendezvous hashing: returns an iterator to the node that serves `database_name`, or the end if
// `nodes` is empty. `get_node_id` maps an element to its id. Every process and release computes the
// same result, and adding or removing a node moves only that node's databases.
template <std::ranges::forward_range Nodes, typename Projection = std::identity>
auto SelectPlacement(const Nodes& nodes, std::string_view database_name,
                     Projection get_node_id = {}) {
  const uint64_t database_hash = ComputeChecksum(database_name);
  auto selected = nodes.begin();
  uint64_t max_score = 0;
  for (auto node = nodes.begin(); node != nodes.end(); ++node) {
    const uint64_t score = ComputePlacementScore(std::invoke(get_node_id, *node), database_hash);
    if (score > max_score) {
      max_score = score;
      selected = node;
    }
  }
  return selected;
}

}  // namespace wakedb
