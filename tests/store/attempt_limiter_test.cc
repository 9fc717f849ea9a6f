#include "store/attempt_limiter.h"

#include "tests/store/fleet_workload.h"
#include "tests/store/store_test_support.h"

namespace wakedb {
namespace {

using enum StorePriority;

class AttemptLimiterTest : public testing::Test {
 protected:
  // Starts `count` requests that each hold a permit for 10 ms.
  void StartRequests(size_t count, StorePriority priority, uint64_t tenant) {
    for (size_t i = 0; i < count; ++i) {
      SpawnFiber([this, context = MakeContext(priority, tenant)] {
        if (!limiter_.AcquirePermit(context)) return void(++shed_counts_[context.tenant]);
        SleepFor(10ms);
        limiter_.ReleasePermit(context, StoreOutcome::kOk);
        ++done_counts_[context.tenant];
      });
    }
    SleepFor(1ms);
  }

  static void RunScenario(const std::function<void()>& body) {
    RunSimulation(1, [&](Simulation&) {
      body();
      SleepFor(60s);
    });
  }

  AttemptLimiter limiter_{{.max_concurrency = 8, .max_queue_length = 1000}, "read"};
  // By tenant.
  std::map<uint64_t, size_t> done_counts_;
  std::map<uint64_t, size_t> shed_counts_;
};

TEST_F(AttemptLimiterTest, QueriesDelayNoCommitAndStarveOnlyPrefetch) {
  RunScenario([&] {
    StartRequests(400, kQuery, 1);
    StartRequests(8, kCommit, 2);
    StartRequests(50, kPrefetch, 3);
    StartRequests(50, kFlush, 4);
    StartRequests(50, kBackground, 5);
    SleepFor(10ms);
    EXPECT_EQ(done_counts_[2], 8);
    EXPECT_EQ(shed_counts_[3], 50);
    EXPECT_FALSE(limiter_.TryAcquireHedgePermit(kQuery));
    SleepFor(195ms);
    EXPECT_NEAR(done_counts_[1], 105, 10);
    EXPECT_NEAR(done_counts_[4], 40, 4);
    EXPECT_NEAR(done_counts_[5], 20, 2);
  });
}

TEST_F(AttemptLimiterTest, OneTenantNeitherFillsTheQueueNorDelaysAnother) {
  RunScenario([&] {
    StartRequests(2000, kQuery, 1);
    StartRequests(4, kQuery, 2);
    SleepFor(35ms);
    EXPECT_NEAR(shed_counts_[1], 1490, 30);
    EXPECT_EQ(done_counts_[2], 4);
  });
}

TEST_F(AttemptLimiterTest, OverloadRefusesNewTenantsBeforeActiveOnes) {
  RunScenario([&] {
    StartRequests(1, kQuery, 1);
    SleepFor(20ms);
    for (uint64_t tenant = 10; tenant < 20; ++tenant) StartRequests(60, kQuery, tenant);
    StartRequests(1, kQuery, 1);
    StartRequests(1, kQuery, 2);
    EXPECT_EQ(shed_counts_[1], 0);
    EXPECT_EQ(shed_counts_[2], 1);
  });
}

TEST(AdaptiveLimitTest, IgnoresRandomSlowDownsAndRecoversAfterThrottling) {
  AdaptiveLimit limit(2048);
  const TimePoint now(1s);
  for (int i = 0; i < 100000; ++i)
    i % 100 == 0 ? limit.RecordSlowDown(now, 5) : limit.RecordResponse(now);
  EXPECT_GE(limit.GetLimit(), 2047);
  for (int i = 0; i < 20; ++i) limit.RecordSlowDown(now, 100);
  EXPECT_LT(limit.GetLimit(), 100);
  limit.RecordResponse(now + 6s);
  EXPECT_EQ(limit.GetLimit(), 2048);
}

TEST(FleetTest, CommitsAndGoodputSurviveThreefoldOverload) {
  const FleetResult result =
      RunFleetWorkload({.profile = "throttled", .duration = 10s, .wakes_per_second = 640});
  EXPECT_EQ(result.commits.failure_count, 0);
  EXPECT_LT(result.commits.GetQuantileMs(0.99), 180);
  EXPECT_GT(result.useful_gets_per_second, 0.85 * 5500);
  EXPECT_LT(result.refusals.GetQuantileMs(0.9), 10);
}

TEST(FleetTest, HedgingMeetsTheLatencyTargetsWithinThePutBudget) {
  const FleetResult result =
      RunFleetWorkload({.node_count = 3, .duration = 10s, .only_index_lookups = true});
  EXPECT_LT(result.index_lookups.GetQuantileMs(0.99), 250);
  EXPECT_LT(result.commits.GetQuantileMs(0.99), 145);
  EXPECT_LT(result.puts_per_second, 1.12 * (2000 + 3 * 417));
}

}  // namespace
}  // namespace wakedb
