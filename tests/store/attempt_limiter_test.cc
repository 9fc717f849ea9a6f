#include "store/attempt_limiter.h"

#include "base/metrics.h"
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
        const auto permit =
            limiter_.AcquirePermit(fmt::format("{:x}/key", GenerateRandom() % 16), 0, context);
        if (!permit) return void(++shed_counts_[context.tenant]);
        SleepFor(10ms);
        limiter_.ReleasePermit(*permit, {StoreOutcome::kOk, 10ms});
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

  AttemptLimiter limiter_{{.max_concurrency = 8, .max_queue_length = 1000}, "read", 40ms};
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
    EXPECT_FALSE(limiter_.TryAcquireHedgePermit({kQuery}));
    SleepFor(195ms);
    EXPECT_NEAR(done_counts_[1], 105, 10);
    EXPECT_NEAR(done_counts_[4], 40, 4);
    EXPECT_NEAR(done_counts_[5], 20, 2);
  });
}

TEST_F(AttemptLimiterTest, LongQueriesOfManyTenantsLeaveHalfOfThePermits) {
  RunScenario([&] {
    for (uint64_t tenant = 1; tenant <= 20; ++tenant) StartRequests(20, kLongQuery, tenant);
    EXPECT_FALSE(limiter_.IsOverloaded());
    StartRequests(4, kPrefetch, 100);
    SleepFor(10ms);
    EXPECT_EQ(done_counts_[100], 4);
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

TEST_F(AttemptLimiterTest, ManyWaitingTenantsAreOverloadButOneIsNot) {
  RunScenario([&] {
    StartRequests(200, kQuery, 1);
    EXPECT_FALSE(limiter_.IsOverloaded());
    for (uint64_t tenant = 10; tenant < 20; ++tenant) StartRequests(60, kQuery, tenant);
    EXPECT_TRUE(limiter_.IsOverloaded());
  });
}

// Manifests and packs are read before the database's id is known.
TEST_F(AttemptLimiterTest, RequestsWithoutATenantDoNotShareOneQueue) {
  RunScenario([&] {
    for (uint64_t tenant = 10; tenant < 30; ++tenant) StartRequests(20, kQuery, tenant);
    StartRequests(8, kQuery, 0);
    SleepFor(130ms);
    EXPECT_EQ(done_counts_[0], 8);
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

TEST(AdaptiveLimitTest, FallsOnlyIfAnOverrunOutlastsTheGracePeriod) {
  AdaptiveLimit limit(2048, 150ms);
  const TimePoint now(1s);
  for (int i = 0; i < 200; ++i) limit.RecordSlowDown(now, 100);
  EXPECT_TRUE(limit.WasRecentlyOverrun(now));
  EXPECT_GT(limit.GetLimit(), 2000);
  for (int i = 0; i < 20; ++i) limit.RecordSlowDown(now + 150ms, 100);
  EXPECT_LT(limit.GetLimit(), 100);
}

TEST_F(AttemptLimiterTest, WindowGrowsAgainIfOnlyLargeTransfersShowSpareCapacity) {
  RunScenario([&] {
    const auto send_requests = [&](size_t size_bytes, Duration latency) {
      for (int index = 0; index < 404; ++index, SleepFor(1ms)) {
        const auto permit = limiter_.AcquirePermit("0/key", size_bytes, MakeContext(kQuery, 1));
        limiter_.ReleasePermit(permit.value(), {StoreOutcome::kOk, latency, size_bytes});
      }
    };
    send_requests(0, 25ms);
    // One slow interval with 3 MiB in flight.
    for (int index = 0; index < 110; ++index, SleepFor(1ms)) {
      AttemptPermit permit = limiter_.AcquirePermit("0/key", 0, MakeContext(kQuery, 1)).value();
      permit.start_bytes = 3 * kMiB;
      limiter_.ReleasePermit(permit, {StoreOutcome::kOk, 200ms});
    }
    auto& window = RegisterGauge("wakedb_store_congestion_window_bytes",
                                 "Limit on the bytes in flight to the bucket that answered last",
                                 {{"direction", "read"}});
    send_requests(kMiB, 200ms);
    EXPECT_LE(window.Value(), 6 * kMiB);
    send_requests(kMiB, 35ms);
    EXPECT_GT(window.Value(), 6 * kMiB);
  });
}

TEST(CongestionWindowTest, BusyLinkShrinksTheWindowAndBusyWorkersDoNot) {
  for (const Duration scheduling_delay : {0ms, 20ms}) {
    CongestionWindow window(40ms);
    TimePoint now(1s);
    const auto record_samples = [&](Duration latency, Duration delay) {
      for (int i = 0; i < 1000; ++i)
        window.RecordSample(now += 1ms, {latency, delay, 20 * kMiB}, 20 * kMiB);
    };
    record_samples(25ms, 0ms);
    EXPECT_FALSE(window.WasRecentlyCongested(now));
    record_samples(100ms, scheduling_delay);
    EXPECT_EQ(window.WasRecentlyCongested(now), scheduling_delay == 0ms);
    EXPECT_EQ(window.GetWindowBytes() < 20 * kMiB, scheduling_delay == 0ms);
  }
}

TEST(CongestionWindowTest, LatencyFromBeforeAnIdlePeriodIsNoBaseline) {
  for (const Duration idle_duration : {0s, 2s}) {
    CongestionWindow window(40ms);
    TimePoint now(1s);
    for (const Duration latency : {1ms, 70ms}) {
      window.RestartIfIdle(now += idle_duration, 0);
      for (int i = 0; i < 1000; ++i)
        window.RecordSample(now += 1ms, {latency, 0ms, 20 * kMiB}, 20 * kMiB);
    }
    EXPECT_EQ(window.WasRecentlyCongested(now), idle_duration == 0s);
    EXPECT_EQ(window.GetWindowBytes() < 20 * kMiB, idle_duration == 0s);
  }
}

TEST(FleetTest, CommitsAndGoodputSurviveThreefoldOverload) {
  const FleetResult result =
      RunFleetWorkload({.profile = "throttled", .duration = 10s, .wakes_per_second = 640});
  EXPECT_EQ(result.commits.failure_count, 0);
  EXPECT_LT(result.commits.GetQuantileMs(0.99), 180);
  EXPECT_GT(result.useful_gets_per_second, 0.85 * 5500);
  EXPECT_LT(result.refusals.GetQuantileMs(0.9), 10);
}

// The link carries 150 wakes/s, which need 3,900 GETs/s.
class SaturatedLinkTest : public testing::TestWithParam<bool> {
 protected:
  static FleetResult RunPhases(double initial_wakes_per_second, double wakes_per_second) {
    return RunFleetWorkload({.node_count = 1,
                             .duration = 10s,
                             .wakes_per_second = wakes_per_second,
                             .commits_per_second = 100,
                             .link = LinkOptions{.is_fair = GetParam()},
                             .initial_duration = 10s,
                             .initial_wakes_per_second = initial_wakes_per_second});
  }
};

TEST_P(SaturatedLinkTest, GoodputAndCommitsSurviveThreefoldOverload) {
  const FleetResult result = RunPhases(450, 450);
  EXPECT_GT(result.useful_gets_per_second, 0.9 * 3900);
  EXPECT_LT(result.refusals.GetQuantileMs(0.99), 10);
  EXPECT_EQ(result.commits.failure_count, 0);
  EXPECT_LT(result.commits.GetQuantileMs(0.99), 220);
  // The profile's stalls cause about 30.
  EXPECT_LT(result.timeout_count, 100);
}

TEST_P(SaturatedLinkTest, RecoversAsSoonAsTheOverloadEnds) {
  const FleetResult result = RunPhases(450, 100);
  EXPECT_LT(result.wakes.failure_count, 30);
  EXPECT_LT(result.wakes.GetQuantileMs(0.5), 220);
  EXPECT_LT(result.commits.GetQuantileMs(0.5), 55);  // C1
}

TEST_P(SaturatedLinkTest, HedgesStopBeforeTheyFillTheLink) {
  const FleetResult result = RunPhases(100, 100);
  EXPECT_LT(result.gets_per_second, 1.3 * result.useful_gets_per_second);
  EXPECT_LT(result.wakes.GetQuantileMs(0.5), 220);
}

INSTANTIATE_TEST_SUITE_P(FifoAndFair, SaturatedLinkTest, testing::Bool());

TEST(FleetTest, SlowerStoreIsNotMistakenForCongestion) {
  const FleetResult result = RunFleetWorkload({.profile = "faulty",
                                               .node_count = 1,
                                               .duration = 10s,
                                               .wakes_per_second = 150,
                                               .commits_per_second = 0,
                                               .initial_duration = 2s,
                                               .initial_wakes_per_second = 150,
                                               .initial_profile = "standard"});
  // The window finds the new baseline within the arrivals of one second.
  EXPECT_LT(result.wakes.failure_count, 150);
  EXPECT_LT(result.wakes.GetQuantileMs(0.5), 320);
}

TEST(FleetTest, HotKeyDoesNotThrottleOtherTenants) {
  const FleetResult result = RunFleetWorkload({.node_count = 3,
                                               .duration = 10s,
                                               .wakes_per_second = 100,
                                               .commits_per_second = 0,
                                               .hot_wakes_per_second = 640});
  EXPECT_EQ(result.wakes.failure_count, 0);
  EXPECT_LT(result.wakes.GetQuantileMs(0.99), 450);
  // The partition serves about 230 wakes/s.
  EXPECT_GT(result.hot_wakes.successes.size(), 2000);
}

TEST(FleetTest, ThrottlingCausedByHedgesDelaysNoWake) {
  const FleetResult result = RunFleetWorkload({.node_count = 3,
                                               .duration = 4s,
                                               .wakes_per_second = 320,
                                               .commits_per_second = 0,
                                               .reads_few_objects = true});
  EXPECT_EQ(result.wakes.failure_count, 0);
  EXPECT_LT(result.wakes.GetQuantileMs(0.99), 600);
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
