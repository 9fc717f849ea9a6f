#include "database/routing/routed_session.h"

#include "base/error_effect.h"
#include "sql/pragmas.h"
#include "sql/program_effects.h"
#include "sql/transaction_control.h"

namespace wakedb {
namespace {

bool HasTemporaryState(const QueryAnswer& answer, const Program& program) {
  // Below format level 5, another node does not report it.
  return answer.has_temporary_state ? *answer.has_temporary_state
                                    : AnalyzeEffects(program).may_create_temporary_state;
}

// Runs the programs that its StreamState admits, and reports their outcomes to it.
class RoutedSession final : public Session {
 public:
  RoutedSession(QueryRouter& router, RevocationTracker& revocations, std::string database_name)
      : router_(router), revocations_(revocations), envelope_{std::move(database_name)} {}

  ~RoutedSession() override { CloseBinding(); }

  Result<QueryResponse> ExecuteQuery(const QueryRequest& request,
                                     const ResultSink* result_sink) override {
    const StreamState initial_state = state_;
    const bool was_aborted = state_.phase == TransactionPhase::kAborted;
    const bool was_bound = envelope_.session.binding.has_value();
    Result<QueryResponse> response = ExecuteAction(request, result_sink);
    if (response || was_aborted || !was_bound || !state_.IsResumable()) return response;
    // The error has rolled the transaction back. A sink's own kStreamExpired comes from a program
    // that has started.
    const bool is_unstarted = !has_streamed_ && response.HasError(ErrorCode::kStreamExpired);
    if (IsRollbackOnly(request.program) || DescribesRollbackOnly(request.program) ||
        (is_unstarted && StartsWithRollback(request.program))) {
      return ExecuteAction(request, result_sink);
    }
    // The expired connection was that of a failed COMMIT, so the stream has lost nothing.
    if (!is_unstarted || !initial_state.IsMovable()) return response;
    state_ = initial_state;
    return ExecuteAction(request, result_sink);
  }

  void AbortTransaction() override {
    if (state_.phase == TransactionPhase::kOpen) CloseBinding();
    state_.ApplyEvent(StreamEvent::kRefusal);
  }

  void AcknowledgeError(TransactionPhase request_phase) override {
    AbortTransaction();
    state_.AcknowledgeError(request_phase);
  }

  StreamState GetState() const override { return state_; }

  bool RunsAsStatelessRead(const Program& program) const override {
    return !envelope_.session.binding && IsStatelessRead(program);
  }

  SessionCheckpoint CreateCheckpoint() const override {
    return {state_, envelope_.session.portable, token_};
  }

  void RestoreCheckpoint(SessionCheckpoint checkpoint) override {
    checkpoint.ApplyEvent(StreamEvent::kResumption);
    state_ = checkpoint.state;
    envelope_.session.portable = std::move(checkpoint.portable);
    token_ = checkpoint.token;
  }

 private:
  Result<QueryResponse> ExecuteAction(const QueryRequest& request, const ResultSink* result_sink) {
    using enum StreamAction;
    ASSIGN_OR_RETURN(const StreamAction action, state_.SelectAction(request.program));
    if (action == kExecute) return ExecuteProgram(request, result_sink);
    if (action == kAnswerLocally) return MakeLocalResponse(request.program);
    state_.ApplyEvent(StreamEvent::kTransactionEnd);
    ResetTransactionPragmas(envelope_.session.portable.pragmas);
    if (action == kRollBackLocally) return MakeLocalResponse(request.program);
    if (action == kEndAndExecute) return ExecuteProgram(request, result_sink);
    // SQLite refuses a ROLLBACK outside a transaction.
    QueryRequest prefixed_request = request;
    Step& rollback = prefixed_request.program.steps.front();
    rollback.kind = Step::Kind::kSequence;
    rollback.sql.insert(0, "BEGIN;");
    return ExecuteProgram(prefixed_request, result_sink);
  }

  QueryResponse MakeLocalResponse(const Program& program) const {
    QueryResponse response{.results = EncodeEmptyResults(program, !state_.IsInTransaction()),
                           .token = token_.value_or(CommitToken())};
    router_.SetLocalOrigin(response);
    return response;
  }

  Result<QueryResponse> ExecuteProgram(const QueryRequest& request, const ResultSink* result_sink) {
    has_streamed_ = false;
    std::optional<ResultSink> recording_sink;
    if (result_sink != nullptr) {
      revocation_refresh_time_ = GetTime() + kMaxRevocationDelay;
      const auto write_events = [&](std::string_view events) -> Status {
        RETURN_IF_ERROR(CheckStreamingAccess(request));
        return result_sink->write_events(events);
      };
      const auto write_head = [&](QueryResponse head) -> Status {
        RETURN_IF_ERROR(CheckReadAccess(request, head));
        has_streamed_ = true;
        // The client sees these rows even if the program then fails.
        RecordToken(head.token);
        return result_sink->write_head(std::move(head));
      };
      recording_sink = {write_events, write_head};
    }
    Result<QueryAnswer> answer = RouteQuery(request, recording_sink ? &*recording_sink : nullptr);
    if (answer.HasError(ErrorCode::kUnauthenticated)) {
      revocations_.StartRefresh(envelope_.database_name);
    } else if (answer) {
      Status access = CheckReadAccess(request, answer->response);
      if (!access) answer = std::unexpected(std::move(access).error());
    }
    if (!answer) {
      if (state_.phase == TransactionPhase::kOpen)
        ResolveUnknownOutcome(request.program, answer.error());
      if (!envelope_.is_stateless_read) state_.ApplyEvent(StreamEvent::kProgramFailure);
      CloseBinding();
      // This error tells the client that its database was replaced. Its next request uses the new
      // one.
      if (token_ && IsForeignTokenError(answer.error(), *token_, envelope_.database_name)) {
        if (!request.freshness.min_token || HasTokenOfOtherDatabase(request))
          SetEffect(answer.error(), ErrorEffect::kRolledBack);
        token_.reset();
      }
      return std::unexpected(std::move(answer).error());
    }
    envelope_.session = std::move(answer->session);
    state_.ApplyEvent(answer->response.is_in_transaction ? StreamEvent::kTransactionResult
                                                         : StreamEvent::kAutocommitResult);
    if (!envelope_.session.binding) {
      state_.ApplyEvent(StreamEvent::kConnectionRelease);
    } else if (state_.IsResumable() && HasTemporaryState(*answer, request.program)) {
      state_.ApplyEvent(StreamEvent::kLocalStateCreation);
    }
    RecordToken(answer->response.token);
    return std::move(answer->response);
  }

  // R6 for a stateless read or a replica's transaction. Any other program ends with its epoch.
  Status CheckReadAccess(const QueryRequest& request, const QueryResponse& response) {
    if (!envelope_.is_stateless_read && !response.is_replica) return {};
    Status access = revocations_.CheckAccess(envelope_.database_name, request.token_issue_time,
                                             response.token.database_id);
    // The name may have had its next database before the request arrived.
    if (!has_streamed_ && access.HasError(ErrorCode::kNotFound))
      access.error().code = ErrorCode::kUnavailable;
    return access;
  }

  // R5 and R6: the client of a streaming read decides how long that outlives its epoch.
  Status CheckStreamingAccess(const QueryRequest& request) {
    const auto database_id = token_ ? std::make_optional(token_->database_id) : std::nullopt;
    if (GetTime() >= revocation_refresh_time_) {
      const TimePoint read_time = GetTime();
      const Status refreshed = revocations_.RefreshEntry(envelope_.database_name, database_id);
      // An outage of the store stops only the reads of revocable tokens.
      if (request.token_issue_time) RETURN_IF_ERROR(refreshed);
      revocation_refresh_time_ = read_time + kMaxRevocationDelay;
    }
    return revocations_.CheckAccess(envelope_.database_name, request.token_issue_time, database_id);
  }

  void RecordToken(const CommitToken& token) {
    if (!token_ || token_->lsn < token.lsn) token_ = token;
  }

  void CloseBinding() {
    if (!envelope_.session.binding) return;
    envelope_.freshness = {};
    SpawnFiber([&router = router_, envelope = envelope_]() mutable {
      // If this fails, the binding times out.
      std::ignore = router.RouteQuery(envelope, {.closes_session = true}, nullptr);
    });
    envelope_.session.binding.reset();
  }

  Result<QueryAnswer> RouteQuery(const QueryRequest& request, const ResultSink* result_sink) {
    envelope_.is_stateless_read = RunsAsStatelessRead(request.program);
    if (HasTokenOfOtherDatabase(request)) RETURN_IF_ERROR(CheckSessionToken(request));
    envelope_.freshness = request.freshness;
    RETURN_IF_ERROR(RaiseRequiredToken(request.observed_token));
    RETURN_IF_ERROR(RaiseRequiredToken(token_));
    Result<QueryAnswer> answer = router_.RouteQuery(envelope_, request, result_sink);
    if (!answer || !envelope_.is_stateless_read) return answer;
    // The guest is not trusted, and could report a transaction that no step has begun.
    const auto begins = [](const Step& step) { return BeginsTransaction(step.sql); };
    if (!std::exchange(answer->response.is_in_transaction, false) ||
        std::ranges::none_of(request.program.steps, begins))
      return answer;
    // Its COMMIT or ROLLBACK has failed, and no node keeps the connection of a stateless read.
    envelope_.is_stateless_read = false;
    if (!has_streamed_) return router_.RouteQuery(envelope_, request, result_sink);
    return MakeError(ErrorCode::kStreamExpired,
                     "the cursor's transaction was rolled back, because its COMMIT or ROLLBACK "
                     "failed");
  }

  bool HasTokenOfOtherDatabase(const QueryRequest& request) const {
    const std::optional<CommitToken>& requested = request.freshness.min_token;
    return token_ && requested && requested->database_id != token_->database_id;
  }

  // Fails if the name has another database than that of `token_`, which only its primary knows.
  Status CheckSessionToken(const QueryRequest& request) {
    QueryEnvelope envelope{envelope_.database_name};
    envelope.is_stateless_read = true;
    envelope.freshness.min_token = token_;
    const QueryRequest empty_request{.is_read_only = true,
                                     .token_issue_time = request.token_issue_time,
                                     .stop_token = request.stop_token};
    RETURN_IF_ERROR(router_.RouteQuery(envelope, empty_request, nullptr));
    return {};
  }

  Status RaiseRequiredToken(const std::optional<CommitToken>& token) {
    if (!token) return {};
    std::optional<CommitToken>& required = envelope_.freshness.min_token;
    if (required && required->database_id != token->database_id) {
      return MakeForeignTokenError(*required, envelope_.database_name);
    }
    if (!required || required->lsn < token->lsn) required = token;
    return {};
  }

  QueryRouter& router_;
  RevocationTracker& revocations_;
  // When the running program must next read the revocation time from the store.
  TimePoint revocation_refresh_time_;
  QueryEnvelope envelope_;
  // The newest state that the session has seen.
  std::optional<CommitToken> token_;
  StreamState state_;
  // Whether the latest program has used its result sink.
  bool has_streamed_ = false;
};

}  // namespace

std::unique_ptr<Session> CreateRoutedSession(QueryRouter& router, RevocationTracker& revocations,
                                             std::string database_name) {
  return std::make_unique<RoutedSession>(router, revocations, std::move(database_name));
}

}  // namespace wakedb
