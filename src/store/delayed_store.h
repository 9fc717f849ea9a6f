#pragma once

#include <memory>

#include "store/object_store.h"

namespace wakedb {

// Simulates the distance to another region's bucket: half of `round_trip_time` passes before each
// call to `backend` and half after it. Put it below the scheduler, so that retries pay it too.
std::shared_ptr<ObjectStore> CreateDelayedStore(std::shared_ptr<ObjectStore> backend,
                                                Duration round_trip_time);

}  // namespace wakedb
