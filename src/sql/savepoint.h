#pragma once

#include <absl/functional/function_ref.h>

#include "sql/connection_state.h"

namespace wakedb {

// Makes the statements of `apply_changes` atomic. Outside a transaction, SQLite commits them.
SqlStatus RunInSavepoint(SqlConnectionState& connection,
                         absl::FunctionRef<SqlStatus()> apply_changes);

}  // namespace wakedb
