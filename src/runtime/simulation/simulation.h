#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "runtime/runtime.h"

namespace wakedb {

// A simulated process with one worker and its own clocks, sockets and disk.
class SimulatedProcess {
 public:
  // Abandons its fibers and resets its connections, like SIGKILL.
  virtual void Kill() = 0;
  // Like SIGSTOP and SIGCONT: its clock keeps running and its sockets stay open.
  virtual void SetPaused(bool paused) = 0;
  // Like the pause of a virtual machine that both of its clocks miss. Not during SetPaused().
  virtual void SetFrozen(bool is_frozen) = 0;
  // From now on its monotonic clock runs at `rate` times simulated time.
  virtual void SetClockRate(double rate) = 0;
  // Sets the rate of Runtime::ReadWorkerBusyTime(), initially 0. It slows nothing down.
  virtual void SetCpuUtilization(double utilization) = 0;
  virtual void ShiftWallClock(Duration offset) = 0;
  virtual void SetDiskFull(bool full) = 0;
  virtual void SetDiskReadDelay(Duration delay) = 0;
  // Sets what Runtime::ReadResidentBytes() returns, initially 0.
  virtual void SetResidentBytes(size_t size_bytes) = 0;
  // From now on each time slice outside WorkClass::kNode occupies the process for `cost`, so that
  // load can saturate it. Initially computation takes no time.
  virtual void SetTimeSliceCost(Duration cost) = 0;
  // Sets a time that Runtime::WaitForAdmission() adds to each wait, initially 0.
  virtual void SetAdmissionDelay(Duration delay) = 0;

 protected:
  ~SimulatedProcess() = default;
};

// Runs any number of processes on one thread in virtual time. The seed decides every random
// value, network delay and scheduling order, so a run replays exactly.
class Simulation {
 public:
  // Runs `main_task` in a new process whose network address is `host`. The process continues after
  // `main_task` returns. A killed process's host can be started again.
  virtual SimulatedProcess& StartProcess(const std::string& host, Task main_task) = 0;
  // Holds back what `source_host` sends to `destination_host`: a one-way partition.
  virtual void SetLinkBlocked(const std::string& source_host, const std::string& destination_host,
                              bool blocked) = 0;
  // Limits the rate of all connections from `source_host` to `destination_host` together.
  virtual void SetLinkBandwidth(const std::string& source_host, const std::string& destination_host,
                                uint64_t bytes_per_second) = 0;
  // Each later connect to `host` calls `get_delay`, which must not suspend, and takes that much
  // longer. The delay stands for a TLS handshake.
  virtual void SetConnectDelay(const std::string& host, std::function<Duration()> get_delay) = 0;

  // Returns a hash of every scheduling decision so far, to check that a seed replays.
  virtual uint64_t GetTraceHash() const = 0;
  // Counts the unfinished fibers of all processes, including killed ones.
  virtual size_t GetFiberCount() const = 0;

 protected:
  ~Simulation() = default;
};

// Runs `main_task` in a process on host "main", and abandons all other fibers when it returns.
// What they own is leaked, so a long search over seeds starts a new process now and then. Sockets,
// listeners and files may be destroyed afterwards. A deadlock aborts the program.
void RunSimulation(uint64_t seed, const std::function<void(Simulation&)>& main_task);

}  // namespace wakedb
