#include "database/jobs/job_monitor.h"

#include <atomic>

#include "database/jobs/job_store.h"
#include "runtime/sync.h"

namespace wakedb {
namespace {

constexpr Duration kReadTimeout = 5s;

// Sets `migration` if it is null. That of a job never changes.
Status ReadJobStatus(const RegionalStores& stores, JobId id,
                     std::shared_ptr<const Migration>& migration) {
  ASSIGN_OR_RETURN(StoredJob stored, ReadJob(stores, id, {GetTime() + kReadTimeout}));
  if (auto* const task = std::get_if<FleetTask>(&stored.job.task); task != nullptr && !migration)
    migration = std::make_shared<const Migration>(std::move(task->request.migration));
  if (stored.job.IsRunning()) return {};
  return MakeError(ErrorCode::kNotFound, "job {} has ended", id.ToString());
}

}  // namespace

// The last read of one job.
struct JobMonitor::SharedRead {
  // Held during a read. Only its holder changes the other members.
  FiberMutex mutex;
  std::atomic<uint64_t> started_count = 0;
  std::atomic<TimePoint> start_time = TimePoint::min();
  Status status;
  std::shared_ptr<const Migration> migration;
};

Status JobMonitor::CheckRequestIsActive(const RequestConditions& conditions,
                                        Duration max_staleness) {
  if (conditions.job_id) RETURN_IF_ERROR(ReadRunningJob(*conditions.job_id, max_staleness));
  return CheckNotCancelled(conditions.stop_token);
}

Result<std::shared_ptr<const Migration>> JobMonitor::ReadMigration(JobId id) {
  ASSIGN_OR_RETURN(auto migration, ReadRunningJob(id, kMaxStaleness));
  if (migration) return migration;
  return MakeError(ErrorCode::kInvalidArgument, "job {} has no migration", id.ToString());
}

std::shared_ptr<JobMonitor::SharedRead> JobMonitor::GetSharedRead(JobId id) {
  const TimePoint min_time = GetTime() - kMaxStaleness;
  const std::lock_guard lock(mutex_);
  std::erase_if(reads_, [&](const auto& entry) {
    return entry.second.use_count() == 1 && entry.second->start_time.load() < min_time;
  });
  std::shared_ptr<SharedRead>& read = reads_[id];
  if (!read) read = std::make_shared<SharedRead>();
  return read;
}

Result<std::shared_ptr<const Migration>> JobMonitor::ReadRunningJob(JobId id,
                                                                    Duration max_staleness) {
  const std::shared_ptr<SharedRead> read = GetSharedRead(id);
  // A count orders the read after this call without a clock, which may stand still in a pause.
  const uint64_t earlier_count = read->started_count;
  const TimePoint min_time = max_staleness > Duration() ? GetTime() - max_staleness : kNoDeadline;
  const std::lock_guard lock(read->mutex);
  if (read->started_count == earlier_count && read->start_time.load() <= min_time) {
    ++read->started_count;
    read->start_time = GetTime();
    read->status = ReadJobStatus(stores_, id, read->migration);
  }
  RETURN_IF_ERROR(read->status);
  return read->migration;
}

}  // namespace wakedb
