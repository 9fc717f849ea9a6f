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
  if (entries_.size() >= max_count_ + max_count_ / 4 ||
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
  if (entries_.size() <= max_count_) return;
  // The baton's own node may still run its copy of an orphaned request, and does not know that
  // there is another. So those entries are evicted only if they take over half of the capacity.
  size_t excess_count = entries_.size() - max_count_;
  size_t orphan_count =
      std::ranges::count_if(entries_, [](const Entry& entry) { return entry.key.is_orphaned; });
  std::erase_if(entries_, [&](const Entry& entry) {
    if (excess_count == 0 || (entry.key.is_orphaned && orphan_count <= max_count_ / 2))
      return false;
    --excess_count;
    orphan_count -= entry.key.is_orphaned;
    return true;
  });
}

bool RecentRequests::HasRequest(const RequestKey& key, Lsn prior_lsn) const {
  for (const Entry& entry : std::views::reverse(entries_)) {
    if (entry.lsn <= prior_lsn) break;
    if (entry.key.hash == key.hash) return true;
  }
  return false;
}

}  // namespace wakedb
