#include "storage/layer/wavelet_tree.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/prefetch.h"

namespace wakedb {

std::vector<WaveletTree::Node> WaveletTree::BuildNodes(std::span<const uint32_t> symbol_counts) {
  std::vector<Node> nodes;
  nodes.reserve(symbol_counts.size() - 1);
  const auto get_weight = [&](size_t index) {
    return nodes[index].child_weights[0] + nodes[index].child_weights[1];
  };
  size_t next_symbol = 0;
  size_t next_node = 0;
  while (nodes.size() + 1 < symbol_counts.size()) {
    Node node{.first_bit = CountBits(nodes)};
    for (const size_t side : {0, 1}) {
      if (next_node == nodes.size() || (next_symbol < symbol_counts.size() &&
                                        symbol_counts[next_symbol] <= get_weight(next_node))) {
        node.child_weights[side] = symbol_counts[next_symbol];
        node.children[side] = next_symbol++;
      } else {
        node.child_weights[side] = get_weight(next_node);
        node.children[side] = symbol_counts.size() + next_node++;
      }
    }
    nodes.push_back(node);
  }
  return nodes;
}

uint64_t WaveletTree::CountBits(std::span<const Node> nodes) {
  if (nodes.empty()) return 0;
  return nodes.back().first_bit + nodes.back().child_weights[0] + nodes.back().child_weights[1];
}

std::string WaveletTree::EncodeSymbols(std::span<const uint32_t> symbols,
                                       std::span<const uint32_t> symbol_counts) {
  std::vector<Node> nodes = BuildNodes(symbol_counts);
  std::string bits((CountBits(nodes) + 7) / 8, '\0');
  // The index of the parent of each symbol and node other than the root.
  std::vector<uint32_t> parents(2 * nodes.size());
  for (size_t index = 0; index < nodes.size(); ++index) {
    for (const uint32_t child : nodes[index].children) parents[child] = index;
  }
  for (uint32_t child : symbols) {
    for (; child < parents.size(); child = symbol_counts.size() + parents[child]) {
      Node& node = nodes[parents[child]];
      const uint64_t bit_index = node.first_bit++;
      char& byte = bits[bit_index / 8];
      byte = static_cast<char>(byte | (node.children[1] == child) << bit_index % 8);
    }
  }
  return bits;
}

std::optional<WaveletTree> WaveletTree::ParseBits(std::string_view bits,
                                                  std::span<const uint32_t> symbol_counts) {
  WaveletTree tree;
  tree.nodes_ = BuildNodes(symbol_counts);
  if (bits.size() != (CountBits(tree.nodes_) + 7) / 8) return std::nullopt;
  tree.words_.resize(bits.size() / sizeof(uint64_t) + 1);
  bits.copy(reinterpret_cast<char*>(tree.words_.data()), bits.size());
  tree.word_ranks_.resize(tree.words_.size());
  for (size_t i = 1; i < tree.words_.size(); ++i) {
    tree.word_ranks_[i] = tree.word_ranks_[i - 1] + std::popcount(tree.words_[i - 1]);
  }
  for (Node& node : tree.nodes_) {
    node.first_rank = tree.CountOnesBefore(node.first_bit);
    const uint32_t one_count = tree.CountOnesBefore(CountBits({&node, 1})) - node.first_rank;
    if (one_count != node.child_weights[1]) return std::nullopt;
  }
  return tree;
}

uint32_t WaveletTree::CountOnesBefore(uint64_t bit_index) const {
  const uint64_t mask = (uint64_t{1} << bit_index % 64) - 1;
  return word_ranks_[bit_index / 64] + std::popcount(words_[bit_index / 64] & mask);
}

WaveletTree::Occurrence WaveletTree::GetOccurrence(uint32_t position) const {
  const uint32_t symbol_count = nodes_.size() + 1;
  // Each level would otherwise wait for its node, and then for its word.
  constexpr size_t kMaxPrefetchedNodeCount = 16;
  const auto top_nodes = std::span(nodes_).last(std::min(nodes_.size(), kMaxPrefetchedNodeCount));
  PrefetchMemory(top_nodes.data(), top_nodes.size_bytes());
  uint32_t child = 2 * nodes_.size();
  while (child >= symbol_count) {
    const Node& node = nodes_[child - symbol_count];
    const uint64_t bit_index = node.first_bit + position;
    const bool is_set = (words_[bit_index / 64] >> bit_index % 64 & 1) != 0;
    const uint32_t one_count = CountOnesBefore(bit_index) - node.first_rank;
    position = is_set ? one_count : position - one_count;
    child = node.children[is_set];
  }
  return {child, position};
}

size_t WaveletTree::GetMemoryBytes() const {
  return nodes_.capacity() * sizeof(Node) + words_.size() * (sizeof(uint64_t) + sizeof(uint32_t));
}

}  // namespace wakedb
