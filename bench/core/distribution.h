#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace wakedb::bench {

// Maps uniform random bits to an index. Unlike std::discrete_distribution it is immutable, so
// workers share it and a seed gives the same choices in whatever order they are made.
class Distribution {
 public:
  // At least one weight must be positive.
  explicit Distribution(std::vector<double> weights);

  // Index 0 is the most frequent. An exponent of 0 is uniform.
  static Distribution CreateZipfian(size_t size, double exponent);

  size_t SelectIndex(uint64_t random_bits) const;

 private:
  std::vector<double> cumulative_weights_;
};

}  // namespace wakedb::bench
