#pragma once

#include <map>
#include <set>
#include <vector>

#include "database/api/freshness.h"
#include "runtime/runtime.h"

namespace wakedb {

// Positive, and unique in one simulation. Its negation marks a part of that write's transaction.
using WriteId = int64_t;

// What a client asked of a database, and when.
struct SentRequest {
  std::string database_name;
  // Includes the session's token.
  Freshness freshness;
  TimePoint send_time = GetTime();
};

// Checks the promises from what clients send and receive. Each commit appends one write id to its
// database, so the state at LSN n is a list of n ids. Call it at the instant of each response, in
// a process whose clock is the true simulated time.
class PromiseChecker {
 public:
  // Promises 3 and 4: `token` is as fresh as `request` demands.
  void CheckFreshness(const SentRequest& request, const CommitToken& token);
  // Promise 5: `error` is one that `request` may get while no object is damaged.
  void CheckError(const SentRequest& request, const Error& error);
  // Promise 1: `token`, the database's last, covers every commit that any client has seen.
  void CheckFinalToken(const CommitToken& token);

  // `token`, the last of a backup, covers every commit that was acknowledged before `time`.
  void CheckBackupToken(const CommitToken& token, TimePoint time);

  // Promise 2: all clients see the same write at one LSN, and see no write twice.
  void RecordCommit(const CommitToken& token, WriteId write_id);
  void RecordPrefix(DatabaseId database_id, const std::vector<WriteId>& write_ids);
  // The owner has acknowledged or shown `token`, so later reads must include it.
  void RecordAcknowledgement(const CommitToken& token);
  // The write must never be seen.
  void RecordRefusal(WriteId write_id);

  void RecordCreation(const SentRequest& request, DatabaseId database_id);
  // `source` is the fork as a read of its source.
  void RecordFork(const SentRequest& source, const CommitToken& fork_token);
  void BeginDeletion(const SentRequest& request);
  // `purged_ids` are those of a purge's jobs.
  void EndDeletion(const SentRequest& request, bool is_acknowledged,
                   const std::vector<DatabaseId>& purged_ids = {});

  // `deleted_id` is the database from which the undeleted one with `token` was created.
  void RecordUndeletion(DatabaseId deleted_id, const CommitToken& token);
  void RecordPurge(DatabaseId deleted_id);
  // `request` was sent before its purge was acknowledged, if there was one.
  void CheckNotPurged(const SentRequest& request, DatabaseId deleted_id);

  // A revocation or deletion of the name has been acknowledged.
  void RecordRevocation(const SentRequest& request);
  // `request`, whose authentication token precedes every revocation, has been answered.
  void CheckNotRevoked(const SentRequest& request);

  void ReportViolation(std::string description);
  const std::vector<std::string>& GetViolations() const { return violations_; }

 private:
  struct DatabaseHistory {
    std::string name;
    std::map<Lsn, WriteId> writes_by_lsn;
    std::set<WriteId> write_ids;
    // The LSNs ascend too.
    std::map<TimePoint, Lsn> acknowledged_lsns = {{TimePoint::min(), 0}};
    TimePoint first_seen_time = GetTime();
    // It was deleted at this time or earlier.
    TimePoint deletion_time = TimePoint::max();
    TimePoint purge_time = TimePoint::max();
    // Known once it has been undeleted.
    Lsn last_lsn = std::numeric_limits<Lsn>::max();
    // The commits up to this one are the source's.
    std::optional<CommitToken> fork_point;
  };

  struct NameHistory {
    // Of the last acknowledged creation.
    DatabaseId created_id;
    TimePoint creation_send_time;
    TimePoint creation_time = TimePoint::max();

    size_t pending_deletion_count = 0;
    TimePoint last_deletion_end_time = TimePoint::min();
    TimePoint first_revocation_time = TimePoint::max();
  };

  // Returns the database that has had the name ever since `request` was sent, if that is certain.
  std::optional<DatabaseId> FindCertainDatabase(const SentRequest& request);
  void LinkFork(DatabaseId source_id, const CommitToken& fork_token);
  // For the databases that had the name before `request` was sent.
  void MarkEarlierDatabasesDeleted(const SentRequest& request);

  std::map<DatabaseId, DatabaseHistory> databases_;
  std::map<std::string, NameHistory> names_;
  std::set<WriteId> committed_writes_;
  std::set<WriteId> refused_writes_;
  std::vector<std::string> violations_;
};

}  // namespace wakedb
