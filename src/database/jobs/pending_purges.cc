#include "database/jobs/pending_purges.h"

#include <map>
#include <ranges>

#include "database/common/catalog_entry.h"
#include "database/common/monthly_usage.h"
#include "database/jobs/job_store.h"
#include "database/purge/purge_targets.h"
#include "runtime/sync.h"
#include "storage/deleted_manifest.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr size_t kJobPageSize = 1000;
constexpr size_t kReadConcurrency = 64;
constexpr Duration kRequestTimeout = 2min;

StoreContext MakeRequestContext() { return {GetTime() + kRequestTimeout}; }

// Also true if the database's last settings are lost. It is erased in any case.
Result<bool> MayMatchSelector(const RegionalStores& stores, const DatabaseSelector& selector,
                              const PurgeTarget& target) {
  if (selector.region.empty() && selector.labels.empty()) return true;
  const std::string& name = target.name;
  const auto tombstone = FindTombstone(stores, name, MakeRequestContext());
  if (tombstone.HasError(ErrorCode::kCorrupt)) return true;
  RETURN_IF_ERROR(tombstone);
  if (const std::optional<Manifest>& last = *tombstone;
      last && last->database_id == target.database_id && !last->primary_region.empty()) {
    return selector.Matches(name, last->primary_region, last->policy.labels);
  }
  // I4: the name was reused.
  ASSIGN_OR_RETURN(const auto archived,
                   ListFinalUsage(stores, /*month_index=*/0, name, "", name, MakeRequestContext()));
  for (const DatabaseStatus& status : archived.databases) {
    if (status.token.database_id == target.database_id)
      return selector.Matches(name, status.primary_region, status.policy.labels);
  }
  return true;
}

}  // namespace

Result<std::vector<SelectedDatabase>> SelectPendingPurges(const RegionalStores& stores,
                                                          const DatabaseSelector& selector) {
  std::vector<SelectedDatabase> selected;
  std::map<DatabaseId, PurgeTarget> targets;
  // P2: the hints come first, because a hint is deleted only after its job was stored.
  for (ObjectStore* const store : stores.GetDistinctStores()) {
    const auto visit_hint = [&](const ObjectInfo& object) -> Status {
      const std::string path = object.key.substr(kPurgeHintPrefix.size());
      const std::string name = path.substr(0, path.find('/'));
      const auto storage_id = StorageId::ParseHex(path.substr(path.find('/') + 1));
      if (!storage_id) return {};
      auto found = FindInterruptedPurge(stores, *store, name, *storage_id, MakeRequestContext());
      if (found.HasError(ErrorCode::kCorrupt)) {
        selected.push_back({name});
        return {};
      }
      ASSIGN_OR_RETURN(const std::optional<PurgeTarget> target, std::move(found));
      if (target) targets.emplace(target->database_id, *target);
      return {};
    };
    RETURN_IF_ERROR(VisitPartitionedPaths(*store, std::string(kPurgeHintPrefix) + selector.prefix,
                                          kReadConcurrency, MakeRequestContext(), visit_hint));
  }
  for (std::optional<std::string> cursor = ""; cursor;) {
    ASSIGN_OR_RETURN(const JobListing listing,
                     ListRunningJobs(stores, *cursor, kJobPageSize, MakeRequestContext()));
    for (const Job& job : listing.jobs) {
      const auto* const task = std::get_if<PurgeTask>(&job.task);
      if (task != nullptr && task->target.name.starts_with(selector.prefix))
        targets.insert_or_assign(task->target.database_id, task->target);
    }
    cursor = listing.next_cursor;
  }
  std::vector<const PurgeTarget*> candidates;
  for (const PurgeTarget& target : targets | std::views::values) candidates.push_back(&target);
  RETURN_IF_ERROR(RunConcurrently(candidates.size(), kReadConcurrency, [&](size_t index) -> Status {
    const PurgeTarget& target = *candidates[index];
    ASSIGN_OR_RETURN(const bool may_match, MayMatchSelector(stores, selector, target));
    if (may_match) selected.push_back({target.name, target.database_id, target.primary_region});
    return {};
  }));
  std::ranges::sort(selected, {}, &SelectedDatabase::name);
  return selected;
}

}  // namespace wakedb
