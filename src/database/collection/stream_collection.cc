#include "database/collection/stream_collection.h"

#include <absl/strings/numbers.h>

#include "database/common/catalog_entry.h"
#include "log/stream_objects.h"
#include "log/stream_recovery.h"

namespace wakedb {
namespace {

constexpr size_t kRecoveryConcurrency = 8;
constexpr Duration kRecoveryTimeout = 30s;

// M5: only the name's live manifest shows whether a database that has left a bucket still exists.
Result<DatabaseState> FindStateByName(const NodeContext& node, Catalog& catalog,
                                      const DatabaseRecord& record, const StoreContext& context) {
  Result<VersionedManifest> stored = catalog.FindManifest(record.name, context);
  if (stored.HasError(ErrorCode::kNotFound)) {
    // The name has had a database, so a missing entry is damage and proves no deletion.
    ASSIGN_OR_RETURN(const CatalogEntry entry, ReadCatalogEntry(node.stores, record.name, context));
    if (entry.home == nullptr) return MakeMissingEntryError(record.name);
    return DatabaseState{DatabasePhase::kDeleted};
  }
  RETURN_IF_ERROR(stored);
  if (GetInitialStorageId(stored->manifest.database_id) != record.database_id)
    return DatabaseState{DatabasePhase::kDeleted};
  return DatabaseState{DatabasePhase::kLive, record, *std::move(stored)};
}

// A database whose primary region was changed has its home in another bucket than its log.
Result<DatabaseState> FindDatabaseState(const NodeContext& node, Catalog& catalog,
                                        DatabaseId database_id, const StoreContext& context) {
  std::vector<ObjectStore*> stores = node.stores.GetDistinctStores();
  std::erase(stores, &node.GetLocalStore());
  stores.insert(stores.begin(), &node.GetLocalStore());
  bool is_retired = false;
  for (ObjectStore* const store : stores) {
    ASSIGN_OR_RETURN(DatabaseState state, ReadStateByDatabaseId(*store, database_id, context));
    if (state.phase < DatabasePhase::kLive) continue;
    // A relocation retires the first storage id too, and this bucket's relocation record may be
    // lost. For a marker without a name, another bucket then has one.
    if (state.phase == DatabasePhase::kRetired) {
      const StorageId storage_id = GetInitialStorageId(database_id);
      ASSIGN_OR_RETURN(std::string name, ReadRetiredName(*store, storage_id, context));
      if (!name.empty())
        return FindStateByName(node, catalog, {storage_id, std::move(name)}, context);
      is_retired = true;
      continue;
    }
    if (state.phase == DatabasePhase::kLive && state.stored.manifest.IsLive()) return state;
    return FindStateByName(node, catalog, state.record, context);
  }
  if (is_retired) return DatabaseState{DatabasePhase::kRetired};
  return MakeError(ErrorCode::kCorrupt, "object {} is missing",
                   MakeDatabaseRecordPath(GetInitialStorageId(database_id)));
}

Status TrimAbandonedStream(const CollectionContext& context, const NodeContext& node,
                           Catalog& catalog, OwnerControl& control, StreamId stream_id) {
  const auto end_epoch = [&](const RecordRange& range) -> Status {
    const StoreContext lookup_context{
        std::min(context.request.deadline, GetTime() + kRecoveryTimeout),
        StorePriority::kBackground};
    ASSIGN_OR_RETURN(const auto state,
                     FindDatabaseState(node, catalog, range.database_id, lookup_context));
    const Manifest& manifest = state.stored.manifest;
    if (state.phase != DatabasePhase::kLive || !manifest.owner || manifest.epoch > range.epoch) {
      return {};
    }
    return RecoverDatabase(control, state);
  };
  ASSIGN_OR_RETURN(const auto stream,
                   SealStream(context.store, stream_id, context.request.deadline));
  ASSIGN_OR_RETURN(const std::vector<RecordRange> ranges, stream->ListRecordRanges());
  // A database that cannot be recovered prevents the trim (G1), but not the recovery of the others.
  Status recovered;
  RETURN_IF_ERROR(RunConcurrently(ranges.size(), kRecoveryConcurrency, [&](size_t index) {
    if (Status ended = end_epoch(ranges[index]); !ended) recovered = std::move(ended);
    return Status();
  }));
  RETURN_IF_ERROR(recovered);
  return stream->TrimSegments(context.store, context.request.deadline);
}

}  // namespace

Status RecoverDatabase(OwnerControl& control, const DatabaseState& state) {
  RETURN_IF_ERROR(control.ReleaseDatabase(state.record.name, state.stored.manifest,
                                          GetTime() + kRecoveryTimeout));
  return {};
}

Status CollectStream(const CollectionContext& context, const NodeContext& node, Catalog& catalog,
                     OwnerControl& control, StreamId stream_id, std::span<const ObjectInfo> slots) {
  const StreamObjects objects(context.store, stream_id);
  ASSIGN_OR_RETURN(const TrimMark mark, objects.ReadTrimMark(context.request));
  std::vector<std::string> paths;
  bool has_first_retained_slot = false;
  bool has_segment_in_first_window = false;
  for (const ObjectInfo& object : slots) {
    SlotNumber slot = 0;
    if (!absl::SimpleAtoi(object.key.substr(object.key.rfind('/') + 1), &slot)) continue;
    // Segments can follow the first seal of a closed stream, and each is larger than a seal.
    has_segment_in_first_window |= slot >= mark.first_retained_slot &&
                                   slot < mark.first_retained_slot + mark.window &&
                                   object.size != EncodeSeal(stream_id, slot).size();
    has_first_retained_slot |= slot == mark.first_retained_slot;
    // A live writer deletes its recent slots itself.
    if (slot < mark.first_retained_slot &&
        context.HasElapsed(object.modified_time, context.options.grace_period)) {
      paths.push_back(object.key);
    }
  }
  RETURN_IF_ERROR(context.DeletePaths(paths));
  if (!has_segment_in_first_window) return {};
  ASSIGN_OR_RETURN(const SlotContent first,
                   objects.ReadSlot(mark.first_retained_slot, context.request));
  // Each key partition is scanned separately, and only one of them should read the whole stream.
  if ((first.MayHoldSegment() && !has_first_retained_slot) ||
      !node.membership.IsStreamAbandoned(mark.writer_region, mark.writer_node_id, stream_id,
                                         GetTime() + kRecoveryTimeout)) {
    return {};
  }
  return TrimAbandonedStream(context, node, catalog, control, stream_id);
}

}  // namespace wakedb
