#pragma once

#include "sandbox/guest/abi.h"

namespace wakedb {

// A call of the guest, with arbitrary values.
struct HostRequest {
  HostCall call;
  uint32_t first;
  uint32_t second;
  uint32_t third;
  uint64_t fourth;
};

}  // namespace wakedb
