#pragma once

#include "base/result.h"

namespace wakedb {

// Linux frees the memory of a killed process before it closes its sockets, which takes about 0.2 s
// per GiB. This starts a process that shares the address space and exits just after this one, so
// that peers see the sockets close first (journal/takeover-cost.md). Call it before any thread
// starts.
Status DeferMemoryTeardown();

}  // namespace wakedb
