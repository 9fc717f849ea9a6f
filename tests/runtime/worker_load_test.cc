#include "runtime/worker_load.h"

#include <gtest/gtest.h>

#include <set>

#include "runtime/real/real_runtime.h"
#include "runtime/sync.h"

namespace wakedb {
namespace {

constexpr size_t kSharedWorkerCount = 3;

// Sets the caller's utilization until its fiber suspends.
void SetUtilization(double utilization) {
  WorkerLoad load;
  load.AddBusyTime(std::chrono::round<Duration>(utilization * Duration(1h)));
  load.UpdateUtilization(TimePoint(1h), /*has_backlog=*/false);
}

std::set<size_t> ListSelectedWorkers(size_t caller_index, double utilization) {
  std::set<size_t> indexes;
  RunOnRealRuntime({.worker_count = kSharedWorkerCount, .low_priority_worker_count = 1}, [&] {
    Future<bool> completion;
    GetRuntime().SpawnFiber(caller_index, [&] {
      SetUtilization(utilization);
      for (int call = 0; call < 1000; ++call) indexes.insert(SelectParallelTaskWorker());
      completion.SetValue(true);
    });
    completion.WaitForValue();
  });
  return indexes;
}

TEST(WorkerLoadTest, OnlyABusySharedWorkerSpreadsParallelTasks) {
  using Indexes = std::set<size_t>;
  EXPECT_EQ(ListSelectedWorkers(1, 0.6), (Indexes{1}));
  EXPECT_EQ(ListSelectedWorkers(1, 0.7), (Indexes{0, 1, 2}));
  EXPECT_EQ(ListSelectedWorkers(kSharedWorkerCount, 0.9), (Indexes{kSharedWorkerCount}));
}

TEST(WorkerLoadTest, HeadroomFallsWithTheSquareOfTheIdleTime) {
  const std::pair<double, double> cases[] = {
      {1, 0}, {0.93, 0.04}, {0.825, 0.25}, {0.65, 1}, {0, 1}};
  for (const auto& [utilization, expected_headroom] : cases) {
    SetUtilization(utilization);
    EXPECT_NEAR(GetCpuHeadroom(), expected_headroom, 1e-6) << "utilization " << utilization;
  }
}

}  // namespace
}  // namespace wakedb
