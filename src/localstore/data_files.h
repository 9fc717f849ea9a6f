#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/bytes.h"
#include "base/serialization.h"
#include "localstore/file.h"

namespace wakedb {

// The location of one immutable object body.
struct Extent {
  // 0 for an empty body.
  uint64_t file_number = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;

  auto operator<=>(const Extent&) const = default;
  WAKEDB_FIELDS(file_number, offset, size, checksum)
};

// Keys and running reads share an extent. Its space is garbage after the last reference.
using ExtentRef = std::shared_ptr<const Extent>;

// Object bodies in numbered files. Small bodies share a file, so that one fdatasync covers many.
// No range is ever reused. Thread-safe. It must outlive every ExtentRef.
class DataFiles {
 public:
  explicit DataFiles(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Called once, first. Sets the reference of each of `live_extents` and frees all other space.
  Status RecoverExtents(std::map<Extent, ExtentRef>& live_extents);

  // These two suspend the calling fiber. An extent is durable after SyncFile().
  Result<ExtentRef> WriteExtent(uint64_t size, const ByteSource& source);
  Status ReadExtent(const Extent& extent, uint64_t offset, std::span<char> buffer) const;

  // These two block the thread.
  Status SyncFile(uint64_t file_number);
  void ReclaimGarbage();

 private:
  std::string GetFilePath(uint64_t file_number) const;
  // Needs `mutex_`.
  std::shared_ptr<Extent> TrackExtent(const Extent& extent);
  std::shared_ptr<Extent> AllocateExtent(uint64_t size);
  Status WriteBlock(const Extent& extent, uint64_t offset, std::string_view bytes) const;
  void PunchHole(uint64_t file_number, uint64_t begin, uint64_t end) const;

  const std::filesystem::path directory_;

  std::mutex mutex_;
  uint64_t last_file_number_ = 0;
  // 0 if the next small body starts a new file.
  uint64_t shared_file_number_ = 0;
  uint64_t shared_file_size_ = 0;
  struct FileState {
    // Includes those in `garbage_`.
    size_t extent_count = 0;
    bool is_name_durable = false;
  };
  std::map<uint64_t, FileState> files_;
  std::vector<Extent> garbage_;
};

}  // namespace wakedb
