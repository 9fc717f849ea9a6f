#include "storage/transfer_limits.h"

#include "tests/storage/storage_fixture.h"

namespace wakedb {
namespace {

constexpr size_t kTransferBytes = 10 * kMiB;

MemoryBudget& PrepareBudget(size_t resident_bytes) {
  MemoryBudget& budget = GetRuntime().GetMemoryBudget();
  budget.SetLimit(100 * kMiB);
  budget.SetResidentBytes(resident_bytes);
  return budget;
}

Result<TransferPermit> ReserveCopyBuffers(MemoryPool& pool, size_t size_bytes, TimePoint deadline) {
  return ReserveTransferBuffers(pool, EstimateCopyBufferBytes(size_bytes), deadline);
}

SIMULATED_TEST(TransferLimitsTest, ConcurrentTransfersWaitForMemoryAndShrinkTheCache) {
  MemoryBudget& budget = PrepareBudget(60 * kMiB);
  MemoryPool pool({.max_count = 4});
  TransferPermit permit = pool.ReserveBytes(kTransferBytes, GetTime());
  EXPECT_TRUE(permit);
  EXPECT_FALSE(TransferLimits().background_uploads.ReserveBytes(kTransferBytes, GetTime()));
  EXPECT_EQ(budget.TakeRefusedBytes(), 0);
  EXPECT_FALSE(pool.ReserveBytes(kTransferBytes, GetTime() + 1s));
  EXPECT_EQ(budget.TakeRefusedBytes(), kTransferBytes);
  TaskGroup tasks;
  tasks.SpawnTask([&] {
    SleepFor(1s);
    permit = {};
  });
  EXPECT_TRUE(pool.ReserveBytes(kTransferBytes, GetTime() + 2s));
}

SIMULATED_TEST(TransferLimitsTest, OnlyTheFirstFlushStartsWithoutMemory) {
  MemoryBudget& budget = PrepareBudget(99 * kMiB);
  TransferLimits limits;
  const TransferPermit permit = limits.flushes.ReserveBytes(kTransferBytes, GetTime());
  EXPECT_TRUE(permit);
  EXPECT_FALSE(limits.flushes.ReserveBytes(kTransferBytes, GetTime()));
  EXPECT_ERROR(AcquireTransferPermit(limits.imports, kGiB, GetTime() + 1s), ErrorCode::kOverloaded);
  EXPECT_GT(budget.TakeRefusedBytes(), 0);
}

SIMULATED_TEST(MemoryBudgetTest, RefusalIsFinalOnlyWithoutRecentContention) {
  MemoryBudget& budget = PrepareBudget(60 * kMiB);
  budget.SetFullyReclaimed(true);
  MemoryReservation reservation;
  {
    MemoryReservation concurrent_reservation;
    ASSERT_OK(concurrent_reservation.GrowTo(15 * kMiB));
    EXPECT_ERROR(reservation.GrowTo(40 * kMiB), ErrorCode::kOverloaded);
  }
  EXPECT_ERROR(reservation.GrowTo(40 * kMiB), ErrorCode::kOverloaded);
  SleepFor(11s);
  EXPECT_ERROR(reservation.GrowTo(40 * kMiB), ErrorCode::kLimitExceeded, "memory_limit");
}

constexpr MemoryPoolPolicy kSmallPolicy{.share_divisor = 16,
                                        .share_threshold = MemoryBudget::kAnyUsage};

SIMULATED_TEST(TransferLimitsTest, SmallTransfersHaveAFixedShareUnderMemoryPressure) {
  MemoryBudget& budget = PrepareBudget(96 * kMiB);
  MemoryPool pool(kSmallPolicy);
  ASSERT_OK_AND_ASSIGN(const auto first_permit, ReserveCopyBuffers(pool, kMiB, GetTime()));
  ASSERT_OK_AND_ASSIGN(const auto second_permit, ReserveCopyBuffers(pool, kMiB, GetTime()));
  EXPECT_ERROR(ReserveCopyBuffers(pool, kMiB, GetTime() + 1s), ErrorCode::kOverloaded, "memory");
  budget.SetResidentBytes(60 * kMiB);
  EXPECT_OK(ReserveCopyBuffers(pool, 4 * kMiB - kKiB, GetTime()));
  EXPECT_ERROR(ReserveCopyBuffers(pool, 5 * kMiB, GetTime()), ErrorCode::kOverloaded, "memory");
}

SIMULATED_TEST(TransferLimitsTest, SmallTransferAboveTheShareRunsAloneAndIsNotOvertaken) {
  PrepareBudget(96 * kMiB);
  MemoryPool pool(kSmallPolicy);
  ASSERT_OK_AND_ASSIGN(auto permit, ReserveCopyBuffers(pool, kKiB, GetTime()));
  TaskGroup group;
  group.SpawnTask([&] { EXPECT_OK(ReserveCopyBuffers(pool, 3 * kMiB, GetTime() + 1min)); });
  SleepFor(1s);
  EXPECT_ERROR(ReserveCopyBuffers(pool, kKiB, GetTime() + 1s), ErrorCode::kOverloaded, "memory");
  permit = {};
}

SIMULATED_TEST(TransferLimitsTest, SmallFlushesUseMemoryUpToTheWakeThresholdAndKeepTheCache) {
  MemoryBudget& budget = PrepareBudget(74 * kMiB);
  TransferLimits limits;
  std::vector<TransferPermit> permits;
  while (auto permit = ReserveCopyBuffers(limits.small_flushes, kMiB, GetTime()))
    permits.push_back(*std::move(permit));
  EXPECT_EQ(permits.size(), (90 - 74) / 3);
  EXPECT_EQ(budget.TakeRefusedBytes(), 0);
}

SIMULATED_TEST(TransferLimitsTest, TailsLeaveRoomForAFlushAtAnyResidentSize) {
  MemoryBudget& budget = PrepareBudget(0);
  TransferLimits limits;
  PoolReservation tails;
  EXPECT_TRUE(limits.primary_tails.TryGrowTo(tails, 75 * kMiB));
  EXPECT_FALSE(limits.primary_tails.TryGrowTo(tails, 75 * kMiB + 1, /*is_required=*/true));
  const TransferPermit flush = limits.flushes.ReserveBytes(kGiB, GetTime());
  EXPECT_TRUE(flush);
  EXPECT_EQ(budget.SumReservedBytes(), 100 * kMiB);
  EXPECT_FALSE(limits.bulk_commits.ReserveBytes(1, GetTime()));
  EXPECT_ERROR(MemoryReservation().GrowTo(2 * kMiB), ErrorCode::kOverloaded, "memory_limit");
}

SIMULATED_TEST(TransferLimitsTest, WaitersAreServedByFailureCountAndThenInOrder) {
  MemoryPool pool({.max_count = 1});
  TransferPermit permit = pool.ReserveBytes(1, GetTime());
  const std::vector<uint32_t> failure_counts = {3, 1, 2, 1};
  std::vector<size_t> order;
  TaskGroup waiters;
  for (size_t index = 0; index < failure_counts.size(); ++index, SleepFor(1s)) {
    waiters.SpawnTask([&, index] {
      if (pool.ReserveBytes(1, kNoDeadline, failure_counts[index])) order.push_back(index);
    });
  }
  permit = {};
  waiters.JoinAll();
  EXPECT_EQ(order, (std::vector<size_t>{1, 3, 2, 0}));
}

SIMULATED_TEST(TransferLimitsTest, StalledPutIsStoppedOnlyWhenItsMemoryIsNeeded) {
  struct Case {
    size_t resident_percent;
    std::optional<uint32_t> waiter_failure_count;
    // Of a transfer that has failed twice.
    std::optional<Duration> expected_stop_delay;
  };
  for (const Case& test_case : {Case{77, {}, {}}, {79, {}, 4s}, {0, 2, 4s}, {0, 1, 100ms}}) {
    PrepareBudget(test_case.resident_percent * kMiB);
    MemoryPool pool({.max_count = 1});
    const TransferPermit permit = pool.ReserveBytes(1, GetTime(), /*failure_count=*/2);
    const TimePoint start_time = GetTime();
    const StallMonitor monitor(&permit);
    std::optional<Duration> stop_delay;
    const std::stop_callback callback(monitor.GetStopToken(), [&] {
      stop_delay =
          std::chrono::floor<std::chrono::duration<int, std::deci>>(GetTime() - start_time);
    });
    if (test_case.waiter_failure_count) {
      EXPECT_FALSE(pool.ReserveBytes(1, GetTime() + 1min, *test_case.waiter_failure_count));
    }
    SleepFor(1min);
    EXPECT_EQ(stop_delay, test_case.expected_stop_delay);
  }
}

TEST(TransferLimitsTest, RandomReservationsStayWithinTheLimitAndAreAllReleased) {
  const auto run_clients = [] {
    MemoryBudget& budget = PrepareBudget(0);
    TransferLimits limits;
    const std::array pools = {&limits.imports, &limits.flushes, &limits.small_flushes,
                              &limits.retried_flushes, &limits.local_takeovers};
    const auto run_client = [&](size_t) {
      budget.SetResidentBytes(GenerateRandom() % (100 * kMiB));
      MemoryReservation request;
      std::ignore = request.GrowTo(GenerateRandom() % (20 * kMiB));
      PoolReservation tail;
      limits.primary_tails.TryGrowTo(tail, GenerateRandom() % (40 * kMiB), GenerateRandom() % 2);
      const TransferPermit permit = pools[GenerateRandom() % pools.size()]->ReserveBytes(
          GenerateRandom() % (40 * kMiB), GetTime() + 1s, GenerateRandom() % 3);
      EXPECT_LE(budget.SumReservedBytes(), budget.GetLimitBytes());
      tail.ShrinkTo(GenerateRandom() % (40 * kMiB));
      SleepFor(AddJitter(500ms));
      return Status();
    };
    EXPECT_OK(RunConcurrently(500, 16, run_client));
    EXPECT_GT(budget.GetPeakReservedBytes(), 90 * kMiB);
    EXPECT_EQ(budget.SumReservedBytes(), 0);
  };
  for (uint64_t seed = 1; seed <= 20; ++seed) RunInSimulation(run_clients, seed);
}

TEST(TransferLimitsDeathTest, SimulationFailsIfReservationsHaveExceededTheLimit) {
  const auto exceed_limit = [] {
    EXPECT_TRUE(MemoryPool().ReserveBytes(101 * kMiB, GetTime()));
    PrepareBudget(0);
  };
  EXPECT_DEATH(RunInSimulation(exceed_limit), "GetPeakReservedBytes");
}

}  // namespace
}  // namespace wakedb
