#include "database/backup/backup_service.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "database/backup/backup_collection.h"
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
// A restore reads the directories of a reservation's segments, in two rounds. A written database
// gets the next reservation while this one still has `kRenewalSlotCount`, so no commit waits for
// it.
constexpr uint64_t kReservedSlotCount = 2 * kSegmentReadConcurrency * kSlotsPerSegment;
constexpr uint64_t kRenewalSlotCount = kReservedSlotCount / 8;

void ReportFailure(std::string_view subject, const Error& error) {
  static auto& failure_count = RegisterCounter("wakedb_backup_failures_total",
                                               "Failed steps of backups, which are repeated.");
  failure_count.Increment();
  spdlog::warn("backup_deferred {} error={:?}", subject, error.message);
}

// Whether the backup needs neither a copy nor an erasure.
bool IsBackupCurrent(const BackupUpdate& update) {
  const BackupRecord& record = update.stored.record;
  if (!record.IsActive()) return record.erased_storage_ids.empty();
  return !update.manifest || (record.has_snapshot && record.manifest.snapshot.lineage.version >=
                                                         update.manifest->snapshot.lineage.version);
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
      if (WriteSegment()) continue;
      // The reservations that this requests are stored before the next segment.
      SleepUntil(start_time + interval / 2);
      CapturePrimaries();
      // Otherwise the commits that have missed a segment would wait for a second interval.
      if (has_late_reservation_) WriteSegment();
      SleepUntil(start_time + interval);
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
  entry.has_changed_settings = true;
  RequestTask(entry, kSmallCopy);
  return true;
}

bool BackupService::HasIdleCapacity() {
  const std::lock_guard lock(mutex_);
  const TaskQueue& queue = queues_[kSmallCopy];
  // The rest is left to the databases that are being written.
  return queue.running_count < queue.max_running_count / 4;
}

void BackupService::DrainBackups(TimePoint deadline) {
  const auto is_drained = [&] {
    const std::lock_guard lock(mutex_);
    return std::ranges::all_of(entries_, [](const auto& item) {
      const Entry& entry = item.second;
      return !entry.HasRequest(kSmallCopy) && (entry.tail.IsEmpty() || entry.HasLargeRequest());
    });
  };
  for (Backoff backoff(50ms); !is_drained() && backoff.WaitBeforeRetry(deadline);) {
  }
}

void BackupService::HandleNewSnapshot(const DatabaseCopy& primary) {
  if (!IsEnabled()) return;
  const std::lock_guard lock(mutex_);
  RequestTask(CaptureCommits(primary), kSmallCopy);
}

std::optional<BackupProgress> BackupService::GetProgress(const DatabaseCopy& primary) {
  if (!IsEnabled()) return std::nullopt;
  const std::lock_guard lock(mutex_);
  BackupProgress progress = CaptureCommits(primary).tail.GetProgress(node_.clock.GetCurrentTime());
  if (node_.GetFormatLevel() < FormatLevel::kV5) return BackupProgress{progress.lsn, progress.lag};
  return progress;
}

BackupService::Entry& BackupService::CaptureCommits(const DatabaseCopy& primary) {
  const auto [position, is_new] = entries_.try_emplace(primary.GetId());
  Entry& entry = position->second;
  if (is_new) entry.subject = {primary.GetName(), primary.GetId()};
  entry.capture_time = GetTime();
  entry.tail.CaptureCommits(primary.GetPages(), record_memory_);
  if (!entry.HasRequest(kReservation) && NeedsReservation(entry)) RequestTask(entry, kReservation);
  return entry;
}

bool BackupService::NeedsReservation(const Entry& entry) const {
  return entry.tail.NeedsReservation(next_slot_ + kRenewalSlotCount);
}

void BackupService::RequestTask(Entry& entry, TaskKind kind) {
  Task& task = entry.tasks[kind];
  if (!task.request_time) task.request_time = GetTime();
  if (!task.next_request_time) task.next_request_time = GetTime();
  ScheduleTask(entry, kind);
}

void BackupService::ScheduleTask(Entry& entry, TaskKind kind) {
  Task& task = entry.tasks[kind];
  if (!task.request_time || GetTime() < task.retry_time) return;
  if (task.is_scheduled && !(task.position && task.position->first)) return;
  // A copy that only shortens a backup log yields to those that a restore depends on.
  const bool is_deferrable =
      kind == kSmallCopy && !entry.has_changed_settings && entry.tail.IsCarriedByLog();
  if (task.is_scheduled && is_deferrable) return;
  TaskQueue& queue = queues_[kind];
  if (task.position) queue.entries.erase(*task.position);
  task.position = {is_deferrable, ++request_count_};
  queue.entries[*task.position] = &entry;
  if (std::exchange(task.is_scheduled, true) || queue.running_count == queue.max_running_count)
    return;
  ++queue.running_count;
  SpawnFiberOnAnyWorker([this, kind] { RunQueue(kind); },
                        {kind == kReservation ? WorkClass::kNode : WorkClass::kBackground});
}

void BackupService::RunQueue(TaskKind kind) {
  std::unique_lock lock(mutex_);
  TaskQueue& queue = queues_[kind];
  while (!queue.entries.empty()) {
    Entry& entry = *queue.entries.extract(queue.entries.begin()).mapped();
    entry.tasks[kind].position.reset();
    entry.tasks[kind].next_request_time.reset();
    if (kind == kSmallCopy) entry.has_changed_settings = false;
    lock.unlock();
    const Status status = RunTask(entry, kind);
    lock.lock();
    FinishTask(entry, kind, status);
  }
  --queue.running_count;
}

Result<BackupUpdate> BackupService::UpdateRecord(Entry& entry) {
  const std::lock_guard record_lock(entry.record_mutex);
  std::unique_lock lock(mutex_);
  const BackupSubject subject = entry.subject;
  std::optional<SlotReservation> reservation;
  if (NeedsReservation(entry)) {
    reservation = {log_id_, next_slot_, next_slot_ + kReservedSlotCount,
                   entry.tail.GetCapturedLsn()};
  }
  lock.unlock();
  ASSIGN_OR_RETURN(BackupUpdate update, updater_.UpdateSettings(subject, reservation));
  const BackupRecord& record = update.stored.record;
  const bool is_live = update.manifest && !update.manifest->is_tombstone;
  lock.lock();
  if (reservation && is_live && record.IsActive())
    entry.tail.ConfirmReservation(reservation->end_slot);
  entry.tail.ApplyRecord(record, log_id_,
                         is_live ? std::optional(update.manifest->epoch) : std::nullopt);
  return update;
}

Status BackupService::RunTask(Entry& entry, TaskKind kind) {
  std::unique_lock lock(mutex_);
  // A copy may have made the reservation.
  if (kind == kReservation && !NeedsReservation(entry)) return {};
  lock.unlock();
  ASSIGN_OR_RETURN(BackupUpdate update, UpdateRecord(entry));
  const BackupRecord& record = update.stored.record;
  if (kind == kReservation) {
    lock.lock();
    // No flush may follow for a long time, and a former owner may have left work.
    if (!IsBackupCurrent(update) && !entry.HasRequest(kSmallCopy)) RequestTask(entry, kSmallCopy);
    return {};
  }
  const TaskKind large_kind = record.has_snapshot ? kLargeCopy : kFirstCopy;
  ASSIGN_OR_RETURN(const bool is_copied,
                   updater_.CopySnapshot(update, kind == large_kind ? BackupUpdater::Size::kLarge
                                                                    : BackupUpdater::Size::kSmall));
  lock.lock();
  entry.tail.ApplySnapshot(record);
  if (!is_copied) RequestTask(entry, large_kind);
  lock.unlock();
  if (!record.IsActive() && !record.erased_storage_ids.empty()) {
    RETURN_IF_ERROR(FinishBackupErasure(*node_.options.backup.store, update.stored,
                                        MakeBackupContext(StorePriority::kBackground)));
  }
  return {};
}

void BackupService::FinishTask(Entry& entry, TaskKind kind, const Status& status) {
  Task& task = entry.tasks[kind];
  task.is_scheduled = false;
  if (status) {
    if (kind == kReservation && std::exchange(entry.has_missed_segment, false) &&
        GetTime() - *task.request_time > node_.options.backup.interval / 2)
      has_late_reservation_ = true;
    task.failure_count = 0;
    task.request_time = task.next_request_time;
    return ScheduleTask(entry, kind);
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
    // Its primary may have slept since the last capture.
    if (!entry.HasRequest(kReservation) && NeedsReservation(entry))
      RequestTask(entry, kReservation);
    for (const TaskKind kind : {kReservation, kSmallCopy, kLargeCopy, kFirstCopy}) {
      const std::optional<TimePoint> time = entry.tasks[kind].request_time;
      is_pending |= time.has_value();
      // A copy delays no commit that the backup log has.
      if (time && !entry.tail.HasCapturedAll()) max_lag = std::max(max_lag, GetTime() - *time);
      ScheduleTask(entry, kind);
    }
    count += is_pending;
    if (!entry.tail.HasGap() || entry.HasRequest(kSmallCopy) || entry.HasLargeRequest()) {
      entry.idle_review_count = 0;
    } else if (++entry.idle_review_count == kMaxIdleReviewCount) {
      // Another node may have copied the snapshot that these commits wait for.
      RequestTask(entry, kSmallCopy);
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
  PendingSegment segment{.free_bytes = max_bytes};
  {
    const std::lock_guard lock(mutex_);
    has_late_reservation_ = false;
    segment.slot = next_slot_;
    auto position = entries_.upper_bound(last_written_id_);
    for (size_t index = 0; index < entries_.size() && segment.free_bytes > 0; ++index, ++position) {
      if (position == entries_.end()) position = entries_.begin();
      Entry& entry = position->second;
      entry.tail.TakeRuns(segment);
      entry.has_missed_segment = entry.tail.NeedsReservation(segment.slot);
    }
    if (segment.runs.empty()) return false;
    next_slot_ += kSlotsPerSegment;
  }
  last_written_id_ = segment.stored_runs.back().database_id;
  // The encoding takes the place of the records, whose reservations last until it is stored.
  SharedBytes bytes;
  RunCpuTask(max_bytes - segment.free_bytes, [&] {
    const EncodedRuns encoded = EncodeRuns(std::exchange(segment.runs, {}));
    bytes = ShareBytes(AssembleSegment({.stream_id = log_id_, .slot = segment.slot}, {&encoded}));
  });
  StoreLogObject(segment.slot, bytes);
  segment_count.Increment();
  // B2: no status has these commits before a restore can detect their loss.
  StoreLogObject(segment.slot + 1,
                 ShareBytes(EncodeReceipt(log_id_, segment.slot, segment.stored_runs)));
  const std::lock_guard lock(mutex_);
  for (const RecordRange& run : segment.stored_runs) {
    if (const auto entry = entries_.find(run.database_id); entry != entries_.end())
      entry->second.tail.ConfirmRuns();
  }
  return segment.free_bytes == 0;
}

void BackupService::StoreLogObject(SlotNumber slot, const SharedBytes& bytes) {
  const std::string key = MakeBackupSegmentKey(log_id_, slot);
  for (Backoff backoff(node_.options.backup.interval, 100ms);; backoff.WaitBeforeRetry()) {
    // The condition keeps a delayed attempt from undoing an erasure.
    // Hedges and the priority keep one stalled request from delaying every database.
    const auto etag = node_.options.backup.store->PutObject(
        key, bytes, PutCondition::RequireAbsent(),
        MakeUploadContext({kNoDeadline, StorePriority::kQuery}));
    if (etag || etag.HasError(ErrorCode::kPreconditionFailed)) return;
    ReportFailure("segment=" + key, etag.error());
  }
}

}  // namespace wakedb
