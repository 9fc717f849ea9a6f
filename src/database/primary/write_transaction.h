#pragma once

#include "database/primary/commit_pipeline.h"
#include "database/transaction/rowid_allocator.h"

namespace wakedb {

// A write set, and the write lock if it is held. Destroying it releases both.
class WriteTransaction {
 public:
  // `pipeline` keeps `rowid_allocator` alive.
  WriteTransaction(std::shared_ptr<CommitPipeline> pipeline, RowidAllocator& rowid_allocator,
                   std::unique_ptr<WriteSet> write_set, bool is_locked)
      : pipeline_(std::move(pipeline)),
        write_set_(std::move(write_set)),
        rowids_(rowid_allocator, GetBaseLsn(), /*reserves=*/false),
        is_locked_(is_locked) {}
  WriteTransaction(const WriteTransaction&) = delete;
  ~WriteTransaction() { ReleaseLock(); }

  WriteSet& GetWriteSet() { return *write_set_; }
  RowidAllocator::Transaction& GetRowids() { return rowids_; }
  Lsn GetBaseLsn() const { return write_set_->GetBase()->GetCommit().lsn; }
  bool IsLocked() const { return is_locked_; }

  void ReleaseLock() {
    if (std::exchange(is_locked_, false)) pipeline_->ReleaseWriteLock();
  }
  // Succeeds if the lock is free and no commit has followed the write set's base. Never suspends.
  bool TryLock() {
    is_locked_ = is_locked_ || pipeline_->TryAcquireWriteLock(GetBaseLsn());
    return is_locked_;
  }

 private:
  const std::shared_ptr<CommitPipeline> pipeline_;
  const std::unique_ptr<WriteSet> write_set_;
  RowidAllocator::Transaction rowids_;
  bool is_locked_;
};

}  // namespace wakedb
