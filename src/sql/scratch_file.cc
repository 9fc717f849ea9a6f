#include "sql/scratch_file.h"

#include <algorithm>

#include "runtime/runtime.h"

namespace wakedb {

size_t ScratchFile::CountDiskBytes(uint64_t offset, size_t size) const {
  return offset < tail_offset_ ? std::min(size, tail_offset_ - offset) : 0;
}

int ScratchFile::ReadAt(uint64_t offset, std::span<char> buffer) {
  if (const size_t disk_bytes = CountDiskBytes(offset, buffer.size()); disk_bytes > 0) {
    const Status status = ResourceGovernor::RunSuspending(
        [&] { return disk_file_->ReadAt(offset, buffer.first(disk_bytes)); });
    if (!status) return governor_.RecordFatalError(status.error());
    offset += disk_bytes;
    buffer = buffer.subspan(disk_bytes);
  }
  if (!buffer.empty() && offset < GetSizeBytes()) {
    buffer = buffer.subspan(tail_.copy(buffer.data(), buffer.size(), offset - tail_offset_));
  }
  std::ranges::fill(buffer, 0);
  return buffer.empty() ? SQLITE_OK : SQLITE_IOERR_SHORT_READ;
}

int ScratchFile::WriteAt(uint64_t offset, std::string_view bytes) {
  const uint64_t new_size = std::max(GetSizeBytes(), offset + bytes.size());
  if (!governor_.ChargeTemporaryStorage(new_size - GetSizeBytes())) return SQLITE_FULL;
  const Status status = ResourceGovernor::RunSuspending([&] { return StoreBytes(offset, bytes); });
  return status ? SQLITE_OK : governor_.RecordFatalError(status.error());
}

Status ScratchFile::StoreBytes(uint64_t offset, std::string_view bytes) {
  const uint64_t end_offset = offset + bytes.size();
  if (end_offset > tail_offset_ + max_tail_bytes_) {
    if (!disk_file_) {
      ASSIGN_OR_RETURN(disk_file_, GetRuntime().GetDisk().CreateTemporaryFile());
    }
    RETURN_IF_ERROR(disk_file_->WriteAt(tail_offset_, tail_));
    tail_.clear();
    tail_offset_ = end_offset;
  }
  const size_t disk_bytes = CountDiskBytes(offset, bytes.size());
  if (disk_bytes > 0) RETURN_IF_ERROR(disk_file_->WriteAt(offset, bytes.substr(0, disk_bytes)));
  if (disk_bytes < bytes.size()) {
    const size_t tail_index = offset + disk_bytes - tail_offset_;
    if (tail_index > tail_.size()) tail_.resize(tail_index);
    tail_.replace(tail_index, bytes.size() - disk_bytes, bytes.substr(disk_bytes));
  }
  return {};
}

int ScratchFile::TruncateTo(uint64_t size_bytes) {
  if (size_bytes >= GetSizeBytes()) return SQLITE_OK;
  governor_.ChargeTemporaryStorage(-static_cast<int64_t>(GetSizeBytes() - size_bytes));
  tail_offset_ = std::min(tail_offset_, size_bytes);
  tail_.resize(size_bytes - tail_offset_);
  if (tail_offset_ == 0) disk_file_.reset();
  return SQLITE_OK;
}

}  // namespace wakedb
