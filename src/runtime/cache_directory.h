#pragma once

// Files that outlive the process, for data that can be fetched again. Nothing is synchronized to
// the medium, so after a crash a file can hold any mixture of its writes. Every call may suspend
// and may come from any worker. An I/O error is kUnavailable.

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace wakedb {

inline constexpr uint64_t kSectorBytes = 4096;

constexpr uint64_t RoundUpToSector(uint64_t size_bytes) {
  return (size_bytes + kSectorBytes - 1) / kSectorBytes * kSectorBytes;
}

struct FileRange {
  uint64_t offset = 0;
  uint64_t size = 0;

  bool operator==(const FileRange&) const = default;
};

// A sparse file whose data bypasses the kernel's page cache.
class CacheFile {
 public:
  virtual ~CacheFile() = default;

  // Bytes that were never written read as zero. Fails with kTimeout at `deadline`.
  virtual Result<std::string> ReadRange(FileRange range, TimePoint deadline) = 0;
  // Writes `parts` one after another, each padded to whole sectors. `offset` starts a sector.
  virtual Status WriteParts(uint64_t offset, std::span<const std::string_view> parts) = 0;
  // Frees ranges of whole sectors.
  virtual Status DiscardRanges(std::span<const FileRange> ranges) = 0;
};

class CacheDirectory {
 public:
  struct FileInfo {
    std::string name;
    uint64_t size_bytes = 0;
    uint64_t allocated_bytes = 0;
  };
  enum class OpenMode : uint8_t { kExisting, kTruncated };

  virtual ~CacheDirectory() = default;

  virtual Result<std::vector<FileInfo>> ListFiles() = 0;
  // kExisting fails with kNotFound if there is no such file, and kTruncated creates it. Fails with
  // kTimeout at `deadline`, and with kOverloaded if too many files are in use. The most recent
  // results stay open, so a caller holds a weak_ptr between its operations.
  virtual Result<std::shared_ptr<CacheFile>> OpenFile(const std::string& name, OpenMode mode,
                                                      TimePoint deadline) = 0;
  // Succeeds if there is no such file.
  virtual Status RemoveFile(const std::string& name) = 0;
  virtual Result<uint64_t> ReadFreeBytes() = 0;
  // Whether an operation that has timed out is still running. Never suspends.
  virtual bool IsStalled() = 0;
};

}  // namespace wakedb
