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
  // Of the backup that `lsn` refers to. Zero below format level 5.
  StorageId storage_id;
  // Whether `lag` covers every commit after `lsn`. False below format level 5.
  bool is_complete = false;

  bool operator==(const BackupProgress&) const = default;
  WAKEDB_FIELDS(lsn, lag)
  WAKEDB_FIELDS_V5(storage_id, is_complete)
};

// The cluster that has a backup's database.
struct BackupCluster {
  // That of its default bucket. Zero if it is unknown.
  UniqueId id;
  // The URL of that bucket, by which an operator recognizes the cluster.
  std::string store_url;

  bool IsKnown() const { return id != UniqueId(); }
  bool DiffersFrom(const BackupCluster& other) const {
    return IsKnown() && other.IsKnown() && id != other.id;
  }
  std::string FormatId() const { return IsKnown() ? id.ToString() : "unknown"; }

  WAKEDB_FIELDS(id, store_url)
};

struct BackupSelection {
  std::string database_name;
  // Required if several databases of that name have a backup.
  std::optional<DatabaseId> database_id;
  // Selects the last commit at or before it, instead of the backup's last.
  std::optional<WallTime> timestamp;
};

struct BackupDeletion {
  std::string database_name;
  DatabaseId database_id;
  // BackupCluster::FormatId(). It is required for the backup of another cluster.
  std::optional<std::string> cluster_id;
  // Also erases the only copy of a database.
  bool is_forced = false;
  // Makes only the checks.
  bool is_dry_run = false;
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
  std::string data_region;
  BackupCluster cluster;
  // Whether the database is known to be this cluster's.
  bool is_local = false;
  // Only after a probe: the regions of the bucket that fails to return its manifest or its log.
  std::vector<std::string> unavailable_regions;
};

struct BackupListing {
  std::vector<BackupDescription> backups;
  std::optional<std::string> next_cursor;
};

}  // namespace wakedb
