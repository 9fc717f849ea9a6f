#pragma once

#include "runtime/disk.h"
#include "sql/resource_governor.h"
#include "sql/vfs_file.h"

namespace wakedb {

// A journal, sort file or temporary database. Its end is in memory and the rest on disk, so a small
// file never reaches the disk and appends to a large one are batched.
class ScratchFile final : public VfsFile {
 public:
  explicit ScratchFile(ResourceGovernor& governor, size_t max_tail_bytes = 1 * kMiB)
      : governor_(governor), max_tail_bytes_(max_tail_bytes) {}
  ~ScratchFile() override { TruncateTo(0); }

  int ReadAt(uint64_t offset, std::span<char> buffer) override;
  int WriteAt(uint64_t offset, std::string_view bytes) override;
  int TruncateTo(uint64_t size_bytes) override;
  uint64_t GetSizeBytes() const override { return tail_offset_ + tail_.size(); }

 private:
  // Returns how many of the `size` bytes at `offset` precede the tail.
  size_t CountDiskBytes(uint64_t offset, size_t size) const;
  Status StoreBytes(uint64_t offset, std::string_view bytes);

  ResourceGovernor& governor_;
  const size_t max_tail_bytes_;
  // Holds the bytes before `tail_offset_`.
  std::unique_ptr<TemporaryFile> disk_file_;
  uint64_t tail_offset_ = 0;
  std::string tail_;
};

}  // namespace wakedb
