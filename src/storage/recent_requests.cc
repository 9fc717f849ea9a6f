#include "storage/recent_requests.h"

#include <algorithm>
#include <ranges>

#include "storage/page_delta.h"

namespace wakedb {
namespace {

int64_t ToUnixSeconds(WallTime time) {
  return std::chrono::ceil<std::chrono::seconds>(time.time_since_epoch()).count();
}

}  // namespace

void RecentRequests::AddRequest(const RequestKey& key, Lsn lsn, WallTime commit_time) {
  if (entries_.size() >= kMaxCount + kMaxCount / 4 ||
      (!entries_.empty() &&
       entries_.front().expiry_seconds < ToUnixSeconds(commit_time) - kRetentionTime / 4s)) {
    TrimEntries(commit_time);
  }
  entries_.push_back({key, lsn, ToUnixSeconds(commit_time) + kRetentionTime / 1s});
}

void RecentRequests::AddRecords(std::span<const RecordRef> records) {
  for (const RecordRef& record : records) {
    if (const std::optional<RequestKey> key = FindRequestKey(*record))
      AddRequest(*key, record->commit.lsn, record->commit.commit_time);
  }
  if (!records.empty()) TrimEntries(records.back()->commit.commit_time);
}

void RecentRequests::TrimEntries(WallTime current_time) {
  const int64_t current_seconds = ToUnixSeconds(current_time);
  std::erase_if(entries_,
                [&](const Entry& entry) { return entry.expiry_seconds < current_seconds; });
  if (evicted_expiry_seconds_ < current_seconds) {
    evicted_lsn_ = 0;
    evicted_expiry_seconds_ = 0;
  }
  if (entries_.size() <= kMaxCount) return;
  // The baton's own node may still run its copy of an orphaned request, and does not know that
  // there is another. So those entries are evicted only if they take over half of the capacity.
  size_t excess_count = entries_.size() - kMaxCount;
  size_t orphan_count =
      std::ranges::count_if(entries_, [](const Entry& entry) { return entry.key.is_orphaned; });
  std::erase_if(entries_, [&](const Entry& entry) {
    if (excess_count == 0 || (entry.key.is_orphaned && orphan_count <= kMaxCount / 2)) return false;
    --excess_count;
    orphan_count -= entry.key.is_orphaned;
    evicted_lsn_ = std::max(evicted_lsn_, entry.lsn);
    evicted_expiry_seconds_ = std::max(evicted_expiry_seconds_, entry.expiry_seconds);
    return true;
  });
}

RecentRequests::Match RecentRequests::FindRequest(const RequestKey& key, Lsn prior_lsn,
                                                  WallTime current_time) const {
  for (const Entry& entry : std::views::reverse(entries_)) {
    if (entry.lsn <= prior_lsn) break;
    if (entry.key.hash == key.hash) return Match::kCommitted;
  }
  const bool may_be_evicted =
      prior_lsn < evicted_lsn_ && ToUnixSeconds(current_time) <= evicted_expiry_seconds_;
  return key.is_orphaned && may_be_evicted ? Match::kEvicted : Match::kAbsent;
}

}  // namespace wakedb
