#include "localstore/data_files.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

#include "base/checksum.h"
#include "runtime/runtime.h"

namespace wakedb {
namespace {

// Only whole file system blocks can be freed.
constexpr uint64_t kAlignment = 4 * kKiB;
constexpr uint64_t kSharedFileSize = 64 * kMiB;
// A larger body has its own file and is synced by its writer, so it does not delay other commits.
constexpr uint64_t kMaxSharedExtentSize = kMiB;
constexpr uint64_t kWriteBlockSize = kMiB;

uint64_t GetAlignedEnd(const Extent& extent) {
  return (extent.offset + extent.size + kAlignment - 1) / kAlignment * kAlignment;
}

Status FillFromSource(const ByteSource& source, std::span<char> buffer) {
  while (!buffer.empty()) {
    ASSIGN_OR_RETURN(const size_t size, source(buffer));
    if (size == 0) return MakeError(ErrorCode::kInvalidArgument, "body is below its declared size");
    buffer = buffer.subspan(size);
  }
  return {};
}

}  // namespace

std::string DataFiles::GetFilePath(uint64_t file_number) const {
  return fmt::format("{}/{:08}", directory_.native(), file_number);
}

Status DataFiles::RecoverExtents(std::map<Extent, ExtentRef>& live_extents) {
  RETURN_IF_ERROR(CreateDirectories(directory_));
  const std::lock_guard lock(mutex_);
  std::map<uint64_t, uint64_t> live_end_by_file;
  for (auto& [extent, reference] : live_extents) {
    reference = TrackExtent(extent);
    uint64_t& live_end = live_end_by_file[extent.file_number];
    PunchHole(extent.file_number, live_end, extent.offset);
    live_end = GetAlignedEnd(extent);
    last_file_number_ = extent.file_number;
  }
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
    uint64_t file_number = 0;
    if (!absl::SimpleAtoi(entry.path().filename().native(), &file_number)) continue;
    if (files_.contains(file_number)) {
      PunchHole(file_number, live_end_by_file[file_number], kSharedFileSize);
    } else {
      unlink(GetFilePath(file_number).c_str());
    }
  }
  if (!error) return {};
  return MakeError(ErrorCode::kInternal, "cannot list {}: {}", directory_.native(),
                   error.message());
}

std::shared_ptr<Extent> DataFiles::TrackExtent(const Extent& extent) {
  if (extent.size == 0) return std::make_shared<Extent>();
  ++files_[extent.file_number].extent_count;
  return {new Extent(extent), [this](const Extent* unreferenced) {
            const std::lock_guard lock(mutex_);
            garbage_.push_back(*unreferenced);
            delete unreferenced;
          }};
}

std::shared_ptr<Extent> DataFiles::AllocateExtent(uint64_t size) {
  const std::lock_guard lock(mutex_);
  if (size > kMaxSharedExtentSize) return TrackExtent({++last_file_number_, 0, size});
  if (shared_file_number_ == 0 || shared_file_size_ + size > kSharedFileSize) {
    shared_file_number_ = ++last_file_number_;
    shared_file_size_ = 0;
  }
  const Extent extent = {shared_file_number_, shared_file_size_, size};
  shared_file_size_ = GetAlignedEnd(extent);
  return TrackExtent(extent);
}

Result<ExtentRef> DataFiles::WriteExtent(uint64_t size, const ByteSource& source) {
  std::shared_ptr<Extent> extent = AllocateExtent(size);
  std::string block;
  for (uint64_t offset = 0; offset < size; offset += block.size()) {
    block.resize(std::min(kWriteBlockSize, size - offset));
    RETURN_IF_ERROR(FillFromSource(source, block));
    Status status;
    RunBlocking([&] {
      extent->checksum = ComputeChecksum(block, extent->checksum);
      status = WriteBlock(*extent, offset, block);
    });
    RETURN_IF_ERROR(status);
  }
  return extent;
}

Status DataFiles::WriteBlock(const Extent& extent, uint64_t offset, std::string_view bytes) const {
  ASSIGN_OR_RETURN(const File file,
                   File::Open(GetFilePath(extent.file_number), O_WRONLY | O_CREAT));
  RETURN_IF_ERROR(file.WriteAt(extent.offset + offset, bytes));
  if (extent.size > kMaxSharedExtentSize && offset + bytes.size() == extent.size) file.SyncData();
  return {};
}

Status DataFiles::ReadExtent(const Extent& extent, uint64_t offset, std::span<char> buffer) const {
  if (buffer.empty()) return {};
  ASSIGN_OR_RETURN(const File file, File::Open(GetFilePath(extent.file_number), O_RDONLY));
  Status status;
  if (!file.TryReadCached(extent.offset + offset, buffer)) {
    RunBlocking([&] { status = file.ReadAt(extent.offset + offset, buffer); });
  }
  return status;
}

Status DataFiles::SyncFile(uint64_t file_number) {
  if (file_number == 0) return {};
  RETURN_IF_ERROR(SyncPath(GetFilePath(file_number)));
  std::unique_lock lock(mutex_);
  if (files_.at(file_number).is_name_durable) return {};
  lock.unlock();
  RETURN_IF_ERROR(SyncPath(directory_));
  lock.lock();
  files_.at(file_number).is_name_durable = true;
  return {};
}

void DataFiles::ReclaimGarbage() {
  std::unique_lock lock(mutex_);
  std::vector<Extent> garbage = std::exchange(garbage_, {});
  std::vector<uint64_t> unused_file_numbers;
  for (const Extent& extent : garbage) {
    if (--files_.at(extent.file_number).extent_count > 0) continue;
    files_.erase(extent.file_number);
    unused_file_numbers.push_back(extent.file_number);
    if (extent.file_number == shared_file_number_) shared_file_number_ = 0;
  }
  std::erase_if(garbage,
                [&](const Extent& extent) { return !files_.contains(extent.file_number); });
  // Punching a hole locks the file against writes, so the file being filled is left for later.
  std::erase_if(garbage, [&](const Extent& extent) {
    if (extent.file_number != shared_file_number_) return false;
    garbage_.push_back(extent);
    ++files_.at(extent.file_number).extent_count;
    return true;
  });
  lock.unlock();

  for (const uint64_t file_number : unused_file_numbers) unlink(GetFilePath(file_number).c_str());
  std::ranges::sort(garbage);
  for (auto next = garbage.begin(); next != garbage.end();) {
    const Extent& first = *next;
    uint64_t end = first.offset;
    while (next != garbage.end() && next->file_number == first.file_number && next->offset == end) {
      end = GetAlignedEnd(*next++);
    }
    PunchHole(first.file_number, first.offset, end);
  }
}

void DataFiles::PunchHole(uint64_t file_number, uint64_t begin, uint64_t end) const {
  if (begin >= end) return;
  const std::string path = GetFilePath(file_number);
  const Result<File> file = File::Open(path, O_WRONLY);
  if (!file || fallocate(file->GetDescriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, begin,
                         end - begin) != 0) {
    spdlog::warn("reclaim_failed error=\"{}\"",
                 MakeSystemError("free space in", path).error().message);
  }
}

}  // namespace wakedb
