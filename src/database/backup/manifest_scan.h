#pragma once

#include "database/backup/backup_service.h"
#include "database/routing/owner_control.h"

namespace wakedb {

// Requests an update of the backup for each manifest or deleted manifest in the local bucket, or in
// one without a serving node, that has changed since this process last did. That covers the
// databases that sleep when backups are turned on, and every request that a crash has dropped. A
// pass over unchanged manifests costs only their listing. The arguments must live as long as the
// process.
void StartManifestScan(const NodeContext& node, OwnerControl& control, BackupService& backups);

}  // namespace wakedb
