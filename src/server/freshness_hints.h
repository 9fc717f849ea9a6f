#pragma once

#include "database/api/statement_hints.h"
#include "http/message.h"
#include "sql/program.h"

namespace wakedb {

// F7. A node that forwards a request adds another one, and the latest time counts.
inline constexpr std::string_view kSendTimeHeader = "Wakedb-Request-Time-Ms";

Result<FreshnessHints> ParseFreshnessHeaders(std::span<const HttpHeaderView> headers);

// Returns the strictest requirement over the statements of `program`. A field in a statement's
// leading /*+ ... */ comment tightens the same field of `defaults`. Transaction control statements
// without such a comment require nothing, because drivers add them to the application's statements.
// With `ignores_probes`, a step that only tests for autocommit mode requires nothing. A statement
// without any field requires `default_staleness`.
Result<Freshness> ComputeFreshness(const Program& program, const FreshnessHints& defaults,
                                   bool ignores_probes = false, Duration default_staleness = {});

}  // namespace wakedb
