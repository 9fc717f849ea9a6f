#pragma once

#include "runtime/network.h"

namespace wakedb {

// Delays each direction of `socket` by half of `round_trip`, keeping order and throughput. Reads
// and writes are buffered, so a write error shows in a later call.
std::unique_ptr<Socket> CreateDelayedSocket(std::unique_ptr<Socket> socket, Duration round_trip);

}  // namespace wakedb
