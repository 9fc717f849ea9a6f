#pragma once

#include <memory>
#include <vector>

#include "storage/page_history.h"

namespace wakedb {

// One commit of a PageHistory. The alignment keeps its fields off its reference count's cache line.
class alignas(64) HistorySnapshot final : public Snapshot {
 public:
  // `generation` includes `commit`.
  HistorySnapshot(std::shared_ptr<PageHistory> history, std::shared_ptr<Generation> generation,
                  const CommitInfo& commit)
      : history_(std::move(history)), generation_(std::move(generation)), commit_(commit) {}

  uint32_t GetPageSize() const override { return page_size_; }
  const CommitInfo& GetCommit() const override { return commit_; }
  Result<PageRef> ReadPage(PageNumber page_number, ReadContext& context) const override;
  PageRef FindCachedPage(PageNumber page_number) const override;
  std::optional<PageOutline> FindPageOutline(PageNumber page_number) const override;
  bool MayShareTree(PageNumber first_page, PageNumber second_page) const override {
    return generation_->GetLayers().MayShareTree(first_page, second_page);
  }
  std::vector<PageNumber> SelectReadAheadPages(
      std::span<const PageNumber> page_numbers) const override {
    return generation_->GetLayers().SelectReadAheadPages(page_numbers);
  }
  bool SubscribeToWakePacks(const std::function<void()>& handle_arrival) const override;
  Status FetchPages(std::span<const PageNumber> page_numbers, ReadContext& context) const override;
  void PrefetchPages(std::span<const PageNumber> page_numbers, ReadContext& context) const override;
  FlushedRecords GetFlushedRecords() const override {
    return {generation_->GetBaseLsn(), generation_->GetRetiredBytes()};
  }
  void DropPrefetches() const override { generation_->GetLayers().DropPrefetches(); }
  uint64_t GetPrefetchDropCount() const override {
    return generation_->GetLayers().GetPrefetchDropCount();
  }
  std::optional<SnapshotDifference> FindDifference(Lsn other_lsn,
                                                   size_t max_page_count) const override {
    const auto [older_lsn, newer_lsn] = std::minmax(commit_.lsn, other_lsn);
    return history_->FindDifference(older_lsn, newer_lsn, max_page_count);
  }

  // Reads in parallel, without adding to the working set.
  Result<std::vector<PageRef>> ReadPages(std::span<const PageNumber> page_numbers,
                                         CachePolicy policy, ReadContext& context) const;

  const std::shared_ptr<PageHistory>& GetHistory() const { return history_; }
  // The generation that was current when the snapshot was created.
  const Generation& GetGeneration() const { return *generation_; }
  bool HasPage(PageNumber page_number) const {
    return page_number >= 1 && page_number <= commit_.page_count;
  }

 private:
  Status ValidatePageNumber(PageNumber page_number) const;

  // Kept off the cache line of the reference count, which every transaction writes.
  alignas(64) const std::shared_ptr<PageHistory> history_;
  const std::shared_ptr<Generation> generation_;
  const uint32_t page_size_ = history_->GetPageSize();
  const CommitInfo commit_;
};

using HistorySnapshotRef = std::shared_ptr<const HistorySnapshot>;

}  // namespace wakedb
