#include "database/transaction/rowid_allocator.h"

#include <algorithm>

#include "runtime/runtime.h"

namespace wakedb {
namespace {

constexpr size_t kMaxTableCount = 1024;
constexpr size_t kMaxRunCount = 32;
// Leaves room for every rowid that a primary can allocate.
constexpr int64_t kMaxTrackedRowid = INT64_MAX - (int64_t{1} << 52);

}  // namespace

int64_t RowidAllocator::Table::FindFreeRowid(int64_t rowid) const {
  const auto run = std::ranges::lower_bound(runs, rowid, {}, &Run::last);
  return run != runs.end() && run->first <= rowid ? run->last + 1 : rowid;
}

int64_t RowidAllocator::Table::AddRowid(int64_t rowid) {
  auto run = std::ranges::lower_bound(runs, rowid - 1, {}, &Run::last);
  if (run == runs.end() || run->first > rowid + 1) run = runs.insert(run, {rowid, rowid});
  *run = {std::min(run->first, rowid), std::max(run->last, rowid)};
  if (const auto next = run + 1; next != runs.end() && next->first == run->last + 1) {
    run->last = next->last;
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
  if (std::ranges::count(transaction.tables_, request.root_page,
                         &std::pair<uint32_t, int64_t>::first) > 0)
    return &table;
  transaction.tables_.emplace_back(request.root_page, request.default_rowid);
  ++table.transaction_count;
  if (transaction.reservation_id_ != 0) {
    ++table.reservation_count;
    reservation_ids_.insert(transaction.reservation_id_);
  }
  return &table;
}

RowidAllocator::Transaction::Transaction(RowidAllocator& allocator, Lsn base_lsn, bool reserves)
    : allocator_(allocator),
      base_lsn_(base_lsn),
      reservation_id_(reserves ? GenerateRandom() | 1 : 0) {}

RowidAllocator::Transaction::~Transaction() {
  if (tables_.empty()) return;
  const std::lock_guard lock(allocator_.mutex_);
  for (const auto& [root_page, first_rowid] : tables_) {
    Table& table = allocator_.tables_.at(root_page);
    if (has_committed_) {
      table.last_commit_lsn = std::max(table.last_commit_lsn, base_lsn_ + 1);
    } else if (IsSoleUser(*this, table)) {
      table.EraseFrom(first_rowid);
    }
    --table.transaction_count;
    if (reservation_id_ != 0) --table.reservation_count;
  }
  allocator_.reservation_ids_.erase(reservation_id_);
}

RowidChoice RowidAllocator::Transaction::AllocateRowid(const RowidRequest& request) {
  int64_t rowid = request.default_rowid;
  const std::lock_guard lock(allocator_.mutex_);
  Table* const table = allocator_.JoinTable(*this, request);
  if (table == nullptr) return {rowid};
  if (IsSoleUser(*this, *table) && table->EraseFrom(rowid)) table->min_run_start = rowid;
  if (rowid <= table->forgotten_rowid) return {rowid};
  if (table->reservation_count > 0) rowid = table->FindFreeRowid(rowid);
  const int64_t min_run_start = std::min(table->min_run_start, request.default_rowid);
  return {rowid, std::max(table->AddRowid(rowid), min_run_start), reservation_id_};
}

int64_t RowidAllocator::Transaction::AdoptRowid(const RowidRequest& request,
                                                const RowidChoice& recorded) {
  if (const std::lock_guard lock(allocator_.mutex_);
      // Without its reservation, a lower rowid may have belonged to a row that is now deleted.
      !request.is_retry && (recorded.rowid >= request.default_rowid || !request.is_autoincrement ||
                            allocator_.reservation_ids_.contains(recorded.reservation_id))) {
    Table* const table = allocator_.JoinTable(*this, request);
    if (table != nullptr && recorded.rowid >= 1 && recorded.rowid <= kMaxTrackedRowid)
      table->AddRowid(recorded.rowid);
    return recorded.rowid;
  }
  return AllocateRowid(request).rowid;
}

}  // namespace wakedb
