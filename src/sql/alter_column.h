#pragma once

#include "sql/alter_column_syntax.h"
#include "sql/connection_state.h"

namespace wakedb {

// Replaces a column's definition, converts the stored values to it and checks them against it, all
// atomically (journal/schema-migrations.md). The connection's file must be pinned and writable.
SqlStatus AlterColumn(SqlConnectionState& connection, const AlterColumnStatement& statement);

}  // namespace wakedb
