#pragma once

#include <array>

#include "sql/resource_governor.h"
#include "sql/vfs_file.h"

namespace wakedb {

class Runahead;
struct LookupProfile;

// An imported file can be marked as WAL, which this VFS does not have.
void ClearWalFormat(std::span<char> first_page);

// The main database file: a pinned snapshot, and in a write transaction the write set over it.
// The connection pins and releases them around SQLite's own locking, so that checking the schema,
// preparing and running a statement see one snapshot. Until the first pin the file is empty.
class SnapshotFile final : public VfsFile {
 public:
  SnapshotFile(ResourceGovernor& governor, uint64_t max_size_bytes)
      : governor_(governor), max_size_bytes_(max_size_bytes) {}

  // Call it once, before any other function.
  void AttachGuest(SharedState& guest) { guest_ = &guest; }
  // `context` must stay valid while the program runs.
  void SetContext(ExecutionContext& context) { context_ = &context; }
  // Reads pages through `runahead`.
  void EnableRunahead(Runahead& runahead) { runahead_ = &runahead; }
  // Whether the running statement may write.
  void SetWritable(bool is_writable) { is_writable_ = is_writable; }
  // Not null while a statement runs to which ExecutionContext::may_stop_at_miss applies.
  void SetStoppableStatement(LookupProfile* profile) { stoppable_statement_ = profile; }

  bool IsPinned() const { return snapshot_ != nullptr; }
  Lsn GetLsn() const { return snapshot_->GetCommit().lsn; }
  void PinForRead(bool may_write);
  Status PinForWrite();
  // Hands the write set to the host if SQLite committed changes, and drops the pins.
  Status FinishTransaction();
  // Makes FinishTransaction() drop the changes that SQLite has committed.
  void DiscardCommit();

  bool HasChanges() const { return write_state_ != WriteState::kUnchanged; }
  bool IsPinnedForRead() const { return IsPinned() && !write_set_; }

  // After a statement has failed to upgrade an outdated snapshot, returns the write set that still
  // holds the write lock. Call it after every statement.
  std::shared_ptr<WriteSet> TakeHeadWriteSet() { return std::move(head_write_set_); }
  // Replaces the pinned snapshot by the base of `write_set`, and reverts that unless `verify`
  // returns true. SQLite must hold no lock before and after `verify`.
  bool TryMoveToHead(std::shared_ptr<WriteSet> write_set, absl::FunctionRef<bool()> verify);

  // Whether SQLite may hold the schema or virtual tables of another state than the pinned one.
  bool NeedsSchemaCheck() const { return schema_lsn_ != GetLsn() || guest_->is_schema_loaded == 0; }
  void MarkSchemaChecked() { schema_lsn_ = GetLsn(); }
  void RequireSchemaCheck() { schema_lsn_ = std::nullopt; }

  int ReadAt(uint64_t offset, std::span<char> buffer) override;
  int WriteAt(uint64_t offset, std::string_view bytes) override;
  int TruncateTo(uint64_t size_bytes) override;
  uint64_t GetSizeBytes() const override;
  int AcquireLock(int level) override;
  void MarkCommitted() override;

 private:
  enum class WriteState : uint8_t { kUnchanged, kUncommitted, kCommitted };

  Status AcquireWriteSet();
  void AttachWriteSet(std::shared_ptr<WriteSet> write_set);
  void ReleaseWriteSet();
  // Returns nothing if SQLite must drop all its cached pages.
  std::optional<SnapshotDifference> FindStalePages(std::optional<Lsn> cached_lsn);
  // Records a fatal error unless SQLite's cached pages belong to the pinned snapshot, and that is
  // the base of the write set.
  bool CheckPageCache();
  void ReadFileVersion(std::span<char> buffer);
  // Every page that SQLite reads comes through here: the only call that waits for the store.
  Result<PageRef> LoadPage(PageNumber page_number);
  Result<PageRef> LoadPageOrStop(PageNumber page_number);

  ResourceGovernor& governor_;
  const uint64_t max_size_bytes_;
  SharedState* guest_ = nullptr;
  ExecutionContext* context_ = nullptr;
  Runahead* runahead_ = nullptr;
  bool is_writable_ = false;
  LookupProfile* stoppable_statement_ = nullptr;
  SnapshotRef snapshot_;
  std::shared_ptr<WriteSet> write_set_;
  std::shared_ptr<WriteSet> head_write_set_;
  WriteState write_state_ = WriteState::kUnchanged;

  // The states that SQLite's page cache and parsed schema belong to.
  std::optional<Lsn> page_cache_lsn_;
  std::optional<Lsn> schema_lsn_;
  TimePoint page_cache_expiry_time_;
  // Page reads that must not wait for the store before SQLite's page cache may grow again.
  uint64_t hit_count_until_growth_ = 0;
  // The file version in the image of page 1 that SQLite last read or wrote.
  std::array<char, 16> file_version_{};
};

}  // namespace wakedb
