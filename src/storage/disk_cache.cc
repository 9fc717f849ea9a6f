#include "storage/disk_cache.h"

#include "base/bytes.h"
#include "base/metrics.h"

namespace wakedb {
namespace {

constexpr size_t kMaxPendingWrites = 64;
// Bounds the index in memory to about 2% of the capacity.
constexpr size_t kMinExtentBytes = 8 * kKiB;

}  // namespace

bool DiskCache::ReadBlock(const CacheKey& key, std::string& output) {
  static auto& hit_count =
      RegisterCounter("wakedb_disk_cache_hits_total", "Blocks found in the disk cache.");
  Extent extent;
  {
    const std::lock_guard lock(mutex_);
    if (const auto entry = extents_.find(key); entry != extents_.end()) extent = entry->second;
  }
  if (!extent.is_written) return false;
  hit_count.Increment();
  output.resize(output.size() + extent.size);
  return file_->ReadAt(extent.position % capacity_bytes_, std::span(output).last(extent.size))
      .has_value();
}

void DiskCache::InsertBlock(const CacheKey& key, std::string_view bytes) {
  const size_t reserved_bytes = std::max(bytes.size(), kMinExtentBytes);
  const std::lock_guard lock(mutex_);
  if (reserved_bytes > capacity_bytes_ || pending_write_count_ == kMaxPendingWrites) return;
  const uint64_t bytes_until_wrap = capacity_bytes_ - end_position_ % capacity_bytes_;
  const uint64_t position =
      end_position_ + (reserved_bytes > bytes_until_wrap ? bytes_until_wrap : 0);
  end_position_ = position + reserved_bytes;
  extents_[key] = {position, bytes.size()};
  keys_by_position_.emplace_back(position, key);
  while (keys_by_position_.front().first + capacity_bytes_ < end_position_) {
    const auto& [oldest_position, oldest_key] = keys_by_position_.front();
    if (FindExtent(oldest_key, oldest_position)) extents_.erase(oldest_key);
    keys_by_position_.pop_front();
  }
  ++pending_write_count_;
  SpawnFiber([this, self = shared_from_this(), key, position, block = std::string(bytes)] {
    const Status status = WriteBytes(position, block);
    const std::lock_guard completion_lock(mutex_);
    --pending_write_count_;
    if (Extent* extent = FindExtent(key, position)) extent->is_written = status.has_value();
  });
}

void DiskCache::EraseDatabase(DatabaseId database_id) {
  const std::lock_guard lock(mutex_);
  auto entry = extents_.lower_bound({database_id});
  while (entry != extents_.end() && entry->first.database_id == database_id) {
    entry = extents_.erase(entry);
  }
}

Status DiskCache::WriteBytes(uint64_t position, std::string_view bytes) {
  // One write at a time, so that a stalled disk occupies only one thread of the pool.
  const std::lock_guard lock(write_mutex_);
  if (!file_) {
    ASSIGN_OR_RETURN(file_, GetRuntime().GetDisk().CreateTemporaryFile());
  }
  return file_->WriteAt(position % capacity_bytes_, bytes);
}

DiskCache::Extent* DiskCache::FindExtent(const CacheKey& key, uint64_t position) {
  const auto entry = extents_.find(key);
  return entry != extents_.end() && entry->second.position == position ? &entry->second : nullptr;
}

}  // namespace wakedb
