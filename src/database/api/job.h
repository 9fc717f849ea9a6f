#pragma once

// The stored state of long-running administrative work (docs/formats/storage.md#jobs).

#include <string>
#include <variant>
#include <vector>

#include "base/envelope.h"
#include "base/identifiers.h"
#include "base/time.h"
#include "database/api/database_settings.h"
#include "storage/stored_snapshot.h"

namespace wakedb {

using JobId = UniqueId;

// Every state but kRunning is final.
enum class JobState : uint8_t { kRunning, kSucceeded, kFailed, kCancelled, kMaxValue = kCancelled };

// A database that will never be live again (P1).
struct PurgeTarget {
  std::string name;
  DatabaseId database_id;
  // One of its storage ids, and the region whose bucket has that id's objects.
  StorageId storage_id;
  std::string home_region;
  // If it is empty, the log of every bucket may have the database's records.
  std::string primary_region;

  WAKEDB_FIELDS(name, database_id, storage_id, home_region, primary_region)
};

struct StorageLocation {
  // Empty for the default bucket.
  std::string region;
  StorageId storage_id;

  bool operator==(const StorageLocation&) const = default;
  WAKEDB_FIELDS(region, storage_id)
};

struct PurgeTask {
  PurgeTarget target;
  // If set, the job has the database's id. Otherwise garbage collection has started it at the end
  // of the retention period, and forks keep the layers that they share.
  bool is_requested = true;
  // The storage ids of the database, and of the unfinished forks that the job has cancelled.
  std::vector<StorageLocation> locations;
  // The end of the first complete pass over all `locations`, or zero.
  WallTime erasure_time;
  // The forks that still pinned one of its layers after the grace period (P6).
  uint64_t fork_count = 0;
  // The nodes that were down during the last pass, which therefore did not reach their caches.
  std::vector<std::string> absent_node_ids;

  WAKEDB_FIELDS(target, is_requested, locations, erasure_time, fork_count, absent_node_ids)
};

enum class FleetJobKind : uint8_t { kMigrate, kPatch, kDelete, kPurge, kMaxValue = kPurge };

struct Migration {
  // A database applies each name once.
  std::string name;
  std::string sql;

  WAKEDB_FIELDS(name, sql)
};

struct FleetJobRequest {
  FleetJobKind kind = FleetJobKind::kMigrate;
  DatabaseSelector selector;
  Migration migration;
  // For kPatch.
  DatabaseSettings settings;
  // The job only counts and lists its databases.
  bool is_dry_run = false;
  // How many databases it works on at once. 0 selects the default.
  uint64_t concurrency = 0;
  // The prefix to which the requester's token is limited. It is empty for the operator.
  std::string token_prefix;

  WAKEDB_FIELDS(kind, selector, migration, settings, is_dry_run, concurrency)
  WAKEDB_FIELDS_V5(token_prefix)
};

enum class FleetPhase : uint8_t {
  kSelectingLive,
  kSelectingDeleted,  // Only for a purge.
  kRunning,
  kWaitingForPurges,  // Only for a purge.
  kMaxValue = kWaitingForPurges
};

// It only advances.
struct FleetPosition {
  FleetPhase phase = FleetPhase::kSelectingLive;
  // Of the selection's listing.
  std::string cursor;
  // The next database, after the selection.
  uint64_t selection_index = 0;
  uint64_t offset = 0;

  bool operator==(const FleetPosition&) const = default;
  WAKEDB_FIELDS(phase, cursor, selection_index, offset)
};

struct JobFailure {
  std::string database_name;
  std::string error;

  WAKEDB_FIELDS(database_name, error)
};

// The limit of FleetTask::selected_names and FleetTask::failures.
inline constexpr size_t kMaxListedDatabaseCount = 1000;

struct FleetTask {
  FleetJobRequest request;
  // The incarnation of the process that runs it, or zero. Safety does not depend on it (J2).
  UniqueId worker_id;
  FleetPosition position;
  // The objects that list its databases.
  std::vector<UniqueId> selection_ids;
  // Only for a dry run.
  std::vector<std::string> selected_names;
  std::vector<JobFailure> failures;

  WAKEDB_FIELDS(request, worker_id, position, selection_ids, selected_names, failures)
};

struct Job {
  static constexpr ObjectFormat kFormat = {"WKJB", 1};

  JobId id;
  JobState state = JobState::kRunning;
  WallTime creation_time;
  // The reconciler runs the next step from this time on, or at once if it is zero. In a final
  // state, the time of the end.
  WallTime due_time;
  // In databases.
  uint64_t total_count = 0;
  uint64_t done_count = 0;
  uint64_t failed_count = 0;
  // Of the last step, which will be repeated. Empty if it succeeded.
  std::string last_error;
  // Each kind of job is one alternative.
  std::variant<PurgeTask, FleetTask> task;

  bool IsRunning() const { return state == JobState::kRunning; }

  WAKEDB_FIELDS(id, state, creation_time, due_time, total_count, done_count, failed_count,
                last_error, task)
};

struct JobListing {
  std::vector<Job> jobs;
  // The `start_after` of the next page, if there is one.
  std::optional<std::string> next_cursor;
};

}  // namespace wakedb
