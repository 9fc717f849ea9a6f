#pragma once

#include <filesystem>

#include "runtime/runtime.h"

namespace wakedb {

struct RealRuntimeOptions {
  size_t worker_count = 1;
  // Holds the unnamed temporary files.
  std::filesystem::path scratch_directory = std::filesystem::temp_directory_path();
  // In addition to `worker_count`. Their nice value is `low_priority_niceness` above the caller's.
  size_t low_priority_worker_count = 0;
  int low_priority_niceness = 0;
  // While several databases have steady reads, those workers use this share of the CPUs: 1 to 100.
  int low_priority_cpu_percent = 100;
  // Adds the worker of Runtime::GetSystemWorkerIndex().
  bool has_system_worker = false;
  // Returns the free memory of the calling thread's heap to the operating system.
  void (*trim_heap)() = [] {};
};

// Runs `main_task` on a fiber of worker 0, which is the calling thread. When `main_task` returns,
// stops every worker and abandons the remaining fibers. With several workers, an object that
// background fibers use must outlive this call.
//
// Before returning it waits for RunBlocking() tasks that have started, and closes every socket and
// listener. Those objects and temporary files may be closed or destroyed afterwards, but not
// otherwise used. Nothing may then notify a ConditionVariable that an abandoned fiber waited on.
void RunOnRealRuntime(const RealRuntimeOptions& options, Task main_task);

}  // namespace wakedb
