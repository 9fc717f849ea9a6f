#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace wakedb {

// A sequence of symbols in as many bits as its Huffman code, with random access and no decoding.
// The symbols are 0 to N - 1, and the tree's shape follows from how often each occurs. It is
// optimal if those counts ascend. See docs/formats/storage.md. Immutable.
class WaveletTree {
 public:
  struct Occurrence {
    uint32_t symbol = 0;
    // How often the symbol occurs before this position.
    uint32_t rank = 0;
  };

  // `symbol_counts` must be those of `symbols`.
  static std::string EncodeSymbols(std::span<const uint32_t> symbols,
                                   std::span<const uint32_t> symbol_counts);
  // `symbol_counts` is not empty, and its sum is below 2^32. Returns nothing unless `bits` encodes
  // a sequence with those counts.
  static std::optional<WaveletTree> ParseBits(std::string_view bits,
                                              std::span<const uint32_t> symbol_counts);

  // `position` must be within the sequence. A default-constructed tree has only the symbol 0.
  Occurrence GetOccurrence(uint32_t position) const;
  size_t GetMemoryBytes() const;

 private:
  struct Node {
    // A symbol, or the symbol count plus the index of a node.
    std::array<uint32_t, 2> children{};
    std::array<uint32_t, 2> child_weights{};
    uint64_t first_bit = 0;
    // The set bits before `first_bit`.
    uint32_t first_rank = 0;
  };

  // The root is last.
  static std::vector<Node> BuildNodes(std::span<const uint32_t> symbol_counts);
  static uint64_t CountBits(std::span<const Node> nodes);
  uint32_t CountOnesBefore(uint64_t bit_index) const;

  std::vector<Node> nodes_;
  std::vector<uint64_t> words_;
  // The set bits before each word.
  std::vector<uint32_t> word_ranks_;
};

}  // namespace wakedb
