#include "database/common/revocation_tracker.h"

#include "database/common/catalog.h"

namespace wakedb {
namespace {

std::unexpected<Error> MakeDeletedError(const std::string& name) {
  return MakeError(ErrorCode::kNotFound, "database {} was deleted during the request", name);
}

}  // namespace

Status CheckTokenIssueTime(std::string_view database_name, std::optional<WallTime> issue_time,
                           WallTime revocation_time) {
  if (!issue_time || *issue_time >= revocation_time) return {};
  return MakeError(
      ErrorCode::kUnauthenticated,
      "the token was revoked: after a revocation or deletion, database {} needs a token whose "
      "\"iat\" claim is at least {} and not in the future",
      database_name,
      std::chrono::ceil<std::chrono::seconds>(revocation_time).time_since_epoch().count());
}

WallTime RevocationTracker::GetClockTime() const { return node_.clock.GetCommitTime(); }

void RevocationTracker::RecordNotice(const std::string& name, const RevocationNotice& notice) {
  if (notice.revocation_time == WallTime() && !notice.deleted_database_id) return;
  const std::lock_guard lock(mutex_);
  RevocationNotice merged = notices_.FindHint(name).value_or(notice);
  merged.revocation_time = std::max(merged.revocation_time, notice.revocation_time);
  if (notice.deleted_database_id) merged.deleted_database_id = notice.deleted_database_id;
  notices_.StoreHint(name, merged);
}

void RevocationTracker::StartRefresh(const std::string& name) {
  const TimePoint now = GetTime();
  if (now < next_refresh_times_.FindHint(name).value_or(now)) return;
  next_refresh_times_.StoreHint(name, now + kMaxRevocationDelay);
  // After a failure, R2 still refuses the token's queries.
  SpawnFiber([this, name] { std::ignore = RefreshEntry(name, std::nullopt); });
}

Status RevocationTracker::RefreshEntry(const std::string& name,
                                       std::optional<DatabaseId> database_id) {
  ASSIGN_OR_RETURN(const VersionedManifest stored,
                   catalog_.FindManifest(name, {GetTime() + node_.options.request_timeout}));
  RecordNotice(name, {stored.manifest.revocation_time});
  if (database_id && *database_id != stored.manifest.database_id) return MakeDeletedError(name);
  return {};
}

Status RevocationTracker::CheckAccess(const std::string& name, std::optional<WallTime> issue_time,
                                      std::optional<DatabaseId> database_id) {
  const std::optional<RevocationNotice> notice = notices_.FindHint(name);
  if (!notice) return {};
  RETURN_IF_ERROR(CheckTokenIssueTime(name, issue_time, notice->revocation_time));
  if (database_id && database_id == notice->deleted_database_id) return MakeDeletedError(name);
  return {};
}

}  // namespace wakedb
