#pragma once

#include <memory>

#include "storage/cache/block_source.h"
#include "storage/memory_cache.h"
#include "storage/page_delta.h"
#include "storage/page_store.h"
#include "storage/transfer_limits.h"

namespace wakedb {

class CacheDirectory;
class DiskCache;
class ManifestCache;
class WakePacks;

// The order of the pages in a new layer. Each includes the previous one's benefits, as far as
// `layer_index_bytes` allows (journal/layer-layout.md).
enum class LayerOrder : uint8_t {
  kPage,
  // A scan fetches only its own B-tree.
  kTree,
  // Also a key range, or a leaf with its overflow pages, is one GET in each layer.
  kKey,
};

struct StorageOptions {
  // Bounds the cached pages, blocks and layer indexes of all databases together.
  size_t memory_cache_bytes = 1 * kGiB;
  // A write set with more page bytes than this commits as layers, and spills to disk if the node
  // is short of memory. Above the second size it always spills.
  size_t max_write_set_memory_bytes = 8 * kMiB;
  size_t max_resident_write_set_bytes = 128 * kMiB;
  // A smaller log tail needs no reservation, and is not flushed or closed to free memory.
  size_t min_reserved_tail_bytes = 256 * kKiB;
  // A bulk commit, or a flush of large values, is divided into parallel PUTs of at least this
  // uncompressed size (journal/large-values.md).
  size_t upload_part_bytes = 4 * kMiB;
  // Uncompressed size of the smallest unit that a ranged GET reads from a layer. It is up to 4
  // times as much where `layer_index_bytes` requires that.
  size_t block_bytes = 16 * kKiB;
  LayerOrder layer_order = LayerOrder::kKey;
  // The most that a layout may spend on one database's indexes. Every wake transfers them.
  size_t layer_index_bytes = 1 * kMiB;
  // How a log record stores a changed page. Every node reads all encodings.
  PageEncoding page_encoding = PageEncoding::kXor;
  // Uncompressed size of the page range that one base layer covers.
  size_t base_layer_bytes = 64 * kMiB;
  // Reads adjacent blocks of a layer with one GET.
  bool merge_adjacent_blocks = true;
  // Prefetches more of a B-tree after serial misses, and all of it after many scattered ones.
  bool read_ahead = true;
  // Bound the encoded pages of the two wake packs. 0 disables a pack (journal/wake-pack.md).
  size_t working_set_pack_bytes = 1536 * kKiB;
  size_t tree_pack_bytes = 1536 * kKiB;
  // Bytes per second by which wake packs may grow the heap. Beyond that, new packs take the memory
  // of unused ones, whose databases then need one more round for their next cache miss.
  size_t wake_pack_growth_bytes = 64 * kMiB;
  // Lets the tree pack hold lossy copies of the interior pages that do not fit in it, which
  // runahead uses to fetch a page and its child in one round (journal/page-outlines.md).
  bool page_outlines = true;
  // The files of the disk cache. Null disables it.
  std::shared_ptr<CacheDirectory> cache_directory;
  // The disk cache also stays below the free space of its file system.
  uint64_t cache_bytes = 16 * kGiB;
  uint64_t cache_write_bytes_per_second = 128 * kMiB;
  // journal/peer-cache.md has the measurements of both switches.
  bool read_peer_disks = true;
  bool replicate_disk_cache = true;
  // A low-latency bucket for disposable copies of layers. It shortens a miss from about 27 to 4 ms,
  // and survives the loss of a node. Off because it needs a bucket of its own, and disks are faster
  // and take less CPU. Set it where nodes have no local SSD (journal/cache-store.md).
  std::shared_ptr<ObjectStore> cache_store;
  // A database that is unused for this long is removed from it.
  Duration cache_store_expiry = 48h;
};

// One node's caches, shared by its open databases. It outlives them. Thread-safe.
class StorageEngine {
 public:
  virtual ~StorageEngine() = default;

  // Call it at most once, before CreateWakePacks().
  virtual void SetBlockSourceFactory(BlockSourceFactory create_source) = 0;
  virtual std::shared_ptr<WakePacks> CreateWakePacks(std::string database_name) = 0;

  // `store` is the database's home bucket. It starts to fetch `packs` from there unless the caller
  // has, and makes no other store request. Only a page store with `packs` uses the disk cache.
  virtual std::shared_ptr<PageStore> OpenPageStore(
      ObjectStore& store, DatabaseId database_id, StoredSnapshot base,
      std::shared_ptr<WakePacks> packs = nullptr,
      DatabaseCachePolicy policy = DatabaseCachePolicy::kAuto) = 0;

  // From memory alone.
  virtual void DropCachedData(DatabaseId database_id) = 0;
  // Null without a `cache_directory`.
  virtual DiskCache* GetDiskCache() = 0;
  virtual MemoryCache& GetCache() = 0;
  virtual ManifestCache& GetManifestCache() = 0;

  virtual TransferLimits& GetTransferLimits() = 0;
};

std::unique_ptr<StorageEngine> CreateStorageEngine(const StorageOptions& options);

}  // namespace wakedb
