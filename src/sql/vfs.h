#pragma once

#include "sql/snapshot_file.h"
#include "sql/sqlite_api.h"

namespace wakedb {

// Opens a SQLite connection whose main file is a SnapshotFile and whose other files are
// ScratchFiles, all charged to the current ResourceGovernor. The VFS has no access to paths.
SqlResult<SqliteHandle> OpenVfsHandle();

// The file lives as long as `handle`.
SnapshotFile& GetSnapshotFile(sqlite3* handle);

// Destroys the SnapshotFile of `handle`, which must never have been pinned.
void ReplaceMainFile(sqlite3* handle, std::unique_ptr<VfsFile> file);

}  // namespace wakedb
