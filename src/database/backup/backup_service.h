#pragma once

#include <absl/base/thread_annotations.h>

#include <map>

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
  using Size = BackupUpdater::Size;

  // One of a database's two tasks. The small one must not wait for large copies (B3).
  struct Task {
    // Of the oldest request that no successful run has followed.
    std::optional<TimePoint> request_time;
    // Of the oldest request since the start of the current run.
    std::optional<TimePoint> next_request_time;
    // It is queued or running.
    bool is_scheduled = false;
    int failure_count = 0;
    TimePoint retry_time = TimePoint::min();
  };

  // It is removed soon after the database has no log tail, no task and no commit to copy.
  struct Entry {
    BackupSubject subject;
    BackupTail tail;
    TimePoint capture_time = TimePoint::min();
    std::array<Task, 2> tasks;
    // How often in sequence it had a gap, but no task.
    int idle_review_count = 0;
  };

  struct TaskQueue {
    size_t max_running_count = 0;
    size_t running_count = 0;
    std::deque<Entry*> entries;
  };

  Entry& CaptureCommits(const DatabaseCopy& primary) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RequestTask(Entry& entry, Size size) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void ScheduleTask(Entry& entry, Size size) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RunQueue(Size size);
  Status RunTask(Entry& entry, Size size);
  void FinishTask(Entry& entry, Size size, const Status& status)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  void CapturePrimaries();
  // Repeats failed tasks, removes finished entries, and sets the metrics.
  void ReviewEntries();
  // Returns whether the segment was full.
  bool WriteSegment();

  const NodeContext& node_;
  PrimaryManager& primaries_;
  BackupUpdater updater_;
  RestoreCopier restore_copier_;
  // It never exceeds its share, so an outage of `backup_store` takes no memory from commits.
  MemoryPool record_memory_{{.kind = MemoryPoolPolicy::Kind::kRecords,
                             .share_divisor = 32,
                             .excess_threshold = MemoryBudget::Threshold{0},
                             .displaces_cache = false}};
  // These three are set at the start, and then changed only by WriteSegment().
  StreamId log_id_;
  SlotNumber next_slot_ = 0;
  // The next segment starts after it, so that a busy database delays no other.
  DatabaseId last_written_id_;

  std::mutex mutex_;
  std::map<DatabaseId, Entry> entries_ ABSL_GUARDED_BY(mutex_);
  std::array<TaskQueue, 2> queues_ ABSL_GUARDED_BY(mutex_) = {{{64}, {4}}};
};

}  // namespace wakedb
