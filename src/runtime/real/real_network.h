#pragma once

#include <deque>
#include <memory>

#include "runtime/network.h"

namespace wakedb {

class Worker;

// TCP on the workers' event loops. Destroy it after the workers have stopped and before they are
// destroyed: that closes every socket and listener, which may themselves be destroyed later.
// The first `accepting_worker_count` workers serve the inbound connections.
std::unique_ptr<Network> CreateRealNetwork(std::deque<Worker>& workers,
                                           size_t accepting_worker_count);

// Calls `connect_to_address` for the indexes of a host's addresses until it returns 0. Otherwise
// returns its last result, which is an errno value or kDeadlineExceeded.
int ConnectToAnyAddress(size_t address_count, TimePoint deadline,
                        const std::function<int(size_t index, TimePoint)>& connect_to_address);

}  // namespace wakedb
