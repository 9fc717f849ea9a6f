#pragma once

#include "database/common/node_context.h"
#include "database/jobs/job_store.h"

namespace wakedb {

// Advances a running job, and records its progress and next due time with UpdateJob(). `now` is
// from ReadRetentionClock(), and precedes the call. A step must be idempotent: it is repeated after
// a failure or crash, and several nodes can run it at once (J2).
using JobStep = std::function<Status(StoredJob& stored, WallTime now)>;

// The pause after a step that has failed or must wait.
Duration GetRetryInterval(const CollectionOptions& options);

// Runs the due jobs forever. Rendezvous hashing assigns each job to one active node of the cluster.
void RunJobReconciler(const NodeContext& node, const JobStep& run_step);

}  // namespace wakedb
