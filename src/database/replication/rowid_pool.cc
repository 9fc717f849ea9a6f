#include "database/replication/rowid_pool.h"

#include "database/primary/primary_manager.h"

namespace wakedb {
namespace {

// Bounds how far a rowid can be behind those of other regions.
constexpr Duration kMaxBlockAge = 2s;
constexpr Duration kRefillAge = kMaxBlockAge / 2;
// Only a table that was used this recently gets a block before its next insert.
constexpr Duration kMaxIdleTime = 30s;
constexpr Duration kRequestTimeout = 1s;
constexpr int kMaxWaitCount = 3;
constexpr uint32_t kMinRequestedCount = 4;
constexpr size_t kMaxTableCount = 256;

struct ReservationRequest {
  std::string database_name;
  DatabaseId database_id;
  uint32_t root_page = 0;
  int64_t min_rowid = 0;
  uint32_t count = 0;
  Lsn lsn = 0;

  WAKEDB_FIELDS(database_name, database_id, root_page, min_rowid, count, lsn)
};

}  // namespace

void RowidPool::SetOwner(NodeRef owner) {
  const std::lock_guard lock(mutex_);
  owner_ = std::move(owner);
  for (auto& [root_page, table] : tables_) table.blocks.clear();
}

bool RowidPool::NeedsRefill(const Table& table) {
  if (table.blocks.empty()) return true;
  const auto& [arrival_time, block] = table.blocks.back();
  return GetTime() - arrival_time >= kRefillAge || block.count <= table.requested_count / 2;
}

void RowidPool::RefillBlocks() {
  const std::lock_guard lock(mutex_);
  for (auto& [root_page, table] : tables_) {
    if (GetTime() - table.use_time < kMaxIdleTime && NeedsRefill(table))
      StartRequest(root_page, table);
  }
}

void RowidPool::StartRequest(uint32_t root_page, Table& table) {
  if (!owner_ || std::exchange(table.is_requesting, true)) return;
  table.requested_count = std::max(kMinRequestedCount, 2 * std::exchange(table.demand_count, 0));
  const ReservationRequest request{database_name_,      database_id_,          root_page,
                                   table.default_rowid, table.requested_count, table.lsn};
  SpawnFiber([this, self = shared_from_this(), &table, owner = owner_, request] {
    const Result<std::string> reply =
        node_.peers.CallPeer(*owner, PeerMethod::kReserveRowids, SerializeValue(request),
                             GetTime() + kRequestTimeout, nullptr);
    const ReservedBlock block =
        reply ? DeserializeValue<ReservedBlock>(*reply, "rowid block").value_or(ReservedBlock())
              : ReservedBlock();
    const std::lock_guard lock(mutex_);
    std::erase_if(table.blocks, [](const auto& entry) {
      return entry.second.count == 0 || GetTime() - entry.first >= kMaxBlockAge;
    });
    if (block.count > 0 && block.first.rowid < INT64_MAX - block.count)
      table.blocks.emplace_back(GetTime(), block);
    table.is_requesting = false;
    ++table.answer_count;
    answered_.NotifyAll();
  });
}

RowidChoice RowidPool::AllocateRowid(const RowidRequest& request, Lsn lsn) {
  const int64_t default_rowid = request.default_rowid;
  std::unique_lock lock(mutex_);
  if (tables_.size() == kMaxTableCount && !tables_.contains(request.root_page))
    return {default_rowid};
  Table& table = tables_[request.root_page];
  // The block precedes rows that the owner did not know of.
  if (request.is_retry) table.blocks.clear();
  // A rowid reveals nothing if SQLite's own choice leads to it, or if its run is public.
  const auto is_usable = [&](const auto& entry) {
    const auto& [arrival_time, block] = entry;
    return block.count > 0 && GetTime() - arrival_time < kMaxBlockAge &&
           block.first.run_start <= default_rowid &&
           (block.first.rowid >= default_rowid || (block.is_public && !request.is_retry));
  };
  for (int wait_count = 0;; ++wait_count) {
    table.default_rowid = default_rowid;
    table.lsn = lsn;
    table.use_time = GetTime();
    ++table.demand_count;
    if (const auto entry = std::ranges::find_if(table.blocks, is_usable);
        entry != table.blocks.end()) {
      const RowidChoice choice = entry->second.first;
      ++entry->second.first.rowid;
      --entry->second.count;
      if (NeedsRefill(table)) StartRequest(request.root_page, table);
      return choice;
    }
    if (!owner_ || wait_count == kMaxWaitCount) return {default_rowid};
    StartRequest(request.root_page, table);
    const uint64_t answer_count = table.answer_count;
    answered_.WaitUntil(lock, GetTime() + kRequestTimeout,
                        [&] { return table.answer_count != answer_count; });
  }
}

Result<std::string> HandleRowidReservation(PrimaryManager& primaries, std::string_view message) {
  ASSIGN_OR_RETURN(const auto request,
                   DeserializeValue<ReservationRequest>(message, "rowid reservation"));
  const std::shared_ptr<Primary> primary = primaries.FindPrimary(request.database_name);
  if (!primary || primary->GetId() != request.database_id)
    return MakeError(ErrorCode::kFenced, "this node does not own database {}",
                     request.database_name);
  return SerializeValue(primary->GetRowidAllocator().ReserveBlock(
      request.root_page, request.min_rowid, request.count, request.lsn));
}

}  // namespace wakedb
