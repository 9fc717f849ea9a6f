#include "sql/snapshot_file.h"

#include <algorithm>

#include "runtime/runtime.h"
#include "sql/runahead/runahead.h"
#include "storage/database_header.h"

namespace wakedb {
namespace {

// The storage cache does not see the hits in SQLite's. Filling the latter again keeps hot pages in
// the former, where commits, other connections and the wake pack need them. The first refill is
// early, because it protects the pages that were read only once.
constexpr Duration kInitialPageCacheAge = 5s;
constexpr Duration kMaxPageCacheAge = 60s;
// A connection that often waits for the store keeps a small page cache: its database has several
// such connections, and they read most pages only once (journal/instance-size.md).
constexpr uint64_t kMinHitCountForGrowth = 256;
constexpr uint32_t kMaxEmptyPassCount = 4;

}  // namespace

void ClearWalFormat(std::span<char> first_page) {
  std::ranges::replace(first_page.subspan(kWriteVersionOffset, 2), kWalVersion,
                       kRollbackJournalVersion);
}

void SnapshotFile::PinForRead(bool may_write) {
  snapshot_ = context_->host.BeginRead(may_write);
  guest_->snapshot_bytes = GetSizeBytes();
}

Status SnapshotFile::PinForWrite() {
  RETURN_IF_ERROR(AcquireWriteSet());
  snapshot_ = write_set_->GetBase();
  return {};
}

Status SnapshotFile::AcquireWriteSet() {
  ASSIGN_OR_RETURN(std::shared_ptr<WriteSet> write_set, context_->host.BeginWrite());
  AttachWriteSet(std::move(write_set));
  return {};
}

void SnapshotFile::AttachWriteSet(std::shared_ptr<WriteSet> write_set) {
  write_set_ = std::move(write_set);
  guest_->is_writing = true;
  guest_->snapshot_bytes = 0;
}

bool SnapshotFile::TryMoveToHead(std::shared_ptr<WriteSet> write_set,
                                 absl::FunctionRef<bool()> verify) {
  SnapshotRef previous = std::exchange(snapshot_, write_set->GetBase());
  AttachWriteSet(std::move(write_set));
  if (verify()) {
    // The host's commit token must cover the head from now on.
    context_->host.BeginRead(/*may_write=*/true);
    return true;
  }
  ReleaseWriteSet();
  snapshot_ = std::move(previous);
  return false;
}

void SnapshotFile::ReleaseWriteSet() {
  write_set_ = nullptr;
  guest_->is_writing = false;
}

Status SnapshotFile::FinishTransaction() {
  if (write_state_ == WriteState::kCommitted) CheckPageCache();
  Status status = governor_.GetFatalStatus();
  if (status && write_state_ == WriteState::kCommitted) {
    page_cache_lsn_ = schema_lsn_ = GetLsn() + 1;
    status = context_->host.CommitWrite(*write_set_);
  } else if (write_state_ != WriteState::kUnchanged) {
    page_cache_lsn_ = schema_lsn_ = std::nullopt;
  }
  write_state_ = WriteState::kUnchanged;
  ReleaseWriteSet();
  snapshot_.reset();
  guest_->snapshot_bytes = 0;
  return status;
}

int SnapshotFile::AcquireLock(int level) {
  if (!IsPinned()) return SQLITE_IOERR_RDLOCK;
  if (level == SQLITE_LOCK_SHARED) return SQLITE_OK;
  // SQLite takes RESERVED before EXCLUSIVE, and COMMIT takes only the latter.
  if ((level == SQLITE_LOCK_RESERVED || !write_set_) && !is_writable_) return SQLITE_READONLY;
  if (head_write_set_) return SQLITE_BUSY_SNAPSHOT;
  if (!write_set_) {
    if (const Status status = AcquireWriteSet(); !status) {
      return governor_.RecordFatalError(status.error());
    }
    if (write_set_->GetBase()->GetCommit().lsn != GetLsn()) {
      head_write_set_ = write_set_;
      ReleaseWriteSet();
      return SQLITE_BUSY_SNAPSHOT;
    }
  }
  return level < SQLITE_LOCK_EXCLUSIVE || context_->host.RetainWriteLock() ? SQLITE_OK
                                                                           : SQLITE_BUSY_SNAPSHOT;
}

void SnapshotFile::MarkCommitted() {
  if (write_state_ == WriteState::kUncommitted) write_state_ = WriteState::kCommitted;
}

void SnapshotFile::DiscardCommit() {
  if (write_state_ == WriteState::kCommitted) write_state_ = WriteState::kUncommitted;
}

uint64_t SnapshotFile::GetSizeBytes() const {
  if (!IsPinned()) return 0;
  const uint64_t page_count =
      write_set_ ? write_set_->GetPageCount() : snapshot_->GetCommit().page_count;
  return page_count * snapshot_->GetPageSize();
}

std::optional<SnapshotDifference> SnapshotFile::FindStalePages(std::optional<Lsn> cached_lsn) {
  const TimePoint now = GetTime();
  if (cached_lsn && now < page_cache_expiry_time_) {
    if (auto difference = snapshot_->FindDifference(*cached_lsn, kMaxChangedPageCount))
      return difference;
  }
  page_cache_expiry_time_ =
      now + (page_cache_expiry_time_ == TimePoint() ? kInitialPageCacheAge : kMaxPageCacheAge);
  return std::nullopt;
}

bool SnapshotFile::CheckPageCache() {
  const Lsn base_lsn = write_set_ ? write_set_->GetBase()->GetCommit().lsn : GetLsn();
  if (page_cache_lsn_ == base_lsn && GetLsn() == base_lsn) return true;
  governor_.RecordFatalError(
      {ErrorCode::kInternal,
       fmt::format("SQLite's cached pages do not belong to the snapshot at LSN {}", base_lsn)});
  return false;
}

// SQLite starts each transaction with this read, and clears its page cache if the bytes differ from
// those it last saw in page 1. The LSN decides the answer, so no stored value can keep a stale
// cache. The random bytes are only compared, never stored.
void SnapshotFile::ReadFileVersion(std::span<char> buffer) {
  if (const auto cached_lsn = std::exchange(page_cache_lsn_, GetLsn()); cached_lsn != GetLsn()) {
    file_version_ = std::bit_cast<decltype(file_version_)>(GenerateUniqueId());
    const std::optional<SnapshotDifference> difference = FindStalePages(cached_lsn);
    guest_->has_changed_pages = difference.has_value();
    if (difference) {
      WAKEDB_CHECK(difference->page_numbers.size() <= kMaxChangedPageCount);
      guest_->common_page_count = difference->common_page_count;
      guest_->changed_page_count = difference->page_numbers.size();
      std::ranges::copy(difference->page_numbers, guest_->changed_pages);
    }
  }
  std::ranges::copy(file_version_, buffer.begin());
}

Result<PageRef> SnapshotFile::LoadPage(PageNumber page_number) {
  ReadContext& context = context_->read_context;
  ++context.page_read_count;
  if (write_set_ && write_set_->ContainsPage(page_number))
    return write_set_->ReadPage(page_number, context);
  // While it compiles, SQLite ignores some read errors, and would then lack its statistics.
  if (stoppable_statement_ != nullptr && guest_->is_compiling == 0 && !governor_.HasYielded())
    return LoadPageOrStop(page_number);
  if (runahead_ != nullptr)
    return runahead_->ReadPage(page_number, *snapshot_, write_set_.get(), context);
  context.serial_miss_count = context.round_count;
  return snapshot_->ReadPage(page_number, context);
}

Result<PageRef> SnapshotFile::LoadPageOrStop(PageNumber page_number) {
  ReadContext expired_context{TimePoint(), context_->read_context.priority};
  expired_context.page_read_count = context_->read_context.page_read_count;
  Result<PageRef> page = snapshot_->ReadPage(page_number, expired_context);
  context_->read_context.request_count += expired_context.request_count;
  if (page && expired_context.disk_wait_time > 0s && runahead_ != nullptr) {
    runahead_->HandleDiskRead(page_number, *snapshot_, /*write_set=*/nullptr,
                              expired_context.disk_wait_time, context_->read_context);
  }
  if (!page.HasError(ErrorCode::kTimeout)) return page;
  LookupProfile& profile = *stoppable_statement_;
  if (runahead_ != nullptr && !profile.is_refuted) {
    ReadContext& context = context_->read_context;
    if (const auto outline = snapshot_->FindPageOutline(page_number)) {
      runahead_->PrefetchAfterMiss(page_number, &*outline, *snapshot_, context);
    } else if (profile.empty_pass_count < kMaxEmptyPassCount) {
      ++profile.empty_pass_count;
      profile.is_refuted = runahead_->PrefetchAfterMiss(page_number, nullptr, *snapshot_, context);
    }
  }
  context_->miss = {snapshot_, page_number, /*is_lookup=*/!profile.is_refuted};
  return page;
}

int SnapshotFile::ReadAt(uint64_t offset, std::span<char> buffer) {
  if (IsPinned() && offset == kChangeCounterOffset && buffer.size() == file_version_.size()) {
    ReadFileVersion(buffer);
    return SQLITE_OK;
  }
  if (offset >= GetSizeBytes()) {
    std::ranges::fill(buffer, 0);
    return SQLITE_IOERR_SHORT_READ;
  }
  const uint32_t page_size = snapshot_->GetPageSize();
  if (offset % page_size + buffer.size() > page_size) return SQLITE_CORRUPT;
  if (context_->miss || !CheckPageCache()) return SQLITE_IOERR_READ;
  const Duration initial_wait_time = context_->read_context.wait_time;
  const Result<PageRef> page = LoadPage(offset / page_size + 1);
  const Duration wait_time = context_->read_context.wait_time - initial_wait_time;
  governor_.RecordPageWait(wait_time);
  if (wait_time > 0s || context_->miss) {
    hit_count_until_growth_ = kMinHitCountForGrowth;
  } else if (hit_count_until_growth_ > 0) {
    --hit_count_until_growth_;
  }
  guest_->may_grow_page_cache = hit_count_until_growth_ == 0;
  if (context_->miss) return SQLITE_IOERR_READ;
  if (!page) return governor_.RecordReadError(page.error());
  std::copy_n(page->get() + offset % page_size, buffer.size(), buffer.data());
  if (offset == 0 && buffer.size() == page_size) {
    std::copy_n(&buffer[kChangeCounterOffset], file_version_.size(), file_version_.data());
    ClearWalFormat(buffer);
  }
  return SQLITE_OK;
}

int SnapshotFile::WriteAt(uint64_t offset, std::string_view bytes) {
  if (!write_set_ || (write_state_ == WriteState::kUnchanged && !context_->host.RetainWriteLock()))
    return SQLITE_IOERR_WRITE;
  const uint32_t page_size = snapshot_->GetPageSize();
  if (bytes.size() != page_size || offset % page_size != 0) return SQLITE_CORRUPT;
  // SQLite enforces the size limit too, but the guest is not trusted.
  if (offset >= std::max({max_size_bytes_, GetSizeBytes(), uint64_t{page_size}}))
    return SQLITE_FULL;
  if (offset == 0) bytes.copy(file_version_.data(), file_version_.size(), kChangeCounterOffset);
  write_state_ = WriteState::kUncommitted;
  governor_.RecordBufferedBytes(bytes.size());
  const Status status = write_set_->WritePage(offset / page_size + 1, bytes);
  return status ? SQLITE_OK : governor_.RecordFatalError(status.error());
}

int SnapshotFile::TruncateTo(uint64_t size_bytes) {
  if (!write_set_) return SQLITE_IOERR_TRUNCATE;
  if (size_bytes < GetSizeBytes()) {
    if (!context_->host.RetainWriteLock()) return SQLITE_IOERR_TRUNCATE;
    write_state_ = WriteState::kUncommitted;
    write_set_->TruncatePages(size_bytes / snapshot_->GetPageSize());
  }
  return SQLITE_OK;
}

}  // namespace wakedb
