#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "storage/generation.h"

namespace wakedb {

// How to compute a page: apply `deltas` to an image. Valid as long as the generation it came from.
struct PageReconstruction {
  PageNumber page_number = 0;
  // If null, the image comes from the generation's layers.
  PageRef start_image;
  // Applied from last to first.
  std::vector<PageDelta> deltas;
  // Absent when the result is the base's image, whose checksum no record holds. Any deltas then
  // undo changes that were verified when they were applied.
  std::optional<uint64_t> checksum;
};

// A sequence of commits with no gap, and its materialized pages in the cache. Thread-safe, and
// never suspends.
//
// Invariant: a cached page is the image at every LSN from its entry's LSN to the visible LSN.
// PublishCommits() maintains it, so a warm read takes no lock of the database, and a new base
// invalidates nothing.
class PageHistory {
 public:
  struct State {
    std::shared_ptr<Generation> generation;
    CommitInfo visible;
    CommitInfo head;
    TailSize tail_size;
  };

  PageHistory(DatabaseId database_id, LayerSet base, std::shared_ptr<MemoryCache> cache);
  ~PageHistory();

  uint32_t GetPageSize() const { return page_size_; }
  State GetState();

  // Like PageStore::GetRecordsAfter(), up to `last_lsn`, which is at most the visible LSN.
  std::optional<std::vector<RecordRef>> GetRecords(Lsn after_lsn, Lsn last_lsn, size_t max_bytes);
  // As in PageStore.
  std::vector<PageNumber> ListWorkingSet();
  Status AppendCommit(PageCommit commit);
  void PublishCommits(Lsn lsn);
  // Starts a generation. Returns false, changing nothing, if `base` is not a commit of the current
  // one.
  bool AdvanceBase(const LayerSet& base);

  // Returns the pages that changed between the base of `generation` and `lsn`.
  PageSet ListChangedPages(const Generation& generation, Lsn lsn);
  // As in Snapshot.
  std::optional<SnapshotDifference> FindDifference(Lsn older_lsn, Lsn newer_lsn,
                                                   size_t max_page_count);

  // Returns each page's newest change in the current generation up to `lsn`, or one with LSN 0. Its
  // `bytes` may dangle.
  std::vector<PageChange> FindNewestChanges(std::span<const PageNumber> page_numbers, Lsn lsn);

  // The warm path. Returns null unless the cached image is valid at `lsn`.
  PageRef FindMaterializedPage(PageNumber page_number, Lsn lsn);
  // Returns the current generation if it includes `lsn`, and otherwise `original`.
  std::shared_ptr<Generation> SelectGeneration(const std::shared_ptr<Generation>& original,
                                               Lsn lsn);
  PageReconstruction PlanReconstruction(Generation& generation, PageNumber page_number, Lsn lsn);
  // `plan.start_image` must be set. A checksum mismatch is kCorrupt.
  Result<PageRef> ReconstructPage(const PageReconstruction& plan) const;
  // Caches the visible image of the page, if it is cheap to derive from `image`, the one at `lsn`.
  void MaterializePage(PageNumber page_number, Lsn lsn, PageRef image,
                       CacheRetention retention = CacheRetention::kNormal);
  // Removes the page from the cache, and returns its visible image or null.
  PageRef TakeMaterializedPage(PageNumber page_number);

 private:
  CacheKey MakePageKey(PageNumber page_number) const;
  // These need `mutex_`.
  void RaiseVisibleLsn(Lsn lsn);
  // Derives the base's image from the one at `lsn`. Returns null if a generation in between is
  // gone.
  PageRef RedoUpToBase(PageNumber page_number, Lsn lsn, PageRef image);
  void CacheChangedPage(PageRef previous_image, std::span<const PageChange> changes);

  const DatabaseId database_id_;
  const uint64_t id_ = GenerateRandom();
  const uint32_t page_size_;
  const std::shared_ptr<MemoryCache> cache_;
  // Written under `mutex_`, after the cached pages have been updated.
  std::atomic<Lsn> visible_lsn_;

  // Kept off the cache line of the fields above, which every warm read loads.
  alignas(64) std::mutex mutex_;
  std::shared_ptr<Generation> generation_;
  // The earlier generations that snapshots may still hold, oldest first, each with the base LSN of
  // its successor.
  std::vector<std::pair<std::weak_ptr<Generation>, Lsn>> retired_generations_;
};

}  // namespace wakedb
