#pragma once

// Indexes whose keys another build of SQLite may have computed (sandbox/guest/stale_indexes.c).

#include "sql/connection_state.h"

namespace wakedb {

// Whether the statement at `offset` of `script` would read one of them after their rebuild.
bool WouldReadStaleIndex(SqlConnectionState& connection, GuestScript& script, size_t offset);

// Call it after the results of the functions whose names start with one of the upper-case
// `prefixes` have changed. If a temporary index may depend on one, it fails the connection, because
// a read cannot rebuild the index.
SqlStatus CheckTemporaryIndexes(SqlConnectionState& connection,
                                std::initializer_list<std::string_view> prefixes);

// Atomically rebuilds those that differ from their tables, and records that in the file header,
// with the kinds of failure that the rows have caused. After such a failure, it checks every
// computed index. The file must be pinned and writable. The
// caller must start the statement's timeout again.
SqlStatus RebuildStaleIndexes(SqlConnectionState& connection, TransactionHost& host,
                              bool drops_vector_graphs);

}  // namespace wakedb
