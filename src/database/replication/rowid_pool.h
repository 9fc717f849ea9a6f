#pragma once

#include <deque>
#include <map>
#include <memory>

#include "database/common/node_context.h"
#include "database/transaction/rowid_source.h"
#include "runtime/sync.h"

namespace wakedb {

class PrimaryManager;

// The rowids that a primary has reserved for the transactions of one replica. It requests them in
// blocks and ahead of their use, so that an insert rarely waits for a round trip. Thread-safe.
class RowidPool : public std::enable_shared_from_this<RowidPool> {
 public:
  RowidPool(const NodeContext& node, std::string database_name, DatabaseId database_id)
      : node_(node), database_name_(std::move(database_name)), database_id_(database_id) {}

  // Drops the blocks of the previous subscription, whose epoch may have ended. `owner` may be null.
  void SetOwner(NodeRef owner);
  // Starts the requests that recently used tables need. Never suspends.
  void RefillBlocks();
  // `lsn` is the snapshot of the request. If the owner reserves nothing, this returns SQLite's own
  // choice, which may then conflict.
  RowidChoice AllocateRowid(const RowidRequest& request, Lsn lsn);

 private:
  struct Table {
    // With the times of their arrival, ascending.
    std::deque<std::pair<TimePoint, ReservedBlock>> blocks;
    // Of the latest allocation.
    int64_t default_rowid = 0;
    Lsn lsn = 0;
    TimePoint use_time;
    // The allocations that have started since the latest request.
    uint32_t demand_count = 0;
    uint32_t requested_count = 0;
    uint64_t answer_count = 0;
    bool is_requesting = false;
  };

  // These need `mutex_`.
  static bool NeedsRefill(const Table& table);
  void StartRequest(uint32_t root_page, Table& table);

  const NodeContext& node_;
  const std::string database_name_;
  const DatabaseId database_id_;

  std::mutex mutex_;
  ConditionVariable answered_;
  NodeRef owner_;
  // By root page. No entry is erased.
  std::map<uint32_t, Table> tables_;
};

// The handler of PeerMethod::kReserveRowids.
Result<std::string> HandleRowidReservation(PrimaryManager& primaries, std::string_view message);

}  // namespace wakedb
