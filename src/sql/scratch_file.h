#pragma once

#include <list>

#include "runtime/disk.h"
#include "sql/resource_governor.h"
#include "sql/vfs_file.h"

namespace wakedb {

// A journal, sort file or temporary database. Its recently used blocks are in memory and the rest
// on disk, so a small file never reaches the disk and sequential access to a large one is batched.
class ScratchFile final : public VfsFile {
 public:
  // The default `max_block_count` covers the 16 inputs of one merge in SQLite's sorter.
  explicit ScratchFile(ResourceGovernor& governor, size_t block_bytes = 128 * kKiB,
                       size_t max_block_count = 24)
      : governor_(governor), block_bytes_(block_bytes), max_block_count_(max_block_count) {}
  ~ScratchFile() override { TruncateTo(0); }

  int ReadAt(uint64_t offset, std::span<char> buffer) override;
  int WriteAt(uint64_t offset, std::string_view bytes) override;
  // If the file grows again, the truncated bytes are unspecified until they are written.
  int TruncateTo(uint64_t size_bytes) override;
  uint64_t GetSizeBytes() const override { return size_bytes_; }

 private:
  struct Block {
    uint64_t offset = 0;
    // A prefix of the block. The rest is zeros.
    std::string bytes;
    bool is_dirty = false;
  };

  // Calls `visit(block, index_in_block, size)` for each part of the range, in order.
  template <typename Function>
  int VisitBlocks(uint64_t offset, size_t size, Function visit);
  // Makes the block at `offset` the first of `blocks_`.
  Status LoadBlock(uint64_t offset);
  Status EvictLastBlock();

  ResourceGovernor& governor_;
  const size_t block_bytes_;
  const size_t max_block_count_;
  uint64_t size_bytes_ = 0;
  // Most recently used first.
  std::list<Block> blocks_;
  std::unique_ptr<TemporaryFile> disk_file_;
  uint64_t disk_size_bytes_ = 0;
};

}  // namespace wakedb
