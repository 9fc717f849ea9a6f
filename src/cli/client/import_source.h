#pragma once

#include <sys/stat.h>

#include "cli/client/local_file.h"
#include "cli/client/sql_dump.h"

namespace wakedb {

// A self-contained SQLite file to upload: the user's own, or an unnamed one in TMPDIR.
class ImportSource {
 public:
  // `path` is a SQLite file, a SQL dump, or "-" for a dump on stdin. The result has the commits of
  // a -wal file and lacks the uncommitted changes of a hot -journal. Nothing beside `path` is
  // created or modified. Blocks the thread.
  static Result<ImportSource> OpenPath(const std::string& path, const DumpOptions& options);

  explicit ImportSource(StdioFile file);

  uint64_t GetSize() const { return initial_status_.st_size; }

  // A ByteSource. If the file changes, it fails before it has returned the last byte.
  Result<size_t> ReadBytes(std::span<char> buffer);

  Status CheckIsUnchanged() const;

 private:
  StdioFile file_;
  struct stat initial_status_{};
  off_t offset_ = 0;
};

}  // namespace wakedb
