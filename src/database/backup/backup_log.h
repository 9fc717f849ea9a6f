#pragma once

// Each process copies the confirmed log records of all its databases to one backup log in
// `backup_store`. Its segments have the format of log slots. Any of them may be absent: a reader
// relies only on consecutive LSNs (B2).

#include "database/backup/backup_record.h"
#include "database/collection/collection_context.h"

namespace wakedb {

inline constexpr std::string_view kBackupLogPrefix = "backup-logs/";

// All segments of a log are in one partition, so that one LIST finds them.
std::string MakeBackupSegmentKey(StreamId log_id, SlotNumber slot);

struct BackupTailRecords {
  // They follow the record's snapshot without a gap.
  std::vector<RecordRef> records;
  // An unreadable object, which may have further commits.
  Status damage;
};

// `record` must have a snapshot.
Result<BackupTailRecords> ReadBackupTail(ObjectStore& store, const BackupRecord& record,
                                         const StoreContext& context);

Result<bool> IsBackupLogEmpty(ObjectStore& store, StreamId log_id, const StoreContext& context);

// Overwrites the database's chunks in the logs that `record` names with zeros.
Status EraseBackupTail(ObjectStore& store, const BackupRecord& record, const StoreContext& context);

// B4: deletes those of the log's `segments` that no backup needs, and removes the chunks of erased
// backups from the others.
Status CollectBackupLog(const CollectionContext& context, StreamId log_id,
                        std::span<const ObjectInfo> segments);

}  // namespace wakedb
