#include "database/routing/routed_session.h"

namespace wakedb {
namespace {

class RoutedSession final : public Session {
 public:
  RoutedSession(QueryRouter& router, std::string database_name)
      : router_(router), envelope_{std::move(database_name)} {}

  ~RoutedSession() override { CloseBinding(); }

  Result<QueryResponse> ExecuteQuery(const QueryRequest& request,
                                     const ResultSink* result_sink) override {
    if (is_expired_) {
      return MakeError(ErrorCode::kStreamExpired,
                       "an earlier request of this stream failed: open a new stream");
    }
    Result<QueryAnswer> answer = RouteQuery(request, result_sink);
    if (!answer) {
      // A client may have pipelined statements behind a failed BEGIN. They must not autocommit.
      is_expired_ = !envelope_.is_stateless_read;
      CloseBinding();
      return std::unexpected(std::move(answer).error());
    }
    envelope_.session = std::move(answer->session);
    if (!token_ || token_->lsn < answer->response.token.lsn) token_ = answer->response.token;
    return std::move(answer->response);
  }

  bool RunsAsStatelessRead(const Program& program) const override {
    return !envelope_.session.binding && IsStatelessRead(program);
  }

 private:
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
      return MakeError(ErrorCode::kInvalidArgument,
                       "commit token {} does not belong to database {}", required->ToString(),
                       envelope_.database_name);
    }
    if (!required || required->lsn < token->lsn) required = token;
    return {};
  }

  QueryRouter& router_;
  QueryEnvelope envelope_;
  // The newest state that the session has seen.
  std::optional<CommitToken> token_;
  bool is_expired_ = false;
};

}  // namespace

std::unique_ptr<Session> CreateRoutedSession(QueryRouter& router, std::string database_name) {
  return std::make_unique<RoutedSession>(router, std::move(database_name));
}

}  // namespace wakedb
