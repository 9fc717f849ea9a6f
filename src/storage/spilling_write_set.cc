#include "storage/spilling_write_set.h"

#include <algorithm>

#include "base/prefetch.h"
#include "runtime/time_slicer.h"
#include "storage/free_list.h"

namespace wakedb {
namespace {

constexpr size_t kMinLargeCommitImageBytes = 16 * kKiB;
// Encoding is this many times faster than the compression that RunCpuTask() assumes.
constexpr size_t kEncodingSpeedFactor = 8;
constexpr size_t kReservationStepBytes = 1 * kMiB;
constexpr uint32_t kFreePagePrefetchMissCount = 3;
// A commit that overwrites fewer pages does not examine the free list.
constexpr size_t kMinPageCountForFreeList = 8;

}  // namespace

SpillingWriteSet::SpillingWriteSet(HistorySnapshotRef base, const StorageOptions& options)
    : base_(std::move(base)),
      page_size_(base_->GetPageSize()),
      max_record_pages_(options.max_write_set_memory_bytes / page_size_),
      max_resident_bytes_(options.max_resident_write_set_bytes),
      page_count_(base_->GetCommit().page_count),
      retained_page_count_(page_count_) {}

bool SpillingWriteSet::IsSpilled(PageNumber page_number) const {
  return spill_file_ && spill_file_->GetPages().contains(page_number) &&
         !memory_pages_.contains(page_number);
}

bool SpillingWriteSet::ContainsPage(PageNumber page_number) const {
  return page_number > retained_page_count_ || memory_pages_.contains(page_number) ||
         IsSpilled(page_number);
}

Result<PageRef> SpillingWriteSet::ReadPage(PageNumber page_number, ReadContext& context) {
  if (!ContainsPage(page_number)) return base_->ReadPage(page_number, context);
  ASSIGN_OR_RETURN(std::vector<PageRef> images, ReadChangedPages({&page_number, 1}));
  return std::move(images.front());
}

Status SpillingWriteSet::WritePage(PageNumber page_number, std::string_view image) {
  if (page_number == 0 || image.size() != page_size_) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "cannot write {} bytes as page {} of a database with page size {}",
                     image.size(), page_number, page_size_);
  }
  if (memory_pages_.insert_or_assign(page_number, CopyPage(image)).second)
    memory_page_numbers_.add(page_number);
  page_count_ = std::max(page_count_, page_number);
  return memory_pages_.size() <= max_record_pages_ || ReserveMemory() ? Status() : SpillPages();
}

bool SpillingWriteSet::ReserveMemory() {
  const size_t size_bytes = memory_pages_.size() * page_size_;
  if (size_bytes > max_resident_bytes_) return false;
  reservation_.MarkResident(size_bytes);
  return reservation_.CoversSize(size_bytes) ||
         (!GetRuntime().GetMemoryBudget().IsAbove(MemoryBudget::kReclaim) &&
          reservation_.GrowTo(size_bytes + kReservationStepBytes));
}

Status SpillingWriteSet::SpillPages() {
  if (!spill_file_) {
    ASSIGN_OR_RETURN(auto file, GetRuntime().GetDisk().CreateChargedFile());
    spill_file_.emplace(std::move(file), page_size_);
  }
  PageBatch batch;
  for (const PageNumber page_number : memory_page_numbers_) {
    batch.page_numbers.push_back(page_number);
    batch.images.push_back(memory_pages_.at(page_number));
  }
  RETURN_IF_ERROR(spill_file_->WritePages(batch));
  memory_pages_.clear();
  memory_page_numbers_ = {};
  reservation_.ReleaseAll();
  return {};
}

void SpillingWriteSet::TruncatePages(PageNumber page_count) {
  page_count_ = page_count;
  retained_page_count_ = std::min(retained_page_count_, page_count);
  absl::erase_if(memory_pages_, [&](const auto& entry) { return entry.first > page_count; });
  memory_page_numbers_ &= MakePageRange(1, page_count);
  if (spill_file_) spill_file_->TruncatePages(page_count);
}

bool SpillingWriteSet::IsBulk() const {
  if (spill_file_ || memory_pages_.size() > max_record_pages_) return true;
  const size_t overwritten_count = memory_page_numbers_.rank(retained_page_count_);
  return overwritten_count + (page_count_ - retained_page_count_) > max_record_pages_;
}

PageSet SpillingWriteSet::ListChangedPages() const {
  PageSet pages = MakePageRange(uint64_t{retained_page_count_} + 1, page_count_);
  pages |= memory_page_numbers_;
  if (spill_file_) pages |= spill_file_->GetPages();
  return pages;
}

Result<std::vector<PageRef>> SpillingWriteSet::ReadChangedPages(
    std::span<const PageNumber> page_numbers) {
  std::vector<PageRef> spilled_images;
  if (spill_file_) {
    std::vector<PageNumber> spilled_pages;
    std::ranges::copy_if(page_numbers, std::back_inserter(spilled_pages),
                         [&](PageNumber page_number) { return IsSpilled(page_number); });
    ASSIGN_OR_RETURN(spilled_images, spill_file_->ReadPages(spilled_pages));
  }
  auto spilled_image = spilled_images.begin();
  std::vector<PageRef> images;
  images.reserve(page_numbers.size());
  for (const PageNumber page_number : page_numbers) {
    if (const auto entry = memory_pages_.find(page_number); entry != memory_pages_.end()) {
      images.push_back(entry->second);
    } else {
      images.push_back(IsSpilled(page_number) ? std::move(*spilled_image++) : GetZeroPage());
    }
  }
  return images;
}

Result<uint64_t> SpillingWriteSet::ComputeUnchangedChecksum(ReadContext& context) const {
  const CommitInfo& base_commit = base_->GetCommit();
  const PageSet unchanged_pages = MakePageRange(1, retained_page_count_) - ListChangedPages();
  const PageSet replaced_pages = MakePageRange(1, base_commit.page_count) - unchanged_pages;
  const bool is_incremental = replaced_pages.cardinality() < unchanged_pages.cardinality();
  uint64_t checksum = is_incremental ? base_commit.database_checksum : 0;
  RETURN_IF_ERROR(StreamPages(
      {is_incremental ? &replaced_pages : &unchanged_pages, 1}, page_size_,
      [&](auto page_numbers) {
        return GetBaseSnapshot().ReadPages(page_numbers, CachePolicy::kBypass, context);
      },
      [&](const PageBatch& batch) {
        checksum ^= CombinePageChecksums(batch.page_numbers, batch.images, page_size_);
        return Status();
      }));
  return checksum;
}

CommitInfo SpillingWriteSet::MakeCommitInfo(uint64_t database_checksum) const {
  const CommitInfo& previous = base_->GetCommit();
  // The primary raises the time when it appends the commit.
  return {previous.lsn + 1, page_count_, database_checksum, previous.commit_time};
}

void SpillingWriteSet::TransferPages(PageHistory& history) const {
  PageHistory& previous_history = *GetBaseSnapshot().GetHistory();
  const Lsn lsn = base_->GetCommit().lsn + 1;
  TimeSlicer slicer;
  for (const PageNumber page_number : memory_page_numbers_) {
    history.MaterializePage(page_number, lsn, memory_pages_.at(page_number));
    slicer.YieldIfDue();
  }
  // Last, so that a full cache evicts them last.
  for (const PageNumber page_number : previous_history.ListWorkingSet()) {
    PageRef image = previous_history.TakeMaterializedPage(page_number);
    if (image && !ContainsPage(page_number))
      history.MaterializePage(page_number, lsn, std::move(image));
    slicer.YieldIfDue();
  }
}

Result<std::vector<PageChange>> SpillingWriteSet::ReadPreviousPages(
    std::span<const PageNumber> page_numbers, ReadContext& context) const {
  PageHistory& history = *GetBaseSnapshot().GetHistory();
  const Lsn lsn = base_->GetCommit().lsn;
  std::vector<PageChange> pages = history.FindNewestChanges(page_numbers, lsn);
  std::vector<PageNumber> missing_pages;
  for (size_t i = 0; i < pages.size(); ++i) {
    if (!pages[i].image) pages[i].image = history.FindMaterializedPage(page_numbers[i], lsn);
    if (!pages[i].image) missing_pages.push_back(page_numbers[i]);
  }
  if (missing_pages.empty()) return pages;
  const uint32_t round_count = context.round_count;
  ASSIGN_OR_RETURN(std::vector<PageRef> images,
                   GetBaseSnapshot().ReadPages(missing_pages, CachePolicy::kFill, context));
  // SQLite has read every page that it changed, except those that were free.
  if (context.round_count > round_count &&
      context.blocking_miss_count >= kFreePagePrefetchMissCount)
    base_->PrefetchPages(ListNextFreePages(*base_), context);
  for (auto image = images.begin(); PageChange & page : pages) {
    if (!page.image) page.image = std::move(*image++);
  }
  return pages;
}

Result<PageCommit> SpillingWriteSet::EncodeCommit(DatabaseId database_id, Epoch epoch,
                                                  PageEncoding encoding, ReadContext& context) {
  WAKEDB_CHECK(!IsBulk());
  const CommitInfo& base_commit = base_->GetCommit();
  const PageSet changed_pages = ListChangedPages();
  std::vector<PageNumber> page_numbers(changed_pages.cardinality());
  changed_pages.toUint32Array(page_numbers.data());
  const std::span overwritten_pages(page_numbers.begin(),
                                    std::ranges::upper_bound(page_numbers, base_commit.page_count));
  ASSIGN_OR_RETURN(const std::vector<PageChange> previous_pages,
                   ReadPreviousPages(overwritten_pages, context));
  ASSIGN_OR_RETURN(std::vector<PageRef> images, ReadChangedPages(page_numbers));

  // No reader needs the previous image of a free page, and the XOR with it would not compress.
  std::vector<PageNumber> free_pages;
  if (overwritten_pages.size() >= kMinPageCountForFreeList) free_pages = ListNextFreePages(*base_);
  std::erase_if(free_pages, [&](PageNumber number) { return !changed_pages.contains(number); });
  std::ranges::sort(free_pages);

  PageCommit commit;
  commit.images.reserve(images.size());
  PageDeltaEncoder encoder(encoding);
  uint64_t unchanged_checksum = base_commit.database_checksum;
  uint64_t changed_checksum = 0;
  RunCpuTask(images.size() * page_size_ / kEncodingSpeedFactor, [&] {
    for (size_t i = 0; i < images.size(); ++i) {
      // The new image is in the CPU's caches, and the previous one loads during its checksum.
      if (i < previous_pages.size()) PrefetchMemory(previous_pages[i].image.get(), page_size_);
      const uint64_t checksum = ComputePageChecksum(page_numbers[i], images[i], page_size_);
      changed_checksum ^= checksum;
      const std::string_view image(images[i].get(), page_size_);
      std::string_view previous_image;
      if (i < previous_pages.size()) {
        const PageChange& previous = previous_pages[i];
        previous_image = {previous.image.get(), page_size_};
        const uint64_t previous_checksum =
            previous.lsn != 0 ? previous.delta.checksum
                              : ComputePageChecksum(page_numbers[i], previous.image, page_size_);
        unchanged_checksum ^= previous_checksum;
        if (checksum == previous_checksum && image == previous_image) continue;
        if (std::ranges::binary_search(free_pages, page_numbers[i])) previous_image = {};
      }
      encoder.AddPage(page_numbers[i], previous_image, image, checksum);
      commit.images.push_back(std::move(images[i]));
    }
  });
  if (page_count_ < base_commit.page_count) {
    ASSIGN_OR_RETURN(unchanged_checksum, ComputeUnchangedChecksum(context));
  }
  if (encoder.GetImageBytes() >= kMinLargeCommitImageBytes)
    commit.image_bytes = encoder.GetImageBytes();
  auto record = std::make_shared<LogRecord>(
      LogRecord{database_id, epoch, MakeCommitInfo(unchanged_checksum ^ changed_checksum),
                RecordKind::kPageChanges, encoder.TakePayload()});
  commit.payload = &record->payload;
  commit.commit_time = &record->commit.commit_time;
  commit.record = std::move(record);
  return commit;
}

}  // namespace wakedb
