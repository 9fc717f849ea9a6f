#include "database/administration/settings_updater.h"

#include "database/administration/settings_rules.h"
#include "database/common/manifest_conditions.h"
#include "database/common/region_restriction.h"
#include "database/common/retry.h"
#include "database/jobs/expiration.h"
#include "database/listing/database_index.h"
#include "database/revocation_clock.h"
#include "storage/relocation_record.h"

namespace wakedb {

Result<DatabaseStatus> SettingsUpdater::UpdateDatabase(const std::string& name,
                                                       const DatabaseSettings& settings) {
  RETURN_IF_ERROR(ValidateSettings(context_.node, settings));
  ASSIGN_OR_RETURN(const VersionedManifest released,
                   UpdateManifest(name, std::bind_front(ApplySettings, settings)));
  const Manifest& manifest = released.manifest;
  if (settings.primary_region) context_.catalog.PublishLocation(name, manifest.GetLocation());
  context_.relocations.RequestRelocation(name, manifest);
  context_.backups.RequestUpdate(name, manifest);
  if (settings.allowed_regions)
    RETURN_IF_ERROR(context_.control.DropDisallowedCaches(name, manifest, MakeDeadline()));
  if (settings.cache_policy == DatabaseCachePolicy::kNever) {
    RETURN_IF_ERROR(context_.control.DropCaches(name, manifest.database_id,
                                                /*includes_disks=*/true, MakeDeadline()));
  } else if (settings.cache_policy || manifest.cache_policy == DatabaseCachePolicy::kAlways) {
    context_.caches.ApplyPolicy(name, manifest);
  }
  if (settings.expiry_time || settings.has_delete_protection)
    RETURN_IF_ERROR(ScheduleExpiration(context_.node, name, manifest));
  return context_.DescribeManifest(name, manifest);
}

Result<DatabaseStatus> SettingsUpdater::RevokeTokens(const std::string& name) {
  RETURN_IF_ERROR(SynchronizeRevocationClock(context_.node, MakeDeadline()));
  ASSIGN_OR_RETURN(const auto released, UpdateManifest(name, [&](Manifest& manifest) {
                     manifest.revocation_time = std::max(manifest.revocation_time,
                                                         context_.node.clock.GetRevocationTime());
                   }));
  // R2 does not cover the copies that serve stale reads without contacting the store.
  if (!released.manifest.owner)
    context_.control.ReleaseClaimingPrimary(name, released.manifest, MakeDeadline());
  const WallTime revocation_time = released.manifest.revocation_time;
  context_.control.BroadcastNotice(name, released.manifest.database_id, {revocation_time});
  return context_.DescribeManifest(name, released.manifest);
}

Result<VersionedManifest> SettingsUpdater::UpdateManifest(
    const std::string& name, const std::function<void(Manifest&)>& update) {
  const TimePoint deadline = MakeDeadline();
  const auto update_manifest = [&]() -> Result<VersionedManifest> {
    ASSIGN_OR_RETURN(const VersionedManifest stored, context_.FindManifest(name));
    RETURN_IF_ERROR(context_.CheckDatabaseId(name, stored.manifest));
    VersionedManifest next = stored;
    update(next.manifest);
    // An earlier attempt may have changed what the selector matches, and left the other steps.
    if (Status matched = CheckSelector(name, stored.manifest, context_.conditions);
        !matched && EncodeObject(next.manifest) != EncodeObject(stored.manifest)) {
      return std::unexpected(matched.error());
    }
    RETURN_IF_ERROR(PrepareChange(name, stored.manifest, next.manifest, MakeStepContext(deadline)));
    RETURN_IF_ERROR(context_.job_monitor.CheckRequestIsActive(context_.conditions));
    return SwapManifest(context_.node.stores.GetStore(stored.manifest.home_region), name,
                        std::move(next), MakeStepContext(deadline));
  };
  ASSIGN_OR_RETURN(const auto updated,
                   RetryUntilDeadline(deadline, ErrorCode::kOutcomeUnknown, update_manifest,
                                      context_.conditions.stop_token));
  // Settings apply from the next wake.
  return context_.control.ReleaseDatabase(name, updated.manifest, deadline);
}

Status SettingsUpdater::PrepareChange(const std::string& name, const Manifest& previous,
                                      const Manifest& next, const StoreContext& request) {
  const NodeContext& node = context_.node;
  const bool changes_region = next.primary_region != previous.primary_region;
  const bool changes_allowed_regions =
      next.policy.allowed_regions != previous.policy.allowed_regions;
  if (changes_region || changes_allowed_regions)
    RETURN_IF_ERROR(CheckAllowedRegions(node, name, next));
  if (changes_allowed_regions) {
    RETURN_IF_ERROR(CheckRelatedDatabases(context_, name, previous.policy, next));
    RETURN_IF_ERROR(MarkRestrictedDatabase(node.stores, next.database_id, request));
  }
  if (ObjectStore& home = node.stores.GetStore(next.home_region);
      changes_region && &node.stores.GetStore(previous.primary_region) != &home) {
    RETURN_IF_ERROR(MarkFormerRegion(home, next.database_id, previous.primary_region, request));
  }
  if (!changes_region && next.policy.labels == previous.policy.labels) return {};
  return WriteIndexMarker(node, name, MarkerKind::kChange,
                          MakeIndexSummary(next.primary_region, next.policy.labels), request);
}

}  // namespace wakedb
