#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <vector>

#include "runtime/disk.h"
#include "sql/resource_governor.h"
#include "sql/vfs_file.h"

namespace wakedb {

struct ScratchFileOptions {
  // The unit of disk I/O. The default is the page size of temporary B-trees.
  size_t block_bytes = 4 * kKiB;
  size_t max_buffered_block_count = 512;
  size_t max_read_ahead_block_count = 16;
  // The default covers the 16 inputs of one merge in SQLite's sorter.
  size_t max_read_window_count = 20;
};

// A journal, sort file or temporary database. Written blocks collect in a buffer that is flushed in
// one disk call, so a small file never reaches the disk. Only sequential reads are read ahead, so
// random access transfers only the blocks that it uses (journal/warm-sql.md).
class ScratchFile final : public VfsFile {
 public:
  explicit ScratchFile(ResourceGovernor& governor, const ScratchFileOptions& options = {})
      : governor_(governor), options_(options) {}
  ~ScratchFile() override { TruncateTo(0); }

  int ReadAt(uint64_t offset, std::span<char> buffer) override;
  int WriteAt(uint64_t offset, std::string_view bytes) override;
  // If the file grows again, the truncated bytes are unspecified until they are written.
  int TruncateTo(uint64_t size_bytes) override;
  uint64_t GetSizeBytes() const override { return size_bytes_; }

 private:
  // A copy of consecutive blocks of `disk_file_`.
  struct ReadWindow {
    uint64_t offset = 0;
    std::string bytes;

    uint64_t GetEndOffset() const { return offset + bytes.size(); }
  };

  // Leaves unchanged the parts of `buffer` whose blocks are neither buffered nor on disk.
  Status ReadBlocks(uint64_t offset, std::span<char> buffer);
  // Makes the first of `read_windows_` contain the block at `block_offset`. A disk read also covers
  // the blocks up to `end_offset`, within the read-ahead limit.
  Status LoadReadWindow(uint64_t block_offset, uint64_t end_offset);
  Status WriteBlocks(uint64_t offset, std::string_view bytes);
  // Returns the position in `write_buffer_` of the block at `block_offset`, adding it if necessary.
  Result<size_t> BufferBlock(uint64_t block_offset, bool preserves_content);
  Status FlushWriteBuffer();
  void ClearWriteBuffer();
  // Returns false if the governor refuses the growth.
  bool SetChargedBytes(uint64_t size_bytes);

  ResourceGovernor& governor_;
  const ScratchFileOptions options_;
  uint64_t size_bytes_ = 0;
  // The largest size since the file was last empty, because a partial truncation frees nothing.
  uint64_t charged_bytes_ = 0;
  // Whole blocks, in the order of `buffered_offsets_`. They are newer than `disk_file_`.
  std::string write_buffer_;
  std::vector<uint64_t> buffered_offsets_;
  // Maps a block's file offset to its position in `write_buffer_`.
  absl::flat_hash_map<uint64_t, size_t> buffer_positions_;
  // Most recently used first.
  std::list<ReadWindow> read_windows_;
  std::unique_ptr<TemporaryFile> disk_file_;
  // A multiple of the block size.
  uint64_t disk_size_bytes_ = 0;
};

}  // namespace wakedb
