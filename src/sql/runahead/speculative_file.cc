#include "sql/runahead/speculative_file.h"

#include <algorithm>

#include "sql/snapshot_file.h"
#include "storage/database_header.h"

namespace wakedb {
namespace {

constexpr size_t kMaxRetainedBytes = 8 * kMiB;
constexpr size_t kPageBytesPerCostUnit = 64;
constexpr size_t kSearchedCellsPerCostUnit = 16;

// Synthetic rows fail most filters and joins, so they do not count towards a LIMIT. These bound
// the misses of such a statement instead, with windows that grow as it proves to need more pages.
constexpr size_t kMinScanWindow = 4;
constexpr size_t kWindowGrowthFactor = 2;
// Pages that a statement reads in its first descents, which are no evidence of a long scan.
constexpr size_t kDescentPageCount = 8;

}  // namespace

void SpeculativeFile::StartPass(size_t usable_size, const RootPages& root_pages) {
  lsn_ = snapshot_->GetCommit().lsn;
  page_size_ = snapshot_->GetPageSize();
  page_count_ = snapshot_->GetCommit().page_count;
  synthesizer_.emplace(usable_size, page_count_, root_pages);
  statement_ = {};
}

void SpeculativeFile::StartStatement(std::optional<uint64_t> row_limit) {
  statement_ = {row_limit};
}

PassResult SpeculativeFile::FinishPass() {
  CancelPass();
  synthesizer_.reset();
  missing_pages_ = {};
  return std::exchange(result_, {});
}

bool SpeculativeFile::CanContinuePass() const {
  return snapshot_ && snapshot_->GetCommit().lsn == lsn_ && result_.cost < kMaxCostPerPass &&
         missing_pages_.size() < kMaxMissesPerPass &&
         synthesizer_->GetRetainedBytes() < kMaxRetainedBytes;
}

uint64_t SpeculativeFile::GetSizeBytes() const {
  return (uint64_t{page_count_} + PageSynthesizer::kMaxVirtualPageCount) * page_size_;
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
  if (PageRef image = is_virtual ? nullptr : snapshot_->FindCachedPage(page_number)) {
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
  const PageSynthesizer::PageRole role = synthesizer_->SynthesizePage(page_number, buffer);
  AddCost(synthesizer_->TakeSearchedCellCount() / kSearchedCellsPerCostUnit);
  return is_virtual || AdmitMiss(page_number, role) ? SQLITE_OK : SQLITE_IOERR_READ;
}

// SQLite overwrites a free page without reading it, but the commit's encoding needs its old image.
int SpeculativeFile::WriteAt(uint64_t offset, std::string_view /*bytes*/) {
  const PageNumber page_number = offset / page_size_ + 1;
  if (CanContinuePass() && page_number <= page_count_ && !snapshot_->FindCachedPage(page_number)) {
    RecordMiss(page_number, /*is_guess=*/false);
  }
  return SQLITE_OK;
}

bool SpeculativeFile::AdmitMiss(PageNumber page_number, const PageSynthesizer::PageRole& role) {
  bool is_guess = role.is_guess;
  if (!is_guess) ++statement_.miss_count;
  if (statement_.row_limit) {
    const size_t growth =
        kWindowGrowthFactor *
        (std::max(statement_.exact_page_count, kDescentPageCount) - kDescentPageCount);
    // One page for each row, and two index leaves.
    const size_t required_count = std::min(*statement_.row_limit, kMaxMissesPerPass) + 2;
    if (statement_.miss_count > std::max(2 * required_count, growth) ||
        role.scan_length > std::max({kMinScanWindow, required_count / 8, growth})) {
      return false;
    }
    is_guess = is_guess || statement_.miss_count > std::max(required_count, growth / 2);
  }
  RecordMiss(page_number, is_guess);
  return true;
}

void SpeculativeFile::RecordMiss(PageNumber page_number, bool is_guess) {
  if (!missing_pages_.insert(page_number).second) return;
  (is_guess ? result_.guessed_pages : result_.required_pages).push_back(page_number);
}

}  // namespace wakedb
