#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "runtime/sync.h"
#include "storage/memory_cache.h"
#include "storage/pack/pack_format.h"
#include "storage/pack/pack_recycler.h"
#include "storage/storage_engine.h"

namespace wakedb {

void CountPackEvent(PackKind kind, const std::string& event);

class CachedDatabase;

// The wake packs of one database name, for one awake period. It holds their directories, and keeps
// their data in the memory cache, which may evict it. Thread-safe.
class WakePacks : public std::enable_shared_from_this<WakePacks> {
 public:
  // `disk` is the last database of this name in the disk cache. It and `source` may be null.
  WakePacks(std::string database_name, std::shared_ptr<MemoryCache> cache,
            std::shared_ptr<PackRecycler> recycler, const StorageOptions& options,
            std::shared_ptr<CachedDatabase> disk, std::shared_ptr<BlockSource> source);
  ~WakePacks();

  const std::string& GetDatabaseName() const { return database_name_; }
  const std::shared_ptr<BlockSource>& GetSource() const { return source_; }
  // 0 if that kind of pack is disabled.
  size_t GetMaxPageBytes(PackKind kind) const { return max_page_bytes_[kind]; }
  bool AllowsOutlines() const { return allows_outlines_; }
  // For a copy whose packs and prefetches no query waits for, so that their GETs are hedged only if
  // they stall. Call it before StartFetches().
  void DeferHedges() { defers_hedges_ = true; }
  bool DefersHedges() const { return defers_hedges_; }

  // Replaces the guess of the constructor once the manifest is known. It keeps fetched packs on
  // `disk`, which may be null, and makes StartFetches() fetch those that the guess has cost.
  void AttachDisk(std::shared_ptr<CachedDatabase> disk);
  // Fetches the packs in the background, unless the previous call named the same store or the
  // database is on the local disk or a peer's. Never suspends.
  void StartFetches(ObjectStore& store);
  size_t GetPendingFetchCount() const { return pending_count_; }
  // Returns false if at most `pending_count` fetches are pending. Otherwise `handle_arrival` is
  // called once that is so, on any worker. It must not suspend.
  bool SubscribeToArrival(size_t pending_count, std::function<void()> handle_arrival);
  // The same for the next arrival of either pack. Returns false if the tree pack is loaded.
  bool SubscribeToTreePack(std::function<void()> handle_arrival);
  // Waits until a pack is loaded or no fetch is pending. Returns false at the deadline.
  bool WaitForAnyPack(TimePoint deadline);
  // Waits until the tree pack is loaded or no fetch is pending.
  void WaitForTreePack(TimePoint deadline);

  // Erases the data of both packs, unless that has proved a mistake before. Returns false, and does
  // nothing, if they have been used since `time`.
  bool EvictIfIdle(TimePoint time);
  // Whether that has erased the pack, and no read has needed it since.
  bool IsEvicted(PackKind kind);
  // Marks the packs as used by a query until EndRead(). Fetches each one that EvictIfIdle() erased
  // and that is likely to help this read or the next ones. Never suspends.
  void BeginRead(PageNumber page_number);
  void EndRead();

  // Null unless the pack has been loaded.
  std::shared_ptr<const PackDirectory> GetDirectory(PackKind kind);
  // Null if the data was evicted, or if `directory` has been replaced.
  SharedBytes FindData(PackKind kind, const PackDirectory& directory);
  // Returns the encoded index of the layer, or no bytes.
  PackedBytes FindIndex(uint64_t fingerprint);
  // EvictIfIdle() also erases this cache entry, which was decoded from a result of FindIndex().
  void AddDecodedIndex(const CacheKey& key);
  // `directory` is that of the tree pack.
  std::optional<PageOutline> FindStoredOutline(const PackDirectory& directory,
                                               PageNumber page_number);
  // Returns the stored outline, or that of a packed image of the page, which may be superseded.
  std::optional<PageOutline> FindOutline(PageNumber page_number, uint32_t page_size);

  // These need an earlier StartFetches(). Fetching a missing or damaged pack succeeds.
  Status FetchPack(PackKind kind, const StoreContext& context);
  Status StorePack(PackKind kind, std::string bytes, const StoreContext& context);

  // Copies the packs that `source_name` has in `store` to this name. A failure is only logged.
  void CopyPacks(ObjectStore& store, std::string_view source_name, const StoreContext& context);

 private:
  struct Slot {
    std::shared_ptr<const PackDirectory> directory;
    CacheKey data_key;
    std::weak_ptr<const std::string> data;
    // 0 after EvictIfIdle().
    size_t data_bytes = 0;
    bool needs_refetch = false;
    bool is_from_disk = false;
  };

  // These need `mutex_`.
  void StartFetch(PackKind kind);
  void EraseData(Slot& slot);

  // Whether a peer has the database. The next StartFetches() then decides again.
  bool SkipFetch(PackKind kind);
  void FinishFetch();
  // Returns false if the pack is damaged.
  bool LoadPack(PackKind kind, std::string bytes, bool is_from_disk = false);

  const std::string database_name_;
  const std::shared_ptr<MemoryCache> cache_;
  const std::shared_ptr<PackRecycler> recycler_;
  const std::array<size_t, kPackKinds.size()> max_page_bytes_;
  const bool allows_outlines_;
  const std::shared_ptr<BlockSource> source_;
  bool defers_hedges_ = false;
  std::atomic<ObjectStore*> store_ = nullptr;

  std::mutex mutex_;
  ConditionVariable changed_;
  // Written under `mutex_`.
  std::atomic<size_t> pending_count_ = 0;
  // By the `pending_count` that they wait for.
  std::multimap<size_t, std::function<void()>> arrival_handlers_;
  std::array<Slot, kPackKinds.size()> slots_;
  std::shared_ptr<CachedDatabase> disk_;
  bool is_disk_attached_ = false;
  // The bucket from which each pack was requested, or null.
  std::array<const ObjectStore*, kPackKinds.size()> fetched_stores_{};
  std::vector<CacheKey> decoded_indexes_;
  size_t reader_count_ = 0;
  TimePoint last_use_time_;
  bool has_refetched_ = false;
};

}  // namespace wakedb
