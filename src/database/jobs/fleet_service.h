#pragma once

#include "database/jobs/fleet_worker.h"

namespace wakedb {

// Starts, resumes and cancels the jobs over a selector. A job runs on the node that received it,
// and on the one that the reconciler assigns it to once that process has left. Thread-safe.
class FleetService {
 public:
  explicit FleetService(FleetServices services) : services_(std::move(services)) {}

  // Checks everything but `request.settings`, and returns once the job is stored.
  Result<Job> StartJob(FleetJobRequest request, const StoreContext& context);
  // Its actions then stop (J4). An ended job stays as it is.
  Result<Job> CancelJob(JobId id, const StoreContext& context);

  Result<std::string> HandlePeerRequest(std::string_view message,
                                        const std::stop_token& stop_token) const {
    return HandleFleetAction(services_, message, stop_token);
  }

  const FleetServices& GetServices() const { return services_; }

  // The JobStep of a fleet job.
  Status ResumeJob(StoredJob& stored, WallTime now);

 private:
  void SpawnWorker(StoredJob stored);

  const FleetServices services_;
};

}  // namespace wakedb
