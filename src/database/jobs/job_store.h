#pragma once

// Jobs are objects in the default bucket. A running job is changed by compare-and-swap under
// "running-jobs/<id>". Once it has ended it is copied to "jobs/<id>", which is permanent and takes
// precedence, so that a late PUT of the first key restarts nothing (J1). They need format level 4.

#include <functional>

#include "database/api/job.h"
#include "store/regional_stores.h"

namespace wakedb {

// These keys have no partition prefix, so that one LIST finds them.
inline constexpr std::string_view kRunningJobPrefix = "running-jobs/";

struct StoredJob {
  Job job;
  // Empty if the job was read from its permanent object.
  std::string etag;
};

// Returns the stored job instead if one has that id. It replaces a damaged one.
Result<StoredJob> CreateJob(const RegionalStores& stores, const Job& job,
                            const StoreContext& context);

// Fails with kNotFound if no job has that id.
Result<StoredJob> ReadJob(const RegionalStores& stores, JobId id, const StoreContext& context);

// Applies `update` to the job's current state, unless the job has ended, and stores the result
// also in `stored`. `update` must be idempotent: it runs again after a conflict or a lost response.
Status UpdateJob(const RegionalStores& stores, StoredJob& stored,
                 const std::function<void(Job&)>& update, const StoreContext& context);

// Moves a job that has ended to its permanent object.
Status ArchiveJob(const RegionalStores& stores, const StoredJob& stored,
                  const StoreContext& context);

// Calls `visit_id` at least once for each job that was stored before the call.
Status VisitJobIds(const RegionalStores& stores, const std::function<void(JobId)>& visit_id,
                   const StoreContext& context);

// In the order of their ids.
Result<JobListing> ListRunningJobs(const RegionalStores& stores, const std::string& start_after,
                                   size_t max_count, const StoreContext& context);

}  // namespace wakedb
