#pragma once

#include <deque>

#include "database/backup/backup_record.h"
#include "storage/page_store.h"

namespace wakedb {

struct PendingSegment {
  SlotNumber slot = 0;
  size_t free_bytes = 0;
  std::vector<std::vector<RecordRef>> runs;
  // For its receipt.
  std::vector<RecordRange> stored_runs;
};

// The confirmed commits of one database that its owner has not seen in the backup yet. It keeps
// their records beyond a flush, so the backup log has no gap while layers are copied. No call
// suspends. Not thread-safe.
class BackupTail {
 public:
  // Adds the commits that `pages` has confirmed since the last call. Those without a record, or
  // without memory in `pool`, reach the backup only with a snapshot.
  void CaptureCommits(PageStore& pages, MemoryPool& pool);

  // B3: whether records wait for an entry of their epoch in the backup's record, or for a
  // reservation that includes `slot`.
  bool NeedsReservation(SlotNumber slot) const;
  Lsn GetCapturedLsn() const { return captured_lsn_.value_or(0); }
  // Reports that a reservation up to `end_slot` was applied to the record.
  void ConfirmReservation(SlotNumber end_slot) { end_slot_ = end_slot; }
  // Reports the record as it is after a manifest of `live_epoch` was applied to it. The database
  // has no `live_epoch` if it is deleted.
  void ApplyRecord(const BackupRecord& record, StreamId log_id, std::optional<Epoch> live_epoch);
  // Reports a later state of that record.
  void ApplySnapshot(const BackupRecord& record);

  // Moves runs of records to `segment` while that has free bytes.
  void TakeRuns(PendingSegment& segment);
  // Reports that all runs that were taken are stored.
  void ConfirmRuns();

  bool IsEmpty() const { return spans_.empty(); }
  // Whether the backup cannot advance without another snapshot.
  bool HasGap() const;
  // Whether the backup log is expected to carry all its commits, so that no lag depends on a copy.
  bool IsCarriedByLog() const;
  // Whether that snapshot must follow the one at `base_lsn`.
  bool NeedsFlush(Lsn base_lsn) const { return HasGap() && backup_lsn_ >= base_lsn; }
  // Whether it holds every commit that the backup lacks.
  bool HasCapturedAll() const {
    return captured_lsn_ && backup_lsn_ &&
           (spans_.empty() ? *captured_lsn_ : spans_.front().first_lsn - 1) <= *backup_lsn_;
  }
  BackupProgress GetProgress(WallTime now) const;

 private:
  enum class SpanState : uint8_t { kQueued, kSending, kStored, kMissing };

  // Consecutive commits. Those with records have one epoch.
  struct Span {
    SpanState state = SpanState::kMissing;
    Lsn first_lsn = 0;
    Lsn last_lsn = 0;
    WallTime first_commit_time;
    std::vector<RecordRef> records;
    PoolReservation reservation;
  };

  // Merges it with the last span if neither has records.
  static void AppendSpan(std::deque<Span>& spans, Span span);
  void DropFinishedSpans();

  std::deque<Span> spans_;
  std::optional<Lsn> captured_lsn_;
  // The backup has every commit up to it.
  std::optional<Lsn> backup_lsn_;
  StorageId storage_id_;
  // The records up to this epoch are sent if `has_log_entry_`, and otherwise dropped.
  Epoch decided_epoch_ = 0;
  bool has_log_entry_ = false;
  // No record is sent in this slot or a later one.
  SlotNumber end_slot_ = 0;
  // The last consecutive records that were sent.
  std::optional<RecordRange> sent_run_;
  // No further snapshot will be copied.
  bool is_abandoned_ = false;
};

}  // namespace wakedb
