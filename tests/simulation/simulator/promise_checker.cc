#include "tests/simulation/simulator/promise_checker.h"

#include <spdlog/spdlog.h>

namespace wakedb {

void PromiseChecker::CheckFreshness(const SentRequest& request, const CommitToken& token) {
  DatabaseHistory& database = databases_[token.database_id];
  if (database.name.empty()) database.name = request.database_name;
  if (database.name != request.database_name) {
    ReportViolation(
        fmt::format("wrong database: {} answered for {}", database.name, request.database_name));
  }
  const std::optional<Duration>& max_staleness = request.freshness.max_staleness;
  const std::optional<CommitToken>& min_token = request.freshness.min_token;
  if (min_token && (min_token->database_id != token.database_id || min_token->lsn > token.lsn)) {
    ReportViolation(fmt::format("ignored token: got {}, expected at least {}", token.ToString(),
                                min_token->ToString()));
  }
  if (!max_staleness) return;
  const TimePoint fresh_time = request.send_time - *max_staleness;
  // An acknowledgement at that very instant may be concurrent with the request.
  const Lsn expected_lsn = std::prev(database.acknowledged_lsns.lower_bound(fresh_time))->second;
  if (token.lsn < expected_lsn) {
    ReportViolation(
        fmt::format("stale read: {} at LSN {}, expected at least {} for a bound of {} ms",
                    database.name, token.lsn, expected_lsn, ToMilliseconds(*max_staleness)));
  }
  if (database.deletion_time <= fresh_time) {
    ReportViolation(
        fmt::format("deleted database: {} answered with {}", database.name, token.ToString()));
  }
}

void PromiseChecker::CheckError(const SentRequest& request, const Error& error) {
  if (IsRetryable(error.code) || error.code == ErrorCode::kOutcomeUnknown ||
      error.code == ErrorCode::kStreamExpired) {
    return;
  }
  const std::optional<DatabaseId> certain_id = FindCertainDatabase(request);
  if (error.code == ErrorCode::kNotFound && !certain_id) return;
  const std::optional<CommitToken>& token = request.freshness.min_token;
  if (error.code == ErrorCode::kInvalidArgument && error.message.contains("does not belong") &&
      token && token->database_id != certain_id) {
    return;
  }
  ReportViolation(fmt::format("unexpected error: {} for {}: {}", GetErrorCodeName(error.code),
                              request.database_name, error.message));
}

void PromiseChecker::CheckFinalToken(const CommitToken& token) {
  const DatabaseHistory& database = databases_[token.database_id];
  if (database.writes_by_lsn.upper_bound(token.lsn) == database.writes_by_lsn.end()) return;
  ReportViolation(fmt::format("lost commit: {} ends at LSN {}, but a client saw LSN {}",
                              database.name, token.lsn, database.writes_by_lsn.rbegin()->first));
}

void PromiseChecker::CheckBackupToken(const CommitToken& token, TimePoint time) {
  const Lsn lsn =
      std::prev(databases_[token.database_id].acknowledged_lsns.lower_bound(time))->second;
  if (token.lsn < lsn) {
    ReportViolation(
        fmt::format("lagging backup: it ends at {}, expected LSN {}", token.ToString(), lsn));
  }
}

void PromiseChecker::RecordCommit(const CommitToken& token, WriteId write_id) {
  if (write_id < 0)
    ReportViolation(
        fmt::format("partial transaction: write {} at {}", -write_id, token.ToString()));
  DatabaseHistory& database = databases_[token.database_id];
  const auto [entry, is_new] = database.writes_by_lsn.emplace(token.lsn, write_id);
  if (entry->second != write_id) {
    ReportViolation(fmt::format("divergent history: writes {} and {} at {}", entry->second,
                                write_id, token.ToString()));
  }
  if (!is_new) return;
  if (token.lsn > database.last_lsn) CheckFinalToken({token.database_id, database.last_lsn});
  if (!database.write_ids.insert(write_id).second) {
    ReportViolation(fmt::format("duplicate write: {} again at {}", write_id, token.ToString()));
  }
  committed_writes_.insert(write_id);
  if (refused_writes_.contains(write_id)) RecordRefusal(write_id);
  if (database.fork_point && token.lsn <= database.fork_point->lsn) {
    RecordCommit({database.fork_point->database_id, token.lsn}, write_id);
  }
}

void PromiseChecker::RecordPrefix(DatabaseId database_id, const std::vector<WriteId>& write_ids) {
  for (Lsn lsn = 1; lsn <= write_ids.size(); ++lsn)
    RecordCommit({database_id, lsn}, write_ids[lsn - 1]);
}

void PromiseChecker::RecordAcknowledgement(const CommitToken& token) {
  auto& lsns = databases_[token.database_id].acknowledged_lsns;
  if (token.lsn > lsns.rbegin()->second) lsns[GetTime()] = token.lsn;
}

void PromiseChecker::RecordRefusal(WriteId write_id) {
  refused_writes_.insert(write_id);
  if (committed_writes_.contains(write_id)) {
    ReportViolation(fmt::format("refused write: {} took effect", write_id));
  }
}

void PromiseChecker::RecordCreation(const SentRequest& request, DatabaseId database_id) {
  if (FindCertainDatabase(request)) {
    ReportViolation(fmt::format("duplicate creation: {} already existed", request.database_name));
  }
  MarkEarlierDatabasesDeleted(request);
  databases_[database_id].name = request.database_name;
  NameHistory& name = names_[request.database_name];
  name.created_id = database_id;
  name.creation_send_time = request.send_time;
  name.creation_time = GetTime();
}

void PromiseChecker::RecordFork(const SentRequest& source, const CommitToken& fork_token) {
  const std::optional<CommitToken>& target = source.freshness.min_token;
  if (target && target->lsn != fork_token.lsn) {
    ReportViolation(
        fmt::format("wrong fork point: LSN {}, expected {}", fork_token.lsn, target->lsn));
  }
  const auto source_id = target ? target->database_id : FindCertainDatabase(source);
  if (!source_id) return;
  CheckFreshness(source, {*source_id, fork_token.lsn});
  LinkFork(*source_id, fork_token);
}

void PromiseChecker::LinkFork(DatabaseId source_id, const CommitToken& fork_token) {
  DatabaseHistory& fork = databases_[fork_token.database_id];
  fork.fork_point = {source_id, fork_token.lsn};
  for (const auto& [lsn, write_id] : fork.writes_by_lsn) {
    if (lsn <= fork_token.lsn) RecordCommit({source_id, lsn}, write_id);
  }
}

void PromiseChecker::BeginDeletion(const SentRequest& request) {
  ++names_[request.database_name].pending_deletion_count;
}

void PromiseChecker::EndDeletion(const SentRequest& request, bool is_acknowledged,
                                 const std::vector<DatabaseId>& purged_ids) {
  NameHistory& name = names_[request.database_name];
  --name.pending_deletion_count;
  name.last_deletion_end_time = GetTime();
  if (!is_acknowledged) return;
  MarkEarlierDatabasesDeleted(request);
  // A purge that finds only failed imports succeeds, but deletes no database (R1).
  const auto is_known = [&](DatabaseId id) { return databases_.contains(id); };
  if (purged_ids.empty() || std::ranges::any_of(purged_ids, is_known)) RecordRevocation(request);
}

void PromiseChecker::RecordUndeletion(DatabaseId deleted_id, const CommitToken& token) {
  databases_[deleted_id].last_lsn = token.lsn;
  CheckFinalToken({deleted_id, token.lsn});
  LinkFork(deleted_id, token);
}

void PromiseChecker::RecordPurge(DatabaseId deleted_id) {
  TimePoint& purge_time = databases_[deleted_id].purge_time;
  purge_time = std::min(purge_time, GetTime());
}

void PromiseChecker::CheckNotPurged(const SentRequest& request, DatabaseId deleted_id) {
  if (databases_[deleted_id].purge_time < request.send_time)
    ReportViolation(fmt::format("purged database: {} was undeleted", deleted_id.ToString()));
}

void PromiseChecker::RecordRevocation(const SentRequest& request) {
  TimePoint& revocation_time = names_[request.database_name].first_revocation_time;
  revocation_time = std::min(revocation_time, GetTime());
}

void PromiseChecker::CheckNotRevoked(const SentRequest& request) {
  const TimePoint fresh_time = request.send_time - request.freshness.max_staleness.value();
  if (names_[request.database_name].first_revocation_time < fresh_time)
    ReportViolation(fmt::format("revoked token: {} accepted it", request.database_name));
}

void PromiseChecker::ReportViolation(std::string description) {
  spdlog::error("violation description={:?}", description);
  violations_.push_back(std::move(description));
}

std::optional<DatabaseId> PromiseChecker::FindCertainDatabase(const SentRequest& request) {
  const NameHistory& name = names_[request.database_name];
  if (name.creation_time > request.send_time || name.pending_deletion_count > 0 ||
      name.last_deletion_end_time > name.creation_send_time) {
    return std::nullopt;
  }
  return name.created_id;
}

void PromiseChecker::MarkEarlierDatabasesDeleted(const SentRequest& request) {
  for (auto& [id, database] : databases_) {
    if (database.name == request.database_name && database.first_seen_time <= request.send_time) {
      database.deletion_time = std::min(database.deletion_time, GetTime());
    }
  }
}

}  // namespace wakedb
