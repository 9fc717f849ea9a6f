#pragma once

// What accompanies a query and its response between nodes (PeerMethod::kExecuteProgram).

#include <string>
#include <variant>

#include "cluster/node_info.h"
#include "database/api/session.h"
#include "database/common/request_tickets.h"
#include "database/common/round_counts.h"
#include "log/stream_recovery.h"
#include "log/stream_writer.h"
#include "runtime/runtime.h"
#include "sql/connection.h"

namespace wakedb {

// Names the connection that a primary keeps for a session. It is valid for one query.
struct BindingHandle {
  NodeInfo node;
  UniqueId id;

  WAKEDB_FIELDS(node, id)
};

// What a session carries from one query to the next.
struct SessionState {
  PortableState portable;
  std::optional<BindingHandle> binding;

  WAKEDB_FIELDS(portable, binding)
};

// How the next node may route a query that it cannot execute.
struct RouteFlags {
  bool may_use_hint = true;
  // The sender chose this node by placement or from the manifest, so it does not consult placement.
  bool is_placed = false;

  WAKEDB_FIELDS(may_use_hint, is_placed)
};

struct QueryEnvelope {
  std::string database_name;
  // The request's requirement combined with the session's token.
  Freshness freshness;
  SessionState session;
  // IsStatelessRead() holds and the session has no binding.
  bool is_stateless_read = false;
  bool streams_results = false;
  RouteFlags route;
  // The program probably opens a concurrent transaction, and its primary is in another region.
  bool prefers_replica_transaction = false;
  // If not empty, the program continues the transaction of a QueryTransfer.
  std::string transaction_log;
  // The setting of the node that handles the query. It is not serialized.
  bool trusts_leases = true;

  WAKEDB_FIELDS(database_name, freshness, session, is_stateless_read, streams_results, route)
  WAKEDB_FIELDS_V4(prefers_replica_transaction, transaction_log)
};

// A query on the node that currently handles it.
struct ActiveQuery {
  const QueryEnvelope& envelope;
  const QueryRequest& request;
  const ResultSink* result_sink = nullptr;
  // When the query reached this node, which is never before it reached the cluster.
  TimePoint arrival_time;
  // Limit on everything before the program starts.
  TimePoint deadline;
  // The router adds them to the outcome.
  mutable RoundCounts routing_rounds;
  mutable TicketState tickets;

  bool IsIdempotent() const {
    return envelope.is_stateless_read || (request.is_read_only && envelope.transaction_log.empty());
  }
  bool IsLinearizable() const { return envelope.freshness.max_staleness == Duration::zero(); }

  // F7. Without `trust_leases`, the query may have been sent after the end of any lease.
  WallTime GetSendTime() const {
    constexpr WallTime kLatestSendTime = WallTime::max() - 1us;
    return envelope.trusts_leases ? envelope.freshness.send_time : kLatestSendTime;
  }
  RequestTimes GetTimes() const { return {GetSendTime(), arrival_time}; }

  // Returns `bound` on a clock that is as slow as the protocol allows.
  static Duration ToLocalBound(Duration bound) {
    return bound / 100 * (100 - kClockRateMarginPercent);
  }
  Duration GetLocalBound() const { return ToLocalBound(*envelope.freshness.max_staleness); }

  // Whether a copy that is fresh as of `time` satisfies the staleness bound. The minimum time
  // means that nothing is known about the copy yet. A proof that rests on another node's lease ends
  // at `lease_expiry`.
  bool AcceptsFreshTime(TimePoint time, WallTime lease_expiry = WallTime::max()) const {
    const Freshness& freshness = envelope.freshness;
    if (!IsWithinBound(time, freshness.max_staleness)) return false;
    if (!freshness.max_staleness || GetSendTime() == WallTime()) return true;
    // F7.
    const WallTime required_time =
        GetSendTime() - std::chrono::floor<WallTime::duration>(GetLocalBound());
    return (time >= arrival_time && required_time < lease_expiry) ||
           CoversSendTime(time, *freshness.max_staleness);
  }
  // F7: whether a copy that is fresh as of `time` is within `bound` by the sender's clock.
  bool CoversSendTime(TimePoint time, Duration bound) const {
    const Duration remaining_time = ToLocalBound(bound) - (GetTime() - time);
    return GetSendTime() <= GetWallTime() + std::chrono::floor<WallTime::duration>(remaining_time);
  }
  // By this node's clocks alone.
  bool IsWithinBound(TimePoint time, std::optional<Duration> bound) const {
    if (time == TimePoint::min()) return false;
    if (!bound || time >= arrival_time) return true;
    return arrival_time - time <= ToLocalBound(*bound) &&
           time >= GetRuntime().DetectLastClockStep();
  }
};

// The transactions that distant nodes should open on their replicas.
enum class ReplicaTransactions : uint8_t { kNone, kExplicit, kAll, kMaxValue = kAll };

struct QueryAnswer {
  QueryResponse response;
  SessionState session;
  // The database's reads overload the answering node, so the session's node should replicate it.
  bool is_hot = false;
  // Set by a primary when it opens or upgrades a transaction.
  std::optional<ReplicaTransactions> replica_transactions;
  // Set by a primary that binds the session: Connection::HasTemporaryState().
  std::optional<bool> has_temporary_state;

  WAKEDB_FIELDS(response, session, is_hot)
  WAKEDB_FIELDS_V4(replica_transactions)
  WAKEDB_FIELDS_V5(has_temporary_state)
};

// The query was not executed. The node that holds the session sends it to `node`.
struct QueryRedirect {
  NodeInfo node;
  RouteFlags route;
  // The session's node may send later queries for the primary straight to `node`.
  bool locates_primary = false;
  RoundCounts routing_rounds;

  WAKEDB_FIELDS(node, route, locates_primary)
  WAKEDB_FIELDS_V2(routing_rounds)
};

// The query was not executed, and a replica has ended the session's binding. The node that holds
// the session sends the query to the primary, with this log. Format level 4.
struct QueryTransfer {
  std::string transaction_log;

  WAKEDB_FIELDS(transaction_log)
};

using QueryOutcome = std::variant<QueryAnswer, QueryRedirect, QueryTransfer>;

}  // namespace wakedb
