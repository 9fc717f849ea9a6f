#include "database/common/revocation_tracker.h"

#include "database/common/catalog.h"

namespace wakedb {
namespace {

std::string MakeDeletionKey(const std::string& name, DatabaseId database_id) {
  return name + '/' + database_id.ToString();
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

WallTime RevocationTracker::GetClockTime() const { return node_.clock.GetCurrentTime(); }

void RevocationTracker::RecordNotice(const std::string& name, const RevocationNotice& notice) {
  if (notice.revocation_time == WallTime() && !notice.deleted_database_id) return;
  if (notice.deleted_database_id)
    deleted_databases_.StoreHint(MakeDeletionKey(name, *notice.deleted_database_id), {});
  const std::lock_guard lock(mutex_);
  revocation_times_.StoreHint(name, std::max(GetRevocationTime(name), notice.revocation_time));
}

WallTime RevocationTracker::GetRevocationTime(const std::string& name) {
  return revocation_times_.FindHint(name).value_or(WallTime());
}

void RevocationTracker::RecordBroadcast(const std::string& name,
                                        std::vector<std::string> missed_node_ids,
                                        WallTime start_time) {
  if (missed_node_ids.empty()) return missed_notices_.EraseHint(name);
  std::ranges::sort(missed_node_ids);
  // One delay until no read starts, and another until the last one stops.
  const auto delay = std::chrono::ceil<WallTime::duration>(2 * kMaxRevocationDelay);
  missed_notices_.StoreHint(name, {std::move(missed_node_ids), start_time + delay});
}

std::optional<MissedNotice> RevocationTracker::FindMissedNotice(const std::string& name) {
  return missed_notices_.FindHint(name);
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
  const auto stored = catalog_.FindManifest(name, {GetTime() + node_.options.request_timeout});
  if (!stored.HasError(ErrorCode::kNotFound)) RETURN_IF_ERROR(stored);
  const bool is_live = stored && stored->manifest.database_id == database_id;
  RecordNotice(name, {stored ? stored->manifest.revocation_time : WallTime(),
                      is_live ? std::nullopt : database_id});
  return {};
}

Status RevocationTracker::CheckAccess(const std::string& name, std::optional<WallTime> issue_time,
                                      std::optional<DatabaseId> database_id) {
  const std::optional<WallTime> revocation_time = revocation_times_.FindHint(name);
  if (!revocation_time) return {};
  RETURN_IF_ERROR(CheckTokenIssueTime(name, issue_time, *revocation_time));
  if (!database_id || !deleted_databases_.FindHint(MakeDeletionKey(name, *database_id))) return {};
  return MakeError(ErrorCode::kNotFound, "database {} was deleted during the request", name);
}

}  // namespace wakedb
