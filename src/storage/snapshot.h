#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "log/record.h"
#include "storage/page_outline.h"
#include "store/object_store.h"

namespace wakedb {

// An immutable page image of the database's page size.
using PageRef = std::shared_ptr<const char[]>;

// How long work that a wake pack in flight would make unnecessary is postponed.
inline constexpr Duration kMaxWakePackWait = 100ms;

inline constexpr uint32_t kReadAheadMissCount = 8;

struct TreeDemand;

// Store access on behalf of one request.
struct ReadContext {
  TimePoint deadline;
  StorePriority priority = StorePriority::kQuery;

  // Updated by each call: its serial rounds, the GETs it started, and how long it waited for them.
  // A wait is a round if its request started after the previous round had ended.
  uint32_t round_count = 0;
  TimePoint round_end_time{};
  uint32_t request_count = 0;
  Duration wait_time{};
  // The part of `request_count` that is for a database on this node's or a peer's disk.
  uint32_t local_request_count = 0;
  // ReadPage() reads a block of the disk cache even after `deadline`, and counts it only here.
  Duration disk_wait_time{};
  // Set when ReadPage() finds its page neither cached nor requested.
  bool has_unrequested_miss = false;

  // The caller's consecutive misses that no prefetch covered. From kReadAheadMissCount on, each
  // miss also fetches a growing share of its B-tree.
  uint32_t serial_miss_count = 0;
  // The database's recent misses that other writers had to wait for, if they also wait for this
  // caller. It has the same effect.
  uint32_t blocking_miss_count = 0;
  // The cache has evicted the caller's prefetches before their use. Requests then fetch only the
  // blocks of the pages that they name, and the caller limits how far it prefetches.
  bool is_cache_thrashing = false;
  // If set, each request that PrefetchPages() starts calls it when it ends, on any worker.
  std::function<void()> handle_completion;
  // If set, PrefetchPages() updates it, and fetches a B-tree whole once that is cheaper.
  std::shared_ptr<TreeDemand> tree_demand;

  // If set, a read calls it before each wait for the store. It must not suspend.
  std::function<void()> handle_wait;
  // A hint that the pages which only the transaction's commit needs are not worth a prefetch.
  bool is_commit_unlikely = false;
  // The reader only waits for the page, and reads it again to use it.
  bool will_read_again = false;
  // ReadPage() requests no block: it is kTimeout unless the page is in memory or on the disk.
  bool is_local_only = false;

  // A SQL connection adds the CPU time of each program, and the pages that it loads into SQLite.
  Duration cpu_time{};
  uint64_t page_read_count = 0;
};

// The pages that may differ between two commits of a database.
struct SnapshotDifference {
  // Unordered, and possibly repeated.
  std::vector<PageNumber> page_numbers;
  // All pages above this number may differ too.
  PageNumber common_page_count = 0;
};

// The log records that only older snapshots keep in memory after a flush.
struct FlushedRecords {
  // It is the same for the snapshots of one database that share the records.
  Lsn base_lsn = 0;
  size_t size_bytes = 0;
};

// A database as of one LSN. It stays readable across later commits, flushes and compactions.
// Thread-safe. Page numbers must be between 1 and the commit's page count.
class Snapshot {
 public:
  virtual ~Snapshot() = default;

  virtual uint32_t GetPageSize() const = 0;
  virtual const CommitInfo& GetCommit() const = 0;

  // Suspends on a cache miss. A damaged or missing object is kCorrupt with the object's key.
  virtual Result<PageRef> ReadPage(PageNumber page_number, ReadContext& context) const = 0;

  // Returns null if the page is not available from memory. Never suspends.
  virtual PageRef FindCachedPage(PageNumber page_number) const = 0;

  // Returns a hint for prefetches, which may describe another version of the page. Never suspends.
  virtual std::optional<PageOutline> FindPageOutline(PageNumber) const { return std::nullopt; }
  // A hint too: false if the two pages were in different B-trees when they were stored.
  virtual bool MayShareTree(PageNumber, PageNumber) const { return true; }
  // Of nearby pages of which a reader will need only some, returns those that are worth a prefetch
  // because a few requests fetch them. Never suspends.
  virtual std::vector<PageNumber> SelectReadAheadPages(std::span<const PageNumber>) const {
    return {};
  }
  // Returns whether the tree pack is in flight, which will add cached pages and outlines. If so,
  // the function is called when the next pack has arrived, on any worker. It must not suspend.
  virtual bool SubscribeToWakePacks(const std::function<void()>& /*handle_arrival*/) const {
    return false;
  }

  // Brings the pages into memory with parallel requests, and waits for all of them.
  virtual Status FetchPages(std::span<const PageNumber> page_numbers,
                            ReadContext& context) const = 0;

  // Starts the same requests without waiting. A later ReadPage() joins them.
  virtual void PrefetchPages(std::span<const PageNumber> page_numbers,
                             ReadContext& context) const = 0;
  // Drops the database's prefetches that have not started, and changes GetPrefetchDropCount().
  virtual void DropPrefetches() const {}
  // When it changes, the pages of earlier PrefetchPages() calls must be requested again.
  virtual uint64_t GetPrefetchDropCount() const { return 0; }

  virtual FlushedRecords GetFlushedRecords() const { return {}; }

  // Compares with an older or newer commit. Returns nothing if the records in between are not in
  // memory or list more than `max_page_count` pages. Never suspends.
  virtual std::optional<SnapshotDifference> FindDifference(Lsn /*other_lsn*/,
                                                           size_t /*max_page_count*/) const {
    return std::nullopt;
  }
};

using SnapshotRef = std::shared_ptr<const Snapshot>;

// The uncommitted pages of one write transaction, on top of a base snapshot. Past a memory limit
// they spill to disk. Destroying it discards them. One fiber uses it at a time.
class WriteSet {
 public:
  virtual ~WriteSet() = default;

  virtual const SnapshotRef& GetBase() const = 0;
  virtual PageNumber GetPageCount() const = 0;

  // Whether ReadPage() answers without the base.
  virtual bool ContainsPage(PageNumber page_number) const = 0;
  // A page that neither this write set nor its base holds reads as zeros.
  virtual Result<PageRef> ReadPage(PageNumber page_number, ReadContext& context) = 0;
  // Extends the page count to `page_number` if necessary.
  virtual Status WritePage(PageNumber page_number, std::string_view image) = 0;
  virtual void TruncatePages(PageNumber page_count) = 0;

  // Whether the changes are too large for a kPageChanges record.
  virtual bool IsBulk() const = 0;
};

}  // namespace wakedb
