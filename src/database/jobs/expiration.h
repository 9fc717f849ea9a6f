#pragma once

// Deletes databases at their `expires_at`. Markers in the default bucket, which sort by time, say
// when to look. Only the manifest decides.

#include "database/jobs/fleet_action.h"

namespace wakedb {

// Call it after `manifest` is stored. It does nothing unless that can expire. After an error, which
// is kOutcomeUnknown, garbage collection still finds the expiry.
Status ScheduleExpiration(const NodeContext& node, const std::string& name,
                          const Manifest& manifest);

// Runs forever. Rendezvous hashing selects one node of the cluster for the work.
void RunExpirations(const FleetServices& services);

}  // namespace wakedb
