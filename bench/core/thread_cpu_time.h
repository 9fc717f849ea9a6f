#pragma once

#include <ctime>

#include "base/time.h"

namespace wakedb::bench {

// Other processes on the machine disturb this less than they do the elapsed time.
inline Duration ReadThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace wakedb::bench
