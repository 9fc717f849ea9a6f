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
// Covers a request that is running, and those for the earlier waiters.
constexpr Duration kMaxWaitTime = 3 * kRequestTimeout;
// Several renewals can fail before the owner ends a reservation.
constexpr Duration kRenewalInterval = 5s;
constexpr uint32_t kMinRequestedCount = 4;
constexpr size_t kMaxTableCount = 256;

struct ReservationRequest {
  std::string database_name;
  DatabaseId database_id;
  uint32_t root_page = 0;
  int64_t min_rowid = 0;
  uint32_t count = 0;
  Lsn lsn = 0;
  // If not empty, the request only renews these reservations.
  std::vector<uint64_t> renewed_ids;

  WAKEDB_FIELDS(database_name, database_id, root_page, min_rowid, count, lsn)
  WAKEDB_FIELDS_V5(renewed_ids)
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

void RowidPool::RenewBlocks() {
  const std::lock_guard lock(mutex_);
  if (user_counts_.empty() || !owner_ || GetTime() < renewal_time_) return;
  renewal_time_ = GetTime() + kRenewalInterval;
  ReservationRequest request{database_name_, database_id_};
  for (const auto& [id, count] : user_counts_) request.renewed_ids.push_back(id);
  SpawnFiber([&peers = node_.peers, owner = owner_, message = SerializeValue(request)] {
    std::ignore = peers.CallPeer(*owner, PeerMethod::kReserveRowids, message,
                                 GetTime() + kRequestTimeout, nullptr);
  });
}

void RowidPool::StartRequest(uint32_t root_page, Table& table) {
  if (!owner_ || std::exchange(table.is_requesting, true)) return;
  const size_t demand_count =
      std::max<size_t>(std::exchange(table.demand_count, 0), table.waiters.size());
  table.requested_count = std::max<size_t>(kMinRequestedCount, 2 * demand_count);
  const std::shared_ptr<Waiter> requester = table.waiters.empty() ? nullptr : table.waiters.front();
  const ReservationRequest request{
      database_name_,
      database_id_,
      root_page,
      requester ? requester->request.default_rowid : table.default_rowid,
      table.requested_count,
      requester ? requester->request.lsn : table.lsn};
  SpawnFiber([self = shared_from_this(), owner = owner_, request, requester] {
    const Result<std::string> reply =
        self->node_.peers.CallPeer(*owner, PeerMethod::kReserveRowids, SerializeValue(request),
                                   GetTime() + kRequestTimeout, nullptr);
    const ReservedBlock block =
        reply ? DeserializeValue<ReservedBlock>(*reply, "rowid block").value_or(ReservedBlock())
              : ReservedBlock();
    const std::lock_guard lock(self->mutex_);
    self->HandleAnswer(request.root_page, block, requester.get());
  });
}

void RowidPool::HandleAnswer(uint32_t root_page, const ReservedBlock& block,
                             const Waiter* requester) {
  Table& table = tables_.at(root_page);
  std::erase_if(table.blocks, [](const auto& entry) {
    return entry.second.count == 0 || GetTime() - entry.first >= kMaxBlockAge;
  });
  if (block.count > 0 && block.first.rowid < INT64_MAX - block.count)
    table.blocks.emplace_back(GetTime(), block);
  table.is_requesting = false;
  // They are served at once, because a long insert would use up the block before they wake.
  for (const std::shared_ptr<Waiter>& waiter : table.waiters) {
    waiter->choice = TakeRowid(table, waiter->request);
    waiter->is_finished = waiter->choice || waiter.get() == requester;
  }
  std::erase_if(table.waiters, [](const auto& waiter) { return waiter->is_finished; });
  if (!table.waiters.empty()) StartRequest(root_page, table);
  answered_.NotifyAll();
}

std::optional<RowidChoice> RowidPool::TakeRowid(Table& table, const Allocation& request) {
  for (auto& [arrival_time, block] : table.blocks) {
    // A rowid reveals nothing if SQLite's own choice leads to it, or if its run is public.
    if (block.count == 0 || GetTime() - arrival_time >= kMaxBlockAge ||
        block.first.run_start > request.default_rowid ||
        (block.first.rowid < request.default_rowid &&
         (!block.is_public || request.is_retry || block.first.rowid <= request.max_explicit_rowid)))
      continue;
    const RowidChoice choice = block.first;
    ++block.first.rowid;
    --block.count;
    return choice;
  }
  return std::nullopt;
}

std::optional<RowidChoice> RowidPool::WaitForRowid(std::unique_lock<std::mutex>& lock,
                                                   const Allocation& request) {
  if (tables_.size() == kMaxTableCount && !tables_.contains(request.root_page)) return std::nullopt;
  Table& table = tables_[request.root_page];
  // The block precedes rows that the owner did not know of, or may be that of another table.
  if (request.is_retry || request.schema_cookie != table.schema_cookie) table.blocks.clear();
  table.schema_cookie = request.schema_cookie;
  table.default_rowid = request.default_rowid;
  table.lsn = request.lsn;
  table.use_time = GetTime();
  ++table.demand_count;
  std::optional<RowidChoice> choice = TakeRowid(table, request);
  if (!choice && owner_) {
    const auto waiter = table.waiters.emplace_back(std::make_shared<Waiter>(request));
    StartRequest(request.root_page, table);
    answered_.WaitUntil(lock, GetTime() + kMaxWaitTime, [&] { return waiter->is_finished; });
    std::erase(table.waiters, waiter);
    choice = waiter->choice;
    // The next request must grow, although the previous one has counted this allocation.
    ++table.demand_count;
  }
  if (choice && NeedsRefill(table)) StartRequest(request.root_page, table);
  return choice;
}

RowidPool::Transaction::~Transaction() {
  const std::lock_guard lock(pool_->mutex_);
  for (const uint64_t id : reservation_ids_) {
    if (--pool_->user_counts_.at(id) == 0) pool_->user_counts_.erase(id);
  }
}

RowidChoice RowidPool::Transaction::AllocateRowid(const RowidRequest& request) {
  if (needs_primary_) return {request.default_rowid};
  std::unique_lock lock(pool_->mutex_);
  const std::optional<RowidChoice> choice =
      pool_->WaitForRowid(lock, {request, lsn_, max_explicit_rowids_[request.root_page]});
  needs_primary_ = !choice;
  if (!choice) return {request.default_rowid};
  if (reservation_ids_.insert(choice->reservation_id).second)
    ++pool_->user_counts_[choice->reservation_id];
  return *choice;
}

void RowidPool::Transaction::RecordExplicitRowid(uint32_t root_page, int64_t rowid) {
  // The guest is not trusted to name an existing table.
  if (max_explicit_rowids_.size() >= kMaxTableCount && !max_explicit_rowids_.contains(root_page))
    return;
  int64_t& max_rowid = max_explicit_rowids_[root_page];
  max_rowid = std::max(max_rowid, rowid);
}

Result<std::string> HandleRowidReservation(PrimaryManager& primaries, std::string_view message) {
  ASSIGN_OR_RETURN(const auto request,
                   DeserializeValue<ReservationRequest>(message, "rowid reservation"));
  const std::shared_ptr<Primary> primary = primaries.FindPrimary(request.database_name);
  if (!primary || primary->GetId() != request.database_id)
    return MakeError(ErrorCode::kFenced, "this node does not own database {}",
                     request.database_name);
  RowidAllocator& allocator = primary->GetRowidAllocator();
  for (const uint64_t id : request.renewed_ids) allocator.RenewBlock(id);
  if (!request.renewed_ids.empty()) return std::string();
  return SerializeValue(
      allocator.ReserveBlock(request.root_page, request.min_rowid, request.count, request.lsn));
}

}  // namespace wakedb
