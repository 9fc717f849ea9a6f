#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "base/identifiers.h"
#include "base/time.h"
#include "database/transaction/rowid_reservations.h"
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
    void RecordExplicitRowid(uint32_t root_page, int64_t rowid) override;
    void RecordRootPageChange() override { has_changed_root_pages_ = true; }
    void RetainReservation(uint64_t reservation_id) override;
    // Returns `recorded` if the commit of a concurrent transaction may still use it, and otherwise
    // allocates another rowid.
    int64_t AdoptRowid(const RowidRequest& request, const RowidChoice& recorded);
    // Call it with the write lock, before another transaction can start on the commit.
    void PrepareCommit();
    void RecordCommit() { has_committed_ = true; }

   private:
    friend class RowidAllocator;

    struct TableUse {
      uint32_t root_page;
      // SQLite's own choice for its first allocated row, and the rowid of its latest one.
      int64_t first_rowid;
      int64_t last_rowid = 0;
      // Contains its reservations.
      RowidRange reserved_range;
    };

    // Returns null before JoinTable().
    TableUse* FindUse(uint32_t root_page);
    // Follows JoinTable() and the allocation of `block`. Sets its reservation if it gets one.
    void ReserveRowids(RowidReservations& reservations, RowidBlock& block);

    RowidAllocator& allocator_;
    const Lsn base_lsn_;
    const uint64_t reservation_id_;
    absl::InlinedVector<TableUse, 4> tables_;
    // With their root pages. A range can have gaps.
    std::vector<std::pair<uint32_t, RowidRange>> explicit_rowids_;
    // By reservation id.
    std::map<uint64_t, std::shared_ptr<Transaction>> retained_blocks_;
    bool has_changed_root_pages_ = false;
    bool has_committed_ = false;
  };

  // `initial_lsn` is the state on which the primary's first transaction starts.
  explicit RowidAllocator(Lsn initial_lsn) : initial_lsn_(initial_lsn) {}

  // For the transactions of a replica: reserves at most `count` rowids from `min_rowid` on, which
  // is SQLite's own choice in the state `lsn`. The block is empty if that is impossible.
  ReservedBlock ReserveBlock(uint32_t root_page, int64_t min_rowid, uint32_t count, Lsn lsn);
  // Restarts the lifetime of a block that a transaction still uses.
  void RenewBlock(uint64_t reservation_id);
  // Ends the reservations of old blocks. Called periodically.
  void ExpireBlocks();

  // Until the first interactive transaction, writers report only the tables with AUTOINCREMENT.
  void StartTrackingAllTables() { tracks_all_tables_.store(true, std::memory_order_relaxed); }
  bool TracksAllTables() const { return tracks_all_tables_.load(std::memory_order_relaxed); }

 private:
  struct Run {
    int64_t first;
    int64_t last;
    // Of the first commit with one of its rowids.
    Lsn commit_lsn = UINT64_MAX;
  };

  struct Table {
    // Returns null if no run contains `rowid`.
    Run* FindRun(int64_t rowid);
    // Returns the lowest rowid from `rowid` on that no run contains.
    int64_t FindFreeRowid(int64_t rowid);
    // Returns the first rowid of the resulting run. `added` may overlap only one run.
    int64_t AddRun(Run added);
    // Allocates at most `count` consecutive rowids from `min_rowid` on, and skips those of earlier
    // allocations if the table has a reservation.
    RowidBlock AllocateRowids(int64_t min_rowid, uint32_t count);
    // Returns whether it has erased a rowid above `rowid`.
    bool EraseFrom(int64_t rowid);

    // Each is within a run, unless that has been forgotten.
    RowidReservations reservations;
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

  struct Block {
    TimePoint expiry_time;
    std::shared_ptr<Transaction> transaction;
  };

  // These return null if the table is not tracked, and need `mutex_`.
  Table* FindOrAddTable(uint32_t root_page);
  Table* JoinTable(Transaction& transaction, const RowidRequest& request);
  // Whether the state of `transaction` shows every rowid of the table that is in use.
  static bool IsSoleUser(const Transaction& transaction, const Table& table) {
    return table.transaction_count == 1 && table.last_commit_lsn <= transaction.base_lsn_;
  }

  // The first state from which on each root page has identified one table, whose new rowids the
  // allocator has seen. A reservation for an earlier state does not prove a rowid unused.
  std::atomic<Lsn> initial_lsn_;
  std::atomic<bool> tracks_all_tables_ = false;
  std::mutex mutex_;
  // By root page.
  absl::flat_hash_map<uint32_t, Table> tables_;
  // Acquired before `mutex_`.
  std::mutex block_mutex_;
  // By reservation id.
  std::map<uint64_t, Block> blocks_;
};

}  // namespace wakedb
