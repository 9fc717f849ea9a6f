#include "database/backup/backup_service.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "database/backup/backup_collection.h"
#include "database/backup/backup_log.h"
#include "log/segment.h"
#include "runtime/backoff.h"
#include "runtime/time_slicer.h"
#include "storage/page.h"

namespace wakedb {
namespace {

constexpr size_t kMaxEntryCount = 100'000;
constexpr size_t kMaxSegmentBytes = 16 * kMiB;
// In units of `backup_interval`. Damage is rarely repaired, and its attempts can copy much.
constexpr int kMaxRetryDelay = 5;
constexpr int kMaxRetryDelayAfterDamage = 600;
constexpr int kMaxIdleReviewCount = 5;

void ReportFailure(std::string_view subject, const Error& error) {
  static auto& failure_count = RegisterCounter("wakedb_backup_failures_total",
                                               "Failed steps of backups, which are repeated.");
  failure_count.Increment();
  spdlog::warn("backup_deferred {} error={:?}", subject, error.message);
}

}  // namespace

void BackupService::StartFibers() {
  log_id_ = GenerateUniqueId();
  node_.backups = this;
  const Duration interval = node_.options.backup.interval;
  SpawnFiberOnAnyWorker([this, interval] {
    for (;; SleepFor(interval)) ReviewEntries();
  });
  SpawnFiberOnAnyWorker([this, interval] {
    while (true) {
      const TimePoint start_time = GetTime();
      CapturePrimaries();
      if (!WriteSegment()) SleepUntil(start_time + interval);
    }
  });
  restore_copier_.StartScan();
  StartBackupCollection(node_, updater_, std::bind_front(&BackupService::RequestUpdate, this));
}

bool BackupService::IsEnabled() const {
  return node_.options.backup.store && node_.GetFormatLevel() >= FormatLevel::kV4;
}

bool BackupService::RequestUpdate(const std::string& name, const Manifest& manifest) {
  const std::lock_guard lock(mutex_);
  if (!IsEnabled() || entries_.size() >= kMaxEntryCount) return false;
  Entry& entry = entries_[manifest.database_id];
  entry.subject = {name, manifest.database_id, manifest.home_region, manifest.GetStorageId()};
  RequestTask(entry, Size::kSmall);
  return true;
}

bool BackupService::HasIdleCapacity() {
  const std::lock_guard lock(mutex_);
  const TaskQueue& queue = queues_[std::to_underlying(Size::kSmall)];
  // The other half is left to the databases that are being written.
  return queue.running_count < queue.max_running_count / 2;
}

void BackupService::DrainBackups(TimePoint deadline) {
  const auto is_drained = [&] {
    const std::lock_guard lock(mutex_);
    return std::ranges::all_of(entries_, [](const auto& item) {
      const auto& [small, large] = item.second.tasks;
      return !small.request_time && (item.second.tail.IsEmpty() || large.request_time);
    });
  };
  for (Backoff backoff(50ms); !is_drained() && backoff.WaitBeforeRetry(deadline);) {
  }
}

void BackupService::HandleNewSnapshot(const DatabaseCopy& primary) {
  if (!IsEnabled()) return;
  const std::lock_guard lock(mutex_);
  RequestTask(CaptureCommits(primary), Size::kSmall);
}

std::optional<BackupProgress> BackupService::GetProgress(const DatabaseCopy& primary) {
  if (!IsEnabled()) return std::nullopt;
  const std::lock_guard lock(mutex_);
  BackupProgress progress = CaptureCommits(primary).tail.GetProgress(node_.clock.GetCurrentTime());
  if (node_.GetFormatLevel() < FormatLevel::kV5) progress.storage_id = {};
  return progress;
}

BackupService::Entry& BackupService::CaptureCommits(const DatabaseCopy& primary) {
  const auto [position, is_new] = entries_.try_emplace(primary.GetId());
  Entry& entry = position->second;
  if (is_new) entry.subject = {primary.GetName(), primary.GetId()};
  entry.capture_time = GetTime();
  entry.tail.CaptureCommits(primary.GetPages(), record_memory_);
  const bool is_requested = entry.tasks[std::to_underlying(Size::kSmall)].request_time.has_value();
  if (!is_requested && entry.tail.NeedsLogEntry()) RequestTask(entry, Size::kSmall);
  return entry;
}

void BackupService::RequestTask(Entry& entry, Size size) {
  Task& task = entry.tasks[std::to_underlying(size)];
  if (!task.request_time) task.request_time = GetTime();
  if (!task.next_request_time) task.next_request_time = GetTime();
  ScheduleTask(entry, size);
}

void BackupService::ScheduleTask(Entry& entry, Size size) {
  Task& task = entry.tasks[std::to_underlying(size)];
  if (!task.request_time || task.is_scheduled || GetTime() < task.retry_time) return;
  task.is_scheduled = true;
  TaskQueue& queue = queues_[std::to_underlying(size)];
  queue.entries.push_back(&entry);
  if (queue.running_count == queue.max_running_count) return;
  ++queue.running_count;
  SpawnFiberOnAnyWorker([this, size] { RunQueue(size); }, {WorkClass::kBackground});
}

void BackupService::RunQueue(Size size) {
  std::unique_lock lock(mutex_);
  TaskQueue& queue = queues_[std::to_underlying(size)];
  while (!queue.entries.empty()) {
    Entry& entry = *queue.entries.front();
    queue.entries.pop_front();
    entry.tasks[std::to_underlying(size)].next_request_time.reset();
    lock.unlock();
    const Status status = RunTask(entry, size);
    lock.lock();
    FinishTask(entry, size, status);
  }
  --queue.running_count;
}

Status BackupService::RunTask(Entry& entry, Size size) {
  std::unique_lock lock(mutex_);
  const BackupSubject subject = entry.subject;
  const bool is_small = size == Size::kSmall;
  const auto log_id =
      is_small && entry.tail.NeedsLogEntry() ? std::optional(log_id_) : std::nullopt;
  lock.unlock();
  ASSIGN_OR_RETURN(BackupUpdate update, updater_.UpdateSettings(subject, log_id));
  const BackupRecord& record = update.stored.record;
  if (is_small) {
    const bool is_live = update.manifest && !update.manifest->is_tombstone;
    lock.lock();
    entry.tail.ApplyRecord(record, log_id_,
                           is_live ? std::optional(update.manifest->epoch) : std::nullopt);
    lock.unlock();
  }
  ASSIGN_OR_RETURN(const bool is_copied, updater_.CopySnapshot(update, size));
  lock.lock();
  entry.tail.ApplySnapshot(record);
  if (!is_copied) RequestTask(entry, Size::kLarge);
  lock.unlock();
  if (!record.IsActive() && !record.erased_storage_ids.empty()) {
    RETURN_IF_ERROR(FinishBackupErasure(*node_.options.backup.store, update.stored,
                                        MakeBackupContext(StorePriority::kBackground)));
  }
  return {};
}

void BackupService::FinishTask(Entry& entry, Size size, const Status& status) {
  Task& task = entry.tasks[std::to_underlying(size)];
  task.is_scheduled = false;
  if (status) {
    task.failure_count = 0;
    task.request_time = task.next_request_time;
    return ScheduleTask(entry, size);
  }
  ReportFailure("database=" + entry.subject.name, status.error());
  const int max_delay =
      status.HasError(ErrorCode::kCorrupt) ? kMaxRetryDelayAfterDamage : kMaxRetryDelay;
  task.retry_time =
      GetTime() + node_.options.backup.interval * std::min(task.failure_count++, max_delay);
}

void BackupService::CapturePrimaries() {
  if (!IsEnabled()) return;
  TimeSlicer slicer;
  for (const std::shared_ptr<Primary>& primary : primaries_.ListPrimaries()) {
    slicer.YieldIfDue();
    // B2: before its claim is confirmed, a primary may show commits that it must not serve (T5).
    if (!primary->HoldsClaim()) continue;
    const Lsn base_lsn = primary->GetPages().GetBase()->commit.lsn;
    if (primary->GetPipeline().GetConfirmedLsn() <= base_lsn) continue;
    std::unique_lock lock(mutex_);
    const bool needs_flush = CaptureCommits(*primary).tail.NeedsFlush(base_lsn);
    lock.unlock();
    if (needs_flush) primary->TryStartFlush();
  }
}

void BackupService::ReviewEntries() {
  static auto& max_lag_seconds = RegisterGauge(
      "wakedb_backup_lag_seconds", "Age of the oldest change that this node has yet to back up.");
  static auto& pending_count = RegisterGauge(
      "wakedb_backup_pending_databases", "Databases with a change that this node has to back up.");
  const WallTime now = node_.clock.GetCurrentTime();
  Duration max_lag{};
  size_t count = 0;
  const std::lock_guard lock(mutex_);
  for (auto position = entries_.begin(); position != entries_.end();) {
    Entry& entry = position->second;
    const BackupProgress progress = entry.tail.GetProgress(now);
    max_lag = std::max(max_lag, progress.lag);
    bool is_pending = !entry.tail.IsEmpty();
    for (const Size size : {Size::kSmall, Size::kLarge}) {
      const std::optional<TimePoint> time = entry.tasks[std::to_underlying(size)].request_time;
      is_pending |= time.has_value();
      // A copy delays no commit that the backup log has.
      if (time && !entry.tail.HasCapturedAll()) max_lag = std::max(max_lag, GetTime() - *time);
      ScheduleTask(entry, size);
    }
    count += is_pending;
    if (!entry.tail.HasGap() || entry.tasks[0].request_time || entry.tasks[1].request_time) {
      entry.idle_review_count = 0;
    } else if (++entry.idle_review_count == kMaxIdleReviewCount) {
      // Another node may have copied the snapshot that these commits wait for.
      RequestTask(entry, Size::kSmall);
    }
    const bool is_written =
        entry.capture_time > GetTime() - kMaxIdleReviewCount * node_.options.backup.interval;
    position = is_pending || is_written ? std::next(position) : entries_.erase(position);
  }
  max_lag_seconds.Set(ToSeconds(max_lag));
  pending_count.Set(static_cast<double>(count));
}

bool BackupService::WriteSegment() {
  static auto& segment_count =
      RegisterCounter("wakedb_backup_segments_total", "Segments stored in the backup log.");
  const size_t max_bytes = std::min(kMaxSegmentBytes, GetTransferBufferBytes());
  std::vector<std::vector<RecordRef>> runs;
  std::vector<DatabaseId> database_ids;
  size_t free_bytes = max_bytes;
  {
    const std::lock_guard lock(mutex_);
    auto position = entries_.upper_bound(last_written_id_);
    for (size_t index = 0; index < entries_.size() && free_bytes > 0; ++index, ++position) {
      if (position == entries_.end()) position = entries_.begin();
      const size_t run_count = runs.size();
      position->second.tail.TakeRuns(runs, free_bytes);
      if (runs.size() > run_count) database_ids.push_back(last_written_id_ = position->first);
    }
  }
  if (runs.empty()) return false;
  // The encoding takes the place of the records, whose reservations last until it is stored.
  SharedBytes bytes;
  RunCpuTask(max_bytes - free_bytes, [&] {
    const EncodedRuns encoded = EncodeRuns(runs);
    runs.clear();
    bytes = ShareBytes(AssembleSegment({.stream_id = log_id_, .slot = next_slot_}, {&encoded}));
  });
  const std::string key = MakeBackupSegmentKey(log_id_, next_slot_++);
  for (Backoff backoff(node_.options.backup.interval, 100ms);; backoff.WaitBeforeRetry()) {
    // The condition keeps a delayed attempt from undoing an erasure.
    const auto etag = node_.options.backup.store->PutObject(
        key, bytes, PutCondition::RequireAbsent(),
        MakeUploadContext({kNoDeadline, StorePriority::kFlush}));
    if (etag || etag.HasError(ErrorCode::kPreconditionFailed)) break;
    ReportFailure("segment=" + key, etag.error());
  }
  segment_count.Increment();
  const std::lock_guard lock(mutex_);
  for (const DatabaseId database_id : database_ids) {
    if (const auto entry = entries_.find(database_id); entry != entries_.end())
      entry->second.tail.ConfirmRuns();
  }
  return free_bytes == 0;
}

}  // namespace wakedb
