#include "storage/memory_cache.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/intrusive/list.hpp>
#include <shared_mutex>

#include "base/bytes.h"
#include "base/metrics.h"
#include "base/prefetch.h"
#include "runtime/time_slicer.h"

namespace wakedb {
namespace {

namespace intrusive = boost::intrusive;

constexpr size_t kMaxShardCount = 64;
constexpr size_t kMinShardBytes = 16 * kMiB;
// The entry, its hash table slot, its share of a tenant, and the value's control block.
constexpr size_t kEntryOverheadBytes = 256;
// Bounds the time that closing a database takes, because a destructor cannot yield.
constexpr size_t kMaxReleasedEntriesPerShard = 128;
// A lookup misses the CPU's caches for the hash table's group, its slot and the image, one after
// another. A scan prefetches each of them this many pages ahead (journal/vector-search.md).
constexpr uint32_t kGroupPrefetchDistance = 8;
constexpr uint32_t kSlotPrefetchDistance = 5;
constexpr uint32_t kValuePrefetchDistance = 2;
constexpr size_t kPrefetchedValueBytes = 4096;
constexpr size_t kMaxTransientBytesPerShard = 4 * kMiB;
constexpr size_t kMaxClosedBytesPerShard = 16 * kMiB;
constexpr size_t kMinReloadableLimitBytesPerShard = 16 * kMiB;

enum Segment : uint8_t { kProbation, kProtected, kTransient, kReloadable, kSegmentCount };

using ShardHook = intrusive::list_base_hook<intrusive::tag<struct ShardTag>>;
using TenantHook = intrusive::list_base_hook<intrusive::tag<struct TenantTag>>;

bool IsPageOfHistory(const CacheKey& key, uint64_t history_id) {
  return key.kind == CacheKind::kPage && key.object_id == history_id;
}

// A search for it prefetches the first slot whose hash matches, instead of reading that slot's key.
struct PrefetchKey {
  CacheKey key;
};

// A miss of a page is followed by a lookup of its decoded page. Without their object ids, both keys
// hash to the same cache lines.
uint64_t GetHashedObjectId(const CacheKey& key) {
  return key.kind == CacheKind::kPage || key.kind == CacheKind::kDecodedPage ? 0 : key.object_id;
}

struct KeyHash {
  using is_transparent = void;  // NOLINT(readability-identifier-naming)
  size_t operator()(const CacheKey& key) const {
    return absl::HashOf(key.database_id.low, GetHashedObjectId(key), key.position);
  }
  size_t operator()(const PrefetchKey& key) const { return (*this)(key.key); }
};

struct KeyEqual {
  using is_transparent = void;  // NOLINT(readability-identifier-naming)
  bool operator()(const CacheKey& left, const CacheKey& right) const { return left == right; }
  bool operator()(const CacheKey& stored_key, const PrefetchKey&) const {
    PrefetchMemory(&stored_key, kCacheLineBytes);
    return true;
  }
};

// Recognizes lookups of pages in about ascending order, as by a scan of a table.
class ScanDetector {
 public:
  // Returns by how many pages `key` advances a scan.
  uint32_t RecordLookup(const CacheKey& key) {
    // SQLite allocates a leaf after the overflow pages of its first row.
    constexpr int64_t kMaxStep = 8;
    constexpr uint32_t kMinLookupCount = 8;
    if (key.kind != CacheKind::kPage) return 0;
    const int64_t step = int64_t{key.position} - max_position_;
    if (key.object_id != object_id_ || std::abs(step) > kMaxStep) {
      *this = {};
      object_id_ = key.object_id;
      max_position_ = key.position;
    } else if (step > 0) {
      max_position_ = key.position;
      if (++lookup_count_ >= kMinLookupCount) return step;
    }
    return 0;
  }

 private:
  uint64_t object_id_ = 0;
  uint32_t max_position_ = 0;
  uint32_t lookup_count_ = 0;
};

// A shard is held for about a microsecond, and a thread's sleep and wake-up cost over 20.
class SpinningSharedMutex {
 public:
  void lock() {
    if (!SpinUntil([&] { return mutex_.try_lock(); })) mutex_.lock();
  }
  void unlock() { mutex_.unlock(); }
  void lock_shared() {
    if (!SpinUntil([&] { return mutex_.try_lock_shared(); })) mutex_.lock_shared();
  }
  void unlock_shared() { mutex_.unlock_shared(); }

 private:
  static bool SpinUntil(const auto& try_lock) {
    // A few microseconds.
    constexpr int kMaxAttemptCount = 256;
    for (int count = 0; count < kMaxAttemptCount; ++count) {
      if (try_lock()) return true;
#ifdef __x86_64__
      __builtin_ia32_pause();
#endif
    }
    return false;
  }

  std::shared_mutex mutex_;
};

prometheus::Gauge& GetSizeGauge() {
  static auto& gauge = RegisterGauge("wakedb_memory_cache_bytes",
                                     "Size of the cached pages, blocks and layer indexes.");
  return gauge;
}

}  // namespace

class alignas(64) MemoryCache::Shard {
 public:
  explicit Shard(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}
  ~Shard() { GetSizeGauge().Decrement(GetSizeBytes()); }

  CacheValue FindEntry(const CacheKey& key, bool mark_referenced) {
    const std::shared_lock lock(mutex_);
    const SlotMap::iterator slot = FindSlot(key);
    if (slot == entries_.end()) return {};
    // The caller reads the data next. Its cache miss overlaps that of the reference count.
    __builtin_prefetch(slot->second.value.data.get());
    // An unconditional store would move the slot's cache line between cores.
    const std::atomic_ref reuse_count(slot->second.reuse_count);
    if (const int16_t count = reuse_count; mark_referenced && count < 1)
      reuse_count.store(count < 0 ? 0 : 1, std::memory_order_relaxed);
    return slot->second.value;
  }

  void PrefetchGroup(const CacheKey& key) {
    const std::shared_lock lock(mutex_);
    entries_.prefetch(key);
  }

  void PrefetchSlot(const CacheKey& key) {
    const std::shared_lock lock(mutex_);
    std::ignore = entries_.find(PrefetchKey{key});
  }

  void PrefetchValue(const CacheKey& key) {
    const std::shared_lock lock(mutex_);
    if (const auto slot = entries_.find(key); slot != entries_.end())
      PrefetchMemory(slot->second.value.data.get(), kPrefetchedValueBytes);
  }

  void InsertEntry(const CacheKey& key, CacheValue value, size_t size_bytes,
                   CacheRetention retention) {
    const std::lock_guard lock(mutex_);
    entries_.prefetch(key);
    tenants_.prefetch(key.database_id);
    Slot& slot = entries_[key];
    std::swap(slot.value, value);
    std::unique_ptr<Entry>& entry = slot.entry;
    if (entry) return;
    std::unique_ptr<Tenant>& tenant = tenants_[key.database_id];
    if (!tenant) tenant = std::make_unique<Tenant>();
    entry = std::make_unique<Entry>();
    entry->key = key;
    if (retention == CacheRetention::kUnread) slot.reuse_count = -1;
    if (retention == CacheRetention::kTransient) entry->segment = kTransient;
    if (retention == CacheRetention::kReloadable) entry->segment = kReloadable;
    entry->size_bytes = size_bytes + kEntryOverheadBytes;
    entry->tenant = tenant.get();
    LinkEntry(*entry);
    GetSizeGauge().Increment(entry->size_bytes);
    EvictBeforeGrowing(GetSizeBytes() - entry->size_bytes);
    UpdateLargestTenant(key);
    while (GetSizeBytes() > capacity_bytes_) {
      EvictOrPromoteEntry(SelectEvictionCandidate());
      UpdateLargestTenant(key);
    }
  }

  CacheValue EraseEntry(const CacheKey& key) {
    const std::lock_guard lock(mutex_);
    const SlotMap::iterator slot = FindSlot(key);
    if (slot == entries_.end()) return {};
    CacheValue value = std::move(slot->second.value);
    DestroyEntry(*slot->second.entry);
    return value;
  }

  void SetDatabaseClosed(DatabaseId database_id, bool is_closed) {
    const std::lock_guard lock(mutex_);
    const auto slot = tenants_.find(database_id);
    if (slot == tenants_.end() || slot->second->IsClosed() == is_closed) return;
    Tenant& tenant = *slot->second;
    if (is_closed) {
      closed_tenants_.push_back(tenant);
      closed_bytes_ += SumQueueBytes(tenant.queues);
    } else {
      tenant.unlink();
      closed_bytes_ -= SumQueueBytes(tenant.queues);
    }
  }

  size_t ReadSizeBytes() {
    const std::shared_lock lock(mutex_);
    return GetSizeBytes();
  }

  bool HasRoomForInteriorPages(size_t size_bytes) {
    const std::shared_lock lock(mutex_);
    size_bytes += kEntryOverheadBytes;
    return GetSizeBytes() - closed_bytes_ + size_bytes <= capacity_bytes_ &&
           interior_page_bytes_ + size_bytes <= capacity_bytes_ / 4;
  }

  // Returns false if it stopped early, to bound the time for which it holds the lock.
  bool ApproachCapacity(size_t capacity_bytes) {
    const std::lock_guard lock(mutex_);
    capacity_bytes_ = std::max(capacity_bytes, GetSizeBytes() - std::min(GetSizeBytes(), kMiB));
    while (GetSizeBytes() > capacity_bytes_) EvictOrPromoteEntry(SelectEvictionCandidate());
    return capacity_bytes_ == capacity_bytes;
  }

  // Returns protected entries first.
  std::vector<CacheKey> ListKeys(DatabaseId database_id, size_t max_count = SIZE_MAX) {
    const std::shared_lock lock(mutex_);
    std::vector<CacheKey> keys;
    const auto slot = tenants_.find(database_id);
    if (slot == tenants_.end()) return keys;
    for (const Segment segment : {kProtected, kProbation, kReloadable, kTransient}) {
      for (const Entry& entry : slot->second->queues[segment].entries) {
        if (keys.size() == max_count) return keys;
        keys.push_back(entry.key);
      }
    }
    return keys;
  }

 private:
  struct Tenant;

  struct Entry : ShardHook, TenantHook {
    Segment segment = kProbation;
    CacheKey key;
    size_t size_bytes = 0;
    Tenant* tenant = nullptr;
  };

  // Holds all that a lookup needs, so that it does not load the Entry.
  struct Slot {
    // At most 1. It is -1 before the first use of a CacheRetention::kUnread entry.
    int16_t reuse_count = 0;
    CacheValue value;
    std::unique_ptr<Entry> entry;
  };

  using SlotMap = absl::flat_hash_map<CacheKey, Slot, KeyHash, KeyEqual>;

  template <typename Hook>
  struct Queue {
    void AppendEntry(Entry& entry) {
      entries.push_back(entry);
      size_bytes += entry.size_bytes;
    }
    void RemoveEntry(Entry& entry) {
      entries.erase(entries.iterator_to(entry));
      size_bytes -= entry.size_bytes;
    }

    intrusive::list<Entry, intrusive::base_hook<Hook>> entries;
    size_t size_bytes = 0;
  };

  // The entries of one database, in the same order as in the shard's queues.
  struct Tenant : intrusive::list_base_hook<intrusive::link_mode<intrusive::auto_unlink>> {
    bool IsClosed() const { return is_linked(); }

    std::array<Queue<TenantHook>, kSegmentCount> queues;
  };

  static size_t SumQueueBytes(const auto& queues) {
    return queues[kProbation].size_bytes + queues[kProtected].size_bytes +
           queues[kTransient].size_bytes + queues[kReloadable].size_bytes;
  }

  static size_t GetProbationBytes(const Tenant* tenant) {
    return tenant ? tenant->queues[kProbation].size_bytes : 0;
  }

  size_t GetSizeBytes() const { return SumQueueBytes(queues_); }

  // The cache misses of the group and of the key's first slot overlap.
  SlotMap::iterator FindSlot(const CacheKey& key) {
    entries_.prefetch(key);
    return entries_.find(key);
  }

  void LinkEntry(Entry& entry) {
    queues_[entry.segment].AppendEntry(entry);
    entry.tenant->queues[entry.segment].AppendEntry(entry);
    if (entry.tenant->IsClosed()) closed_bytes_ += entry.size_bytes;
    if (entry.key.kind == CacheKind::kInteriorPages) interior_page_bytes_ += entry.size_bytes;
  }

  void UnlinkEntry(Entry& entry) {
    queues_[entry.segment].RemoveEntry(entry);
    entry.tenant->queues[entry.segment].RemoveEntry(entry);
    if (entry.tenant->IsClosed()) closed_bytes_ -= entry.size_bytes;
    if (entry.key.kind == CacheKind::kInteriorPages) interior_page_bytes_ -= entry.size_bytes;
  }

  void DestroyEntry(Entry& entry) {
    entries_.prefetch(entry.key);
    UnlinkEntry(entry);
    GetSizeGauge().Decrement(entry.size_bytes);
    if (SumQueueBytes(entry.tenant->queues) == 0) {
      if (largest_tenant_ == entry.tenant) largest_tenant_ = nullptr;
      tenants_.erase(entry.key.database_id);
    }
    entries_.erase(entries_.find(entry.key));
  }

  bool HasExcessTransientEntries() const {
    return queues_[kTransient].size_bytes >
           std::min(kMaxTransientBytesPerShard, capacity_bytes_ / 8);
  }

  // Frees only as much as was inserted, so that the allocator reuses the memory and does not return
  // it to the operating system.
  void EvictBeforeGrowing(size_t previous_size_bytes) {
    while (HasExcessTransientEntries()) DestroyEntry(queues_[kTransient].entries.front());
    const size_t max_reloadable_bytes =
        std::max(kMinReloadableLimitBytesPerShard, capacity_bytes_ / 8);
    while (queues_[kReloadable].size_bytes > max_reloadable_bytes) {
      Entry& entry = queues_[kReloadable].entries.front();
      if (!TryPromoteEntry(entry)) DestroyEntry(entry);
    }
    while (closed_bytes_ > kMaxClosedBytesPerShard && GetSizeBytes() > previous_size_bytes) {
      auto* const queue =
          std::ranges::find_if(closed_tenants_.front().queues, &Queue<TenantHook>::size_bytes);
      DestroyEntry(queue->entries.front());
    }
  }

  Entry& SelectEvictionCandidate() {
    if (HasExcessTransientEntries()) return queues_[kTransient].entries.front();
    if (queues_[kProtected].size_bytes > capacity_bytes_ / 4 * 3) {
      return queues_[kProtected].entries.front();
    }
    if (GetProbationBytes(largest_tenant_) > capacity_bytes_ / 8) {
      return largest_tenant_->queues[kProbation].entries.front();
    }
    const bool has_more_reloadable =
        queues_[kReloadable].size_bytes > queues_[kProbation].size_bytes;
    return queues_[has_more_reloadable ? kReloadable : kProbation].entries.front();
  }

  void UpdateLargestTenant(const CacheKey& key) {
    const auto slot = tenants_.find(key.database_id);
    // A pack is a tenant by itself, and would be evicted by its own insertion.
    if (slot == tenants_.end() || key.kind == CacheKind::kPack) return;
    Tenant* tenant = slot->second.get();
    if (GetProbationBytes(tenant) > GetProbationBytes(largest_tenant_)) largest_tenant_ = tenant;
  }

  // Returns false unless the entry has been reused since it joined its queue.
  bool TryPromoteEntry(Entry& entry) {
    if (std::exchange(FindSlot(entry.key)->second.reuse_count, 0) <= 0) return false;
    UnlinkEntry(entry);
    entry.segment = kProtected;
    LinkEntry(entry);
    return true;
  }

  void EvictOrPromoteEntry(Entry& entry) {
    static auto& eviction_count =
        RegisterCounter("wakedb_memory_cache_evictions_total", "Entries evicted from the cache.");
    if (TryPromoteEntry(entry)) return;
    DestroyEntry(entry);
    eviction_count.Increment();
  }

  SpinningSharedMutex mutex_;
  SlotMap entries_;
  absl::flat_hash_map<DatabaseId, std::unique_ptr<Tenant>> tenants_;
  std::array<Queue<ShardHook>, kSegmentCount> queues_;
  // In the order in which they were closed.
  intrusive::list<Tenant, intrusive::constant_time_size<false>> closed_tenants_;
  size_t closed_bytes_ = 0;
  size_t interior_page_bytes_ = 0;
  // By probation bytes, as of each tenant's last insertion.
  Tenant* largest_tenant_ = nullptr;
  size_t capacity_bytes_;
};

MemoryCache::MemoryCache(size_t capacity_bytes)
    : shards_(std::clamp<size_t>(capacity_bytes / kMinShardBytes, 1, kMaxShardCount)) {
  for (auto& shard : shards_) shard = std::make_unique<Shard>(capacity_bytes / shards_.size());
}

MemoryCache::~MemoryCache() = default;

MemoryCache::Shard& MemoryCache::GetShard(const CacheKey& key) {
  // Fibonacci hashing. absl::Hash differs between processes, so a simulation would not replay.
  const uint64_t hash =
      (key.database_id.low + GetHashedObjectId(key) + key.position) * 0x9e3779b97f4a7c15;
  return *shards_[(hash >> 32) * shards_.size() >> 32];
}

size_t MemoryCache::GetSizeBytes() {
  size_t size_bytes = 0;
  for (const auto& shard : shards_) size_bytes += shard->ReadSizeBytes();
  return size_bytes;
}

void MemoryCache::SetCapacity(size_t capacity_bytes) {
  TimeSlicer slicer;
  for (const auto& shard : shards_) {
    do {
      slicer.YieldIfDue();
    } while (!shard->ApproachCapacity(capacity_bytes / shards_.size()));
  }
}

CacheValue MemoryCache::FindEntry(const CacheKey& key) {
  // Only a hint, so the fibers of a thread can share it.
  static thread_local constinit ScanDetector scan_detector;
  const uint32_t step = scan_detector.RecordLookup(key);
  CacheValue value = GetShard(key).FindEntry(key, /*mark_referenced=*/true);
  for (uint32_t offset = 0; offset < step && value.data; ++offset) {
    for (const auto& [distance, prefetch] :
         {std::pair{kGroupPrefetchDistance, &Shard::PrefetchGroup},
          {kSlotPrefetchDistance, &Shard::PrefetchSlot},
          {kValuePrefetchDistance, &Shard::PrefetchValue}}) {
      CacheKey later_key = key;
      later_key.position += distance - offset;
      (GetShard(later_key).*prefetch)(later_key);
    }
  }
  return value;
}

CacheValue MemoryCache::PeekEntry(const CacheKey& key) {
  return GetShard(key).FindEntry(key, /*mark_referenced=*/false);
}

void MemoryCache::InsertEntry(const CacheKey& key, CacheValue value, size_t size_bytes,
                              CacheRetention retention) {
  GetShard(key).InsertEntry(key, std::move(value), size_bytes, retention);
}

bool MemoryCache::HasRoomForInteriorPages(const CacheKey& key, size_t size_bytes) {
  return GetShard(key).HasRoomForInteriorPages(size_bytes);
}

CacheValue MemoryCache::EraseEntry(const CacheKey& key) { return GetShard(key).EraseEntry(key); }

void MemoryCache::OpenDatabase(DatabaseId database_id) {
  const std::lock_guard lock(open_counts_mutex_);
  if (++open_counts_[database_id] > 1) return;
  for (const auto& shard : shards_) shard->SetDatabaseClosed(database_id, /*is_closed=*/false);
}

void MemoryCache::CloseDatabase(DatabaseId database_id) {
  const std::lock_guard lock(open_counts_mutex_);
  if (--open_counts_.at(database_id) > 0) return;
  open_counts_.erase(database_id);
  for (const auto& shard : shards_) shard->SetDatabaseClosed(database_id, /*is_closed=*/true);
}

std::vector<PageNumber> MemoryCache::ListPages(DatabaseId database_id, uint64_t history_id) {
  std::vector<PageNumber> page_numbers;
  for (const auto& shard : shards_) {
    for (const CacheKey& key : shard->ListKeys(database_id)) {
      if (IsPageOfHistory(key, history_id)) page_numbers.push_back(key.position);
    }
  }
  std::ranges::sort(page_numbers);
  return page_numbers;
}

void MemoryCache::ReleasePages(DatabaseId database_id, uint64_t history_id) {
  for (const auto& shard : shards_) {
    for (const CacheKey& key : shard->ListKeys(database_id, kMaxReleasedEntriesPerShard)) {
      if (IsPageOfHistory(key, history_id)) shard->EraseEntry(key);
    }
  }
}

void MemoryCache::EraseDatabase(DatabaseId database_id) {
  for (const auto& shard : shards_) {
    for (const CacheKey& key : shard->ListKeys(database_id)) shard->EraseEntry(key);
  }
}

}  // namespace wakedb
