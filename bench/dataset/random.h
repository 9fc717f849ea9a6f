#pragma once

// Stateless pseudo-random functions. Generated files depend on their exact output: a change needs
// a new kDatasetVersion.

#include <cstdint>
#include <string>
#include <vector>

namespace wakedb::bench {

// Returns 64 uniform bits, which can in turn be a seed.
uint64_t HashNumber(uint64_t seed, uint64_t number);

// Returns a uniform integer in [0, limit).
inline int64_t DrawInteger(uint64_t seed, uint64_t number, int64_t limit) {
  return static_cast<int64_t>(HashNumber(seed, number) % limit);
}

// Returns words of lowercase letters with a skewed frequency distribution.
std::string GenerateText(uint64_t seed, int64_t word_count);

// Returns a text that is unique for each `number` and whose sort order is unrelated to `number`.
std::string GenerateUniqueText(uint64_t seed, int64_t number);

// A pseudo-random bijection on [0, size) that needs no memory.
class Permutation {
 public:
  Permutation(uint64_t seed, int64_t size);

  int64_t MapForward(int64_t number) const;
  int64_t MapBackward(int64_t number) const;

 private:
  uint64_t seed_;
  int64_t size_;
  int64_t radix_;
};

// A one-to-many relation in which each parent's children are scattered over the child table.
class ScatteredRelation {
 public:
  static constexpr int64_t kChildrenPerParent = 20;

  ScatteredRelation(uint64_t seed, int64_t parent_count)
      : permutation_(seed, parent_count * kChildrenPerParent) {}

  int64_t GetParent(int64_t child) const {
    return permutation_.MapForward(child) / kChildrenPerParent;
  }
  // In ascending order.
  std::vector<int64_t> ListChildren(int64_t parent) const;

 private:
  Permutation permutation_;
};

}  // namespace wakedb::bench
