#include "bench/core/distribution.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace wakedb::bench {

Distribution::Distribution(std::vector<double> weights) : cumulative_weights_(std::move(weights)) {
  std::partial_sum(cumulative_weights_.begin(), cumulative_weights_.end(),
                   cumulative_weights_.begin());
}

Distribution Distribution::CreateZipfian(size_t size, double exponent) {
  std::vector<double> weights(size);
  for (size_t index = 0; index < size; ++index) weights[index] = std::pow(index + 1, -exponent);
  return Distribution(std::move(weights));
}

size_t Distribution::SelectIndex(uint64_t random_bits) const {
  const double point = std::ldexp(random_bits >> 16, -48) * cumulative_weights_.back();
  return std::ranges::upper_bound(cumulative_weights_, point) - cumulative_weights_.begin();
}

}  // namespace wakedb::bench
