#pragma once

// What a client chooses in the path of its base URL. It is the only part of a request that every
// framework lets an application set. See journal/base-url-options.md.

#include "server/authenticator.h"

namespace wakedb {

struct UrlOptions {
  // Returns the bound of the statements of `program` that state no freshness. Zero is linearizable.
  Duration GetDefaultStaleness(const DatabaseAccess& access, const Session& session,
                               const Program& program) const;
  // Returns the path segments, each with a trailing slash.
  std::string FormatSegments() const;

  std::optional<Duration> max_staleness;
  // A constraint's error has the code of its kind, such as SQLITE_CONSTRAINT_UNIQUE.
  bool has_extended_error_codes = false;

  WAKEDB_FIELDS(max_staleness, has_extended_error_codes)
};

// Removes the options' segments from the start of `path`, which has no leading slash.
Result<UrlOptions> ConsumeUrlOptions(std::string_view& path);

// Removes the first segment of `path` and the slashes after it, and returns that segment. Some
// drivers append "/v3/pipeline" to a base URL that already ends with a slash.
std::string_view ConsumePathSegment(std::string_view& path);

}  // namespace wakedb
