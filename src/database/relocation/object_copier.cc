#include "database/relocation/object_copier.h"

#include "base/metrics.h"
#include "database/common/retry.h"
#include "storage/database_file.h"
#include "storage/layer_key.h"
#include "storage/pack/pack_format.h"
#include "storage/relocation_record.h"
#include "storage/restore_history.h"
#include "storage/verification.h"

namespace wakedb {
namespace {

constexpr size_t kCopyConcurrency = 8;
constexpr Duration kStepTimeout = 2min;

StoreContext MakeStepContext(StorePriority priority = StorePriority::kBackground) {
  return {GetTime() + kStepTimeout, priority};
}

}  // namespace

ObjectCopier::ObjectCopier(const NodeContext& node, const Manifest& manifest,
                           const Relocation& relocation, MemoryPool& large_copies)
    : node_(node),
      source_(node.stores.GetStore(manifest.home_region)),
      target_(node.stores.GetStore(relocation.target_region)),
      storage_id_(relocation.storage_id),
      large_copies_(large_copies) {}

Result<uint64_t> ObjectCopier::CopyLayers(const Manifest& manifest, StorePriority priority) {
  if (copied_version_ == manifest.snapshot.lineage.version) return 0;
  if (!oldest_) {
    ASSIGN_OR_RETURN(copies_, ListStoredLayers(target_, storage_id_, MakeStepContext()));
    ASSIGN_OR_RETURN(oldest_, FindOldestSnapshot(manifest));
  }
  ASSIGN_OR_RETURN(LayerSizes needed, ListNeededObjects(manifest, priority));
  const auto is_copied = [&](const LayerId& layer_id) {
    return copies_.contains(MakeRelocatedLayerId(layer_id, storage_id_));
  };
  std::erase_if(needed, [&](const auto& entry) { return is_copied(entry.first); });

  const std::vector<std::pair<LayerId, uint64_t>> layers(needed.begin(), needed.end());
  uint64_t copied_bytes = 0;
  RETURN_IF_ERROR(RunConcurrently(layers.size(), kCopyConcurrency, [&](size_t index) -> Status {
    const auto& [layer_id, size_bytes] = layers[index];
    ASSIGN_OR_RETURN(const bool has_source, CopyLayer(layer_id, size_bytes, priority));
    if (!has_source) return {};
    copies_.emplace(MakeRelocatedLayerId(layer_id, storage_id_), size_bytes);
    copied_bytes += size_bytes;
    return {};
  }));
  for (const LayerInfo& layer : manifest.snapshot.layers) {
    if (!is_copied(layer.id))
      return MakeError(ErrorCode::kCorrupt, "layer {} is missing", MakeLayerKey(layer.id));
  }
  RETURN_IF_ERROR(VerifyCopies(manifest));
  copied_version_ = manifest.snapshot.lineage.version;
  return copied_bytes;
}

// G4: a later snapshot has only layers of the oldest one, and objects from its floor upward.
Result<LayerSizes> ObjectCopier::ListNeededObjects(const Manifest& manifest,
                                                   StorePriority priority) {
  LayerSizes needed;
  for (const LayerInfo& layer : oldest_->layers) needed[layer.id] = layer.size_bytes;
  ASSIGN_OR_RETURN(const LayerSizes stored,
                   ListStoredLayers(source_, manifest.GetStorageId(), MakeStepContext(priority)));
  // These sizes include the history entries, which an inherited layer does not need.
  for (const auto& [layer_id, size_bytes] : stored) {
    if (needed.contains(layer_id) || layer_id.GetPosition() >= oldest_->lineage.floor)
      needed[layer_id] = size_bytes;
  }
  return needed;
}

Result<StoredSnapshot> ObjectCopier::FindOldestSnapshot(const Manifest& manifest) {
  ASSIGN_OR_RETURN(const WallTime retention_start,
                   ReadRetentionStart(node_, manifest.policy, MakeStepContext()));
  const auto is_retained = [&](Lsn, WallTime time) { return time >= retention_start; };
  HistoryCursor cursor{manifest.snapshot};
  RETURN_IF_ERROR(
      SeekHistory(source_, is_retained, manifest.min_retained_version, MakeStepContext(), cursor));
  return std::move(cursor.snapshot);
}

Result<bool> ObjectCopier::CopyLayer(const LayerId& layer_id, uint64_t size_bytes,
                                     StorePriority priority) {
  static auto& byte_count = RegisterCounter("wakedb_relocation_copied_bytes_total",
                                            "Bytes of layers copied from other regions' buckets.");
  ASSIGN_OR_RETURN(const TransferPermit permit,
                   AcquireTransferPermit(large_copies_, size_bytes, kNoDeadline));
  RETURN_IF_ERROR(GetRuntime().GetMemoryBudget().CheckUsage(MemoryBudget::kWake));
  // With a range, the timeout of each attempt follows from the size.
  Result<StoredObject> object = source_.GetObject(MakeLayerKey(layer_id), ByteRange{0, size_bytes},
                                                  MakeUploadContext({kNoDeadline, priority}));
  if (object.HasError(ErrorCode::kNotFound)) return false;
  RETURN_IF_ERROR(object);
  byte_count.Increment(static_cast<double>(object->bytes.size()));
  const std::string key = MakeLayerKey(MakeRelocatedLayerId(layer_id, storage_id_));
  const SharedBytes bytes = ShareBytes(std::move(object->bytes));
  const StoreContext context = MakeUploadContext({kNoDeadline, priority});
  return RetryUntilDeadline(context.deadline, ErrorCode::kUnavailable, [&]() -> Result<bool> {
    // Another node may have verified its own copy, which this one must not replace.
    const auto etag = target_.PutObject(key, bytes, PutCondition::RequireAbsent(), context);
    if (!etag.HasError(ErrorCode::kPreconditionFailed)) RETURN_IF_ERROR(etag);
    return true;
  });
}

Status ObjectCopier::VerifyCopies(const Manifest& manifest) {
  StoredSnapshot snapshot = manifest.snapshot;
  RenameSnapshotObjects(storage_id_, snapshot);
  std::erase_if(snapshot.layers,
                [&](const LayerInfo& layer) { return verified_ids_.contains(layer.id); });
  RETURN_IF_ERROR(VerifyLayers(target_, snapshot));
  for (const LayerInfo& layer : snapshot.layers) verified_ids_.insert(layer.id);
  const uint64_t min_version =
      std::max(copied_version_.value_or(GetOldestVersion()), manifest.min_retained_version);
  HistoryCursor cursor{std::move(snapshot)};
  // The number of relocations is bounded, and their last round must not wait for exports.
  TransferLimits limits;
  return VerifyHistory(target_, WallTime::min(), min_version, limits, cursor);
}

// A pack identifies layers by their fingerprints, which a relocation keeps.
Status ObjectCopier::CopyWakePacks(const std::string& name) {
  return RunConcurrently(kPackKinds.size(), kPackKinds.size(), [&](size_t index) -> Status {
    const std::string key = MakePackKey(kPackKinds[index], name);
    Result<StoredObject> pack = source_.GetObject(key, std::nullopt, MakeStepContext());
    // The target can have the pack of an earlier database of that name.
    if (pack.HasError(ErrorCode::kNotFound)) return target_.DeleteObject(key, MakeStepContext());
    RETURN_IF_ERROR(pack);
    RETURN_IF_ERROR(
        target_.PutObject(key, ShareBytes(std::move(pack->bytes)), {}, MakeStepContext()));
    return {};
  });
}

}  // namespace wakedb
