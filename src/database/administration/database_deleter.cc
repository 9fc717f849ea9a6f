#include "database/administration/database_deleter.h"

#include "database/common/catalog_entry.h"
#include "database/common/manifest_conditions.h"
#include "database/common/retry.h"
#include "database/purge/damaged_manifests.h"
#include "database/revocation_clock.h"
#include "storage/deleted_manifest.h"

namespace wakedb {
namespace {

constexpr Duration kHintRemovalTimeout = 1s;

}  // namespace

Status DatabaseDeleter::DeleteDatabase(const std::string& name) {
  const Result<Manifest> deleted = WriteTombstone(name, DeletionMode::kRestorable);
  // An earlier request may have failed before it archived its tombstone.
  if (deleted.HasError(ErrorCode::kNotFound))
    RETURN_IF_ERROR(context_.catalog.FinishPendingChange(name, MakeStepContext()));
  RETURN_IF_ERROR(deleted);
  return {};
}

Result<std::vector<Job>> DatabaseDeleter::DeleteAndPurgeDatabase(const std::string& name) {
  const Result<Manifest> deleted = WriteTombstone(name, DeletionMode::kPermanent);
  if (context_.conditions.selector) {
    // A damaged manifest does not show whether it matches. Success does not show that this request
    // has deleted the database, so the purge checks the conditions again.
    if (!deleted.HasError(ErrorCode::kNotFound)) RETURN_IF_ERROR(deleted);
    return context_.purges.PurgeDatabases(name, context_.conditions, {});
  }
  std::vector<Manifest> manifests;
  if (deleted) {
    manifests = {*deleted};
  } else if (deleted.HasError(ErrorCode::kCorrupt)) {
    ASSIGN_OR_RETURN(manifests, DeleteDamagedDatabase(name));
  }
  if (manifests.empty() && !deleted.HasError(ErrorCode::kNotFound)) RETURN_IF_ERROR(deleted);
  return context_.purges.PurgeDatabases(name, context_.conditions, manifests);
}

// Returns a manifest of the database that it deleted.
Result<Manifest> DatabaseDeleter::WriteTombstone(const std::string& name, DeletionMode mode) {
  Result<VersionedManifest> stored = context_.FindManifest(name);
  // An earlier request may have failed between its tombstone and its notice.
  if (stored.HasError(ErrorCode::kNotFound)) RETURN_IF_ERROR(SendDeletionNotice(name));
  RETURN_IF_ERROR(stored);
  Manifest& manifest = stored->manifest;
  const DatabaseId database_id = manifest.database_id;
  RETURN_IF_ERROR(context_.CheckDatabaseId(name, manifest));
  RETURN_IF_ERROR(CheckMayDelete(name, manifest, context_.conditions));
  if (mode != DeletionMode::kRestorable) {
    const TimePoint deadline = MakeDeadline();
    RETURN_IF_ERROR(RetryUntilDeadline(deadline, ErrorCode::kUnavailable, [&] {
      return WritePurgeHint(context_.node.stores.GetStore(manifest.home_region), name,
                            manifest.GetStorageId(), MakeStepContext(deadline));
    }));
  }
  RETURN_IF_ERROR(SynchronizeRevocationClock(context_.node, MakeDeadline()));
  RETURN_IF_ERROR(CheckNotCancelled(context_.conditions.stop_token));
  RETURN_IF_ERROR(
      context_.control.DeleteDatabase(name, manifest, mode, MakeDeadline(), context_.conditions));
  // A node that this misses sees the tombstone itself.
  const auto hint_removal = context_.catalog.PublishLocation(name, std::nullopt);
  const StoreContext context = MakeStepContext();
  const auto tombstone = RetryUntilDeadline(context.deadline, ErrorCode::kOutcomeUnknown, [&] {
    return ReadManifest(context_.node.stores.GetStore(manifest.home_region), name, context);
  });
  const WallTime revocation_time = tombstone ? tombstone->manifest.GetRevocationTime() : WallTime();
  context_.control.BroadcastNotice(name, database_id, {revocation_time, database_id});
  RETURN_IF_ERROR(tombstone);
  if (mode == DeletionMode::kRestorable) RETURN_IF_ERROR(ArchiveDeletion(name, manifest));
  context_.backups.RequestUpdate(name, manifest);
  hint_removal->WaitForValue(GetTime() + kHintRemovalTimeout);
  return manifest;
}

Result<std::vector<Manifest>> DatabaseDeleter::DeleteDamagedDatabase(const std::string& name) {
  auto manifests = ReplaceDamagedManifest(
      context_.node, context_.control, name, context_.conditions.database_id,
      context_.conditions.stop_token, MakeStepContext(GetTime() + kPurgeTimeout));
  if (manifests.HasError(ErrorCode::kPreconditionFailed))
    manifests.error().code = ErrorCode::kUnavailable;
  if (!manifests || manifests->empty()) return manifests;
  context_.catalog.PublishLocation(name, std::nullopt);
  RETURN_IF_ERROR(RetryUntilDeadline(MakeDeadline(), ErrorCode::kOutcomeUnknown,
                                     [&] { return SendDeletionNotice(name); }));
  return manifests;
}

// R6 for the name's last database, if that is deleted.
Status DatabaseDeleter::SendDeletionNotice(const std::string& name) {
  ASSIGN_OR_RETURN(const auto tombstone,
                   FindTombstone(context_.node.stores, name, MakeStepContext()));
  if (!tombstone) return {};
  const DatabaseId database_id = tombstone->database_id;
  context_.control.BroadcastNotice(name, database_id,
                                   {tombstone->GetRevocationTime(), database_id});
  return {};
}

// D1. It needs the catalog only if the database was relocated since `manifest` was read.
Status DatabaseDeleter::ArchiveDeletion(const std::string& name, const Manifest& manifest) {
  ObjectStore& store = context_.node.stores.GetStore(manifest.home_region);
  const StoreContext context = MakeStepContext();
  return RetryUntilDeadline(context.deadline, ErrorCode::kOutcomeUnknown, [&]() -> Status {
    ASSIGN_OR_RETURN(VersionedManifest stored, ReadManifest(store, name, context));
    if (!stored.manifest.is_restorable) return context_.catalog.FinishPendingChange(name, context);
    RETURN_IF_ERROR(ArchiveTombstone(store, name, std::move(stored), context));
    return {};
  });
}

}  // namespace wakedb
