#pragma once

#include <memory>
#include <string_view>

#include "store/object_store.h"

namespace wakedb {

// Returns an in-memory bucket with the latencies, faults and rate limits of the named profile, for
// tests and the simulation. Requests take effect on fibers of the process that created it, so a
// write can land after its sender was killed or paused.
std::shared_ptr<ObjectStore> CreateMemoryStore(std::string_view profile_name = "local");

}  // namespace wakedb
