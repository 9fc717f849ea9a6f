#pragma once

#include "database/api/freshness.h"
#include "sql/tokenizer.h"

namespace wakedb {

// Parses a staleness bound in decimal milliseconds.
Result<Duration> ParseStaleness(std::string_view text);

// The freshness fields that a request's headers or one statement's comments state.
struct FreshnessHints {
  // These parse `text`, and fail if the field is set already. `name` is for the error message.
  Status SetMaxStaleness(std::string_view name, std::string_view text);
  Status SetMinToken(std::string_view name, std::string_view text);

  std::optional<Duration> max_staleness;
  std::optional<CommitToken> min_token;
  // Freshness::send_time. No comment states it.
  WallTime send_time;
};

// The combination of a statement's comments and the request's headers.
struct StatementHints : FreshnessHints {
  void AddBound(std::optional<Duration> bound) {
    if (!bound) return;
    max_staleness = std::min(*bound, max_staleness.value_or(Duration::max()));
    if (*bound > Duration::zero()) min_nonzero_bound = std::min(*bound, min_nonzero_bound);
  }

  Duration min_nonzero_bound = Duration::max();
};

// Adds the hints before the first token of the statement to `hints`, and returns that token.
Result<Token> ReadLeadingHints(std::string_view sql, StatementHints& hints);

// Raises `highest` to `token`. Fails if they belong to different databases.
Status MergeToken(std::optional<CommitToken>& highest, const std::optional<CommitToken>& token);

}  // namespace wakedb
