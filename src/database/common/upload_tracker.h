#pragma once

#include <memory>
#include <set>

#include "base/identifiers.h"
#include "runtime/sync.h"

namespace wakedb {

// This node's background uploads that can outlast the deletion of their database. Thread-safe.
class UploadTracker {
 public:
  // The upload counts as running until the result is destroyed.
  std::shared_ptr<void> BeginUpload(DatabaseId database_id) {
    const std::lock_guard lock(mutex_);
    return {this, [this, entry = running_ids_.insert(database_id)](void*) {
              const std::lock_guard end_lock(mutex_);
              running_ids_.erase(entry);
              upload_ended_.NotifyAll();
            }};
  }

  Status WaitForUploads(DatabaseId database_id, TimePoint deadline) {
    std::unique_lock lock(mutex_);
    if (upload_ended_.WaitUntil(lock, deadline,
                                [&] { return !running_ids_.contains(database_id); }))
      return {};
    return MakeError(ErrorCode::kUnavailable, "an upload of database id {} is still running",
                     database_id.ToString());
  }

 private:
  std::mutex mutex_;
  ConditionVariable upload_ended_;
  std::multiset<DatabaseId> running_ids_;
};

}  // namespace wakedb
