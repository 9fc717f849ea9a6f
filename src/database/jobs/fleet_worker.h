#pragma once

#include "database/jobs/fleet_action.h"
#include "database/jobs/job_store.h"

namespace wakedb {

// Takes a fleet job from the worker in `stored`, and advances it until it ends or is taken again.
// It repeats a step that fails, and shows the error in the job.
void RunFleetWorker(const FleetServices& services, StoredJob stored);

}  // namespace wakedb
