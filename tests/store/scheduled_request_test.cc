#include "runtime/worker_load.h"
#include "tests/store/store_test_support.h"
#include "tests/support/forwarding_store.h"

namespace wakedb {
namespace {

using enum StoreFault;

Result<std::string> CreateKey(ObjectStore& store) {
  return PutText(store, "key", "own", PutCondition::RequireAbsent());
}

TEST(RetryTest, FirstRetryIsQuick) {
  RunWithStores([](MemoryStore& bucket, ObjectStore& store) {
    ScriptBehaviors(bucket, {{.fault = kTruncatedBody}});
    const TimePoint start_time = GetTime();
    EXPECT_EQ(GetText(store, "key"), "NOT_FOUND");
    EXPECT_LT(GetTime() - start_time, 5ms);
    EXPECT_EQ(bucket.GetStatistics().get_count, 2);
  });
}

TEST(RetryTest, BacksOffUntilTheDeadline) {
  RunWithStores([](MemoryStore& bucket, ObjectStore& store) {
    bucket.SetOutage(true);
    const TimePoint deadline = GetTime() + 10s;
    EXPECT_ERROR(store.GetObject("key", {}, {deadline}), ErrorCode::kUnavailable, "key");
    EXPECT_NEAR(ToSeconds(deadline - GetTime()), 0.5, 0.5);
    EXPECT_LT(bucket.GetStatistics().get_count, 40);
    EXPECT_ERROR(CreateKey(store), ErrorCode::kOutcomeUnknown);
  });
}

TEST(RetryTest, BudgetDelaysRetriesWhenEveryAttemptFails) {
  RunWithStores([](MemoryStore& bucket, ObjectStore& store) {
    bucket.SetOutage(true);
    TaskGroup requests;
    for (int i = 0; i < 1000; ++i)
      requests.SpawnTask([&] { EXPECT_EQ(GetText(store, "key"), "NOT_FOUND"); });
    SleepFor(200ms);
    EXPECT_EQ(bucket.GetStatistics().get_count, 1100);
    bucket.SetOutage(false);
  });
}

TEST(RetryTest, OutageGetsAFixedRateOfRetriesAndEndsAtOnce) {
  RunWithStores([](MemoryStore& bucket, ObjectStore& store) {
    bucket.SetOutage(true);
    TaskGroup requests;
    for (int i = 0; i < 1000; ++i)
      requests.SpawnTask([&] { EXPECT_EQ(GetText(store, "key"), "NOT_FOUND"); });
    SleepFor(10s);
    EXPECT_LT(bucket.GetStatistics().get_count, 2500);
    bucket.SetOutage(false);
    const TimePoint recovery_time = GetTime();
    requests.JoinAll();
    EXPECT_LT(GetTime() - recovery_time, 1s);
  });
}

TEST(RetryTest, WriteThatGetsNoRetryStaysUndecided) {
  RunWithStores([](MemoryStore& bucket, ObjectStore& store) {
    ScriptBehaviors(bucket, std::vector<RequestBehavior>(10000, {.fault = kReplyLost}));
    TaskGroup requests;
    for (int index = 0; index < 1000; ++index) {
      requests.SpawnTask([&, index] {
        EXPECT_ERROR(
            store.PutObject(std::to_string(index), ShareBytes("value"), {}, {GetTime() + 2s}),
            ErrorCode::kOutcomeUnknown);
      });
    }
    requests.JoinAll();
    EXPECT_LT(bucket.GetStatistics().put_count, 1500);
  });
}

TEST(RetryTest, AttemptTimeoutGrowsUntilASlowStoreAnswers) {
  RunWithStores([](MemoryStore& bucket, ObjectStore& store) {
    ScriptBehaviors(bucket, std::vector<RequestBehavior>(100, {3s}));
    EXPECT_OK(PutText(store, "key", "value"));
    EXPECT_EQ(bucket.GetStatistics().put_count, 3);
  });
}

TEST(RetryTest, RequestSucceedsSoonAfterTheStoreStopsDroppingRequests) {
  RunWithStores([](MemoryStore& bucket, ObjectStore& store) {
    const TimePoint recovery_time = GetTime() + 140s;
    bucket.SetInterceptor([=](const InterceptedRequest&, RequestBehavior& behavior) {
      if (GetTime() < recovery_time) behavior.first_byte_delay = 10min;
    });
    EXPECT_OK(store.PutObject("key", ShareBytes("value"), {}, {GetTime() + 10min}));
    EXPECT_LT(GetTime() - recovery_time, 11s);
  });
}

TEST(RetryTest, ProbesDoNotEndAnAttemptThatNeedsAMinute) {
  RunWithStores([](MemoryStore& bucket, ObjectStore& store) {
    ScriptBehaviors(bucket, std::vector<RequestBehavior>(100, {1min}));
    EXPECT_OK(store.PutObject("key", ShareBytes("value"), {}, {GetTime() + 140s}));
    EXPECT_LT(bucket.GetStatistics().put_count, 20);
  });
}

TEST(ConditionalPutTest, LostReplyIsResolvedByReadingBack) {
  RunWithStores([](MemoryStore& bucket, ObjectStore& store) {
    ScriptBehaviors(bucket, {{.fault = kReplyLost}});
    ASSERT_OK_AND_ASSIGN(const std::string etag, CreateKey(store));
    EXPECT_OK(PutText(store, "key", "next", PutCondition::RequireEtag(etag)));
  });
}

TEST(ConditionalPutTest, IsRefusedOnlyIfEveryAttemptIs) {
  RunWithStores([](MemoryStore& bucket, ObjectStore& store) {
    ASSERT_OK(PutText(bucket, "key", "foreign"));
    EXPECT_ERROR(CreateKey(store), ErrorCode::kPreconditionFailed);
    EXPECT_EQ(bucket.GetStatistics().get_count, 0);
    ScriptBehaviors(bucket, {{900ms}});
    EXPECT_ERROR(CreateKey(store), ErrorCode::kPreconditionFailed);
    for (const StoreFault fault : {kInternalError, kSlowDown, kConflict, kReplyLost, kLateWrite}) {
      // The refusal arrives at a retry, and then at a hedge.
      for (const Duration delay : {0ms, 900ms}) {
        ScriptBehaviors(bucket, {{delay, fault}});
        EXPECT_ERROR(CreateKey(store), ErrorCode::kOutcomeUnknown);
      }
    }
  });
}

TEST(RetryTest, StopTokenEndsTheDelayBetweenRefusedAttempts) {
  RunWithStores([](MemoryStore& bucket, ObjectStore& store) {
    bucket.SetInterceptor([](const InterceptedRequest&, RequestBehavior& behavior) {
      behavior = {1ms, StoreFault::kInternalError};
    });
    for (Duration delay = 2s; delay < 3s; delay += 100ms) {
      const std::stop_source stop_source;
      const TimePoint stop_time = GetTime() + delay;
      TaskGroup tasks;
      tasks.SpawnTask([&] {
        SleepUntil(stop_time);
        stop_source.request_stop();
      });
      EXPECT_FALSE(store.PutObject("key", ShareBytes(std::string("value")), {},
                                   {.deadline = GetTime() + 1min,
                                    .priority = StorePriority::kFlush,
                                    .stop_token = stop_source.get_token()}));
      EXPECT_LT(GetTime() - stop_time, 10ms);
    }
  });
}

TEST(ConditionalPutTest, RefusalCausedByItsOwnHedgeIsDone) {
  RunWithStores(
      [](MemoryStore& bucket, ObjectStore& store) {
        bucket.SetProfile("standard");
        for (int i = 0; i < 200; ++i) {
          ASSERT_OK(PutText(store, std::to_string(i), "own", PutCondition::RequireAbsent()));
        }
        EXPECT_GT(bucket.GetStatistics().get_count, 10);
      },
      {.put_hedge_quantiles = {0}});
}

// Writers append their ids to one object by CAS, so its final bytes list every write that landed.
TEST(ConditionalPutTest, OutcomesOfCompetingWritersAreTruthful) {
  std::map<std::string_view, size_t> outcome_counts;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    RunSimulation(seed, [&](Simulation&) {
      const auto store = CreateScheduledStore(CreateMemoryStore("faulty"));
      std::map<std::string, Result<std::string>> results;
      ASSERT_OK(PutText(*store, "key", "", PutCondition::RequireAbsent()));
      ASSERT_OK(RunConcurrently(200, 3, [&](size_t index) -> Status {
        ASSIGN_OR_RETURN(const StoredObject object, store->GetObject("key", {}, MakeContext()));
        const std::string id = fmt::format("[{}]", index);
        results.emplace(
            id, PutText(*store, "key", object.bytes + id, PutCondition::RequireEtag(object.etag)));
        return {};
      }));
      SleepFor(10s);
      const std::string history = GetText(*store, "key");
      for (const auto& [id, result] : results) {
        ++outcome_counts[result ? "done" : GetErrorCodeName(result.error().code)];
        if (result.HasError(ErrorCode::kOutcomeUnknown)) continue;
        EXPECT_EQ(history.contains(id), result.has_value()) << "seed " << seed << ", write " << id;
      }
    });
  }
  EXPECT_EQ(outcome_counts.size(), 3);
}

TEST(HedgingTest, OnlyUrgentGetsAndSmallConditionalPutsAreHedged) {
  RunWithStores([](MemoryStore& bucket, ObjectStore& store) {
    const auto is_hedged = [&](const auto& send_request) {
      ScriptBehaviors(bucket, {{900ms}});
      const TimePoint start_time = GetTime();
      EXPECT_OK(send_request());
      return GetTime() - start_time < 900ms;
    };
    EXPECT_TRUE(is_hedged([&] { return CreateKey(store); }));
    EXPECT_TRUE(is_hedged([&] { return store.GetObject("key", {}, MakeContext()); }));
    EXPECT_FALSE(is_hedged(
        [&] { return store.GetObject("key", {}, MakeContext(StorePriority::kBackground)); }));
    EXPECT_FALSE(is_hedged([&] {
      return PutText(store, "large", std::string(3 * kMiB, 'x'), PutCondition::RequireAbsent());
    }));
    EXPECT_FALSE(is_hedged([&] { return PutText(store, "key", "value"); }));
    EXPECT_FALSE(is_hedged([&] { return store.CopyObject("key", "copy", MakeContext()); }));
    EXPECT_FALSE(is_hedged([&] { return store.DeleteObject("key", MakeContext()); }));
  });
}

TEST(HedgingTest, LargeGetsAreHedgedEarlyOnlyIfEnabled) {
  for (const bool is_early : {false, true}) {
    RunWithStores(
        [&](MemoryStore& bucket, ObjectStore& store) {
          bucket.SetProfile("standard");
          for (int i = 0; i < 1000; ++i) GetText(store, "key", ByteRange{0, kMiB});
          EXPECT_NEAR(bucket.GetStatistics().get_count, is_early ? 2200 : 1350, 100);
        },
        {.hedge_large_gets_early = is_early});
  }
}

// The attempts per GET once the scheduler has measured the store.
double MeasureAttemptsPerGet(std::string_view profile, StoreContext context,
                             uint64_t size_bytes = 1) {
  constexpr uint64_t kGetCount = 1000;
  double attempt_count = 0;
  RunWithStores([&](MemoryStore& bucket, ObjectStore& store) {
    ASSERT_OK(PutText(store, "key", std::string(2 * kGetCount + size_bytes, 'x')));
    bucket.SetProfile(profile);
    for (uint64_t offset = 0; offset < 2 * kGetCount; ++offset) {
      if (offset == kGetCount) attempt_count -= bucket.GetStatistics().get_count;
      context.deadline = GetTime() + 60s;
      ASSERT_OK(store.GetObject("key", ByteRange{offset, size_bytes}, context));
    }
    attempt_count += bucket.GetStatistics().get_count;
  });
  return attempt_count / kGetCount;
}

TEST(HedgingTest, NarrowAndLateRoundsSendMoreAttempts) {
  const std::tuple<uint16_t, uint8_t, double> cases[] = {{1, 0, 3},   {20, 0, 2}, {1, 2, 7},
                                                         {1, 200, 9}, {20, 6, 3}, {500, 200, 2}};
  for (const auto& [request_count, previous_count, expected_count] : cases) {
    EXPECT_NEAR(MeasureAttemptsPerGet("s3", {.round_request_count = request_count,
                                             .previous_round_count = previous_count}),
                expected_count, 0.075)
        << request_count << " requests after " << int{previous_count} << " rounds";
  }
}

TEST(HedgingTest, BusyWorkerDropsTheHedgesOfWideRoundsFirst) {
  const auto measure_attempts = [](Duration busy_time, uint16_t request_count,
                                   bool has_backlog = false) {
    double attempt_count = 0;
    RunWithStores([&](MemoryStore& bucket, ObjectStore& store) {
      constexpr uint64_t kGetCount = 400;
      ASSERT_OK(PutText(store, "key", std::string(2 * kGetCount, 'x')));
      bucket.SetProfile("s3");
      for (uint64_t offset = 0; offset < 2 * kGetCount; ++offset) {
        if (offset == kGetCount) attempt_count -= bucket.GetStatistics().get_count;
        // Until this fiber suspends, it has the headroom of `load`.
        WorkerLoad load;
        load.AddBusyTime(busy_time);
        load.UpdateUtilization(TimePoint(100s), has_backlog);
        ASSERT_OK(store.GetObject("key", ByteRange{offset, 1},
                                  {.deadline = GetTime() + 60s,
                                   .round_request_count = request_count,
                                   .previous_round_count = 6}));
      }
      attempt_count = (attempt_count + bucket.GetStatistics().get_count) / kGetCount;
    });
    return attempt_count;
  };
  const std::tuple<Duration, uint16_t, double> cases[] = {
      {60s, 1, 9}, {60s, 100, 2}, {79s, 1, 4}, {79s, 100, 1.1}, {99s, 1, 1.1}};
  for (const auto& [busy_time, request_count, expected_count] : cases) {
    EXPECT_NEAR(measure_attempts(busy_time, request_count), expected_count, 0.1)
        << request_count << " requests at a utilization of " << busy_time / 1s << "%";
  }
  EXPECT_LT(measure_attempts(0s, 1, /*has_backlog=*/true), 1.04);
}

TEST(HedgingTest, ImmediateHedgeIsRepeatedOnlyWhereItPays) {
  StoreContext context{.round_request_count = 1, .previous_round_count = 6};
  EXPECT_NEAR(MeasureAttemptsPerGet("s3-correlated", context), 2.1, 0.075);
  EXPECT_NEAR(MeasureAttemptsPerGet("s3", context, 65 * kKiB), 2, 0.075);
  EXPECT_LT(MeasureAttemptsPerGet("express", context), 1.5);
  context.is_steady_state = true;
  EXPECT_NEAR(MeasureAttemptsPerGet("s3", context), 1.1, 0.075);
}

TEST(HedgingTest, OnlyNarrowLateRoundsKeepImmediateHedgesOnACongestedLink) {
  for (const uint8_t previous_count : {0, 3}) {
    RunWithStores([&](MemoryStore& bucket, ObjectStore& store) {
      constexpr size_t kReaderCount = 32;
      constexpr size_t kGetCount = 10 * kReaderCount;
      ASSERT_OK(PutText(store, "key", "value"));
      const auto measure_attempts_per_get = [&](Duration latency) {
        // It falls, so that no attempt reaches a quantile of the earlier ones.
        bucket.SetInterceptor([=](const InterceptedRequest&, RequestBehavior& behavior) mutable {
          behavior = {latency -= 2us};
        });
        const double initial_count = bucket.GetStatistics().get_count;
        EXPECT_OK(RunConcurrently(kGetCount, kReaderCount, [&](size_t) -> Status {
          RETURN_IF_ERROR(store.GetObject("key", ByteRange{0, 1},
                                          {.deadline = GetTime() + 60s,
                                           .round_request_count = 1,
                                           .previous_round_count = previous_count}));
          return {};
        }));
        SleepFor(latency);  // The losing attempts finish.
        return (bucket.GetStatistics().get_count - initial_count) / kGetCount;
      };
      // The doubled latency counts as congestion from the end of its first measurement.
      for (const Duration latency : {25ms, 55ms}) measure_attempts_per_get(latency);
      EXPECT_NEAR(measure_attempts_per_get(52ms), previous_count == 0 ? 1 : 2, 0.1);
    });
  }
}

TEST(HedgingTest, LargeGetsAreHedgedEarlyOnlyAtALowByteRate) {
  for (const int reader_count : {1, 32}) {
    RunWithStores([&](MemoryStore& bucket, ObjectStore& store) {
      ASSERT_OK(PutText(store, "key", std::string(kMiB, 'x')));
      bucket.SetProfile("standard");
      TaskGroup readers;
      for (int reader = 0; reader < reader_count; ++reader) {
        readers.SpawnTask([&] {
          for (int i = 0; i < 960 / reader_count; ++i)
            EXPECT_OK(store.GetObject("key", ByteRange{0, kMiB}, MakeContext()));
        });
      }
      readers.JoinAll();
      EXPECT_NEAR(bucket.GetStatistics().get_count / 960.0, reader_count == 1 ? 2 : 1.4, 0.15);
    });
  }
}

TEST(HedgingTest, LargeBodyIsStoredOnceUnlessItsTransferIsSlowOrFails) {
  // The first attempt has its first byte after 300 ms, so the initial hedge at 250 ms is sent.
  struct StreamingStore final : ForwardingStore {
    using ForwardingStore::ForwardingStore;
    Result<StoredObject> GetObject(const std::string&, std::optional<ByteRange> range,
                                   const StoreContext& context) override {
      const bool is_first = attempt_count++ == 0;
      SleepFor(is_first ? 300ms : 60ms);
      const bool is_accepted = context.progress->accept_body(range->size);
      accepted_count += is_accepted;
      SleepFor(is_first ? first_transfer_time : 20ms);
      if (is_first && does_first_fail)
        return MakeError(ErrorCode::kUnavailable, "connection reset");
      return StoredObject{is_accepted ? "value" : ""};
    }
    Duration first_transfer_time{};
    bool does_first_fail = false;
    int attempt_count = 0;
    int accepted_count = 0;
  };
  const std::pair<Duration, bool> cases[] = {{50ms, false}, {5s, false}, {50ms, true}};
  for (const auto& [transfer_time, fails] : cases) {
    RunSimulation(1, [&](Simulation&) {
      const auto backend = std::make_shared<StreamingStore>(CreateMemoryStore());
      backend->first_transfer_time = transfer_time;
      backend->does_first_fail = fails;
      const TimePoint start_time = GetTime();
      EXPECT_EQ(GetText(*CreateScheduledStore(backend), "key", ByteRange{0, kMiB}), "value");
      EXPECT_LT(GetTime() - start_time, 1s);
      const bool is_normal = transfer_time == 50ms && !fails;
      EXPECT_EQ(backend->attempt_count, is_normal ? 2 : 3);
      EXPECT_EQ(backend->accepted_count, is_normal ? 1 : 2);
      SleepFor(10s);
    });
  }
}

TEST(HedgingTest, RefusedLastHedgeIsTriedAgain) {
  RunWithStores(
      [](MemoryStore& bucket, ObjectStore& store) {
        // The other requests hold the permits until after both hedges of the stalled one were due.
        ScriptBehaviors(bucket, {{4s}, {600ms}, {600ms}, {600ms}});
        const TimePoint start_time = GetTime();
        TaskGroup requests;
        for (int i = 0; i < 4; ++i)
          requests.SpawnTask([&] {
            EXPECT_ERROR(
                store.GetObject("key", {},
                                {.deadline = GetTime() + 60s, .retries_refused_hedge = true}),
                ErrorCode::kNotFound);
          });
        requests.JoinAll();
        EXPECT_LT(GetTime() - start_time, 2s);
      },
      {.max_concurrency = 4});
}

TEST(HedgingTest, SteadyStateReadsSendAtMostOneAndAHalfGets) {
  RunWithStores([](MemoryStore& bucket, ObjectStore& store) {
    ASSERT_OK(PutText(store, "key", "value"));
    bucket.SetProfile("s3");
    for (uint64_t offset = 0; offset < 4000; ++offset)
      ASSERT_OK(store.GetObject("key", ByteRange{offset, 1},
                                {.deadline = GetTime() + 60s, .is_steady_state = true}));
    EXPECT_GT(bucket.GetStatistics().get_count, 4200);
    EXPECT_LE(bucket.GetStatistics().get_count, 6000);
  });
}

TEST(HedgingTest, HedgeIsPostponedUntilAConnectionIsIdle) {
  struct BusyStore final : ForwardingStore {
    using ForwardingStore::ForwardingStore;
    bool ProbeForIdleConnection(StorePriority) override { return GetTime() >= idle_time; }
    const TimePoint idle_time = GetTime() + 600ms;
  };
  RunSimulation(1, [](Simulation&) {
    const auto bucket = CreateMemoryStore();
    const auto backend = std::make_shared<BusyStore>(bucket);
    ScriptBehaviors(*bucket, {{2s}});
    GetText(*CreateScheduledStore(backend), "key");
    EXPECT_GE(GetTime(), backend->idle_time);
    EXPECT_LT(GetTime(), backend->idle_time + 200ms);
  });
}

TEST(HedgingTest, CancelsLosersOfLargeGetsWithoutChangingTheHedgeRate) {
  for (const size_t size_bytes : {127 * kKiB, 128 * kKiB}) {
    RunWithStores([&](MemoryStore& bucket, ObjectStore& store) {
      const std::string bytes(size_bytes, 'x');
      ASSERT_OK(PutText(store, "key", bytes));
      bucket.SetProfile("standard");
      for (int i = 0; i < 2000; ++i) ASSERT_TRUE(GetText(store, "key") == bytes);
      SleepFor(5s);
      const StoreStatistics statistics = bucket.GetStatistics();
      EXPECT_NEAR(statistics.get_count, 4450, 100);
      EXPECT_NEAR(static_cast<double>(statistics.get_bytes) / size_bytes,
                  size_bytes < 128 * kKiB ? 4450 : 2150, 100);
    });
  }
}

TEST(HedgingTest, BudgetBoundsHedgesWhileLatencyKeepsRising) {
  RunWithStores([](MemoryStore& bucket, ObjectStore& store) {
    Duration latency = 10ms;
    bucket.SetInterceptor(
        [&](const InterceptedRequest&, RequestBehavior& behavior) { behavior = {latency}; });
    for (int i = 0; i < 2000; ++i, latency += 300us) {
      ASSERT_OK(PutText(store, std::to_string(i), "own", PutCondition::RequireAbsent()));
    }
    EXPECT_NEAR(bucket.GetStatistics().put_count, 2250, 50);
  });
}

}  // namespace
}  // namespace wakedb
