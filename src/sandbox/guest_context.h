#pragma once

// Runs the translated module as a coroutine on a stack of its own. Every import, trap and timer
// tick switches back to the host, so that stack never holds a frame of the host: it can be
// abandoned or copied at any exit (journal/sqlite-sandbox.md).

#include <module.h>

#include <boost/context/detail/fcontext.hpp>

#include "sandbox/host_request.h"

namespace wakedb {

struct GuestExit {
  enum class Reason : uint8_t {
    kReturn,
    kHostCall,
    kGrowMemory,
    kTimerTick,
    // The guest cannot continue after these.
    kTrap,
    kMemoryFault,
  };

  Reason reason;
  // The result, the requested page count, a wasm_rt_trap_t, or the faulting address.
  uint64_t value = 0;
  HostRequest request{};
};

struct GuestContext {
  // Prepares a call of the guest's export.
  void StartCall();
  // Runs the guest until its next exit. `result` answers the previous one.
  GuestExit ResumeGuest(uint64_t result);

  w2c_guest* module;
  // From AcquireFiberStack().
  char* stack;
  uint32_t arguments[4];
  // The saved stack pointers.
  boost::context::detail::fcontext_t guest;
  boost::context::detail::fcontext_t host;
  uint64_t exit_result;
  // The last call of the host.
  HostRequest request;
};

}  // namespace wakedb
