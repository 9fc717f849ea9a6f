#pragma once

// Decides how pages are divided into layers, and which pages a compaction rewrites. It does no I/O.
//
// A page of a layer is *live* if no newer layer holds it and it is within the page count. A *base
// layer* holds every page of one aligned range of page numbers. A compaction writes a set of pages
// as the newest layers of its snapshot, and drops every layer that has no live page left. That is
// correct for any set, so this policy affects only cost. See journal/compaction.md.

#include <span>
#include <vector>

#include "storage/page.h"
#include "storage/storage_engine.h"

namespace wakedb {

// Returns the number of pages in the range of one base layer.
uint32_t GetPagesPerRange(const StorageOptions& options, uint32_t page_size);

// Returns the page set of each new layer: a base layer for each range that `pages` covers, and the
// other pages in equal parts of at most `pages_per_range`. For parallel uploads, a few parts may be
// as small as `min_part_page_count`.
std::vector<PageSet> SplitIntoLayers(PageSet pages, PageNumber page_count, uint32_t pages_per_range,
                                     uint64_t min_part_page_count = UINT64_MAX);

// Needs no layer index. Repeated compaction makes it false.
bool IsCompactionDue(const StoredSnapshot& snapshot, uint32_t pages_per_range);
// Whether it has been due for so long that the database must not sleep without it.
bool IsCompactionOverdue(const StoredSnapshot& snapshot, uint32_t pages_per_range);
// Whether `database_id` is a fork that has written little, and whose source was due already. Each
// fork of that source would repeat the same compaction, and would stop sharing its inputs.
bool IsCompactionInherited(const StoredSnapshot& snapshot, StorageId storage_id,
                           uint32_t pages_per_range);

// `page_sets` has the pages of each layer. The result is bounded by a multiple of
// `pages_per_range`.
PageSet SelectPagesToCompact(const StoredSnapshot& snapshot, std::span<const PageSet> page_sets,
                             uint32_t pages_per_range);

// Whether `snapshot` lists a layer of an ancestor of `storage_id`.
bool HasInheritedLayers(const StoredSnapshot& snapshot, StorageId storage_id);
// Like SelectPagesToCompact(), but repeated compaction makes HasInheritedLayers() false.
PageSet SelectInheritedPages(const StoredSnapshot& snapshot, std::span<const PageSet> page_sets,
                             uint32_t pages_per_range, StorageId storage_id);

// Returns the layers that have no live page once newer layers hold `new_pages`.
std::vector<LayerId> FindSupersededLayers(const StoredSnapshot& snapshot,
                                          std::span<const PageSet> page_sets,
                                          const PageSet& new_pages);

}  // namespace wakedb
