#pragma once

#include "storage/cache/cache_catalog.h"
#include "storage/cache/cached_database.h"
#include "storage/cache/copy_pacer.h"
#include "storage/storage_engine.h"

namespace wakedb {

// A node's persistent cache of layers and wake packs, with one file for each database
// (journal/disk-cache.md). It is never the authority: it holds only immutable, checksummed bytes,
// and the manifest decides which of them are current. This class divides the disk's space and write
// rate between the databases. Thread-safe.
class DiskCache : public std::enable_shared_from_this<DiskCache> {
 public:
  explicit DiskCache(const StorageOptions& options);

  // Every other store is then in another region. Call it before any OpenDatabase().
  void SetLocalStore(const ObjectStore& store) { local_store_ = &store; }
  // Lists the files, reads each header and starts the background fibers.
  // No database is found or opened before the listing, and nothing is written before the return.
  void StartCache();
  // Writes what is queued, for a graceful shutdown.
  void FlushCache(TimePoint deadline);

  // These return null if the database has no file, and start to load its header. Never suspend.
  std::shared_ptr<CachedDatabase> FindDatabase(DatabaseId database_id);
  std::shared_ptr<CachedDatabase> FindDatabase(const std::string& name);
  // Also finds a database that is open and may yet get a file.
  std::shared_ptr<CachedDatabase> FindKnownDatabase(DatabaseId database_id);
  // See CachedDatabase::BeginVisit(). With kAlways, the layers are copied even if the caller drops
  // the result. With kNever it returns null, and removes the file. Never suspends.
  std::shared_ptr<CachedDatabase> OpenDatabase(DatabaseId database_id, std::string name,
                                               DatabaseCachePolicy policy, ObjectStore& store,
                                               std::shared_ptr<const StoredSnapshot> snapshot,
                                               std::shared_ptr<BlockSource> block_source = nullptr);
  // The databases that have a file.
  std::vector<CacheSummary> ListDatabases();
  // Returns nothing if the database has no file.
  std::optional<CacheSummary> FindSummary(DatabaseId database_id);
  // Whether a copy of this size and rank would be admitted now.
  bool HasSpaceForCopy(uint64_t size_bytes, CacheRank rank, DatabaseId requester_id);
  size_t CountQueuedCopies();
  CopyPacer& GetCopyPacer() { return copy_pacer_; }

  // Fails if the file is still there at `deadline`. The removal then continues.
  Status EraseDatabase(DatabaseId database_id, TimePoint deadline);
  // Also removes the files of the forks that hold one of its layers.
  Status PurgeDatabase(DatabaseId database_id, TimePoint deadline);

  // For CachedDatabase.
  CacheDirectory& GetDirectory() const { return *directory_; }
  bool IsRemote(const ObjectStore* store) const { return local_store_ && store != local_store_; }
  // Whether optional writes would not delay queries.
  bool HasSpareCpu() const { return !is_busy_ && !GetRuntime().HasWakeBacklog(); }
  WriteBudget& GetWriteBudget() { return write_budget_; }
  void ScheduleMaintenance(std::shared_ptr<CachedDatabase> database);

 private:
  // Holds space until it is destroyed.
  using Reservation = std::shared_ptr<void>;
  struct CopyCandidate {
    CacheRank rank = 0;
    std::shared_ptr<CachedDatabase> database;
  };

  void LoadFile(const CacheDirectory::FileInfo& file);
  std::shared_ptr<CachedDatabase> GetDatabase(DatabaseId database_id)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  template <typename Key>
  std::shared_ptr<CachedDatabase> FindStoredDatabase(const Key& key);
  void PublishSummary(CachedDatabase& database);
  Status RemoveFile(DatabaseId database_id, Status (CachedDatabase::*remove_file)(TimePoint),
                    TimePoint deadline);
  // Evicts databases below `rank` if necessary. Returns null if they do not suffice.
  Reservation ReserveSpace(uint64_t size_bytes, CacheRank rank, DatabaseId requester_id);
  void HandleWriteError(DatabaseId database_id, const Error& error);

  void UpdateCapacity();
  void MaintainScheduledDatabases();
  // Returns whether it needs another round.
  bool MaintainDatabase(const std::shared_ptr<CachedDatabase>& database);
  // Returns false if the database's InteriorPages must wait for another round of its maintenance.
  bool TryStartExtraction(const std::shared_ptr<CachedDatabase>& database);
  // A full queue drops its lowest candidate.
  void OfferCopy(CopyCandidate candidate);
  void RunCopies();
  // Waits until the write budget and the workers allow a copy of `size_bytes`.
  void PaceCopy(uint64_t size_bytes);
  bool CopyLayer(CachedDatabase& database, const CachedDatabase::LayerCopy& copy);

  const std::shared_ptr<CacheDirectory> directory_;
  const uint64_t max_bytes_;
  const size_t max_database_count_;
  const size_t copy_concurrency_;
  const ObjectStore* local_store_ = nullptr;
  WriteBudget write_budget_;
  CopyPacer copy_pacer_;
  std::atomic<bool> is_started_ = false;
  // Whether the workers' recent utilization is high.
  std::atomic<bool> is_busy_ = false;
  // One extraction runs at a time, so they add one read to the disk's queue.
  std::atomic<bool> is_extracting_ = false;
  // Held from the selection of victims to their removal.
  FiberMutex eviction_mutex_;
  FiberMutex maintenance_mutex_;

  // Taken before the mutex of a CachedDatabase.
  std::mutex mutex_;
  CacheCatalog catalog_ ABSL_GUARDED_BY(mutex_);
  int64_t capacity_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  int64_t reserved_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<std::shared_ptr<CachedDatabase>> scheduled_ ABSL_GUARDED_BY(mutex_);
  std::vector<CopyCandidate> copy_candidates_;
  ConditionVariable copy_offered_;
};

}  // namespace wakedb
