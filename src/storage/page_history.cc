#include "storage/page_history.h"

#include <algorithm>

namespace wakedb {
namespace {

// Bounds the time for which a reader holds the mutex.
constexpr size_t kMaxCatchUpChanges = 256;

PageRef TakeImage(CacheValue& value) {
  return std::static_pointer_cast<const char[]>(std::move(value.data));
}

// Plans the image after `changes`. `previous_image` is the one before them, or null if unknown.
PageReconstruction PlanRedo(PageNumber page_number, PageRef previous_image,
                            std::span<const PageChange> changes) {
  PageReconstruction plan{.page_number = page_number, .start_image = std::move(previous_image)};
  if (!changes.empty()) plan.checksum = changes.back().delta.checksum;
  for (auto change = changes.rbegin(); change != changes.rend(); ++change) {
    if (!change->image) plan.deltas.push_back(change->delta);
    if (change->image || change->delta.encoding == PageEncoding::kImage) {
      plan.start_image = change->image ? change->image : GetZeroPage();
      break;
    }
  }
  return plan;
}

}  // namespace

PageHistory::PageHistory(DatabaseId database_id, LayerSet base, std::shared_ptr<MemoryCache> cache)
    : database_id_(database_id),
      page_size_(base.GetSnapshot()->page_size),
      cache_(std::move(cache)),
      visible_lsn_(base.GetSnapshot()->commit.lsn),
      generation_(std::make_shared<Generation>(std::move(base))) {}

PageHistory::~PageHistory() { cache_->ReleasePages(database_id_, id_); }

CacheKey PageHistory::MakePageKey(PageNumber page_number) const {
  return {database_id_, id_, page_number, CacheKind::kPage};
}

PageHistory::State PageHistory::GetState() {
  const std::lock_guard lock(mutex_);
  return {generation_, generation_->GetCommit(visible_lsn_),
          generation_->GetCommit(generation_->GetHeadLsn()), generation_->GetTailSize()};
}

std::optional<std::vector<RecordRef>> PageHistory::GetRecords(Lsn after_lsn, Lsn last_lsn,
                                                              size_t max_bytes) {
  const std::lock_guard lock(mutex_);
  if (after_lsn < generation_->GetBaseLsn()) return std::nullopt;
  std::vector<RecordRef> records;
  size_t size_bytes = 0;
  for (const auto& entry : generation_->GetEntries(after_lsn, last_lsn)) {
    records.push_back(entry.record);
    size_bytes += GetRecordBytes(*entry.record);
    if (size_bytes > max_bytes) break;
  }
  return records;
}

std::vector<PageNumber> PageHistory::ListWorkingSet() {
  std::vector<PageNumber> page_numbers = cache_->ListPages(database_id_, id_);
  page_numbers.erase(std::ranges::upper_bound(page_numbers, GetState().visible.page_count),
                     page_numbers.end());
  return page_numbers;
}

Status PageHistory::AppendCommit(PageCommit commit) {
  const std::lock_guard lock(mutex_);
  return generation_->AppendCommit(std::move(commit));
}

void PageHistory::PublishCommits(Lsn lsn) {
  const std::lock_guard lock(mutex_);
  RaiseVisibleLsn(lsn);
}

void PageHistory::RaiseVisibleLsn(Lsn lsn) {
  const Lsn previous_lsn = visible_lsn_;
  if (lsn <= previous_lsn) return;
  for (const auto& entry : generation_->GetEntries(previous_lsn, lsn)) {
    for (const PageNumber page_number : entry.page_numbers) {
      const std::span<PageChange> changes = generation_->GetChanges(page_number, previous_lsn, lsn);
      if (changes.back().lsn != entry.record->commit.lsn) continue;  // Once per page.
      // A replica updates only the pages that its readers use.
      CacheValue cached =
          changes.back().image ? CacheValue() : cache_->PeekEntry(MakePageKey(page_number));
      if (cached.data || changes.back().image) CacheChangedPage(TakeImage(cached), changes);
      for (PageChange& change : changes) change.image = nullptr;
    }
  }
  visible_lsn_ = lsn;
}

void PageHistory::CacheChangedPage(PageRef previous_image, std::span<const PageChange> changes) {
  const PageNumber page_number = changes.back().delta.page_number;
  const CacheKey key = MakePageKey(page_number);
  if (Result<PageRef> image =
          ReconstructPage(PlanRedo(page_number, std::move(previous_image), changes))) {
    cache_->InsertEntry(key, {std::move(*image), changes.back().lsn}, page_size_);
  } else {
    cache_->EraseEntry(key);  // The next read of the page reports the error.
  }
}

bool PageHistory::AdvanceBase(const LayerSet& base) {
  const CommitInfo& commit = base.GetSnapshot()->commit;
  const std::lock_guard lock(mutex_);
  // The checksums differ if this copy holds unconfirmed commits that a later epoch replaced.
  if (commit.lsn > generation_->GetHeadLsn() || base.GetSnapshot()->page_size != page_size_ ||
      commit.database_checksum != generation_->GetCommit(commit.lsn).database_checksum) {
    return false;
  }
  RaiseVisibleLsn(commit.lsn);
  std::erase_if(retired_generations_, [](const auto& entry) { return entry.first.expired(); });
  generation_->MarkRetired();
  retired_generations_.emplace_back(generation_, commit.lsn);
  generation_ = std::make_shared<Generation>(base, *generation_);
  return true;
}

PageSet PageHistory::ListChangedPages(const Generation& generation, Lsn lsn) {
  std::vector<PageNumber> page_numbers;
  {
    const std::lock_guard lock(mutex_);
    const PageNumber page_count = generation.GetCommit(lsn).page_count;
    for (const auto& entry : generation.GetEntries(generation.GetBaseLsn(), lsn)) {
      page_numbers.insert(page_numbers.end(), entry.page_numbers.begin(),
                          std::ranges::upper_bound(entry.page_numbers, page_count));
    }
  }
  return {page_numbers.size(), page_numbers.data()};
}

std::optional<SnapshotDifference> PageHistory::FindDifference(Lsn older_lsn, Lsn newer_lsn,
                                                              size_t max_page_count) {
  if (newer_lsn - older_lsn > max_page_count) return std::nullopt;
  const std::lock_guard lock(mutex_);
  if (older_lsn < generation_->GetBaseLsn() || newer_lsn > generation_->GetHeadLsn()) {
    return std::nullopt;
  }
  SnapshotDifference difference{.common_page_count = generation_->GetCommit(older_lsn).page_count};
  auto& [page_numbers, common_page_count] = difference;
  for (const auto& entry : generation_->GetEntries(older_lsn, newer_lsn)) {
    if (page_numbers.size() + entry.page_numbers.size() > max_page_count) return std::nullopt;
    page_numbers.insert(page_numbers.end(), entry.page_numbers.begin(), entry.page_numbers.end());
    common_page_count = std::min(common_page_count, entry.record->commit.page_count);
  }
  return difference;
}

std::vector<PageChange> PageHistory::FindNewestChanges(std::span<const PageNumber> page_numbers,
                                                       Lsn lsn) {
  std::vector<PageChange> newest_changes;
  newest_changes.reserve(page_numbers.size());
  const std::lock_guard lock(mutex_);
  for (const PageNumber page_number : page_numbers) {
    const std::span<PageChange> changes = generation_->GetChanges(page_number, 0, lsn);
    newest_changes.push_back(changes.empty() ? PageChange() : changes.back());
  }
  return newest_changes;
}

PageRef PageHistory::FindMaterializedPage(PageNumber page_number, Lsn lsn) {
  // Loaded before the entry, which is then at least as new.
  const Lsn visible_lsn = visible_lsn_;
  CacheValue cached = cache_->FindEntry(MakePageKey(page_number));
  return cached.lsn <= lsn && lsn <= visible_lsn ? TakeImage(cached) : nullptr;
}

PageRef PageHistory::TakeMaterializedPage(PageNumber page_number) {
  CacheValue cached = cache_->EraseEntry(MakePageKey(page_number));
  return TakeImage(cached);
}

std::shared_ptr<Generation> PageHistory::SelectGeneration(
    const std::shared_ptr<Generation>& original, Lsn lsn) {
  const std::lock_guard lock(mutex_);
  return lsn >= generation_->GetBaseLsn() ? generation_ : original;
}

PageReconstruction PageHistory::PlanReconstruction(Generation& generation, PageNumber page_number,
                                                   Lsn lsn) {
  const std::lock_guard lock(mutex_);
  CacheValue cached = cache_->PeekEntry(MakePageKey(page_number));
  if (cached.data && cached.lsn <= lsn) {
    return PlanRedo(page_number, TakeImage(cached),
                    generation.GetChanges(page_number, cached.lsn, lsn));
  }
  const std::span<PageChange> earlier_changes = generation.GetChanges(page_number, 0, lsn);
  const std::span<PageChange> later_changes = generation.GetChanges(page_number, lsn, cached.lsn);
  const bool can_undo = cached.data && cached.lsn <= generation.GetHeadLsn() &&
                        std::ranges::none_of(later_changes, [](const PageChange& change) {
                          return change.delta.encoding != PageEncoding::kXor;
                        });
  if (!can_undo) return PlanRedo(page_number, nullptr, earlier_changes);

  PageReconstruction plan{.page_number = page_number, .start_image = TakeImage(cached)};
  for (const PageChange& change : later_changes) plan.deltas.push_back(change.delta);
  if (!earlier_changes.empty()) plan.checksum = earlier_changes.back().delta.checksum;
  return plan;
}

Result<PageRef> PageHistory::ReconstructPage(const PageReconstruction& plan) const {
  if (plan.deltas.empty()) return plan.start_image;
  std::shared_ptr<char[]> buffer = CopyPage({plan.start_image.get(), page_size_});
  const bool is_applied =
      std::all_of(plan.deltas.rbegin(), plan.deltas.rend(), [&](const PageDelta& delta) {
        return ApplyPageDelta(delta, {buffer.get(), page_size_}).has_value();
      });
  PageRef image = std::move(buffer);
  if (!is_applied || (plan.checksum &&
                      *plan.checksum != ComputePageChecksum(plan.page_number, image, page_size_))) {
    return MakeError(ErrorCode::kCorrupt,
                     "checksum mismatch in page {} of database {} after applying {} log records",
                     plan.page_number, database_id_.ToString(), plan.deltas.size());
  }
  return image;
}

PageRef PageHistory::RedoUpToBase(PageNumber page_number, Lsn lsn, PageRef image) {
  for (const auto& [weak_generation, end_lsn] : retired_generations_) {
    if (end_lsn <= lsn) continue;
    const std::shared_ptr<Generation> generation = weak_generation.lock();
    if (!image || !generation || generation->GetBaseLsn() > lsn) return nullptr;
    const auto changes = generation->GetChanges(page_number, lsn, end_lsn);
    image = ReconstructPage(PlanRedo(page_number, std::move(image), changes)).value_or(nullptr);
    lsn = end_lsn;
  }
  return lsn == generation_->GetBaseLsn() ? image : nullptr;
}

void PageHistory::MaterializePage(PageNumber page_number, Lsn lsn, PageRef image,
                                  CacheRetention retention) {
  const CacheKey key = MakePageKey(page_number);
  if (cache_->PeekEntry(key).data) return;
  const std::lock_guard lock(mutex_);
  const bool precedes_base = lsn < generation_->GetBaseLsn();
  if (precedes_base) {
    image = RedoUpToBase(page_number, lsn, std::move(image));
    if (!image) return;
    lsn = generation_->GetBaseLsn();
  }
  const auto earlier_changes = generation_->GetChanges(page_number, 0, lsn);
  const auto later_changes = generation_->GetChanges(page_number, lsn, visible_lsn_);
  const Lsn image_lsn =
      earlier_changes.empty() ? generation_->GetBaseLsn() : earlier_changes.back().lsn;
  if (image_lsn > visible_lsn_) return;
  // The next reader can start from the cached block, unless a newer layer has replaced it.
  if (!precedes_base && later_changes.size() > kMaxCatchUpChanges) return;
  if (later_changes.empty()) {
    cache_->InsertEntry(key, {std::move(image), image_lsn}, page_size_, retention);
  } else {
    CacheChangedPage(std::move(image), later_changes);
  }
}

}  // namespace wakedb
