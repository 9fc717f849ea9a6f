#include "database/backup/backup_log.h"

#include <algorithm>
#include <map>

#include "base/decimal.h"
#include "database/common/retry.h"
#include "runtime/sync.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr size_t kListPageSize = 1000;
// The header of a segment with a few hundred databases.
constexpr size_t kFirstReadBytes = 16 * kKiB;
// It replaces a damaged segment whose bytes must be erased, and is read as a damaged one too.
constexpr std::string_view kDamageMarker = "erased damaged segment";
// Release 0.4.0 ignores a key that is no number. It would delete a receipt as an unneeded segment.
constexpr std::string_view kReceiptSuffix = "-receipt";

std::string MakeLogPrefix(StreamId log_id) {
  return AddPartitionPrefix(log_id.low % kPartitionCount,
                            fmt::format("{}{}/", kBackupLogPrefix, log_id.ToString()));
}

// Adds the segment that the object `key` belongs to, unless that is the last of `segments`. Returns
// false if `key` has no slot.
bool AppendSegment(StreamId log_id, std::string_view key, std::vector<ListedSegment>& segments) {
  const bool is_receipt = key.ends_with(kReceiptSuffix);
  if (is_receipt) key.remove_suffix(kReceiptSuffix.size());
  const std::optional<SlotNumber> slot = ParseDecimal<uint64_t>(key.substr(key.rfind('/') + 1));
  if (!slot) return false;
  if (segments.empty() || segments.back().slot != *slot) segments.push_back({log_id, *slot});
  segments.back().has_receipt |= is_receipt;
  return true;
}

// Returns the records that the segment was stored with, or nothing if damage hides that.
Result<std::optional<std::vector<RecordRange>>> ReadDirectory(ObjectStore& store,
                                                              const ListedSegment& segment,
                                                              const StoreContext& context) {
  ASSIGN_OR_RETURN(SlotContent content,
                   ReadSegmentHeader(store, segment.log_id, segment.slot, context));
  if (content.kind == SlotKind::kSegment) return std::move(content.header.directory);
  ASSIGN_OR_RETURN(auto stored_runs, ReadReceipt(store, segment, context));
  if (!stored_runs && content.kind == SlotKind::kEmpty) stored_runs.emplace();
  return stored_runs;
}

// Nothing shows which bytes of a damaged segment are a database's, so all of them are erased. Its
// deletion would hide the damage from the restores of the other databases.
Status EraseSegmentChunks(ObjectStore& store, const ListedSegment& segment,
                          std::span<const DatabaseId> database_ids, const StoreContext& context) {
  return RetryUntilDeadline(context.deadline, ErrorCode::kUnavailable, [&]() -> Status {
    Result<StoredObject> object = store.GetObject(segment.MakeKey(), std::nullopt, context);
    if (object.HasError(ErrorCode::kNotFound)) return {};
    RETURN_IF_ERROR(object);
    std::string& bytes = object->bytes;
    bool has_changed = false;
    for (const DatabaseId database_id : database_ids)
      has_changed |= EraseChunks(bytes, segment.log_id, segment.slot, database_id);
    if (!has_changed) {
      if (bytes == kDamageMarker ||
          DecodeSlot(std::move(bytes), segment.log_id, segment.slot).kind != SlotKind::kDamaged)
        return {};
      bytes = kDamageMarker;
    }
    RETURN_IF_ERROR(store.PutObject(segment.MakeKey(), ShareBytes(std::move(bytes)),
                                    PutCondition::RequireEtag(object->etag), context));
    return {};
  });
}

}  // namespace

std::string MakeBackupSegmentKey(StreamId log_id, SlotNumber slot) {
  const bool is_receipt = slot >= kFirstBackupSlot && slot % kSlotsPerSegment == 1;
  return is_receipt ? fmt::format("{}{}{}", MakeLogPrefix(log_id), slot - 1, kReceiptSuffix)
                    : MakeLogPrefix(log_id) + std::to_string(slot);
}

std::string EncodeReceipt(StreamId log_id, SlotNumber slot, std::vector<RecordRange> stored_runs) {
  return AssembleSegment(
      {.stream_id = log_id, .slot = slot + 1, .previous_directory = std::move(stored_runs)}, {});
}

Status ListSegments(ObjectStore& store, StreamId log_id, const BackupSlotRange& range,
                    const StoreContextSource& make_context,
                    const std::function<Status(std::span<const ListedSegment>)>& visit_page) {
  if (range.first_slot >= range.end_slot) return {};
  const size_t page_size = std::min<uint64_t>(kListPageSize, range.end_slot - range.first_slot);
  std::string cursor =
      range.first_slot > kFirstBackupSlot ? MakeBackupSegmentKey(log_id, range.first_slot - 1) : "";
  for (bool has_next_page = true; has_next_page;) {
    ASSIGN_OR_RETURN(const ObjectListing listing,
                     store.ListObjects(MakeLogPrefix(log_id), cursor, page_size, make_context()));
    has_next_page = listing.is_truncated && !listing.objects.empty();
    if (has_next_page) cursor = listing.objects.back().key;
    std::vector<ListedSegment> segments;
    for (const ObjectInfo& object : listing.objects) AppendSegment(log_id, object.key, segments);
    const auto is_after_range = [&](const ListedSegment& segment) {
      return segment.slot >= range.end_slot;
    };
    if (std::erase_if(segments, is_after_range) > 0) has_next_page = false;
    RETURN_IF_ERROR(visit_page(segments));
  }
  return {};
}

Result<SlotContent> ReadSegmentHeader(ObjectStore& store, StreamId log_id, SlotNumber slot,
                                      const StoreContext& context) {
  for (uint64_t size_bytes = kFirstReadBytes;; size_bytes *= 16) {
    Result<StoredObject> object =
        store.GetObject(MakeBackupSegmentKey(log_id, slot), ByteRange{0, size_bytes}, context);
    if (object.HasError(ErrorCode::kNotFound)) return SlotContent();
    RETURN_IF_ERROR(object);
    const bool is_complete = object->bytes.size() < size_bytes;
    SlotContent segment = DecodeSlot(std::move(object->bytes), log_id, slot);
    if (segment.kind != SlotKind::kDamaged || is_complete) return segment;
  }
}

Result<std::optional<std::vector<RecordRange>>> ReadReceipt(ObjectStore& store,
                                                            const ListedSegment& segment,
                                                            const StoreContext& context) {
  if (!segment.ExpectsReceipt()) return std::nullopt;
  ASSIGN_OR_RETURN(SlotContent receipt,
                   ReadSegmentHeader(store, segment.log_id, segment.slot + 1, context));
  if (receipt.kind != SlotKind::kSegment) return std::nullopt;
  return std::move(receipt.header.previous_directory);
}

Result<bool> IsBackupLogEmpty(ObjectStore& store, StreamId log_id, const StoreContext& context) {
  ASSIGN_OR_RETURN(const auto listing, store.ListObjects(MakeLogPrefix(log_id), "", 1, context));
  return listing.objects.empty();
}

Status EraseBackupTail(ObjectStore& store, StoredBackup& stored, const StoreContext& context) {
  const DatabaseId database_id = stored.record.database_id;
  const auto erase_chunks = [&](const ListedSegment& segment) -> Status {
    ASSIGN_OR_RETURN(const auto directory, ReadDirectory(store, segment, context));
    if (directory && std::ranges::count(*directory, database_id, &RecordRange::database_id) == 0)
      return {};
    return EraseSegmentChunks(store, segment, {&database_id, 1}, context);
  };
  FiberMutex record_mutex;
  const auto erase_page = [&](std::span<const ListedSegment> segments) -> Status {
    RETURN_IF_ERROR(RunConcurrently(segments.size(), kSegmentReadConcurrency,
                                    [&](size_t index) { return erase_chunks(segments[index]); }));
    if (segments.size() <= kSegmentReadConcurrency || !segments.back().ExpectsReceipt()) return {};
    // A log is written in the order of its slots, so none of these can follow.
    const auto store_progress = [&](BackupRecord& record) {
      for (BackupLogEntry& entry : record.logs) {
        if (entry.log_id == segments.back().log_id && entry.HasRanges())
          entry.first_slot = std::max(entry.first_slot, segments.back().slot + kSlotsPerSegment);
      }
      return Status();
    };
    const std::lock_guard lock(record_mutex);
    return UpdateBackup(store, stored, store_progress, context);
  };
  constexpr size_t kLogConcurrency = 16;
  const std::vector<BackupLogEntry> entries = stored.record.logs;
  return RunConcurrently(entries.size(), kLogConcurrency, [&](size_t index) {
    return ListSegments(
        store, entries[index].log_id, entries[index].GetErasureRange(), [&] { return context; },
        erase_page);
  });
}

Status CollectBackupLog(const CollectionContext& context, StreamId log_id,
                        std::span<const ObjectInfo> objects) {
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
  std::vector<ListedSegment> segments;
  std::set<SlotNumber> expired_slots;
  for (const ObjectInfo& object : objects) {
    if (AppendSegment(log_id, object.key, segments) &&
        context.HasElapsed(object.modified_time, context.options.retention_period))
      expired_slots.insert(segments.back().slot);
  }
  return RunConcurrently(segments.size(), kSegmentReadConcurrency, [&](size_t index) -> Status {
    const ListedSegment& segment = segments[index];
    ASSIGN_OR_RETURN(const auto directory, ReadDirectory(store, segment, context.request));
    // Any backup may need it, and it may have the rows of an erased one.
    if (!directory) {
      return expired_slots.contains(segment.slot)
                 ? EraseSegmentChunks(store, segment, {}, context.request)
                 : Status();
    }
    bool is_needed = false;
    std::vector<DatabaseId> erased_ids;
    for (const RecordRange& range : *directory) {
      const auto [entry, is_new] = covered_lsns.try_emplace(range.database_id);
      if (is_new) entry->second.SetValue(read_covered_lsn(range.database_id));
      const Result<Lsn>& covered_lsn = *entry->second.WaitForValue();
      RETURN_IF_ERROR(covered_lsn);
      is_needed |= range.last_lsn > *covered_lsn;
      if (*covered_lsn == kErased) erased_ids.push_back(range.database_id);
    }
    if (is_needed) {
      return erased_ids.empty() ? Status()
                                : EraseSegmentChunks(store, segment, erased_ids, context.request);
    }
    RETURN_IF_ERROR(store.DeleteObject(segment.MakeKey(), context.request));
    if (!segment.has_receipt) return {};
    return store.DeleteObject(MakeBackupSegmentKey(log_id, segment.slot + 1), context.request);
  });
}

}  // namespace wakedb
