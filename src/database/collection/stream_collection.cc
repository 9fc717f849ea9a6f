#include "database/collection/stream_collection.h"

#include <absl/strings/numbers.h>

#include "log/stream_objects.h"
#include "log/stream_recovery.h"

namespace wakedb {
namespace {

constexpr size_t kRecoveryConcurrency = 8;
constexpr Duration kRecoveryTimeout = 30s;

// A database whose primary region was changed has its home in another bucket than its log.
Result<DatabaseState> FindDatabaseState(const NodeContext& node, Catalog& catalog,
                                        DatabaseId database_id, const StoreContext& context) {
  std::vector<ObjectStore*> stores = {&node.GetLocalStore(), node.stores.default_store.get()};
  for (const auto& [region, store] : node.stores.stores_by_region) stores.push_back(store.get());
  for (ObjectStore* const store : stores) {
    ASSIGN_OR_RETURN(DatabaseState state, ReadStateByDatabaseId(*store, database_id, context));
    if (state.phase < DatabasePhase::kLive) continue;
    if (!state.has_relocation_record) return state;
    // M5: only the name's live manifest shows whether a relocated database still exists.
    Result<VersionedManifest> stored = catalog.FindManifest(state.record.name, context);
    if (stored.HasError(ErrorCode::kNotFound)) return DatabaseState{DatabasePhase::kDeleted};
    RETURN_IF_ERROR(stored);
    if (stored->manifest.database_id != database_id) return DatabaseState{DatabasePhase::kDeleted};
    return DatabaseState{DatabasePhase::kLive, state.record, *std::move(stored)};
  }
  return MakeError(ErrorCode::kCorrupt, "object {} is missing",
                   MakeDatabaseRecordPath(database_id));
}

Status TrimAbandonedStream(const CollectionContext& context, const NodeContext& node,
                           Catalog& catalog, OwnerControl& control, StreamId stream_id) {
  const auto end_epoch = [&](const RecordRange& range) -> Status {
    ASSIGN_OR_RETURN(const auto state,
                     FindDatabaseState(node, catalog, range.database_id, context.request));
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
