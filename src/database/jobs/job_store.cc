#include "database/jobs/job_store.h"

#include <spdlog/spdlog.h>

#include "database/common/retry.h"
#include "runtime/sync.h"
#include "storage/database_record.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr size_t kReadConcurrency = 64;
constexpr size_t kListPageSize = 1000;
constexpr std::string_view kPermanentJobPrefix = "jobs/";

std::string MakeRunningKey(JobId id) { return std::string(kRunningJobPrefix) + id.ToString(); }

std::string MakePermanentPath(JobId id) { return std::string(kPermanentJobPrefix) + id.ToString(); }

Result<StoredJob> ReadJobObject(ObjectStore& store, const std::string& key,
                                const StoreContext& context) {
  ASSIGN_OR_RETURN(StoredObject object, store.GetObject(key, std::nullopt, context));
  ASSIGN_OR_RETURN(Job job, DecodeObject<Job>(object.bytes, key));
  return StoredJob{std::move(job), std::move(object.etag)};
}

bool IsMissingOrDamaged(const Result<StoredJob>& stored) {
  return stored.HasError(ErrorCode::kNotFound) || stored.HasError(ErrorCode::kCorrupt);
}

Result<StoredJob> PutRunningJob(ObjectStore& store, const Job& job, const PutCondition& condition,
                                const StoreContext& context) {
  ASSIGN_OR_RETURN(
      std::string etag,
      store.PutObject(MakeRunningKey(job.id), ShareBytes(EncodeObject(job)), condition, context));
  return StoredJob{job, std::move(etag)};
}

}  // namespace

Result<StoredJob> CreateJob(const RegionalStores& stores, const Job& job,
                            const StoreContext& context) {
  ObjectStore& store = *stores.default_store;
  return RetryUntilDeadline(
      context.deadline, ErrorCode::kOutcomeUnknown, [&]() -> Result<StoredJob> {
        Result<StoredJob> stored = ReadJob(stores, job.id, context);
        if (!IsMissingOrDamaged(stored)) return stored;
        if (stored.HasError(ErrorCode::kNotFound))
          return PutRunningJob(store, job, PutCondition::RequireAbsent(), context);
        return PutRunningJob(store, job, {}, context);
      });
}

Result<StoredJob> ReadJob(const RegionalStores& stores, JobId id, const StoreContext& context) {
  RETURN_IF_ERROR(stores.VerifyDefaultStore(context));
  ObjectStore& store = *stores.default_store;
  // In this order, because ArchiveJob() stores the second object before it deletes the first.
  Result<StoredJob> running = ReadJobObject(store, MakeRunningKey(id), context);
  if (!running && !IsMissingOrDamaged(running)) return running;
  Result<StoredJob> permanent =
      ReadJobObject(store, MakePartitionedKey(MakePermanentPath(id)), context);
  if (permanent) return StoredJob{std::move(permanent->job)};
  if (!IsMissingOrDamaged(permanent)) return permanent;
  if (!running.HasError(ErrorCode::kNotFound)) return running;
  if (permanent.HasError(ErrorCode::kCorrupt)) return permanent;
  return MakeError(ErrorCode::kNotFound, "job {} does not exist", id.ToString());
}

Status UpdateJob(const RegionalStores& stores, StoredJob& stored,
                 const std::function<void(Job&)>& update, const StoreContext& context) {
  bool is_stale = false;
  const auto swap_job = [&]() -> Status {
    if (std::exchange(is_stale, true)) {
      ASSIGN_OR_RETURN(stored, ReadJob(stores, stored.job.id, context));
    }
    if (!stored.job.IsRunning()) return {};
    Job job = stored.job;
    update(job);
    if (EncodeObject(job) == EncodeObject(stored.job)) return {};
    ASSIGN_OR_RETURN(stored, PutRunningJob(*stores.default_store, job,
                                           PutCondition::RequireEtag(stored.etag), context));
    return {};
  };
  return RetryUntilDeadline(context.deadline, ErrorCode::kOutcomeUnknown, swap_job);
}

Status ArchiveJob(const RegionalStores& stores, const StoredJob& stored,
                  const StoreContext& context) {
  const Job& job = stored.job;
  WAKEDB_CHECK(!job.IsRunning());
  ObjectStore& store = *stores.default_store;
  if (!stored.etag.empty())
    RETURN_IF_ERROR(
        PutImmutableObject(store, MakePermanentPath(job.id), EncodeObject(job), context));
  return store.DeleteObject(MakeRunningKey(job.id), context);
}

Status VisitJobIds(const RegionalStores& stores, const std::function<void(JobId)>& visit_id,
                   const StoreContext& context) {
  ObjectStore& store = *stores.default_store;
  const auto visit_object = [&](const ObjectInfo& object) {
    if (const auto id = JobId::ParseHex(object.key.substr(object.key.find('/') + 1))) visit_id(*id);
    return Status();
  };
  // First, because a job is archived before this object is deleted.
  for (ObjectListing listing{.is_truncated = true}; listing.is_truncated;) {
    const std::string start_after = listing.objects.empty() ? "" : listing.objects.back().key;
    ASSIGN_OR_RETURN(listing, store.ListObjects(std::string(kRunningJobPrefix), start_after,
                                                kListPageSize, context));
    for (const ObjectInfo& object : listing.objects) RETURN_IF_ERROR(visit_object(object));
  }
  return VisitPartitionedPaths(store, std::string(kPermanentJobPrefix), kPartitionCount, context,
                               visit_object);
}

Result<JobListing> ListRunningJobs(const RegionalStores& stores, const std::string& start_after,
                                   size_t max_count, const StoreContext& context) {
  const std::string prefix(kRunningJobPrefix);
  ASSIGN_OR_RETURN(
      const ObjectListing listing,
      stores.default_store->ListObjects(prefix, prefix + start_after, max_count, context));
  std::vector<std::optional<Job>> jobs(listing.objects.size());
  RETURN_IF_ERROR(RunConcurrently(jobs.size(), kReadConcurrency, [&](size_t index) -> Status {
    const auto id = JobId::ParseHex(listing.objects[index].key.substr(prefix.size()));
    if (!id) return {};
    Result<StoredJob> stored = ReadJob(stores, *id, context);
    // One damaged job must not hide the others.
    if (stored.HasError(ErrorCode::kCorrupt))
      spdlog::error("job_unreadable error={:?}", stored.error().message);
    if (IsMissingOrDamaged(stored)) return {};
    RETURN_IF_ERROR(stored);
    jobs[index] = std::move(stored->job);
    return {};
  }));
  JobListing page;
  for (std::optional<Job>& job : jobs) {
    if (job && job->IsRunning()) page.jobs.push_back(*std::move(job));
  }
  if (listing.is_truncated) page.next_cursor = listing.objects.back().key.substr(prefix.size());
  return page;
}

}  // namespace wakedb
