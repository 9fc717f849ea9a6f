#include "database/routing/routed_session.h"

#include "sql/statement_kind.h"
#include "sql/tokenizer.h"

namespace wakedb {
namespace {

// Returns an empty text unless the first step is certain to execute its SQL.
std::string_view GetFirstSql(const Program& program) {
  if (program.steps.empty()) return {};
  const Step& step = program.steps.front();
  const bool executes_sql = step.kind == Step::Kind::kExecute || step.kind == Step::Kind::kSequence;
  return executes_sql && step.condition.empty() ? step.sql : std::string_view();
}

bool IsRollback(std::string_view sql) {
  return ClassifyStatement(sql) == StatementKind::kEndTransaction &&
         Tokenizer(sql).ReadToken() == "ROLLBACK";
}

class RoutedSession final : public Session {
 public:
  RoutedSession(QueryRouter& router, std::string database_name)
      : router_(router), envelope_{std::move(database_name)} {}

  ~RoutedSession() override { CloseBinding(); }

  Result<QueryResponse> ExecuteQuery(const QueryRequest& request,
                                     const ResultSink* result_sink) override {
    if (!is_expired_) {
      const bool was_in_transaction = is_in_transaction_;
      Result<QueryResponse> response = ExecuteProgram(request, result_sink);
      // A sink's own kStreamExpired comes from a program that has started.
      if (!was_in_transaction || has_streamed_ || !response.HasError(ErrorCode::kStreamExpired) ||
          has_temporary_objects_ || !IsRollback(GetFirstSql(request.program))) {
        return response;
      }
    }
    return ExecuteAfterExpiry(request, result_sink);
  }

  bool RunsAsStatelessRead(const Program& program) const override {
    return !envelope_.session.binding && IsStatelessRead(program);
  }

  std::optional<SessionCheckpoint> CreateCheckpoint() const override {
    if (has_temporary_objects_) return std::nullopt;
    return SessionCheckpoint{envelope_.session.portable, token_, is_in_transaction_ || is_expired_};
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
    const std::string_view sql = GetFirstSql(request.program);
    const bool is_rollback = IsRollback(sql);
    // A driver may describe its ROLLBACK before it executes it.
    const bool only_describes = std::ranges::all_of(
        request.program.steps, [](const Step& step) { return step.kind == Step::Kind::kDescribe; });
    if (has_temporary_objects_ || (!is_rollback && !only_describes)) {
      return MakeError(ErrorCode::kStreamExpired,
                       "an earlier request of this stream failed, or its transaction was rolled "
                       "back: {}open a new stream",
                       has_temporary_objects_ ? "" : "send ROLLBACK or ");
    }
    if (is_rollback) {
      // SQLite refuses a ROLLBACK outside a transaction.
      Step& step = request.program.steps.front();
      if (ClassifyStatement(SkipStatement(sql)) == StatementKind::kEmpty)
        step.kind = Step::Kind::kSequence;
      step.sql.insert(0, "BEGIN;");
    }
    is_expired_ = !is_rollback;
    return ExecuteProgram(request, result_sink);
  }

  Result<QueryResponse> ExecuteProgram(const QueryRequest& request, const ResultSink* result_sink) {
    has_streamed_ = false;
    std::optional<ResultSink> recording_sink;
    if (result_sink != nullptr) {
      // The client sees these rows even if the program then fails.
      recording_sink = {std::cref(result_sink->write_events), [&](QueryResponse head) {
                          has_streamed_ = true;
                          RecordToken(head.token);
                          return result_sink->write_head(std::move(head));
                        }};
    }
    Result<QueryAnswer> answer = RouteQuery(request, recording_sink ? &*recording_sink : nullptr);
    is_in_transaction_ = answer && answer->response.is_in_transaction;
    if (!answer) {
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
    if (!is_in_transaction_) has_temporary_objects_ = envelope_.session.binding.has_value();
    RecordToken(answer->response.token);
    return std::move(answer->response);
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
  QueryEnvelope envelope_;
  // The newest state that the session has seen.
  std::optional<CommitToken> token_;
  bool is_in_transaction_ = false;
  // As of the last response outside a transaction.
  bool has_temporary_objects_ = false;
  // Whether the latest program has used its result sink.
  bool has_streamed_ = false;
  bool is_expired_ = false;
};

}  // namespace

std::unique_ptr<Session> CreateRoutedSession(QueryRouter& router, std::string database_name) {
  return std::make_unique<RoutedSession>(router, std::move(database_name));
}

}  // namespace wakedb
