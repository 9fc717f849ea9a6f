#include "database/administration/settings_rules.h"

#include <fmt/format.h>

#include <set>

#include "cluster/heartbeat_reader.h"
#include "database/collection/pins.h"
#include "database/common/region_restriction.h"
#include "storage/deleted_manifest.h"

namespace wakedb {
namespace {

constexpr size_t kMaxAllowedRegionCount = 64;

Status ValidateRegion(const NodeContext& node, std::string_view field_name,
                      const std::string& region) {
  RETURN_IF_ERROR(ValidateName("region", region));
  const auto is_in_region = [&](const NodeStatus& status) { return status.node->region == region; };
  if (node.stores.stores_by_region.contains(region) ||
      std::ranges::any_of(node.membership.ListNodes(), is_in_region)) {
    return {};
  }
  // The view omits nodes that are long down or not yet discovered, so it cannot justify a 400.
  ASSIGN_OR_RETURN(const bool has_heartbeat,
                   HasRegionHeartbeat(node.stores, region, MakeDeadline()));
  if (has_heartbeat) return {};
  return MakeError(ErrorCode::kInvalidArgument, "{} {} has no node", field_name, region);
}

template <typename T>
void ApplySetting(const std::optional<T>& setting, T& value) {
  if (setting) value = *setting;
}

bool AllowsOnlyRegionsOf(const DatabasePolicy& policy, const DatabasePolicy& bound) {
  const auto is_allowed = std::bind_front(&DatabasePolicy::AllowsRegion, &bound);
  return bound.allowed_regions.empty() || (!policy.allowed_regions.empty() &&
                                           std::ranges::all_of(policy.allowed_regions, is_allowed));
}

// The other database's name can be outside the prefix of the caller's token.
std::string DescribeRelative(DatabaseId database_id) { return "with id " + database_id.ToString(); }

// Until its purge, a deleted database keeps its backup, and can be undeleted with its own list.
Status CheckDeletedRelative(ObjectStore& store, StorageId storage_id, std::string_view relation,
                            const std::string& name, const DatabasePolicy& policy) {
  const StoreContext request = MakeStepContext();
  ASSIGN_OR_RETURN(const DatabaseState state, ReadDatabaseState(store, storage_id, request));
  if (state.phase != DatabasePhase::kDeleted) return {};
  std::optional<Manifest> deleted = state.stored.manifest;
  // D1: the tombstone stays restorable until its copy is stored.
  if (!deleted->is_restorable || deleted->GetStorageId() != storage_id) {
    const std::string path = MakeDeletedManifestPath(state.record.name, storage_id);
    ASSIGN_OR_RETURN(deleted, ReadDeletedManifest(store, path, request));
  }
  if (!deleted || AllowsOnlyRegionsOf(deleted->policy, policy)) return {};
  ASSIGN_OR_RETURN(const bool is_purged, IsDatabasePurged(store, storage_id, request));
  if (is_purged) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "the deleted {} {} has pages of database {}, and allows a region outside its "
                   "allowed_regions ({}): purge it first",
                   relation, DescribeRelative(deleted->database_id), name,
                   fmt::join(policy.allowed_regions, ", "));
}

Status CheckPredecessors(const RegionalStores& stores, const std::string& name,
                         const Manifest& manifest) {
  std::set<DatabaseId> visited_ids;
  for (DatabaseId id = manifest.database_id; visited_ids.insert(id).second;) {
    const Result<Predecessor> predecessor = ReadPredecessor(stores, id, MakeStepContext());
    if (predecessor.HasError(ErrorCode::kNotFound)) break;
    RETURN_IF_ERROR(predecessor);
    const auto& [region, storage_id] = predecessor->location;
    RETURN_IF_ERROR(CheckDeletedRelative(stores.GetStore(region), storage_id, "predecessor", name,
                                         manifest.policy));
    id = predecessor->database_id;
  }
  return {};
}

// A live fork bounds its own forks. Those of a deleted one are checked here.
Status CheckForks(const AdministrationContext& context, const std::string& name,
                  const Manifest& manifest) {
  ObjectStore& home = context.node.stores.GetStore(manifest.home_region);
  std::vector<StorageId> parent_ids = {manifest.GetStorageId()};
  std::set<StorageId> visited_ids;
  const auto check_fork = [&](const std::string& /*pin_path*/, StorageId fork_id) -> Status {
    if (!visited_ids.insert(fork_id).second) return {};
    ASSIGN_OR_RETURN(const DatabaseState state,
                     ReadDatabaseState(home, fork_id, MakeStepContext()));
    if (state.record.name.empty()) return {};
    // It may have left this bucket.
    const auto fork = context.FindManifest(state.record.name);
    if (!fork.HasError(ErrorCode::kNotFound)) RETURN_IF_ERROR(fork);
    if (fork && GetInitialStorageId(fork->manifest.database_id) == fork_id) {
      return CheckForkRegions(DescribeRelative(fork->manifest.database_id), fork->manifest.policy,
                              name, manifest.policy);
    }
    parent_ids.push_back(fork_id);
    return CheckDeletedRelative(home, fork_id, "fork", name, manifest.policy);
  };
  while (!parent_ids.empty()) {
    const StorageId parent_id = parent_ids.back();
    parent_ids.pop_back();
    RETURN_IF_ERROR(VisitPins(home, parent_id, MakeStepContext(), check_fork));
  }
  return {};
}

}  // namespace

Status ValidateSettings(const NodeContext& node, const DatabaseSettings& settings) {
  Manifest changed;
  ApplySettings(settings, changed);
  const DatabasePolicy& policy = changed.policy;
  RETURN_IF_ERROR(ValidateLabels(policy.labels));
  if (policy.allowed_regions.size() > kMaxAllowedRegionCount) {
    return MakeError(ErrorCode::kInvalidArgument, "allowed_regions can have at most {} regions",
                     kMaxAllowedRegionCount);
  }
  for (const std::string& region : policy.allowed_regions) {
    // `backup_region` needs no node.
    if (!region.empty() && region == node.options.backup.region) continue;
    RETURN_IF_ERROR(ValidateRegion(node, "allowed region", region));
  }
  if (changed.cache_policy != DatabaseCachePolicy::kAuto)
    RETURN_IF_ERROR(node.RequireUpgradedCluster("cache_policy", FormatLevel::kV4));
  if (changed.transaction_mode != TransactionMode::kLocking)
    RETURN_IF_ERROR(node.RequireUpgradedCluster("transaction_mode", FormatLevel::kV4));
  if (policy != DatabasePolicy()) {
    RETURN_IF_ERROR(node.RequireUpgradedCluster(
        "every setting but primary_region and max_size_bytes", FormatLevel::kV4));
  }
  if (!settings.primary_region) return {};
  const std::string& region = *settings.primary_region;
  if (!policy.AllowsRegion(region)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "primary_region {} is not in allowed_regions ({})", region,
                     fmt::join(policy.allowed_regions, ", "));
  }
  RETURN_IF_ERROR(ValidateRegion(node, "primary_region", region));
  return node.stores.RegisterRegion(region, MakeStepContext());
}

void ApplySettings(const DatabaseSettings& settings, Manifest& manifest) {
  ApplySetting(settings.primary_region, manifest.primary_region);
  ApplySetting(settings.max_size_bytes, manifest.max_size_bytes);
  ApplySetting(settings.cache_policy, manifest.cache_policy);
  ApplySetting(settings.transaction_mode, manifest.transaction_mode);
  DatabasePolicy& policy = manifest.policy;
  ApplySetting(settings.allowed_regions, policy.allowed_regions);
  ApplySetting(settings.idle_timeout, policy.idle_timeout);
  ApplySetting(settings.retention_period, policy.retention_period);
  ApplySetting(settings.has_delete_protection, policy.has_delete_protection);
  ApplySetting(settings.expiry_time, policy.expiry_time);
  ApplySetting(settings.is_read_only, policy.is_read_only);
  ApplySetting(settings.max_requests_per_second, policy.max_requests_per_second);
  ApplySetting(settings.labels, policy.labels);
  ApplySetting(settings.allows_backup, policy.allows_backup);
}

void InheritSettings(const NodeContext& node, const std::string& parent_name,
                     const Manifest& parent, Manifest& manifest) {
  ApplySettings(
      {parent.primary_region, parent.max_size_bytes, parent.cache_policy, parent.transaction_mode},
      manifest);
  DatabasePolicy& policy = manifest.policy;
  policy = parent.policy;
  policy.expiry_time.reset();
  manifest.origin = parent.origin;
  if (parent.is_tombstone) return;
  // These describe the source itself, which is often a template.
  policy.has_delete_protection = policy.is_read_only = false;
  policy.labels.clear();
  if (node.GetFormatLevel() >= FormatLevel::kV4)
    manifest.origin = {parent_name, parent.database_id};
}

Status CheckAllowedRegions(const NodeContext& node, const std::string& name,
                           const Manifest& manifest) {
  const std::vector<std::string>& regions = manifest.policy.allowed_regions;
  if (regions.empty()) return {};
  if (!manifest.policy.AllowsRegion(manifest.primary_region)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "primary_region {} of database {} is not in its allowed_regions ({})",
                     manifest.primary_region, name, fmt::join(regions, ", "));
  }
  const auto uses_home_bucket = [&](const std::string& region) {
    return &node.stores.GetStore(region) == &node.stores.GetStore(manifest.home_region);
  };
  if (std::ranges::any_of(regions, uses_home_bucket)) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "the data of database {0} is in region {1}, which is not in allowed_regions "
                   "({2}): allow {1} until data_region has followed primary_region",
                   name, manifest.home_region, fmt::join(regions, ", "));
}

Status CheckForkRegions(const std::string& fork_name, const DatabasePolicy& fork,
                        const std::string& source_name, const DatabasePolicy& source) {
  if (AllowsOnlyRegionsOf(fork, source)) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "the allowed_regions of fork {} must be among those of its source {} ({})",
                   fork_name, source_name, fmt::join(source.allowed_regions, ", "));
}

Status CheckRelatedDatabases(const AdministrationContext& context, const std::string& name,
                             const DatabasePolicy& previous, const Manifest& manifest) {
  if (const std::optional<ForkOrigin>& origin = manifest.origin) {
    const auto source = context.FindManifest(origin->name);
    if (!source.HasError(ErrorCode::kNotFound)) RETURN_IF_ERROR(source);
    if (source && source->manifest.database_id == origin->database_id)
      RETURN_IF_ERROR(CheckForkRegions(name, manifest.policy, DescribeRelative(origin->database_id),
                                       source->manifest.policy));
  }
  if (AllowsOnlyRegionsOf(previous, manifest.policy)) return {};
  RETURN_IF_ERROR(CheckPredecessors(context.node.stores, name, manifest));
  return CheckForks(context, name, manifest);
}

}  // namespace wakedb
