#include "database/backup/backup_log_entry.h"

#include <algorithm>

namespace wakedb {
namespace {

// Returns whether `entry` has ranges afterwards. One that has them keeps them at any `level`,
// because another node may see the cluster's level rise first.
bool TryConvertToRanges(BackupLogEntry& entry, FormatLevel level) {
  if (!entry.HasRanges() && level >= FormatLevel::kV5) {
    entry.ranges = entry.GetRestoreRanges();
    entry.end_slot = kUnboundedSlot;
  }
  return entry.HasRanges();
}

}  // namespace

void ReserveSlots(const SlotReservation& reservation, Epoch epoch, FormatLevel level,
                  std::vector<BackupLogEntry>& entries) {
  auto entry = std::ranges::find(entries, reservation.log_id, &BackupLogEntry::log_id);
  if (entry == entries.end()) {
    entry = entries.insert(entry, {reservation.log_id});
    if (level >= FormatLevel::kV5) {
      entry->first_slot = reservation.first_slot;
      entry->end_slot = reservation.end_slot;
    }
  }
  entry->epoch = epoch;
  if (!TryConvertToRanges(*entry, level)) return;
  std::erase_if(entry->ranges, [&](const BackupSlotRange& range) {
    return range.first_slot >= reservation.first_slot;
  });
  for (BackupSlotRange& range : entry->ranges) {
    range.end_slot = std::min(range.end_slot, reservation.first_slot);
    if (!range.max_lsn) range.max_lsn = reservation.captured_lsn;
  }
  entry->ranges.push_back({reservation.first_slot, reservation.end_slot});
  entry->end_slot = reservation.end_slot;
}

void TrimSlotRanges(const Manifest& manifest, std::optional<Lsn> snapshot_lsn, FormatLevel level,
                    std::vector<BackupLogEntry>& entries) {
  for (BackupLogEntry& entry : entries) {
    // The tombstone of a damaged database may lack its last commits.
    const bool has_ended =
        !manifest.is_tombstone &&
        (entry.epoch < manifest.epoch || (entry.epoch == manifest.epoch && !manifest.owner));
    if (has_ended && TryConvertToRanges(entry, level)) {
      for (BackupSlotRange& range : entry.ranges) {
        if (!range.max_lsn) range.max_lsn = manifest.GetLastLsn();
      }
    }
    std::erase_if(entry.ranges, [&](const BackupSlotRange& range) {
      return range.max_lsn && range.max_lsn <= snapshot_lsn;
    });
  }
}

}  // namespace wakedb
