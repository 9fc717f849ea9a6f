#include "database/administration/administration_context.h"

#include "cluster/heartbeat_reader.h"
#include "database/collection/fork_point.h"

namespace wakedb {
namespace {

Status ValidatePrimaryRegion(const NodeContext& node, const std::string& region) {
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
  return MakeError(ErrorCode::kInvalidArgument, "primary_region {} has no node", region);
}

}  // namespace

void ApplySettings(const DatabaseSettings& settings, Manifest& manifest) {
  manifest.primary_region = settings.primary_region.value_or(manifest.primary_region);
  manifest.max_size_bytes = settings.max_size_bytes.value_or(manifest.max_size_bytes);
  manifest.cache_policy = settings.cache_policy.value_or(manifest.cache_policy);
  manifest.transaction_mode = settings.transaction_mode.value_or(manifest.transaction_mode);
}

DatabaseStatus AdministrationContext::DescribeManifest(const std::string& name,
                                                       const Manifest& manifest) const {
  const StoredSnapshot& snapshot = manifest.snapshot;
  DatabaseStatus status{.name = name,
                        .primary_region = manifest.primary_region,
                        .data_region = NeedsRelocation(node.stores, manifest)
                                           ? manifest.home_region
                                           : manifest.primary_region,
                        .epoch = manifest.epoch,
                        .token = {manifest.database_id, snapshot.commit.lsn},
                        .page_size = snapshot.page_size,
                        .size_bytes = snapshot.GetSizeBytes(),
                        .max_size_bytes = manifest.max_size_bytes,
                        .layer_count = snapshot.layers.size(),
                        .cache_policy = manifest.cache_policy,
                        .transaction_mode = manifest.transaction_mode,
                        .policy = manifest.policy,
                        .revocation_time = manifest.revocation_time};
  status.usage = manifest.usage;
  status.has_current_token = !manifest.owner;
  if (manifest.owner) status.owner_node_id = manifest.owner->node_id;
  for (const LayerInfo& layer : snapshot.layers) status.layer_bytes += layer.size_bytes;
  return status;
}

Result<VersionedManifest> AdministrationContext::FindManifest(const std::string& name) const {
  RETURN_IF_ERROR(ValidateName("database", name));
  return catalog.FindManifest(name, MakeStepContext());
}

Result<VersionedManifest> AdministrationContext::FlushDatabase(const std::string& name) const {
  Result<VersionedManifest> flushed = control.FlushDatabase(name, MakeDeadline());
  if (!flushed.HasError(ErrorCode::kCorrupt)) return flushed;
  const Result<VersionedManifest> stored = FindManifest(name);
  if (!stored) return flushed;
  return MakeDamagedCommitError(
      flushed.error(), {stored->manifest.database_id, stored->manifest.snapshot.commit.lsn});
}

Status AdministrationContext::CheckDatabaseId(const std::string& name,
                                              const Manifest& manifest) const {
  if (conditions.database_id.value_or(manifest.database_id) == manifest.database_id) return {};
  return MakeError(ErrorCode::kNotFound, "database {} has id {}, not {}", name,
                   manifest.database_id.ToString(), conditions.database_id->ToString());
}

Status AdministrationContext::ValidateSettings(const DatabaseSettings& settings) const {
  if (settings.cache_policy.value_or(DatabaseCachePolicy::kAuto) != DatabaseCachePolicy::kAuto)
    RETURN_IF_ERROR(node.RequireUpgradedCluster("cache_policy", FormatLevel::kV4));
  if (settings.transaction_mode == TransactionMode::kConcurrent)
    RETURN_IF_ERROR(node.RequireUpgradedCluster("transaction_mode", FormatLevel::kV4));
  if (!settings.primary_region) return {};
  const std::string& region = *settings.primary_region;
  RETURN_IF_ERROR(ValidatePrimaryRegion(node, region));
  return node.stores.RegisterRegion(region, MakeStepContext());
}

}  // namespace wakedb
