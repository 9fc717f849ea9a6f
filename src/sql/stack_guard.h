#pragma once

#include <absl/functional/function_ref.h>

#include <csetjmp>
#include <cstddef>
#include <cstdint>

namespace wakedb {

// Turns a fiber stack overflow inside SQLite into a return value. Some of SQLite's recursion has no
// limit and makes no callback, such as that over a chain of COLLATE operators or the parentheses of
// an FTS4 query, so only the stack's guard page can stop it (journal/vfs.md).
class StackGuard {
 public:
  // Returns false if `function` was abandoned without unwinding. The SQLite connection must then
  // never be called again. Its governor must be active.
  bool RunGuarded(absl::FunctionRef<void()> function);

  // Returns the stack used since RunGuarded() was entered, or 0 outside it.
  size_t GetUsedBytes() const {
    return recovery_point_ == nullptr ? 0 : base_address_ - GetFrameAddress();
  }

  // Abandons the function now if little stack is left. SQLite's callbacks call it before they take
  // a lock or touch shared state, so an overflow interrupts only connection-private code.
  void AbandonIfLow() const {
    if (GetUsedBytes() > kMaxCallbackStackBytes) siglongjmp(*recovery_point_, 1);
  }

  // For the signal handler. Returns if the fault is not an overflow of this stack.
  void AbandonIfOverflow(uintptr_t fault_address) const;

 private:
  static constexpr size_t kMaxCallbackStackBytes = 768 * 1024;

  static uintptr_t GetFrameAddress() {
    return reinterpret_cast<uintptr_t>(__builtin_frame_address(0));
  }

  sigjmp_buf* recovery_point_ = nullptr;
  uintptr_t base_address_ = 0;
};

}  // namespace wakedb
