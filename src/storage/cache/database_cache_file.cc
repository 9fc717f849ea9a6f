#include "storage/cache/database_cache_file.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/log_rate_limiter.h"
#include "storage/cache/cache_metrics.h"

namespace wakedb {
namespace {

// The size of the header precedes it.
constexpr size_t kSizePrefixBytes = sizeof(uint32_t);
// Holds nearly every header.
constexpr uint64_t kFirstReadBytes = 32 * kKiB;
// Bounds the header. A database with more scattered blocks has earned copies of its layers.
constexpr size_t kMaxExtentCount = 8192;

// A read may take about as long as a GET of the same size.
TimePoint MakeReadDeadline(uint64_t size_bytes) {
  return GetTime() + 50ms + 20ms * static_cast<int64_t>(size_bytes) / int64_t{kMiB};
}

}  // namespace

void ReportCacheError(DatabaseId database_id, const Error& error) {
  static LogRateLimiter limiter;
  GetDiskCacheMetrics().errors.Increment();
  if (limiter.AdmitLine({}, GetTime())) {
    spdlog::warn("disk_cache_failed database_id={} error={:?}", database_id.ToString(),
                 error.message);
  }
}

Result<std::shared_ptr<CacheFile>> DatabaseCacheFile::OpenFile(TimePoint deadline) {
  uint64_t generation = 0;
  {
    const std::lock_guard lock(mutex_);
    if (auto file = file_.lock()) return file;
    generation = generation_;
  }
  ASSIGN_OR_RETURN(auto file, directory_.OpenFile(database_id_.ToString(),
                                                  CacheDirectory::OpenMode::kExisting, deadline));
  const std::lock_guard lock(mutex_);
  if (generation == generation_) file_ = file;
  return file;
}

void DatabaseCacheFile::RecordReadError(const Error& error, uint64_t generation) {
  const std::lock_guard lock(mutex_);
  if (error.code == ErrorCode::kNotFound && (is_removing_ || generation != generation_)) return;
  ReportCacheError(database_id_, error);
  if (error.code != ErrorCode::kTimeout && error.code != ErrorCode::kOverloaded) is_lost_ = true;
}

std::optional<CacheSummary> DatabaseCacheFile::LoadHeader(TimePoint deadline) {
  if (is_lost_) return std::nullopt;
  std::unique_lock lock(mutex_);
  const uint64_t generation = generation_;
  lock.unlock();
  Result<CacheSummary> summary = ReadHeader(deadline);
  if (summary) return *std::move(summary);
  RecordReadError(summary.error(), generation);
  return std::nullopt;
}

Result<CacheSummary> DatabaseCacheFile::ReadHeader(TimePoint deadline) {
  ASSIGN_OR_RETURN(const auto file, OpenFile(deadline));
  ASSIGN_OR_RETURN(std::string bytes, file->ReadRange({0, kFirstReadBytes}, deadline));
  const uint64_t size_bytes =
      std::min(kSizePrefixBytes + ByteReader(bytes).ReadFixed<uint32_t>(), kMaxCacheHeaderBytes);
  if (size_bytes > bytes.size()) {
    ASSIGN_OR_RETURN(bytes, file->ReadRange({0, size_bytes}, deadline));
  }
  bytes.resize(size_bytes);
  ASSIGN_OR_RETURN(auto header,
                   DecodeObject<CacheFileHeader>(std::string_view(bytes).substr(kSizePrefixBytes),
                                                 "the header of a file in cache_dir"));
  if (header.summary.database_id != database_id_ || !header.summary.hits.IsValid() ||
      !header.summary.misses.IsValid() || !header.extents.IsValid()) {
    return MakeError(ErrorCode::kCorrupt, "the header of a file in cache_dir is invalid");
  }
  {
    const std::lock_guard lock(mutex_);
    // The file was removed meanwhile.
    if (is_loaded_) return CacheSummary{.database_id = database_id_};
    extents_ = std::move(header.extents);
    if (!has_changed_) manifest_ = std::move(header.manifest);
    header_bytes_ = RoundUpToSector(size_bytes);
    is_loaded_ = true;
  }
  DescribeContent(header.summary);
  return std::move(header.summary);
}

bool DatabaseCacheFile::ContainsRange(uint64_t fingerprint, ByteRange range) {
  const std::lock_guard lock(mutex_);
  return !extents_.LocateRange(fingerprint, range).empty();
}

std::optional<CachedObjectInfo> DatabaseCacheFile::FindObject(uint64_t fingerprint) {
  const std::lock_guard lock(mutex_);
  const ExtentMap::Object* const object = extents_.FindObject(fingerprint);
  return object ? std::optional(object->info) : std::nullopt;
}

uint64_t DatabaseCacheFile::CountStoredBytes(uint64_t fingerprint) {
  const std::lock_guard lock(mutex_);
  const ExtentMap::Object* const object = extents_.FindObject(fingerprint);
  return object ? object->CountStoredBytes() : 0;
}

std::vector<std::pair<CachedObjectInfo, bool>> DatabaseCacheFile::ListObjects() {
  const std::lock_guard lock(mutex_);
  std::vector<std::pair<CachedObjectInfo, bool>> objects;
  for (const ExtentMap::Object& object : extents_.GetObjects())
    objects.emplace_back(object.info, object.CountStoredBytes() == object.info.size_bytes);
  return objects;
}

void DatabaseCacheFile::DescribeContent(CacheSummary& summary) {
  const std::lock_guard lock(mutex_);
  if (!is_loaded_) return;
  summary.used_bytes =
      exists_ ? std::max(header_bytes_, kSectorBytes) + extents_.CountAllocatedBytes() : 0;
  for (const ExtentMap::Object& object : extents_.GetObjects())
    summary.AddStorageId(object.info.storage_id);
}

std::string DatabaseCacheFile::GetManifest() {
  const std::lock_guard lock(mutex_);
  return manifest_;
}

void DatabaseCacheFile::SetManifest(std::string manifest) {
  const std::lock_guard lock(mutex_);
  manifest_ = std::move(manifest);
  has_changed_ = true;
}

void DatabaseCacheFile::EraseObjects(absl::FunctionRef<bool(const CachedObjectInfo&)> predicate) {
  const std::lock_guard lock(mutex_);
  for (size_t index = extents_.GetObjects().size(); index-- > 0;) {
    const CachedObjectInfo& info = extents_.GetObjects()[index].info;
    if (!predicate(info)) continue;
    extents_.EraseObject(info.fingerprint, freed_ranges_);
    has_changed_ = true;
  }
}

void DatabaseCacheFile::FreeUnusedRanges(uint64_t file_size_bytes) {
  const std::lock_guard lock(mutex_);
  discardable_ranges_ = extents_.ClaimUnusedRanges(file_size_bytes);
}

void DatabaseCacheFile::QueueWrite(Write write) {
  const std::lock_guard lock(mutex_);
  queued_writes_.push_back(std::move(write));
}

uint64_t DatabaseCacheFile::CountQueuedBytes() {
  const std::lock_guard lock(mutex_);
  uint64_t size_bytes = 0;
  for (const Write& write : queued_writes_) size_bytes += RoundUpToSector(write.bytes->size());
  return size_bytes;
}

void DatabaseCacheFile::DropQueuedWrites() {
  const std::lock_guard lock(mutex_);
  queued_writes_.clear();
}

std::optional<std::string> DatabaseCacheFile::ReadRange(uint64_t fingerprint, ByteRange range) {
  absl::InlinedVector<FileRange, 1> parts;
  uint64_t generation = 0;
  {
    const std::lock_guard lock(mutex_);
    generation = generation_;
    parts = extents_.LocateRange(fingerprint, range);
  }
  if (parts.empty() || is_lost_ || directory_.IsStalled()) return std::nullopt;
  const auto read_parts = [&]() -> Result<std::string> {
    ASSIGN_OR_RETURN(const auto file, OpenFile(MakeReadDeadline(0)));
    std::string bytes;
    for (const FileRange& part : parts) {
      ASSIGN_OR_RETURN(std::string part_bytes, file->ReadRange(part, MakeReadDeadline(part.size)));
      if (parts.size() == 1) return part_bytes;
      bytes += part_bytes;
    }
    return bytes;
  };
  Result<std::string> bytes = read_parts();
  if (bytes) return *std::move(bytes);
  RecordReadError(bytes.error(), generation);
  return std::nullopt;
}

Status DatabaseCacheFile::WriteParts(uint64_t offset, std::span<const std::string_view> parts) {
  if (!exists_) {
    ASSIGN_OR_RETURN(auto file,
                     directory_.OpenFile(database_id_.ToString(),
                                         CacheDirectory::OpenMode::kTruncated, kNoDeadline));
    const std::lock_guard lock(mutex_);
    file_ = file;
    exists_ = has_changed_ = true;
  }
  const Result<std::shared_ptr<CacheFile>> file = OpenFile(kNoDeadline);
  if (file.HasError(ErrorCode::kNotFound)) is_lost_ = true;
  RETURN_IF_ERROR(file);
  RETURN_IF_ERROR((*file)->WriteParts(offset, parts));
  for (const std::string_view part : parts)
    GetDiskCacheMetrics().written_bytes.Increment(RoundUpToSector(part.size()));
  return {};
}

Status DatabaseCacheFile::AppendQueuedWrites() {
  write_permit_.AcquirePermit();
  const absl::Cleanup release_permit = [&] { write_permit_.ReleasePermit(); };
  std::vector<std::pair<CachedObjectInfo, ExtentMap::Extent>> new_extents;
  std::vector<std::string_view> parts;
  std::vector<Write> writes;
  {
    const std::lock_guard lock(mutex_);
    writes = std::exchange(queued_writes_, {});
    if (writes.empty()) return {};
    const bool accepts_parts = extents_.CountExtents() < kMaxExtentCount;
    for (const auto& [info, offset, bytes, permit] : writes) {
      const ByteRange range{offset, std::min(bytes->size(), info.size_bytes - offset)};
      if (!accepts_parts && range.size < info.size_bytes) continue;
      for (const ByteRange gap : extents_.FindGaps(info.fingerprint, range)) {
        new_extents.push_back({info, {gap.offset, gap.size, extents_.AllocateRange(gap.size)}});
        parts.push_back(SliceBytes(*bytes, {gap.offset - offset, gap.size}));
      }
    }
  }
  if (parts.empty()) return {};
  const Status written = WriteParts(new_extents.front().second.file_offset, parts);
  const std::lock_guard lock(mutex_);
  for (const auto& [info, extent] : new_extents) {
    if (!written || !extents_.AddExtent(info, extent))
      freed_ranges_.push_back({extent.file_offset, RoundUpToSector(extent.size)});
  }
  has_changed_ = true;
  return written;
}

Status DatabaseCacheFile::AppendObject(const CachedObjectInfo& info,
                                       const ChunkSource& read_chunk) {
  uint64_t generation = 0;
  uint64_t file_offset = 0;
  {
    const std::lock_guard lock(mutex_);
    generation = generation_;
    file_offset = extents_.AllocateRange(info.size_bytes);
  }
  const auto append_chunk = [&](uint64_t offset) -> Status {
    ASSIGN_OR_RETURN(const std::string bytes,
                     read_chunk({offset, std::min(kChunkBytes, info.size_bytes - offset)}));
    write_permit_.AcquirePermit();
    const absl::Cleanup release_permit = [&] { write_permit_.ReleasePermit(); };
    if (const std::lock_guard lock(mutex_); generation != generation_)
      return MakeError(ErrorCode::kFenced, "the file was removed during a copy");
    return WriteParts(file_offset + offset, std::array{std::string_view(bytes)});
  };
  Status status;
  uint64_t copied_bytes = 0;
  while (copied_bytes < info.size_bytes && (status = append_chunk(copied_bytes)))
    copied_bytes = std::min(copied_bytes + kChunkBytes, info.size_bytes);
  const std::lock_guard lock(mutex_);
  if (generation != generation_) return status;
  const ExtentMap::Object* const stored = extents_.FindObject(info.fingerprint);
  if (!status && stored != nullptr && copied_bytes <= stored->CountStoredBytes()) copied_bytes = 0;
  if (copied_bytes > 0) {
    extents_.EraseObject(info.fingerprint, freed_ranges_);
    extents_.AddExtent(info, {0, copied_bytes, file_offset});
  }
  if (!status) {
    freed_ranges_.push_back(
        {file_offset + copied_bytes, RoundUpToSector(info.size_bytes) - copied_bytes});
  }
  has_changed_ = true;
  return status;
}

Result<size_t> DatabaseCacheFile::SaveChanges(absl::FunctionRef<CacheSummary()> get_summary,
                                              bool has_new_summary) {
  write_permit_.AcquirePermit();
  const absl::Cleanup release_permit = [&] { write_permit_.ReleasePermit(); };
  const CacheSummary summary = get_summary();
  std::optional<CacheFileHeader> header;
  std::vector<FileRange> ranges;
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(has_changed_, false) || has_new_summary)
      header = CacheFileHeader{summary, extents_, manifest_};
    ranges = std::exchange(discardable_ranges_, std::exchange(freed_ranges_, {}));
  }
  // A fork can be local with no data of its own.
  if (!exists_ && !summary.is_local) return 0;
  std::string bytes;
  Status saved;
  if (header) {
    const std::string encoded = EncodeObject(*header);
    AppendFixed<uint32_t>(bytes, encoded.size());
    bytes += encoded;
    // A header that is cut off makes the next load remove the file.
    bytes.resize(std::min(bytes.size(), kMaxCacheHeaderBytes));
    saved = WriteParts(0, std::array{std::string_view(bytes)});
    const std::lock_guard lock(mutex_);
    has_changed_ |= !saved;
    header_bytes_ = std::max(header_bytes_, RoundUpToSector(bytes.size()));
  }
  // Also on a full disk. If the stored header still names them, their checksums fail.
  if (!ranges.empty()) {
    absl::Cleanup keep_ranges = [&] {
      const std::lock_guard lock(mutex_);
      discardable_ranges_.insert(discardable_ranges_.end(), ranges.begin(), ranges.end());
    };
    ASSIGN_OR_RETURN(const auto file, OpenFile(kNoDeadline));
    RETURN_IF_ERROR(file->DiscardRanges(ranges));
    std::move(keep_ranges).Cancel();
  }
  RETURN_IF_ERROR(saved);
  return bytes.size();
}

bool DatabaseCacheFile::HasUnsavedChanges() {
  const std::lock_guard lock(mutex_);
  return has_changed_ || !queued_writes_.empty() || !freed_ranges_.empty() ||
         !discardable_ranges_.empty();
}

Status DatabaseCacheFile::RemoveFile(TimePoint deadline) {
  if (!write_permit_.AcquirePermit(deadline))
    return MakeError(ErrorCode::kUnavailable, "a write to cache_dir has not finished");
  const absl::Cleanup release_permit = [&] { write_permit_.ReleasePermit(); };
  std::unique_lock lock(mutex_);
  is_removing_ = true;
  lock.unlock();
  const Status removed = exists_ ? directory_.RemoveFile(database_id_.ToString()) : Status();
  lock.lock();
  is_removing_ = false;
  RETURN_IF_ERROR(removed);
  ++generation_;
  file_.reset();
  extents_ = {};
  manifest_.clear();
  header_bytes_ = 0;
  queued_writes_.clear();
  freed_ranges_.clear();
  discardable_ranges_.clear();
  exists_ = is_lost_ = has_changed_ = false;
  is_loaded_ = true;
  return {};
}

}  // namespace wakedb
