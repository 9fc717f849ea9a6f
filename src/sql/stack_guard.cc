#include "sql/stack_guard.h"

#include <csignal>

#include "sql/resource_governor.h"

namespace wakedb {
namespace {

// A fiber's stack and its guard region.
constexpr size_t kStackRegionBytes = 1 * kMiB + 128 * kKiB;

struct sigaction previous_action;

void HandleSegmentationFault(int signal_number, siginfo_t* info, void*) {
  const bool was_sent_by_process = info->si_code <= 0;
  ResourceGovernor* governor = ResourceGovernor::GetCurrent();
  if (governor != nullptr && !was_sent_by_process) {
    governor->GetStackGuard().AbandonIfOverflow(reinterpret_cast<uintptr_t>(info->si_addr));
  }
  // Any other fault repeats under the previous action.
  sigaction(signal_number, &previous_action, nullptr);
  if (was_sent_by_process) raise(signal_number);
}

bool InstallSignalHandler() {
  struct sigaction action = {};
  action.sa_sigaction = HandleSegmentationFault;
  // With SA_NODEFER the signal mask needs no restoring, which saves RunGuarded() a system call.
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_NODEFER;
  return sigaction(SIGSEGV, &action, &previous_action) == 0;
}

bool InstallSignalStack() {
  static thread_local char memory[64 * kKiB];
  stack_t stack;
  if (sigaltstack(nullptr, &stack) != 0) return false;
  // A sanitizer installs its own.
  if ((stack.ss_flags & SS_DISABLE) == 0) return true;
  stack = {.ss_sp = memory, .ss_size = sizeof(memory)};
  return sigaltstack(&stack, nullptr) == 0;
}

}  // namespace

bool StackGuard::RunGuarded(absl::FunctionRef<void()> function) {
  static const bool has_handler = InstallSignalHandler();
  static thread_local const bool has_signal_stack = InstallSignalStack();
  WAKEDB_CHECK(has_handler && has_signal_stack);

  sigjmp_buf recovery_point;
  if (sigsetjmp(recovery_point, 0) != 0) {
    recovery_point_ = nullptr;
    return false;
  }
  recovery_point_ = &recovery_point;
  base_address_ = GetFrameAddress();
  function();
  recovery_point_ = nullptr;
  return true;
}

void StackGuard::AbandonIfOverflow(uintptr_t fault_address) const {
  if (recovery_point_ != nullptr && base_address_ - fault_address < kStackRegionBytes) {
    siglongjmp(*recovery_point_, 1);
  }
}

}  // namespace wakedb
