#include "database/common/frozen_manifest.h"

#include "database/common/catalog_entry.h"
#include "storage/relocation_record.h"

namespace wakedb {
namespace {

enum class RelocationOutcome : uint8_t { kCommitted, kCancelled, kTargetLost };

// M3. The outcome follows from one read, because a lost manifest can be restored at any time.
Result<RelocationOutcome> ResolveRelocation(const RegionalStores& stores, const std::string& name,
                                            const Manifest& frozen, const StoreContext& context) {
  const Relocation& relocation = *frozen.relocation;
  RETURN_IF_ERROR(stores.VerifyRegion(relocation.target_region, context));
  ObjectStore& target = stores.GetStore(relocation.target_region);
  ASSIGN_OR_RETURN(const VersionedManifest stored, ReadManifestOrTombstone(target, name, context));
  if (stored.etag.empty()) return MakeMissingManifestError(name);
  if (stored.manifest.revision != relocation.tombstone_revision) {
    if (stored.manifest.GetStorageId() == relocation.storage_id)
      return RelocationOutcome::kCommitted;
    return stored.manifest.ReplacesLostRevision(relocation.tombstone_revision)
               ? RelocationOutcome::kTargetLost
               : RelocationOutcome::kCancelled;
  }

  Manifest manifest = frozen;
  manifest.relocation.reset();
  manifest.revision = relocation.tombstone_revision;
  manifest.home_region = relocation.target_region;
  RenameSnapshotObjects(relocation.storage_id, manifest.snapshot);
  RETURN_IF_ERROR(SwapManifest(target, name, {std::move(manifest), stored.etag}, context));
  return RelocationOutcome::kCommitted;
}

}  // namespace

Result<bool> CommitRelocation(const RegionalStores& stores, const std::string& name,
                              const Manifest& frozen, const StoreContext& context) {
  ASSIGN_OR_RETURN(const auto outcome, ResolveRelocation(stores, name, frozen, context));
  return outcome == RelocationOutcome::kCommitted;
}

Status FinishRelocation(const RegionalStores& stores, const std::string& name,
                        VersionedManifest frozen, const StoreContext& context) {
  Manifest& manifest = frozen.manifest;
  ASSIGN_OR_RETURN(const auto outcome, ResolveRelocation(stores, name, manifest, context));
  const Relocation relocation = *std::exchange(manifest.relocation, std::nullopt);
  ObjectStore& source = stores.GetStore(manifest.home_region);
  // While the entry points to the source, nothing removes the storage id from the target.
  ASSIGN_OR_RETURN(const CatalogEntry entry, ReadCatalogEntry(stores, name, context));
  if (entry.home == nullptr) return MakeMissingEntryError(name);
  if (entry.home == &source) {
    // The lost manifest may have had later commits than the source.
    if (outcome == RelocationOutcome::kTargetLost) return MakeMissingManifestError(name);
    if (outcome == RelocationOutcome::kCancelled) {
      RETURN_IF_ERROR(SwapManifest(source, name, std::move(frozen), context));
      return {};
    }
    // The entry may have returned to the source since `frozen` was read.
    ASSIGN_OR_RETURN(const VersionedManifest current,
                     ReadManifestOrTombstone(source, name, context));
    if (current.manifest.relocation != relocation) return {};
    RETURN_IF_ERROR(SwapCatalogEntry(stores, name, entry, relocation.target_region, context));
  }
  ConvertToTombstone(manifest, DeletionMode::kPermanent);
  manifest.location_hint = {manifest.primary_region, relocation.target_region};
  RETURN_IF_ERROR(SwapManifest(source, name, std::move(frozen), context));
  return {};
}

}  // namespace wakedb
