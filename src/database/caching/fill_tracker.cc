#include "database/caching/fill_tracker.h"

#include <absl/cleanup/cleanup.h>

#include "database/common/database_copy.h"

namespace wakedb {
namespace {

constexpr Duration kManifestTimeout = 3s;

}  // namespace

Status FillTracker::RunFill(const std::string& name, DatabaseId database_id, const Fill& fill,
                            StorePriority priority) {
  RETURN_IF_ERROR(ValidateName("database", name));
  std::unique_lock lock(mutex_);
  const auto entry = fills_.emplace(fills_.end(), database_id);
  lock.unlock();
  const absl::Cleanup end_fill = [&] {
    const std::lock_guard end_lock(mutex_);
    fills_.erase(entry);
    fill_ended_.NotifyAll();
  };
  ASSIGN_OR_RETURN(const VersionedManifest stored,
                   catalog_.FindManifest(name, {GetTime() + kManifestTimeout, priority}));
  const Manifest& manifest = stored.manifest;
  if (manifest.database_id != database_id ||
      GetLocalCachePolicy(node_, manifest) == DatabaseCachePolicy::kNever)
    return MakeError(ErrorCode::kNotFound, "database {} is deleted or not cacheable", name);
  RETURN_IF_ERROR(CheckNotCancelled(entry->stop_source.get_token()));
  return fill(stored, entry->stop_source.get_token());
}

void FillTracker::CancelFills(DatabaseId database_id) {
  const std::lock_guard lock(mutex_);
  for (RunningFill& fill : fills_) {
    if (fill.database_id == database_id) fill.stop_source.request_stop();
  }
}

Status FillTracker::WaitForCancelledFills(DatabaseId database_id, TimePoint deadline) {
  std::unique_lock lock(mutex_);
  const auto is_stopping = [&](const RunningFill& fill) {
    return fill.database_id == database_id && fill.stop_source.stop_requested();
  };
  if (fill_ended_.WaitUntil(lock, deadline,
                            [&] { return std::ranges::none_of(fills_, is_stopping); }))
    return {};
  return MakeError(ErrorCode::kUnavailable, "a copy of database {} into a cache has not ended yet",
                   database_id.ToString());
}

}  // namespace wakedb
