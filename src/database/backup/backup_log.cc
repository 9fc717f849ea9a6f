#include "database/backup/backup_log.h"

#include <algorithm>
#include <map>

#include "base/decimal.h"
#include "database/common/retry.h"
#include "log/segment.h"
#include "runtime/sync.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr size_t kListPageSize = 1000;
constexpr size_t kReadConcurrency = 64;
// The header of a segment with a few hundred databases.
constexpr size_t kFirstReadBytes = 16 * kKiB;

struct SegmentName {
  StreamId log_id;
  SlotNumber slot = 0;

  std::string MakeKey() const { return MakeBackupSegmentKey(log_id, slot); }
};

std::string MakeLogPrefix(StreamId log_id) {
  return AddPartitionPrefix(log_id.low % kPartitionCount,
                            fmt::format("{}{}/", kBackupLogPrefix, log_id.ToString()));
}

std::optional<SlotNumber> ParseSlot(std::string_view path) {
  return ParseDecimal<uint64_t>(path.substr(path.rfind('/') + 1));
}

// Its `chunk_bytes` may be a prefix. A segment that has been collected is kEmpty.
Result<SlotContent> ReadSegmentHeader(ObjectStore& store, const SegmentName& name,
                                      const StoreContext& context) {
  for (uint64_t size_bytes = kFirstReadBytes;; size_bytes *= 16) {
    Result<StoredObject> object =
        store.GetObject(name.MakeKey(), ByteRange{0, size_bytes}, context);
    if (object.HasError(ErrorCode::kNotFound)) return SlotContent();
    RETURN_IF_ERROR(object);
    const bool is_complete = object->bytes.size() < size_bytes;
    SlotContent segment = DecodeSlot(std::move(object->bytes), name.log_id, name.slot);
    if (segment.kind != SlotKind::kDamaged || is_complete) return segment;
  }
}

// Visits the segments of all logs that `record` names, concurrently.
Status VisitSegments(
    ObjectStore& store, const BackupRecord& record, const StoreContext& context,
    const std::function<Status(const SegmentName&, const SlotContent&)>& visit_segment) {
  std::vector<SegmentName> names;
  RETURN_IF_ERROR(RunConcurrently(record.logs.size(), kReadConcurrency, [&](size_t index) {
    const StreamId log_id = record.logs[index].log_id;
    for (std::string cursor;;) {
      const auto listing = store.ListObjects(MakeLogPrefix(log_id), cursor, kListPageSize, context);
      if (!listing) return Status(std::unexpected(listing.error()));
      for (const ObjectInfo& object : listing->objects) {
        if (const auto slot = ParseSlot(object.key)) names.push_back({log_id, *slot});
      }
      if (!listing->is_truncated) return Status();
      cursor = listing->objects.back().key;
    }
  }));
  return RunConcurrently(names.size(), kReadConcurrency, [&](size_t index) -> Status {
    ASSIGN_OR_RETURN(const SlotContent segment, ReadSegmentHeader(store, names[index], context));
    return visit_segment(names[index], segment);
  });
}

Result<std::vector<RecordRef>> ReadChunk(ObjectStore& store, const SegmentName& name,
                                         const SlotContent& segment, size_t index,
                                         const StoreContext& context) {
  const ChunkInfo& chunk = segment.header.chunks[index];
  if (SliceBytes(segment.chunk_bytes, {chunk.offset, chunk.size}).size() == chunk.size)
    return DecodeChunk(segment, index);
  RETURN_IF_ERROR(GetRuntime().GetMemoryBudget().CheckUsage(MemoryBudget::kWake));
  const Result<StoredObject> object = store.GetObject(
      name.MakeKey(), ByteRange{segment.body_offset + chunk.offset, chunk.size}, context);
  if (object.HasError(ErrorCode::kNotFound)) return {};
  RETURN_IF_ERROR(object);
  return DecodeChunkFrame(segment.header, index, object->bytes);
}

Status EraseSegmentChunks(ObjectStore& store, const SegmentName& name,
                          std::span<const DatabaseId> database_ids, const StoreContext& context) {
  return RetryUntilDeadline(context.deadline, ErrorCode::kUnavailable, [&]() -> Status {
    Result<StoredObject> object = store.GetObject(name.MakeKey(), std::nullopt, context);
    if (object.HasError(ErrorCode::kNotFound)) return {};
    RETURN_IF_ERROR(object);
    bool has_changed = false;
    for (const DatabaseId database_id : database_ids)
      has_changed |= EraseChunks(object->bytes, name.log_id, name.slot, database_id);
    if (!has_changed) return {};
    RETURN_IF_ERROR(store.PutObject(name.MakeKey(), ShareBytes(std::move(object->bytes)),
                                    PutCondition::RequireEtag(object->etag), context));
    return {};
  });
}

}  // namespace

std::string MakeBackupSegmentKey(StreamId log_id, SlotNumber slot) {
  return MakeLogPrefix(log_id) + std::to_string(slot);
}

Result<BackupTailRecords> ReadBackupTail(ObjectStore& store, const BackupRecord& record,
                                         const StoreContext& context) {
  const Lsn snapshot_lsn = record.manifest.snapshot.commit.lsn;
  BackupTailRecords tail;
  // Committed LSNs are never reused, so any copy of a record serves.
  std::map<Lsn, RecordRef> records_by_lsn;
  std::map<Lsn, Error> errors_by_last_lsn;
  const auto read_segment = [&](const SegmentName& name, const SlotContent& segment) -> Status {
    if (segment.kind == SlotKind::kDamaged)
      tail.damage = MakeError(ErrorCode::kCorrupt, "object {} is damaged", name.MakeKey());
    for (size_t index = 0; index < segment.header.directory.size(); ++index) {
      const RecordRange& range = segment.header.directory[index];
      if (range.database_id != record.database_id || range.last_lsn <= snapshot_lsn) continue;
      Result<std::vector<RecordRef>> records = ReadChunk(store, name, segment, index, context);
      if (records.HasError(ErrorCode::kCorrupt)) {
        errors_by_last_lsn[range.last_lsn] = {
            ErrorCode::kCorrupt, fmt::format("object {} is damaged at LSNs {} to {}",
                                             name.MakeKey(), range.first_lsn, range.last_lsn)};
        continue;
      }
      RETURN_IF_ERROR(records);
      for (const RecordRef& entry : *records) records_by_lsn.emplace(entry->commit.lsn, entry);
    }
    return {};
  };
  RETURN_IF_ERROR(VisitSegments(store, record, context, read_segment));
  Lsn next_lsn = snapshot_lsn + 1;
  for (; records_by_lsn.contains(next_lsn); ++next_lsn)
    tail.records.push_back(records_by_lsn[next_lsn]);
  if (const auto error = errors_by_last_lsn.lower_bound(next_lsn);
      error != errors_by_last_lsn.end())
    tail.damage = std::unexpected(error->second);
  return tail;
}

Result<bool> IsBackupLogEmpty(ObjectStore& store, StreamId log_id, const StoreContext& context) {
  ASSIGN_OR_RETURN(const auto listing, store.ListObjects(MakeLogPrefix(log_id), "", 1, context));
  return listing.objects.empty();
}

Status EraseBackupTail(ObjectStore& store, const BackupRecord& record,
                       const StoreContext& context) {
  return VisitSegments(store, record, context,
                       [&](const SegmentName& name, const SlotContent& segment) -> Status {
                         // Nothing shows which of its bytes are the database's, and no restore can
                         // use the others.
                         if (segment.kind == SlotKind::kDamaged)
                           return store.DeleteObject(name.MakeKey(), context);
                         if (std::ranges::count(segment.header.directory, record.database_id,
                                                &RecordRange::database_id) == 0)
                           return {};
                         return EraseSegmentChunks(store, name, {&record.database_id, 1}, context);
                       });
}

Status CollectBackupLog(const CollectionContext& context, StreamId log_id,
                        std::span<const ObjectInfo> segments) {
  constexpr Lsn kErased = UINT64_MAX;
  ObjectStore& store = context.store;
  // Each record is read after the listing. A backup that starts later has the listed commits in its
  // first snapshot, or its owner copies them again.
  std::map<DatabaseId, Future<Result<Lsn>>> covered_lsns;
  const auto read_covered_lsn = [&](DatabaseId database_id) -> Result<Lsn> {
    const Result<StoredBackup> stored = ReadBackup(store, database_id, context.request);
    // A damaged or lost record may be put back.
    if (stored.HasError(ErrorCode::kCorrupt) || (stored && stored->etag.empty())) return 0;
    RETURN_IF_ERROR(stored);
    return stored->record.IsActive() ? stored->record.GetSnapshotLsn().value_or(0) : kErased;
  };
  return RunConcurrently(segments.size(), kReadConcurrency, [&](size_t index) -> Status {
    const std::optional<SlotNumber> slot = ParseSlot(segments[index].key);
    if (!slot) return {};
    const SegmentName name{log_id, *slot};
    ASSIGN_OR_RETURN(const SlotContent segment, ReadSegmentHeader(store, name, context.request));
    bool is_needed =
        segment.kind == SlotKind::kDamaged &&
        !context.HasElapsed(segments[index].modified_time, context.options.retention_period);
    std::vector<DatabaseId> erased_ids;
    for (const RecordRange& range : segment.header.directory) {
      const auto [entry, is_new] = covered_lsns.try_emplace(range.database_id);
      if (is_new) entry->second.SetValue(read_covered_lsn(range.database_id));
      const Result<Lsn>& covered_lsn = *entry->second.WaitForValue();
      RETURN_IF_ERROR(covered_lsn);
      is_needed |= range.last_lsn > *covered_lsn;
      if (*covered_lsn == kErased) erased_ids.push_back(range.database_id);
    }
    if (!is_needed) return store.DeleteObject(name.MakeKey(), context.request);
    return erased_ids.empty() ? Status()
                              : EraseSegmentChunks(store, name, erased_ids, context.request);
  });
}

}  // namespace wakedb
