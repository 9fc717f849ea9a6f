#include "runtime/run_queue.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

namespace wakedb {
namespace {

using enum WorkClass;
using enum RunQueue::Admission;

class RunQueueTest : public testing::Test {
 protected:
  RunQueue::Entry& CreateEntry(WorkClass work_class, uint64_t tenant) {
    entries_.emplace_back().tag = {work_class, TenantId{tenant}};
    return entries_.back();
  }
  void AddReady(WorkClass work_class, uint64_t tenant) {
    queue_.PushReady(CreateEntry(work_class, tenant));
  }
  RunQueue::Entry& AddRequest(WorkClass work_class, uint64_t tenant, Duration timeout = 1s) {
    queue_.PushRequest(CreateEntry(work_class, tenant), now_, now_ + timeout);
    return entries_.back();
  }

  // Started work never ends, and a request ends after one time slice.
  void RunFor(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      RunQueue::Entry* const entry = queue_.PopEntry(now_);
      if (entry == nullptr) {
        ASSERT_GT(queue_.GetNextRunTime(now_), now_);
        now_ = std::min(end_time, queue_.GetNextRunTime(now_));
        continue;
      }
      const uint64_t tenant = std::to_underlying(entry->tag.tenant);
      const Duration cost = slice_costs_.try_emplace(tenant, 20us).first->second;
      queue_.ChargeTimeSlice(cost);
      now_ += cost;
      used_seconds_[tenant] += ToSeconds(cost);
      ++pop_counts_[entry->admission];
      if (entry->admission == kUndecided) queue_.PushReady(*entry);
    }
  }

  std::deque<RunQueue::Entry> entries_;
  RunQueue queue_;
  TimePoint now_{1h};
  // By tenant.
  std::map<uint64_t, Duration> slice_costs_;
  std::map<uint64_t, double> used_seconds_;
  std::map<RunQueue::Admission, size_t> pop_counts_;
};

TEST_F(RunQueueTest, ClassesShareTimeByWeightAndSaveNoneWhileIdle) {
  AddReady(kRead, 1);
  RunFor(1s);
  used_seconds_.clear();
  for (int index = 0; index < 100; ++index) AddReady(kBackground, 2);
  RunFor(1s);
  EXPECT_NEAR(used_seconds_[1] / used_seconds_[2], 4, 0.1);
}

TEST_F(RunQueueTest, IdleClassUsesAnIdleWorkerAndLittleOfABusyOne) {
  for (uint64_t tenant = 100; tenant < 116; ++tenant) AddReady(kIdle, tenant);
  RunFor(1s);
  EXPECT_NEAR(used_seconds_[100], 1.0 / 16, 0.001);
  used_seconds_.clear();
  AddReady(kWake, 1);
  RunFor(1s);
  EXPECT_GT(used_seconds_[1], 0.98);
  EXPECT_GT(used_seconds_[100], 0);
}

TEST_F(RunQueueTest, TenantsGetEqualTimeWhateverTheirCostAndConcurrency) {
  slice_costs_[2] = 1ms;
  for (const uint64_t tenant : {1, 1, 2, 2, 2, 2, 2, 2}) AddReady(kRead, tenant);
  RunFor(1s);
  EXPECT_NEAR(used_seconds_[1], 0.5, 0.02);
}

TEST_F(RunQueueTest, TenantsWithExpensiveRequestsStartFewerOfThem) {
  slice_costs_[2] = 200us;
  for (int index = 0; index < 8000; ++index) AddRequest(kRead, 1 + index % 2);
  RunFor(100ms);
  EXPECT_NEAR(used_seconds_[1], 0.05, 0.002);
}

TEST_F(RunQueueTest, BusyTenantDelaysOnlyItsOwnRequests) {
  for (int index = 0; index < 1000; ++index) AddReady(kRead, 1);
  const auto& other = AddRequest(kRead, 2);
  const auto& own = AddRequest(kRead, 1);
  RunFor(1ms);
  EXPECT_EQ(other.admission, kGranted);
  RunFor(990ms);
  EXPECT_EQ(own.admission, kUndecided);
  RunFor(20ms);
  EXPECT_EQ(own.admission, kRefused);
}

// Each busy tenant has two reads waiting at all times.
class SaturatedRunQueueTest : public RunQueueTest {
 protected:
  static constexpr uint64_t kFirstBusyTenant = 100;
  static constexpr size_t kBusyTenantCount = 600;

  void SetUp() override { RunSaturatedFor(2s); }

  void RunSaturatedFor(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; RunFor(1ms)) {
      for (size_t index = 0; index < busy_requests_.size(); ++index) {
        const RunQueue::Entry*& request = busy_requests_[index];
        if (request == nullptr || request->admission != kUndecided)
          request = &AddRequest(kRead, kFirstBusyTenant + index % kBusyTenantCount);
      }
    }
  }

  // Returns the time until the last of `count` dependent reads was granted.
  Duration RunPageLoad(uint64_t tenant, int count) {
    const TimePoint start_time = now_;
    for (int index = 0; index < count; ++index) {
      const RunQueue::Entry& request = AddRequest(kRead, tenant);
      while (request.admission == kUndecided) RunSaturatedFor(1ms);
      EXPECT_EQ(request.admission, kGranted) << index;
    }
    return now_ - start_time;
  }

  std::array<const RunQueue::Entry*, 2 * kBusyTenantCount> busy_requests_{};
};

TEST_F(SaturatedRunQueueTest, PageLoadWithColdQueriesWaitsForNoRoundOfBusyTenants) {
  slice_costs_[1] = 3ms;
  EXPECT_LT(RunPageLoad(1, 5), 30ms);
}

TEST_F(SaturatedRunQueueTest, TenantBeyondItsBurstGetsAnEqualShareUntilItPauses) {
  RunPageLoad(1, 2 * SparseTenantFilter::kBurstRequestCount);
  EXPECT_GT(RunPageLoad(1, 100), 100 * 10ms);
  RunSaturatedFor(4s);
  EXPECT_LT(RunPageLoad(1, 5), 10ms);
}

TEST_F(SaturatedRunQueueTest, ManySparseTenantsLeaveHalfOfTheTimeToTheOthers) {
  used_seconds_.clear();
  for (uint64_t tenant = 1000; tenant < 3000; ++tenant) {
    slice_costs_[tenant] = 2ms;
    AddRequest(kRead, tenant);
  }
  RunSaturatedFor(900ms);
  double busy_seconds = 0;
  for (size_t index = 0; index < kBusyTenantCount; ++index)
    busy_seconds += used_seconds_[kFirstBusyTenant + index];
  EXPECT_NEAR(busy_seconds, 0.45, 0.02);
}

TEST_F(SaturatedRunQueueTest, EndlessWorkOfASparseTenantDelaysNoOtherSparseTenant) {
  slice_costs_[1] = 1ms;
  RunPageLoad(1, 1);
  AddReady(kRead, 1);
  RunSaturatedFor(1s);
  EXPECT_LT(RunPageLoad(2, 5), 30ms);
}

TEST_F(RunQueueTest, OverloadedClassShortensItsWaitAndSparesTheOthers) {
  for (uint64_t tenant = 1; tenant <= 10; ++tenant) AddReady(kCommit, tenant);
  const auto& first = AddRequest(kCommit, 20);
  const auto& read = AddRequest(kRead, 20);
  RunFor(450ms);
  EXPECT_EQ(read.admission, kGranted);
  EXPECT_EQ(first.admission, kUndecided);
  RunFor(60ms);
  EXPECT_EQ(first.admission, kRefused);
  const auto& second = AddRequest(kCommit, 20);
  RunFor(100ms);
  EXPECT_EQ(second.admission, kRefused);
}

TEST_F(RunQueueTest, OverloadByBusyTenantsDoesNotShortenTheWaitOfASparseOne) {
  for (int index = 0; index < 2 * SparseTenantFilter::kBurstRequestCount; ++index)
    AddRequest(kRead, 20);
  for (uint64_t tenant = 1; tenant <= 10; ++tenant) AddReady(kCommit, tenant);
  AddRequest(kCommit, 20);
  RunFor(510ms);
  const auto& busy = AddRequest(kCommit, 20);
  const auto& sparse = AddRequest(kCommit, 21);
  RunFor(100ms);
  EXPECT_EQ(busy.admission, kRefused);
  EXPECT_EQ(sparse.admission, kUndecided);
}

TEST_F(RunQueueTest, WritesOfOneBusyTenantAreNoOverload) {
  AddReady(kCommit, 1);
  const auto& own = AddRequest(kCommit, 1);
  RunFor(510ms);
  EXPECT_EQ(own.admission, kGranted);
}

TEST_F(RunQueueTest, WakesGetTheShorterWaitOnlyWhileAnOverloadLasts) {
  const auto saturate_class = [&] {
    for (uint64_t tenant = 1; tenant <= 10; ++tenant) AddReady(kWake, tenant);
  };
  saturate_class();
  for (int second = 0; second < 6; ++second) {
    const auto& wake = AddRequest(kWake, 20);
    RunFor(100ms);
    EXPECT_EQ(wake.admission, second < 4 ? kUndecided : kRefused) << second;
    RunFor(900ms);
  }
  while (queue_.PopEntry(now_) != nullptr) {
  }
  saturate_class();
  const auto& wake = AddRequest(kWake, 20);
  RunFor(400ms);
  EXPECT_EQ(wake.admission, kUndecided);
}

TEST_F(RunQueueTest, WakesStartInTheOrderOfTheirFirstArrivalAndExpireByDeadline) {
  for (const uint64_t tenant : {3, 1, 4, 2})
    queue_.PushRequest(CreateEntry(kWake, tenant), now_, now_ + 1s, TimePoint(tenant * 1s));
  queue_.PushRequest(CreateEntry(kWake, 5), now_, now_, TimePoint(5s));
  for (const uint64_t tenant : {5, 1, 2, 3, 4}) {
    const RunQueue::Entry& entry = *queue_.PopEntry(now_);
    EXPECT_EQ(entry.tag.tenant, TenantId{tenant});
    EXPECT_EQ(entry.admission, tenant == 5 ? kRefused : kGranted);
  }
}

TEST_F(RunQueueTest, StartedCommitsRunAheadOfTheirShareOnlyBriefly) {
  AddReady(kRead, 1);
  AddReady(kCommit, 2);
  RunFor(15ms);
  EXPECT_EQ(used_seconds_[1], 0);
  RunFor(10s);
  EXPECT_NEAR(used_seconds_[1] / used_seconds_[2], 16.0 / 5, 0.1);
}

TEST_F(RunQueueTest, StartedWakesRunAheadOnlyOfAClassWithABacklog) {
  AddReady(kWake, 2);
  RunFor(1s);
  AddReady(kRead, 1);
  RunFor(1ms);
  EXPECT_GT(used_seconds_[1], 0.0007);
  RunFor(44ms);
  EXPECT_NEAR(used_seconds_[1], 0.030, 0.002);
  RunFor(6ms);
  used_seconds_.clear();
  RunFor(15ms);
  EXPECT_EQ(used_seconds_[1], 0);
}

TEST_F(RunQueueTest, HeadroomFollowsTheRecentWorkOutsideTheIdleClass) {
  AddReady(kIdle, 1);
  RunFor(2s);
  EXPECT_EQ(GetCpuHeadroom(), 1);
  AddReady(kWake, 2);
  RunFor(80ms);
  EXPECT_EQ(GetCpuHeadroom(), 1);
  RunFor(2s);
  EXPECT_LT(GetCpuHeadroom(), 0.1);
  queue_.PopEntry(now_ + 1s);
  EXPECT_EQ(GetCpuHeadroom(), 1);
}

TEST_F(RunQueueTest, BacklogOfWakesLeavesNoHeadroomOnAnIdleWorker) {
  // The last of these wait over 100 ms for the admission interval, although they have no work.
  for (uint64_t tenant = 1; tenant <= 150; ++tenant) AddRequest(kWake, tenant);
  RunFor(200ms);
  EXPECT_EQ(GetCpuHeadroom(), 0);
  queue_.PopEntry(now_ + 1s);
  EXPECT_EQ(GetCpuHeadroom(), 1);
}

TEST_F(RunQueueTest, StartedCommitsDoNotRunAheadOfTheNodeClass) {
  AddReady(kNode, 1);
  AddReady(kCommit, 2);
  RunFor(10ms);
  EXPECT_GT(used_seconds_[1], 0.008);
}

TEST_F(RunQueueTest, PacesWakesAfterABurst) {
  for (uint64_t tenant = 1; tenant <= 150; ++tenant) AddRequest(kWake, tenant);
  RunFor(20ms);
  EXPECT_GE(pop_counts_[kGranted], 64);
  EXPECT_LE(pop_counts_[kGranted], 80);
  RunFor(200ms);
  EXPECT_EQ(pop_counts_[kGranted], 150);
}

TEST_F(RunQueueTest, BacklogOfWakesStartsEvenlyAndKeepsTheWorkerBusy) {
  // Twice the capacity. The 10 ms of each wake's work become ready 50 ms after its admission.
  std::deque<std::pair<TimePoint, uint64_t>> fetches;
  const TimePoint start_time = now_;
  TimePoint admission_time = now_;
  Duration max_gap{};
  Duration idle_time{};
  EXPECT_FALSE(queue_.HasWakeBacklog(now_));
  for (uint64_t step = 0; step < 5000; ++step, now_ += 1ms) {
    if (step % 5 == 0) AddRequest(kWake, step + 1);
    for (; !fetches.empty() && fetches.front().first <= now_; fetches.pop_front()) {
      for (int index = 0; index < 10; ++index) AddReady(kWake, fetches.front().second);
    }
    const bool is_steady = now_ >= start_time + 2s;
    const RunQueue::Entry* entry = nullptr;
    while ((entry = queue_.PopEntry(now_)) != nullptr && entry->admission != kUndecided) {
      if (entry->admission == kRefused) continue;
      fetches.emplace_back(now_ + 50ms, std::to_underlying(entry->tag.tenant));
      const Duration gap = now_ - std::exchange(admission_time, now_);
      if (is_steady) max_gap = std::max(max_gap, gap);
    }
    if (entry != nullptr) queue_.ChargeTimeSlice(1ms);
    if (entry == nullptr && is_steady) idle_time += 1ms;
  }
  EXPECT_LT(max_gap, 60ms);
  EXPECT_LT(idle_time, 60ms);
  EXPECT_TRUE(queue_.HasWakeBacklog(now_));
  EXPECT_FALSE(queue_.HasWakeBacklog(now_ + 1s));
}

TEST_F(RunQueueTest, SteadyReadsNeedSeveralTenantsAndAMinimumRate) {
  const auto has_steady_reads = [&](uint64_t tenant_count, Duration interval) {
    for (int64_t index = 0; index < 9s / interval; ++index, RunFor(interval))
      AddRequest(kRead, 1 + index % tenant_count);
    return queue_.HasSteadyReads(now_);
  };
  EXPECT_FALSE(has_steady_reads(1, 10ms));
  EXPECT_TRUE(has_steady_reads(2, 10ms));
  EXPECT_FALSE(has_steady_reads(2, 100ms));
}

TEST_F(RunQueueTest, OneTenantCannotFillTheQueue) {
  for (int index = 0; index < 20000; ++index) AddRequest(kRead, 1);
  const auto& other = AddRequest(kRead, 2);
  RunFor(1s);
  EXPECT_EQ(other.admission, kGranted);
  EXPECT_EQ(pop_counts_[kGranted], 8192 + 1);
}

TEST_F(RunQueueTest, DecidesEveryRequestOnce) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 500; ++round) {
    for (size_t count = random() % 300; count > 0; --count)
      AddRequest(WorkClass(random() % kWorkClassCount), random() % 50, random() % 20 * 1ms);
    RunFor(random() % 20 == 0 ? 3s : random() % 5 * 1ms);
  }
  RunFor(1s);
  EXPECT_GT(pop_counts_[kRefused], 0);
  EXPECT_EQ(pop_counts_[kGranted] + pop_counts_[kRefused], entries_.size());
  EXPECT_EQ(queue_.GetNextRunTime(now_), kNoDeadline);
}

}  // namespace
}  // namespace wakedb
