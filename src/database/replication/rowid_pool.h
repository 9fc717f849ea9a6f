#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "database/common/node_context.h"
#include "database/transaction/rowid_source.h"
#include "runtime/sync.h"

namespace wakedb {

class PrimaryManager;

// The rowids that a primary has reserved for the transactions of one replica. It requests them in
// blocks and ahead of their use, so that an insert rarely waits for a round trip. Thread-safe.
class RowidPool : public std::enable_shared_from_this<RowidPool> {
 public:
  // The allocations of one transaction. Their blocks stay reserved while it exists.
  class Transaction final : public RowidSource {
   public:
    explicit Transaction(std::shared_ptr<RowidPool> pool) : pool_(std::move(pool)) {}
    Transaction(const Transaction&) = delete;
    ~Transaction() override;

    void SetSnapshotLsn(Lsn lsn) { lsn_ = lsn; }
    // Once the owner has reserved nothing, this returns SQLite's own choice without waiting.
    RowidChoice AllocateRowid(const RowidRequest& request) override;
    void RecordExplicitRowid(uint32_t root_page, int64_t rowid) override;
    bool NeedsPrimary() const override { return needs_primary_; }

   private:
    const std::shared_ptr<RowidPool> pool_;
    Lsn lsn_ = 0;
    std::set<uint64_t> reservation_ids_;
    // By root page.
    std::map<uint32_t, int64_t> max_explicit_rowids_;
    bool needs_primary_ = false;
  };

  RowidPool(const NodeContext& node, std::string database_name, DatabaseId database_id)
      : node_(node), database_name_(std::move(database_name)), database_id_(database_id) {}

  // Drops the blocks of the previous subscription, whose epoch may have ended. `owner` may be null.
  void SetOwner(NodeRef owner);
  // Starts the requests that recently used tables need. Never suspends.
  void RefillBlocks();
  // Keeps the blocks of open transactions reserved. Called periodically, and never suspends.
  void RenewBlocks();

 private:
  struct Allocation : RowidRequest {
    // The snapshot of the request.
    Lsn lsn = 0;
    // AUTOINCREMENT must not return to a rowid that the transaction has inserted and deleted.
    int64_t max_explicit_rowid = 0;
  };

  struct Waiter {
    Allocation request;
    std::optional<RowidChoice> choice;
    bool is_finished = false;
  };

  struct Table {
    // In the order of their arrival. No block is usable for them.
    std::vector<std::shared_ptr<Waiter>> waiters;
    // With the times of their arrival, ascending.
    std::deque<std::pair<TimePoint, ReservedBlock>> blocks;
    // Of the latest allocation.
    int64_t default_rowid = 0;
    Lsn lsn = 0;
    uint32_t schema_cookie = 0;
    TimePoint use_time;
    // The allocations that have started since the latest request.
    uint32_t demand_count = 0;
    uint32_t requested_count = 0;
    bool is_requesting = false;
  };

  // These need `mutex_`, which the first releases while it waits.
  std::optional<RowidChoice> WaitForRowid(std::unique_lock<std::mutex>& lock,
                                          const Allocation& request);
  static std::optional<RowidChoice> TakeRowid(Table& table, const Allocation& request);
  static bool NeedsRefill(const Table& table);
  void StartRequest(uint32_t root_page, Table& table);
  // `requester` is the waiter for which `block` was requested, or null.
  void HandleAnswer(uint32_t root_page, const ReservedBlock& block, const Waiter* requester);

  const NodeContext& node_;
  const std::string database_name_;
  const DatabaseId database_id_;

  std::mutex mutex_;
  ConditionVariable answered_;
  NodeRef owner_;
  // By root page. No entry is erased.
  std::map<uint32_t, Table> tables_;
  // By reservation id: the open transactions that have a rowid of the block.
  std::map<uint64_t, size_t> user_counts_;
  TimePoint renewal_time_;
};

// The handler of PeerMethod::kReserveRowids.
Result<std::string> HandleRowidReservation(PrimaryManager& primaries, std::string_view message);

}  // namespace wakedb
