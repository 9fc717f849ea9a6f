#include "sql/runahead/speculative_file.h"

#include <algorithm>

#include "sql/snapshot_file.h"
#include "storage/database_header.h"

namespace wakedb {
namespace {

constexpr size_t kMaxRetainedBytes = 8 * kMiB;
constexpr size_t kMaxSharedImageBytes = 1 * kMiB;
constexpr int64_t kCostPerOutline = 1000;
constexpr size_t kPageBytesPerCostUnit = 64;
constexpr size_t kSearchedCellsPerCostUnit = 16;

// Synthetic rows fail most filters and joins, so they do not count towards a LIMIT. These bound
// the misses of such a statement instead, with windows that grow as it proves to need more pages.
constexpr size_t kMinScanWindow = 4;
constexpr size_t kWindowGrowthFactor = 2;
// Pages that a statement reads in its first descents, which are no evidence of a long scan.
constexpr size_t kDescentPageCount = 8;
// The longest scan that may follow synthetic data. An insert has few real scans, and one false scan
// of each unindexed child table: SQLite starts those once a parent key seems to be missing.
constexpr size_t kMaxUnconfirmedScanLength = 16;
constexpr size_t kMaxUnconfirmedInsertScanLength = 3;

}  // namespace

void SpeculativeFile::StartPass(size_t usable_size, const RootPages& root_pages) {
  lsn_ = snapshot_->GetCommit().lsn;
  page_size_ = snapshot_->GetPageSize();
  usable_size_ = usable_size;
  page_count_ = snapshot_->GetCommit().page_count;
  if (std::exchange(images_lsn_, *lsn_) != *lsn_) ReleaseImages();
  synthesizer_.emplace(usable_size, page_count_, root_pages);
  root_pages_ = &root_pages;
  has_synthetic_changes_ = false;
  statement_ = {};
}

void SpeculativeFile::StartStatement(std::optional<uint64_t> row_limit, bool is_insert) {
  statement_ = {row_limit, is_insert};
}

PassResult SpeculativeFile::FinishPass() {
  CancelPass();
  synthesizer_.reset();
  missing_pages_ = {};
  if (outlines_.size() * page_size_ > kMaxSharedImageBytes) outlines_ = {};
  return std::exchange(result_, {});
}

void SpeculativeFile::ReleaseImages() {
  images_ = {};
  outlines_ = {};
}

bool SpeculativeFile::CanContinuePass() const {
  return snapshot_ && snapshot_->GetCommit().lsn == lsn_ && result_.cost < kMaxCostPerPass &&
         missing_pages_.size() < kMaxMissesPerPass &&
         synthesizer_->GetRetainedBytes() < kMaxRetainedBytes;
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
  if (buffer.size() != page_size_) {
    // The file version. It never matches page 1, so each transaction drops SQLite's page cache.
    std::ranges::fill(buffer, '\xff');
    return SQLITE_OK;
  }
  AddCost(page_size_ / kPageBytesPerCostUnit);
  const PageNumber page_number = offset / page_size_ + 1;
  const bool is_virtual = page_number > page_count_;
  if (hidden_roots_.contains(page_number)) {
    ++synthetic_read_count_;
    std::ranges::fill(buffer, '\0');
    const bool is_index = root_pages_->at(page_number) == TreeKind::kIndex;
    BtreePageBuilder(is_index ? BtreePageType::kIndexLeaf : BtreePageType::kTableLeaf,
                     buffer.first(usable_size_))
        .FinishPage();
    return SQLITE_OK;
  }
  if (PageRef image = is_virtual ? nullptr : FindImage(page_number)) {
    std::copy_n(image.get(), page_size_, buffer.data());
    if (page_number == 1) {
      ClearWalFormat(buffer);
      // SQLite then uses the file size, which includes the virtual pages.
      StorePageNumber(&buffer[kPageCountOffset], 0);
    }
    synthesizer_->ObservePage(page_number, std::move(image));
    if (statement_.miss_count == 0) ++statement_.exact_page_count;
    return SQLITE_OK;
  }
  ++synthetic_read_count_;
  if (PageRef image = is_virtual ? nullptr : FindOutlineImage(page_number)) {
    std::copy_n(image.get(), page_size_, buffer.data());
    synthesizer_->ObservePage(page_number, std::move(image));
    // The window of a LIMIT counts the leaf below it.
    RecordMiss(page_number, statement_.is_past_row_limit);
    return SQLITE_OK;
  }
  const PageSynthesizer::PageRole role = synthesizer_->SynthesizePage(page_number, buffer);
  AddCost(synthesizer_->TakeSearchedCellCount() / kSearchedCellsPerCostUnit);
  const PageNumber estimate_offset = PageSynthesizer::GetEstimateOffset(page_count_);
  if (is_virtual && page_number <= estimate_offset) return SQLITE_OK;
  if (!AdmitMiss(role)) return SQLITE_IOERR_READ;
  if (is_virtual) {
    RecordEstimate(std::min(page_number - estimate_offset, page_count_), role.parent);
  } else {
    RecordMiss(page_number, role.is_guess || statement_.is_past_row_limit);
  }
  return SQLITE_OK;
}

void SpeculativeFile::RecordEstimate(PageNumber estimate, PageNumber parent) {
  const auto outline = outlines_.find(parent);
  if (outline == outlines_.end()) return;
  if (!snapshot_->FindCachedPage(estimate)) RecordMiss(estimate, statement_.is_past_row_limit);
  auto& pages = statement_.is_past_row_limit ? result_.guessed_pages : result_.alternative_pages;
  const auto& [image, kind, tolerance] = outline->second;
  for (const PageNumber page :
       ListEstimatedPages(kind, tolerance, {image.get(), usable_size_}, estimate,
                          PageSynthesizer::GetEstimateOffset(page_count_))) {
    if (page >= 1 && page <= page_count_) pages.push_back(page);
  }
}

// SQLite overwrites a free page without reading it, but the commit's encoding needs its old image.
int SpeculativeFile::WriteAt(uint64_t offset, std::string_view /*bytes*/) {
  const PageNumber page_number = offset / page_size_ + 1;
  if (CanContinuePass() && page_number <= page_count_ && !snapshot_->FindCachedPage(page_number)) {
    RecordMiss(page_number, /*is_guess=*/false);
  }
  return SQLITE_OK;
}

size_t SpeculativeFile::GetGrownWindow() const {
  return kWindowGrowthFactor *
         (std::max(statement_.exact_page_count, kDescentPageCount) - kDescentPageCount);
}

bool SpeculativeFile::TrackScan(const PageSynthesizer::PageRole& role) {
  if (role.root == 0) return true;
  const std::array lists = {&result_.required_pages, &result_.guessed_pages,
                            &result_.alternative_pages};
  Scan& scan = statement_.scan;
  if (role.root != scan.root || !role.may_continue_scan) {
    scan = {.root = role.root,
            .is_confirmed =
                statement_.miss_count == 0 && !has_synthetic_changes_ && hidden_roots_.empty()};
    std::ranges::transform(lists, scan.list_sizes.begin(), &std::vector<PageNumber>::size);
  }
  const size_t max_length =
      statement_.is_insert ? kMaxUnconfirmedInsertScanLength : kMaxUnconfirmedScanLength;
  if (scan.is_confirmed ||
      ++scan.miss_count <= std::max(max_length, statement_.is_insert ? 0 : GetGrownWindow()))
    return true;
  for (size_t index = 0; index < lists.size(); ++index) {
    for (auto& pages = *lists[index]; pages.size() > scan.list_sizes[index]; pages.pop_back()) {
      missing_pages_.erase(pages.back());
    }
  }
  statement_.has_abandoned_scan = hidden_roots_.insert(scan.root).second;
  return false;
}

bool SpeculativeFile::AdmitMiss(const PageSynthesizer::PageRole& role) {
  if (!TrackScan(role)) return false;
  if (!role.is_guess) ++statement_.miss_count;
  if (statement_.row_limit) {
    const size_t growth = GetGrownWindow();
    // One page for each row, and two index leaves.
    const size_t required_count = std::min(*statement_.row_limit, kMaxMissesPerPass) + 2;
    if (statement_.miss_count > std::max(2 * required_count, growth) ||
        role.scan_length > std::max({kMinScanWindow, required_count / 8, growth})) {
      return false;
    }
    statement_.is_past_row_limit = statement_.miss_count > std::max(required_count, growth / 2);
  }
  return true;
}

void SpeculativeFile::RecordMiss(PageNumber page_number, bool is_guess) {
  if (!missing_pages_.insert(page_number).second) return;
  (is_guess ? result_.guessed_pages : result_.required_pages).push_back(page_number);
}

}  // namespace wakedb
