#include "database/routing/routed_session.h"

#include "sql/pragmas.h"
#include "sql/program_effects.h"

namespace wakedb {
namespace {

bool HasOnlySteps(const Program& program, Step::Kind kind) {
  return std::ranges::all_of(program.steps, [&](const Step& step) { return step.kind == kind; });
}

// The authority on whether the client of a stream has a transaction, on every transport.
class RoutedSession final : public Session {
 public:
  RoutedSession(QueryRouter& router, RevocationTracker& revocations, std::string database_name)
      : router_(router), revocations_(revocations), envelope_{std::move(database_name)} {}

  ~RoutedSession() override { CloseBinding(); }

  Result<QueryResponse> ExecuteQuery(const QueryRequest& request,
                                     const ResultSink* result_sink) override {
    if (is_expired_) return ExecuteAfterExpiry(request, result_sink);
    const bool was_bound = envelope_.session.binding.has_value();
    Result<QueryResponse> response = ExecuteProgram(request, result_sink);
    if (response || !was_bound || has_temporary_objects_) return response;
    // The error has rolled the transaction back. A sink's own kStreamExpired comes from a program
    // that has started.
    const bool is_unstarted = !has_streamed_ && response.HasError(ErrorCode::kStreamExpired);
    if (IsRollbackOnly(request.program) || DescribesRollbackOnly(request.program) ||
        (is_unstarted && StartsWithRollback(request.program))) {
      return ExecuteAfterExpiry(request, result_sink);
    }
    return response;
  }

  void AbortTransaction() override {
    if (std::exchange(is_in_transaction_, false)) CloseBinding();
    is_expired_ = true;
  }

  bool IsInTransaction() const override { return is_in_transaction_ || is_expired_; }

  bool RunsAsStatelessRead(const Program& program) const override {
    return !envelope_.session.binding && IsStatelessRead(program);
  }

  std::optional<SessionCheckpoint> CreateCheckpoint() const override {
    if (has_temporary_objects_) return std::nullopt;
    return SessionCheckpoint{envelope_.session.portable, token_, IsInTransaction()};
  }

  void RestoreCheckpoint(SessionCheckpoint checkpoint) override {
    CloseBinding();
    is_in_transaction_ = false;
    envelope_.session.portable = std::move(checkpoint.portable);
    token_ = checkpoint.token;
    is_expired_ = checkpoint.is_in_transaction;
  }

 private:
  Result<QueryResponse> ExecuteAfterExpiry(QueryRequest request, const ResultSink* result_sink) {
    if (has_temporary_objects_ && !envelope_.session.binding) {
      return MakeError(ErrorCode::kStreamExpired,
                       "the stream has lost its temporary objects: open a new stream");
    }
    using enum Step::Kind;
    Program& program = request.program;
    // These need no primary, so that a client can end its transaction during an outage.
    if (IsRollbackOnly(program)) {
      is_expired_ = false;
      ResetTransactionPragmas(envelope_.session.portable.pragmas);
      return MakeLocalResponse(program);
    }
    if (HasOnlySteps(program, kGetAutocommit) || DescribesRollbackOnly(program))
      return MakeLocalResponse(program);
    if (StartsWithRollback(program)) {
      // SQLite refuses a ROLLBACK outside a transaction.
      program.steps.front().kind = kSequence;
      program.steps.front().sql.insert(0, "BEGIN;");
      is_expired_ = false;
    } else if (!HasOnlySteps(program, kDescribe)) {
      return MakeError(ErrorCode::kStreamExpired,
                       "an earlier request of this stream failed, or its transaction was rolled "
                       "back: send ROLLBACK or open a new stream");
    }
    return ExecuteProgram(request, result_sink);
  }

  QueryResponse MakeLocalResponse(const Program& program) const {
    QueryResponse response{.results = EncodeEmptyResults(program, !is_expired_),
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
        RETURN_IF_ERROR(CheckReadAccess(request, head.token));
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
      Status access = CheckReadAccess(request, answer->response.token);
      if (!access) answer = std::unexpected(std::move(access).error());
    }
    const bool was_in_transaction =
        std::exchange(is_in_transaction_, answer && answer->response.is_in_transaction);
    if (!answer) {
      if (was_in_transaction) ResolveUnknownOutcome(request.program, answer.error());
      // A client may have pipelined statements behind a failed BEGIN. They must not autocommit.
      is_expired_ |= !envelope_.is_stateless_read;
      CloseBinding();
      // This error tells the client that its database was replaced. Its next request uses the new
      // one.
      if (token_ && IsForeignTokenError(answer.error(), *token_, envelope_.database_name)) {
        token_.reset();
        if (!request.freshness.min_token) answer.error().code = ErrorCode::kStreamExpired;
      }
      return std::unexpected(std::move(answer).error());
    }
    envelope_.session = std::move(answer->session);
    has_temporary_objects_ =
        envelope_.session.binding &&
        (has_temporary_objects_ || AnalyzeEffects(request.program).may_create_temporary_state);
    RecordToken(answer->response.token);
    return std::move(answer->response);
  }

  // R6 for a stateless read of the state `token`. Any other program ends with its epoch.
  Status CheckReadAccess(const QueryRequest& request, const CommitToken& token) {
    if (!envelope_.is_stateless_read) return {};
    Status access = revocations_.CheckAccess(envelope_.database_name, request.token_issue_time,
                                             token.database_id);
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
    envelope_.freshness = request.freshness;
    RETURN_IF_ERROR(RaiseRequiredToken(request.observed_token));
    RETURN_IF_ERROR(RaiseRequiredToken(token_));
    return router_.RouteQuery(envelope_, request, result_sink);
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
  bool is_in_transaction_ = false;
  // Stays true if the binding is lost.
  bool has_temporary_objects_ = false;
  // Whether the latest program has used its result sink.
  bool has_streamed_ = false;
  bool is_expired_ = false;
};

}  // namespace

std::unique_ptr<Session> CreateRoutedSession(QueryRouter& router, RevocationTracker& revocations,
                                             std::string database_name) {
  return std::make_unique<RoutedSession>(router, revocations, std::move(database_name));
}

}  // namespace wakedb
