#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/encoding.h"

namespace wakedb {

// Appends `bytes` with a length, compressed if that pays. It suits bytes with few repetitions and a
// skewed distribution.
void AppendSection(std::string& output, std::string_view bytes);
// `reader` fails if the section is malformed or exceeds `max_size` bytes.
std::string ReadSection(ByteReader& reader, size_t max_size);

// The sums of the prefixes of a list of 16-bit integers. The low and the high bytes are compressed
// separately, and are summed in that form, so loading takes about a nanosecond per value.
class PrefixSums {
 public:
  // Does not store the number of values. Each is at most 32,639.
  static void AppendValues(std::string& output, std::span<const int16_t> values);

  PrefixSums() = default;
  explicit PrefixSums(std::span<const int16_t> values);
  // `reader` fails unless it has `value_count` values.
  PrefixSums(ByteReader& reader, size_t value_count);

  // Returns the sum of the first `count` values, which must exist.
  int64_t GetSum(size_t count) const;
  size_t GetMemoryBytes() const;

 private:
  int64_t SumValues(size_t first_index, size_t count) const;
  void BuildCheckpoints();

  // Both are signed. Trailing zeros of the high bytes are omitted.
  std::string low_bytes_;
  std::string high_bytes_;
  std::vector<int64_t> checkpoints_ = {0};
};

}  // namespace wakedb
