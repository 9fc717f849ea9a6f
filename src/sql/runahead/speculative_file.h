#pragma once

#include "sql/runahead/page_synthesizer.h"
#include "sql/vfs_file.h"

namespace wakedb {

// The outcome of one speculative execution of a program's remaining statements.
struct PassResult {
  // Missing pages that the program will almost certainly read, and those that it may read.
  std::vector<PageNumber> required_pages;
  std::vector<PageNumber> guessed_pages;
  // Where a required page is an estimate, the other pages that the real one can be.
  std::vector<PageNumber> alternative_pages;
  // CPU use, in SQLite VM instructions or their equivalent.
  int64_t cost = 0;
};

inline constexpr size_t kMaxMissesPerPass = 256;
inline constexpr int64_t kMaxCostPerPass = 1'000'000;

// The main file of a speculative connection. It serves cached pages, records misses and answers
// them with outlines or synthetic pages, and discards writes. It never suspends or starts a
// request.
class SpeculativeFile final : public VfsFile {
 public:
  // `snapshot` is the real connection's pin, which can change whenever the fiber yields. A copy
  // would extend the pin, which the TransactionHost can observe.
  explicit SpeculativeFile(const SnapshotRef& snapshot) : snapshot_(snapshot) {}

  // The snapshot must be pinned.
  void StartPass(size_t usable_size, const RootPages& root_pages);
  // `row_limit` is set if the statement may stop after that many rows.
  void StartStatement(std::optional<uint64_t> row_limit, bool is_insert = false);
  // Whether the statement failed in a long scan that synthetic data may have caused. The scan's
  // misses are withdrawn, and its tree reads as empty until ShowHiddenTrees(), so that a new
  // transaction can repeat the statement and get past the scan.
  bool HasAbandonedScan() const { return statement_.has_abandoned_scan; }
  // Returns whether there were any.
  bool ShowHiddenTrees() { return !std::exchange(hidden_roots_, {}).empty(); }
  // Call it after a row change, through which synthetic data reaches the later statements.
  void RecordRowChange() { has_synthetic_changes_ |= statement_.miss_count > 0; }
  PassResult FinishPass();
  // Frees the images that the passes of one program share.
  void ReleaseImages();

  void AddCost(int64_t cost) { result_.cost += cost; }
  void CancelPass() { lsn_.reset(); }
  // False once the pass is cancelled, has reached a limit, or has lost its snapshot.
  bool CanContinuePass() const;
  // Counts repeated reads of a page too.
  size_t GetSyntheticReadCount() const { return synthetic_read_count_; }

  int ReadAt(uint64_t offset, std::span<char> buffer) override;
  int WriteAt(uint64_t offset, std::string_view bytes) override;
  int TruncateTo(uint64_t /*size_bytes*/) override { return SQLITE_OK; }
  uint64_t GetSizeBytes() const override;

 private:
  // Consecutive misses in the order of one tree.
  struct Scan {
    PageNumber root = 0;
    size_t miss_count = 0;
    // Whether only real data preceded it.
    bool is_confirmed = false;
    // The sizes of the lists in `result_` before it.
    std::array<size_t, 3> list_sizes{};
  };

  struct StatementProgress {
    std::optional<uint64_t> row_limit;
    bool is_insert = false;
    // Pages read before the first miss, which the real statement reads too.
    size_t exact_page_count = 0;
    size_t miss_count = 0;
    // Whether the misses so far are enough for `row_limit` rows.
    bool is_past_row_limit = false;
    Scan scan;
    bool has_abandoned_scan = false;
  };

  struct RenderedOutline {
    // Null if the page has no outline.
    PageRef image;
    OutlineKind kind = OutlineKind::kTable;
    uint32_t tolerance = 0;
  };

  PageRef FindImage(PageNumber page_number);
  PageRef FindOutlineImage(PageNumber page_number);
  void RecordEstimate(PageNumber estimate, PageNumber parent);
  // Returns false if the statement is too far ahead of the rows that are known to be needed.
  bool AdmitMiss(const PageSynthesizer::PageRole& role);
  // Returns false if it abandons the scan.
  bool TrackScan(const PageSynthesizer::PageRole& role);
  size_t GetGrownWindow() const;
  void RecordMiss(PageNumber page_number, bool is_guess);

  const SnapshotRef& snapshot_;
  std::optional<Lsn> lsn_;
  uint32_t page_size_ = 0;
  size_t usable_size_ = 0;
  PageNumber page_count_ = 0;
  std::optional<PageSynthesizer> synthesizer_;
  // Kept between passes, which would otherwise decode the same packed pages again.
  absl::flat_hash_map<PageNumber, PageRef> images_;
  absl::flat_hash_map<PageNumber, RenderedOutline> outlines_;
  Lsn images_lsn_ = 0;
  absl::flat_hash_set<PageNumber> missing_pages_;
  const RootPages* root_pages_ = nullptr;
  absl::flat_hash_set<PageNumber> hidden_roots_;
  bool has_synthetic_changes_ = false;
  size_t synthetic_read_count_ = 0;
  StatementProgress statement_;
  PassResult result_;
};

}  // namespace wakedb
