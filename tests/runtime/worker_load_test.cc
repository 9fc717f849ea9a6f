#include "runtime/worker_load.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <array>
#include <map>

#include "runtime/real/real_runtime.h"
#include "runtime/simulation/simulation.h"

namespace wakedb {
namespace {

// Returns how often worker 0 selects each worker in 1,200 calls that are 1 ms apart.
std::map<size_t, int> CountSelections(const std::array<double, 4>& utilizations) {
  std::array<WorkerLoad, 4> loads;
  std::array<const WorkerLoad*, 4> pointers{};
  const TimePoint sample_time(1h);
  for (size_t index = 0; index < loads.size(); ++index) {
    loads[index].AddBusyTime(std::chrono::round<Duration>(utilizations[index] * Duration(1h)));
    loads[index].UpdateUtilization(sample_time);
    pointers[index] = &loads[index];
  }
  shared_worker_loads = pointers;
  const absl::Cleanup reset_loads = [] { shared_worker_loads = {}; };
  std::map<size_t, int> counts;
  RunSimulation(1, [&](Simulation&) {
    for (int call = 0; call < 1200; ++call, SleepFor(1ms)) {
      loads[0].UpdateUtilization(sample_time);
      ++counts[SelectLessLoadedWorker()];
    }
  });
  return counts;
}

TEST(WorkerLoadTest, OnlyABusyWorkerMovesWorkAndOnlyToLessBusyOnes) {
  using Counts = std::map<size_t, int>;
  EXPECT_EQ(CountSelections({0.6, 0, 0, 0}), (Counts{{0, 1200}}));
  EXPECT_EQ(CountSelections({0.9, 0.89, 0.95, 1}), (Counts{{0, 1200}}));
  EXPECT_EQ(CountSelections({0.9, 0.5, 0.95, 0.8}), (Counts{{0, 400}, {1, 400}, {3, 400}}));
}

TEST(WorkerLoadTest, RealRuntimePublishesTheLoadsOfItsSharedWorkers) {
  RunOnRealRuntime({.worker_count = 3, .low_priority_worker_count = 2},
                   [] { EXPECT_EQ(shared_worker_loads.size(), 3); });
  EXPECT_TRUE(shared_worker_loads.empty());
}

}  // namespace
}  // namespace wakedb
