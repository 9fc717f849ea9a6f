#pragma once

// Which settings a database can have. A violation is kInvalidArgument.

#include "database/administration/administration_context.h"

namespace wakedb {

// Checks each field by itself, and that the cluster's format level allows it.
Status ValidateSettings(const NodeContext& node, const DatabaseSettings& settings);

void ApplySettings(const DatabaseSettings& settings, Manifest& manifest);

// Gives a fork or an undeleted database the settings that it takes from `parent`, and its origin.
void InheritSettings(const NodeContext& node, const std::string& parent_name,
                     const Manifest& parent, Manifest& manifest);

// The primary region and the bucket of `manifest` must be allowed.
Status CheckAllowedRegions(const NodeContext& node, const std::string& name,
                           const Manifest& manifest);

// A fork must allow no region that its source excludes.
Status CheckForkRegions(const std::string& fork_name, const DatabasePolicy& fork,
                        const std::string& source_name, const DatabasePolicy& source);
// The same for the live source of `manifest`. If `manifest` excludes a region that `previous`
// allows, also for the forks that share its layers and the databases from which it was undeleted,
// until they are purged.
Status CheckRelatedDatabases(const AdministrationContext& context, const std::string& name,
                             const DatabasePolicy& previous, const Manifest& manifest);

}  // namespace wakedb
