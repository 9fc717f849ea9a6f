#pragma once

#include <mutex>
#include <optional>

#include "database/api/session.h"
#include "database/common/commit_clock.h"
#include "storage/page_store.h"

namespace wakedb {

// Refuses a request of which another copy has committed (A9). Thread-safe, and never suspends.
class RepetitionGuard {
 public:
  // Memory costs less than the snapshot, which each flush writes.
  static constexpr size_t kMaxKeyCount = 16 * RecentRequests::kMaxCount;

  // `pages` must show every commit of earlier primaries.
  RepetitionGuard(PageStore& pages, const CommitClock& clock) : pages_(pages), clock_(clock) {}

  // Fails as MakeRepeatedRequestError() does. A success lasts only while the write lock is held.
  Status CheckRequest(const RepeatableRequest& request);
  // Follows the append of the request's first commit, under the write lock of CheckRequest().
  void RecordCommit(const RequestKey& key, Lsn lsn);

 private:
  PageStore& pages_;
  const CommitClock& clock_;
  std::mutex mutex_;
  // Loaded by the first check, so that a wake for other requests does not pay for it.
  std::optional<RecentRequests> requests_;
};

}  // namespace wakedb
