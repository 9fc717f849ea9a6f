#include "runtime/real/real_runtime.h"

#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <latch>
#include <thread>

#include "runtime/disk.h"
#include "runtime/real/descriptor_limits.h"
#include "runtime/real/low_priority_policy.h"
#include "runtime/real/signals.h"
#include "tests/runtime/socket_pair.h"
#include "tests/support/assertions.h"
#include "tests/support/saturation.h"
#include "tests/support/scoped_descriptor_limit.h"

namespace wakedb {
namespace {

TEST(RealRuntime, ReservedDescriptorTableNeedsNoGrowth) {
  ReserveDescriptors();
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != "FDSize:";) {
  }
  size_t table_size = 0;
  status >> table_size;
  EXPECT_GE(table_size, std::min<size_t>(ReadDescriptorLimits().client_count, 100'000));
}

// The kernel counts the time that a hypervisor steals no more than it counts a sleep.
TEST(RealRuntime, BusyTimeIncludesTheTimeInFibersThatTheKernelDoesNotCount) {
  RunOnRealRuntime({.worker_count = 1}, [] {
    const Duration initial_time = GetRuntime().ReadWorkerBusyTime();
    std::this_thread::sleep_for(100ms);
    EXPECT_GE(GetRuntime().ReadWorkerBusyTime() - initial_time, 100ms);
  });
}

TEST(RealRuntime, PrioritizedFibersRunBeforeOtherReadyFibers) {
  std::string order;
  RunOnRealRuntime({.worker_count = 1}, [&] {
    Semaphore signal(0);
    TaskGroup tasks;
    tasks.SpawnTask([&] {
      signal.AcquirePermit();
      order += "resumed ";
    });
    YieldFiber();
    tasks.SpawnTask([&] { order += "earlier "; });
    GetRuntime().PrioritizeFibers([&] {
      tasks.SpawnTask([&] {
        GetRuntime().PrioritizeFibers([&] { signal.ReleasePermit(); });
        order += "spawned ";
      });
    });
    tasks.SpawnTask([&] { order += "later"; });
  });
  EXPECT_EQ(order, "spawned resumed earlier later");
}

TEST(RealRuntime, SemaphoreExcludesAcrossWorkersWhileWaitersTimeOut) {
  constexpr int kFiberCount = 16;
  constexpr int kIncrementCount = 200;
  Semaphore permit(1);
  Semaphore finished(0);
  int total = 0;
  RunOnRealRuntime({.worker_count = 4}, [&] {
    for (int index = 0; index < kFiberCount; ++index) {
      GetRuntime().SpawnFiber(index % 4, [&] {
        for (int count = 0; count < kIncrementCount; ++count) {
          while (!permit.AcquirePermit(GetTime() + 100us)) YieldFiber();
          const int previous_total = total;
          YieldFiber();
          total = previous_total + 1;
          permit.ReleasePermit();
        }
        finished.ReleasePermit();
      });
    }
    for (int index = 0; index < kFiberCount; ++index) finished.AcquirePermit();
  });
  EXPECT_EQ(total, kFiberCount * kIncrementCount);
}

TEST(RealRuntime, StartsAFiberOnceItsAdmissionIsDecided) {
  std::string events;
  RunOnRealRuntime({.worker_count = 1}, [&] {
    const auto spawn_request = [&](const char* tenant, TimePoint deadline) {
      const WorkTag tag{WorkClass::kRead, MakeTenantId(tenant)};
      GetRuntime().SpawnFiberAfterAdmission({tag, deadline}, [&, tenant] {
        events += tenant;
        events += GetRuntime().WaitForAdmission(kNoDeadline) ? '+' : '-';
      });
    };
    spawn_request("c", TimePoint());
    for (const char* tenant : {"a", "a", "b"}) spawn_request(tenant, kNoDeadline);
    while (events.size() < 8) YieldFiber();
  });
  for (const char* event : {"a+", "b+", "c-"}) EXPECT_TRUE(events.contains(event)) << events;
}

TEST(RealRuntime, FiberKeepsItsTagAndPassesItToItsChildren) {
  RunOnRealRuntime({.worker_count = 1}, [] {
    TaskGroup parents;
    for (const TenantId tenant : {TenantId{1}, TenantId{2}}) {
      parents.SpawnTask([tenant] {
        const WorkScope scope({WorkClass::kWake, tenant});
        YieldFiber();
        TaskGroup().SpawnTask([&] { EXPECT_EQ(current_work_tag.tenant, tenant); });
      });
    }
    parents.JoinAll();
    EXPECT_EQ(current_work_tag.tenant, TenantId::kNone);
  });
}

// Before Linux 6.13 a stack takes two of the 65,530 mappings that a process may have.
TEST(RealRuntime, BoundsThePooledStacksOfAllWorkers) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer has no memory for this many fibers";
#endif
  constexpr size_t kWorkerCount = 16;
  constexpr size_t kFiberCount = 2100;
  const auto get_mapped_bytes = [] {
    size_t page_count = 0;
    std::ifstream("/proc/self/statm") >> page_count;
    return page_count * getpagesize();
  };
  Semaphore finished(0);
  RunOnRealRuntime({.worker_count = kWorkerCount}, [&] {
    const size_t initial_bytes = get_mapped_bytes();
    for (size_t worker_index = 0; worker_index < kWorkerCount; ++worker_index) {
      GetRuntime().SpawnFiber(worker_index, [&] {
        TaskGroup fibers;
        for (size_t index = 0; index < kFiberCount; ++index) fibers.SpawnTask(YieldFiber);
        fibers.JoinAll();
        finished.ReleasePermit();
      });
      finished.AcquirePermit();
    }
    // A stack has at least 1 MiB.
    EXPECT_LT((get_mapped_bytes() - initial_bytes) >> 20, 20'000);
  });
}

TEST(RealRuntime, SpreadsConnectionsAndAllowsDestructionAfterStop) {
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Socket> client;
  std::string worker_indexes;
  RunOnRealRuntime({.worker_count = 3}, [&] {
    Network& network = GetRuntime().GetNetwork();
    ASSERT_OK_AND_ASSIGN(listener, network.Listen({"127.0.0.1", 0}, [](auto socket) {
      EXPECT_OK(socket->WriteBytes(std::to_string(GetRuntime().GetWorkerIndex()), kNoDeadline));
    }));
    for (int count = 0; count < 4; ++count) {
      ASSERT_OK_AND_ASSIGN(client, network.Connect(listener->GetAddress(), kNoDeadline));
      worker_indexes += ReadBytes(*client, 1).value();
    }
  });
  EXPECT_EQ(worker_indexes, "0120");
}

TEST(RealRuntime, WriteToClosedPeerFailsWithoutSignal) {
  RunOnRealRuntime({}, [] {
    SocketPair sockets = ConnectSocketPair();
    sockets.server.reset();
    while (sockets.client->WriteBytes("x", kNoDeadline)) SleepFor(10ms);
    EXPECT_ERROR(sockets.client->WriteBytes("x", kNoDeadline), ErrorCode::kUnavailable);
  });
}

TEST(RealRuntime, AcceptResumesAfterDescriptorExhaustion) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "UBSan's vptr check needs free descriptors";
#endif
  RunOnRealRuntime({}, [] {
    Network& network = GetRuntime().GetNetwork();
    const auto listener = network.Listen({"127.0.0.1", 0}, [](auto) {});
    rlimit original_limit{};
    getrlimit(RLIMIT_NOFILE, &original_limit);
    const int free_descriptor = dup(STDERR_FILENO);
    close(free_descriptor);
    const rlimit reduced_limit{static_cast<rlim_t>(free_descriptor) + 1, original_limit.rlim_max};
    setrlimit(RLIMIT_NOFILE, &reduced_limit);
    const auto client = network.Connect(listener.value()->GetAddress(), kNoDeadline);
    EXPECT_ERROR(ReadBytes(*client.value(), 1, GetTime() + 20ms), ErrorCode::kTimeout);
    setrlimit(RLIMIT_NOFILE, &original_limit);
    EXPECT_OK(ReadBytes(*client.value()));
  });
}

ptrdiff_t CountOpenDescriptors() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
}

// Opens 200 connections to a listener that closes each one. Returns how many descriptors the
// accepting side holds while the clients stay connected.
ptrdiff_t CountAcceptedDescriptors() {
  Network& network = GetRuntime().GetNetwork();
  const auto listener = network.Listen({"127.0.0.1", 0}, [](auto) {});
  const ptrdiff_t initial_count = CountOpenDescriptors();
  std::vector<std::unique_ptr<Socket>> clients(200);
  for (auto& client : clients)
    client = network.Connect(listener.value()->GetAddress(), kNoDeadline).value();
  SleepFor(50ms);
  return CountOpenDescriptors() - initial_count - std::ssize(clients);
}

TEST(RealRuntime, BoundsTheDescriptorsOfClosedSockets) {
  const ScopedDescriptorLimit limit(640);
  RunOnRealRuntime({}, [] { EXPECT_LE(CountAcceptedDescriptors(), 32); });
}

TEST(RealRuntime, BoundsTheDescriptorsThatWaitForABlockedWorker) {
  const ScopedDescriptorLimit limit(640);
  std::latch counted(1);
  RunOnRealRuntime({.worker_count = 2}, [&] {
    GetRuntime().SpawnFiber(1, [&] { counted.wait(); });
    EXPECT_LE(CountAcceptedDescriptors(), 32);
    counted.count_down();
  });
}

TEST(RealRuntime, ReadsCachedFileWithoutSuspending) {
  for (const char* directory : {"/var/tmp", "/dev/shm"}) {
    RunOnRealRuntime({.scratch_directory = directory}, [&] {
      ASSERT_OK_AND_ASSIGN(const auto file, GetRuntime().GetDisk().CreateTemporaryFile());
      for (const uint64_t offset : {size_t{0}, kMiB - 1, 5 * kGiB}) {
        ASSERT_OK(file->WriteAt(offset, "abc"));
        const auto has_suspended = std::make_shared<bool>(false);
        SpawnFiber([has_suspended] { *has_suspended = true; });
        std::string buffer(3, 'x');
        ASSERT_OK(file->ReadAt(offset, buffer));
        EXPECT_EQ(buffer, "abc");
        EXPECT_FALSE(*has_suspended) << directory << " at offset " << offset;
      }
    });
  }
}

TEST(RealRuntime, ErrorNamesMissingScratchDirectory) {
  RunOnRealRuntime({.scratch_directory = "missing-directory"}, [] {
    EXPECT_ERROR(GetRuntime().GetDisk().CreateTemporaryFile(), ErrorCode::kUnavailable,
                 "missing-directory");
  });
}

TEST(RealRuntimeDeathTest, ReceivesSignalsSentBeforeAndDuringWait) {
  const auto exit_with_signal_sum = [] {
    BlockTerminationSignals();
    kill(getpid(), SIGTERM);
    RunOnRealRuntime({.worker_count = 2}, [] {
      const int first_signal = WaitForTerminationSignal();
      SpawnFiber([] { kill(getpid(), SIGINT); });
      _exit(first_signal + WaitForTerminationSignal());
    });
  };
  EXPECT_EXIT(exit_with_signal_sum(), testing::ExitedWithCode(SIGTERM + SIGINT), "");
}

TEST(LowPriorityPolicy, ConfinesAThreadToItsShareOfTheCpus) {
  std::jthread([] {
    const auto count_cpus = [] {
      cpu_set_t cpus{};
      sched_getaffinity(0, sizeof(cpus), &cpus);
      return CPU_COUNT(&cpus);
    };
    const int cpu_count = count_cpus();
    const LowPriorityPolicy policy(/*niceness=*/0, /*confined_cpu_percent=*/50);
    policy.SetConfined(true);
    EXPECT_EQ(count_cpus(), (cpu_count + 1) / 2);
    policy.SetConfined(false);
    EXPECT_EQ(count_cpus(), cpu_count);
  }).join();
}

}  // namespace
}  // namespace wakedb
