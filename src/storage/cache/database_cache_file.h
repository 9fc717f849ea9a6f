#pragma once

#include <absl/base/thread_annotations.h>

#include <functional>
#include <mutex>

#include "base/envelope.h"
#include "runtime/sync.h"
#include "storage/cache/cache_summary.h"
#include "storage/cache/copy_policy.h"
#include "storage/cache/extent_map.h"
#include "storage/cache/write_budget.h"

namespace wakedb {

// See docs/formats/storage.md. A file with another version is removed.
struct CacheFileHeader {
  static constexpr ObjectFormat kFormat{"WKDC", 1};

  CacheSummary summary;
  ExtentMap extents;
  // An encoded VersionedManifest, or empty.
  std::string manifest;

  WAKEDB_FIELDS(summary, extents, manifest)
};

// Counts and logs a fault of the disk.
void ReportCacheError(DatabaseId database_id, const Error& error);

// One database's file in the disk cache. It stores what it is given, and decides nothing. Its reads
// can return damaged bytes, so each reader verifies a checksum. Thread-safe.
class DatabaseCacheFile {
 public:
  struct Write {
    CachedObjectInfo info;
    uint64_t offset = 0;
    // Bytes beyond the object's size are ignored.
    SharedBytes bytes;
    WriteBudget::Permit permit;
  };
  using ChunkSource = std::function<Result<std::string>(ByteRange)>;

  static constexpr uint64_t kChunkBytes = kCopyChunkBytes;

  // If the file `exists`, it is empty until LoadHeader() has succeeded.
  DatabaseCacheFile(CacheDirectory& directory, DatabaseId database_id, bool exists)
      : directory_(directory), database_id_(database_id), exists_(exists), is_loaded_(!exists) {}

  // Calls must not overlap. Returns the stored summary, or nothing if the disk fails or is slow.
  std::optional<CacheSummary> LoadHeader(TimePoint deadline);
  bool IsLoaded() const { return is_loaded_; }
  // Whether the file is missing or unreadable, so that only RemoveFile() helps.
  bool IsLost() const { return is_lost_; }

  // These never suspend.
  bool ContainsRange(uint64_t fingerprint, ByteRange range);
  std::optional<CachedObjectInfo> FindObject(uint64_t fingerprint);
  uint64_t CountStoredBytes(uint64_t fingerprint);
  // Ascending by fingerprint, with whether the file has all of it.
  std::vector<std::pair<CachedObjectInfo, bool>> ListObjects();
  // Sets `used_bytes`, and adds to `storage_ids`.
  void DescribeContent(CacheSummary& summary);
  std::string GetManifest();
  void SetManifest(std::string manifest);
  void EraseObjects(absl::FunctionRef<bool(const CachedObjectInfo&)> predicate);
  // Makes SaveChanges() discard what a killed process wrote without naming it in the header.
  void FreeUnusedRanges(uint64_t file_size_bytes);
  void QueueWrite(Write write);
  uint64_t CountQueuedBytes();
  void DropQueuedWrites();

  // Returns nothing if the file lacks a part of `range`, or if the disk fails or is slow.
  std::optional<std::string> ReadRange(uint64_t fingerprint, ByteRange range);

  // These need IsLoaded().
  // Stores the queued ranges that the file lacks, with one write.
  Status AppendQueuedWrites();
  // Stores a whole object in one extent, which replaces its others. After a failure, so do the
  // chunks before it if they are more than the file had.
  Status AppendObject(const CachedObjectInfo& info, const ChunkSource& read_chunk);
  // Writes the header if the content has changed or if `has_new_summary`, and returns its size. It
  // discards freed sectors one call later, when no read of them is running.
  Result<size_t> SaveChanges(absl::FunctionRef<CacheSummary()> get_summary, bool has_new_summary);
  bool HasUnsavedChanges();

  // Later writes start a new file. Fails if a write is still running at `deadline`.
  Status RemoveFile(TimePoint deadline);

 private:
  Result<std::shared_ptr<CacheFile>> OpenFile(TimePoint deadline);
  Result<CacheSummary> ReadHeader(TimePoint deadline);
  // `generation` is that of the start of the read.
  void RecordReadError(const Error& error, uint64_t generation);
  // Needs `write_permit_`.
  Status WriteParts(uint64_t offset, std::span<const std::string_view> parts);

  CacheDirectory& directory_;
  const DatabaseId database_id_;
  // Held to create, write or remove the file.
  Semaphore write_permit_{1};
  std::atomic<bool> exists_;
  std::atomic<bool> is_loaded_;
  std::atomic<bool> is_lost_ = false;

  std::mutex mutex_;
  std::weak_ptr<CacheFile> file_ ABSL_GUARDED_BY(mutex_);
  // Counts the removals, so that an operation that spans one changes nothing.
  uint64_t generation_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_removing_ ABSL_GUARDED_BY(mutex_) = false;
  ExtentMap extents_ ABSL_GUARDED_BY(mutex_);
  std::string manifest_ ABSL_GUARDED_BY(mutex_);
  uint64_t header_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  bool has_changed_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<Write> queued_writes_ ABSL_GUARDED_BY(mutex_);
  std::vector<FileRange> freed_ranges_ ABSL_GUARDED_BY(mutex_);
  std::vector<FileRange> discardable_ranges_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
