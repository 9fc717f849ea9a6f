#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <vector>

#include "base/identifiers.h"

namespace wakedb {

struct RowidRange {
  bool Contains(int64_t rowid) const { return first <= rowid && rowid <= last; }
  void Include(RowidRange other) {
    *this = {std::min(first, other.first), std::max(last, other.last)};
  }

  // The default is empty.
  int64_t first = INT64_MAX;
  int64_t last = INT64_MIN;
};

// The reserved rowids of one table. Only an explicit rowid can take one from its holder, so this
// also remembers which of those the recent commits have inserted.
class RowidReservations {
 public:
  struct Reservation {
    RowidRange range;
    uint64_t id = 0;
    // In this state, the table's sequence was below the range.
    Lsn base_lsn = 0;
  };

  // Returns null if `rowid` is not reserved.
  const Reservation* FindReservation(int64_t rowid) const;
  bool HasReservationFrom(int64_t rowid) const;
  // The range must not be reserved yet. Returns false if the table has too many reservations.
  bool TryAddReservation(const Reservation& added);
  // Ends those of `id`, all of which are within `range`.
  void RemoveReservations(uint64_t id, RowidRange range);

  // `commit_lsn` must not fall from call to call.
  void RecordExplicitRowids(RowidRange range, Lsn commit_lsn);
  // For a table whose sequence is below `rowid`, which has fallen if it had such explicit rowids.
  void ForgetExplicitRowidsFrom(int64_t rowid);
  // Whether `reservation_id` holds `rowid`, and no commit can have inserted it since.
  bool IsUnused(int64_t rowid, uint64_t reservation_id) const;

 private:
  struct ExplicitRowids {
    RowidRange range;
    Lsn commit_lsn = 0;
  };

  // By the last rowid.
  absl::btree_map<int64_t, Reservation> reservations_;
  // Ascending by LSN. The first entry can cover many commits.
  std::vector<ExplicitRowids> explicit_rowids_;
};

}  // namespace wakedb
