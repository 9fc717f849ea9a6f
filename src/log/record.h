#pragma once

#include <memory>
#include <string>

#include "base/identifiers.h"
#include "base/serialization.h"
#include "base/time.h"

namespace wakedb {

// The state of a database after one commit.
struct CommitInfo {
  Lsn lsn = 0;
  PageNumber page_count = 0;
  // XOR of the checksums of all pages.
  uint64_t database_checksum = 0;
  // The primary's wall clock, made non-decreasing. Only point-in-time restore uses it.
  WallTime commit_time;

  bool operator==(const CommitInfo&) const = default;
  WAKEDB_FIELDS(lsn, page_count, database_checksum, commit_time)
};

enum class RecordKind : uint8_t {
  // The payload holds the deltas of the changed pages.
  kPageChanges,
  // A transaction too large for the log. The payload is a serialized StoredSnapshot that lists
  // every layer of the database after the commit.
  kSnapshot,
  kMaxValue = kSnapshot,
};

// One commit. Its predecessor has LSN `commit.lsn - 1`. src/storage interprets the payload.
struct LogRecord {
  DatabaseId database_id;
  Epoch epoch = 0;
  CommitInfo commit;
  RecordKind kind = RecordKind::kPageChanges;
  std::string payload;

  bool operator==(const LogRecord&) const = default;
  WAKEDB_FIELDS(database_id, epoch, commit, kind, payload)
};

using RecordRef = std::shared_ptr<const LogRecord>;

// The records of one database and epoch from `first_lsn` through `last_lsn`.
struct RecordRange {
  DatabaseId database_id;
  Epoch epoch = 0;
  Lsn first_lsn = 0;
  Lsn last_lsn = 0;

  bool operator==(const RecordRange&) const = default;
  WAKEDB_FIELDS(database_id, epoch, first_lsn, last_lsn)
};

}  // namespace wakedb
