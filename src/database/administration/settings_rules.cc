#include "database/administration/settings_rules.h"

#include <fmt/format.h>

#include "cluster/heartbeat_reader.h"
#include "database/collection/pins.h"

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
  for (const std::string& region : policy.allowed_regions)
    RETURN_IF_ERROR(ValidateRegion(node, "allowed region", region));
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
  const auto is_allowed = std::bind_front(&DatabasePolicy::AllowsRegion, &source);
  if (source.allowed_regions.empty() ||
      (!fork.allowed_regions.empty() && std::ranges::all_of(fork.allowed_regions, is_allowed))) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "the allowed_regions of fork {} must be among those of its source {} ({})",
                   fork_name, source_name, fmt::join(source.allowed_regions, ", "));
}

Status CheckRelatedDatabases(const AdministrationContext& context, const std::string& name,
                             const Manifest& manifest) {
  // The other database's name can be outside the prefix of the caller's token.
  const auto describe_relative = [](DatabaseId id) { return "with id " + id.ToString(); };
  if (const std::optional<ForkOrigin>& origin = manifest.origin) {
    const auto source = context.FindManifest(origin->name);
    if (!source.HasError(ErrorCode::kNotFound)) RETURN_IF_ERROR(source);
    if (source && source->manifest.database_id == origin->database_id)
      RETURN_IF_ERROR(CheckForkRegions(
          name, manifest.policy, describe_relative(origin->database_id), source->manifest.policy));
  }
  if (manifest.policy.allowed_regions.empty()) return {};
  ObjectStore& home = context.node.stores.GetStore(manifest.home_region);
  const auto check_fork = [&](const std::string& /*pin_path*/, DatabaseId fork_id) -> Status {
    ASSIGN_OR_RETURN(const DatabaseState state,
                     ReadDatabaseState(home, fork_id, MakeStepContext()));
    if (state.record.name.empty()) return {};
    // It may have left this bucket.
    const auto fork = context.FindManifest(state.record.name);
    if (fork.HasError(ErrorCode::kNotFound)) return {};
    RETURN_IF_ERROR(fork);
    if (fork->manifest.database_id != fork_id) return {};
    return CheckForkRegions(describe_relative(fork_id), fork->manifest.policy, name,
                            manifest.policy);
  };
  return VisitPins(home, manifest.GetStorageId(), MakeStepContext(), check_fork);
}

}  // namespace wakedb
