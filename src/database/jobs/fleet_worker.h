#pragma once

#include "database/jobs/fleet_action.h"
#include "database/jobs/job_store.h"

namespace wakedb {

// Takes a fleet job from the worker in `stored`, and advances it until it ends, is taken again,
// or must wait for a purge. It repeats a step that fails, and shows the error in the job.
void RunFleetWorker(const FleetServices& services, StoredJob stored);

// The JobStep of a job in FleetPhase::kWaitingForPurges, which needs no worker.
Status AdvanceWaitingJob(const FleetServices& services, StoredJob& stored, WallTime now);

}  // namespace wakedb
