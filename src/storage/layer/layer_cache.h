#pragma once

#include "storage/cache/interior_pages.h"
#include "storage/layer/layer_index.h"
#include "storage/memory_cache.h"

namespace wakedb {

struct DecodedPage {
  PageRef image;
  // Whether a large scan fetched it. Only its block then stays in the cache, unless it is read
  // again.
  bool is_scanned = false;
};

// One database's view of the node's memory cache: the indexes, blocks and decoded pages of layers,
// each named by the layer's fingerprint. Thread-safe, and usable outside the runtime.
class LayerCache {
 public:
  LayerCache(std::shared_ptr<MemoryCache> cache, DatabaseId database_id)
      : cache_(std::move(cache)), database_id_(database_id) {
    cache_->OpenDatabase(database_id_);
  }
  LayerCache(const LayerCache&) = delete;
  LayerCache& operator=(const LayerCache&) = delete;
  ~LayerCache() { cache_->CloseDatabase(database_id_); }

  CacheKey MakeIndexKey(uint64_t fingerprint) const {
    return {database_id_, fingerprint, 0, CacheKind::kIndex};
  }
  LayerIndexRef FindIndex(uint64_t fingerprint) const {
    return std::static_pointer_cast<const LayerIndex>(
        cache_->FindEntry(MakeIndexKey(fingerprint)).data);
  }
  void InsertIndex(const LayerIndexRef& index) const {
    cache_->InsertEntry(MakeIndexKey(index->GetFingerprint()), {index}, index->GetMemoryBytes());
  }

  CacheKey MakeBlockKey(uint64_t fingerprint, uint32_t block_number) const {
    return {database_id_, fingerprint, block_number, CacheKind::kBlock};
  }
  // A scan reads each block once per page, so a hit is no evidence of reuse.
  SharedBytes FindBlock(uint64_t fingerprint, uint32_t block_number) const {
    return std::static_pointer_cast<const std::string>(
        cache_->PeekEntry(MakeBlockKey(fingerprint, block_number)).data);
  }
  void InsertBlock(uint64_t fingerprint, uint32_t block_number, const SharedBytes& bytes,
                   CacheRetention retention) const {
    cache_->InsertEntry(MakeBlockKey(fingerprint, block_number), {bytes}, bytes->size(), retention);
  }

  PageRef FindDecodedPage(uint64_t fingerprint, PageNumber page_number) const {
    return std::static_pointer_cast<const char[]>(
        cache_->PeekEntry({database_id_, fingerprint, page_number, CacheKind::kDecodedPage}).data);
  }
  // Also erases it, so that the next page reuses its memory.
  DecodedPage TakeDecodedPage(uint64_t fingerprint, PageNumber page_number) const {
    CacheValue value =
        cache_->EraseEntry({database_id_, fingerprint, page_number, CacheKind::kDecodedPage});
    return {std::static_pointer_cast<const char[]>(std::move(value.data)), value.lsn != 0};
  }
  void InsertDecodedPage(uint64_t fingerprint, PageNumber page_number, DecodedPage page,
                         uint32_t page_size) const {
    cache_->InsertEntry({database_id_, fingerprint, page_number, CacheKind::kDecodedPage},
                        {std::move(page.image), page.is_scanned}, page_size,
                        CacheRetention::kTransient);
  }

  std::shared_ptr<const InteriorPages> FindInteriorPages(uint64_t fingerprint) const {
    return std::static_pointer_cast<const InteriorPages>(
        cache_->FindEntry(MakeInteriorPagesKey(fingerprint)).data);
  }
  bool HasRoomForInteriorPages(uint64_t fingerprint, size_t size_bytes) const {
    return cache_->HasRoomForInteriorPages(MakeInteriorPagesKey(fingerprint), size_bytes);
  }
  void InsertInteriorPages(uint64_t fingerprint, InteriorPages pages) const {
    const size_t size_bytes = pages.GetMemoryBytes();
    cache_->InsertEntry(MakeInteriorPagesKey(fingerprint),
                        {std::make_shared<const InteriorPages>(std::move(pages))}, size_bytes);
  }

 private:
  // The hash of a key ignores its kind, so the position differs from that of the index.
  CacheKey MakeInteriorPagesKey(uint64_t fingerprint) const {
    return {database_id_, fingerprint, UINT32_MAX, CacheKind::kInteriorPages};
  }

  const std::shared_ptr<MemoryCache> cache_;
  const DatabaseId database_id_;
};

}  // namespace wakedb
