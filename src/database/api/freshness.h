#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/identifiers.h"
#include "base/time.h"

namespace wakedb {

// Names one committed state of one database (F5).
struct CommitToken {
  DatabaseId database_id;
  Lsn lsn = 0;

  // Fails with kInvalidArgument unless `text` is the output of ToString().
  static Result<CommitToken> ParseText(std::string_view text);
  // The tokens of one database sort bytewise in commit order.
  std::string ToString() const;

  bool operator==(const CommitToken&) const = default;
  WAKEDB_FIELDS(database_id, lsn)
};

std::unexpected<Error> MakeForeignTokenError(const CommitToken& token,
                                             std::string_view database_name);

inline bool IsForeignTokenError(const Error& error, const CommitToken& token,
                                std::string_view database_name) {
  return error.message == MakeForeignTokenError(token, database_name).error().message;
}

// What a read must include. The default is linearizable.
struct Freshness {
  // The header's bound on the snapshot of an open transaction, or zero if it has none. The primary
  // adds each statement's own comments.
  Duration GetMaxSnapshotAge() const {
    return max_snapshot_age.value_or(max_staleness.value_or(Duration::zero()));
  }
  // Applies a bound that is not the client's, so GetMaxSnapshotAge() does not change.
  void LowerMaxStaleness(Duration bound) {
    if (max_staleness && *max_staleness <= bound) return;
    max_snapshot_age = GetMaxSnapshotAge();
    max_staleness = bound;
  }

  // Every write acknowledged more than this long before the read arrived. Absent: no time bound.
  std::optional<Duration> max_staleness = Duration::zero();
  std::optional<CommitToken> min_token;
  // Overrides `max_staleness` for GetMaxSnapshotAge().
  std::optional<Duration> max_snapshot_age;
  // F7: the latest time at which a client or node sent the request, by its own clock. Zero if none
  // is known.
  WallTime send_time;

  WAKEDB_FIELDS(max_staleness, min_token)
  WAKEDB_FIELDS_V3(max_snapshot_age)
  WAKEDB_FIELDS_V4(send_time)
};

}  // namespace wakedb
