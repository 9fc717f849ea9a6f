#pragma once

#include <algorithm>
#include <deque>
#include <map>

#include "database/backup/backup_log.h"

namespace wakedb {

// Reads one database's consecutive commits from the backup logs that its record names (B2). It
// holds only their locations, and one batch of records. Not thread-safe.
class BackupLogReader {
 public:
  // Reads the directories of the segments that may have a commit after `start_lsn`.
  static Result<BackupLogReader> OpenReader(ObjectStore& store, const BackupRecord& record,
                                            Lsn start_lsn, const StoreContextSource& make_context);

  // The last consecutive commit in the directories.
  Lsn GetLastLsn() const { return last_lsn_; }
  // The last one whose loss a later reader would detect.
  Lsn GetLastReportableLsn() const { return last_reportable_lsn_; }
  bool HasRecords() const {
    return !chunks_.empty() && chunks_.front().range.first_lsn <= next_lsn_;
  }
  // Whether the log has a commit that the consecutive ones do not reach.
  bool HasGap() const {
    return std::ranges::any_of(
        chunks_, [&](const Chunk& chunk) { return chunk.range.first_lsn > last_lsn_ + 1; });
  }

  // Returns the next records, and stops once they have `max_bytes`. A missing or damaged chunk ends
  // them without an error.
  Result<std::vector<RecordRef>> ReadRecords(size_t max_bytes,
                                             const StoreContextSource& make_context);
  // Fails with kCorrupt if the commit after the returned records was, or may have been, stored.
  Status CheckIsComplete() const;

 private:
  struct Chunk {
    ListedSegment segment;
    RecordRange range;
    // Its offset is that in the object.
    ChunkInfo info;
    // Absent until it is fetched. Empty if the object is missing.
    std::optional<std::string> frame;
  };

  // Commits that were stored, and that no chunk may provide any more.
  struct Loss {
    Lsn first_lsn = 0;
    Lsn last_lsn = 0;
    std::string description;
  };

  BackupLogReader(ObjectStore& store, DatabaseId database_id, Lsn start_lsn)
      : store_(&store), database_id_(database_id), next_lsn_(start_lsn + 1) {}

  // The kinds of the segments without a readable header, by their index.
  using UnreadableSegments = std::map<size_t, SlotKind>;
  Result<UnreadableSegments> ReadDirectories(std::span<const ListedSegment> segments,
                                             const StoreContextSource& make_context);
  Status FindLosses(std::span<const ListedSegment> segments, const UnreadableSegments& unreadable,
                    const StoreContextSource& make_context);
  Status FetchFrames(size_t max_bytes, const StoreContextSource& make_context);
  void DropFinishedChunks();

  ObjectStore* store_;
  DatabaseId database_id_;
  Lsn next_lsn_;
  Lsn last_lsn_ = 0;
  Lsn last_reportable_lsn_ = 0;
  // By their first LSN. Committed LSNs are never reused, so any copy of a record serves.
  std::deque<Chunk> chunks_;
  std::vector<Loss> losses_;
};

}  // namespace wakedb
