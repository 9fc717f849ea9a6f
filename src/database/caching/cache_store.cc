#include "database/caching/cache_store.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/log_rate_limiter.h"
#include "database/purge/purged_ids.h"
#include "storage/cache/cached_database.h"
#include "storage/cache/copy_policy.h"
#include "storage/layer/layer_download.h"

namespace wakedb {
namespace {

constexpr size_t kMaxQueuedUpdateCount = 4096;
// Each running update holds one part.
constexpr size_t kMemoryPerUpdateBytes = 128 * kMiB;
constexpr size_t kMaxUpdateConcurrency = 8;
constexpr Duration kRequestTimeout = 20s;
constexpr Duration kBacklogPause = 250ms;

// So a database in use is renewed, and an unused one removed, within a quarter of the expiry.
constexpr int kSweepsPerExpiry = 4;
// Bounds how long a purge can have missed a copy.
constexpr Duration kMaxSweepInterval = 1h;
constexpr Duration kMinSweepInterval = 1s;
constexpr size_t kSweepConcurrency = 4;

StoreContext MakeContext(DatabaseId database_id) {
  return {GetTime() + kRequestTimeout, StorePriority::kBackground, database_id.low};
}

void ReportError(const Error& error) {
  static LogRateLimiter limiter;
  static auto& error_count = RegisterCounter("wakedb_cache_store_errors_total",
                                             "Failed updates and sweeps of cache_store.");
  error_count.Increment();
  if (limiter.AdmitLine({}, GetTime()))
    spdlog::warn("cache_store_failed error={:?}", error.message);
}

}  // namespace

void CacheStore::StartFibers() {
  const StorageOptions& options = node_.options.storage;
  const size_t concurrency = std::clamp<size_t>(options.memory_cache_bytes / kMemoryPerUpdateBytes,
                                                1, kMaxUpdateConcurrency);
  for (size_t index = 0; index < concurrency; ++index)
    SpawnFiberOnAnyWorker([this] { RunUpdates(); }, {WorkClass::kBackground});
  const Duration interval = std::clamp(options.cache_store_expiry / kSweepsPerExpiry,
                                       kMinSweepInterval, kMaxSweepInterval);
  SpawnFiberOnAnyWorker(
      [this, interval] {
        // The first sweep is early, so that frequent restarts do not prevent it.
        for (SleepFor(AddJitter(interval / 60));; SleepFor(interval)) {
          if (const Status swept = SweepPartitions(); !swept) ReportError(swept.error());
        }
      },
      {WorkClass::kBackground});
}

bool CacheStore::NeedsRenewal(const CacheDirectoryObject& directory) const {
  const WallTime now = GetWallTime();
  const auto interval = std::chrono::ceil<WallTime::duration>(
      node_.options.storage.cache_store_expiry / kSweepsPerExpiry);
  // The writer's clock may be ahead.
  return !directory.layers.empty() &&
         (directory.write_time < now - interval || directory.write_time > now + interval);
}

bool CacheStore::QueueUpdate(Update update) {
  const std::lock_guard lock(mutex_);
  if (updates_.size() >= kMaxQueuedUpdateCount || !updating_ids_.insert(update.database_id).second)
    return false;
  updates_.push_back(std::move(update));
  update_queued_.NotifyOne();
  return true;
}

void CacheStore::CancelUpdates(DatabaseId database_id) {
  const std::lock_guard lock(mutex_);
  const auto is_cancelled = [&](const Update& update) { return update.database_id == database_id; };
  if (std::erase_if(updates_, is_cancelled) > 0) updating_ids_.erase(database_id);
}

void CacheStore::RunUpdates() {
  while (true) {
    std::unique_lock lock(mutex_);
    update_queued_.WaitUntil(lock, kNoDeadline, [&] { return !updates_.empty(); });
    const Update update = std::move(updates_.front());
    updates_.pop_front();
    lock.unlock();
    CacheDirectoryObject directory;
    bool is_cancelled = false;
    const auto apply_update = [&](const VersionedManifest& stored,
                                  const std::stop_token& stop_token) -> Status {
      auto applied = ApplyUpdate(update, stored.manifest, stop_token);
      is_cancelled = stop_token.stop_requested();
      ASSIGN_OR_RETURN(directory, std::move(applied));
      return {};
    };
    const Status status = fills_.RunFill(update.name, update.database_id, apply_update);
    if (!status && !is_cancelled && !status.HasError(ErrorCode::kNotFound))
      ReportError(status.error());
    lock.lock();
    updating_ids_.erase(update.database_id);
    lock.unlock();
    if (update.handle_result) update.handle_result(status ? &directory : nullptr);
  }
}

Result<CacheDirectoryObject> CacheStore::ApplyUpdate(const Update& update, const Manifest& manifest,
                                                     const std::stop_token& stop_token) {
  const DatabaseId database_id = manifest.database_id;
  std::vector<CachedObjectInfo> valid_layers;
  for (const LayerInfo& layer : manifest.snapshot.layers) {
    const CachedObjectInfo info = DescribeLayer(layer);
    if (std::ranges::count(update.damaged_layers, info.fingerprint) == 0)
      valid_layers.push_back(info);
  }
  ASSIGN_OR_RETURN(CacheDirectoryObject stored,
                   bucket_.ReadDirectory(database_id, MakeContext(database_id)));
  ASSIGN_OR_RETURN(std::vector<uint64_t> layers,
                   bucket_.RetainLayers(database_id, valid_layers, MakeContext(database_id)));
  const auto write_directory = [&]() -> Status {
    if (stored.layers == layers && !NeedsRenewal(stored)) return {};
    RETURN_IF_ERROR(CheckNotCancelled(stop_token));
    stored = {layers, GetWallTime()};
    return bucket_.WriteDirectory(database_id, stored, MakeContext(database_id));
  };
  RETURN_IF_ERROR(write_directory());
  const bool copies_all =
      update.copies_all || manifest.cache_policy == DatabaseCachePolicy::kAlways;
  for (const LayerInfo& layer : manifest.snapshot.layers | std::views::reverse) {
    const uint64_t fingerprint = DescribeLayer(layer).fingerprint;
    if (std::ranges::binary_search(layers, fingerprint) ||
        (!copies_all && std::ranges::count(update.missed_layers, fingerprint) == 0)) {
      continue;
    }
    RETURN_IF_ERROR(CopyLayer(manifest, layer, stop_token));
    layers.insert(std::ranges::lower_bound(layers, fingerprint), fingerprint);
    // Readers need not wait for the rest of a large database.
    if (layer.size_bytes > kCopyChunkBytes) RETURN_IF_ERROR(write_directory());
  }
  RETURN_IF_ERROR(write_directory());
  return stored;
}

Status CacheStore::CopyLayer(const Manifest& manifest, const LayerInfo& layer,
                             const std::stop_token& stop_token) {
  static auto& copied_bytes = RegisterCounter("wakedb_cache_store_copied_bytes_total",
                                              "Bytes of layers copied to cache_store.");
  const DatabaseId database_id = manifest.database_id;
  ObjectStore& home = node_.stores.GetStore(manifest.home_region);
  for (uint64_t offset = 0; offset < layer.size_bytes; offset += kCopyChunkBytes) {
    while (GetRuntime().HasWakeBacklog() && !stop_token.stop_requested()) SleepFor(kBacklogPause);
    const ByteRange range{offset, std::min(kCopyChunkBytes, layer.size_bytes - offset)};
    RETURN_IF_ERROR(CheckNotCancelled(stop_token));
    ASSIGN_OR_RETURN(std::string bytes, DownloadLayerRange(home, database_id, layer.id, range,
                                                           MakeContext(database_id)));
    RETURN_IF_ERROR(CheckNotCancelled(stop_token));
    RETURN_IF_ERROR(bucket_.WritePart(database_id, DescribeLayer(layer), offset, std::move(bytes),
                                      MakeContext(database_id)));
    copied_bytes.Increment(range.size);
  }
  return {};
}

// The purge jobs cover what an erasure has missed: a fork's copies of its purged source, a late
// PUT, and a region that had no node.
Status CacheStore::SweepPartitions() {
  static auto& used_bytes =
      RegisterGauge("wakedb_cache_store_used_bytes",
                    "Bytes in this node's partitions of cache_store at its last sweep.");
  const NodeInfo& local_node = node_.GetLocalNode();
  if (node_.GetFormatLevel() < FormatLevel::kV4) return {};
  const StoreContext context{GetTime() + kMaxSweepInterval, StorePriority::kBackground};
  absl::flat_hash_set<UniqueId> purged_ids;
  // Expiry must not depend on the default bucket.
  Status listed = VisitPurgedIds(node_.stores, [&](UniqueId id) { purged_ids.insert(id); },
                                 {GetTime() + 5min, StorePriority::kBackground});
  const WallTime min_time =
      node_.clock.GetCurrentTime() -
      std::chrono::ceil<WallTime::duration>(node_.options.storage.cache_store_expiry);
  uint64_t total_bytes = 0;
  const auto sweep_partition = [&](size_t index) -> Status {
    const NodeRef placement =
        node_.membership.GetPlacement(local_node.region, fmt::format("copies/{}", index));
    if (!placement || placement->id != local_node.id) return {};
    ASSIGN_OR_RETURN(const uint64_t size_bytes,
                     bucket_.SweepPartition(index, min_time, purged_ids, context));
    total_bytes += size_bytes;
    return {};
  };
  RETURN_IF_ERROR(
      RunConcurrently(CacheBucket::kPartitionCount, kSweepConcurrency, sweep_partition));
  used_bytes.Set(total_bytes);
  return listed;
}

}  // namespace wakedb
