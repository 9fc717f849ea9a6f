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
  // Every write acknowledged more than this long before the read arrived. Absent: no time bound.
  std::optional<Duration> max_staleness = Duration::zero();
  std::optional<CommitToken> min_token;

  WAKEDB_FIELDS(max_staleness, min_token)
};

}  // namespace wakedb
