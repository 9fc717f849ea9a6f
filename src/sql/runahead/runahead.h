#pragma once

#include <memory>

#include "sql/runahead/speculative_pass.h"

namespace wakedb {

// Turns the serial page misses of one connection into parallel ones
// (journal/checkpoint-runahead.md). While a statement waits for a page, a speculative pass
// continues it from that read and finds the other pages that it will miss. Passes repeat as pages
// arrive. The only lasting effect is Snapshot::PrefetchPages(), so runahead cannot change an
// answer.
class Runahead {
 public:
  // The references must outlive this object.
  Runahead(SqliteHost& host, ResourceGovernor& governor, StatementCache& statements);
  ~Runahead();

  // `program` must stay valid, and current, until FinishProgram().
  void StartProgram(const RemainingProgram& program) { program_ = &program; }
  void FinishProgram();
  // Between these calls, misses belong to the statement with this `profile`.
  void StartStatement(MissProfile& profile) { statement_ = {.profile = &profile}; }
  void FinishStatement();

  // Reads a page that `write_set`, which may be null, does not contain.
  Result<PageRef> ReadPage(PageNumber page_number, const Snapshot& snapshot, WriteSet* write_set,
                           ReadContext& context);
  // Runs one pass for a read that does not wait for its page, whose `outline` may be null. Returns
  // whether it found other pages.
  bool PrefetchAfterMiss(PageNumber page_number, const PageOutline* outline,
                         const Snapshot& snapshot, ReadContext& context);
  // Call it after a read of `page_number` has waited for the disk cache. ReadPage() does.
  void HandleDiskRead(PageNumber page_number, const Snapshot& snapshot, WriteSet* write_set,
                      Duration wait_time, ReadContext& context);

 private:
  class PassScheduler;

  struct StatementProgress {
    MissProfile* profile = nullptr;
    size_t read_count = 0;
    size_t miss_count = 0;
    // Consecutive misses that no pass had predicted, and whose own pass found no page.
    size_t serial_miss_count = 0;
    // Grows with each miss outside a wide round.
    size_t miss_score = 0;
    // `read_count` at the last eviction of a requested page, or the last growth of the limit below.
    size_t window_read_count = 0;
    bool has_run_disk_pass = false;
    // Limits the window of a statement whose prefetches exceed the cache.
    std::optional<size_t> max_window_page_count;
  };

  // The program's serial reads of the disk cache since its last pass.
  struct DiskReads {
    size_t count = 0;
    size_t schema_read_count = 0;
    Duration wait_time{};
    // Consecutive passes that found too few pages.
    size_t failed_pass_count = 0;
  };

  // Precedes the passes of a miss. It starts them anew if the cache has evicted their pages.
  void PrepareScheduler(PageNumber page_number, const Snapshot& snapshot, bool is_unrequested_miss,
                        ReadContext& context);
  void AdjustWindowLimit(bool is_prefetch_evicted);
  bool ShouldSpeculate(PageNumber page_number, const Snapshot& snapshot) const;

  SqliteHost& host_;
  ResourceGovernor& governor_;
  StatementCache& statements_;
  const RemainingProgram* program_ = nullptr;
  uint64_t finished_program_count_ = 0;
  StatementProgress statement_;
  DiskReads disk_reads_;
  // Exists from a program's first pass to its end.
  std::unique_ptr<PassScheduler> scheduler_;
};

}  // namespace wakedb
