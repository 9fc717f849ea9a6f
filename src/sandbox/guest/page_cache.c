// SQLite's page cache (SQLITE_CONFIG_PCACHE2). Unlike the built-in one, it can keep the unchanged
// pages when a connection moves to another snapshot (journal/sqlite-page-cache.md). It is a chained
// hash table with CLOCK eviction, so that a hit writes no other page's header.

#include "guest.h"

enum {
  kMinBucketCount = 64,
  kInitialGrowthLimitBytes = 192 << 10,
  // A connection that has used more pages in write transactions loses its whole cache.
  kMaxTrackedPageCount = 128,
  // SQLite may read past the end of a corrupt page, and relies on its own cache's trailer for that.
  kPaddingBytes = 272,
  // A binary search in a page is a chain of CPU cache misses, which prefetching the page overlaps.
  // Later fetches of a transaction mostly repeat, as in a join, so they are not prefetched.
  kPrefetchedPageBytes = 4096,
  kPrefetchedPagesPerTransaction = 64,
  // For all caches together. It spares temporary B-trees and changed pages most of their spills.
  kMaxExtensionBytes = 16 << 20,
};

// One allocation holds this header, SQLite's extra bytes, the image and the padding.
typedef struct CachedPage {
  alignas(8) sqlite3_pcache_page base;
  struct CachedPage* next_in_bucket;
  Pgno page_number;
  bool is_pinned;
  // Whether it was fetched again since its insertion or the last pass of the clock hand.
  bool is_referenced;
  bool was_used_by_writer;
} CachedPage;

typedef struct sqlite3_pcache {
  size_t page_size;
  size_t image_offset;
  bool is_purgeable;
  CachedPage** buckets;
  // Zero or a power of two.
  size_t bucket_count;
  size_t page_count;
  size_t pinned_count;
  size_t capacity;
  // The part of it that lasts only until no page is pinned.
  size_t extension_count;
  // With this many more unpinned than pinned pages, the main cache evicts even below `capacity`.
  size_t growth_limit;
  size_t clock_hand;
  // No cached page has a higher number.
  Pgno max_page_number;
  // Fetches since that of page 1.
  uint32_t fetch_count;
  size_t writer_page_count;
  Pgno writer_pages[kMaxTrackedPageCount];
} PageCache;

static size_t extension_bytes;
// That of the main file, which SQLite creates first and replaces when the page size changes.
static const PageCache* main_cache;

static bool CanEvict(const PageCache* cache) {
  return cache->is_purgeable && cache->pinned_count < cache->page_count;
}

static bool HasUntrackedPages(const PageCache* cache) {
  return cache->writer_page_count == kMaxTrackedPageCount;
}

static CachedPage** GetBucket(PageCache* cache, size_t page_number) {
  return &cache->buckets[page_number & (cache->bucket_count - 1)];
}

// Returns the pointer to the page, or the null pointer that ends its bucket.
static CachedPage** FindLink(PageCache* cache, Pgno page_number) {
  CachedPage** link = GetBucket(cache, page_number);
  while (*link != NULL && (*link)->page_number != page_number) link = &(*link)->next_in_bucket;
  return link;
}

static void LinkPage(PageCache* cache, CachedPage* page, Pgno page_number) {
  page->page_number = page_number;
  page->next_in_bucket = NULL;
  // At the end of the bucket, because the upper levels of a B-tree are inserted first.
  *FindLink(cache, page_number) = page;
  ++cache->page_count;
  cache->pinned_count += page->is_pinned;
  cache->max_page_number = MAX(cache->max_page_number, page_number);
}

static CachedPage* UnlinkPage(PageCache* cache, CachedPage** link) {
  CachedPage* const page = *link;
  --cache->page_count;
  cache->pinned_count -= page->is_pinned;
  *link = page->next_in_bucket;
  return page;
}

static void DropPage(PageCache* cache, Pgno page_number) {
  if (cache->page_count == 0) return;
  CachedPage** const link = FindLink(cache, page_number);
  if (*link != NULL) sqlite3_free(UnlinkPage(cache, link));
}

static void DropPagesFrom(PageCache* cache, Pgno first_page_number, bool keeps_pinned) {
  if (first_page_number > cache->max_page_number) return;
  const size_t count = MIN(cache->bucket_count, cache->max_page_number - first_page_number + 1);
  for (size_t index = 0; index < count; ++index) {
    for (CachedPage** link = GetBucket(cache, first_page_number + index); *link != NULL;) {
      if ((*link)->page_number >= first_page_number && !(keeps_pinned && (*link)->is_pinned)) {
        sqlite3_free(UnlinkPage(cache, link));
      } else {
        link = &(*link)->next_in_bucket;
      }
    }
  }
}

// Needs CanEvict().
static CachedPage* EvictPage(PageCache* cache) {
  while (true) {
    for (CachedPage** link = GetBucket(cache, ++cache->clock_hand); *link != NULL;
         link = &(*link)->next_in_bucket) {
      if ((*link)->is_pinned) continue;
      if (!(*link)->is_referenced) return UnlinkPage(cache, link);
      (*link)->is_referenced = false;
    }
  }
}

static CachedPage* AllocatePage(const PageCache* cache) {
  const size_t padding_offset = cache->image_offset + cache->page_size;
  char* const bytes = sqlite3_malloc64(padding_offset + kPaddingBytes);
  if (bytes != NULL) memset(bytes + padding_offset, 0, kPaddingBytes);
  return (CachedPage*)bytes;
}

static bool GrowBuckets(PageCache* cache) {
  CachedPage** const previous_buckets = cache->buckets;
  const size_t previous_count = cache->bucket_count;
  const size_t bucket_count = MAX(kMinBucketCount, 2 * previous_count);
  CachedPage** const buckets = (CachedPage**)sqlite3MallocZero(bucket_count * sizeof(void*));
  if (buckets == NULL) return false;
  cache->buckets = buckets;
  cache->bucket_count = bucket_count;
  for (size_t index = 0; index < previous_count; ++index) {
    while (previous_buckets[index] != NULL) {
      CachedPage* const page = UnlinkPage(cache, &previous_buckets[index]);
      LinkPage(cache, page, page->page_number);
    }
  }
  sqlite3_free((void*)previous_buckets);
  return true;
}

static CachedPage* FindPage(PageCache* cache, Pgno page_number) {
  if (cache->page_count == 0) return NULL;
  // Each transaction starts with page 1, of which it reads only the header.
  if (page_number == 1) cache->fetch_count = 0;
  const bool prefetches_image =
      page_number != 1 && ++cache->fetch_count <= kPrefetchedPagesPerTransaction;
  for (CachedPage* page = *GetBucket(cache, page_number); page; page = page->next_in_bucket) {
    if (prefetches_image)
      NativePrefetchMemory(page, cache->image_offset + MIN(cache->page_size, kPrefetchedPageBytes));
    if (page->page_number != page_number) continue;
    cache->pinned_count += !page->is_pinned;
    page->is_referenced = page->is_pinned = true;
    return page;
  }
  return NULL;
}

static bool AdmitGrowth(PageCache* cache) {
  if (cache->page_count >= cache->capacity) return false;
  if (cache != main_cache || cache->page_count < cache->growth_limit + 2 * cache->pinned_count)
    return true;
  if (!shared_state.may_grow_page_cache || IsSpeculating()) return false;
  ++cache->growth_limit;
  return true;
}

// Unless `is_required`, it returns null if most pages are pinned, which makes SQLite write some.
static CachedPage* CreatePage(PageCache* cache, Pgno page_number, bool is_required) {
  if (!is_required && cache->pinned_count >= cache->capacity * 9 / 10) return NULL;
  if (2 * cache->page_count >= cache->bucket_count && !GrowBuckets(cache)) return NULL;
  CachedPage* const page =
      CanEvict(cache) && !AdmitGrowth(cache) ? EvictPage(cache) : AllocatePage(cache);
  if (page == NULL) return NULL;
  *page = (CachedPage){.base = {(char*)page + cache->image_offset, page + 1}, .is_pinned = true};
  // This marks the extra bytes as uninitialized.
  memset(page->base.pExtra, 0, sizeof(void*));
  LinkPage(cache, page, page_number);
  return page;
}

static void ExtendIfFull(PageCache* cache) {
  // An unchanged page of the main file is cheap to read again.
  const size_t page_count = cache == main_cache ? cache->pinned_count : cache->page_count;
  if (page_count + 1 < cache->capacity * 9 / 10 || !shared_state.may_extend_caches ||
      extension_bytes >= kMaxExtensionBytes) {
    return;
  }
  cache->capacity += 2;
  cache->extension_count += 2;
  extension_bytes += 2 * cache->page_size;
}

static void SetCapacity(PageCache* cache, int page_count) {
  extension_bytes -= cache->extension_count * cache->page_size;
  cache->extension_count = 0;
  cache->capacity = page_count;
  while (cache->page_count > cache->capacity && CanEvict(cache)) sqlite3_free(EvictPage(cache));
}

// `create_flag` is 0 for a lookup, 1 to create a missing page if that is cheap, and 2 to require
// it.
static sqlite3_pcache_page* FetchPage(PageCache* cache, unsigned page_number, int create_flag) {
  CachedPage* page = FindPage(cache, page_number);
  if (page != NULL || create_flag == 0) return (sqlite3_pcache_page*)page;
  // Speculative writes are discarded, so changed pages must stay here.
  if (IsSpeculating()) cache->capacity = MAX(cache->capacity, 2 * cache->pinned_count);
  ExtendIfFull(cache);
  return (sqlite3_pcache_page*)CreatePage(cache, page_number, /*is_required=*/create_flag == 2);
}

static void UnpinPage(PageCache* cache, sqlite3_pcache_page* base, int should_discard) {
  CachedPage* const page = (CachedPage*)base;
  if (should_discard || cache->page_count > cache->capacity) {
    DropPage(cache, page->page_number);
    return;
  }
  page->is_pinned = false;
  --cache->pinned_count;
  if (shared_state.is_writing && !HasUntrackedPages(cache) && !page->was_used_by_writer) {
    page->was_used_by_writer = true;
    cache->writer_pages[cache->writer_page_count++] = page->page_number;
  }
  if (cache->pinned_count == 0 && cache->extension_count > 0)
    SetCapacity(cache, (int)(cache->capacity - cache->extension_count));
}

static void RenumberPage(PageCache* cache, sqlite3_pcache_page* base, unsigned, unsigned number) {
  CachedPage* const page = (CachedPage*)base;
  UnlinkPage(cache, FindLink(cache, page->page_number));
  DropPage(cache, number);
  page->was_used_by_writer = false;
  LinkPage(cache, page, number);
}

// Returns the page number from which all pages are stale.
static Pgno DropChangedPages(PageCache* cache) {
  shared_state.has_changed_pages = false;
  if (HasUntrackedPages(cache) || cache->pinned_count > 0) return 1;
  DropPage(cache, 1);
  for (size_t index = 0; index < shared_state.changed_page_count; ++index)
    DropPage(cache, shared_state.changed_pages[index]);
  for (size_t index = 0; index < cache->writer_page_count; ++index)
    DropPage(cache, cache->writer_pages[index]);
  return shared_state.common_page_count + 1;
}

// SQLite clears a cache by passing 1.
static void TruncateFrom(PageCache* cache, unsigned first_page_number) {
  if (first_page_number == 1) {
    if (shared_state.has_changed_pages) first_page_number = DropChangedPages(cache);
    cache->writer_page_count = 0;
  }
  DropPagesFrom(cache, first_page_number, /*keeps_pinned=*/false);
  cache->max_page_number = MIN(cache->max_page_number, first_page_number - 1);
}

static void DropUnpinnedPages(PageCache* cache) { DropPagesFrom(cache, 1, /*keeps_pinned=*/true); }

static int GetPageCount(PageCache* cache) { return (int)cache->page_count; }

static PageCache* CreateCache(int page_size, int extra_bytes, int is_purgeable) {
  PageCache* const cache = sqlite3MallocZero(sizeof(PageCache));
  if (cache == NULL) return NULL;
  cache->page_size = page_size;
  cache->image_offset = sizeof(CachedPage) + ROUND8(extra_bytes);
  cache->is_purgeable = is_purgeable;
  if (!is_configured) main_cache = cache;
  cache->growth_limit = kInitialGrowthLimitBytes / page_size;
  return cache;
}

static void DestroyCache(PageCache* cache) {
  DropPagesFrom(cache, 1, /*keeps_pinned=*/false);
  sqlite3_free((void*)cache->buckets);
  sqlite3_free(cache);
}

static int InitializeModule(void*) { return SQLITE_OK; }

struct GuestRange GetMainCacheRange(void) {
  return (struct GuestRange){(uintptr_t)main_cache, offsetof(PageCache, writer_pages)};
}

void ConfigurePageCache(void) {
  static const sqlite3_pcache_methods2 kMethods = {
      .iVersion = 1,
      .xInit = InitializeModule,
      .xCreate = CreateCache,
      .xCachesize = SetCapacity,
      .xPagecount = GetPageCount,
      .xFetch = FetchPage,
      .xUnpin = UnpinPage,
      .xRekey = RenumberPage,
      .xTruncate = TruncateFrom,
      .xDestroy = DestroyCache,
      .xShrink = DropUnpinnedPages,
  };
  sqlite3_config(SQLITE_CONFIG_PCACHE2, &kMethods);
}
