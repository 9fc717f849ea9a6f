#pragma once

// The stored state of long-running administrative work (docs/formats/storage.md#jobs).

#include <string>
#include <variant>
#include <vector>

#include "base/envelope.h"
#include "base/identifiers.h"
#include "base/time.h"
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
  std::variant<PurgeTask> task;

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
