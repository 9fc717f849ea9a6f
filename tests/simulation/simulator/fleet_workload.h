#pragma once

#include "tests/simulation/simulator/scenario.h"
#include "tests/simulation/simulator/workload.h"

namespace wakedb {

// Runs and cancels jobs of every kind on a few databases, while one tenant for each changes its
// settings, writes and deletes it. Checks that every deletion and every setting has a cause whose
// conditions held (D5, J4), and that a job which succeeds has had its effect.
void RunFleetWorkload(Workload& workload, const Schedule& schedule);

}  // namespace wakedb
