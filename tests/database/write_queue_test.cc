#include "database/primary/write_queue.h"

#include <gtest/gtest.h>

#include "runtime/real/real_runtime.h"
#include "runtime/simulation/simulation.h"

namespace wakedb {
namespace {

TEST(WriteQueueTest, RunsInArrivalOrderAndNeverRunsARefusedFunction) {
  RunSimulation(1, [](Simulation&) {
    GetRuntime().GetLedger()->SetCapacity(Resource::kWaitingQueries, 6);  // 3 for one database.
    const auto queue = std::make_shared<WriteQueue>();
    std::string executed;
    std::string refused;
    TaskGroup group;
    const auto submit_function = [&](char name, Duration timeout) {
      group.SpawnTask([&, name, timeout] {
        const Status status = queue->RunInOrder(GetTime() + timeout, [&](WriteQueue::Turn&) {
          SleepFor(1s);
          executed += name;
          return Status();
        });
        if (status.HasError(ErrorCode::kOverloaded)) refused += name;
      });
      SleepFor(10ms);
    };
    submit_function('a', 10s);
    submit_function('b', 1500ms);  // Expires while it runs.
    submit_function('c', 1500ms);  // Expires while it waits.
    submit_function('d', 10s);
    submit_function('e', 10s);  // Finds the queue full.
    group.JoinAll();
    EXPECT_EQ(executed, "abd");
    EXPECT_EQ(refused, "ec");
  });
}

TEST(WriteQueueTest, RunsTheEarliestDeadlineFirst) {
  RunSimulation(1, [](Simulation&) {
    const auto queue = std::make_shared<WriteQueue>();
    const TimePoint start_time = GetTime();
    std::string executed;
    TaskGroup group;
    for (const auto& [name, timeout] : {std::pair('a', 9s), {'b', 9s}, {'c', 2s}, {'d', 9s}}) {
      group.SpawnTask([&, name, timeout] {
        EXPECT_TRUE(queue->RunInOrder(start_time + timeout, [&](WriteQueue::Turn&) {
          SleepFor(1s);
          executed += name;
          return Status();
        }));
      });
      SleepFor(10ms);
    }
    group.JoinAll();
    EXPECT_EQ(executed, "acbd");
  });
}

TEST(WriteQueueTest, ExcludesFunctionsOfDifferentThreads) {
  constexpr size_t kFiberCount = 16;
  constexpr size_t kCallCount = 500;
  RunOnRealRuntime({.worker_count = 4}, [&] {
    const auto queue = std::make_shared<WriteQueue>();
    size_t counter = 0;
    Semaphore finished(0);
    for (size_t index = 0; index < kFiberCount; ++index) {
      GetRuntime().SpawnFiber(index % 4, [&] {
        for (size_t call = 0; call < kCallCount; ++call) {
          EXPECT_TRUE(queue->RunInOrder(kNoDeadline, [&](WriteQueue::Turn& turn) {
            const size_t value = counter;
            if (value % 3 == 0) YieldFiber();
            counter = value + 1;
            if (value % 5 == 0) {
              turn.Release();
              YieldFiber();
            }
            return Status();
          }));
        }
        finished.ReleasePermit();
      });
    }
    for (size_t index = 0; index < kFiberCount; ++index) finished.AcquirePermit();
    EXPECT_EQ(counter, kFiberCount * kCallCount);
  });
}

}  // namespace
}  // namespace wakedb
