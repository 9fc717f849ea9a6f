#include "sql/scratch_file.h"

#include <algorithm>

#include "base/metrics.h"
#include "runtime/runtime.h"

namespace wakedb {
namespace {

// Enough for the journal of a small transaction.
constexpr size_t kInitialBlockCount = 10;

class DiskMetrics {
 public:
  explicit DiskMetrics(const char* operation)
      : call_counter_(RegisterCounter("wakedb_sql_temporary_disk_calls_total",
                                      "Disk calls for journals, sort files and temporary tables",
                                      {{"operation", operation}})),
        byte_counter_(RegisterCounter("wakedb_sql_temporary_disk_bytes_total",
                                      "Disk bytes for journals, sort files and temporary tables",
                                      {{"operation", operation}})) {}

  void RecordCall(size_t size_bytes) const {
    call_counter_.Increment();
    byte_counter_.Increment(size_bytes);
  }

 private:
  prometheus::Counter& call_counter_;
  prometheus::Counter& byte_counter_;
};

}  // namespace

int ScratchFile::ReadAt(uint64_t offset, std::span<char> buffer) {
  std::ranges::fill(buffer, '\0');
  const size_t size = std::min(buffer.size(), size_bytes_ - std::min(offset, size_bytes_));
  const Status status = ReadBlocks(offset, buffer.first(size));
  if (!status) return governor_.RecordFatalError(status.error());
  return size < buffer.size() ? SQLITE_IOERR_SHORT_READ : SQLITE_OK;
}

Status ScratchFile::ReadBlocks(uint64_t offset, std::span<char> buffer) {
  while (!buffer.empty()) {
    const size_t index = offset % options_.block_bytes;
    const size_t size = std::min(buffer.size(), options_.block_bytes - index);
    if (const auto entry = buffer_positions_.find(offset - index);
        entry != buffer_positions_.end()) {
      write_buffer_.copy(buffer.data(), size, entry->second + index);
    } else if (offset < disk_size_bytes_) {
      RETURN_IF_ERROR(LoadReadWindow(offset - index, offset + buffer.size()));
      const ReadWindow& window = read_windows_.front();
      window.bytes.copy(buffer.data(), size, offset - window.offset);
    }
    buffer = buffer.subspan(size);
    offset += size;
  }
  return {};
}

Status ScratchFile::LoadReadWindow(uint64_t block_offset, uint64_t end_offset) {
  auto window = std::ranges::find_if(read_windows_, [&](const ReadWindow& candidate) {
    return candidate.offset <= block_offset && block_offset <= candidate.GetEndOffset();
  });
  if (window == read_windows_.end()) {
    if (read_windows_.size() < options_.max_read_window_count) read_windows_.emplace_back();
    window = std::prev(read_windows_.end());
    window->offset = block_offset;
    window->bytes.clear();
  }
  read_windows_.splice(read_windows_.begin(), read_windows_, window);
  if (block_offset < window->GetEndOffset()) return {};

  // The window doubles each time that a read continues at its end.
  const size_t block_bytes = options_.block_bytes;
  const size_t requested_bytes = std::max(end_offset - block_offset, 2 * window->bytes.size());
  const size_t block_count = std::min((requested_bytes + block_bytes - 1) / block_bytes,
                                      options_.max_read_ahead_block_count);
  window->offset = block_offset;
  window->bytes.resize(std::min(block_count * block_bytes, disk_size_bytes_ - block_offset));
  static const DiskMetrics metrics("read");
  metrics.RecordCall(window->bytes.size());
  return disk_file_->ReadAt(block_offset, window->bytes);
}

int ScratchFile::WriteAt(uint64_t offset, std::string_view bytes) {
  const uint64_t new_size = std::max(size_bytes_, offset + bytes.size());
  if (new_size > charged_bytes_ && !SetChargedBytes(new_size)) return SQLITE_FULL;
  size_bytes_ = new_size;
  const Status status = WriteBlocks(offset, bytes);
  return status ? SQLITE_OK : governor_.RecordFatalError(status.error());
}

Status ScratchFile::WriteBlocks(uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const size_t index = offset % options_.block_bytes;
    const size_t size = std::min(bytes.size(), options_.block_bytes - index);
    ASSIGN_OR_RETURN(const size_t position, BufferBlock(offset - index, /*preserves_content=*/size <
                                                                            options_.block_bytes));
    bytes.remove_prefix(bytes.copy(&write_buffer_[position + index], size));
    offset += size;
  }
  return {};
}

Result<size_t> ScratchFile::BufferBlock(uint64_t block_offset, bool preserves_content) {
  if (const auto entry = buffer_positions_.find(block_offset); entry != buffer_positions_.end()) {
    return entry->second;
  }
  if (buffered_offsets_.empty()) {
    write_buffer_.reserve(kInitialBlockCount * options_.block_bytes);
    buffered_offsets_.reserve(kInitialBlockCount);
    buffer_positions_.reserve(kInitialBlockCount);
  } else if (buffered_offsets_.size() == options_.max_buffered_block_count) {
    RETURN_IF_ERROR(FlushWriteBuffer());
  }
  const size_t position = write_buffer_.size();
  write_buffer_.resize(position + options_.block_bytes);
  if (preserves_content) {
    RETURN_IF_ERROR(ReadBlocks(block_offset, std::span(write_buffer_).subspan(position)));
  }
  buffered_offsets_.push_back(block_offset);
  buffer_positions_.emplace(block_offset, position);
  return position;
}

Status ScratchFile::FlushWriteBuffer() {
  if (!disk_file_) {
    ASSIGN_OR_RETURN(disk_file_, GetRuntime().GetDisk().CreateChargedFile());
  }
  const size_t block_bytes = options_.block_bytes;
  std::vector<FileWrite> writes;
  for (size_t index = 0; index < buffered_offsets_.size(); ++index) {
    const uint64_t offset = buffered_offsets_[index];
    AppendFileWrite(writes, {offset, {&write_buffer_[index * block_bytes], block_bytes}});
    disk_size_bytes_ = std::max(disk_size_bytes_, offset + block_bytes);
  }
  read_windows_.remove_if([&](const ReadWindow& window) {
    for (uint64_t offset = window.offset; offset < window.GetEndOffset(); offset += block_bytes) {
      if (buffer_positions_.contains(offset)) return true;
    }
    return false;
  });
  static const DiskMetrics metrics("write");
  metrics.RecordCall(write_buffer_.size());
  RETURN_IF_ERROR(disk_file_->WriteBatch(writes));
  ClearWriteBuffer();
  return {};
}

void ScratchFile::ClearWriteBuffer() {
  write_buffer_.clear();
  buffered_offsets_.clear();
  buffer_positions_.clear();
}

bool ScratchFile::SetChargedBytes(uint64_t size_bytes) {
  const uint64_t max_buffer_bytes =
      options_.block_bytes * (options_.max_buffered_block_count +
                              options_.max_read_window_count * options_.max_read_ahead_block_count);
  if (!governor_.ChargeTemporaryStorage(
          size_bytes - charged_bytes_,
          std::min(size_bytes, max_buffer_bytes) - std::min(charged_bytes_, max_buffer_bytes))) {
    return false;
  }
  charged_bytes_ = size_bytes;
  return true;
}

int ScratchFile::TruncateTo(uint64_t size_bytes) {
  if (size_bytes >= size_bytes_) return SQLITE_OK;
  size_bytes_ = size_bytes;
  if (size_bytes > 0) return SQLITE_OK;
  SetChargedBytes(0);
  ClearWriteBuffer();
  read_windows_.clear();
  disk_file_.reset();
  disk_size_bytes_ = 0;
  return SQLITE_OK;
}

}  // namespace wakedb
