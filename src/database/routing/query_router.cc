#include "database/routing/query_router.h"

#include <absl/cleanup/cleanup.h>

#include "base/error_effect.h"
#include "base/metrics.h"
#include "database/common/retry.h"
#include "database/routing/slow_query_log.h"

namespace wakedb {
namespace {

// More redirects than this mean that the nodes' views disagree for the moment.
constexpr int kMaxRedirectCount = 6;

WorkTag ClassifyQuery(const QueryEnvelope& envelope) {
  return {envelope.is_stateless_read ? WorkClass::kRead : WorkClass::kCommit,
          MakeTenantId(envelope.database_name)};
}

// Starts the chunk that holds a result head; no event starts with it.
constexpr std::string_view kHeadMarker = "\xff";
// A large chunk of events is sent in fragments. Each starts with the first
// marker, except for the last.
constexpr char kFragmentMarker = '\xfe';
constexpr char kLastFragmentMarker = '\xfd';
constexpr size_t kMaxFragmentBytes = 8 * kMiB;

Status SendFragments(std::string_view events, const ByteSink& chunk_sink) {
  for (; events.size() > kMaxFragmentBytes; events.remove_prefix(kMaxFragmentBytes))
    RETURN_IF_ERROR(chunk_sink(kFragmentMarker + std::string(events.substr(0, kMaxFragmentBytes))));
  return chunk_sink(kLastFragmentMarker + std::string(events));
}

struct ForwardingOptions {
  Duration timeout{};
  // The id for the binding of the answer, so that the sender can refresh it before it has that.
  std::optional<UniqueId> next_binding_id;
  // F7.
  WallTime send_time;
  RequestTicket ticket;

  WAKEDB_FIELDS(timeout)
  WAKEDB_FIELDS_V3(next_binding_id)
  WAKEDB_FIELDS_V4(send_time)
  WAKEDB_FIELDS_V5(ticket)
};

// The sender's instance has references.
template <typename Envelope = QueryEnvelope, typename Request = QueryRequest>
struct ForwardedQuery {
  Envelope envelope;
  Request request;
  ForwardingOptions options;

  WAKEDB_FIELDS(envelope, request, options)
};

// A program ends while megabytes of its results still await a slow client. Its transaction is not
// idle until the client has them.
void StartBindingRefresh(const NodeContext& node, const NodeInfo& target, UniqueId binding_id,
                         const std::stop_token& stop_token) {
  SpawnFiber([&node, target, binding_id, stop_token] {
    const Duration interval = node.options.idle_transaction_timeout / 4;
    while (true) {
      Future<std::monostate>().WaitForValue(GetTime() + interval, stop_token);
      if (stop_token.stop_requested()) return;
      // If this fails, the binding times out.
      std::ignore = node.peers.CallPeer(target, PeerMethod::kRefreshBinding,
                                        SerializeValue(binding_id), GetTime() + interval, nullptr);
    }
  });
}

WakeIntent GetWakeIntent(const ActiveQuery& query) {
  if (query.envelope.is_stateless_read) return WakeIntent::kRead;
  return CommitsWrite(query.request.program) ? WakeIntent::kCommit : WakeIntent::kTransaction;
}

// Leaves half of the query's remaining time for the lookup.
void WaitForMissingName(const ActiveQuery& query, TimePoint end_time) {
  const TimePoint now = GetTime();
  if (end_time > now) SleepUntil(std::min(end_time, now + (query.deadline - now) / 2));
}

void AddRoutingRounds(const ActiveQuery& query, QueryTiming& timing) {
  timing.store_round_count += query.routing_rounds.store_count;
  timing.cross_region_round_count += query.routing_rounds.cross_region_count;
}

}  // namespace

Result<QueryAnswer> QueryRouter::RouteQuery(QueryEnvelope& envelope, const QueryRequest& request,
                                            const ResultSink* result_sink) {
  const TimePoint start_time = GetTime();
  envelope.prefers_replica_transaction = PrefersReplicaTransaction(envelope, request);
  Result<QueryAnswer> answer = RouteWithRetries(envelope, request, result_sink, start_time);
  envelope.transaction_log = {};
  if (answer && answer->replica_transactions)
    RecordReplicaTransactions(envelope.database_name, *answer);
  const Duration threshold = node_.options.slow_query_threshold;
  if (const Duration duration = GetTime() - start_time; duration >= threshold && threshold > 0s)
    LogSlowQuery(slow_query_limiter_, envelope.database_name, request, duration, answer);
  return answer;
}

bool QueryRouter::PrefersReplicaTransaction(const QueryEnvelope& envelope,
                                            const QueryRequest& request) {
  using enum ReplicaTransactions;
  if (envelope.is_stateless_read || envelope.session.binding || request.is_read_only) return false;
  const BeginKind kind = ClassifyOpeningProgram(request.program);
  if (kind == BeginKind::kNone || node_.GetFormatLevel() < FormatLevel::kV5) return false;
  const NodeRef primary = FindPrimaryHint(envelope.database_name);
  if (!primary || primary->region == node_.GetLocalNode().region) return false;
  const auto hint = transaction_hints_.FindHint(envelope.database_name).value_or(kExplicit);
  return hint != kNone && IsConcurrent(kind, hint == kAll ? TransactionMode::kConcurrent
                                                          : TransactionMode::kLocking);
}

void QueryRouter::RecordReplicaTransactions(const std::string& name, const QueryAnswer& answer) {
  if (answer.response.region == node_.GetLocalNode().region) return;
  if (answer.replica_transactions == ReplicaTransactions::kExplicit) {
    transaction_hints_.EraseHint(name);
  } else if (transaction_hints_.FindHint(name) != answer.replica_transactions) {
    transaction_hints_.StoreHint(name, *answer.replica_transactions);
  }
}

void QueryRouter::ExpireBindings() {
  primary_executor_.GetBindings().ExpireBindings();
  replica_transactions_.GetBindings().ExpireBindings();
}

std::optional<ResultSink> QueryRouter::MakeTrackingSink(const ResultSink* sink,
                                                        bool& has_streamed) const {
  if (sink == nullptr) return std::nullopt;
  ResultSink tracking_sink;
  tracking_sink.write_events = [sink, &has_streamed](std::string_view events) {
    has_streamed = true;
    return sink->write_events(events);
  };
  tracking_sink.write_head = [this, sink, &has_streamed](QueryResponse head) {
    has_streamed = true;
    if (head.node_id.empty()) SetLocalOrigin(head);
    return sink->write_head(std::move(head));
  };
  return tracking_sink;
}

Result<QueryAnswer> QueryRouter::RouteWithRetries(QueryEnvelope& envelope,
                                                  const QueryRequest& request,
                                                  const ResultSink* result_sink, TimePoint now) {
  const WorkScope scope(ClassifyQuery(envelope));
  bool has_streamed = false;
  const std::optional<ResultSink> tracking_sink = MakeTrackingSink(result_sink, has_streamed);
  const ActiveQuery query{envelope, request, tracking_sink ? &*tracking_sink : nullptr, now,
                          now + node_.options.request_timeout};
  envelope.streams_results = result_sink != nullptr;
  envelope.route = {};
  envelope.trusts_leases = node_.options.trust_leases;
  std::string previous_message;
  for (Backoff backoff;;) {
    Result<QueryAnswer> answer = FollowRedirects(envelope, query);
    if (answer) {
      AddRoutingRounds(query, answer->response.timing);
      return answer;
    }
    const ErrorCode code = answer.error().code;
    // A read that was running on a node when it failed may be the cause, and would then make the
    // next node fail too (journal/read-retries.md).
    const bool may_retry = IsRetryable(code);
    if (query.IsIdempotent()) RuleOutCommit(answer.error());
    if (code == ErrorCode::kOverloaded || request.stop_token.stop_requested()) return answer;
    InvalidateRoute(envelope.database_name);
    // The deadline can end the last attempt before that has found the cause.
    std::string& message = answer.error().message;
    if (code == ErrorCode::kUnavailable && GetTime() >= query.deadline &&
        !previous_message.empty() && previous_message != message) {
      message += fmt::format(" (previous attempt: {})", previous_message);
    }
    if (!may_retry || has_streamed || envelope.session.binding ||
        !backoff.WaitBeforeRetry(query.deadline)) {
      return answer;
    }
    previous_message = std::move(message);
    envelope.route = {.may_use_hint = false};
  }
}

Result<QueryAnswer> QueryRouter::FollowRedirects(QueryEnvelope& envelope,
                                                 const ActiveQuery& query) {
  const std::optional<BindingHandle>& binding = envelope.session.binding;
  ASSIGN_OR_RETURN(QueryOutcome outcome,
                   binding ? SendQuery(binding->node, query) : DispatchQuery(query));
  if (auto* const transfer = std::get_if<QueryTransfer>(&outcome); transfer && binding) {
    envelope.session.binding.reset();
    envelope.transaction_log = std::move(transfer->transaction_log);
    // Without its log, the program would run outside its transaction.
    if (envelope.transaction_log.empty())
      return MakeError(ErrorCode::kStreamExpired, "the replica has lost the stream's transaction");
    ASSIGN_OR_RETURN(outcome, DispatchQuery(query));
  }
  for (int redirect_count = 0; redirect_count < kMaxRedirectCount; ++redirect_count) {
    const auto* const redirect = std::get_if<QueryRedirect>(&outcome);
    if (redirect == nullptr) break;
    // A node that was reached as the primary, and redirects, shows that the hint is stale.
    if (!envelope.route.may_use_hint) InvalidateRoute(envelope.database_name);
    envelope.route = redirect->route;
    query.routing_rounds += redirect->routing_rounds;
    if (redirect->locates_primary && redirect->node.id != node_.GetLocalNode().id) {
      remote_primaries_.StoreHint(envelope.database_name,
                                  std::make_shared<const NodeInfo>(redirect->node));
    }
    ASSIGN_OR_RETURN(outcome, SendQuery(redirect->node, query));
  }
  if (auto* const answer = std::get_if<QueryAnswer>(&outcome)) return std::move(*answer);
  return MakeError(ErrorCode::kUnavailable, "no node accepted database {} after {} redirects",
                   envelope.database_name, kMaxRedirectCount);
}

Result<QueryOutcome> QueryRouter::SendQuery(const NodeInfo& target, const ActiveQuery& query,
                                            const ResponseTimeout& timeout) {
  if (target.id == node_.GetLocalNode().id) return DispatchQuery(query);
  // A write that is sent to a paused node ends with an unknown outcome. An unsent one is retried.
  if (node_.membership.IsSuspect(target.id) && !query.envelope.session.binding) {
    ASSIGN_OR_RETURN(const auto permit,
                     admission_.ChargeWaitingQuery(query.envelope.database_name));
    if (node_.membership.WaitWhileSuspect(target.id, query.deadline))
      return MakeError(ErrorCode::kUnavailable, "node {} is down", target.id);
  }
  RETURN_IF_ERROR(CheckNotCancelled(query.request.stop_token));
  // A hint can name an incarnation from before the target's upgrade.
  const FormatLevel level = std::max(target.GetFormatLevel(), node_.GetFormatLevel());
  std::optional<UniqueId> next_binding_id;
  if (query.result_sink && !query.envelope.is_stateless_read) next_binding_id = GenerateUniqueId();
  std::stop_source refresh_source(std::nostopstate);
  const absl::Cleanup stop_refresh = [&] { refresh_source.request_stop(); };
  const RequestTicket ticket = query.IsIdempotent()
                                   ? node_.tickets.SelectTicket(query.tickets, target.incarnation)
                                   : RequestTicket();
  const std::string message = SerializeValue(
      ForwardedQuery<const QueryEnvelope&, const QueryRequest&>{
          query.envelope,
          query.request,
          {query.deadline - GetTime(), next_binding_id, GetWallTime(), ticket}},
      level);
  std::string fragments;
  MemoryReservation fragment_reservation;
  const auto write_chunk = [&](std::string_view chunk) -> Status {
    if (chunk.starts_with(kFragmentMarker) || chunk.starts_with(kLastFragmentMarker)) {
      if (const size_t size = fragments.size() + chunk.size(); !fragment_reservation.GrowTo(size))
        return MakeError(ErrorCode::kOverloaded, "no memory for a result row of {} bytes", size);
      fragments += chunk.substr(1);
      if (chunk.starts_with(kFragmentMarker)) return {};
      return query.result_sink->write_events(std::exchange(fragments, {}));
    }
    if (!chunk.starts_with(kHeadMarker)) return query.result_sink->write_events(chunk);
    chunk.remove_prefix(kHeadMarker.size());
    ASSIGN_OR_RETURN(auto head, DeserializeValue<QueryResponse>(chunk, "result head"));
    return query.result_sink->write_head(std::move(head));
  };
  const ByteSink chunk_sink = [&](std::string_view chunk) {
    if (next_binding_id && !refresh_source.stop_possible()) {
      refresh_source = {};
      StartBindingRefresh(node_, target, *next_binding_id, refresh_source.get_token());
    }
    Status status = write_chunk(chunk);
    // The target runs ahead of the sink, so it may have committed.
    if (!status && !query.IsIdempotent()) SetEffect(status.error(), ErrorEffect::kUnknown);
    return status;
  };
  // The target enforces the statement timeouts, and the connection detects its failure.
  bool is_unanswered = false;
  const Result<std::string> reply = node_.peers.CallPeer(
      target, PeerMethod::kExecuteProgram, message, kNoDeadline,
      query.result_sink ? &chunk_sink : nullptr,
      {query.request.stop_token, query.IsIdempotent(), level, timeout, &is_unanswered});
  if (is_unanswered && !query.tickets.unanswered_incarnation) {
    query.tickets.unanswered_incarnation = target.incarnation;
    query.tickets.unanswered = ticket;
  }
  RETURN_IF_ERROR(reply);
  if (target.region != node_.GetLocalNode().region) ++query.routing_rounds.cross_region_count;
  Result<QueryOutcome> outcome = DeserializeValue<QueryOutcome>(*reply, "query outcome");
  if (!outcome) {
    SetEffect(outcome.error(), ErrorEffect::kUnknown);
  } else if (const auto* redirect = std::get_if<QueryRedirect>(&*outcome)) {
    if (target.region != node_.GetLocalNode().region && redirect->node.region != target.region)
      catalog_.RefreshLocationHint(query.envelope.database_name);
  } else if (const auto* answer = std::get_if<QueryAnswer>(&*outcome); answer && answer->is_hot) {
    read_spreader_.StartServing(query.envelope.database_name);
  }
  return outcome;
}

Result<std::string> QueryRouter::HandlePeerQuery(std::string_view message,
                                                 const ByteSink& chunk_sink,
                                                 const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(auto forwarded, DeserializeValue<ForwardedQuery<>>(message, "forwarded query"));
  auto& [envelope, request, options] = forwarded;
  const auto& [timeout, next_binding_id, send_time, ticket] = options;
  envelope.freshness.send_time = std::max(envelope.freshness.send_time, send_time);
  envelope.trusts_leases = node_.options.trust_leases;
  request.stop_token = stop_token;
  const WorkScope scope(ClassifyQuery(envelope));
  ResourceCharge fiber_charge(Resource::kRequestFibers);
  if (!envelope.session.binding) RETURN_IF_ERROR(fiber_charge.GrowTo(1, envelope.database_name));
  // For the message and its decoded copy.
  MemoryReservation reservation(/*exempt_bytes=*/32 * kKiB);
  RETURN_IF_ERROR(reservation.GrowTo(2 * message.size()));
  reservation.MarkResident();
  std::optional<ResultSink> sink;
  if (envelope.streams_results) {
    const auto write_events = [&](std::string_view events) {
      return events.size() > kMaxFragmentBytes ? SendFragments(events, chunk_sink)
                                               : chunk_sink(events);
    };
    sink = {write_events, [&](QueryResponse head) -> Status {
              if (head.node_id.empty()) SetLocalOrigin(head);
              return chunk_sink(std::string(kHeadMarker) + SerializeValue(head));
            }};
  }
  const TimePoint now = GetTime();
  const TimePoint deadline =
      now + std::clamp(timeout, Duration::zero(), node_.options.request_timeout);
  if (!envelope.session.binding)
    RETURN_IF_ERROR(admission_.AdmitQuery(envelope.database_name, deadline, stop_token));
  // With the wait for admission, even the cheapest reads would seem worth spreading.
  const TimePoint start_time = GetTime();
  const ActiveQuery query{envelope, request, sink ? &*sink : nullptr, now, deadline};
  query.tickets.received = ticket;
  ASSIGN_OR_RETURN(QueryOutcome outcome, DispatchAdmittedQuery(query));
  if (auto* const redirect = std::get_if<QueryRedirect>(&outcome)) {
    redirect->routing_rounds = query.routing_rounds;
  } else if (auto* const answer = std::get_if<QueryAnswer>(&outcome)) {
    AddRoutingRounds(query, answer->response.timing);
    if (auto& binding = answer->session.binding; binding && next_binding_id) {
      const UniqueId id = std::exchange(binding->id, *next_binding_id);
      primary_executor_.GetBindings().RenameBinding(id, binding->id);
      replica_transactions_.GetBindings().RenameBinding(id, binding->id);
    }
  }
  if (auto* const answer = std::get_if<QueryAnswer>(&outcome);
      answer && envelope.is_stateless_read) {
    answer->is_hot = read_spreader_.RecordForwardedRead(
        envelope.database_name, GetTime() - start_time - answer->response.timing.page_wait_time);
  }
  return SerializeValue(outcome, node_.GetFormatLevel());
}

Result<std::string> QueryRouter::HandleBindingRefresh(std::string_view message) {
  ASSIGN_OR_RETURN(const auto binding_id, DeserializeValue<UniqueId>(message, "binding id"));
  const TimePoint expiry_time = GetTime() + node_.options.idle_transaction_timeout;
  primary_executor_.GetBindings().ExtendBinding(binding_id, expiry_time);
  replica_transactions_.GetBindings().ExtendBinding(binding_id, expiry_time);
  return std::string();
}

std::optional<Result<QueryOutcome>> QueryRouter::TryForwardRead(const ActiveQuery& query,
                                                                const ResponseTimeout& timeout) {
  const std::string& name = query.envelope.database_name;
  QueryEnvelope envelope = query.envelope;
  bool has_streamed = false;
  const std::optional<ResultSink> sink = MakeTrackingSink(query.result_sink, has_streamed);
  const ActiveQuery forwarded{envelope, query.request, sink ? &*sink : nullptr, query.arrival_time,
                              query.deadline};
  forwarded.tickets = query.tickets;
  const NodeRef hint = envelope.route.may_use_hint ? FindPrimaryHint(name) : nullptr;
  Result<QueryOutcome> outcome = hint ? QueryOutcome(QueryRedirect{*hint, {.may_use_hint = false}})
                                      : DispatchByManifest(forwarded, /*may_use_replica=*/false);
  // The second redirect finds the node that wakes the database.
  for (int redirect_count = 0; outcome && redirect_count < 2; ++redirect_count) {
    const auto* const redirect = std::get_if<QueryRedirect>(&*outcome);
    if (redirect == nullptr || redirect->node.id == node_.GetLocalNode().id) break;
    if (redirect_count > 0) InvalidateRoute(name);
    envelope.route = redirect->route;
    outcome = SendQuery(redirect->node, forwarded, timeout);
  }
  query.routing_rounds += forwarded.routing_rounds;
  query.tickets = forwarded.tickets;
  if (has_streamed || (outcome && std::holds_alternative<QueryAnswer>(*outcome)))
    return std::make_optional(std::move(outcome));
  InvalidateRoute(name);
  return std::nullopt;
}

Result<QueryOutcome> QueryRouter::DispatchQuery(const ActiveQuery& query) {
  if (!query.envelope.session.binding)
    RETURN_IF_ERROR(admission_.AdmitQuery(query.envelope.database_name, query.deadline,
                                          query.request.stop_token));
  return DispatchAdmittedQuery(query);
}

Result<QueryOutcome> QueryRouter::DispatchAdmittedQuery(const ActiveQuery& query) {
  const QueryEnvelope& envelope = query.envelope;
  const std::string& name = envelope.database_name;
  if (envelope.session.binding) {
    auto outcome = replica_transactions_.TryContinueTransaction(query);
    return outcome ? AddLocalOrigin(*std::move(outcome))
                   : MakeLocalOutcome(primary_executor_.ExecuteBoundQuery(query));
  }
  if (auto primary = primaries_.FindPrimary(name)) {
    std::shared_ptr<void> permit;
    if (primary->GetState() == Primary::State::kClaiming) {
      ASSIGN_OR_RETURN(permit, admission_.ChargeWaitingQuery(name));
      permit = primary->HoldDuringClaim(std::move(permit));
    }
    return MakeLocalOutcome(primary_executor_.ExecuteQuery(std::move(primary), query));
  }

  // A linearizable read needs a round trip to the owner in any case, so it is executed there unless
  // that overloads the owner.
  const bool may_use_replica =
      envelope.prefers_replica_transaction ||
      (envelope.is_stateless_read && envelope.freshness.max_staleness != Duration::zero());
  const bool is_spread =
      envelope.is_stateless_read && read_spreader_.AdmitRead(name, query.arrival_time);
  const auto replica = may_use_replica || is_spread ? replicas_.FindReplica(name) : nullptr;
  if (replica && envelope.prefers_replica_transaction) {
    if (auto outcome = replica_transactions_.TryOpenTransaction(replica, query))
      return AddLocalOrigin(*std::move(outcome));
  } else if (replica) {
    std::optional<Result<QueryOutcome>> forwarded;
    const auto try_forward = [&](const ResponseTimeout& timeout) {
      forwarded = TryForwardRead(query, timeout);
      return forwarded.has_value();
    };
    if (auto answer = replica_executor_.TryExecuteQuery(replica, query, try_forward))
      return MakeLocalOutcome(*std::move(answer));
    if (forwarded) return *std::move(forwarded);
  }

  const NodeInfo& local_node = node_.GetLocalNode();
  const NodeRef hint = envelope.route.may_use_hint ? FindPrimaryHint(name) : nullptr;
  const bool prefers_replica = may_use_replica && hint && hint->region != local_node.region;
  if (!envelope.route.is_placed && (!hint || prefers_replica)) {
    const NodeRef placement = node_.membership.GetPlacement(local_node.region, name);
    if (placement && placement->id != local_node.id) {
      // After a stale hint, the placement replaces it.
      const bool may_use_hint = envelope.route.may_use_hint;
      return QueryRedirect{
          *placement, {.may_use_hint = may_use_hint, .is_placed = true}, !may_use_hint};
    }
  }
  if (!hint) return DispatchByManifest(query, may_use_replica);
  if (prefers_replica) replicas_.StartReplica(name);
  // Only a sender other than this node has yet to learn the hint.
  return QueryRedirect{*hint, {.may_use_hint = false}, envelope.route.is_placed};
}

Result<QueryOutcome> QueryRouter::DispatchByManifest(const ActiveQuery& query,
                                                     bool may_use_replica) {
  const std::string& name = query.envelope.database_name;
  MissingNameLimiter& missing_names = catalog_.GetMissingNames();
  const std::optional<TimePoint> lookup_time = missing_names.FindLookupTime(name);
  if (lookup_time) WaitForMissingName(query, *lookup_time);
  ASSIGN_OR_RETURN(std::shared_ptr<void> permit, admission_.ChargeWaitingQuery(name));
  const TimePoint start_time = GetTime();
  InvalidateRoute(name);
  using enum PrimaryResolver::Requester;
  // After a failed attempt elsewhere, a wake may wait for its admission as long as a new one.
  const bool is_unrouted = query.envelope.route.may_use_hint;
  Result<PrimaryLocation> location = resolver_.ResolvePrimary(
      name, is_unrouted ? kUnroutedQuery : kQuery, query.deadline,
      is_unrouted && !lookup_time ? query.arrival_time : start_time, GetWakeIntent(query));
  if (location.HasError(ErrorCode::kNotFound)) {
    const TimePoint next_lookup_time = missing_names.RecordMiss(name);
    permit.reset();
    // This also slows down a client that never repeats a name.
    if (!lookup_time) WaitForMissingName(query, next_lookup_time);
  } else if (location) {
    if (lookup_time) missing_names.RecordHit(name);
    query.routing_rounds += location->manifest_rounds;
  }
  if (location && location->local_primary) {
    const WorkScope scope(WorkClass::kWake);
    const Duration wake_time = GetTime() - start_time;
    // The claim of a takeover includes the lease wait (T4), and a query can run long after it.
    permit = location->local_primary->HoldDuringClaim(std::move(permit));
    Result<QueryAnswer> answer = primary_executor_.ExecuteQuery(location->local_primary, query);
    if (answer) {
      answer->response.timing.wake_time = wake_time;
      answer->response.timing.store_request_count += location->manifest_rounds.store_count > 0;
    } else {
      location->local_primary->AddUnreportedGet();
    }
    return MakeLocalOutcome(std::move(answer));
  }
  // A replica also serves while the primary region is down.
  const bool is_distant = location ? location->remote_node->region != node_.GetLocalNode().region
                                   : location.HasError(ErrorCode::kUnavailable);
  if (may_use_replica && is_distant) replicas_.StartReplica(name);
  RETURN_IF_ERROR(location);
  remote_primaries_.StoreHint(name, location->remote_node);
  return QueryRedirect{*location->remote_node, {.may_use_hint = false, .is_placed = true}, true};
}

Result<QueryOutcome> QueryRouter::MakeLocalOutcome(Result<QueryAnswer> answer) const {
  if (!answer) return std::unexpected(std::move(answer).error());
  if (answer->response.timing.store_round_count > 0) {
    static auto& miss_count =
        RegisterCounter("wakedb_cache_miss_queries_total",
                        "Queries that waited for a manifest or pages from the store.");
    miss_count.Increment();
  }
  SetLocalOrigin(answer->response);
  return *std::move(answer);
}

Result<QueryOutcome> QueryRouter::AddLocalOrigin(Result<QueryOutcome> outcome) const {
  auto* const answer = outcome ? std::get_if<QueryAnswer>(&*outcome) : nullptr;
  return answer ? MakeLocalOutcome(std::move(*answer)) : std::move(outcome);
}

void QueryRouter::SetLocalOrigin(QueryResponse& response) const {
  response.node_id = node_.GetLocalNode().id;
  response.region = node_.GetLocalNode().region;
}

NodeRef QueryRouter::FindPrimaryHint(const std::string& name) {
  const NodeRef hint = remote_primaries_.FindHint(name).value_or(nullptr);
  // A node without the store accepts a query, and then fails it at its deadline.
  return hint && !node_.membership.IsReplaceable(hint->id) ? hint : nullptr;
}

bool QueryRouter::HasRoute(const std::string& name) {
  return primaries_.FindPrimary(name) || replicas_.FindReplica(name) || FindPrimaryHint(name);
}

}  // namespace wakedb
