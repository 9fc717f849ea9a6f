#pragma once

#include "database/api/backup.h"

namespace wakedb {

class DatabaseCopy;

// The node's backups, as a primary whose claim is confirmed sees them. No call suspends.
class BackupObserver {
 public:
  // The manifest has a new snapshot, and the log tail that it covers is about to be dropped.
  virtual void HandleNewSnapshot(const DatabaseCopy& primary) = 0;
  virtual std::optional<BackupProgress> GetProgress(const DatabaseCopy& primary) = 0;

 protected:
  ~BackupObserver() = default;
};

}  // namespace wakedb
