#include "storage/disk_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/metrics.h"

namespace wakedb {
namespace {

constexpr size_t kMaxPendingWrites = 64;
// Bounds the index in memory to about 2% of the capacity.
constexpr size_t kMinExtentBytes = 8 * kKiB;
constexpr Duration kReadTimeout = 1s;
constexpr Duration kMinRecoveryDelay = 1min;
constexpr Duration kMaxRecoveryDelay = 1h;

}  // namespace

bool DiskCache::ReadBlock(const CacheKey& key, std::string& output) {
  static auto& hit_count =
      RegisterCounter("wakedb_disk_cache_hits_total", "Blocks found in the disk cache.");
  std::unique_lock lock(mutex_);
  const auto entry = extents_.find(key);
  if (entry == extents_.end() || !entry->second.is_written || stalled_read_count_ > 0) return false;
  const uint64_t offset = entry->second.position % capacity_bytes_;
  const size_t size = entry->second.size;
  const std::shared_ptr<TemporaryFile> file = file_;
  lock.unlock();
  hit_count.Increment();
  // A disk read cannot be cancelled, so it has its own fiber and buffer.
  const auto block = std::make_shared<Future<std::string>>();
  SpawnFiber([self = shared_from_this(), file, block, offset, size] {
    std::string bytes(size, '\0');
    if (!file->ReadAt(offset, bytes)) bytes.clear();
    if (!block->SetValue(std::move(bytes))) --self->stalled_read_count_;
  });
  if (!block->WaitForValue(GetTime() + kReadTimeout) && block->SetValue({})) ++stalled_read_count_;
  const std::string& bytes = *block->WaitForValue();
  output += bytes;
  return bytes.size() == size;
}

void DiskCache::InsertBlock(const CacheKey& key, std::string_view bytes) {
  const size_t reserved_bytes = std::max(bytes.size(), kMinExtentBytes);
  const std::lock_guard lock(mutex_);
  const uint64_t usable_bytes =
      GetTime() < recovery_time_ ? reduced_capacity_bytes_ : capacity_bytes_;
  if (reserved_bytes > usable_bytes || pending_write_count_ == kMaxPendingWrites) return;
  const uint64_t end_offset = end_position_ % capacity_bytes_;
  const uint64_t position =
      end_position_ +
      (end_offset + reserved_bytes > usable_bytes ? capacity_bytes_ - end_offset : 0);
  end_position_ = position + reserved_bytes;
  extents_[key] = {position, bytes.size()};
  inserted_ids_.insert(key.database_id);
  keys_by_position_.emplace_back(position, key);
  while (keys_by_position_.front().first + capacity_bytes_ < end_position_) {
    const auto& [oldest_position, oldest_key] = keys_by_position_.front();
    if (FindExtent(oldest_key, oldest_position)) extents_.erase(oldest_key);
    keys_by_position_.pop_front();
  }
  ++pending_write_count_;
  SpawnFiber([this, self = shared_from_this(), key, position, block = std::string(bytes)] {
    WriteBlock(key, position, block);
    const std::lock_guard completion_lock(mutex_);
    --pending_write_count_;
  });
}

void DiskCache::EraseDatabase(DatabaseId database_id) {
  const std::lock_guard lock(mutex_);
  auto entry = extents_.lower_bound({database_id});
  while (entry != extents_.end() && entry->first.database_id == database_id) {
    entry = extents_.erase(entry);
  }
}

void DiskCache::PurgeDatabase(DatabaseId database_id) {
  const std::lock_guard write_lock(write_mutex_);
  const std::lock_guard lock(mutex_);
  if (inserted_ids_.contains(database_id)) DiscardFileLocked();
}

void DiskCache::WriteBlock(const CacheKey& key, uint64_t position, std::string_view bytes) {
  // One write at a time, so that a stalled disk occupies only one thread of the pool.
  const std::lock_guard write_lock(write_mutex_);
  if (const std::lock_guard lock(mutex_); !FindExtent(key, position)) return;
  const uint64_t offset = position % capacity_bytes_;
  const auto write_bytes = [&]() -> Status {
    if (!file_) {
      ASSIGN_OR_RETURN(auto file, GetRuntime().GetDisk().CreateTemporaryFile());
      const std::lock_guard lock(mutex_);
      file_ = std::move(file);
    }
    return file_->WriteAt(offset, bytes);
  };
  if (const Status status = write_bytes(); !status)
    return ShrinkAfterFailure(offset, status.error());
  const std::lock_guard lock(mutex_);
  if (Extent* extent = FindExtent(key, position)) extent->is_written = true;
}

void DiskCache::ShrinkAfterFailure(uint64_t failed_offset, const Error& error) {
  const std::lock_guard lock(mutex_);
  reduced_capacity_bytes_ = failed_offset / 2;
  recovery_delay_ = std::clamp(2 * recovery_delay_, kMinRecoveryDelay, kMaxRecoveryDelay);
  recovery_time_ = GetTime() + recovery_delay_;
  DiscardFileLocked();
  spdlog::warn("disk_cache_shrunk capacity_bytes={} recovery_seconds={} error={:?}",
               reduced_capacity_bytes_, ToSeconds(recovery_delay_), error.message);
}

void DiskCache::DiscardFileLocked() {
  file_ = nullptr;
  extents_.clear();
  inserted_ids_.clear();
  keys_by_position_.clear();
  // Restarts at offset 0. Positions keep rising, so no pending write matches a new extent.
  end_position_ += capacity_bytes_ - end_position_ % capacity_bytes_;
}

DiskCache::Extent* DiskCache::FindExtent(const CacheKey& key, uint64_t position) {
  const auto entry = extents_.find(key);
  return entry != extents_.end() && entry->second.position == position ? &entry->second : nullptr;
}

}  // namespace wakedb
