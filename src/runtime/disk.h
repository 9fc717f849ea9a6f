#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "base/result.h"

namespace wakedb {

// An unnamed scratch file that disappears with this object or the process. Calls may suspend and
// may come from any worker. A full disk or an I/O error is kUnavailable.
class TemporaryFile {
 public:
  virtual ~TemporaryFile() = default;

  // Fills all of `buffer`. Bytes that were never written read as zero.
  virtual Status ReadAt(uint64_t offset, std::span<char> buffer) = 0;
  virtual Status WriteAt(uint64_t offset, std::string_view bytes) = 0;
};

// A node's local disk. Nothing on it outlives the process, so a restart cannot read stale data.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual Result<std::unique_ptr<TemporaryFile>> CreateTemporaryFile() = 0;
};

}  // namespace wakedb
