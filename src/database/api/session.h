#pragma once

#include <stop_token>
#include <string>

#include "base/bytes.h"
#include "database/api/freshness.h"
#include "database/api/repeatable_request.h"
#include "database/api/stream_state.h"
#include "sql/connection.h"
#include "sql/pragmas.h"

namespace wakedb {

struct QueryRequest {
  Program program;
  // The strictest requirement of the program's statements. The session adds its own token.
  Freshness freshness;
  // The client may not write.
  bool is_read_only = false;
  // The session ends with this request, so a transaction left open is rolled back.
  bool closes_session = false;
  // When the client's authentication token was issued, or zero if that is unknown. Absent if the
  // database's revocations do not apply to the client.
  std::optional<WallTime> token_issue_time;
  // Only from format level 5.
  std::optional<RepeatableRequest> repeatable;

  // The remaining fields are not serialized.
  // A state that the client has seen elsewhere. Like the session's own token, and unlike
  // `freshness.min_token`, it does not apply to the snapshot of an open transaction.
  std::optional<CommitToken> observed_token;
  // Stopped once no client awaits the response. The request then leaves its queue or stops running,
  // on whichever node has it, and fails as described at Session::ExecuteQuery().
  std::stop_token stop_token;
  // For the log.
  uint64_t request_id = 0;

  WAKEDB_FIELDS(program, freshness, is_read_only, closes_session)
  WAKEDB_FIELDS_V2(token_issue_time)
  WAKEDB_FIELDS_V5(repeatable)
};

// Where a request's time went. The round counts include the nodes that routed it.
struct QueryTiming {
  // Waiting for the database to open. Zero if it was awake.
  Duration wake_time{};
  // Waiting for pages from the store.
  Duration page_wait_time{};
  // Waiting for the log to confirm commits.
  Duration commit_wait_time{};
  // Serial store round trips and GETs, for the wake and the pages.
  uint32_t store_round_count = 0;
  uint32_t store_request_count = 0;
  // Serial round trips to the nodes and buckets of other regions.
  uint32_t cross_region_round_count = 0;
  Duration cpu_time{};
  // What the node fetched of the database's layers while the program ran.
  uint64_t store_read_bytes = 0;

  WAKEDB_FIELDS(wake_time, page_wait_time, commit_wait_time, store_round_count, store_request_count)
  WAKEDB_FIELDS_V2(cross_region_round_count, cpu_time, store_read_bytes)
};

struct QueryResponse {
  // Encoded events (sql/results.h) after those that went to the result sink.
  std::string results;
  // The newest state that the program read or wrote.
  CommitToken token;
  bool is_in_transaction = false;
  // The node that executed the program.
  std::string node_id;
  std::string region;
  bool is_replica = false;
  QueryTiming timing;

  // False if a session that has seen no state answered without its database.
  bool HasToken() const { return token.database_id != CommitToken().database_id; }

  WAKEDB_FIELDS(results, token, is_in_transaction, node_id, region, is_replica, timing)
};

// Receives large results while their program runs.
struct ResultSink {
  // Each chunk holds a whole number of events.
  ByteSink write_events;
  // Called before the first chunk with the executing node and the token so far.
  // A stateless read ends with the same token.
  std::function<Status(QueryResponse head)> write_head = [](const QueryResponse&) {
    return Status();
  };
};

// What a session on any node needs to continue another one.
struct SessionCheckpoint {
  // Also resets the PRAGMA values that end with a transaction.
  void ApplyEvent(StreamEvent event) {
    const bool was_in_transaction = state.IsInTransaction();
    state.ApplyEvent(event);
    if (was_in_transaction && !state.IsInTransaction()) ResetTransactionPragmas(portable.pragmas);
  }

  StreamState state;
  PortableState portable;
  // The newest state that the session has seen.
  std::optional<CommitToken> token;

  bool operator==(const SessionCheckpoint&) const = default;
  WAKEDB_FIELDS(state, portable, token)
};

// One client's stream of programs on one database. It runs each program wherever it belongs, waking
// the database or forwarding to another node as necessary, and retries what is safe to retry.
// Its reads never go backwards and include its own writes. One fiber uses it at a time, on any
// worker. Destroying it rolls back its open transaction without suspending.
class Session {
 public:
  virtual ~Session() = default;

  // Returns, and streams to `result_sink` if that is not null, only results whose state is durable.
  // If any commit of the program may have taken effect, an error is kOutcomeUnknown. Any error
  // rolls back the open transaction. Unless the program was a stateless read, it is a
  // StreamEvent::kProgramFailure, after which StreamState::SelectAction() refuses later calls.
  virtual Result<QueryResponse> ExecuteQuery(const QueryRequest& request,
                                             const ResultSink* result_sink) = 0;

  // For a request that failed without a call of ExecuteQuery(): StreamEvent::kRefusal. Rolls back
  // the open transaction.
  virtual void AbortTransaction() = 0;
  // The same for a request that has failed in any way, followed by StreamState::AcknowledgeError().
  virtual void AcknowledgeError(TransactionPhase request_phase) = 0;

  virtual StreamState GetState() const = 0;
  bool IsInTransaction() const { return GetState().IsInTransaction(); }

  // Whether `program` would be a stateless read now: IsStatelessRead() holds, and the session has
  // neither a transaction nor temporary objects.
  virtual bool RunsAsStatelessRead(const Program& program) const = 0;

  // A result sink may call it too, and gets the state before the program, with the token of the
  // result's head.
  virtual SessionCheckpoint CreateCheckpoint() const = 0;
  // Applies StreamEvent::kResumption to `checkpoint`. The session must be new.
  virtual void RestoreCheckpoint(SessionCheckpoint checkpoint) = 0;
};

}  // namespace wakedb
