#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "storage/cache/block_source.h"
#include "storage/cache/database_cache_file.h"
#include "storage/cache/interior_pages.h"
#include "storage/pack/pack_format.h"

namespace wakedb {

class DiskCache;

// One database's part of the disk cache: what is worth keeping or copying, and its file. It exists
// while something uses the database, and there is one for each database id. Thread-safe. Only the
// functions that say so suspend.
class CachedDatabase : public std::enable_shared_from_this<CachedDatabase> {
 public:
  // A layer that is worth a copy.
  struct LayerCopy {
    LayerInfo layer;
    ObjectStore* store = nullptr;
    CacheRank rank = 0;
    // The misses that it would have saved.
    double saved_miss_count = 0;
    // If set, it is tried before `store`.
    std::shared_ptr<BlockSource> block_source;
  };
  struct StoredLayer {
    uint64_t fingerprint = 0;
    bool is_complete = false;
  };

  CachedDatabase(std::shared_ptr<DiskCache> cache, CacheSummary summary, bool has_file);

  DatabaseId GetId() const { return database_id_; }
  CacheSummary GetSummary();
  // Whether the disk has nearly all layers and answers, so that wake packs and read-ahead would
  // only cost time.
  bool IsLocal() const;

  // Starts an awake period or a fill. `store` has the layers, and `block_source` may be null.
  void BeginVisit(std::string name, DatabaseCachePolicy policy, ObjectStore& store,
                  std::shared_ptr<const StoredSnapshot> snapshot,
                  std::shared_ptr<BlockSource> block_source);
  // The layers that `snapshot` no longer lists are dropped.
  void AdvanceSnapshot(std::shared_ptr<const StoredSnapshot> snapshot);

  bool ContainsPack(PackKind kind) { return file_.FindObject(kind).has_value(); }

  // Calls `accept_bytes` if the disk has the range, and returns whether that succeeded. It must
  // verify a checksum. A layer that fails is dropped. Suspends.
  bool ReadLayer(const LayerInfo& layer, uint64_t fingerprint, ByteRange range,
                 absl::FunctionRef<bool(std::string)> accept_bytes);
  bool ReadPack(PackKind kind, absl::FunctionRef<bool(std::string)> accept_bytes);
  // Returns nothing if the disk lacks them, or if `accepts_size` refuses their size in bytes. A
  // ReadLayer() of the layer must precede it. Suspends.
  std::optional<InteriorPages> ReadInteriorPages(const LayerInfo& layer,
                                                 absl::FunctionRef<bool(size_t)> accepts_size);
  // The last value of KeepManifest(), or nothing. Suspends.
  std::string ReadManifest();

  // These serve a peer, need no BeginVisit(), and suspend.
  // Ascending by fingerprint. Returns nothing if the disk does not answer.
  std::optional<std::vector<StoredLayer>> ListStoredLayers();
  // Parallel to `layers`.
  std::vector<uint64_t> CountStoredBytes(std::span<const CachedObjectInfo> layers);
  // The peer verifies the bytes. Returns none if the disk lacks a part of `range`.
  Result<std::string> ReadForPeer(const CachedObjectInfo& layer, ByteRange range);
  void DropDamagedLayer(const CachedObjectInfo& layer);

  // Raises its hits to those that a peer has offered it with. After a BeginVisit(), its layers are
  // then copied if that rank allows it.
  void AcceptOffer(double hit_count);

  // Counts a read of a query towards a copy of the layer.
  void RecordMiss(uint64_t fingerprint);

  // These keep the bytes if the write budget and the database's rank allow it.
  // For a range that a query has had to fetch. It counts as a miss.
  void KeepFetchedRange(const LayerInfo& layer, uint64_t fingerprint, uint64_t offset,
                        SharedBytes bytes);
  // For a layer that this node has written, and that a later snapshot will list.
  void KeepWrittenLayer(const LayerInfo& layer, SharedBytes bytes);
  // Only if `directory` lists a layer of the current snapshot.
  void KeepPack(PackKind kind, const PackDirectory& directory, SharedBytes bytes);
  void KeepManifest(std::string bytes);

 private:
  friend class DiskCache;

  struct LayerState {
    const LayerInfo* info = nullptr;
    uint64_t fingerprint = 0;
    uint64_t stored_bytes = 0;
  };
  // Its layers point into its snapshot.
  struct Inventory {
    std::shared_ptr<const StoredSnapshot> snapshot;
    std::vector<LayerState> layers;
  };

  // For DiskCache.
  DatabaseCacheFile& GetFile() { return file_; }
  // Suspends. A summary that is known only from the directory's listing is replaced.
  bool LoadHeader(TimePoint deadline);
  // These return whether its own header is loaded. The second also loads its sources'.
  bool WaitUntilLoaded();
  bool WaitUntilAllLoaded();
  // Queues a write of the IndexBundle if a local database lacks it. Suspends.
  void BuildIndexBundle();
  // Returns the current snapshot if the disk has all of its layers, its own file lacks the
  // InteriorPages of one, and the next function has not tried it. Otherwise returns null.
  std::shared_ptr<const StoredSnapshot> FindSnapshotToExtract();
  // Queues writes of those objects. Suspends, for about a second in a database of 2 GB.
  void ExtractInteriorPages(const StoredSnapshot& snapshot);
  // Applies the hits and snapshots since the last call.
  void UpdateSummary();
  // Suspends, and returns the size of the header that it wrote.
  Result<size_t> SaveChanges();
  std::optional<LayerCopy> SelectCopy();
  // Returns false if the layer is being copied already. FinishCopy() must follow.
  bool BeginCopy(const LayerCopy& copy);
  void FinishCopy(const LayerCopy& copy, bool has_succeeded);
  // Each consecutive failure to download a layer doubles the delay before the next copy.
  void RecordDownload(bool has_succeeded);
  // Removes the file. Its hits count as misses, so it can return once it outranks others. Suspends.
  Status EvictFile(TimePoint deadline);
  // Also forgets the database, and keeps nothing before the next BeginVisit(). Suspends.
  Status EraseDatabase(TimePoint deadline);

  // A fork reads its source's file if either of them is pinned. Otherwise this returns null.
  std::shared_ptr<CachedDatabase> FindSource(StorageId storage_id, bool is_pinned) const;
  // Returns such a source if that has the whole layer, and otherwise this object.
  std::shared_ptr<CachedDatabase> FindHolder(const CachedObjectInfo& layer);
  // The same without a BeginVisit(). Suspends, and returns null if the disk does not answer.
  std::shared_ptr<CachedDatabase> LoadHolder(const CachedObjectInfo& layer);
  bool ReadFromHolder(CachedDatabase& holder, uint64_t fingerprint, ByteRange range,
                      absl::FunctionRef<bool(std::string)> accept_bytes);
  bool ReadObject(uint64_t fingerprint, ByteRange range,
                  absl::FunctionRef<bool(std::string)> accept_bytes);
  // Whether its own file has the whole layer, but not its InteriorPages.
  bool LacksInteriorPages(const LayerInfo& layer);
  Inventory ListLayers(std::shared_ptr<const StoredSnapshot> snapshot);
  void UpdateLocality(const Inventory& inventory);
  void QueueWrite(const CachedObjectInfo& info, uint64_t offset, SharedBytes bytes);
  bool IsReturning() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RecordActivity();

  const std::shared_ptr<DiskCache> cache_;
  const DatabaseId database_id_;
  DatabaseCacheFile file_;
  Semaphore load_permit_{1};
  // A scan must not queue so much on the disk that other reads time out.
  Semaphore large_read_permits_{16};
  Semaphore small_read_permits_{64};
  std::atomic<bool> is_local_;
  std::atomic<uint64_t> new_hit_count_ = 0;
  // Whether DiskCache has it in its queue.
  std::atomic<bool> is_scheduled_ = false;

  std::mutex mutex_;
  CacheSummary summary_ ABSL_GUARDED_BY(mutex_);
  // As of the last header.
  CacheSummary saved_summary_ ABSL_GUARDED_BY(mutex_);
  // Both are null before BeginVisit().
  ObjectStore* store_ ABSL_GUARDED_BY(mutex_) = nullptr;
  std::shared_ptr<const StoredSnapshot> snapshot_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<BlockSource> block_source_ ABSL_GUARDED_BY(mutex_);
  // A header that was still loading then describes a removed file.
  bool is_erased_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_offered_ ABSL_GUARDED_BY(mutex_) = false;
  // Results of FindSource().
  std::vector<std::shared_ptr<CachedDatabase>> sources_ ABSL_GUARDED_BY(mutex_);
  bool keeps_first_visit_ ABSL_GUARDED_BY(mutex_) = false;
  // A copy is repeated only after another miss or snapshot.
  bool has_failed_copy_ ABSL_GUARDED_BY(mutex_) = false;
  Duration copy_retry_delay_ ABSL_GUARDED_BY(mutex_){};
  TimePoint copy_retry_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
  // The fingerprint of the last IndexBundle that it has tried to build.
  uint64_t attempted_bundle_ ABSL_GUARDED_BY(mutex_) = 0;
  // Of the snapshot of the last ExtractInteriorPages().
  std::optional<uint64_t> extracted_version_ ABSL_GUARDED_BY(mutex_);
  // These are by fingerprint.
  absl::flat_hash_map<uint64_t, uint32_t> miss_counts_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<uint64_t> unlisted_layers_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<uint64_t> copying_layers_ ABSL_GUARDED_BY(mutex_);
};

CachedObjectInfo DescribeLayer(const LayerInfo& layer);

}  // namespace wakedb
