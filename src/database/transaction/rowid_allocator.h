#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <atomic>
#include <mutex>

#include "base/identifiers.h"
#include "database/transaction/rowid_source.h"

namespace wakedb {

// Records which rowids the transactions of one primary have allocated, and keeps other writers from
// those that concurrent transactions have reserved. Without a reservation, a table gets SQLite's
// own rowids. Thread-safe; never suspends.
class RowidAllocator {
 public:
  // The allocations of one transaction. The allocator must outlive it.
  class Transaction final : public RowidSource {
   public:
    // `base_lsn` is the state that the transaction started on.
    Transaction(RowidAllocator& allocator, Lsn base_lsn, bool reserves);
    Transaction(const Transaction&) = delete;
    ~Transaction() override;

    RowidChoice AllocateRowid(const RowidRequest& request) override;
    // Returns `recorded` if the commit of a concurrent transaction may still use it, and otherwise
    // allocates another rowid.
    int64_t AdoptRowid(const RowidRequest& request, const RowidChoice& recorded);
    void RecordCommit() { has_committed_ = true; }

   private:
    friend class RowidAllocator;

    RowidAllocator& allocator_;
    const Lsn base_lsn_;
    const uint64_t reservation_id_;
    // The root page and the first rowid of each table that it has used.
    absl::InlinedVector<std::pair<uint32_t, int64_t>, 4> tables_;
    bool has_committed_ = false;
  };

  // Until the first interactive transaction, writers report only the tables with AUTOINCREMENT.
  void StartTrackingAllTables() { tracks_all_tables_.store(true, std::memory_order_relaxed); }
  bool TracksAllTables() const { return tracks_all_tables_.load(std::memory_order_relaxed); }

 private:
  struct Run {
    int64_t first;
    int64_t last;
  };

  struct Table {
    // Returns the lowest rowid from `rowid` on that no run contains.
    int64_t FindFreeRowid(int64_t rowid) const;
    // Returns the first rowid of the resulting run.
    int64_t AddRowid(int64_t rowid);
    // Returns whether it has erased a rowid above `rowid`.
    bool EraseFrom(int64_t rowid);

    // Ascending, and not adjacent.
    absl::InlinedVector<Run, 1> runs;
    // The runs up to this rowid have been dropped.
    int64_t forgotten_rowid = 0;
    // The rowids below this one were allocated before the table's highest rowid last fell.
    int64_t min_run_start = 0;
    // The open transactions that have used the table, and those among them that reserve.
    uint32_t transaction_count = 0;
    uint32_t reservation_count = 0;
    Lsn last_commit_lsn = 0;
  };

  // Returns null if the table is not tracked. Needs `mutex_`.
  Table* JoinTable(Transaction& transaction, const RowidRequest& request);
  // Whether the state of `transaction` shows every rowid of the table that is in use.
  static bool IsSoleUser(const Transaction& transaction, const Table& table) {
    return table.transaction_count == 1 && table.last_commit_lsn <= transaction.base_lsn_;
  }

  std::atomic<bool> tracks_all_tables_ = false;
  std::mutex mutex_;
  // By root page.
  absl::flat_hash_map<uint32_t, Table> tables_;
  absl::flat_hash_set<uint64_t> reservation_ids_;
};

}  // namespace wakedb
