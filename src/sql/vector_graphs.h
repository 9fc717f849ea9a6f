#pragma once

// libSQL stores a graph for each vector index in shadow tables. No write here maintains it, and
// libSQL would search the stale graph of an export, so the first write drops it.

#include "sql/connection_state.h"

namespace wakedb {

// The schema must be loaded.
bool HasVectorGraph(SqlConnectionState& connection);

// Drops every graph in the open write transaction.
SqlStatus DropVectorGraphs(SqlConnectionState& connection);

}  // namespace wakedb
