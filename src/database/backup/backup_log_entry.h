#pragma once

// The part of a backup's record that locates its commits in the backup logs (B3).

#include "storage/manifest.h"

namespace wakedb {

inline constexpr SlotNumber kUnboundedSlot = UINT64_MAX;

// The slots from `first_slot` up to, but not including, `end_slot`.
struct BackupSlotRange {
  SlotNumber first_slot = 0;
  SlotNumber end_slot = kUnboundedSlot;
  // No commit of the database in these slots has a higher LSN. Absent while that is unknown.
  std::optional<Lsn> max_lsn;

  WAKEDB_FIELDS(first_slot, end_slot, max_lsn)
};

// A process that may store the database's log records in its backup log.
struct BackupLogEntry {
  StreamId log_id;
  // The latest epoch in which it may.
  Epoch epoch = 0;
  // An erasure searches these slots. An `end_slot` of 0 is an entry of format level 4, whose
  // records may be in any slot.
  SlotNumber first_slot = 0;
  SlotNumber end_slot = 0;
  // A restore searches these: the ranges that may have a commit after the record's snapshot.
  std::vector<BackupSlotRange> ranges;

  bool HasRanges() const { return end_slot != 0; }
  std::vector<BackupSlotRange> GetRestoreRanges() const {
    return HasRanges() ? ranges : std::vector<BackupSlotRange>(1);
  }
  BackupSlotRange GetErasureRange() const {
    return HasRanges() ? BackupSlotRange{first_slot, end_slot} : BackupSlotRange();
  }

  WAKEDB_FIELDS(log_id, epoch)
  WAKEDB_FIELDS_V5(first_slot, end_slot, ranges)
};

// The slots in which an owner will store a database's next records.
struct SlotReservation {
  StreamId log_id;
  SlotNumber first_slot = 0;
  SlotNumber end_slot = 0;
  // The earlier slots of this log have no later commit of the database.
  Lsn captured_lsn = 0;
};

// Adds or extends the entry of `reservation.log_id`. Idempotent.
void ReserveSlots(const SlotReservation& reservation, Epoch epoch, FormatLevel level,
                  std::vector<BackupLogEntry>& entries);

// Bounds the LSNs of the ranges whose epochs `manifest` shows as ended, and removes the ranges that
// the record's snapshot at `snapshot_lsn` covers.
void TrimSlotRanges(const Manifest& manifest, std::optional<Lsn> snapshot_lsn, FormatLevel level,
                    std::vector<BackupLogEntry>& entries);

}  // namespace wakedb
