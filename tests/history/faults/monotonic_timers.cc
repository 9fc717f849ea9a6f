// Preloaded before libfaketime, so that a clock jump changes only the wall clock.
//
// libfaketime 0.9.10 shifts the absolute deadline of every timerfd, even one on CLOCK_MONOTONIC and
// with FAKETIME_DONT_FAKE_MONOTONIC set. Asio's timers use such a timerfd.

#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>

// NOLINTNEXTLINE(readability-identifier-naming): interposes the libc function.
extern "C" int timerfd_settime(int descriptor, int flags, const itimerspec* new_value,
                               itimerspec* old_value) {
  return static_cast<int>(syscall(SYS_timerfd_settime, descriptor, flags, new_value, old_value));
}
