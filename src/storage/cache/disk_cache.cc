#include "storage/cache/disk_cache.h"

#include <spdlog/spdlog.h>

#include "runtime/backoff.h"
#include "runtime/time_slicer.h"
#include "runtime/utilization_meter.h"
#include "storage/cache/cache_metrics.h"
#include "storage/layer/layer_download.h"

namespace wakedb {
namespace {

constexpr Duration kMaintenanceInterval = 250ms;
constexpr size_t kMaintenanceConcurrency = 8;
constexpr size_t kScanConcurrency = 64;
constexpr Duration kScanRetryInterval = 10s;
constexpr Duration kEvictionTimeout = 1s;
constexpr Duration kWriteErrorPause = 10s;
// What the file system writes beside a header, about.
constexpr size_t kHeaderOverheadBytes = 16 * kKiB;

// The shares of memory_cache_bytes that bound its memory. A database's entry takes under 1 KB.
constexpr size_t kMemoryPerDatabaseBytes = 32 * kKiB;
constexpr size_t kMinDatabaseCount = 4096;
constexpr size_t kPendingWriteDivisor = 16;
constexpr size_t kMaxPendingWriteBytes = 128 * kMiB;
constexpr size_t kMemoryPerCopyBytes = 128 * kMiB;
constexpr size_t kMaxCopyConcurrency = 8;

constexpr size_t kMaxCopyCandidateCount = 256;
constexpr Duration kCopyRequestTimeout = 60s;
// A copy displaces only databases with under half its reads per byte, so two never alternate.
constexpr CacheRank kCopyRankMargin = 1;

// Above this, a few percent more load lengthen the queues and suppress hedges. Copies then get a
// rate that takes under 1% of the workers' time (journal/disk-cache.md).
constexpr double kMaxSpareUtilization = 0.5;
constexpr double kUtilizationSmoothingFactor = 0.5;
constexpr uint64_t kBusyBytesPerWorkerSecond = 4 * kMiB;

// Temporary files may share the file system, and an SSD needs free space.
uint64_t ComputeUsableBytes(uint64_t available_bytes) {
  return available_bytes - std::max(available_bytes / 10, std::min(available_bytes / 2, 16 * kGiB));
}

}  // namespace

DiskCache::DiskCache(const StorageOptions& options)
    : directory_(options.cache_directory),
      max_bytes_(options.cache_bytes),
      max_database_count_(
          std::max(options.memory_cache_bytes / kMemoryPerDatabaseBytes, kMinDatabaseCount)),
      copy_concurrency_(std::clamp<size_t>(options.memory_cache_bytes / kMemoryPerCopyBytes, 1,
                                           kMaxCopyConcurrency)),
      write_budget_(options.cache_write_bytes_per_second,
                    std::clamp(options.memory_cache_bytes / kPendingWriteDivisor, kMiB,
                               kMaxPendingWriteBytes)),
      catalog_(max_database_count_) {}

void DiskCache::StartCache() {
  const TimePoint start_time = GetTime();
  Result<std::vector<CacheDirectory::FileInfo>> files;
  for (; !(files = directory_->ListFiles()); SleepFor(kScanRetryInterval))
    ReportCacheError({}, files.error());
  std::erase_if(*files, [](const auto& file) { return !DatabaseId::ParseHex(file.name); });
  // It keeps writes and evictions waiting until the ranks are known.
  const std::lock_guard maintenance_lock(maintenance_mutex_);
  for (TimeSlicer slicer; const CacheDirectory::FileInfo& file : *files) {
    slicer.YieldIfDue();
    const std::lock_guard lock(mutex_);
    catalog_.UpdateEntry({.database_id = *DatabaseId::ParseHex(file.name),
                          .used_bytes = std::max(file.allocated_bytes, kSectorBytes)});
  }
  is_started_ = true;
  std::ignore = RunConcurrently(files->size(), kScanConcurrency, [&](size_t index) {
    LoadFile((*files)[index]);
    return Status();
  });
  UpdateCapacity();
  spdlog::info("disk_cache_started file_count={} seconds={:.3f}", files->size(),
               ToSeconds(GetTime() - start_time));
  const WorkTag tag{WorkClass::kBackground};
  SpawnFiberOnAnyWorker(
      [this, self = shared_from_this()] {
        UtilizationMeter meter;
        for (double utilization = 0;;) {
          MaintainScheduledDatabases();
          UpdateCapacity();
          SleepFor(kMaintenanceInterval);
          utilization =
              std::lerp(utilization, meter.MeasureUtilization(), kUtilizationSmoothingFactor);
          is_busy_ = utilization > kMaxSpareUtilization;
        }
      },
      tag);
  for (size_t index = 0; index < copy_concurrency_; ++index)
    SpawnFiberOnAnyWorker([self = shared_from_this()] { self->RunCopies(); }, tag);
}

void DiskCache::LoadFile(const CacheDirectory::FileInfo& file) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<CachedDatabase> database = GetDatabase(*DatabaseId::ParseHex(file.name));
  lock.unlock();
  for (Backoff backoff; !database->LoadHeader(kNoDeadline) && !database->GetFile().IsLost();)
    backoff.WaitBeforeRetry();
  // If this fails too, the file stays in the catalog with the lowest rank.
  if (database->GetFile().IsLost()) std::ignore = database->EvictFile(kNoDeadline);
  PublishSummary(*database);
  if (file.allocated_bytes > database->GetSummary().used_bytes + DatabaseCacheFile::kChunkBytes) {
    database->GetFile().FreeUnusedRanges(file.size_bytes);
    ScheduleMaintenance(database);
  }
}

void DiskCache::FlushCache(TimePoint deadline) {
  if (!is_started_) return;
  const auto finished = std::make_shared<Future<std::monostate>>();
  SpawnFiber([self = shared_from_this(), finished] {
    self->MaintainScheduledDatabases();
    finished->SetValue({});
  });
  finished->WaitForValue(deadline);
}

std::shared_ptr<CachedDatabase> DiskCache::GetDatabase(DatabaseId database_id) {
  CacheCatalog::Entry* entry = catalog_.FindEntry(database_id);
  if (entry == nullptr) entry = &catalog_.UpdateEntry({.database_id = database_id});
  std::shared_ptr<CachedDatabase> database = entry->database.lock();
  if (database) return database;
  // With make_shared(), the entry would keep the object's memory.
  database = std::make_unique<CachedDatabase>(shared_from_this(), entry->summary,
                                              !is_started_ || entry->summary.used_bytes > 0);
  entry->database = database;
  return database;
}

template <typename Key>
std::shared_ptr<CachedDatabase> DiskCache::FindStoredDatabase(const Key& key) {
  if (!is_started_) return nullptr;
  std::unique_lock lock(mutex_);
  const CacheCatalog::Entry* const entry = catalog_.FindEntry(key);
  if (entry == nullptr || entry->summary.used_bytes == 0) return nullptr;
  std::shared_ptr<CachedDatabase> database = GetDatabase(entry->summary.database_id);
  lock.unlock();
  if (!database->GetFile().IsLoaded()) SpawnFiber([database] { database->WaitUntilLoaded(); });
  return database;
}

std::shared_ptr<CachedDatabase> DiskCache::FindDatabase(DatabaseId database_id) {
  return FindStoredDatabase(database_id);
}

std::shared_ptr<CachedDatabase> DiskCache::FindDatabase(const std::string& name) {
  return FindStoredDatabase(name);
}

std::shared_ptr<CachedDatabase> DiskCache::FindKnownDatabase(DatabaseId database_id) {
  if (auto database = FindDatabase(database_id)) return database;
  const std::lock_guard lock(mutex_);
  const CacheCatalog::Entry* const entry = catalog_.FindEntry(database_id);
  return entry == nullptr ? nullptr : entry->database.lock();
}

std::shared_ptr<CachedDatabase> DiskCache::OpenDatabase(
    DatabaseId database_id, std::string name, DatabaseCachePolicy policy, ObjectStore& store,
    std::shared_ptr<const StoredSnapshot> snapshot, std::shared_ptr<BlockSource> block_source) {
  if (!is_started_) return nullptr;
  if (policy == DatabaseCachePolicy::kNever) {
    std::ignore = EraseDatabase(database_id, TimePoint::min());
    return nullptr;
  }
  std::unique_lock lock(mutex_);
  std::shared_ptr<CachedDatabase> database = GetDatabase(database_id);
  lock.unlock();
  database->BeginVisit(std::move(name), policy, store, std::move(snapshot),
                       std::move(block_source));
  return database;
}

std::vector<CacheSummary> DiskCache::ListDatabases() {
  std::vector<CacheSummary> summaries;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [id, entry] : catalog_.GetEntries()) {
      if (entry.summary.used_bytes > 0) summaries.push_back(entry.summary);
    }
  }
  // The order of a hash table differs between runs of a simulation.
  std::ranges::sort(summaries, {}, &CacheSummary::database_id);
  return summaries;
}

std::optional<CacheSummary> DiskCache::FindSummary(DatabaseId database_id) {
  const std::lock_guard lock(mutex_);
  const CacheCatalog::Entry* const entry = catalog_.FindEntry(database_id);
  if (entry == nullptr || entry->summary.used_bytes == 0) return std::nullopt;
  return entry->summary;
}

bool DiskCache::HasSpaceForCopy(uint64_t size_bytes, CacheRank rank, DatabaseId requester_id) {
  const std::lock_guard lock(mutex_);
  const int64_t available_bytes = capacity_bytes_ - reserved_bytes_;
  return std::cmp_less(size_bytes, available_bytes) &&
         catalog_.SelectVictims(available_bytes - static_cast<int64_t>(size_bytes),
                                rank - kCopyRankMargin, requester_id);
}

size_t DiskCache::CountQueuedCopies() {
  const std::lock_guard lock(mutex_);
  return copy_candidates_.size();
}

void DiskCache::PublishSummary(CachedDatabase& database) {
  const std::lock_guard lock(mutex_);
  catalog_.UpdateEntry(database.GetSummary());
}

Status DiskCache::RemoveFile(DatabaseId database_id,
                             Status (CachedDatabase::*remove_file)(TimePoint), TimePoint deadline) {
  std::unique_lock lock(mutex_);
  if (is_started_ && catalog_.FindEntry(database_id) == nullptr) return {};
  const std::shared_ptr<CachedDatabase> database = GetDatabase(database_id);
  lock.unlock();
  // A stalled disk must not hold the caller.
  const auto outcome = std::make_shared<Future<Status>>();
  SpawnFiber([=, self = shared_from_this()] {
    const Status removed = ((*database).*remove_file)(GetTime() + kCopyRequestTimeout);
    if (!removed) ReportCacheError(database_id, removed.error());
    self->PublishSummary(*database);
    outcome->SetValue(removed);
  });
  if (deadline > GetTime()) {
    if (const Status* const removed = outcome->WaitForValue(deadline)) return *removed;
  }
  return MakeError(ErrorCode::kUnavailable, "cache_dir has not removed the file of database {} yet",
                   database_id.ToString());
}

Status DiskCache::EraseDatabase(DatabaseId database_id, TimePoint deadline) {
  return RemoveFile(database_id, &CachedDatabase::EraseDatabase, deadline);
}

Status DiskCache::PurgeDatabase(DatabaseId database_id, TimePoint deadline) {
  RETURN_IF_ERROR(EraseDatabase(database_id, deadline));
  std::vector<DatabaseId> fork_ids;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [id, entry] : catalog_.GetEntries()) {
      if (std::ranges::count(entry.summary.storage_ids, GetInitialStorageId(database_id)) > 0)
        fork_ids.push_back(id);
    }
  }
  std::ranges::sort(fork_ids);
  for (const DatabaseId id : fork_ids)
    RETURN_IF_ERROR(RemoveFile(id, &CachedDatabase::EvictFile, deadline));
  return {};
}

DiskCache::Reservation DiskCache::ReserveSpace(uint64_t size_bytes, CacheRank rank,
                                               DatabaseId requester_id) {
  const std::lock_guard eviction_lock(eviction_mutex_);
  const auto size = static_cast<int64_t>(size_bytes);
  std::unique_lock lock(mutex_);
  const auto victims =
      catalog_.SelectVictims(capacity_bytes_ - reserved_bytes_ - size, rank, requester_id);
  if (!victims) return nullptr;
  lock.unlock();
  for (const DatabaseId id : *victims) {
    if (!RemoveFile(id, &CachedDatabase::EvictFile, GetTime() + kEvictionTimeout)) return nullptr;
    GetDiskCacheMetrics().evictions.Increment();
  }
  lock.lock();
  reserved_bytes_ += size;
  return {this, [this, size](void*) {
            const std::lock_guard release_lock(mutex_);
            reserved_bytes_ -= size;
          }};
}

void DiskCache::HandleWriteError(DatabaseId database_id, const Error& error) {
  ReportCacheError(database_id, error);
  if (error.code == ErrorCode::kUnavailable) write_budget_.PauseWrites(kWriteErrorPause);
}

void DiskCache::UpdateCapacity() {
  const Result<uint64_t> free_bytes = directory_->ReadFreeBytes();
  {
    const std::lock_guard lock(mutex_);
    if (free_bytes) {
      capacity_bytes_ = static_cast<int64_t>(
          std::min(max_bytes_, ComputeUsableBytes(catalog_.GetUsedBytes() + *free_bytes)));
    }
    catalog_.TrimEntries();
    const DiskCacheMetrics& metrics = GetDiskCacheMetrics();
    metrics.capacity_bytes.Set(capacity_bytes_);
    metrics.used_bytes.Set(catalog_.GetUsedBytes());
    metrics.databases.Set(catalog_.GetFileCount());
  }
  ReserveSpace(0, std::numeric_limits<CacheRank>::infinity(), {});
}

void DiskCache::ScheduleMaintenance(std::shared_ptr<CachedDatabase> database) {
  const std::lock_guard lock(mutex_);
  // Only a stalled disk fills the queue.
  if (scheduled_.size() < max_database_count_ && !database->is_scheduled_.exchange(true))
    scheduled_.push_back(std::move(database));
}

void DiskCache::MaintainScheduledDatabases() {
  const std::lock_guard maintenance_lock(maintenance_mutex_);
  std::unique_lock lock(mutex_);
  auto databases = std::exchange(scheduled_, {});
  lock.unlock();
  std::ignore = RunConcurrently(databases.size(), kMaintenanceConcurrency, [&](size_t index) {
    std::shared_ptr<CachedDatabase> database = std::move(databases[index]);
    database->is_scheduled_ = false;
    if (MaintainDatabase(database)) ScheduleMaintenance(std::move(database));
    YieldFiber();
    return Status();
  });
}

bool DiskCache::MaintainDatabase(const std::shared_ptr<CachedDatabase>& database) {
  DatabaseCacheFile& file = database->GetFile();
  const DatabaseId database_id = database->GetId();
  if (file.IsLost())
    std::ignore = RemoveFile(database_id, &CachedDatabase::EvictFile, GetTime() + kEvictionTimeout);
  if (file.IsLost() || !database->WaitUntilAllLoaded()) {
    file.DropQueuedWrites();
    return false;
  }
  Reservation reservation;
  if (const uint64_t size_bytes = file.CountQueuedBytes(); size_bytes > 0) {
    reservation = ReserveSpace(size_bytes, database->GetSummary().GetRank(size_bytes), database_id);
    if (!reservation) {
      file.DropQueuedWrites();
    } else if (const Status appended = file.AppendQueuedWrites(); !appended) {
      HandleWriteError(database_id, appended.error());
    }
  }
  database->UpdateSummary();
  database->BuildIndexBundle();
  if (const Result<size_t> header_bytes = database->SaveChanges(); !header_bytes) {
    HandleWriteError(database_id, header_bytes.error());
  } else if (*header_bytes > 0) {
    write_budget_.ChargeWrite(*header_bytes + kHeaderOverheadBytes);
  }
  PublishSummary(*database);
  const auto copy = database->SelectCopy();
  if (copy) OfferCopy({copy->rank, database});
  const bool is_extraction_pending = !TryStartExtraction(database);
  // A pinned database can lose its turn, and no miss will offer it again.
  return file.HasUnsavedChanges() ||
         ((copy || is_extraction_pending) && database->GetSummary().is_pinned);
}

bool DiskCache::TryStartExtraction(const std::shared_ptr<CachedDatabase>& database) {
  std::shared_ptr<const StoredSnapshot> snapshot = database->FindSnapshotToExtract();
  if (!snapshot) return true;
  if (GetRuntime().HasWakeBacklog() || is_extracting_.exchange(true)) return false;
  SpawnFiberOnAnyWorker(
      [self = shared_from_this(), database, snapshot = std::move(snapshot)] {
        database->ExtractInteriorPages(*snapshot);
        self->is_extracting_ = false;
      },
      WorkTag{WorkClass::kBackground});
  return true;
}

void DiskCache::OfferCopy(CopyCandidate candidate) {
  const std::lock_guard lock(mutex_);
  auto slot = std::ranges::find(copy_candidates_, candidate.database, &CopyCandidate::database);
  if (slot == copy_candidates_.end() && copy_candidates_.size() < kMaxCopyCandidateCount) {
    slot = copy_candidates_.emplace(slot);
  } else if (slot == copy_candidates_.end()) {
    slot = std::ranges::min_element(copy_candidates_, {}, &CopyCandidate::rank);
    if (slot->rank >= candidate.rank) return;
  }
  std::swap(*slot, candidate);
  copy_offered_.NotifyAll();
}

void DiskCache::RunCopies() {
  while (true) {
    std::unique_lock lock(mutex_);
    copy_offered_.WaitUntil(lock, kNoDeadline, [&] { return !copy_candidates_.empty(); });
    const std::shared_ptr<CachedDatabase> database =
        std::ranges::max_element(copy_candidates_, {}, &CopyCandidate::rank)->database;
    lock.unlock();
    if (const auto copy = database->SelectCopy(); !copy) {
      lock.lock();
      std::erase_if(copy_candidates_,
                    [&](const auto& entry) { return entry.database == database; });
      lock.unlock();
    } else if (database->BeginCopy(*copy)) {
      OfferCopy({copy->rank, database});
      database->FinishCopy(*copy, CopyLayer(*database, *copy));
    }
    YieldFiber();
  }
}

void DiskCache::PaceCopy(uint64_t size_bytes) {
  const auto busy_bytes_per_second = static_cast<int64_t>(
      kBusyBytesPerWorkerSecond * GetRuntime().GetSharedWorkerCount() / copy_concurrency_);
  const TimePoint busy_start_time =
      GetTime() +
      AddJitter(Duration(1s) * static_cast<int64_t>(size_bytes) / busy_bytes_per_second);
  while (is_busy_ && GetTime() < busy_start_time)
    SleepUntil(std::min(busy_start_time, GetTime() + kMaintenanceInterval));
  SleepUntil(write_budget_.ChargeWrite(size_bytes));
  while (GetRuntime().HasWakeBacklog()) SleepFor(kMaintenanceInterval);
}

bool DiskCache::CopyLayer(CachedDatabase& database, const CachedDatabase::LayerCopy& copy) {
  const LayerInfo& layer = copy.layer;
  const Reservation reservation = ReserveSpace(RoundUpToSector(layer.size_bytes),
                                               copy.rank - kCopyRankMargin, database.GetId());
  if (!reservation) return false;
  bool has_source_failed = false;
  const auto download_chunk = [&](ByteRange range) {
    Result<std::string> bytes;
    // Like the store's bytes, they are verified when they are read.
    const auto keep_bytes = [&](std::string fetched) {
      bytes = std::move(fetched);
      return true;
    };
    if (copy.block_source && copy.block_source->ReadLayer(layer, DescribeLayer(layer).fingerprint,
                                                          range, SourceReadKind::kBulk, keep_bytes))
      return bytes;
    if (copy.store->IsOverloaded()) {
      has_source_failed = true;
      return Result<std::string>(MakeError(ErrorCode::kOverloaded, "the store is overloaded"));
    }
    bytes = DownloadLayerRange(*copy.store, database.GetId(), layer.id, range,
                               {.deadline = GetTime() + kCopyRequestTimeout,
                                .priority = StorePriority::kBackground,
                                .tenant = database.GetId().low});
    has_source_failed = !bytes;
    return bytes;
  };
  const auto read_chunk = [&](ByteRange range) -> Result<std::string> {
    PaceCopy(range.size);
    // What an earlier attempt has copied.
    if (auto bytes = database.GetFile().ReadRange(DescribeLayer(layer).fingerprint, range))
      return *std::move(bytes);
    return copy_pacer_.RunDownload([&] { return download_chunk(range); });
  };
  const Status copied = database.GetFile().AppendObject(DescribeLayer(layer), read_chunk);
  if (copied || has_source_failed) database.RecordDownload(!has_source_failed);
  if (copied) {
    GetDiskCacheMetrics().copied_bytes.Increment(layer.size_bytes);
  } else if (!has_source_failed && !copied.HasError(ErrorCode::kFenced)) {
    HandleWriteError(database.GetId(), copied.error());
  }
  PublishSummary(database);
  return copied.has_value();
}

}  // namespace wakedb
