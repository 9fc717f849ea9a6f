#include "bench/dataset/random.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <string_view>

#include "base/checksum.h"

namespace wakedb::bench {
namespace {

constexpr int kFeistelRounds = 4;
constexpr uint64_t kVocabularySize = 256;

std::vector<std::string> BuildVocabulary() {
  constexpr std::string_view kAlphabets[] = {"bcdfghlmnprsttvw", "aeeiou"};
  std::vector<std::string> words(kVocabularySize);
  for (size_t index = 0; index < words.size(); ++index) {
    const int64_t length = 4 + DrawInteger(0, index, 8);
    for (int64_t position = 0; position < length; ++position) {
      const std::string_view alphabet = kAlphabets[position % 2];
      words[index] += alphabet[DrawInteger(index + 1, position, std::ssize(alphabet))];
    }
  }
  return words;
}

// Uses the low 16 of `random_bits`.
const std::string& SelectWord(uint64_t random_bits) {
  static const std::vector<std::string> vocabulary = BuildVocabulary();
  const uint64_t fraction = random_bits & 0xffff;
  return vocabulary[(fraction * fraction * fraction * kVocabularySize) >> 48];
}

}  // namespace

uint64_t HashNumber(uint64_t seed, uint64_t number) {
  const uint64_t input[] = {seed, number};
  return ComputeChecksum({reinterpret_cast<const char*>(input), sizeof(input)});
}

std::string GenerateText(uint64_t seed, int64_t word_count) {
  std::string text;
  text.reserve(word_count * 10);
  uint64_t random_bits = 0;
  for (int64_t index = 0; index < word_count; ++index, random_bits >>= 16) {
    if (index % 4 == 0) random_bits = HashNumber(~seed, index);
    if (index > 0) text += ' ';
    text += SelectWord(random_bits);
  }
  return text;
}

std::string GenerateUniqueText(uint64_t seed, int64_t number) {
  const uint64_t random_bits = HashNumber(seed, number);
  return fmt::format("{}.{}{}", SelectWord(random_bits), SelectWord(random_bits >> 16), number);
}

// A Feistel network on two digits in base `radix_`. Results of `size_` or more are mapped again.
Permutation::Permutation(uint64_t seed, int64_t size)
    : seed_(seed), size_(size), radix_(static_cast<int64_t>(std::sqrt(size)) + 1) {}

int64_t Permutation::MapForward(int64_t number) const {
  int64_t high = number / radix_;
  int64_t low = number % radix_;
  do {
    for (int round = 0; round < kFeistelRounds; ++round) {
      high = (high + DrawInteger(seed_ + round, low, radix_)) % radix_;
      std::swap(high, low);
    }
  } while (high * radix_ + low >= size_);
  return high * radix_ + low;
}

int64_t Permutation::MapBackward(int64_t number) const {
  int64_t high = number / radix_;
  int64_t low = number % radix_;
  do {
    for (int round = kFeistelRounds - 1; round >= 0; --round) {
      std::swap(high, low);
      high = (high + radix_ - DrawInteger(seed_ + round, low, radix_)) % radix_;
    }
  } while (high * radix_ + low >= size_);
  return high * radix_ + low;
}

std::vector<int64_t> ScatteredRelation::ListChildren(int64_t parent) const {
  std::vector<int64_t> children(kChildrenPerParent);
  for (int64_t index = 0; index < kChildrenPerParent; ++index) {
    children[index] = permutation_.MapBackward(parent * kChildrenPerParent + index);
  }
  std::ranges::sort(children);
  return children;
}

}  // namespace wakedb::bench
