#pragma once

#include <boost/context/detail/fcontext.hpp>

#include "runtime/runtime.h"

namespace wakedb {

// SQLite recurses on nested expressions. Only the pages that a fiber touches use memory.
inline constexpr size_t kFiberStackBytes = kMiB;
// Larger than any stack frame, so that an overflow cannot skip it.
inline constexpr size_t kFiberGuardBytes = 132 * kKiB;

// A task that is leaked instead of destroyed, because the destructors of its captures could need a
// runtime that has stopped.
struct AbandonableTask {
  explicit AbandonableTask(Task task = nullptr) : function(std::move(task)) {}
  AbandonableTask(AbandonableTask&& other) noexcept
      : function(std::exchange(other.function, nullptr)) {}
  ~AbandonableTask();

  Task function;
};

// The stack and saved registers of one fiber, for the real and the simulated runtime. It takes a
// stack from its thread's pool when it first runs, and returns it when its task ends.
//
// It uses Boost's fcontext layer because boost::context::fiber unwinds an unfinished stack on
// destruction, and supports sanitizers only in a ucontext build of the library.
class FiberContext {
 public:
  FiberContext() = default;
  FiberContext(const FiberContext&) = delete;
  // Abandons an unfinished task: none of its locals or captures is destroyed.
  ~FiberContext();

  // The previous task, if any, must have finished.
  void AssignTask(Task task) { task_.function = std::move(task); }
  // Called by the scheduler. Runs the task until it calls SwitchOut() (false) or finishes (true).
  bool SwitchIn();
  // Called by the task.
  void SwitchOut();
  // Starts loading the newest frames of a suspended task into the CPU's caches.
  void PrefetchStack() const;

 private:
  static void RunTask(boost::context::detail::transfer_t transfer) noexcept;
  void ReleaseStack();

  AbandonableTask task_;
  char* stack_ = nullptr;
  // The scheduler's registers while the task runs, and otherwise the task's.
  boost::context::detail::fcontext_t suspended_context_ = nullptr;
  bool finished_ = false;

  struct {
    void* fiber = nullptr;
    void* scheduler = nullptr;
    void* fake_stack = nullptr;
    const void* scheduler_stack = nullptr;
    size_t scheduler_stack_size = 0;
  } sanitizer_ [[maybe_unused]];
};

// Returns the lowest address of a stack of kFiberStackBytes, from the calling thread's pool.
char* AcquireFiberStack();
void ReleaseFiberStack(char* stack);
// Frees some of the stacks that the calling thread keeps for later fibers, and the deep pages of
// all.
void TrimStackPool();
// True before Linux 6.13, where each stack and its guard count towards vm.max_map_count.
bool DoStackGuardsSplitMappings();
size_t ReadMaxMapCount();
// The number of stacks that vm.max_map_count allows the process.
size_t GetMaxStackCount();
// False if the remaining stacks must be left to the work that has already started.
bool HasStackCapacity();

}  // namespace wakedb
