#include "storage/cache/cached_database.h"

#include <absl/cleanup/cleanup.h>

#include "storage/cache/cache_metrics.h"
#include "storage/cache/disk_cache.h"
#include "storage/cache/index_bundle.h"
#include "storage/layer_key.h"

namespace wakedb {
namespace {

constexpr Duration kLoadTimeout = 50ms;
// After this long behind its database's other reads, a read is faster from the store.
constexpr Duration kMaxReadQueueTime = 200ms;
constexpr uint64_t kMinLargeReadBytes = 64 * kKiB;
constexpr Duration kMinCopyRetryDelay = 1s;
constexpr Duration kMaxCopyRetryDelay = 1min;
// Ranks a first visit below any hit of the last weeks, and the first visits by their age.
constexpr double kFirstVisitHitCount = 0x1p-20;
// A smaller change of rank is not worth writing the header.
constexpr CacheRank kMinSavedRankChange = 0.5;

bool IsPack(const CachedObjectInfo& info) { return info.storage_id == StorageId(); }

void AddStorageIds(const StoredSnapshot& snapshot, CacheSummary& summary) {
  for (const LayerInfo& layer : snapshot.layers) summary.AddStorageId(layer.id.database_id);
}

}  // namespace

CachedObjectInfo DescribeLayer(const LayerInfo& layer) {
  return {ComputeLayerFingerprint(layer.id), layer.size_bytes, layer.id.database_id};
}

CachedDatabase::CachedDatabase(std::shared_ptr<DiskCache> cache, CacheSummary summary,
                               bool has_file)
    : cache_(std::move(cache)),
      database_id_(summary.database_id),
      file_(cache_->GetDirectory(), database_id_, has_file),
      is_local_(summary.is_local),
      summary_(std::move(summary)),
      saved_summary_(summary_) {}

CacheSummary CachedDatabase::GetSummary() {
  const std::lock_guard lock(mutex_);
  summary_.is_local = is_local_;
  file_.DescribeContent(summary_);
  return summary_;
}

bool CachedDatabase::IsLocal() const {
  return is_local_ && !file_.IsLost() && !cache_->GetDirectory().IsStalled();
}

bool CachedDatabase::IsReturning() const {
  return summary_.is_pinned || is_offered_ ||
         GetWallTime() - summary_.first_use_time >= kFirstVisitDuration;
}

void CachedDatabase::RecordActivity() {
  if (!is_scheduled_) cache_->ScheduleMaintenance(shared_from_this());
}

void CachedDatabase::BeginVisit(std::string name, DatabaseCachePolicy policy, ObjectStore& store,
                                std::shared_ptr<const StoredSnapshot> snapshot,
                                std::shared_ptr<BlockSource> block_source) {
  const bool is_pinned = policy == DatabaseCachePolicy::kAlways;
  std::vector<std::shared_ptr<CachedDatabase>> sources;
  absl::flat_hash_set<StorageId> storage_ids = {GetInitialStorageId(database_id_)};
  for (const LayerInfo& layer : snapshot->layers) {
    if (!storage_ids.insert(layer.id.database_id).second) continue;
    if (auto source = FindSource(layer.id.database_id, is_pinned)) sources.push_back(source);
  }
  const WallTime now = GetWallTime();
  bool is_outdated = false;
  {
    const std::lock_guard lock(mutex_);
    summary_.name = std::move(name);
    summary_.is_pinned = is_pinned;
    // The wall clock can step back.
    if (summary_.first_use_time == WallTime() || summary_.first_use_time > now)
      summary_.first_use_time = now;
    summary_.hits.AddValue(IsReturning() ? 1 : kFirstVisitHitCount, now);
    keeps_first_visit_ = cache_->GetWriteBudget().HasSpareCapacity() && cache_->HasSpareCpu();
    store_ = &store;
    sources_.swap(sources);
    block_source_.swap(block_source);
    is_outdated = snapshot->lineage.version > summary_.snapshot_version;
  }
  AdvanceSnapshot(snapshot);
  if (!is_outdated) return;
  // Another node has changed the database, and may have rewritten its packs.
  file_.EraseObjects(IsPack);
  UpdateLocality(ListLayers(std::move(snapshot)));
}

void CachedDatabase::AdvanceSnapshot(std::shared_ptr<const StoredSnapshot> snapshot) {
  {
    const std::lock_guard lock(mutex_);
    if (store_ == nullptr || snapshot->lineage.version < summary_.snapshot_version) return;
    for (size_t index = snapshot->layers.size(); index-- > 0 && !unlisted_layers_.empty();)
      unlisted_layers_.erase(ComputeLayerFingerprint(snapshot->layers[index].id));
    summary_.snapshot_version = snapshot->lineage.version;
    AddStorageIds(*snapshot, summary_);
    snapshot_.swap(snapshot);
    has_failed_copy_ = false;
  }
  RecordActivity();
}

bool CachedDatabase::WaitUntilLoaded() {
  if (file_.IsLoaded()) return true;
  RecordActivity();
  return !cache_->GetDirectory().IsStalled() && LoadHeader(GetTime() + kLoadTimeout);
}

bool CachedDatabase::LoadHeader(TimePoint deadline) {
  if (!load_permit_.AcquirePermit(deadline)) return false;
  const absl::Cleanup release_permit = [&] { load_permit_.ReleasePermit(); };
  if (file_.IsLoaded()) return true;
  std::optional<CacheSummary> stored = file_.LoadHeader(deadline);
  if (!stored) return false;
  const std::lock_guard lock(mutex_);
  if (summary_.snapshot_version > stored->snapshot_version) file_.EraseObjects(IsPack);
  for (const StorageId id : stored->storage_ids) summary_.AddStorageId(id);
  if (is_erased_ || !saved_summary_.name.empty()) return true;
  saved_summary_ = *std::move(stored);
  if (store_ == nullptr) {
    summary_ = saved_summary_;
    is_local_ = summary_.is_local;
  } else {
    std::tie(summary_.first_use_time, summary_.hits, summary_.misses) =
        std::tie(saved_summary_.first_use_time, saved_summary_.hits, saved_summary_.misses);
  }
  return true;
}

std::shared_ptr<CachedDatabase> CachedDatabase::FindSource(StorageId storage_id,
                                                           bool is_pinned) const {
  const std::optional<CacheSummary> source =
      cache_->FindSummary(GetUnrelocatedDatabaseId(storage_id));
  return source && (is_pinned || source->is_pinned)
             ? cache_->FindDatabase(GetUnrelocatedDatabaseId(storage_id))
             : nullptr;
}

std::shared_ptr<CachedDatabase> CachedDatabase::FindHolder(const CachedObjectInfo& layer) {
  const std::lock_guard lock(mutex_);
  for (const std::shared_ptr<CachedDatabase>& source : sources_) {
    if (GetInitialStorageId(source->GetId()) == layer.storage_id &&
        source->file_.ContainsRange(layer.fingerprint, {0, layer.size_bytes})) {
      return source;
    }
  }
  return shared_from_this();
}

std::shared_ptr<CachedDatabase> CachedDatabase::LoadHolder(const CachedObjectInfo& layer) {
  // This also keeps the header in memory for the peer's next request.
  RecordActivity();
  if (!WaitUntilLoaded()) return nullptr;
  std::unique_lock lock(mutex_);
  if (layer.storage_id != GetInitialStorageId(database_id_) &&
      std::ranges::count(sources_, GetUnrelocatedDatabaseId(layer.storage_id),
                         &CachedDatabase::GetId) == 0) {
    const bool is_pinned = summary_.is_pinned;
    lock.unlock();
    std::shared_ptr<CachedDatabase> source = FindSource(layer.storage_id, is_pinned);
    lock.lock();
    if (source && std::ranges::count(sources_, source) == 0) sources_.push_back(std::move(source));
  }
  lock.unlock();
  return WaitUntilAllLoaded() ? FindHolder(layer) : nullptr;
}

bool CachedDatabase::WaitUntilAllLoaded() {
  std::unique_lock lock(mutex_);
  const std::vector<std::shared_ptr<CachedDatabase>> sources = sources_;
  lock.unlock();
  for (const auto& source : sources) source->WaitUntilLoaded();
  return WaitUntilLoaded();
}

CachedDatabase::Inventory CachedDatabase::ListLayers(
    std::shared_ptr<const StoredSnapshot> snapshot) {
  Inventory inventory{std::move(snapshot)};
  for (const LayerInfo& layer : inventory.snapshot->layers) {
    const CachedObjectInfo info = DescribeLayer(layer);
    inventory.layers.emplace_back(&layer, info.fingerprint,
                                  FindHolder(info)->file_.CountStoredBytes(info.fingerprint));
  }
  return inventory;
}

void CachedDatabase::UpdateLocality(const Inventory& inventory) {
  uint64_t total_bytes = 0;
  uint64_t stored_bytes = 0;
  for (const LayerState& layer : inventory.layers) {
    total_bytes += layer.info->size_bytes;
    stored_bytes += layer.stored_bytes;
  }
  const std::lock_guard lock(mutex_);
  is_local_ = store_ != nullptr && IsNearlyComplete(stored_bytes, total_bytes);
}

bool CachedDatabase::ReadObject(uint64_t fingerprint, ByteRange range,
                                absl::FunctionRef<bool(std::string)> accept_bytes) {
  std::optional<std::string> bytes = file_.ReadRange(fingerprint, range);
  if (!bytes && !file_.IsLost()) return false;
  RecordActivity();
  if (!bytes) return false;
  if (!accept_bytes(*std::move(bytes))) {
    ReportCacheError(database_id_, {ErrorCode::kCorrupt, "checksum mismatch in cache_dir"});
    file_.EraseObjects([&](const auto& info) { return info.fingerprint == fingerprint; });
    return false;
  }
  ++new_hit_count_;
  GetDiskCacheMetrics().hits.Increment();
  GetDiskCacheMetrics().read_bytes.Increment(range.size);
  return true;
}

bool CachedDatabase::ReadLayer(const LayerInfo& layer, uint64_t fingerprint, ByteRange range,
                               absl::FunctionRef<bool(std::string)> accept_bytes) {
  if (!WaitUntilAllLoaded()) return false;
  const auto holder = FindHolder({fingerprint, layer.size_bytes, layer.id.database_id});
  return holder->file_.ContainsRange(fingerprint, range) &&
         ReadFromHolder(*holder, fingerprint, range, accept_bytes);
}

bool CachedDatabase::ReadFromHolder(CachedDatabase& holder, uint64_t fingerprint, ByteRange range,
                                    absl::FunctionRef<bool(std::string)> accept_bytes) {
  Semaphore& permits = range.size < kMinLargeReadBytes ? small_read_permits_ : large_read_permits_;
  if (!permits.AcquirePermit(GetTime() + kMaxReadQueueTime)) return false;
  const absl::Cleanup release_permit = [&] { permits.ReleasePermit(); };
  return holder.ReadObject(fingerprint, range, accept_bytes);
}

std::optional<std::vector<CachedDatabase::StoredLayer>> CachedDatabase::ListStoredLayers() {
  RecordActivity();
  if (!WaitUntilLoaded() || cache_->GetDirectory().IsStalled()) return std::nullopt;
  std::vector<StoredLayer> layers;
  for (const auto& [info, is_complete] : file_.ListObjects()) {
    if (!IsPack(info)) layers.emplace_back(info.fingerprint, is_complete);
  }
  return layers;
}

std::vector<uint64_t> CachedDatabase::CountStoredBytes(std::span<const CachedObjectInfo> layers) {
  std::vector<uint64_t> sizes(layers.size());
  for (size_t index = 0; index < layers.size(); ++index) {
    const std::shared_ptr<CachedDatabase> holder = LoadHolder(layers[index]);
    if (!holder) break;
    sizes[index] = holder->file_.CountStoredBytes(layers[index].fingerprint);
  }
  return sizes;
}

Result<std::string> CachedDatabase::ReadForPeer(const CachedObjectInfo& layer, ByteRange range) {
  const std::shared_ptr<CachedDatabase> holder = LoadHolder(layer);
  std::string bytes;
  const auto keep_bytes = [&](std::string stored) {
    bytes = std::move(stored);
    return true;
  };
  if (holder && (!holder->file_.ContainsRange(layer.fingerprint, range) ||
                 ReadFromHolder(*holder, layer.fingerprint, range, keep_bytes))) {
    return bytes;
  }
  return MakeError(ErrorCode::kUnavailable, "cache_dir has failed or is slow");
}

void CachedDatabase::DropDamagedLayer(const CachedObjectInfo& layer) {
  const std::shared_ptr<CachedDatabase> holder = LoadHolder(layer);
  if (!holder) return;
  ReportCacheError(database_id_, {ErrorCode::kCorrupt, "a peer found a checksum mismatch"});
  holder->file_.EraseObjects(
      [&](const auto& info) { return info.fingerprint == layer.fingerprint; });
  holder->is_local_ = is_local_ = false;
  holder->RecordActivity();
}

void CachedDatabase::AcceptOffer(double hit_count) {
  {
    const std::lock_guard lock(mutex_);
    const WallTime now = GetWallTime();
    summary_.hits.AddValue(std::max(hit_count - summary_.hits.GetValue(now), 0.0), now);
    is_offered_ = store_ != nullptr;
  }
  RecordActivity();
}

bool CachedDatabase::ReadPack(PackKind kind, absl::FunctionRef<bool(std::string)> accept_bytes) {
  const std::optional<CachedObjectInfo> info =
      WaitUntilLoaded() ? file_.FindObject(kind) : std::nullopt;
  return info && ReadObject(kind, {0, info->size_bytes}, accept_bytes);
}

std::string CachedDatabase::ReadManifest() {
  return WaitUntilLoaded() ? file_.GetManifest() : std::string();
}

void CachedDatabase::QueueWrite(const CachedObjectInfo& info, uint64_t offset, SharedBytes bytes) {
  {
    const std::lock_guard lock(mutex_);
    if (store_ == nullptr || (!keeps_first_visit_ && !IsReturning())) return;
    if (WriteBudget::Permit permit = cache_->GetWriteBudget().TryQueueWrite(bytes->size()))
      file_.QueueWrite({info, offset, std::move(bytes), std::move(permit)});
  }
  RecordActivity();
}

void CachedDatabase::RecordMiss(uint64_t fingerprint) {
  GetDiskCacheMetrics().misses.Increment();
  if (const std::lock_guard lock(mutex_); store_ != nullptr && IsReturning()) {
    summary_.misses.AddValue(1, GetWallTime());
    ++miss_counts_[fingerprint];
    has_failed_copy_ = false;
  }
  RecordActivity();
}

void CachedDatabase::KeepFetchedRange(const LayerInfo& layer, uint64_t fingerprint, uint64_t offset,
                                      SharedBytes bytes) {
  RecordMiss(fingerprint);
  QueueWrite({fingerprint, layer.size_bytes, layer.id.database_id}, offset, std::move(bytes));
}

void CachedDatabase::KeepWrittenLayer(const LayerInfo& layer, SharedBytes bytes) {
  const CachedObjectInfo info = DescribeLayer(layer);
  {
    const std::lock_guard lock(mutex_);
    unlisted_layers_.insert(info.fingerprint);
  }
  QueueWrite(info, 0, std::move(bytes));
}

void CachedDatabase::KeepPack(PackKind kind, const PackDirectory& directory, SharedBytes bytes) {
  if (is_local_) return;
  const auto is_in_pack = [&](const LayerInfo& layer) {
    return directory.FindLayer(ComputeLayerFingerprint(layer.id)) != nullptr;
  };
  // A pinned database will soon be local. A pack without a current layer can have pages of a
  // database that `storage_ids` does not name.
  if (const std::lock_guard lock(mutex_);
      summary_.is_pinned || !snapshot_ || std::ranges::none_of(snapshot_->layers, is_in_pack))
    return;
  const CachedObjectInfo info{kind, bytes->size()};
  file_.EraseObjects([&](const CachedObjectInfo& stored) { return stored.fingerprint == kind; });
  QueueWrite(info, 0, std::move(bytes));
}

void CachedDatabase::KeepManifest(std::string bytes) {
  if (const std::lock_guard lock(mutex_); !summary_.name.empty())
    file_.SetManifest(std::move(bytes));
  RecordActivity();
}

void CachedDatabase::BuildIndexBundle() {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const StoredSnapshot> snapshot = snapshot_;
  const uint64_t attempted_bundle = attempted_bundle_;
  lock.unlock();
  const auto bundle = snapshot && is_local_ ? IndexBundle::DescribeBundle(*snapshot) : std::nullopt;
  if (!bundle || bundle->GetFingerprint() == attempted_bundle) return;
  const CachedObjectInfo info{bundle->GetFingerprint(), bundle->GetInfo().size_bytes,
                              bundle->GetInfo().id.database_id};
  if (FindHolder(info)->file_.ContainsRange(info.fingerprint, {0, info.size_bytes})) return;
  std::vector<std::tuple<std::shared_ptr<CachedDatabase>, uint64_t, ByteRange>> indexes;
  for (const LayerInfo& layer : snapshot->layers) {
    if (!bundle->ContainsLayer(layer)) continue;
    const CachedObjectInfo layer_info = DescribeLayer(layer);
    const ByteRange range{layer.size_bytes - layer.index_size_bytes, layer.index_size_bytes};
    std::shared_ptr<CachedDatabase> holder = FindHolder(layer_info);
    // The end of its copy starts another round.
    if (!holder->file_.ContainsRange(layer_info.fingerprint, range)) return;
    indexes.emplace_back(std::move(holder), layer_info.fingerprint, range);
  }
  lock.lock();
  attempted_bundle_ = info.fingerprint;
  lock.unlock();
  std::string bytes;
  // Each index has a checksum of its own, so a damaged one costs its reader another read.
  for (const auto& [holder, fingerprint, range] : indexes) {
    const std::optional<std::string> index = holder->file_.ReadRange(fingerprint, range);
    if (!index) return;
    bytes += *index;
  }
  bundle->AppendChecksum(bytes);
  lock.lock();
  // An erasure must not be followed by a write of what was read before it.
  if (snapshot != snapshot_) return;
  // The copies that have made it local have left the budget with a backlog.
  cache_->GetWriteBudget().ChargeWrite(bytes.size());
  file_.QueueWrite({info, 0, ShareBytes(std::move(bytes))});
}

void CachedDatabase::UpdateSummary() {
  std::unique_lock lock(mutex_);
  summary_.hits.AddValue(new_hit_count_.exchange(0), GetWallTime());
  const std::shared_ptr<const StoredSnapshot> snapshot = snapshot_;
  lock.unlock();
  if (!snapshot) return;
  const Inventory inventory = ListLayers(snapshot);
  UpdateLocality(inventory);
  absl::flat_hash_set<uint64_t> fingerprints;
  for (const LayerState& layer : inventory.layers) {
    fingerprints.insert(layer.fingerprint);
    if (InteriorPages::IsWorthExtracting(*layer.info))
      fingerprints.insert(InteriorPages::ComputeFingerprint(layer.fingerprint));
  }
  if (const auto bundle = IndexBundle::DescribeBundle(*snapshot))
    fingerprints.insert(bundle->GetFingerprint());
  lock.lock();
  if (snapshot != snapshot_) return;
  fingerprints.insert(unlisted_layers_.begin(), unlisted_layers_.end());
  absl::erase_if(miss_counts_,
                 [&](const auto& entry) { return !fingerprints.contains(entry.first); });
  file_.EraseObjects([&](const CachedObjectInfo& info) {
    return IsPack(info) ? is_local_.load() : !fingerprints.contains(info.fingerprint);
  });
}

Result<size_t> CachedDatabase::SaveChanges() {
  const CacheSummary summary = GetSummary();
  std::unique_lock lock(mutex_);
  const auto tie_state = [](const CacheSummary& state) {
    return std::tie(state.snapshot_version, state.is_local, state.is_pinned);
  };
  const bool has_new_summary =
      tie_state(summary) != tie_state(saved_summary_) ||
      std::abs(summary.GetRank() - saved_summary_.GetRank()) > kMinSavedRankChange;
  if (has_new_summary) saved_summary_ = summary;
  lock.unlock();
  return file_.SaveChanges([&] { return GetSummary(); }, has_new_summary);
}

// The misses of this awake period are known for each layer, and the earlier ones only for the
// database.
std::optional<CachedDatabase::LayerCopy> CachedDatabase::SelectCopy() {
  std::unique_lock lock(mutex_);
  if (!snapshot_ || !file_.IsLoaded() || has_failed_copy_ || GetTime() < copy_retry_time_ ||
      !IsReturning())
    return std::nullopt;
  std::shared_ptr<const StoredSnapshot> snapshot = snapshot_;
  lock.unlock();
  Inventory inventory = ListLayers(std::move(snapshot));
  std::erase_if(inventory.layers,
                [](const auto& layer) { return layer.stored_bytes == layer.info->size_bytes; });
  uint64_t missing_bytes = 0;
  double request_count = 0;
  for (const LayerState& layer : inventory.layers) {
    missing_bytes += layer.info->size_bytes;
    request_count += CountCopyRequests(*layer.info);
  }

  lock.lock();
  const WallTime now = GetWallTime();
  const double miss_count = summary_.misses.GetValue(now);
  const uint64_t chunk_price = ComputeChunkPrice(*inventory.snapshot, cache_->IsRemote(store_));
  std::optional<CacheRank> database_rank;
  if (IsCopyJustified(miss_count, chunk_price * request_count))
    database_rank = summary_.misses.GetRank(missing_bytes);
  if (summary_.is_pinned || is_local_ || is_offered_)
    database_rank = std::max(database_rank, std::optional(summary_.GetRank(missing_bytes)));
  const LayerState* best_layer = nullptr;
  LayerCopy best{.store = store_, .block_source = block_source_};
  // Among equals, the newest layer.
  for (const LayerState& layer : inventory.layers) {
    if (copying_layers_.contains(layer.fingerprint)) continue;
    const auto entry = miss_counts_.find(layer.fingerprint);
    const double own_count = entry == miss_counts_.end() ? 0 : entry->second;
    std::optional<CacheRank> rank = database_rank;
    if (IsCopyJustified(own_count, chunk_price * CountCopyRequests(*layer.info))) {
      DecayedCount count;
      count.AddValue(own_count, now);
      rank = std::max(rank, std::optional(count.GetRank(layer.info->size_bytes)));
    }
    if (!rank || (best_layer != nullptr && *rank < best.rank)) continue;
    best_layer = &layer;
    best.rank = *rank;
    best.saved_miss_count =
        std::max(own_count, miss_count * layer.info->size_bytes / missing_bytes);
  }
  if (best_layer == nullptr || store_ == nullptr) return std::nullopt;
  best.layer = *best_layer->info;
  return best;
}

bool CachedDatabase::BeginCopy(const LayerCopy& copy) {
  const std::lock_guard lock(mutex_);
  return copying_layers_.insert(ComputeLayerFingerprint(copy.layer.id)).second;
}

void CachedDatabase::FinishCopy(const LayerCopy& copy, bool has_succeeded) {
  {
    const std::lock_guard lock(mutex_);
    const uint64_t fingerprint = ComputeLayerFingerprint(copy.layer.id);
    copying_layers_.erase(fingerprint);
    has_failed_copy_ |= !has_succeeded;
    if (has_succeeded) {
      // Without hits, the copy would be the next to be evicted.
      summary_.hits.AddValue(copy.saved_miss_count, GetWallTime());
      summary_.misses.AddValue(-copy.saved_miss_count, GetWallTime());
      miss_counts_.erase(fingerprint);
    }
  }
  RecordActivity();
}

void CachedDatabase::RecordDownload(bool has_succeeded) {
  const std::lock_guard lock(mutex_);
  if (has_succeeded) {
    copy_retry_delay_ = {};
  } else if (GetTime() >= copy_retry_time_) {
    copy_retry_delay_ = std::clamp(2 * copy_retry_delay_, kMinCopyRetryDelay, kMaxCopyRetryDelay);
    copy_retry_time_ = GetTime() + AddJitter(copy_retry_delay_);
  }
}

Status CachedDatabase::EvictFile(TimePoint deadline) {
  RETURN_IF_ERROR(file_.RemoveFile(deadline));
  const std::lock_guard lock(mutex_);
  const WallTime now = GetWallTime();
  summary_.misses.AddValue(std::exchange(summary_.hits, {}).GetValue(now), now);
  summary_.storage_ids.clear();
  if (snapshot_) AddStorageIds(*snapshot_, summary_);
  is_local_ = is_offered_ = false;
  has_failed_copy_ = true;
  return {};
}

Status CachedDatabase::EraseDatabase(TimePoint deadline) {
  {
    const std::lock_guard lock(mutex_);
    is_erased_ = true;
    store_ = nullptr;
    snapshot_.reset();
    sources_.clear();
    block_source_.reset();
    is_local_ = is_offered_ = false;
    new_hit_count_ = 0;
    miss_counts_.clear();
    saved_summary_ = summary_ = {.database_id = database_id_, .used_bytes = summary_.used_bytes};
  }
  return file_.RemoveFile(deadline);
}

}  // namespace wakedb
