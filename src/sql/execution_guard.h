#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <csetjmp>

#include "base/bytes.h"
#include "base/time.h"

namespace wakedb {

// Stops SQLite where it has no limit and calls no progress handler: recursion that overflows the
// fiber stack, such as that over a chain of COLLATE operators, and single operations that would
// block the worker for hours, such as instr() on two large values. It uses the stack's guard page
// and a CPU timer, and jumps out of SQLite (journal/vfs.md).
class ExecutionGuard {
 public:
  // Fails with kLimitExceeded if `function` was abandoned without unwinding. The SQLite connection
  // must then never be called again. Its governor must be active.
  Status RunGuarded(absl::FunctionRef<void()> function);

  // Call it wherever the fiber could yield.
  void RecordProgress() { stall_tick_count_.store(0, std::memory_order_relaxed); }

  // SQLite's callbacks call this before they take a lock or touch shared state. Its limits are
  // below those of the signal handlers, which therefore interrupt only connection-private code.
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

  // Returns only outside RunGuarded().
  void AbandonFunction(Cause cause) const;
  Status ReportAbandonment(const char* cause_label, std::string_view message);

  sigjmp_buf* recovery_point_ = nullptr;
  uintptr_t base_address_ = 0;
  // CPU timer ticks since the last RecordProgress().
  std::atomic<int> stall_tick_count_ = 0;
};

}  // namespace wakedb
