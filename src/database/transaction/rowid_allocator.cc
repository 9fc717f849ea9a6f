#include "database/transaction/rowid_allocator.h"

#include <algorithm>

#include "runtime/runtime.h"

namespace wakedb {
namespace {

constexpr size_t kMaxTableCount = 1024;
constexpr size_t kMaxRunCount = 32;
constexpr size_t kMaxBlockCount = 4096;
constexpr uint32_t kMaxBlockRowidCount = 65536;
// A replica's transaction that stays open for longer can conflict on a table with AUTOINCREMENT.
constexpr Duration kBlockLifetime = 30s;
// Leaves room for every rowid that a primary can allocate.
constexpr int64_t kMaxTrackedRowid = INT64_MAX - (int64_t{1} << 52);

}  // namespace

RowidAllocator::Run* RowidAllocator::Table::FindRun(int64_t rowid) {
  const auto run = std::ranges::lower_bound(runs, rowid, {}, &Run::last);
  return run != runs.end() && run->first <= rowid ? run : nullptr;
}

int64_t RowidAllocator::Table::FindFreeRowid(int64_t rowid) {
  const Run* const run = FindRun(rowid);
  return run != nullptr ? run->last + 1 : rowid;
}

RowidBlock RowidAllocator::Table::AllocateRowids(int64_t min_rowid, uint32_t count) {
  const int64_t first = reservation_count > 0 ? FindFreeRowid(min_rowid) : min_rowid;
  int64_t last = first + count - 1;
  if (const auto next = std::ranges::upper_bound(runs, first, {}, &Run::first); next != runs.end())
    last = std::min(last, next->first - 1);
  const int64_t run_start = std::max(AddRun({first, last}), std::min(min_run_start, min_rowid));
  return {.first = {first, run_start}, .count = static_cast<uint32_t>(last - first + 1)};
}

int64_t RowidAllocator::Table::AddRun(Run added) {
  auto run = std::ranges::lower_bound(runs, added.first - 1, {}, &Run::last);
  if (run == runs.end() || run->first > added.last + 1) run = runs.insert(run, added);
  *run = {std::min(run->first, added.first), std::max(run->last, added.last), run->commit_lsn};
  if (const auto next = run + 1; next != runs.end() && next->first == run->last + 1) {
    *run = {run->first, next->last, std::min(run->commit_lsn, next->commit_lsn)};
    runs.erase(next);
  }
  const int64_t run_start = run->first;
  if (runs.size() > kMaxRunCount) {
    forgotten_rowid = std::max(forgotten_rowid, runs.front().last);
    runs.erase(runs.begin());
  }
  return run_start;
}

bool RowidAllocator::Table::EraseFrom(int64_t rowid) {
  const bool has_higher_rowid = !runs.empty() && runs.back().last > rowid;
  while (!runs.empty() && runs.back().first >= rowid) runs.pop_back();
  if (!runs.empty()) runs.back().last = std::min(runs.back().last, rowid - 1);
  forgotten_rowid = std::min(forgotten_rowid, rowid - 1);
  return has_higher_rowid;
}

RowidAllocator::Table* RowidAllocator::JoinTable(Transaction& transaction,
                                                 const RowidRequest& request) {
  if (request.default_rowid < 1 || request.default_rowid > kMaxTrackedRowid ||
      (tables_.size() == kMaxTableCount && !tables_.contains(request.root_page)))
    return nullptr;
  Table& table = tables_[request.root_page];
  if (transaction.FindUse(request.root_page) != nullptr) return &table;
  transaction.tables_.push_back({request.root_page, request.default_rowid});
  ++table.transaction_count;
  if (transaction.reservation_id_ != 0) {
    ++table.reservation_count;
    reservation_ids_.insert(transaction.reservation_id_);
  }
  return &table;
}

ReservedBlock RowidAllocator::ReserveBlock(uint32_t root_page, int64_t min_rowid, uint32_t count,
                                           Lsn lsn) {
  // The rowids of earlier epochs are unknown, and AUTOINCREMENT must not reuse them.
  if (lsn < initial_lsn_) return {};
  StartTrackingAllTables();
  const std::lock_guard block_lock(block_mutex_);
  if (blocks_.size() == kMaxBlockCount) blocks_.pop_front();
  Transaction& transaction =
      blocks_
          .emplace_back(std::piecewise_construct, std::tuple(GetTime() + kBlockLifetime),
                        std::forward_as_tuple(*this, lsn, /*reserves=*/true))
          .second;
  const std::lock_guard lock(mutex_);
  Table* const table = JoinTable(transaction, {root_page, min_rowid});
  if (table == nullptr || min_rowid <= table->forgotten_rowid) return {};
  ReservedBlock block{table->AllocateRowids(min_rowid, std::clamp(count, 1U, kMaxBlockRowidCount))};
  const Run* const run = table->FindRun(block.first.rowid);
  block.is_public = run != nullptr && run->commit_lsn <= lsn;
  block.root_page = root_page;
  block.first.reservation_id = transaction.reservation_id_;
  return block;
}

void RowidAllocator::ExpireBlocks() {
  const std::lock_guard lock(block_mutex_);
  while (!blocks_.empty() && blocks_.front().first <= GetTime()) blocks_.pop_front();
}

RowidAllocator::Transaction::Transaction(RowidAllocator& allocator, Lsn base_lsn, bool reserves)
    : allocator_(allocator),
      base_lsn_(base_lsn),
      reservation_id_(reserves ? GenerateRandom() | 1 : 0) {}

RowidAllocator::Transaction::~Transaction() {
  if (tables_.empty()) return;
  const std::lock_guard lock(allocator_.mutex_);
  for (const auto& [root_page, first_rowid, last_rowid] : tables_) {
    Table& table = allocator_.tables_.at(root_page);
    if (has_committed_) {
      table.last_commit_lsn = std::max(table.last_commit_lsn, base_lsn_ + 1);
      if (Run* const run = table.FindRun(last_rowid))
        run->commit_lsn = std::min(run->commit_lsn, base_lsn_ + 1);
    } else if (IsSoleUser(*this, table)) {
      table.EraseFrom(first_rowid);
    }
    --table.transaction_count;
    if (reservation_id_ != 0) --table.reservation_count;
  }
  allocator_.reservation_ids_.erase(reservation_id_);
}

RowidAllocator::Transaction::TableUse* RowidAllocator::Transaction::FindUse(uint32_t root_page) {
  const auto use = std::ranges::find(tables_, root_page, &TableUse::root_page);
  return use != tables_.end() ? use : nullptr;
}

RowidChoice RowidAllocator::Transaction::AllocateRowid(const RowidRequest& request) {
  const int64_t rowid = request.default_rowid;
  const std::lock_guard lock(allocator_.mutex_);
  Table* const table = allocator_.JoinTable(*this, request);
  if (table == nullptr) return {rowid};
  if (IsSoleUser(*this, *table) && table->EraseFrom(rowid)) table->min_run_start = rowid;
  if (rowid <= table->forgotten_rowid) return {rowid};
  RowidChoice choice = table->AllocateRowids(rowid, 1).first;
  choice.reservation_id = reservation_id_;
  FindUse(request.root_page)->last_rowid = choice.rowid;
  return choice;
}

int64_t RowidAllocator::Transaction::AdoptRowid(const RowidRequest& request,
                                                const RowidChoice& recorded) {
  if (const std::lock_guard lock(allocator_.mutex_);
      // Without its reservation, a lower rowid may have belonged to a row that is now deleted.
      !request.is_retry && (recorded.rowid >= request.default_rowid || !request.is_autoincrement ||
                            allocator_.reservation_ids_.contains(recorded.reservation_id))) {
    Table* const table = allocator_.JoinTable(*this, request);
    if (table != nullptr && recorded.rowid >= 1 && recorded.rowid <= kMaxTrackedRowid) {
      table->AddRun({recorded.rowid, recorded.rowid});
      FindUse(request.root_page)->last_rowid = recorded.rowid;
    }
    return recorded.rowid;
  }
  return AllocateRowid(request).rowid;
}

}  // namespace wakedb
