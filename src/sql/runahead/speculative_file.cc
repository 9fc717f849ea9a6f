#include "sql/runahead/speculative_file.h"

#include <algorithm>

#include "sql/snapshot_file.h"
#include "storage/database_header.h"

namespace wakedb {
namespace {

constexpr size_t kMaxSharedImageBytes = 1 * kMiB;
constexpr int64_t kCostPerOutline = 1000;
constexpr size_t kPageBytesPerCostUnit = 64;
constexpr size_t kSearchedCellsPerCostUnit = 16;

}  // namespace

void SpeculativeFile::StartPass(size_t usable_size, const RootPages& root_pages,
                                int64_t cost_limit) {
  lsn_ = snapshot_->GetCommit().lsn;
  page_size_ = snapshot_->GetPageSize();
  usable_size_ = usable_size;
  cost_limit_ = cost_limit;
  page_count_ = snapshot_->GetCommit().page_count;
  if (std::exchange(images_lsn_, *lsn_) != *lsn_) ReleaseImages();
  synthesizer_.emplace(usable_size, page_count_, root_pages, parent_hints_);
}

PassResult SpeculativeFile::FinishPass() {
  CancelPass();
  synthesizer_.reset();
  const auto exceeds_limit = [&] { return outlines_.size() * page_size_ > kMaxSharedImageBytes; };
  if (exceeds_limit())
    absl::erase_if(outlines_, [](const auto& entry) { return !entry.second.image; });
  if (exceeds_limit()) outlines_ = {};
  PassResult result = std::exchange(misses_, {}).BuildResult();
  result.cost = std::exchange(cost_, 0);
  return result;
}

void SpeculativeFile::ReleaseImages() {
  images_ = {};
  parent_hints_ = {};
  outlines_ = {};
}

bool SpeculativeFile::CanContinuePass() const {
  return snapshot_ && snapshot_->GetCommit().lsn == lsn_ && cost_ < cost_limit_ &&
         misses_.GetPageCount() < kMaxMissesPerPass;
}

uint64_t SpeculativeFile::GetSizeBytes() const {
  return (uint64_t{page_count_} + PageSynthesizer::GetEstimateOffset(page_count_)) * page_size_;
}

PageRef SpeculativeFile::FindImage(PageNumber page_number) {
  if (const auto entry = images_.find(page_number); entry != images_.end()) return entry->second;
  PageRef image = snapshot_->FindCachedPage(page_number);
  if (!image) return nullptr;
  outlines_.erase(page_number);
  if (images_.size() * page_size_ < kMaxSharedImageBytes) images_[page_number] = image;
  return image;
}

PageRef SpeculativeFile::FindOutlineImage(PageNumber page_number) {
  const auto [entry, is_new] = outlines_.try_emplace(page_number);
  if (!is_new || page_number == 1) return entry->second.image;
  if (const std::optional<PageOutline> outline = snapshot_->FindPageOutline(page_number)) {
    AddCost(kCostPerOutline);
    const auto image = std::make_shared<char[]>(page_size_);
    RenderPageOutline(*outline, PageSynthesizer::GetEstimateOffset(page_count_),
                      {image.get(), usable_size_});
    entry->second = {image, outline->kind, outline->tolerance};
  }
  return entry->second.image;
}

int SpeculativeFile::ReadAt(uint64_t offset, std::span<char> buffer) {
  if (!CanContinuePass()) return SQLITE_IOERR_READ;
  const PageNumber page_number = offset / page_size_ + 1;
  if (buffer.size() == page_size_) return ReadPage(page_number, buffer);
  if (page_number == 1) {
    // The file version. It never matches page 1, so each transaction drops SQLite's page cache.
    std::ranges::fill(buffer, '\xff');
    return SQLITE_OK;
  }
  // SQLite 3.45 and 3.46 read only the used part of the last page of an overflow chain.
  std::string image(page_size_, '\0');
  const int code = ReadPage(page_number, image);
  image.copy(buffer.data(), buffer.size(), offset % page_size_);
  return code;
}

int SpeculativeFile::ReadPage(PageNumber page_number, std::span<char> buffer) {
  AddCost(page_size_ / kPageBytesPerCostUnit);
  const bool is_virtual = page_number > page_count_;
  if (PageRef image = is_virtual ? nullptr : FindImage(page_number)) {
    std::copy_n(image.get(), page_size_, buffer.data());
    if (page_number == 1) {
      ClearWalFormat(buffer);
      // SQLite then uses the file size, which includes the virtual pages.
      StorePageNumber(&buffer[kPageCountOffset], 0);
    }
    schema_filter_.FilterPage(page_number, buffer.first(usable_size_));
    const bool is_leaf = synthesizer_->ObservePage(page_number, std::move(image));
    if (is_leaf && misses_.IsExact()) {
      misses_.RecordExactLeaf(synthesizer_->FindRoot(page_number));
    } else if (is_leaf) {
      misses_.RecordLaterLeaf(page_number);
    }
    return SQLITE_OK;
  }
  ++synthetic_read_count_;
  if (PageRef image = is_virtual ? nullptr : FindOutlineImage(page_number)) {
    std::copy_n(image.get(), page_size_, buffer.data());
    synthesizer_->ObservePage(page_number, std::move(image));
    // The window of a LIMIT counts the leaf below it.
    misses_.AddPage(page_number);
    return SQLITE_OK;
  }
  const PageSynthesizer::PageRole role = synthesizer_->SynthesizePage(page_number, buffer);
  AddCost(synthesizer_->TakeSearchedCellCount() / kSearchedCellsPerCostUnit);
  const PageNumber estimate_offset = PageSynthesizer::GetEstimateOffset(page_count_);
  if (is_virtual && page_number <= estimate_offset) return SQLITE_OK;
  // SQLite passes the code of a failed read up unchanged. A step to the next leaf takes this one
  // for the end of the tree, so the statement continues after the loop. A seek fails.
  if (!misses_.AdmitMiss(page_number, role)) return SQLITE_DONE;
  if (is_virtual) {
    RecordEstimate(std::min(page_number - estimate_offset, page_count_), role.parent);
  } else {
    misses_.AddPage(page_number, role.is_guess);
  }
  return SQLITE_OK;
}

void SpeculativeFile::RecordEstimate(PageNumber estimate, PageNumber parent) {
  const auto outline = outlines_.find(parent);
  if (outline == outlines_.end()) return;
  if (!snapshot_->FindCachedPage(estimate)) misses_.AddPage(estimate);
  const auto& [image, kind, tolerance] = outline->second;
  for (const PageNumber page :
       ListEstimatedPages(kind, tolerance, {image.get(), usable_size_}, estimate,
                          PageSynthesizer::GetEstimateOffset(page_count_))) {
    if (page >= 1 && page <= page_count_) misses_.AddAlternative(page);
  }
}

// SQLite overwrites a free page without reading it, but the commit's encoding needs its old image.
int SpeculativeFile::WriteAt(uint64_t offset, std::string_view /*bytes*/) {
  const PageNumber page_number = offset / page_size_ + 1;
  if (CanContinuePass() && page_number <= page_count_ && !FindImage(page_number))
    misses_.AddPage(page_number);
  return SQLITE_OK;
}

}  // namespace wakedb
