#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <csetjmp>
#include <csignal>

#include "base/bytes.h"
#include "base/time.h"

namespace wakedb {

// Stops SQLite where it has no limit and calls no progress handler: recursion that overflows the
// fiber stack, such as that over a chain of COLLATE operators, and single operations that would
// block the worker for hours, such as instr() on two large values. It uses the stack's guard page
// and a CPU timer, and jumps out of SQLite (journal/vfs.md).
class ExecutionGuard {
 public:
  // Covers code that takes a lock or changes shared state, such as the allocator: nothing jumps out
  // of it. It applies to the guard of the current governor, if there is one.
  class CriticalSection {
   public:
    CriticalSection() { EnterSection(); }
    CriticalSection(const CriticalSection&) = delete;
    ~CriticalSection() { LeaveSection(); }

    // Entering the outermost section first calls AbandonIfOverLimit().
    static void EnterSection();
    static void LeaveSection();
  };

  // Fails with kLimitExceeded if `function` was abandoned without unwinding. The SQLite connection
  // must then never be called again. Its governor must be active.
  Status RunGuarded(absl::FunctionRef<void()> function);

  // Call it wherever the fiber could yield.
  void RecordProgress() { stall_tick_count_.store(0, std::memory_order_relaxed); }

  // Its limits are below those of the signal handlers, so the caller has stack and CPU time left.
  void AbandonIfOverLimit() const {
    if (GetUsedStackBytes() > kMaxCallbackStackBytes) AbandonFunction(kStackOverflow);
    if (stall_tick_count_ >= kMaxStallTicks) AbandonFunction(kStall);
  }

  // Returns the stack used since RunGuarded() was entered, or 0 outside it.
  size_t GetUsedStackBytes() const {
    return recovery_point_ == nullptr ? 0 : base_address_ - GetFrameAddress();
  }

  // For the signal handlers.
  void HandleFault(uintptr_t fault_address) const;
  void HandleCpuTick();

  static constexpr Duration kCpuTickInterval = 500ms;

 private:
  enum Cause { kStackOverflow = 1, kStall };

  static constexpr size_t kMaxCallbackStackBytes = 768 * kKiB;
  static constexpr int kMaxStallTicks = 4;

  static uintptr_t GetFrameAddress() {
    return reinterpret_cast<uintptr_t>(__builtin_frame_address(0));
  }

  // Returns only outside RunGuarded() or inside a CriticalSection.
  void AbandonFunction(Cause cause) const;
  Status ReportAbandonment(const char* cause_label, std::string_view message);

  sigjmp_buf* recovery_point_ = nullptr;
  uintptr_t base_address_ = 0;
  // CPU timer ticks since the last RecordProgress().
  std::atomic<int> stall_tick_count_ = 0;
  // The signal handlers read it.
  volatile sig_atomic_t critical_section_depth_ = 0;
};

}  // namespace wakedb
