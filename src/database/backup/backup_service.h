#pragma once

#include <absl/base/thread_annotations.h>

#include <map>

#include "database/backup/backup_log.h"
#include "database/backup/backup_tail.h"
#include "database/backup/backup_updater.h"
#include "database/backup/restored_layers.h"
#include "database/common/backup_observer.h"
#include "database/primary/primary_manager.h"

namespace wakedb {

// Keeps the backups of the databases that change on this node up to date. Nothing waits for it, and
// the scan of the manifests repeats what a crash interrupts. It lives as long as the process.
// Thread-safe.
class BackupService final : public BackupObserver {
 public:
  // `home_stores` have no fallback to `backup_store`.
  BackupService(const NodeContext& node, const RegionalStores& home_stores, Catalog& catalog,
                PrimaryManager& primaries)
      : node_(node),
        primaries_(primaries),
        updater_(node, catalog),
        restore_copier_(node, home_stores) {}

  // Needs a `backup_store`.
  void StartFibers();
  // Whether the node has a `backup_store`, and no node below format level 4 may be running.
  bool IsEnabled() const;

  // For a database that was created, changed or deleted. Returns false if it drops the request.
  // Never suspends.
  bool RequestUpdate(const std::string& name, const Manifest& manifest);
  // Whether a request would start at once.
  bool HasIdleCapacity();
  // Waits until the backups have the node's commits. It does not wait for large copies.
  void DrainBackups(TimePoint deadline);

  RestoreCopier& GetRestoreCopier() { return restore_copier_; }

  void HandleNewSnapshot(const DatabaseCopy& primary) override;
  std::optional<BackupProgress> GetProgress(const DatabaseCopy& primary) override;

 private:
  // Each kind has its own queue, so that it never waits for a later kind.
  enum TaskKind : uint8_t {
    // B3: commits wait for it, so it copies nothing.
    kReservation,
    // It also applies the settings, and passes a copy that is too large to one of the next two.
    kSmallCopy,
    kLargeCopy,
    // The same for a backup without a snapshot.
    kFirstCopy,
    kTaskKindCount,
  };

  // Whether the task can be deferred, and the number of its request.
  using QueuePosition = std::pair<bool, uint64_t>;

  struct Task {
    // Of the oldest request that no successful run has followed.
    std::optional<TimePoint> request_time;
    // Of the oldest request since the start of the current run.
    std::optional<TimePoint> next_request_time;
    // It is queued or running.
    bool is_scheduled = false;
    // Present while it is queued.
    std::optional<QueuePosition> position;
    int failure_count = 0;
    TimePoint retry_time = TimePoint::min();
  };

  // It is removed soon after the database has no log tail, no task and no commit to copy.
  struct Entry {
    BackupSubject subject;
    BackupTail tail;
    TimePoint capture_time = TimePoint::min();
    std::array<Task, kTaskKindCount> tasks;
    // RequestUpdate() has been called since the start of the last small copy.
    bool has_changed_settings = false;
    // The last segment lacks its commits, because they waited for a reservation.
    bool has_missed_segment = false;
    // Held from a read of the record until `tail` has it, so that none is applied after a later
    // one.
    FiberMutex record_mutex;
    // How often in sequence it had a gap, but no task.
    int idle_review_count = 0;

    bool HasRequest(TaskKind kind) const { return tasks[kind].request_time.has_value(); }
    bool HasLargeRequest() const { return HasRequest(kLargeCopy) || HasRequest(kFirstCopy); }
  };

  struct TaskQueue {
    size_t max_running_count = 0;
    size_t running_count = 0;
    std::map<QueuePosition, Entry*> entries;
  };

  Entry& CaptureCommits(const DatabaseCopy& primary) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RequestTask(Entry& entry, TaskKind kind) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void ScheduleTask(Entry& entry, TaskKind kind) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RunQueue(TaskKind kind);
  Status RunTask(Entry& entry, TaskKind kind);
  // Applies the manifest, and a reservation if one is needed, to the record and to `entry.tail`.
  Result<BackupUpdate> UpdateRecord(Entry& entry);
  bool NeedsReservation(const Entry& entry) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void FinishTask(Entry& entry, TaskKind kind, const Status& status)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  void CapturePrimaries();
  // Repeats failed tasks, removes finished entries, and sets the metrics.
  void ReviewEntries();
  // Returns whether the segment was full.
  bool WriteSegment();
  // Repeats the PUT until it succeeds.
  void StoreLogObject(SlotNumber slot, const SharedBytes& bytes);

  const NodeContext& node_;
  PrimaryManager& primaries_;
  BackupUpdater updater_;
  RestoreCopier restore_copier_;
  // It never exceeds its share, so an outage of `backup_store` takes no memory from commits.
  MemoryPool record_memory_{{.kind = MemoryPoolPolicy::Kind::kRecords,
                             .share_divisor = 32,
                             .excess_threshold = MemoryBudget::Threshold{0},
                             .displaces_cache = false}};
  // Set at the start.
  StreamId log_id_;
  // The next segment starts after it, so that a busy database delays no other.
  DatabaseId last_written_id_;
  // A reservation that missed the last segment has ended after over half of `backup_interval`.
  std::atomic<bool> has_late_reservation_ = false;

  std::mutex mutex_;
  std::map<DatabaseId, Entry> entries_ ABSL_GUARDED_BY(mutex_);
  SlotNumber next_slot_ ABSL_GUARDED_BY(mutex_) = kFirstBackupSlot;
  uint64_t request_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // A reservation takes two round trips to each bucket, so this allows about 3,000 a second.
  std::array<TaskQueue, kTaskKindCount> queues_ ABSL_GUARDED_BY(mutex_) = {
      {{1024}, {128}, {4}, {4}}};
};

}  // namespace wakedb
