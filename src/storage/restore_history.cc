#include "storage/restore_history.h"

#include <algorithm>
#include <ranges>

#include "base/compression.h"
#include "base/envelope.h"
#include "runtime/sync.h"
#include "storage/compressed_section.h"
#include "storage/database_record.h"
#include "storage/layer_key.h"
#include "storage/page.h"
#include "storage/relocation_record.h"
#include "storage/transfer_limits.h"

namespace wakedb {
namespace {

constexpr ObjectFormat kBaseFormat = {"WKHS", 1};
constexpr ObjectFormat kRecordsFormat = {"WKHR", 1};
constexpr uint64_t kSkipRadix = 4;
constexpr size_t kPartConcurrency = 16;
constexpr size_t kMinTransferBytes = 128 * kKiB;
constexpr size_t kMaxUnlinkedBaseBytes = 256 * kKiB;

std::string EncodeRecordsSection(std::span<const RecordRef> records) {
  return EncodeEnvelope(kRecordsFormat, CompressBytes(SerializeRecords(records)));
}

template <typename T>
Result<T> ReadSection(ObjectStore& store, const LayerId& object_id, std::optional<ByteRange> range,
                      const ObjectFormat& format, const StoreContext& context) {
  const std::string key = MakeLayerKey(object_id);
  const Result<StoredObject> object = store.GetObject(key, range, context);
  if (object.HasError(ErrorCode::kNotFound)) {
    return MakeError(ErrorCode::kCorrupt, "history object {} is missing", key);
  }
  RETURN_IF_ERROR(object);
  return DecodeCompressedSection<T>(format, object->bytes, key);
}

// An entry stays linked until the next multiple of the lowest power of the radix that does not
// divide its sequence number.
bool IsSkipTarget(uint64_t sequence, uint64_t newest_sequence) {
  uint64_t stride = kSkipRadix;
  while (stride <= sequence && sequence % stride == 0) stride *= kSkipRadix;
  return sequence / stride == newest_sequence / stride;
}

// Returns the snapshot that the entry after the index of `layer` starts from, or nothing if the
// layer has no readable entry. Only the envelope's checksum shows where that section ends.
Result<std::optional<StoredSnapshot>> ReadUnlinkedBase(ObjectStore& store, const LayerInfo& layer,
                                                       const StoreContext& context) {
  const std::string key = MakeLayerKey(layer.id);
  // From the layer's last byte, because a range must start within the object.
  const Result<StoredObject> object =
      store.GetObject(key, ByteRange{layer.size_bytes - 1, kMaxUnlinkedBaseBytes}, context);
  if (!object && IsRetryable(object.error().code)) return std::unexpected(object.error());
  if (!object || object->bytes.empty()) return std::nullopt;
  const std::string_view entry = std::string_view(object->bytes).substr(1);
  for (size_t size = entry.find(kRecordsFormat.magic); size != entry.npos;
       size = entry.find(kRecordsFormat.magic, size + 1)) {
    if (auto base =
            DecodeCompressedSection<StoredSnapshot>(kBaseFormat, entry.substr(0, size), key))
      return *std::move(base);
  }
  return std::nullopt;
}

// For a snapshot without a link to any entry before `link`, as release 0.2.0 wrote every fourth
// one. Moves it back to the start of the newest earlier entry that one of its layers holds.
Status MoveToUnlinkedBase(ObjectStore& store, const HistoryLink& link, const StoreContext& context,
                          StoredSnapshot& snapshot) {
  for (const LayerInfo& layer : snapshot.layers | std::views::reverse) {
    if (layer.id.database_id != link.object_id.database_id || layer.lsn >= link.end_lsn) continue;
    ASSIGN_OR_RETURN(std::optional<StoredSnapshot> base, ReadUnlinkedBase(store, layer, context));
    if (!base || base->lineage.version >= link.base_version) continue;
    if (const StorageId storage_id = snapshot.lineage.storage_id;
        base->lineage.storage_id != storage_id)
      RenameSnapshotObjects(storage_id, *base);
    snapshot = *std::move(base);
    break;
  }
  return {};
}

}  // namespace

EncodedHistoryEntry EncodeHistoryEntry(StoredSnapshot base, std::span<const RecordRef> records) {
  for (LayerInfo& layer : base.layers) layer.inline_index.clear();
  EncodedHistoryEntry entry;
  RunCpuTask(SumPayloadBytes(records), [&] {
    entry.bytes = EncodeEnvelope(kBaseFormat, CompressBytes(SerializeValue(base)));
    entry.link.base_size_bytes = entry.bytes.size();
    entry.bytes += EncodeRecordsSection(records);
    entry.link.records_size_bytes = entry.bytes.size() - entry.link.base_size_bytes;
  });
  return entry;
}

Status UploadHistoryParts(ObjectStore& store, LayerId id, std::span<const RecordRef> records,
                          size_t part_bytes, const StoreContext& context, HistoryLink& link) {
  std::vector<std::span<const RecordRef>> parts;
  while (!records.empty()) {
    size_t count = 0;
    size_t size_bytes = 0;
    do {
      size_bytes += records[count++]->payload.size();
    } while (count < records.size() && size_bytes < part_bytes);
    parts.push_back(records.first(count));
    records = records.subspan(count);
  }
  link.part_count = parts.size();
  link.first_part_nonce = id.nonce;
  return RunConcurrently(parts.size(), kPartConcurrency, [&](size_t index) {
    std::string bytes;
    RunBlocking([&] { bytes = EncodeRecordsSection(parts[index]); });
    LayerId part_id = id;
    part_id.nonce += index;
    return PutImmutableObject(store, MakeLayerPath(part_id), std::move(bytes),
                              MakeUploadContext(context));
  });
}

void AppendHistoryLink(HistoryLink link, StoredSnapshot& snapshot) {
  SnapshotLineage& lineage = snapshot.lineage;
  link.sequence = lineage.history.empty() ? 1 : lineage.history.back().sequence + 1;
  link.base_version = lineage.version++;
  link.end_lsn = snapshot.commit.lsn;
  link.end_time = snapshot.commit.commit_time;
  // A compaction of this epoch may still be uploading layers with a lower LSN.
  lineage.floor = std::max(lineage.floor, LayerPosition{link.object_id.epoch, 0});
  // The previous snapshot's links stay for one more entry, as a path around this one.
  std::erase_if(lineage.history, [&](const HistoryLink& older) {
    return !IsSkipTarget(older.sequence, link.sequence - 1);
  });
  lineage.history.push_back(link);
}

Status SeekHistory(ObjectStore& store, const IsAfterTarget& is_after_target, uint64_t min_version,
                   const StoreContext& context, HistoryCursor& cursor) {
  while (is_after_target(cursor.snapshot.commit.lsn, cursor.snapshot.commit.commit_time)) {
    const std::vector<HistoryLink>& links = cursor.snapshot.lineage.history;
    const auto link = std::ranges::find_if(links, [&](const HistoryLink& candidate) {
      return candidate.base_version >= min_version &&
             is_after_target(candidate.end_lsn, candidate.end_time);
    });
    if (link == links.end()) break;
    cursor.link = *link;
    const uint64_t newer_version = cursor.snapshot.lineage.version;
    const StorageId storage_id = cursor.snapshot.lineage.storage_id;
    ASSIGN_OR_RETURN(cursor.snapshot,
                     ReadSection<StoredSnapshot>(store, link->object_id,
                                                 ByteRange{link->offset, link->base_size_bytes},
                                                 kBaseFormat, context));
    if (cursor.snapshot.lineage.version >= newer_version) {
      return MakeError(ErrorCode::kCorrupt, "history object {} does not precede version {}",
                       MakeLayerKey(cursor.link->object_id), newer_version);
    }
    // M1: an entry from before a relocation still has the previous names.
    if (cursor.snapshot.lineage.storage_id != storage_id)
      RenameSnapshotObjects(storage_id, cursor.snapshot);
  }
  return {};
}

Result<std::optional<HistoryLink>> BypassHistoryEntry(ObjectStore& store, const HistoryLink& link,
                                                      uint64_t min_version,
                                                      const StoreContext& context,
                                                      StoredSnapshot& snapshot) {
  HistoryCursor cursor{std::move(snapshot)};
  const auto is_after_entry = [&](Lsn lsn, WallTime) { return lsn > link.end_lsn; };
  RETURN_IF_ERROR(SeekHistory(store, is_after_entry, min_version, context, cursor));
  snapshot = std::move(cursor.snapshot);
  std::vector<HistoryLink>& links = snapshot.lineage.history;
  const auto is_not_earlier = [&](const HistoryLink& other) {
    return other.sequence >= link.sequence;
  };
  if (link.sequence > 1 && std::ranges::all_of(links, is_not_earlier))
    RETURN_IF_ERROR(MoveToUnlinkedBase(store, link, context, snapshot));
  std::erase_if(links, is_not_earlier);
  if (links.empty() || links.back().base_version < min_version) return std::nullopt;
  return links.back();
}

Result<std::vector<LogRecord>> ReadHistoryRecords(ObjectStore& store, const HistoryLink& link,
                                                  const StoreContext& context,
                                                  const IsAfterTarget& is_after_target) {
  const ByteRange range{link.offset + link.base_size_bytes, link.records_size_bytes};
  using Records = std::vector<LogRecord>;
  const auto make_transfer_context = [&, start_time = GetTime()] {
    StoreContext transfer_context = context;
    if (context.deadline != kNoDeadline) transfer_context.deadline += GetTime() - start_time;
    transfer_context.upload_deadline = kNoDeadline;
    return transfer_context;
  };
  ASSIGN_OR_RETURN(
      Records records,
      ReadSection<Records>(store, link.object_id, range, kRecordsFormat,
                           range.size < kMinTransferBytes ? context : make_transfer_context()));
  LayerId part_id = link.object_id;
  for (uint32_t index = 0; index < link.part_count; ++index) {
    if (is_after_target && !records.empty() &&
        is_after_target(records.back().commit.lsn, records.back().commit.commit_time)) {
      break;
    }
    RETURN_IF_ERROR(GetRuntime().GetMemoryBudget().CheckUsage(MemoryBudget::kWake));
    RETURN_IF_ERROR(CheckNotCancelled(context.stop_token));
    part_id.nonce = link.first_part_nonce + index;
    ASSIGN_OR_RETURN(Records part, ReadSection<Records>(store, part_id, std::nullopt,
                                                        kRecordsFormat, make_transfer_context()));
    std::ranges::move(part, std::back_inserter(records));
  }
  return records;
}

}  // namespace wakedb
