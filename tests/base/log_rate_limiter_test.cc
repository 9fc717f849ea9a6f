#include "base/log_rate_limiter.h"

#include <gtest/gtest.h>

namespace wakedb {
namespace {

TEST(LogRateLimiterTest, LimitsEachKeyAndTheTotal) {
  LogRateLimiter limiter;
  const TimePoint now;
  for (int index = 0; index < 10; ++index)
    EXPECT_EQ(limiter.AdmitLine("hot", now).has_value(), index < 3);
  EXPECT_EQ(limiter.AdmitLine("other", now), 7);
  for (int index = 4; index < 25; ++index)
    EXPECT_EQ(limiter.AdmitLine(std::to_string(index), now + 999ms).has_value(), index < 20);
  EXPECT_EQ(limiter.AdmitLine("hot", now + 1s), 5);
}

}  // namespace
}  // namespace wakedb
