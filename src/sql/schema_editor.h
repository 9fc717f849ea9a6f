#pragma once

#include <absl/functional/function_ref.h>

#include "sql/connection_state.h"

namespace wakedb {

// Calls `edit_rows`, which may change the sqlite_master of `schema`, and makes every connection
// reload that schema. The caller must exempt it from the authorizer, and roll back after an error.
SqlStatus EditSchemaTable(Instance& instance, std::string_view schema,
                          absl::FunctionRef<SqlStatus()> edit_rows);

}  // namespace wakedb
