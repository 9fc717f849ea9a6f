#include "database/transaction/rowid_allocator.h"

#include <algorithm>
#include <ranges>

#include "runtime/runtime.h"

namespace wakedb {
namespace {

constexpr size_t kMaxTableCount = 1024;
constexpr size_t kMaxRunCount = 32;
constexpr size_t kMaxBlockCount = 4096;
constexpr uint32_t kMaxBlockRowidCount = 65536;
constexpr size_t kMaxExplicitRangeCount = 64;
// Since its reservation or its latest renewal.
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
  reservations.ForgetExplicitRowidsFrom(rowid);
  return has_higher_rowid;
}

RowidAllocator::Table* RowidAllocator::FindOrAddTable(uint32_t root_page) {
  if (tables_.size() == kMaxTableCount && !tables_.contains(root_page)) return nullptr;
  return &tables_[root_page];
}

RowidAllocator::Table* RowidAllocator::JoinTable(Transaction& transaction,
                                                 const RowidRequest& request) {
  if (request.default_rowid < 1 || request.default_rowid > kMaxTrackedRowid) return nullptr;
  Table* const table = FindOrAddTable(request.root_page);
  if (table == nullptr) return nullptr;
  if (Transaction::TableUse* const use = transaction.FindUse(request.root_page)) {
    // RecordExplicitRowid() joins without SQLite's choice.
    if (use->first_rowid == kMaxTrackedRowid) use->first_rowid = request.default_rowid;
    return table;
  }
  transaction.tables_.push_back({request.root_page, request.default_rowid});
  ++table->transaction_count;
  if (transaction.reservation_id_ != 0) ++table->reservation_count;
  return table;
}

ReservedBlock RowidAllocator::ReserveBlock(uint32_t root_page, int64_t min_rowid, uint32_t count,
                                           Lsn lsn) {
  // The rowids since an earlier state are unknown, and AUTOINCREMENT must not reuse them.
  if (lsn < initial_lsn_) return {};
  StartTrackingAllTables();
  auto transaction = std::make_shared<Transaction>(*this, lsn, /*reserves=*/true);
  ReservedBlock block;
  {
    const std::lock_guard lock(mutex_);
    Table* const table = JoinTable(*transaction, {root_page, min_rowid});
    if (table == nullptr || min_rowid <= table->forgotten_rowid) return {};
    block = {table->AllocateRowids(min_rowid, std::clamp(count, 1U, kMaxBlockRowidCount))};
    const Run* const run = table->FindRun(block.first.rowid);
    block.is_public = run != nullptr && run->commit_lsn <= lsn;
    block.root_page = root_page;
    transaction->ReserveRowids(table->reservations, block);
  }
  if (block.first.reservation_id == 0) return {};
  const std::lock_guard lock(block_mutex_);
  if (blocks_.size() == kMaxBlockCount) {
    blocks_.erase(std::ranges::min_element(
        blocks_, {}, [](const auto& entry) { return entry.second.expiry_time; }));
  }
  blocks_[block.first.reservation_id] = {GetTime() + kBlockLifetime, std::move(transaction)};
  return block;
}

void RowidAllocator::RenewBlock(uint64_t reservation_id) {
  const std::lock_guard lock(block_mutex_);
  if (const auto entry = blocks_.find(reservation_id); entry != blocks_.end())
    entry->second.expiry_time = GetTime() + kBlockLifetime;
}

void RowidAllocator::ExpireBlocks() {
  const std::lock_guard lock(block_mutex_);
  if (blocks_.empty()) return;
  const TimePoint now = GetTime();
  std::erase_if(blocks_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
}

RowidAllocator::Transaction::Transaction(RowidAllocator& allocator, Lsn base_lsn, bool reserves)
    : allocator_(allocator),
      base_lsn_(base_lsn),
      reservation_id_(reserves ? GenerateRandom() | 1 : 0) {}

RowidAllocator::Transaction::~Transaction() {
  if (tables_.empty()) return;
  const std::lock_guard lock(allocator_.mutex_);
  for (const auto& [root_page, first_rowid, last_rowid, reserved_range] : tables_) {
    Table& table = allocator_.tables_.at(root_page);
    table.reservations.RemoveReservations(reservation_id_, reserved_range);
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
}

RowidAllocator::Transaction::TableUse* RowidAllocator::Transaction::FindUse(uint32_t root_page) {
  const auto use = std::ranges::find(tables_, root_page, &TableUse::root_page);
  return use != tables_.end() ? use : nullptr;
}

void RowidAllocator::Transaction::ReserveRowids(RowidReservations& reservations,
                                                RowidBlock& block) {
  const RowidRange range{block.first.rowid, block.first.rowid + block.count - 1};
  // A writer with a higher choice does not skip reservations.
  if (reservation_id_ == 0 || range.last > kMaxTrackedRowid ||
      !reservations.TryAddReservation({range, reservation_id_, base_lsn_}))
    return;
  FindUse(block.root_page)->reserved_range.Include(range);
  block.first.reservation_id = reservation_id_;
}

RowidChoice RowidAllocator::Transaction::AllocateRowid(const RowidRequest& request) {
  int64_t rowid = request.default_rowid;
  const std::lock_guard lock(allocator_.mutex_);
  Table* const table = allocator_.JoinTable(*this, request);
  if (table == nullptr) return {rowid};
  RowidReservations& reservations = table->reservations;
  // The transaction has undone an insert. Its commit repeats that too, so nothing is released.
  const RowidReservations::Reservation* reserved = reservations.FindReservation(rowid);
  if (reserved != nullptr && reserved->id == reservation_id_)
    return {rowid, reserved->range.first, reservation_id_};
  if (IsSoleUser(*this, *table) && !reservations.HasReservationFrom(rowid) &&
      table->EraseFrom(rowid))
    table->min_run_start = rowid;
  for (; rowid <= table->forgotten_rowid; rowid = reserved->range.last + 1) {
    reserved = reservations.FindReservation(rowid);
    if (reserved == nullptr) return {rowid};
  }
  RowidBlock block = table->AllocateRowids(rowid, 1);
  block.root_page = request.root_page;
  ReserveRowids(reservations, block);
  FindUse(request.root_page)->last_rowid = block.first.rowid;
  return block.first;
}

int64_t RowidAllocator::Transaction::AdoptRowid(const RowidRequest& request,
                                                const RowidChoice& recorded) {
  const int64_t rowid = recorded.rowid;
  // Such a rowid may have belonged to a row that is now deleted.
  const bool needs_reservation = request.is_autoincrement && rowid < request.default_rowid;
  const auto has_inserted = [&](const auto& entry) {
    return entry.first == request.root_page && entry.second.Contains(rowid);
  };
  if (needs_reservation && std::ranges::any_of(explicit_rowids_, has_inserted))
    return AllocateRowid(request).rowid;
  std::unique_lock lock(allocator_.mutex_);
  Table* const table = allocator_.JoinTable(*this, request);
  if (table == nullptr) return needs_reservation ? request.default_rowid : rowid;
  const RowidReservations::Reservation* const reserved = table->reservations.FindReservation(rowid);
  if ((reserved != nullptr && reserved->id != recorded.reservation_id) ||
      (needs_reservation && (!table->reservations.IsUnused(rowid, recorded.reservation_id) ||
                             reserved->base_lsn < allocator_.initial_lsn_))) {
    lock.unlock();
    return AllocateRowid(request).rowid;
  }
  if (rowid >= 1 && rowid <= kMaxTrackedRowid) {
    table->AddRun({rowid, rowid});
    FindUse(request.root_page)->last_rowid = rowid;
  }
  return rowid;
}

void RowidAllocator::Transaction::RecordExplicitRowid(uint32_t root_page, int64_t rowid) {
  // Such a rowid is never reserved, and such a transaction commits only through its repetition.
  if (rowid < 1 || rowid > kMaxTrackedRowid || reservation_id_ != 0) return;
  const auto entries = std::views::reverse(explicit_rowids_);
  const auto latest =
      std::ranges::find(entries, root_page, &std::pair<uint32_t, RowidRange>::first);
  const std::lock_guard lock(allocator_.mutex_);
  Table* const table = allocator_.JoinTable(*this, {root_page, kMaxTrackedRowid});
  // No reservation can get a rowid of a run, which lasts while this transaction uses the table.
  // Recording it could only extend a merged range over the reservations of earlier transactions.
  if (table == nullptr || (table->FindRun(rowid) && !table->reservations.FindReservation(rowid)))
    return;
  if (latest != entries.end() &&
      (latest->second.last == rowid - 1 || explicit_rowids_.size() >= kMaxExplicitRangeCount)) {
    latest->second.Include({rowid, rowid});
  } else {
    explicit_rowids_.push_back({root_page, {rowid, rowid}});
  }
}

void RowidAllocator::Transaction::PrepareCommit() {
  if (has_changed_root_pages_) allocator_.initial_lsn_ = base_lsn_ + 1;
  if (explicit_rowids_.empty()) return;
  const std::lock_guard lock(allocator_.mutex_);
  for (const auto& [root_page, range] : explicit_rowids_) {
    Table& table = allocator_.tables_.at(root_page);
    table.reservations.RecordExplicitRowids(range, base_lsn_ + 1);
    table.last_commit_lsn = std::max(table.last_commit_lsn, base_lsn_ + 1);
  }
}

void RowidAllocator::Transaction::RetainReservation(uint64_t reservation_id) {
  const std::lock_guard lock(allocator_.block_mutex_);
  if (const auto entry = allocator_.blocks_.find(reservation_id); entry != allocator_.blocks_.end())
    retained_blocks_.emplace(reservation_id, entry->second.transaction);
}

}  // namespace wakedb
