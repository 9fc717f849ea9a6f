#include "database/purge/fork_separation.h"

#include "database/collection/layer_collection.h"
#include "database/purge/purge_pass.h"
#include "storage/compaction_policy.h"

namespace wakedb {
namespace {

Status AdvanceFork(const CollectionContext& context, OwnerControl& control, StorageId fork_id) {
  ASSIGN_OR_RETURN(const auto state, ReadDatabaseState(context.store, fork_id, context.request));
  if (state.phase == DatabasePhase::kUnknown)
    return MakeError(ErrorCode::kCorrupt, "object {} is missing", MakeDatabaseRecordPath(fork_id));
  const std::string& name = state.record.name;
  const Manifest& manifest = state.stored.manifest;
  if (state.phase != DatabasePhase::kLive || manifest.relocation) return {};
  if (HasInheritedLayers(manifest.snapshot, fork_id))
    return control.ReplaceInheritedLayers(name, manifest, context.request.deadline);
  // It may still have the packs that it copied from its source.
  RETURN_IF_ERROR(DeleteUnusedPacks(context.store, name, context.request));
  return CollectLiveDatabase(context, state, CollectionScope::kAllGarbage);
}

}  // namespace

SeparationProgress SeparateForks(const CollectionContext& context, OwnerControl& control,
                                 StorageId source_id) {
  SeparationProgress progress;
  const auto record_failure = [&](Status status) {
    if (progress.status) progress.status = std::move(status);
  };
  // A fork's pin stays while a pin on that fork lists an inherited layer (G4).
  for (std::vector<StorageId> parent_ids = {source_id}; !parent_ids.empty();) {
    const StorageId parent_id = parent_ids.back();
    parent_ids.pop_back();
    const auto keeps_source_layer = [&](const LayerId& layer_id) {
      return parent_id == source_id ? layer_id.database_id == source_id
                                    : layer_id.database_id != parent_id;
    };
    const auto visit_pin = [&](const std::string& pin_path, StorageId fork_id) -> Status {
      ASSIGN_OR_RETURN(const auto layer_ids,
                       ReadPinnedLayers(context.store, pin_path, context.request));
      if (std::ranges::none_of(layer_ids, keeps_source_layer)) return {};
      ++progress.fork_count;
      parent_ids.push_back(fork_id);
      record_failure(AdvanceFork(context, control, fork_id));
      return {};
    };
    record_failure(VisitPins(context.store, parent_id, context.request, visit_pin));
    if (GetTime() >= context.request.deadline) break;
  }
  return progress;
}

}  // namespace wakedb
