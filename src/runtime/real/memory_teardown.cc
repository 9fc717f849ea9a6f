#include "runtime/real/memory_teardown.h"

#include <poll.h>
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
[[maybe_unused]] int WaitForParentExit(void* parent_pid) {
  syscall(SYS_prctl, PR_SET_NAME, "memory-teardown");
  if (syscall(SYS_close_range, 0U, ~0U, 0U) != 0) return 1;
  // It becomes readable once all of the parent's threads have exited.
  pollfd parent{.events = POLLIN};
  parent.fd = syscall(SYS_pidfd_open, *static_cast<pid_t*>(parent_pid), 0U);
  return parent.fd >= 0 && syscall(SYS_ppoll, &parent, 1UL, nullptr, nullptr, 0UL) == 1 ? 0 : 1;
}

}  // namespace

Status DeferMemoryTeardown() {
  // The sanitizers do not support a second process in their address space.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
  static pid_t parent_pid;
  parent_pid = getpid();
  alignas(16) static std::array<char, 65536> stack;
  // The child inherits the mask, and so never runs a signal handler.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const int pid = clone(WaitForParentExit, stack.data() + stack.size(), CLONE_VM, &parent_pid);
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  if (pid < 0) return MakeError(ErrorCode::kInternal, "clone failed: {}", std::strerror(errno));
#endif
  return {};
}

}  // namespace wakedb
