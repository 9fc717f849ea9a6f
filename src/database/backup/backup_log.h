#pragma once

// Each process copies the confirmed log records of all its databases to one backup log in
// `backup_store`. Its segments have the format of log slots. Each is followed by its *receipt*, a
// segment without records that shows what was lost if the first is missing or damaged (B2).

#include "database/backup/backup_record.h"
#include "database/collection/collection_context.h"
#include "log/segment.h"

namespace wakedb {

inline constexpr std::string_view kBackupLogPrefix = "backup-logs/";
// All later slots have as many digits, so a listing is in their order. The logs of release 0.4.0
// start at slot 0, and have no receipts.
inline constexpr SlotNumber kFirstBackupSlot = 1'000'000'000'000;
// A segment has an even slot, and its receipt the next one.
inline constexpr uint64_t kSlotsPerSegment = 2;
inline constexpr size_t kSegmentReadConcurrency = 64;

// All segments of a log are in one partition, so that one LIST finds them. The key of a
// receipt's slot is that of its segment with a suffix.
std::string MakeBackupSegmentKey(StreamId log_id, SlotNumber slot);

// `stored_runs` has, for each run of records in the segment at `slot`, the consecutive LSNs that
// the log has stored up to its end.
std::string EncodeReceipt(StreamId log_id, SlotNumber slot, std::vector<RecordRange> stored_runs);

// A segment of which a listing has shown the object, the receipt or both.
struct ListedSegment {
  StreamId log_id;
  SlotNumber slot = 0;
  bool has_receipt = false;

  bool ExpectsReceipt() const { return slot >= kFirstBackupSlot; }
  std::string MakeKey() const { return MakeBackupSegmentKey(log_id, slot); }
};

// Returns the context of the next request.
using StoreContextSource = std::function<StoreContext()>;

// Calls `visit_page` for each listing of the segments in `range`.
Status ListSegments(ObjectStore& store, StreamId log_id, const BackupSlotRange& range,
                    const StoreContextSource& make_context,
                    const std::function<Status(std::span<const ListedSegment>)>& visit_page);

// Its `chunk_bytes` may be a prefix. A missing object is kEmpty.
Result<SlotContent> ReadSegmentHeader(ObjectStore& store, StreamId log_id, SlotNumber slot,
                                      const StoreContext& context);
// Returns the `stored_runs` of the segment's receipt, or nothing if that is missing or damaged.
Result<std::optional<std::vector<RecordRange>>> ReadReceipt(ObjectStore& store,
                                                            const ListedSegment& segment,
                                                            const StoreContext& context);

Result<bool> IsBackupLogEmpty(ObjectStore& store, StreamId log_id, const StoreContext& context);

// Overwrites the database's chunks in the logs that its record names with zeros. It stores its
// progress in the record, so a call after a timeout continues.
Status EraseBackupTail(ObjectStore& store, StoredBackup& stored, const StoreContext& context);

// B4: deletes those of the log's `objects` that no backup needs, and removes the chunks of erased
// backups from the others.
Status CollectBackupLog(const CollectionContext& context, StreamId log_id,
                        std::span<const ObjectInfo> objects);

}  // namespace wakedb
