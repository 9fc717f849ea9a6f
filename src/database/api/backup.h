#pragma once

// Continuous backups, as the server sees them (docs/backup.md).

#include <optional>
#include <string>
#include <vector>

#include "database/api/freshness.h"

namespace wakedb {

enum class BackupState : uint8_t {
  kActive,
  // The first snapshot is not complete, so nothing can be restored yet.
  kCopying,
  kDisabled,
  // `allowed_regions` lacks `backup_region`.
  kRegionNotAllowed,
  // `backup_store` has not answered.
  kUnknown,
  kMaxValue = kUnknown,
};

struct BackupStatus {
  BackupState state = BackupState::kUnknown;
  // The backup has at least the commits up to this one.
  std::optional<CommitToken> token;
  // An upper bound on the age of the oldest commit that the backup lacks.
  std::optional<Duration> lag;
  // The database was restored, and still reads layers from `backup_store`.
  bool is_restore_pending = false;
};

// What a database's owner knows of its backup.
struct BackupProgress {
  // Absent until the owner has found a snapshot in the backup.
  std::optional<Lsn> lsn;
  // The age of the oldest commit that the owner has not seen there.
  Duration lag{};

  bool operator==(const BackupProgress&) const = default;
  WAKEDB_FIELDS(lsn, lag)
};

struct BackupSelection {
  std::string database_name;
  // Required if several databases of that name have a backup.
  std::optional<DatabaseId> database_id;
  // Selects the last commit at or before it, instead of the backup's last.
  std::optional<WallTime> timestamp;
};

// The commit of the backed-up database whose content a restored one starts with.
struct RestoredCommit {
  CommitToken token;
  WallTime commit_time;
};

struct BackupDescription {
  std::string name;
  DatabaseId database_id;
  std::string primary_region;
  BackupState state = BackupState::kActive;
  // Of its snapshot.
  uint64_t size_bytes = 0;
  WallTime creation_time;
  // Zero unless the database is known to be deleted.
  WallTime deletion_time;
};

struct BackupListing {
  std::vector<BackupDescription> backups;
  std::optional<std::string> next_cursor;
};

}  // namespace wakedb
