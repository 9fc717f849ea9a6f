#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "bench/dataset/sqlite_file.h"

namespace wakedb::bench {

// A SQLite VFS for one connection. It records the pages that are read from the database file, and
// keeps written pages in memory, so the file never changes. Not thread-safe.
class TracingVfs {
 public:
  explicit TracingVfs(int64_t page_size);
  TracingVfs(const TracingVfs&) = delete;
  ~TracingVfs();

  // The result must not outlive this object.
  Result<SqliteFile> OpenFile(const std::string& path);

  // Both cover the time since their previous call. Page numbers may repeat.
  std::vector<uint32_t> TakeReadPages() { return std::exchange(read_pages_, {}); }
  size_t TakeWriteCount() { return std::exchange(write_count_, 0); }

 private:
  static int OpenHandle(sqlite3_vfs* vfs, const char* path, sqlite3_file* file, int flags,
                        int* output_flags);
  int ReadBytes(void* buffer, int size, int64_t offset);
  int WritePage(const void* buffer, int size, int64_t offset);

  int64_t page_size_;
  std::string name_;
  sqlite3_vfs vfs_;
  int descriptor_ = -1;
  int64_t file_size_ = 0;
  // By page index.
  absl::flat_hash_map<int64_t, std::string> written_pages_;
  std::vector<uint32_t> read_pages_;
  size_t write_count_ = 0;
};

}  // namespace wakedb::bench
