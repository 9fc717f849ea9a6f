#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace wakedb {

struct FileWrite {
  uint64_t offset = 0;
  std::string_view bytes;
};

// Extends the last of `writes` instead if `write` follows it both in the file and in memory.
inline void AppendFileWrite(std::vector<FileWrite>& writes, const FileWrite& write) {
  if (!writes.empty()) {
    auto& [offset, bytes] = writes.back();
    if (offset + bytes.size() == write.offset &&
        bytes.data() + bytes.size() == write.bytes.data()) {
      bytes = {bytes.data(), bytes.size() + write.bytes.size()};
      return;
    }
  }
  writes.push_back(write);
}

// An unnamed scratch file that disappears with this object or the process. Calls may suspend and
// may come from any worker. A full disk or an I/O error is kUnavailable.
class TemporaryFile {
 public:
  virtual ~TemporaryFile() = default;

  // Fills all of `buffer`. Bytes that were never written read as zero.
  virtual Status ReadAt(uint64_t offset, std::span<char> buffer) = 0;
  // Applies `writes` in order. A call costs a thread switch, so batch small writes.
  virtual Status WriteBatch(std::span<const FileWrite> writes) = 0;

  Status WriteAt(uint64_t offset, std::string_view bytes) {
    const FileWrite write{offset, bytes};
    return WriteBatch({&write, 1});
  }
};

// A node's local disk. Nothing on it outlives the process, so a restart cannot read stale data.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual Result<std::unique_ptr<TemporaryFile>> CreateTemporaryFile() = 0;
  // The same, but its written blocks are charged to the database of the fiber that first writes it.
  // Concurrent writes must be on one worker. They fail with kOverloaded beyond that database's
  // share.
  Result<std::unique_ptr<TemporaryFile>> CreateChargedFile();
  virtual Result<uint64_t> ReadFreeBytes() = 0;
};

}  // namespace wakedb
