#pragma once

#include "database/primary/commit_pipeline.h"

namespace wakedb {

// A write set, and the write lock if it is held. Destroying it releases both.
class WriteTransaction {
 public:
  WriteTransaction(std::shared_ptr<CommitPipeline> pipeline, std::unique_ptr<WriteSet> write_set,
                   bool is_locked)
      : pipeline_(std::move(pipeline)), write_set_(std::move(write_set)), is_locked_(is_locked) {}
  WriteTransaction(const WriteTransaction&) = delete;
  ~WriteTransaction() { ReleaseLock(); }

  WriteSet& GetWriteSet() { return *write_set_; }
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
  Lsn GetBaseLsn() const { return write_set_->GetBase()->GetCommit().lsn; }

  const std::shared_ptr<CommitPipeline> pipeline_;
  const std::unique_ptr<WriteSet> write_set_;
  bool is_locked_;
};

}  // namespace wakedb
