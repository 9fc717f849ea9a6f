#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "storage/history_snapshot.h"
#include "storage/spill_file.h"

namespace wakedb {

// Its changed pages are those written, plus every other page that the transaction adds, as zeros.
// So each page of a database is stored explicitly, SQLite's lock-byte page included, and a page
// that was truncated cannot reappear from an older layer.
class SpillingWriteSet final : public WriteSet {
 public:
  SpillingWriteSet(HistorySnapshotRef base, const StorageOptions& options);

  const SnapshotRef& GetBase() const override { return base_; }
  PageNumber GetPageCount() const override { return page_count_; }
  bool ContainsPage(PageNumber page_number) const override;
  Result<PageRef> ReadPage(PageNumber page_number, ReadContext& context) override;
  Status WritePage(PageNumber page_number, std::string_view image) override;
  void TruncatePages(PageNumber page_count) override;
  bool IsBulk() const override;

  const HistorySnapshot& GetBaseSnapshot() const {
    return static_cast<const HistorySnapshot&>(*base_);
  }

  // Requires !IsBulk().
  Result<PageCommit> EncodeCommit(DatabaseId database_id, Epoch epoch, PageEncoding encoding,
                                  ReadContext& context);

  PageSet ListChangedPages() const;
  // `page_numbers` ascend and are all changed.
  Result<std::vector<PageRef>> ReadChangedPages(std::span<const PageNumber> page_numbers);
  // Returns the XOR of the checksums of the unchanged pages. Reads those or the other pages of the
  // base, whichever are fewer: none after a VACUUM.
  Result<uint64_t> ComputeUnchangedChecksum(ReadContext& context) const;
  CommitInfo MakeCommitInfo(uint64_t database_checksum) const;
  // `history` starts with the commit of this write set. Moves the base's cached pages to it, and
  // adds the changed pages that are in memory.
  void TransferPages(PageHistory& history) const;

 private:
  bool IsSpilled(PageNumber page_number) const;
  bool ReserveMemory();
  Status SpillPages();
  // Returns the base's images. Those with an LSN also have their checksum.
  Result<std::vector<PageChange>> ReadPreviousPages(std::span<const PageNumber> page_numbers,
                                                    ReadContext& context) const;

  const SnapshotRef base_;
  const uint32_t page_size_;
  const size_t max_record_pages_;
  const size_t max_resident_bytes_;
  PageNumber page_count_;
  // The lowest page count so far. Pages of the base above it are gone.
  PageNumber retained_page_count_;
  // These are newer than their copies in `spill_file_`.
  absl::flat_hash_map<PageNumber, PageRef> memory_pages_;
  // The keys of `memory_pages_`, in order.
  PageSet memory_page_numbers_;
  MemoryReservation reservation_;
  std::optional<SpillFile> spill_file_;
};

}  // namespace wakedb
