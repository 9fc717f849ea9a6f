#include "store/load_shedder.h"

#include <ranges>

#include "tests/store/shared_bucket_workload.h"
#include "tests/store/store_test_support.h"
#include "tests/support/forwarding_store.h"

namespace wakedb {
namespace {

class LoadShedderTest : public testing::Test {
 protected:
  void RecordSamples(size_t count, const LoadShedder::Sample& sample) {
    for (size_t index = 0; index < count; ++index, SleepFor(10ms)) shedder_.RecordSample(sample);
  }

  size_t CountGrantedAttempts(Duration duration) {
    size_t count = 0;
    for (const TimePoint deadline = GetTime() + duration;
         shedder_.WaitToChargeAttempt(0, deadline) && GetTime() < deadline;)
      ++count;
    return count;
  }

  LoadShedder shedder_{{.doubling_time = 2s, .target_delay = 400ms, .max_waiter_count = 100}};
};

TEST_F(LoadShedderTest, DistanceStallsAndLargeBodiesAreNoOverload) {
  RunSimulation(1, [&](Simulation&) {
    for (int index = 0; index < 20; ++index) {
      RecordSamples(50, {300ms});
      RecordSamples(1, {.latency = 1s, .is_answered = false});
      RecordSamples(50, {2s, 320ms, kMiB});
      ASSERT_FALSE(shedder_.IsShedding());
    }
  });
}

TEST_F(LoadShedderTest, RateFallsWithTheDelayAndReturnsWithoutSamples) {
  RunSimulation(1, [&](Simulation&) {
    RecordSamples(100, {20ms});
    RecordSamples(200, {400ms});
    EXPECT_NEAR(CountGrantedAttempts(1s), 50, 15);
    RecordSamples(200, {800ms});
    EXPECT_NEAR(CountGrantedAttempts(1s), 10, 3);
    SleepFor(18s);
    EXPECT_FALSE(shedder_.IsShedding());
  });
}

TEST_F(LoadShedderTest, LatencyThatOutlastsALowRateBecomesTheBaseline) {
  RunSimulation(1, [&](Simulation&) {
    RecordSamples(100, {20ms});
    RecordSamples(300, {800ms});
    EXPECT_TRUE(shedder_.IsShedding());
    for (int index = 0; index < 1200; ++index) {
      RecordSamples(1, {300ms});
      RecordSamples(1, {1300ms});
    }
    EXPECT_FALSE(shedder_.IsShedding());
    // A queue on top of it counts, and so does one after the bucket has recovered.
    RecordSamples(200, {1400ms});
    EXPECT_TRUE(shedder_.IsShedding());
    RecordSamples(2000, {20ms});
    ASSERT_FALSE(shedder_.IsShedding());
    RecordSamples(200, {400ms});
    EXPECT_TRUE(shedder_.IsShedding());
  });
}

TEST_F(LoadShedderTest, DrainingQueueAndTimeoutsDoNotBecomeTheBaseline) {
  RunSimulation(1, [&](Simulation&) {
    RecordSamples(100, {20ms});
    for (int index = 0; index < 1000; ++index) {
      RecordSamples(1, {3s});
      RecordSamples(1, {.latency = 5s, .is_answered = false});
    }
    for (Duration latency = 3s; latency > 1s; latency -= 100ms) RecordSamples(100, {latency});
    EXPECT_NEAR(CountGrantedAttempts(1s), 10, 3);
  });
}

TEST_F(LoadShedderTest, WritesThatAreSlowerThanReadsAreNoOverload) {
  RunSimulation(1, [&](Simulation&) {
    for (int index = 0; index < 20; ++index) {
      RecordSamples(1, {20ms});
      RecordSamples(50, {.latency = 500ms, .is_write = true});
      ASSERT_FALSE(shedder_.IsShedding());
    }
  });
}

TEST_F(LoadShedderTest, RareSamplesOfAQueueDoNotBecomeTheBaseline) {
  RunSimulation(1, [&](Simulation&) {
    RecordSamples(100, {20ms});
    for (int index = 0; index < 7; ++index, SleepFor(1500ms)) RecordSamples(1, {1s});
    RecordSamples(200, {600ms});
    EXPECT_NEAR(CountGrantedAttempts(1s), 10, 3);
  });
}

// Each GET takes `latency`, of which its response waits `read_delay` for this node.
struct TimedStore final : ForwardingStore {
  Result<StoredObject> GetObject(const std::string&, std::optional<ByteRange>,
                                 const StoreContext& context) override {
    SleepFor(latency);
    context.progress->read_delay = read_delay;
    return StoredObject{};
  }

  Duration latency = 20ms;
  Duration read_delay{};
};

// Returns the longest time that a GET took after the bucket's latency had risen to 800 ms.
Duration MeasureSlowRemoteGets(StoreContext context, Duration read_delay) {
  Duration max_duration{};
  RunSimulation(1, [&](Simulation&) {
    const auto backend = std::make_shared<TimedStore>();
    const auto store = CreateScheduledStore(backend, {.is_remote = true});
    TaskGroup requests;
    for (int index = 0; index < 150; ++index, SleepFor(50ms)) {
      if (index == 50) {
        backend->latency = 800ms;
        backend->read_delay = read_delay;
      }
      requests.SpawnTask([&] {
        const TimePoint start_time = GetTime();
        context.deadline = start_time + 10s;
        std::ignore = store->GetObject("key", ByteRange{0, 1}, StoreContext(context));
        max_duration = std::max(max_duration, GetTime() - start_time);
      });
    }
    requests.JoinAll();
    SleepFor(1min);
  });
  return max_duration;
}

TEST(OptionalRequestTest, OnlyOptionalReadsOfASlowRemoteBucketArePaced) {
  EXPECT_GT(MeasureSlowRemoteGets({.is_optional = true}, 0ms), 2s);
  EXPECT_LT(MeasureSlowRemoteGets({}, 0ms), 1500ms);
}

TEST(OptionalRequestTest, DelayOfTheNodeItselfPacesNothing) {
  EXPECT_LT(MeasureSlowRemoteGets({.is_optional = true}, 780ms), 1500ms);
}

// A quarter of the fleet and of the link of `store_experiments shared-bucket`.
class SharedBucketTest : public testing::TestWithParam<bool> {
 protected:
  static std::vector<SharedBucketPeriod> RunFleet(size_t replica_count, Duration duration) {
    return RunSharedBucketWorkload({.link_bytes_per_second = 25e6,
                                    .is_link_fair = GetParam(),
                                    .local_node_count = 3,
                                    .remote_node_count = 30,
                                    .replica_count = replica_count,
                                    .duration = duration});
  }
};

TEST_P(SharedBucketTest, RecoversAfterAllReplicasRestart) {
  const SharedBucketPeriod period = RunFleet(200, 80s).back();
  EXPECT_EQ(period.commits.failure_count + period.wakes.failure_count, 0);
  EXPECT_LT(period.commits.GetQuantileMs(0.5), 55);  // C1
  // Of 2,000.
  EXPECT_GT(period.replica_reads.successes.size(), 1700);
}

TEST_P(SharedBucketTest, LocalRegionServesWhileReplicasNeedTwiceTheLink) {
  for (const SharedBucketPeriod& period : RunFleet(800, 30s) | std::views::drop(1)) {
    EXPECT_EQ(period.commits.failure_count + period.wakes.failure_count, 0);
    EXPECT_LT(period.commits.GetQuantileMs(0.5), 200);
  }
}

INSTANTIATE_TEST_SUITE_P(FifoAndFair, SharedBucketTest, testing::Bool());

}  // namespace
}  // namespace wakedb
