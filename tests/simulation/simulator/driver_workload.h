#pragma once

#include "tests/simulation/simulator/scenario.h"
#include "tests/simulation/simulator/workload.h"

namespace wakedb {

// Runs applications that each keep one connection of a driver model until the schedule ends.
// Afterwards each connection must still work. The nodes need AddHranaFrontend().
void RunDriverApplications(Workload& workload, const Schedule& schedule);

}  // namespace wakedb
