#pragma once

#include "sql/runahead/miss_collector.h"
#include "sql/runahead/schema_filter.h"
#include "sql/vfs_file.h"

namespace wakedb {

inline constexpr size_t kMaxMissesPerPass = 1024;

// The main file of a speculative connection. It serves cached pages, records misses and answers
// them with outlines or synthetic pages, and discards writes. It never suspends or starts a
// request.
class SpeculativeFile final : public VfsFile {
 public:
  // `snapshot` is the real connection's pin, which can change whenever the fiber yields. A copy
  // would extend the pin, which the TransactionHost can observe.
  SpeculativeFile(const SnapshotRef& snapshot, const SchemaFilter& schema_filter)
      : snapshot_(snapshot), schema_filter_(schema_filter) {}

  // The snapshot must be pinned.
  void StartPass(size_t usable_size, const RootPages& root_pages, int64_t cost_limit);
  MissCollector& GetMisses() { return misses_; }
  // Pages that SQLite has cached in the current transaction do not change.
  void SetSynthesisOptions(const PageSynthesizer::Options& options) {
    synthesizer_->SetOptions(options);
  }
  PassResult FinishPass();
  // Frees the images that the passes of one program share.
  void ReleaseImages();

  void AddCost(int64_t cost) { cost_ += cost; }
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
  struct RenderedOutline {
    // Null if the page has no outline.
    PageRef image;
    OutlineKind kind = OutlineKind::kTable;
    uint32_t tolerance = 0;
  };

  int ReadPage(PageNumber page_number, std::span<char> buffer);
  PageRef FindImage(PageNumber page_number);
  PageRef FindOutlineImage(PageNumber page_number);
  void RecordEstimate(PageNumber estimate, PageNumber parent);

  const SnapshotRef& snapshot_;
  const SchemaFilter& schema_filter_;
  std::optional<Lsn> lsn_;
  uint32_t page_size_ = 0;
  size_t usable_size_ = 0;
  PageNumber page_count_ = 0;
  std::optional<PageSynthesizer> synthesizer_;
  // Kept between passes, which would otherwise decode the same packed pages again.
  absl::flat_hash_map<PageNumber, PageRef> images_;
  absl::flat_hash_map<PageNumber, RenderedOutline> outlines_;
  PageSynthesizer::ParentHints parent_hints_;
  Lsn images_lsn_ = 0;
  size_t synthetic_read_count_ = 0;
  MissCollector misses_;
  int64_t cost_ = 0;
  int64_t cost_limit_ = 0;
};

}  // namespace wakedb
