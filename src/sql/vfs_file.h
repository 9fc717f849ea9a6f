#pragma once

#include <sqlite3.h>

#include <cstdint>
#include <span>
#include <string_view>

namespace wakedb {

// A file that SQLite has opened. Functions that return int return a SQLite result code.
class VfsFile {
 public:
  virtual ~VfsFile() = default;

  // Past the end of the file, it fills `buffer` with zeros and returns SQLITE_IOERR_SHORT_READ.
  virtual int ReadAt(uint64_t offset, std::span<char> buffer) = 0;
  virtual int WriteAt(uint64_t offset, std::string_view bytes) = 0;
  virtual int TruncateTo(uint64_t size_bytes) = 0;
  virtual uint64_t GetSizeBytes() const = 0;

  virtual int AcquireLock(int /*level*/) { return SQLITE_OK; }
  // SQLite has written all pages of a transaction and considers it committed.
  virtual void MarkCommitted() {}
};

}  // namespace wakedb
