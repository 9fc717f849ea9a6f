#pragma once

#include "database/collection/collection_context.h"
#include "database/jobs/job_monitor.h"
#include "database/jobs/job_store.h"
#include "database/purge/purge_pass.h"
#include "storage/database_record.h"

namespace wakedb {

// Runs purges as jobs, one for each database (P1 to P6). Below format level 4 it stores no job, so
// a purge makes only its first pass. Thread-safe.
class PurgeService {
 public:
  PurgeService(const NodeContext& node, Catalog& catalog, OwnerControl& control, JobMonitor& jobs)
      : node_(node), catalog_(catalog), control_(control), jobs_(jobs) {}

  // Makes the first pass over `just_deleted`, and over the `database_id` of `conditions` or else
  // every database that was deleted under `name`. Returns their jobs, or kNotFound if there is no
  // such database. It checks `conditions` for the databases that it has found.
  Result<std::vector<Job>> PurgeDatabases(const std::string& name,
                                          const RequestConditions& conditions,
                                          std::span<const Manifest> just_deleted);

  // P2, for a purge hint that a collector has found in `store`.
  Status ResumePurge(ObjectStore& store, const std::string& name, StorageId storage_id);

  // Precedes the collection of a storage id, after which nothing leads to the database's log
  // records or to its objects in other buckets.
  Status PrepareCollection(ObjectStore& store, const DatabaseRecord& record);

  // For a deleted manifest in a bucket that no node collects. Starts the database's purge once its
  // retention period has ended.
  Status CollectDeletedManifest(const CollectionContext& context, const std::string& path);

  // The JobStep of a purge.
  Status RunJobStep(StoredJob& stored, WallTime now);

 private:
  bool StoresJobs() const { return node_.GetFormatLevel() >= FormatLevel::kV4; }
  Status CheckMayPurge(const PurgeTarget& target, const RequestConditions& conditions,
                       const StoreContext& context);
  Result<StoredJob> CreatePurgeJob(const PurgeTask& task, const StoreContext& context);
  Result<std::optional<Job>> RunFirstPass(const PurgeTarget& target, const StoreContext& context);
  // P6. Returns whether a layer of the job's storage ids remains.
  Result<bool> SeparateSharedLayers(StoredJob& stored, WallTime now);
  // The pass counts as complete only with `has_covered_backup`.
  Status RunRecordedPass(StoredJob& stored, bool has_covered_backup, const StoreContext& context);

  const NodeContext& node_;
  Catalog& catalog_;
  OwnerControl& control_;
  JobMonitor& jobs_;
};

}  // namespace wakedb
