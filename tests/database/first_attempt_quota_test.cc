#include "database/common/first_attempt_quota.h"

#include <gtest/gtest.h>

#include <random>

namespace wakedb {
namespace {

TEST(FirstAttemptQuotaTest, ShareIsIndependentOfArrivalOrder) {
  constexpr int kRetryCount = 60000;
  constexpr int kRetriesPerLateAttempt = 25;
  FirstAttemptQuota quota;
  std::mt19937_64 generator(1);
  int early_turn_count = 0;
  int late_turn_count = 0;
  for (int retry_index = 0; retry_index < kRetryCount; ++retry_index) {
    quota.RecordAdmittedRetry();
    if (quota.TakeTurn(std::ref(generator))) ++early_turn_count;
    if (retry_index % kRetriesPerLateAttempt == 0 && quota.TakeTurn(std::ref(generator)))
      ++late_turn_count;
  }
  EXPECT_NEAR(early_turn_count + late_turn_count, kRetryCount / 4.0, 16);
  EXPECT_GT(late_turn_count * kRetriesPerLateAttempt, 0.8 * early_turn_count);
}

TEST(FirstAttemptQuotaTest, RareFirstAttemptsAlwaysGetTurns) {
  FirstAttemptQuota quota;
  std::mt19937_64 generator(1);
  EXPECT_FALSE(quota.TakeTurn(std::ref(generator)));
  for (int attempt_index = 0; attempt_index < 100; ++attempt_index) {
    for (int retry_index = 0; retry_index < 64; ++retry_index) quota.RecordAdmittedRetry();
    EXPECT_TRUE(quota.TakeTurn(std::ref(generator)));
  }
}

}  // namespace
}  // namespace wakedb
