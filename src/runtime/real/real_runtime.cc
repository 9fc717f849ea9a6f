#include "runtime/real/real_runtime.h"

#include <openssl/rand.h>
#include <sys/resource.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <thread>

#include "runtime/real/clock_step_detector.h"
#include "runtime/real/low_priority_policy.h"
#include "runtime/real/pause_detector.h"
#include "runtime/real/process_memory.h"
#include "runtime/real/real_disk.h"
#include "runtime/real/real_network.h"
#include "runtime/real/worker.h"
#include "runtime/sync.h"

namespace wakedb {
namespace {

constexpr size_t kMinBlockingThreads = 8;
constexpr size_t kSystemBlockingThreadCount = 4;

class RealRuntime final : public Runtime {
 public:
  explicit RealRuntime(const RealRuntimeOptions& options)
      : options_(options),
        disk_(options.scratch_directory),
        blocking_pool_(GetBlockingThreadCount()),
        low_priority_pool_(options.low_priority_worker_count),
        system_pool_(options.has_system_worker ? kSystemBlockingThreadCount : 0) {
    const size_t count = options.worker_count + options.low_priority_worker_count +
                         (options.has_system_worker ? 1 : 0);
    const auto sparse_tenants = std::make_shared<SparseTenantFilter>();
    for (size_t index = 0; index < count; ++index) workers_.emplace_back(index, sparse_tenants);
    network_ = CreateRealNetwork(workers_, options.worker_count);
  }

  void RunMainTask(Task& main_task) {
    workers_[0].SpawnFiber([&] {
      main_task();
      for (Worker& worker : workers_) worker.Stop();
    });
    std::vector<std::jthread> threads;
    for (size_t index = 1; index < workers_.size(); ++index) {
      threads.emplace_back([&, index] {
        if (IsLowPriority(index)) low_priority_policy_.LowerPriority();
        workers_[index].RunEventLoop(*this);
      });
    }
    workers_[0].RunEventLoop(*this);
  }

  TimePoint GetTime() override { return ReadBootTime(); }

  WallTime GetWallTime() override {
    return std::chrono::floor<WallTime::duration>(std::chrono::system_clock::now());
  }

  TimePoint DetectLastClockStep() override { return clock_steps_.DetectLastStep(); }
  TimePoint DetectLastPauseEnd() override { return pauses_.DetectLastPauseEnd(); }

  Duration ReadWorkerBusyTime() override { return current_worker->ReadBusyTime(); }

  uint64_t GenerateRandom() override {
    thread_local std::array<uint64_t, 512> values;
    thread_local size_t remaining_count = 0;
    if (remaining_count == 0) {
      WAKEDB_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(values.data()), sizeof(values)) == 1);
      remaining_count = values.size();
    }
    return values[--remaining_count];
  }

  size_t GetWorkerCount() override { return workers_.size(); }
  size_t GetSharedWorkerCount() override { return options_.worker_count; }
  size_t GetLowPriorityWorkerCount() override { return options_.low_priority_worker_count; }
  size_t GetSystemWorkerIndex() override {
    return options_.has_system_worker ? workers_.size() - 1 : 0;
  }
  size_t GetWorkerIndex() override { return current_worker->GetIndex(); }
  Fiber& GetCurrentFiber() override { return current_worker->GetCurrentFiber(); }
  Duration GetFiberCpuTime() override { return current_worker->GetFiberCpuTime(); }
  void YieldFiber() override {
    if (IsLowPriority(GetWorkerIndex())) low_priority_policy_.SetConfined(HasSteadyReads());
    current_worker->YieldFiber();
  }
  void PrioritizeFibers(absl::FunctionRef<void()> function) override {
    current_worker->PrioritizeFibers(function);
  }

  bool WaitForAdmission(TimePoint deadline) override {
    return current_worker->WaitForAdmission(deadline);
  }

  bool HasWakeBacklog() override { return current_worker->HasWakeBacklog(); }

  std::optional<size_t> SelectMigrationTarget() override {
    if (!current_worker->TryBeginMigration()) return std::nullopt;
    // A worker is thus selected in proportion to its idle time.
    const size_t index = GenerateRandom() % options_.worker_count;
    return workers_[index].IsIdle() ? std::optional(index) : std::nullopt;
  }

  void SpawnFiberAfterAdmission(const AdmissionRequest& request, Task task) override {
    current_worker->SpawnFiberAfterAdmission(request, std::move(task));
  }

  void SpawnFiber(size_t worker_index, Task task, WorkTag tag) override {
    workers_[worker_index].SpawnFiber(std::move(task), tag);
  }

  void RunBlocking(Task task) override {
    Future<bool> finished;
    const bool is_low_priority = IsLowPriority(GetWorkerIndex());
    auto& pool = is_low_priority                            ? low_priority_pool_
                 : GetWorkerIndex() < options_.worker_count ? blocking_pool_
                                                            : system_pool_;
    boost::asio::post(pool, [&] {
      if (is_low_priority) {
        low_priority_policy_.LowerPriority();
        low_priority_policy_.SetConfined(HasSteadyReads());
      }
      task();
      finished.SetValue(true);
    });
    finished.WaitForValue();
  }

  Network& GetNetwork() override { return *network_; }
  Disk& GetDisk() override { return disk_; }

  size_t ReadResidentBytes() override { return ReadProcessResidentBytes(); }

  void ReleaseFreeMemory() override {
    for (Worker& worker : workers_) {
      worker.SpawnFiber([this] {
        TrimStackPool();
        options_.trim_heap();
      });
    }
    if (pending_trim_count_ > 0) return;
    TrimPoolHeaps(blocking_pool_, GetBlockingThreadCount());
    TrimPoolHeaps(low_priority_pool_, options_.low_priority_worker_count);
  }

 private:
  bool IsLowPriority(size_t worker_index) const {
    return worker_index >= options_.worker_count &&
           worker_index < options_.worker_count + options_.low_priority_worker_count;
  }

  size_t GetBlockingThreadCount() const {
    return std::max(kMinBlockingThreads, 2 * options_.worker_count);
  }

  // Pool threads allocate the cached blocks, and an idle one keeps whatever other threads free.
  void TrimPoolHeaps(boost::asio::thread_pool& pool, size_t thread_count) {
    pending_trim_count_ += thread_count;
    for (size_t index = 0; index < thread_count; ++index) {
      boost::asio::post(pool, [this] {
        options_.trim_heap();
        std::this_thread::sleep_for(1ms);  // Makes another thread take the next task.
        --pending_trim_count_;
      });
    }
  }

  bool HasSteadyReads() const {
    return std::any_of(
        workers_.begin(), workers_.begin() + options_.worker_count,
        [now = ReadBootTime()](const Worker& worker) { return worker.HasSteadyReads(now); });
  }

  const RealRuntimeOptions options_;
  ClockStepDetector clock_steps_;
  PauseDetector pauses_;
  const LowPriorityPolicy low_priority_policy_{options_.low_priority_niceness,
                                               options_.low_priority_cpu_percent};
  std::deque<Worker> workers_;
  std::unique_ptr<Network> network_;
  RealDisk disk_;
  std::atomic<size_t> pending_trim_count_ = 0;
  // Destroyed first, because their running tasks use the fibers' stacks.
  boost::asio::thread_pool blocking_pool_;
  boost::asio::thread_pool low_priority_pool_;
  boost::asio::thread_pool system_pool_;
};

}  // namespace

void RunOnRealRuntime(const RealRuntimeOptions& options, Task main_task) {
  WAKEDB_CHECK(options.worker_count > 0 && current_runtime == nullptr);
  RealRuntime(options).RunMainTask(main_task);
}

}  // namespace wakedb
