#include "bench/core/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace wakedb::bench {
namespace {

// Each power of two has 2^kPrecisionBits buckets.
constexpr size_t kPrecisionBits = 8;

size_t GetBucketIndex(uint64_t value) {
  const size_t shift = std::bit_width(value >> (kPrecisionBits + 1));
  return (shift << kPrecisionBits) + (value >> shift);
}

uint64_t GetBucketMaximum(size_t index) {
  const size_t shift = std::max<size_t>(index >> kPrecisionBits, 1) - 1;
  return ((index - (shift << kPrecisionBits) + 1) << shift) - 1;
}

}  // namespace

void Histogram::RecordValue(uint64_t value) {
  const size_t index = GetBucketIndex(value);
  if (index >= buckets_.size()) buckets_.resize(index + 1);
  ++buckets_[index];
  ++count_;
  max_ = std::max(max_, value);
}

void Histogram::MergeFrom(const Histogram& other) {
  buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
  std::ranges::transform(other.buckets_, buckets_, buckets_.begin(), std::plus());
  count_ += other.count_;
  max_ = std::max(max_, other.max_);
}

uint64_t Histogram::GetQuantile(double fraction) const {
  const double rank = std::max(1.0, std::ceil(fraction * count_));
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < buckets_.size(); ++index) {
    cumulative_count += buckets_[index];
    if (cumulative_count >= rank) return std::min(GetBucketMaximum(index), max_);
  }
  return 0;
}

}  // namespace wakedb::bench
