#include "runtime/simulation/simulated_cache_directory.h"

#include <algorithm>

#include "runtime/runtime.h"

namespace wakedb {

class SimulatedCacheDirectory::File final : public CacheFile {
 public:
  File(SimulatedCacheDirectory& directory, std::shared_ptr<Sectors> sectors)
      : directory_(directory), sectors_(std::move(sectors)) {}

  Result<std::string> ReadRange(FileRange range, TimePoint deadline) override {
    RETURN_IF_ERROR(directory_.BeginOperation(deadline));
    ++directory_.read_count;
    const uint64_t skipped_bytes = range.offset % kSectorBytes;
    const uint64_t offset = range.offset - skipped_bytes;
    std::string bytes(RoundUpToSector(skipped_bytes + range.size), '\0');
    for (auto sector = sectors_->lower_bound(offset);
         sector != sectors_->end() && sector->first < offset + bytes.size(); ++sector) {
      std::ranges::copy(sector->second, bytes.begin() + (sector->first - offset));
    }
    return bytes.substr(skipped_bytes, range.size);
  }

  Status WriteParts(uint64_t offset, std::span<const std::string_view> parts) override {
    WAKEDB_CHECK(offset % kSectorBytes == 0);
    RETURN_IF_ERROR(directory_.BeginOperation());
    uint64_t allocated_bytes = directory_.GetAllocatedBytes();
    for (const std::string_view part : parts) {
      for (size_t position = 0; position < part.size(); position += kSectorBytes) {
        if (!sectors_->contains(offset)) {
          allocated_bytes += kSectorBytes;
          if (allocated_bytes > directory_.capacity_bytes)
            return MakeError(ErrorCode::kUnavailable, "the simulated cache_dir is full");
        }
        (*sectors_)[offset] = part.substr(position, kSectorBytes);
        directory_.written_bytes += kSectorBytes;
        offset += kSectorBytes;
      }
    }
    return {};
  }

  Status DiscardRanges(std::span<const FileRange> ranges) override {
    RETURN_IF_ERROR(directory_.BeginOperation());
    for (const auto [offset, size] : ranges) {
      WAKEDB_CHECK(offset % kSectorBytes == 0 && size % kSectorBytes == 0);
      sectors_->erase(sectors_->lower_bound(offset), sectors_->lower_bound(offset + size));
    }
    return {};
  }

 private:
  SimulatedCacheDirectory& directory_;
  const std::shared_ptr<Sectors> sectors_;
};

Status SimulatedCacheDirectory::BeginOperation(TimePoint deadline) {
  const TimePoint end_time = GetTime() + latency;
  SleepUntil(std::min(end_time, deadline));
  while (is_stalled_ && GetTime() < deadline) SleepUntil(std::min(GetTime() + 10ms, deadline));
  is_overdue_ |= is_stalled_;
  if (is_stalled_ || deadline < end_time)
    return MakeError(ErrorCode::kTimeout, "the simulated cache_dir timed out");
  if (is_broken) return MakeError(ErrorCode::kUnavailable, "the simulated cache_dir is broken");
  return {};
}

Result<std::vector<CacheDirectory::FileInfo>> SimulatedCacheDirectory::ListFiles() {
  RETURN_IF_ERROR(BeginOperation());
  std::vector<FileInfo> files;
  files.reserve(files_.size());
  for (const auto& [name, sectors] : files_) {
    files.emplace_back(name, sectors->empty() ? 0 : sectors->rbegin()->first + kSectorBytes,
                       sectors->size() * kSectorBytes);
  }
  return files;
}

Result<std::shared_ptr<CacheFile>> SimulatedCacheDirectory::OpenFile(const std::string& name,
                                                                     OpenMode mode,
                                                                     TimePoint deadline) {
  RETURN_IF_ERROR(BeginOperation(deadline));
  if (mode == OpenMode::kTruncated) files_[name] = std::make_shared<Sectors>();
  const auto file = files_.find(name);
  if (file == files_.end())
    return MakeError(ErrorCode::kNotFound, "the simulated cache_dir has no file {}", name);
  auto opened = std::make_shared<File>(*this, file->second);
  recent_files_.AddFile(name, opened);
  return opened;
}

Status SimulatedCacheDirectory::RemoveFile(const std::string& name) {
  RETURN_IF_ERROR(BeginOperation());
  files_.erase(name);
  return {};
}

Result<uint64_t> SimulatedCacheDirectory::ReadFreeBytes() {
  RETURN_IF_ERROR(BeginOperation());
  return capacity_bytes - std::min(capacity_bytes, GetAllocatedBytes());
}

void SimulatedCacheDirectory::SetStalled(bool is_stalled) {
  is_stalled_ = is_stalled;
  is_overdue_ &= is_stalled;
}

uint64_t SimulatedCacheDirectory::GetAllocatedBytes() const {
  uint64_t size_bytes = 0;
  for (const auto& [name, sectors] : files_) size_bytes += sectors->size() * kSectorBytes;
  return size_bytes;
}

SimulatedCacheDirectory::Image SimulatedCacheDirectory::CopyImage() const {
  Image image;
  for (const auto& [name, sectors] : files_) image[name] = *sectors;
  return image;
}

void SimulatedCacheDirectory::RestoreImage(const Image& image) {
  for (const auto& [name, sectors] : files_) sectors->clear();
  std::erase_if(files_, [&](const auto& file) { return !image.contains(file.first); });
  for (const auto& [name, sectors] : image)
    *files_.try_emplace(name, std::make_shared<Sectors>()).first->second = sectors;
}

void SimulatedCacheDirectory::DamageSectors(uint64_t interval) {
  for (const auto& [name, sectors] : files_) {
    for (auto& [offset, bytes] : *sectors) {
      if (GenerateRandom() % interval == 0) bytes[GenerateRandom() % bytes.size()] ^= 1;
    }
  }
}

}  // namespace wakedb
