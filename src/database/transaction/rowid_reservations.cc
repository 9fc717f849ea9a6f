#include "database/transaction/rowid_reservations.h"

#include <ranges>
#include <span>

namespace wakedb {
namespace {

constexpr size_t kMaxReservationCount = 65536;
constexpr size_t kMaxExplicitRangeCount = 256;

}  // namespace

const RowidReservations::Reservation* RowidReservations::FindReservation(int64_t rowid) const {
  const auto entry = reservations_.lower_bound(rowid);
  return entry != reservations_.end() && entry->second.range.Contains(rowid) ? &entry->second
                                                                             : nullptr;
}

bool RowidReservations::HasReservationFrom(int64_t rowid) const {
  return !reservations_.empty() && reservations_.rbegin()->first >= rowid;
}

bool RowidReservations::TryAddReservation(const Reservation& added) {
  Reservation merged = added;
  if (const auto previous = reservations_.find(added.range.first - 1);
      previous != reservations_.end() && previous->second.id == added.id) {
    merged.range.Include(previous->second.range);
    reservations_.erase(previous);
  }
  if (reservations_.size() == kMaxReservationCount) return false;
  reservations_.emplace(merged.range.last, merged);
  return true;
}

void RowidReservations::RemoveReservations(uint64_t id, RowidRange range) {
  for (auto entry = reservations_.lower_bound(range.first);
       entry != reservations_.end() && entry->first <= range.last;)
    entry = entry->second.id == id ? reservations_.erase(entry) : std::next(entry);
}

void RowidReservations::RecordExplicitRowids(RowidRange range, Lsn commit_lsn) {
  if (explicit_rowids_.size() == kMaxExplicitRangeCount) {
    // One entry replaces the older half. Its gaps then count as inserted.
    const auto merged = explicit_rowids_.begin() + kMaxExplicitRangeCount / 2;
    for (const ExplicitRowids& older : std::span(explicit_rowids_.begin(), merged))
      merged->range.Include(older.range);
    explicit_rowids_.erase(explicit_rowids_.begin(), merged);
  }
  explicit_rowids_.push_back({range, commit_lsn});
}

void RowidReservations::ForgetExplicitRowidsFrom(int64_t rowid) {
  // The other entries keep their LSNs, so no later reservation depends on them.
  if (explicit_rowids_.empty()) return;
  RowidRange& oldest = explicit_rowids_.front().range;
  oldest.last = std::min(oldest.last, rowid - 1);
}

bool RowidReservations::IsUnused(int64_t rowid, uint64_t reservation_id) const {
  const Reservation* const reservation = FindReservation(rowid);
  if (reservation == nullptr || reservation->id != reservation_id) return false;
  for (const auto& [range, commit_lsn] : std::views::reverse(explicit_rowids_)) {
    if (commit_lsn <= reservation->base_lsn) break;
    if (range.Contains(rowid)) return false;
  }
  return true;
}

}  // namespace wakedb
