#pragma once

#include "base/log_rate_limiter.h"
#include "database/balancing/read_spreader.h"
#include "database/common/admission_controller.h"
#include "database/common/hint_cache.h"
#include "database/primary/primary_executor.h"
#include "database/primary/primary_resolver.h"
#include "database/replication/replica_executor.h"
#include "database/replication/replica_manager.h"
#include "database/replication/replica_transaction_executor.h"

namespace wakedb {

// Brings each query to a node that can execute it. A node that cannot answers with a redirect, so
// only the session's node ever sends a query, and it alone decides whether a retry is safe.
// Thread-safe.
class QueryRouter {
 public:
  QueryRouter(const NodeContext& node, Catalog& catalog, PrimaryManager& primaries,
              PrimaryResolver& resolver, ReplicaManager& replicas,
              PrimaryExecutor& primary_executor)
      : node_(node),
        catalog_(catalog),
        primaries_(primaries),
        resolver_(resolver),
        replicas_(replicas),
        primary_executor_(primary_executor) {}

  ReplicaTransactionExecutor& GetReplicaTransactions() { return replica_transactions_; }

  // On the session's node. Follows redirects, and retries what neither took effect nor may
  // have made a node fail.
  Result<QueryAnswer> RouteQuery(QueryEnvelope& envelope, const QueryRequest& request,
                                 const ResultSink* result_sink);

  // The handler of PeerMethod::kExecuteProgram.
  Result<std::string> HandlePeerQuery(std::string_view message, const ByteSink& chunk_sink,
                                      const std::stop_token& stop_token);

  // The handler of PeerMethod::kRefreshBinding.
  Result<std::string> HandleBindingRefresh(std::string_view message);

  // Rolls back the sessions that have timed out or lost their database. Called periodically.
  void ExpireBindings();

  // Whether this node has a copy of the database or a hint of its primary.
  bool HasRoute(const std::string& name);
  void InvalidateRoute(const std::string& name) { remote_primaries_.EraseHint(name); }
  ReadSpreader& GetReadSpreader() { return read_spreader_; }

  // Names this node as the origin of `response`.
  void SetLocalOrigin(QueryResponse& response) const;

 private:
  // Returns null if there is no usable hint.
  NodeRef FindPrimaryHint(const std::string& name);
  bool PrefersReplicaTransaction(const QueryEnvelope& envelope, const QueryRequest& request);
  void RecordReplicaTransactions(const std::string& name, const QueryAnswer& answer);
  // Wraps `sink`, unless it is null. Every call sets `has_streamed`.
  std::optional<ResultSink> MakeTrackingSink(const ResultSink* sink, bool& has_streamed) const;
  Result<QueryAnswer> RouteWithRetries(QueryEnvelope& envelope, const QueryRequest& request,
                                       const ResultSink* result_sink, TimePoint now);
  Result<QueryAnswer> FollowRedirects(QueryEnvelope& envelope, const ActiveQuery& query);
  Result<QueryOutcome> SendQuery(const NodeInfo& target, const ActiveQuery& query,
                                 const ResponseTimeout& timeout = {});
  // Executes the query on this node, or says where to send it.
  Result<QueryOutcome> DispatchQuery(const ActiveQuery& query);
  Result<QueryOutcome> DispatchAdmittedQuery(const ActiveQuery& query);
  Result<QueryOutcome> DispatchByManifest(const ActiveQuery& query, bool may_use_replica);
  Result<QueryOutcome> MakeLocalOutcome(Result<QueryAnswer> answer) const;
  Result<QueryOutcome> AddLocalOrigin(Result<QueryOutcome> outcome) const;
  // Sends a replica's read to the primary once. Unlike after a redirect, the replica can still
  // execute it: this returns nothing if the attempt has failed or timed out before any result.
  std::optional<Result<QueryOutcome>> TryForwardRead(const ActiveQuery& query,
                                                     const ResponseTimeout& timeout);

  const NodeContext& node_;
  Catalog& catalog_;
  PrimaryManager& primaries_;
  PrimaryResolver& resolver_;
  ReplicaManager& replicas_;
  PrimaryExecutor& primary_executor_;
  ReplicaExecutor replica_executor_{node_};
  ReplicaTransactionExecutor replica_transactions_{node_};
  ReadSpreader read_spreader_{node_, replicas_};
  const AdmissionController admission_{node_};
  // Primaries that placement in this region does not find.
  HintCache<NodeRef> remote_primaries_;
  // What distant primaries last said, unless that was ReplicaTransactions::kExplicit.
  HintCache<ReplicaTransactions> transaction_hints_;
  LogRateLimiter slow_query_limiter_;
};

}  // namespace wakedb
