#pragma once

#include "base/result.h"
#include "storage/recent_requests.h"

namespace wakedb {

// Identifies a request that a proxy may send more than once, and that must commit only once (A9).
struct RepeatableRequest {
  RequestKey key;
  // A commit that precedes every copy of the request, or 0.
  Lsn prior_lsn = 0;

  bool operator==(const RepeatableRequest&) const = default;
  WAKEDB_FIELDS(key, prior_lsn)
};

inline constexpr std::string_view kRepeatedRequestMessage = "the request was not run";

// It is kOutcomeUnknown, because the client gets it in place of the other copy's response.
inline std::unexpected<Error> MakeRepeatedRequestError() {
  return MakeError(ErrorCode::kOutcomeUnknown,
                   "{}, because an equal request with the same baton has already written",
                   kRepeatedRequestMessage);
}

inline bool IsRepeatedRequestError(const Error& error) {
  return error.code == ErrorCode::kOutcomeUnknown &&
         error.message.contains(kRepeatedRequestMessage);
}

}  // namespace wakedb
