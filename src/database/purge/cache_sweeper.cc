#include "database/purge/cache_sweeper.h"

#include <spdlog/spdlog.h>

#include "database/common/region_restriction.h"
#include "database/purge/purged_ids.h"
#include "storage/cache/disk_cache.h"

namespace wakedb {
namespace {

// A larger cache finishes its start beside the first queries.
constexpr Duration kMaxStartDelay = 1s;
constexpr Duration kPollInterval = 500ms;
constexpr Duration kRetryInterval = 10s;
// For a node that its peers took for down without its noticing.
constexpr Duration kSweepInterval = 1h;
constexpr Duration kSweepTimeout = 5min;
constexpr size_t kReadConcurrency = 8;

// A purge stores its ids before it tells any node.
Status RemovePurgedFiles(const NodeContext& node, DiskCache& disk) {
  absl::flat_hash_set<UniqueId> cached_ids;
  for (const CacheSummary& summary : disk.ListDatabases()) {
    cached_ids.insert(summary.database_id);
    cached_ids.insert(summary.storage_ids.begin(), summary.storage_ids.end());
  }
  if (cached_ids.empty()) return {};
  const TimePoint deadline = GetTime() + kSweepTimeout;
  std::vector<DatabaseId> purged_ids;
  const auto visit_id = [&](UniqueId id) {
    if (cached_ids.erase(id) > 0) purged_ids.push_back(id);
  };
  RETURN_IF_ERROR(VisitPurgedIds(node.stores, visit_id, {deadline, StorePriority::kBackground}));
  for (const DatabaseId id : purged_ids) RETURN_IF_ERROR(disk.PurgeDatabase(id, deadline));
  return {};
}

Status RemoveDisallowedFiles(const NodeContext& node, Catalog& catalog, DiskCache& disk) {
  if (disk.ListDatabases().empty()) return {};
  const StoreContext context{GetTime() + kSweepTimeout, StorePriority::kBackground};
  std::vector<CacheSummary> summaries;
  const auto visit_id = [&](DatabaseId id) {
    if (auto summary = disk.FindSummary(id)) summaries.push_back(*std::move(summary));
  };
  RETURN_IF_ERROR(VisitRestrictedDatabases(node.stores, visit_id, context));
  return RunConcurrently(summaries.size(), kReadConcurrency, [&](size_t index) -> Status {
    const CacheSummary& summary = summaries[index];
    const auto stored = catalog.FindManifest(summary.name, context);
    if (!stored && IsRetryable(stored.error().code)) RETURN_IF_ERROR(stored);
    const bool is_allowed = stored && stored->manifest.database_id == summary.database_id &&
                            stored->manifest.policy.AllowsRegion(node.GetLocalNode().region);
    return is_allowed ? Status() : EraseLocalCopies(node, summary.database_id, context.deadline);
  });
}

void SweepAfterAbsences(const NodeContext& node, Catalog& catalog, StreamManager& streams,
                        DiskCache& disk) {
  const auto get_presence = [&] {
    return std::tuple(streams.GetLiveStreamId(), GetRuntime().DetectLastPauseEnd(),
                      node.membership.HasHeartbeatStopped(node.GetLocalNode().id));
  };
  while (true) {
    const auto presence = get_presence();
    Status swept = RemovePurgedFiles(node, disk);
    if (swept) swept = RemoveDisallowedFiles(node, catalog, disk);
    if (!swept) spdlog::warn("disk_cache_sweep_failed error={:?}", swept.error().message);
    const TimePoint start_time = GetTime();
    // Peers learn of a return a little later than the node itself.
    SleepFor(AddJitter(kRetryInterval));
    while (swept && presence == get_presence() && GetTime() < start_time + kSweepInterval)
      SleepFor(kPollInterval);
  }
}

}  // namespace

void StartDiskCache(const NodeContext& node, Catalog& catalog, StreamManager& streams) {
  DiskCache* const disk = node.storage.GetDiskCache();
  if (disk == nullptr) return;
  const auto started = std::make_shared<Future<std::monostate>>();
  SpawnFiberOnAnyWorker(
      [&node, &catalog, &streams, disk, started] {
        for (; node.GetFormatLevel() < FormatLevel::kV4; SleepFor(kPollInterval))
          started->SetValue({});
        disk->StartCache();
        started->SetValue({});
        SweepAfterAbsences(node, catalog, streams, *disk);
      },
      {WorkClass::kBackground});
  started->WaitForValue(GetTime() + kMaxStartDelay);
}

}  // namespace wakedb
