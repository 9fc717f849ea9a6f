#pragma once

#include "sql/connection.h"
#include "sql/sqlite_api.h"

namespace wakedb {

// Configures a new handle for untrusted SQL: limits, defensive settings, the allowed virtual table
// modules, and replacements for the functions that reach process-wide state.
SqlStatus ConfigureSandbox(sqlite3* handle, uint32_t page_size, uint64_t max_size_bytes,
                           const SqlOptions& options);

}  // namespace wakedb
