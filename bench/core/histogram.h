#pragma once

#include <cstdint>
#include <vector>

#include "base/serialization.h"

namespace wakedb::bench {

// Counts non-negative integers in buckets of bounded relative width. Not thread-safe.
class Histogram {
 public:
  void RecordValue(uint64_t value);
  void MergeFrom(const Histogram& other);

  // Returns the nearest-rank quantile, rounded up by less than 0.4%, or 0 if there is no value.
  // Values below 512 and the maximum are exact.
  uint64_t GetQuantile(double fraction) const;
  uint64_t GetCount() const { return count_; }

 private:
  std::vector<uint64_t> buckets_;
  uint64_t count_ = 0;
  uint64_t max_ = 0;

 public:
  WAKEDB_FIELDS(buckets_, count_, max_)
};

}  // namespace wakedb::bench
