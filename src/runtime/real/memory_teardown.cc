#include "runtime/real/memory_teardown.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>

namespace wakedb {
namespace {

// It shares its parent's thread-local storage, so it uses only raw system calls.
[[maybe_unused]] int WaitForEndOfPipe(void* descriptor) {
  syscall(SYS_prctl, PR_SET_NAME, "memory-teardown");
  if (syscall(SYS_dup3, *static_cast<int*>(descriptor), 0, 0) != 0) return 1;
  if (syscall(SYS_close_range, 1U, ~0U, 0U) != 0) return 1;
  char byte = 0;
  return syscall(SYS_read, 0, &byte, 1);
}

}  // namespace

Status DeferMemoryTeardown() {
  // The sanitizers do not support a second process in their address space.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
  // Only the exit of this process closes the pipe.
  static std::array<int, 2> descriptors;
  alignas(16) static std::array<char, 65536> stack;
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0)
    return MakeError(ErrorCode::kInternal, "pipe2 failed: {}", std::strerror(errno));
  // The child inherits the mask, and so never runs a signal handler.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const int pid =
      clone(WaitForEndOfPipe, stack.data() + stack.size(), CLONE_VM, descriptors.data());
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  if (pid < 0) return MakeError(ErrorCode::kInternal, "clone failed: {}", std::strerror(errno));
#endif
  return {};
}

}  // namespace wakedb
