#include "runtime/simulation/simulation.h"

#include <algorithm>

#include "base/bytes.h"
#include "runtime/disk.h"
#include "runtime/simulation/scheduler.h"
#include "runtime/simulation/simulated_network.h"

namespace wakedb {
namespace simulation {
namespace {

constexpr WallTime kInitialWallTime = std::chrono::sys_days(std::chrono::year(2030) / 1 / 1);

class SimulatedFile final : public TemporaryFile {
 public:
  SimulatedFile(const bool& disk_full, const Duration& read_delay)
      : disk_full_(disk_full), read_delay_(read_delay) {}

  Status ReadAt(uint64_t offset, std::span<char> buffer) override {
    YieldFiber();
    if (read_delay_ > 0s) SleepFor(read_delay_);
    while (!buffer.empty()) {
      const std::span<char> range = GetBlockRange(offset, buffer.size());
      std::ranges::copy(range, buffer.begin());
      buffer = buffer.subspan(range.size());
      offset += range.size();
    }
    return {};
  }

  Status WriteBatch(std::span<const FileWrite> writes) override {
    YieldFiber();
    if (disk_full_) {
      return MakeError(ErrorCode::kUnavailable,
                       "writing a temporary file failed: No space left on device");
    }
    for (auto [offset, bytes] : writes) {
      while (!bytes.empty()) {
        const std::span<char> range = GetBlockRange(offset, bytes.size());
        bytes.remove_prefix(bytes.copy(range.data(), range.size()));
        offset += range.size();
      }
    }
    return {};
  }

 private:
  static constexpr size_t kBlockSize = 4 * kKiB;

  std::span<char> GetBlockRange(uint64_t offset, size_t max_size) {
    const auto range = std::span(blocks_[offset / kBlockSize]).subspan(offset % kBlockSize);
    return range.first(std::min(range.size(), max_size));
  }

  const bool& disk_full_;
  const Duration& read_delay_;
  std::map<uint64_t, std::array<char, kBlockSize>> blocks_;
};

class Process final : public SimulatedProcess, public Runtime, public Disk {
 public:
  Process(Topology& topology, const std::string& host)
      : scheduler_(topology.scheduler),
        // Unrelated origins expose code that compares the clocks of two processes.
        state_{.runtime = this,
               .host = host,
               .clock_origin = TimePoint(scheduler_.GenerateDelay(1h, 1000h)),
               .clock_origin_simulated_time = scheduler_.GetSimulatedTime()},
        network_(topology, state_) {}

  void Kill() override {
    state_.killed = true;
    network_.ResetConnections();
    // The scheduler never returns to a fiber of a killed process.
    if (current_runtime == this) GetCurrentFiber().Suspend(kNoDeadline);
  }
  void SetPaused(bool paused) override {
    if (paused && !state_.paused) pause_start_time_ = GetTime();
    if (!paused && state_.paused && GetTime() - pause_start_time_ >= kMinPauseDuration)
      pause_end_time_ = GetTime();
    scheduler_.SetPaused(state_, paused);
  }
  void SetFrozen(bool is_frozen) override {
    const Duration now = scheduler_.GetSimulatedTime();
    if (is_frozen) {
      pause_start_time_ = GetTime();
      freeze_simulated_time_ = now;
    } else {
      state_.clock_origin = pause_start_time_;
      state_.clock_origin_simulated_time = now;
      wall_clock_offset_ -= now - freeze_simulated_time_;
    }
    scheduler_.SetPaused(state_, is_frozen);
  }
  TimePoint DetectLastPauseEnd() override { return pause_end_time_; }
  void SetClockRate(double rate) override { scheduler_.SetClockRate(state_, rate); }
  void SetCpuUtilization(double utilization) override {
    busy_time_ = ReadWorkerBusyTime();
    utilization_change_time_ = GetTime();
    utilization_ = utilization;
  }
  Duration ReadWorkerBusyTime() override {
    return busy_time_ +
           std::chrono::round<Duration>((GetTime() - utilization_change_time_) * utilization_);
  }
  void ShiftWallClock(Duration offset) override { wall_clock_offset_ += offset; }
  void SetDiskFull(bool full) override { disk_full_ = full; }
  void SetDiskReadDelay(Duration delay) override { disk_read_delay_ = delay; }
  void SetResidentBytes(size_t size_bytes) override { resident_bytes_ = size_bytes; }
  void SetTimeSliceCost(Duration cost) override { state_.time_slice_cost = cost; }
  void SetAdmissionDelay(Duration delay) override { admission_delay_ = delay; }

  TimePoint GetTime() override { return state_.ToLocalTime(scheduler_.GetSimulatedTime()); }
  WallTime GetWallTime() override {
    return kInitialWallTime + std::chrono::floor<WallTime::duration>(scheduler_.GetSimulatedTime() +
                                                                     wall_clock_offset_);
  }
  uint64_t GenerateRandom() override { return scheduler_.GenerateRandom(); }
  size_t GetWorkerCount() override { return 1; }
  size_t GetSharedWorkerCount() override { return 1; }
  Duration GetFiberCpuTime() override { return {}; }
  size_t GetWorkerIndex() override { return 0; }
  Fiber& GetCurrentFiber() override { return scheduler_.GetCurrentFiber(); }
  void SpawnFiber(size_t worker_index, Task task, WorkTag tag) override {
    WAKEDB_CHECK(worker_index == 0);
    scheduler_.SpawnFiber(state_, std::move(task), tag);
  }
  void YieldFiber() override { SleepFor(scheduler_.GenerateDelay(10us, 100us)); }
  bool WaitForAdmission(TimePoint deadline) override {
    if (admission_delay_ > 0s) SleepUntil(std::min(GetTime() + admission_delay_, deadline));
    return scheduler_.WaitForAdmission(deadline);
  }
  bool HasWakeBacklog() override { return state_.run_queue.HasWakeBacklog(GetTime()); }
  void SpawnFiberAfterAdmission(const AdmissionRequest& request, Task task) override {
    scheduler_.SpawnFiberAfterAdmission(request, std::move(task));
  }
  void RunBlocking(Task task) override {
    YieldFiber();
    current_runtime = nullptr;  // As on a thread of the real pool.
    task();
    current_runtime = this;
  }
  Network& GetNetwork() override { return network_; }
  Disk& GetDisk() override { return *this; }
  size_t ReadResidentBytes() override { return resident_bytes_; }
  void ReleaseFreeMemory() override {}

  Result<uint64_t> ReadFreeBytes() override { return 1024 * kGiB; }
  Result<std::unique_ptr<TemporaryFile>> CreateTemporaryFile() override {
    return std::make_unique<SimulatedFile>(disk_full_, disk_read_delay_);
  }

 private:
  Scheduler& scheduler_;
  ProcessState state_;
  HostNetwork network_;
  double utilization_ = 0;
  TimePoint utilization_change_time_;
  // As of `utilization_change_time_`.
  Duration busy_time_{};
  Duration wall_clock_offset_{};
  TimePoint pause_start_time_;
  Duration freeze_simulated_time_{};
  TimePoint pause_end_time_ = TimePoint::min();
  bool disk_full_ = false;
  Duration disk_read_delay_{};
  size_t resident_bytes_ = 0;
  Duration admission_delay_{};
};

class Simulator final : public Simulation {
 public:
  explicit Simulator(uint64_t seed) : scheduler_(seed) {}

  void RunMainTask(const std::function<void(Simulation&)>& main_task) {
    StartProcess("main", [&] {
      main_task(*this);
      scheduler_.Stop();
    });
    scheduler_.RunUntilStopped();
    for (Process& process : processes_) {
      const MemoryBudget& budget = process.GetMemoryBudget();
      WAKEDB_CHECK(budget.GetLimitBytes() == 0 ||
                   budget.GetPeakReservedBytes() <= budget.GetLimitBytes());
    }
  }

  SimulatedProcess& StartProcess(const std::string& host, Task main_task) override {
    Process& process = processes_.emplace_back(topology_, host);
    process.SpawnFiber(0, std::move(main_task), {});
    return process;
  }

  void SetLinkBlocked(const std::string& source_host, const std::string& destination_host,
                      bool blocked) override {
    topology_.GetLink(source_host, destination_host).SetBlocked(blocked);
  }

  void SetLinkBandwidth(const std::string& source_host, const std::string& destination_host,
                        uint64_t bytes_per_second) override {
    topology_.GetLink(source_host, destination_host).SetBandwidth(bytes_per_second);
  }
  void SetConnectDelay(const std::string& host, std::function<Duration()> get_delay) override {
    topology_.connect_delays[host] = std::move(get_delay);
  }
  uint64_t GetTraceHash() const override { return scheduler_.GetTraceHash(); }
  size_t GetFiberCount() const override { return scheduler_.GetFiberCount(); }

 private:
  Scheduler scheduler_;
  Topology topology_{scheduler_};
  std::deque<Process> processes_;
};

}  // namespace
}  // namespace simulation

void RunSimulation(uint64_t seed, const std::function<void(Simulation&)>& main_task) {
  WAKEDB_CHECK(current_runtime == nullptr);
  simulation::Simulator(seed).RunMainTask(main_task);
}

}  // namespace wakedb
