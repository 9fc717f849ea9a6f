#pragma once

#include "tests/simulation/simulator/workload.h"

namespace wakedb {

// The seeds that leave 2 when divided by this have a `backup_store`.
inline constexpr uint64_t kBackupSeedStep = 4;

void AddBackupStore(TestClusterOptions& options);

// Restores the backup of the permanent `database_name` under a transient name. It must have the
// commits that the status has shown before.
Status RunBackupRestore(Workload& workload, const std::string& node_id,
                        const std::string& database_name);

// Once the faults have ended: destroys every node and bucket during writes, and restores each
// database in a new cluster. Each must have the writes that were acknowledged 10 s before.
void CheckLossOfBuckets(Workload& workload);

}  // namespace wakedb
