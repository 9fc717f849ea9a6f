#pragma once

// What a fleet job does to one database. Each kind is idempotent, and acts only on the selected id.

#include "database/api/session.h"
#include "database/jobs/fleet_selection.h"
#include "database/jobs/job_limits.h"
#include "database/jobs/job_monitor.h"

namespace wakedb {

// What a fleet job acts through.
struct FleetServices {
  const NodeContext& node;
  Catalog& catalog;
  JobMonitor& job_monitor;
  std::function<std::unique_ptr<Administration>(RequestConditions)> bind_administration;
  std::function<std::unique_ptr<Session>(const std::string& database_name)> open_session;
  std::shared_ptr<JobLimits> limits = std::make_shared<JobLimits>();
};

// Runs the action on a node of the database's region if that has one, because its many serial store
// requests would otherwise cross regions. Fails with kNotFound if the database was deleted or no
// longer matches the selector, or if the job has ended. `request` needs no `migration`: each node
// reads that once from the job.
Status RunFleetAction(const FleetServices& services, JobId job_id, const FleetJobRequest& request,
                      const SelectedDatabase& database, const std::stop_token& stop_token);

// The handler of PeerMethod::kRunFleetAction.
Result<std::string> HandleFleetAction(const FleetServices& services, std::string_view message,
                                      const std::stop_token& stop_token);

}  // namespace wakedb
