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

SIMULATED_TEST(TransferLimitsTest, ConcurrentTransfersWaitForMemoryAndShrinkTheCache) {
  MemoryBudget& budget = PrepareBudget(60 * kMiB);
  TransferLimiter limiter(4);
  TransferPermit permit = limiter.AcquirePermit(kTransferBytes, GetTime());
  EXPECT_TRUE(permit);
  EXPECT_FALSE(TransferLimits().background_uploads.AcquirePermit(kTransferBytes, GetTime()));
  EXPECT_EQ(budget.TakeRefusedBytes(), 0);
  EXPECT_FALSE(limiter.AcquirePermit(kTransferBytes, GetTime() + 1s));
  EXPECT_EQ(budget.TakeRefusedBytes(), kTransferBytes);
  TaskGroup tasks;
  tasks.SpawnTask([&] {
    SleepFor(1s);
    permit.reset();
  });
  EXPECT_TRUE(limiter.AcquirePermit(kTransferBytes, GetTime() + 2s));
}

SIMULATED_TEST(TransferLimitsTest, OnlyTheFirstFlushStartsWithoutMemory) {
  MemoryBudget& budget = PrepareBudget(99 * kMiB);
  TransferLimits limits;
  const TransferPermit permit = limits.flushes.AcquirePermit(kTransferBytes, GetTime());
  EXPECT_TRUE(permit);
  EXPECT_FALSE(limits.flushes.AcquirePermit(kTransferBytes, GetTime()));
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

SIMULATED_TEST(TransferLimitsTest, SmallTransfersHaveAFixedShareUnderMemoryPressure) {
  MemoryBudget& budget = PrepareBudget(96 * kMiB);
  SmallTransferLimiter limiter(/*limit_divisor=*/16);
  ASSERT_OK_AND_ASSIGN(const auto first_permit, limiter.AcquirePermit(kMiB, GetTime()));
  ASSERT_OK_AND_ASSIGN(const auto second_permit, limiter.AcquirePermit(kMiB, GetTime()));
  EXPECT_ERROR(limiter.AcquirePermit(kMiB, GetTime() + 1s), ErrorCode::kOverloaded, "memory");
  budget.SetResidentBytes(60 * kMiB);
  EXPECT_OK(limiter.AcquirePermit(4 * kMiB - kKiB, GetTime()));
  EXPECT_ERROR(limiter.AcquirePermit(5 * kMiB, GetTime()), ErrorCode::kOverloaded, "memory");
}

SIMULATED_TEST(TransferLimitsTest, SmallTransferAboveTheShareRunsAloneAndIsNotOvertaken) {
  PrepareBudget(96 * kMiB);
  SmallTransferLimiter limiter(/*limit_divisor=*/16);
  ASSERT_OK_AND_ASSIGN(auto permit, limiter.AcquirePermit(kKiB, GetTime()));
  TaskGroup group;
  group.SpawnTask([&] { EXPECT_OK(limiter.AcquirePermit(3 * kMiB, GetTime() + 1min)); });
  SleepFor(1s);
  EXPECT_ERROR(limiter.AcquirePermit(kKiB, GetTime() + 1s), ErrorCode::kOverloaded, "memory");
  permit.reset();
}

SIMULATED_TEST(TransferLimitsTest, StalledSmallTransfersBlockOthersOnlyAboveTheWakeThreshold) {
  MemoryBudget& budget = PrepareBudget(85 * kMiB);
  SmallTransferLimiter limiter(/*limit_divisor=*/16);
  ASSERT_OK_AND_ASSIGN(const auto first_permit, limiter.AcquirePermit(3 * kMiB, GetTime()));
  EXPECT_ERROR(limiter.AcquirePermit(kMiB, GetTime() + 1s), ErrorCode::kOverloaded, "memory");
  ASSERT_OK_AND_ASSIGN(const auto second_permit, limiter.AcquirePermit(3 * kMiB, GetTime() + 2s));
  EXPECT_ERROR(limiter.AcquirePermit(kMiB, GetTime() + 1s), ErrorCode::kOverloaded, "memory");
  budget.SetResidentBytes(91 * kMiB);
  EXPECT_ERROR(limiter.AcquirePermit(kMiB, GetTime() + 1min), ErrorCode::kOverloaded, "memory");
  budget.SetResidentBytes(85 * kMiB);
  EXPECT_OK(limiter.AcquirePermit(kMiB, GetTime()));
}

SIMULATED_TEST(TransferLimitsTest, StoreOutageUnderMemoryPressureAdmitsThreeShares) {
  PrepareBudget(80 * kMiB);
  SmallTransferLimiter limiter(/*limit_divisor=*/16);
  std::vector<SmallTransferLimiter::Permit> permits;
  for (int attempt = 0; attempt < 10; ++attempt) {
    if (auto permit = limiter.AcquirePermit(3 * kMiB, GetTime() + 10s))
      permits.push_back(*std::move(permit));
  }
  EXPECT_EQ(permits.size(), 3);
}

SIMULATED_TEST(TransferLimitsTest, StalledSmallTransfersDoNotCountAfterALaterOneHasFinished) {
  MemoryBudget& budget = PrepareBudget(65 * kMiB);
  SmallTransferLimiter limiter(/*limit_divisor=*/16);
  std::vector<SmallTransferLimiter::Permit> permits;
  while (permits.size() < 10) {
    ASSERT_OK_AND_ASSIGN(auto permit, limiter.AcquirePermit(3 * kMiB, GetTime() + 3s));
    permits.push_back(std::move(permit));
  }
  permits.pop_back();
  budget.SetResidentBytes(85 * kMiB);
  EXPECT_OK(limiter.AcquirePermit(3 * kMiB, GetTime()));
}

SIMULATED_TEST(TransferLimitsTest, SmallFlushesUseMemoryUpToTheWakeThresholdAndKeepTheCache) {
  MemoryBudget& budget = PrepareBudget(74 * kMiB);
  TransferLimits limits;
  std::vector<SmallTransferLimiter::Permit> permits;
  while (auto permit = limits.small_flushes.AcquirePermit(kMiB, GetTime()))
    permits.push_back(*std::move(permit));
  EXPECT_EQ(permits.size(), (90 - 74) / 3);
  EXPECT_EQ(budget.TakeRefusedBytes(), 0);
}

}  // namespace
}  // namespace wakedb
