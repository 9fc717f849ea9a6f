#include "sql/sqlite_page_cache.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cstring>

#include "base/prefetch.h"
#include "sql/resource_governor.h"

namespace wakedb {
namespace {

constexpr size_t kMinBucketCount = 64;
// A connection that has used more pages in write transactions loses its whole cache.
constexpr size_t kMaxTrackedPageCount = 128;
// SQLite may read past the end of a corrupt page, and relies on its own cache's trailer for that.
constexpr size_t kPaddingBytes = 272;
// A binary search in a page is a chain of CPU cache misses, which prefetching the page overlaps.
// Later fetches of a transaction mostly repeat, as in a join, so they are not prefetched.
constexpr size_t kPrefetchedPageBytes = 4 * kKiB;
constexpr uint32_t kPrefetchedPagesPerTransaction = 64;
// Loading a table of this size takes as long as the bucket misses of one point read.
constexpr size_t kMaxPrefetchedBucketCount = 1024;

// One allocation holds this header, SQLite's extra bytes, the image and the padding.
struct CachedPage : sqlite3_pcache_page {
  CachedPage* next_in_bucket = nullptr;
  PageNumber page_number = 0;
  bool is_pinned = true;
  // Whether it was fetched again since its insertion or the last pass of the clock hand.
  bool is_referenced = false;
  bool was_used_by_writer = false;
};

// A chained hash table with CLOCK eviction, so that a hit writes no other page's header. All its
// memory comes from SQLite's allocator, which applies the connection's limit and frees the memory
// of an abandoned connection.
class PageCache {
 public:
  PageCache(size_t page_size, size_t extra_bytes, bool is_purgeable)
      : page_size_(page_size),
        image_offset_(sizeof(CachedPage) + (extra_bytes + 7) / 8 * 8),
        is_purgeable_(is_purgeable) {
    if (ResourceGovernor* governor = ResourceGovernor::GetCurrent()) {
      control_ = &governor->GetPageCacheControl();
    }
  }

  ~PageCache() {
    DropPagesIf([](const CachedPage&) { return true; });
    sqlite3_free(static_cast<void*>(buckets_.data()));
  }

  void SetCapacity(size_t page_count) {
    capacity_ = page_count;
    while (page_count_ > capacity_ && CanEvict()) sqlite3_free(EvictPage());
  }

  size_t GetPageCount() const { return page_count_; }

  CachedPage* FindPage(PageNumber page_number) {
    if (page_count_ == 0) return nullptr;
    // Each transaction starts with page 1, of which it reads only the header.
    if (page_number == 1) fetch_count_ = 0;
    const bool prefetches_image =
        page_number != 1 && ++fetch_count_ <= kPrefetchedPagesPerTransaction;
    const size_t prefetched_bytes =
        image_offset_ +
        (prefetches_image ? std::min(page_size_, kPrefetchedPageBytes) : 2 * kCacheLineBytes);
    CachedPage* page = GetBucket(page_number);
    for (; page != nullptr; page = page->next_in_bucket) {
      PrefetchMemory(page, prefetched_bytes);
      if (page->page_number != page_number) continue;
      page->is_referenced = true;
      if (!std::exchange(page->is_pinned, true)) ++pinned_count_;
      if (page_number == 1 && control_ != nullptr) {
        control_->first_page_ranges = {
            std::as_bytes(
                buckets_.first(buckets_.size() <= kMaxPrefetchedBucketCount ? buckets_.size() : 2)),
            {reinterpret_cast<const std::byte*>(page), prefetched_bytes}};
      }
      break;
    }
    return page;
  }

  // Unless `is_required`, it returns null if most pages are pinned, which makes SQLite write some.
  CachedPage* CreatePage(PageNumber page_number, bool is_required) {
    if (!is_required && pinned_count_ >= capacity_ * 9 / 10) return nullptr;
    if (2 * page_count_ >= buckets_.size() && !GrowBuckets()) return nullptr;
    void* const memory = page_count_ >= capacity_ && CanEvict() ? EvictPage() : AllocatePage();
    if (memory == nullptr) return nullptr;
    char* const bytes = static_cast<char*>(memory);
    auto* const page = new (memory) CachedPage{{bytes + image_offset_, bytes + sizeof(CachedPage)}};
    // This marks the extra bytes as uninitialized.
    std::memset(page->pExtra, 0, sizeof(void*));
    LinkPage(*page, page_number);
    return page;
  }

  void UnpinPage(CachedPage& page, bool should_discard) {
    if (should_discard || page_count_ > capacity_) return DropPage(page.page_number);
    page.is_pinned = false;
    --pinned_count_;
    if (control_ != nullptr && control_->is_writing && !HasUntrackedPages() &&
        !std::exchange(page.was_used_by_writer, true)) {
      writer_pages_.push_back(page.page_number);
    }
  }

  void RenumberPage(CachedPage& page, PageNumber page_number) {
    UnlinkPage(FindLink(page.page_number));
    DropPage(page_number);
    page.was_used_by_writer = false;
    LinkPage(page, page_number);
  }

  // SQLite clears a cache by passing 1.
  void TruncateFrom(PageNumber first_page_number) {
    if (first_page_number == 1) {
      if (control_ != nullptr && control_->difference) first_page_number = DropChangedPages();
      writer_pages_.clear();
    }
    if (first_page_number > max_page_number_) return;
    DropPagesIf([&](const CachedPage& page) { return page.page_number >= first_page_number; },
                first_page_number, max_page_number_);
    max_page_number_ = first_page_number - 1;
  }

  void DropUnpinnedPages() {
    DropPagesIf([](const CachedPage& page) { return !page.is_pinned; });
  }

 private:
  bool CanEvict() const { return is_purgeable_ && pinned_count_ < page_count_; }
  bool HasUntrackedPages() const { return writer_pages_.size() == kMaxTrackedPageCount; }

  CachedPage*& GetBucket(size_t page_number) {
    return buckets_[page_number & (buckets_.size() - 1)];
  }

  // Returns the pointer to the page, or the null pointer that ends its bucket.
  CachedPage*& FindLink(PageNumber page_number) {
    CachedPage** link = &GetBucket(page_number);
    while (*link != nullptr && (*link)->page_number != page_number) link = &(*link)->next_in_bucket;
    return *link;
  }

  void LinkPage(CachedPage& page, PageNumber page_number) {
    page.page_number = page_number;
    page.next_in_bucket = nullptr;
    // At the end of the bucket, because the upper levels of a B-tree are inserted first.
    FindLink(page_number) = &page;
    ++page_count_;
    pinned_count_ += page.is_pinned;
    max_page_number_ = std::max(max_page_number_, page_number);
  }

  CachedPage* UnlinkPage(CachedPage*& link) {
    --page_count_;
    pinned_count_ -= link->is_pinned;
    return std::exchange(link, link->next_in_bucket);
  }

  void DropPage(PageNumber page_number) {
    if (page_count_ == 0) return;
    if (CachedPage*& link = FindLink(page_number)) sqlite3_free(UnlinkPage(link));
  }

  // Visits only the buckets of the pages from `first` to `last`.
  template <typename Predicate>
  void DropPagesIf(Predicate should_drop, size_t first = 0, size_t last = SIZE_MAX) {
    for (size_t index = first; index <= last && index < first + buckets_.size(); ++index) {
      for (CachedPage** link = &GetBucket(index); *link != nullptr;) {
        if (should_drop(**link)) {
          sqlite3_free(UnlinkPage(*link));
        } else {
          link = &(*link)->next_in_bucket;
        }
      }
    }
  }

  // Consumes the control's difference. Returns the page number from which all pages are stale.
  PageNumber DropChangedPages() {
    const ExecutionGuard::CriticalSection section;
    const SnapshotDifference difference = *std::exchange(control_->difference, std::nullopt);
    if (HasUntrackedPages() || pinned_count_ > 0) return 1;
    DropPage(1);
    for (const PageNumber page_number : difference.page_numbers) DropPage(page_number);
    for (const PageNumber page_number : writer_pages_) DropPage(page_number);
    return difference.common_page_count + 1;
  }

  // Needs CanEvict().
  CachedPage* EvictPage() {
    while (true) {
      for (CachedPage** link = &GetBucket(++clock_hand_); *link != nullptr;
           link = &(*link)->next_in_bucket) {
        if (!(*link)->is_pinned && !std::exchange((*link)->is_referenced, false)) {
          return UnlinkPage(*link);
        }
      }
    }
  }

  void* AllocatePage() const {
    const size_t padding_offset = image_offset_ + page_size_;
    char* const bytes = static_cast<char*>(sqlite3_malloc64(padding_offset + kPaddingBytes));
    if (bytes != nullptr) std::memset(bytes + padding_offset, 0, kPaddingBytes);
    return bytes;
  }

  bool GrowBuckets() {
    const size_t bucket_count = std::max(kMinBucketCount, 2 * buckets_.size());
    void* const memory = sqlite3_malloc64(bucket_count * sizeof(void*));
    if (memory == nullptr) return false;
    const std::span previous_buckets =
        std::exchange(buckets_, {static_cast<CachedPage**>(memory), bucket_count});
    std::ranges::fill(buckets_, nullptr);
    for (CachedPage*& link : previous_buckets) {
      while (link != nullptr) {
        CachedPage& page = *UnlinkPage(link);
        LinkPage(page, page.page_number);
      }
    }
    sqlite3_free(static_cast<void*>(previous_buckets.data()));
    return true;
  }

  const size_t page_size_;
  const uint32_t image_offset_;
  const bool is_purgeable_;
  PageCacheControl* control_ = nullptr;
  // Its size is zero or a power of two.
  std::span<CachedPage*> buckets_;
  size_t page_count_ = 0;
  size_t pinned_count_ = 0;
  size_t capacity_ = 0;
  size_t clock_hand_ = 0;
  // No cached page has a higher number.
  PageNumber max_page_number_ = 0;
  // Fetches since that of page 1.
  uint32_t fetch_count_ = 0;
  boost::container::static_vector<PageNumber, kMaxTrackedPageCount> writer_pages_;
};

PageCache& GetCache(sqlite3_pcache* handle) { return *reinterpret_cast<PageCache*>(handle); }

sqlite3_pcache* CreateCache(int page_size, int extra_bytes, int is_purgeable) {
  void* const memory = sqlite3_malloc64(sizeof(PageCache));
  if (memory == nullptr) return nullptr;
  return reinterpret_cast<sqlite3_pcache*>(
      new (memory) PageCache(page_size, extra_bytes, is_purgeable != 0));
}

void DestroyCache(sqlite3_pcache* handle) {
  std::destroy_at(&GetCache(handle));
  sqlite3_free(handle);
}

// `create_flag` is 0 for a lookup, 1 to create a missing page if that is cheap, and 2 to require
// it.
sqlite3_pcache_page* FetchPage(sqlite3_pcache* handle, unsigned page_number, int create_flag) {
  CachedPage* const page = GetCache(handle).FindPage(page_number);
  if (page != nullptr || create_flag == 0) return page;
  return GetCache(handle).CreatePage(page_number, /*is_required=*/create_flag == 2);
}

void UnpinPage(sqlite3_pcache* handle, sqlite3_pcache_page* page, int should_discard) {
  GetCache(handle).UnpinPage(*static_cast<CachedPage*>(page), should_discard != 0);
}

void RenumberPage(sqlite3_pcache* handle, sqlite3_pcache_page* page, unsigned, unsigned number) {
  GetCache(handle).RenumberPage(*static_cast<CachedPage*>(page), number);
}

constexpr sqlite3_pcache_methods2 kMethods = {
    .iVersion = 1,
    .xInit = [](void*) { return SQLITE_OK; },
    .xCreate = CreateCache,
    .xCachesize = [](sqlite3_pcache* handle, int count) { GetCache(handle).SetCapacity(count); },
    .xPagecount = [](sqlite3_pcache* handle) -> int { return GetCache(handle).GetPageCount(); },
    .xFetch = FetchPage,
    .xUnpin = UnpinPage,
    .xRekey = RenumberPage,
    .xTruncate = [](sqlite3_pcache* handle,
                    unsigned first) { GetCache(handle).TruncateFrom(first); },
    .xDestroy = DestroyCache,
    .xShrink = [](sqlite3_pcache* handle) { GetCache(handle).DropUnpinnedPages(); },
};

}  // namespace

const sqlite3_pcache_methods2& GetPageCacheMethods() { return kMethods; }

}  // namespace wakedb
