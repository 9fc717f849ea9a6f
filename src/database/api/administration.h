#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "database/api/backup.h"
#include "database/api/freshness.h"
#include "database/api/job.h"
#include "storage/usage.h"

namespace wakedb {

// Without `token` and `timestamp`, the fork includes every write acknowledged before the request.
struct ForkSource {
  std::string database_name;
  std::optional<CommitToken> token;
  std::optional<WallTime> timestamp;

  WAKEDB_FIELDS(database_name, token, timestamp)
};

struct RestoreReport {
  // The new commit, the commit whose content it has, and the commit that it follows.
  CommitToken token;
  CommitToken restored_token;
  CommitToken previous_token;

  WAKEDB_FIELDS(token, restored_token, previous_token)
};

struct UndeleteRequest {
  // The deleted name and, optionally, an earlier state than its last.
  ForkSource source;
  // Required if several restorable databases had that name.
  std::optional<DatabaseId> database_id;
  // The default is the deleted name.
  std::optional<std::string> new_name;
};

struct ReplicaStatus {
  std::string node_id;
  std::string region;
  CommitToken applied_token;
  // Age of the oldest commit that the replica has not reported as applied.
  Duration lag{};

  WAKEDB_FIELDS(node_id, region, applied_token, lag)
};

struct DatabaseStatus {
  std::string name;
  std::string primary_region;
  // Differs from `primary_region` until the database has been relocated to that region's bucket.
  std::string data_region;
  // Absent while the database sleeps.
  std::optional<std::string> owner_node_id;
  Epoch epoch = 0;
  CommitToken token;
  uint32_t page_size = 0;
  uint64_t size_bytes = 0;
  uint64_t max_size_bytes = 0;
  uint64_t layer_count = 0;
  uint64_t layer_bytes = 0;
  DatabaseCachePolicy cache_policy = DatabaseCachePolicy::kAuto;
  TransactionMode transaction_mode = TransactionMode::kLocking;
  DatabasePolicy policy;
  // The bytes of its layers in the disk cache of its node, or 0 if that was not asked.
  uint64_t cached_bytes = 0;
  uint64_t log_tail_bytes = 0;
  std::vector<ReplicaStatus> replicas;
  // See Manifest::revocation_time.
  WallTime revocation_time;
  Usage usage;
  // False if the database has an owner that was not asked or did not answer. `token` and
  // `size_bytes` are then those of the last flush.
  bool has_current_token = true;
  // See Manifest::usage_months.
  std::vector<UsageMonth> usage_months;
  // Not zero for a deleted database, which only the listing of a month has.
  WallTime deletion_time;
  // Only from InspectDatabase(), on a node with a `backup_store`.
  std::optional<BackupStatus> backup;
  // Only from RestoreBackup().
  std::optional<RestoredCommit> restored_commit;

  // What a listing needs.
  WAKEDB_FIELDS(name, primary_region, data_region, owner_node_id, epoch, token, page_size,
                size_bytes, max_size_bytes, layer_count, layer_bytes, cache_policy,
                transaction_mode, policy, revocation_time, usage, has_current_token, usage_months,
                deletion_time)
};

// The usage during one interval, of the databases that had any.
struct UsageSample {
  std::map<std::string, Usage> usage_by_database;
  std::vector<std::string> missing_node_ids;
};

struct VerificationReport {
  // The state that was verified.
  DatabaseStatus status;
  // A damaged wake pack costs only time, so it is no error.
  std::vector<std::string> damaged_pack_keys;
};

struct ListingFilter {
  DatabaseSelector selector;
  // If set, the listing has the live and deleted databases that were used in this month, with that
  // month's `usage`. See UsageMonth::month_index.
  std::optional<uint32_t> month_index;

  bool operator==(const ListingFilter&) const = default;
  WAKEDB_FIELDS(selector, month_index)
};

struct DatabaseListing {
  // By name, from the manifests alone: without log tails and replicas. A damaged manifest gives a
  // status that has only a name.
  std::vector<DatabaseStatus> databases;
  // The `cursor` of the next page, if there is one.
  std::optional<std::string> next_cursor;
  // The listing omits names whose data is in the buckets of these regions. One of them belongs to
  // the listed region only if its data has yet to follow a move.
  std::vector<std::string> unreachable_regions;

  WAKEDB_FIELDS(databases, next_cursor, unreachable_regions)
};

struct DeletedDatabaseStatus {
  std::string name;
  std::string primary_region;
  // Its last commit.
  CommitToken token;
  uint64_t size_bytes = 0;
  WallTime deletion_time;
  // It is restorable until this time.
  WallTime expiry_time;
  Labels labels;
};

struct DeletedDatabaseListing {
  std::vector<DeletedDatabaseStatus> databases;
  std::optional<std::string> next_cursor;
};

// What a sleep drops on every node. kAll includes the disks and `cache_store`.
enum class CacheDrop : uint8_t { kNone, kMemory, kAll };

// Keeps a request that is executed late from acting on a later state or a later database.
struct RequestConditions {
  // A deletion, purge, restore or change of settings tests it after reading the state to replace.
  std::stop_token stop_token;
  // A deletion or a change of settings acts only on this database.
  std::optional<DatabaseId> database_id;
  // A deletion acts only on a database that has expired by this time.
  std::optional<WallTime> expiry_time;
  // A deletion, purge or change of settings acts only on a database that matches it (D5).
  std::optional<DatabaseSelector> selector;
  // It also acts only on a state that was current while this job was running (J4).
  std::optional<JobId> job_id;
};

// Operations on any database of the cluster. Thread-safe. An unknown database is kNotFound, and a
// name in use is kAlreadyExists.
class Administration {
 public:
  // Called once before the first byte of an export.
  using ExportStartHandler = std::function<Status(uint64_t size_bytes, const CommitToken& token)>;

  virtual ~Administration() = default;

  // Returns a view whose operations obey `conditions`.
  virtual std::unique_ptr<Administration> BindConditions(RequestConditions conditions) = 0;

  virtual Result<DatabaseStatus> CreateDatabase(const std::string& name,
                                                const DatabaseSettings& settings) = 0;
  virtual Result<DatabaseStatus> ForkDatabase(const std::string& name, const ForkSource& source,
                                              const DatabaseSettings& settings) = 0;
  virtual Result<DatabaseStatus> ImportDatabase(const std::string& name, const ByteSource& file,
                                                const DatabaseSettings& settings) = 0;
  // Includes every write acknowledged before the call. Reads the store alone and verifies the
  // checksums of what it reads. Unless `is_raw`, the file's free space has zeros.
  virtual Status ExportDatabase(const std::string& name, const ExportStartHandler& on_start,
                                const ByteSink& sink, bool is_raw) = 0;
  // Like an export, but also verifies superseded pages, wake packs and optionally all that a
  // restore can need.
  virtual Result<VerificationReport> VerifyDatabase(const std::string& name,
                                                    bool includes_history) = 0;

  // Does not wake the database.
  virtual Result<DatabaseStatus> InspectDatabase(const std::string& name) = 0;
  Result<DatabaseListing> ListDatabases(const std::string& cursor, size_t max_count) {
    return ListMatchingDatabases({}, cursor, max_count);
  }
  // `cursor` is empty for the first page. Only a listing of one region succeeds while another
  // region's bucket is unreachable.
  virtual Result<DatabaseListing> ListMatchingDatabases(const ListingFilter& filter,
                                                        const std::string& cursor,
                                                        size_t max_count) = 0;
  // Suspends for `interval`.
  virtual UsageSample SampleUsage(Duration interval) = 0;

  virtual Result<DatabaseStatus> UpdateDatabase(const std::string& name,
                                                const DatabaseSettings& settings) = 0;
  virtual Status SleepDatabase(const std::string& name, CacheDrop cache_drop) = 0;
  // Commits the content of an earlier commit, which `target` selects by token or timestamp. Like
  // any write, it takes effect at most once, and after an error only if that is kOutcomeUnknown.
  virtual Result<RestoreReport> RestoreDatabase(const ForkSource& target) = 0;
  // Ends the authentication tokens that name the database and were issued before the call.
  virtual Result<DatabaseStatus> RevokeTokens(const std::string& name) = 0;

  // Also revokes the name's tokens. The database stays restorable for the retention period. Like
  // DeleteAndPurgeDatabase(), it fails with kAlreadyExists for a database with delete protection.
  virtual Status DeleteDatabase(const std::string& name) = 0;
  // Lists the restorable databases that had `name`, or any name if that is empty.
  virtual Result<DeletedDatabaseListing> ListDeletedDatabases(const std::string& name,
                                                              const std::string& start_after,
                                                              size_t max_count) = 0;
  // Creates a fork of a deleted database.
  virtual Result<DatabaseStatus> UndeleteDatabase(const UndeleteRequest& request) = 0;
  // Erases the deleted database `database_id`, or else all that had `name`. Forks keep their pages.
  // Returns the jobs that finish the purge, or none below format level 4.
  virtual Result<std::vector<Job>> PurgeDeletedDatabases(const std::string& name,
                                                         std::optional<DatabaseId> database_id) = 0;
  // Also erases the live database, if there is one, without reading or flushing it.
  virtual Result<std::vector<Job>> DeleteAndPurgeDatabase(const std::string& name) = 0;

  // Creates a database with the content and the settings of a backup. Its default region is this
  // node's. It refuses every earlier commit token and authentication token.
  virtual Result<DatabaseStatus> RestoreBackup(const std::string& name,
                                               const BackupSelection& selection,
                                               const DatabaseSettings& settings) = 0;
  // Lists the backups of the databases that have had `name`, or any name if that is empty.
  virtual Result<BackupListing> ListBackups(const std::string& name, const std::string& start_after,
                                            size_t max_count, bool probes_databases) = 0;
  // Erases the backup of a deleted database, or of a lost one that a restore has replaced (B9).
  // Returns false while a restore or the backup of a fork still needs some of its layers.
  virtual Result<bool> DeleteBackup(const BackupDeletion& deletion) = 0;

  // Returns once the job is stored. It needs format level 4.
  virtual Result<Job> StartJob(const FleetJobRequest& request) = 0;
  virtual Result<Job> CancelJob(JobId id) = 0;
  virtual Result<Job> InspectJob(JobId id) = 0;
  virtual Result<JobListing> ListJobs(const std::string& start_after, size_t max_count) = 0;
};

}  // namespace wakedb
