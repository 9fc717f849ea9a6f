#include "bench/core/histogram.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>
#include <cmath>

namespace wakedb::bench {
namespace {

Histogram BuildHistogram(const std::vector<uint64_t>& values) {
  Histogram histogram;
  for (const uint64_t value : values) histogram.RecordValue(value);
  return histogram;
}

TEST(HistogramTest, QuantileIsNeverBelowAndBarelyAboveTheExactOne) {
  EXPECT_TRUE(rc::check([](std::vector<uint64_t> values) {
    RC_PRE(!values.empty());
    const Histogram histogram = BuildHistogram(values);
    std::ranges::sort(values);
    RC_ASSERT(histogram.GetQuantile(1) == values.back());
    for (const double fraction : {0.01, 0.5, 0.9, 0.99, 0.999}) {
      const uint64_t exact = values[std::ceil(fraction * values.size()) - 1];
      RC_ASSERT(histogram.GetQuantile(fraction) >= exact);
      RC_ASSERT(histogram.GetQuantile(fraction) - exact <= exact / 256);
    }
  }));
}

TEST(HistogramTest, MergingEqualsRecordingBothInputs) {
  EXPECT_TRUE(rc::check([](std::vector<uint64_t> first, const std::vector<uint64_t>& second) {
    Histogram merged = BuildHistogram(first);
    merged.MergeFrom(BuildHistogram(second));
    first.insert(first.end(), second.begin(), second.end());
    const Histogram expected = BuildHistogram(first);
    RC_ASSERT(merged.GetCount() == first.size());
    for (const double fraction : {0.0, 0.25, 0.5, 0.99, 1.0}) {
      RC_ASSERT(merged.GetQuantile(fraction) == expected.GetQuantile(fraction));
    }
  }));
}

}  // namespace
}  // namespace wakedb::bench
