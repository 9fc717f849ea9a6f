#include "store/store_timestamp.h"

#include <gtest/gtest.h>

#include <random>

namespace wakedb {
namespace {

TEST(StoreTimestampTest, BoundsTheWriteForEachUnitAndDirection) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 10000; ++round) {
    const WallTime time = std::chrono::sys_days(2030y / 1 / 1) + int64_t(random() % 5000000) * 1us;
    for (const WallTime::duration unit : {1us, 1000us, 10000us, 1000000us}) {
      const WallTime rounded_down = time - time.time_since_epoch() % unit;
      for (const WallTime reported_time : {rounded_down, rounded_down + unit}) {
        const StoreTimestamp timestamp(reported_time);
        ASSERT_LE(timestamp.GetEarliestTime(), time);
        ASSERT_GE(timestamp.GetLatestTime(), time);
      }
    }
  }
}

TEST(StoreTimestampTest, KeepsThePrecisionOfMilliseconds) {
  const StoreTimestamp timestamp(WallTime(5001ms));
  EXPECT_EQ(timestamp.GetLatestTime() - timestamp.GetEarliestTime(), 2ms);
  EXPECT_EQ(timestamp.GetMinTimeSince(StoreTimestamp(WallTime(2s))), 2s);
}

}  // namespace
}  // namespace wakedb
