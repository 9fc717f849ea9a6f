// SQLite's page cache (SQLITE_CONFIG_PCACHE2). Unlike the built-in one, it can keep the unchanged
// pages when a connection moves to another snapshot (journal/sqlite-page-cache.md). It is a hash
// table with linear probing and CLOCK eviction. The table holds each page's state, so no operation
// reads the memory of another page, and a clone of the instance needs only the pages that it
// fetches (journal/speculation-clone.md).

#include "guest.h"

enum {
  kMinEntryCount = 16,
  kSlabBytes = 36 << 10,
  // That of malloc().
  kPageAlignment = 16,
  kInitialGrowthLimitBytes = 192 << 10,
  // The host clears each byte of a clone's memory, which costs more than reading a page again.
  kCloneGrowthLimitBytes = 32 << 10,
  // A connection that has used more pages in write transactions loses its whole cache.
  kMaxTrackedPageCount = 128,
  // SQLite may read past the end of a corrupt page, and relies on its own cache's trailer for that.
  kPaddingBytes = 272,
  // A binary search in a page is a chain of CPU cache misses, which prefetching the page overlaps.
  // Later fetches of a transaction mostly repeat, as in a join, so only a scan prefetches.
  kPrefetchedPageBytes = 4096,
  kPrefetchedPagesPerTransaction = 64,
  kEvictionHistoryCount = 1024,
  kMaxPrefetchedEntryCount = 256,
  kFileHeaderBytes = 100,
  // For all caches together. It spares temporary B-trees and changed pages most of their spills.
  kMaxExtensionBytes = 16 << 20,
};

// 2^32 divided by the golden ratio. It is odd, so its multiples visit every entry.
static const uint32_t kHashFactor = 0x9e3779b1;

// SQLite's extra bytes, the image and the padding follow this header.
typedef struct CachedPage {
  alignas(8) sqlite3_pcache_page base;
  union {
    Pgno page_number;
    struct CachedPage* next_free_page;
  };
  bool was_used_by_writer;
} CachedPage;

typedef struct {
  // Zero in an empty entry.
  Pgno page_number;
  // In units of kPageAlignment.
  uint32_t address : 28;
  uint32_t is_pinned : 1;
  // Whether it was fetched again since its insertion or the last pass of the clock hand.
  uint32_t is_referenced : 1;
  uint32_t is_in_slab : 1;
  // Whether this clone has copied the page from its slab in the original, or has replaced it.
  uint32_t is_loaded : 1;
} PageEntry;

typedef struct sqlite3_pcache {
  size_t page_size;
  size_t image_offset;
  bool is_purgeable;
  PageEntry* entries;
  // Zero or a power of two, and at least twice `page_count`.
  size_t entry_count;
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
  // Of the last call of PrefetchForScan().
  Pgno previous_page_number;
  // Its address at the last fetch. Only for prefetching.
  const CachedPage* first_page;
  // Only the main cache has slabs. It uses malloc() for the pages that exceed them.
  size_t slab_count;
  CachedPage* free_slab_pages;
  size_t writer_page_count;
  Pgno writer_pages[kMaxTrackedPageCount];
} PageCache;

static size_t extension_bytes;
// That of the main file, which SQLite creates first and replaces when the page size changes.
static PageCache* main_cache;
static bool is_clone;
// Pages that the main cache has recently evicted below its capacity, each at its hash.
static Pgno evicted_pages[kEvictionHistoryCount];

static bool CanEvict(const PageCache* cache) {
  return cache->is_purgeable && cache->pinned_count < cache->page_count;
}

static bool HasUntrackedPages(const PageCache* cache) {
  return cache->writer_page_count == kMaxTrackedPageCount;
}

static size_t GetAllocationBytes(const PageCache* cache) {
  return __builtin_align_up(cache->image_offset + cache->page_size + kPaddingBytes, kPageAlignment);
}

static CachedPage* GetPage(PageEntry entry) {
  return (CachedPage*)((uintptr_t)entry.address * kPageAlignment);
}

static size_t GetHomeIndex(const PageCache* cache, Pgno page_number) {
  const uint32_t hash = page_number * kHashFactor;
  return (uint64_t)hash * cache->entry_count >> 32;
}

// Returns the page's entry, or the empty one that it would take.
static PageEntry* FindEntry(PageCache* cache, Pgno page_number) {
  for (size_t index = GetHomeIndex(cache, page_number);; ++index) {
    PageEntry* const entry = &cache->entries[index & (cache->entry_count - 1)];
    if (entry->page_number == page_number || entry->page_number == 0) return entry;
  }
}

static void InsertEntry(PageCache* cache, PageEntry entry) {
  *FindEntry(cache, entry.page_number) = entry;
  ++cache->page_count;
  cache->pinned_count += entry.is_pinned;
  cache->max_page_number = MAX(cache->max_page_number, entry.page_number);
}

// A later entry may move to its index.
static PageEntry RemoveEntry(PageCache* cache, const PageEntry* entry) {
  const PageEntry removed = *entry;
  --cache->page_count;
  cache->pinned_count -= removed.is_pinned;
  PageEntry* const entries = cache->entries;
  const size_t mask = cache->entry_count - 1;
  size_t empty_index = entry - entries;
  for (size_t index = (empty_index + 1) & mask; entries[index].page_number != 0;
       index = (index + 1) & mask) {
    const size_t home_index = GetHomeIndex(cache, entries[index].page_number);
    if (((index - home_index) & mask) < ((index - empty_index) & mask)) continue;
    entries[empty_index] = entries[index];
    empty_index = index;
  }
  entries[empty_index] = (PageEntry){};
  return removed;
}

static bool GrowEntries(PageCache* cache) {
  PageEntry* const previous_entries = cache->entries;
  const size_t previous_count = cache->entry_count;
  const size_t entry_count = MAX(kMinEntryCount, 2 * previous_count);
  PageEntry* const entries = sqlite3MallocZero(entry_count * sizeof(PageEntry));
  if (entries == NULL) return false;
  cache->entries = entries;
  cache->entry_count = entry_count;
  for (size_t index = 0; index < previous_count; ++index) {
    const PageEntry entry = previous_entries[index];
    if (entry.page_number != 0) *FindEntry(cache, entry.page_number) = entry;
  }
  sqlite3_free(previous_entries);
  return true;
}

static void AddFreeSlabPage(PageCache* cache, CachedPage* page) {
  page->next_free_page = cache->free_slab_pages;
  cache->free_slab_pages = page;
}

static void AddSlab(PageCache* cache) {
  const size_t page_bytes = GetAllocationBytes(cache);
  const size_t slab_bytes = MAX(1, kSlabBytes / page_bytes) * page_bytes;
  char* const slab = sqlite3_malloc64(slab_bytes);
  if (slab == NULL) return;
  shared_state.page_slabs[cache->slab_count++] = (struct GuestRange){(uintptr_t)slab, slab_bytes};
  for (size_t end = slab_bytes; end > 0; end -= page_bytes)
    AddFreeSlabPage(cache, (CachedPage*)(slab + end - page_bytes));
}

// The address is 0 if there is no memory.
static PageEntry AllocatePage(PageCache* cache) {
  const bool uses_slabs = cache == main_cache && is_configured && !is_clone;
  if (uses_slabs && cache->free_slab_pages == NULL && cache->slab_count < kMaxPageSlabCount)
    AddSlab(cache);
  const bool is_in_slab = uses_slabs && cache->free_slab_pages != NULL;
  CachedPage* const page =
      is_in_slab ? cache->free_slab_pages : sqlite3_malloc64(GetAllocationBytes(cache));
  if (is_in_slab) cache->free_slab_pages = page->next_free_page;
  if (page != NULL) memset((char*)page + cache->image_offset + cache->page_size, 0, kPaddingBytes);
  return (PageEntry){.address = (uintptr_t)page / kPageAlignment, .is_in_slab = is_in_slab};
}

static void FreePage(PageCache* cache, PageEntry entry) {
  if (!entry.is_in_slab) {
    sqlite3_free(GetPage(entry));
  } else if (!is_clone) {
    AddFreeSlabPage(cache, GetPage(entry));
  }
}

static bool IsAbsentFromClone(PageEntry entry) {
  return is_clone && entry.is_in_slab && !entry.is_loaded;
}

static void LoadPageIfAbsent(const PageCache* cache, PageEntry* entry) {
  if (!IsAbsentFromClone(*entry)) return;
  CallHost(kHostLoadRange, (uintptr_t)GetPage(*entry), GetAllocationBytes(cache), 0, 0);
  entry->is_loaded = true;
}

static void DropPage(PageCache* cache, Pgno page_number) {
  if (cache->page_count == 0) return;
  const PageEntry* const entry = FindEntry(cache, page_number);
  if (entry->page_number != 0) FreePage(cache, RemoveEntry(cache, entry));
}

static void DropPagesFrom(PageCache* cache, Pgno first_page_number, bool keeps_pinned) {
  if (first_page_number > cache->max_page_number) return;
  const size_t last_offset = cache->max_page_number - first_page_number;
  if (last_offset < cache->page_count && !keeps_pinned) {
    for (size_t offset = 0; offset <= last_offset; ++offset)
      DropPage(cache, first_page_number + offset);
    return;
  }
  for (size_t index = 0; index < cache->entry_count; ++index) {
    const PageEntry* const entry = &cache->entries[index];
    while (entry->page_number >= MAX(1, first_page_number) && !(keeps_pinned && entry->is_pinned))
      FreePage(cache, RemoveEntry(cache, entry));
  }
}

// Needs CanEvict(). A hand that moved to adjacent entries would leave long runs of full ones.
static PageEntry EvictPage(PageCache* cache) {
  while (true) {
    cache->clock_hand += GetHomeIndex(cache, 1) | 1;
    PageEntry* const entry = &cache->entries[cache->clock_hand & (cache->entry_count - 1)];
    if (entry->page_number == 0 || entry->is_pinned) continue;
    if (!entry->is_referenced) return RemoveEntry(cache, entry);
    entry->is_referenced = false;
  }
}

static void PrefetchPage(const PageCache* cache, PageEntry entry) {
  NativePrefetchMemory(GetPage(entry),
                       cache->image_offset + MIN(cache->page_size, kPrefetchedPageBytes));
}

// A scan that has advanced by one page probably reads the following one next.
static void PrefetchForScan(PageCache* cache, Pgno page_number) {
  const bool is_scan = page_number == cache->previous_page_number + 1;
  cache->previous_page_number = page_number;
  if (!is_scan) return;
  const PageEntry* const next_entry = FindEntry(cache, page_number + 1);
  if (next_entry->page_number != 0) PrefetchPage(cache, *next_entry);
}

static CachedPage* FindPage(PageCache* cache, Pgno page_number) {
  if (cache->page_count == 0) return NULL;
  // Each transaction starts with page 1, of which it reads only the header.
  cache->fetch_count = page_number == 1 ? 0 : cache->fetch_count + 1;
  PageEntry* const entry = FindEntry(cache, page_number);
  if (entry->page_number == 0) return NULL;
  CachedPage* const page = GetPage(*entry);
  entry->is_referenced = true;
  if (entry->is_pinned) return page;
  LoadPageIfAbsent(cache, entry);
  if (page_number == 1) cache->first_page = page;
  if (cache->fetch_count > kPrefetchedPagesPerTransaction) {
    PrefetchForScan(cache, page_number);
  } else if (page_number != 1) {
    PrefetchPage(cache, *entry);
  }
  ++cache->pinned_count;
  entry->is_pinned = true;
  return page;
}

static bool AdmitGrowth(PageCache* cache, Pgno page_number) {
  if (cache->page_count >= cache->capacity) return false;
  if (cache != main_cache || cache->page_count < cache->growth_limit + 2 * cache->pinned_count)
    return true;
  const bool was_evicted = evicted_pages[page_number % kEvictionHistoryCount] == page_number;
  if (!(shared_state.may_grow_page_cache || was_evicted) || IsSpeculating()) return false;
  ++cache->growth_limit;
  return true;
}

// Unless `is_required`, it returns null if most pages are pinned, which makes SQLite write some.
static CachedPage* CreatePage(PageCache* cache, Pgno page_number, bool is_required) {
  if (!is_required && cache->pinned_count >= cache->capacity * 9 / 10) return NULL;
  if (2 * cache->page_count >= cache->entry_count && !GrowEntries(cache)) return NULL;
  PageEntry entry =
      CanEvict(cache) && !AdmitGrowth(cache, page_number) ? EvictPage(cache) : (PageEntry){};
  if (cache == main_cache && entry.page_number != 0)
    evicted_pages[entry.page_number % kEvictionHistoryCount] = entry.page_number;
  if (entry.address == 0) entry = AllocatePage(cache);
  CachedPage* const page = GetPage(entry);
  if (page == NULL) return NULL;
  *page = (CachedPage){.base = {(char*)page + cache->image_offset, page + 1},
                       .page_number = page_number};
  // This marks the extra bytes as uninitialized.
  memset(page->base.pExtra, 0, sizeof(void*));
  entry.page_number = page_number;
  entry.is_pinned = true;
  entry.is_referenced = false;
  entry.is_loaded = is_clone;
  InsertEntry(cache, entry);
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
  while (cache->page_count > cache->capacity && CanEvict(cache)) FreePage(cache, EvictPage(cache));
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
  FindEntry(cache, page->page_number)->is_pinned = false;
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
  PageEntry entry = RemoveEntry(cache, FindEntry(cache, page->page_number));
  DropPage(cache, number);
  page->was_used_by_writer = false;
  entry.page_number = page->page_number = number;
  InsertEntry(cache, entry);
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
  for (size_t index = 0; index < cache->slab_count && !is_clone; ++index) {
    sqlite3_free((void*)(uintptr_t)shared_state.page_slabs[index].address);
    shared_state.page_slabs[index] = (struct GuestRange){};
  }
  if (cache == main_cache) main_cache = NULL;
  sqlite3_free(cache->entries);
  sqlite3_free(cache);
}

static int InitializeModule(void*) { return SQLITE_OK; }

void EnterClone(void) {
  is_clone = true;
  if (main_cache == NULL) return;
  main_cache->growth_limit = kCloneGrowthLimitBytes / main_cache->page_size;
  for (size_t index = 0; index < main_cache->entry_count; ++index) {
    PageEntry* const entry = &main_cache->entries[index];
    if (entry->is_pinned) LoadPageIfAbsent(main_cache, entry);
  }
}

void PrefetchMainCache(void) {
  const PageCache* const cache = main_cache;
  if (cache == NULL) return;
  PrefetchStatementRange(cache->first_page, cache->image_offset + kFileHeaderBytes);
  if (cache->entry_count <= kMaxPrefetchedEntryCount) {
    PrefetchStatementRange(cache->entries, cache->entry_count * sizeof(PageEntry));
  } else {
    PrefetchStatementRange(&cache->entries[GetHomeIndex(cache, 1)], sizeof(PageEntry));
  }
}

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
