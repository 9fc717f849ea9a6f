#pragma once

// Indexes whose keys another build of SQLite may have computed (sandbox/guest/stale_indexes.c).

#include "sql/connection_state.h"

namespace wakedb {

// Rebuilds them atomically, and records that in the file header. Returns whether there were any.
// The file must be pinned and writable.
SqlResult<bool> RebuildStaleIndexes(SqlConnectionState& connection);

}  // namespace wakedb
