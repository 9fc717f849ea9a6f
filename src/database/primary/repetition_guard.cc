#include "database/primary/repetition_guard.h"

#include "base/metrics.h"

namespace wakedb {

Status RepetitionGuard::CheckRequest(const RepeatableRequest& request) {
  std::unique_lock lock(mutex_);
  // A flush between the two reads drops the records.
  while (!requests_) {
    const std::shared_ptr<const StoredSnapshot> base = pages_.GetBase();
    if (const auto records = pages_.GetRecordsAfter(base->commit.lsn, SIZE_MAX)) {
      requests_.emplace(base->recent_requests).SetMaxCount(kMaxKeyCount);
      requests_->AddRecords(*records);
    }
  }
  if (!requests_->HasRequest(request.key, request.prior_lsn)) return {};
  lock.unlock();
  RegisterCounter("wakedb_repeated_requests_total",
                  "Requests that were refused because a copy has committed.")
      .Increment();
  return MakeRepeatedRequestError();
}

void RepetitionGuard::RecordCommit(const RequestKey& key, Lsn lsn) {
  const std::lock_guard lock(mutex_);
  WAKEDB_CHECK(requests_);
  requests_->AddRequest(key, lsn, clock_.GetCurrentTime());
}

}  // namespace wakedb
