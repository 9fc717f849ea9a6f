#include "storage/generation.h"

#include <algorithm>

namespace wakedb {

Generation::Generation(LayerSet layers, Generation& previous) : layers_(std::move(layers)) {
  for (const TailEntry& entry : previous.GetEntries(GetBaseLsn(), previous.GetHeadLsn())) {
    const Lsn lsn = entry.record->commit.lsn;
    for (const PageNumber page_number : entry.page_numbers) {
      PageChange& change = previous.GetChanges(page_number, lsn - 1, lsn).front();
      // Only the current generation releases images, so they move to it.
      changes_[page_number].push_back({lsn, change.delta, std::exchange(change.image, nullptr)});
    }
    AppendEntry(entry);
  }
}

const CommitInfo& Generation::GetCommit(Lsn lsn) const {
  return lsn == GetBaseLsn() ? GetBase().commit : GetEntries(lsn - 1, lsn).front().record->commit;
}

std::span<const Generation::TailEntry> Generation::GetEntries(Lsn after_lsn, Lsn last_lsn) const {
  if (after_lsn >= last_lsn) return {};
  WAKEDB_CHECK(after_lsn >= GetBaseLsn() && last_lsn <= GetHeadLsn());
  return std::span(tail_).subspan(after_lsn - GetBaseLsn(), last_lsn - after_lsn);
}

std::span<PageChange> Generation::GetChanges(PageNumber page_number, Lsn after_lsn, Lsn last_lsn) {
  const auto entry = changes_.find(page_number);
  if (entry == changes_.end() || after_lsn >= last_lsn) return {};
  std::vector<PageChange>& changes = entry->second;
  const auto find_first_after = [&](Lsn lsn) {
    if (lsn <= GetBaseLsn()) return changes.begin();
    if (lsn >= changes.back().lsn) return changes.end();
    return std::ranges::upper_bound(changes, lsn, {}, &PageChange::lsn);
  };
  return {find_first_after(after_lsn), find_first_after(last_lsn)};
}

Status Generation::AppendCommit(PageCommit commit) {
  const LogRecord& record = *commit.record;
  const CommitInfo& head = GetCommit(GetHeadLsn());
  if (record.commit.lsn != head.lsn + 1) {
    return MakeError(ErrorCode::kCorrupt,
                     "log record at LSN {} of database {} does not follow LSN {}",
                     record.commit.lsn, record.database_id.ToString(), head.lsn);
  }
  ASSIGN_OR_RETURN(const std::vector<PageDelta> deltas,
                   DecodePageDeltas(record, GetBase().page_size, head.page_count));
  WAKEDB_CHECK(commit.images.empty() || commit.images.size() == deltas.size());
  TailEntry entry{.record = commit.record, .image_bytes = commit.image_bytes};
  entry.page_numbers.reserve(deltas.size());
  for (size_t i = 0; i < deltas.size(); ++i) {
    PageRef image = commit.images.empty() ? nullptr : std::move(commit.images[i]);
    std::vector<PageChange>& changes = changes_[deltas[i].page_number];
    if (!changes.empty() && changes.back().lsn >= commit.batch_start_lsn)
      changes.back().image = nullptr;
    changes.push_back({record.commit.lsn, deltas[i], std::move(image)});
    entry.page_numbers.push_back(deltas[i].page_number);
  }
  AppendEntry(std::move(entry));
  return {};
}

void Generation::AppendEntry(TailEntry entry) {
  tail_size_.total_bytes += GetRecordBytes(*entry.record);
  tail_size_.image_bytes += entry.image_bytes;
  tail_.push_back(std::move(entry));
}

}  // namespace wakedb
