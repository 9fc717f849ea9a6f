#include "database/backup/layer_transfer.h"

#include "base/metrics.h"
#include "database/backup/backup_record.h"
#include "runtime/sync.h"
#include "storage/layer/block_format.h"
#include "storage/layer_key.h"
#include "storage/page.h"
#include "storage/transfer_limits.h"

namespace wakedb {
namespace {

constexpr size_t kTransferConcurrency = 4;
// Copying a smaller object again costs about as much as a check for it.
constexpr uint64_t kMinCheckedBytes = 256 * kKiB;

Status VerifyLayer(const LayerInfo& layer, uint32_t page_size, std::string_view bytes) {
  const ByteRange index_range{layer.size_bytes - layer.index_size_bytes, layer.index_size_bytes};
  ASSIGN_OR_RETURN(const LayerIndex index,
                   LayerIndex::DecodeIndex(layer, page_size, SliceBytes(bytes, index_range)));
  for (uint32_t block_number = 0; block_number < index.GetBlockCount(); ++block_number) {
    const ByteRange range = index.GetByteRange(block_number, block_number + 1);
    if (!HasValidChecksum(index.GetFingerprint(), block_number, SliceBytes(bytes, range))) {
      return MakeError(ErrorCode::kCorrupt, "block {} of layer {} is damaged", block_number,
                       MakeLayerKey(layer.id));
    }
  }
  return {};
}

}  // namespace

Status TransferLayer(ObjectStore& source, ObjectStore& target, const LayerTransfer& transfer,
                     MemoryPool& pool) {
  static auto& byte_count = RegisterCounter("wakedb_backup_copied_bytes_total",
                                            "Bytes of layers copied to or from backup_store.");
  const std::string source_key = MakeLayerKey(transfer.source_id);
  const std::string target_key = MakeLayerKey(transfer.target_id);
  uint64_t size_bytes = transfer.size_bytes;
  if (size_bytes == 0) {
    ASSIGN_OR_RETURN(const auto listing,
                     source.ListObjects(source_key, "", 1, MakeBackupContext()));
    if (listing.objects.empty())
      return MakeError(ErrorCode::kCorrupt, "layer {} is missing", source_key);
    size_bytes = listing.objects.front().size;
  }
  ASSIGN_OR_RETURN(const TransferPermit permit,
                   ReserveTransferBuffers(pool, size_bytes, kNoDeadline));
  if (size_bytes >= kMinCheckedBytes) {
    const Result<StoredObject> copy =
        target.GetObject(target_key, ByteRange{0, 1}, MakeBackupContext());
    if (copy) return {};
    if (!copy.HasError(ErrorCode::kNotFound)) RETURN_IF_ERROR(copy);
  }
  const auto make_context = [] {
    return MakeUploadContext({.deadline = kNoDeadline,
                              .priority = StorePriority::kBackground,
                              .fails_if_unreachable = true});
  };
  Result<StoredObject> object =
      source.GetObject(source_key, ByteRange{0, size_bytes}, make_context());
  if (object.HasError(ErrorCode::kNotFound) || (object && object->bytes.size() != size_bytes))
    return MakeError(ErrorCode::kCorrupt, "layer {} is missing or truncated", source_key);
  RETURN_IF_ERROR(object);
  if (transfer.layer != nullptr) {
    Status verified;
    RunCpuTask(size_bytes,
               [&] { verified = VerifyLayer(*transfer.layer, transfer.page_size, object->bytes); });
    RETURN_IF_ERROR(verified);
  }
  // Later damage to the source must not replace a good copy.
  const auto etag = target.PutObject(target_key, ShareBytes(std::move(object->bytes)),
                                     PutCondition::RequireAbsent(), make_context());
  if (!etag.HasError(ErrorCode::kPreconditionFailed)) RETURN_IF_ERROR(etag);
  byte_count.Increment(static_cast<double>(size_bytes));
  return {};
}

Status RunLayerTransfers(std::vector<LayerTransfer> transfers,
                         const std::function<Status(const LayerTransfer&)>& transfer_layer) {
  for (size_t count = transfers.size(); count > 1; --count)
    std::swap(transfers[count - 1], transfers[GenerateRandom() % count]);
  return RunConcurrently(transfers.size(), kTransferConcurrency,
                         [&](size_t index) { return transfer_layer(transfers[index]); });
}

}  // namespace wakedb
