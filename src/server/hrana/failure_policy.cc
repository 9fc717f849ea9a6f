#include "server/hrana/failure_policy.h"

#include "base/error_effect.h"
#include "sql/program_effects.h"

namespace wakedb {
namespace {

bool IsAccessError(const Error& error) {
  return error.code == ErrorCode::kUnauthenticated || error.code == ErrorCode::kPermissionDenied;
}

// @tursodatabase/serverless drops its baton after any status other than 200. Each of its requests
// is a cursor, or ends with get_autocommit.
bool HasServerlessShape(const HranaHttpRequest& request) {
  // A response needs a result for each request, so it is a guess if their number is unknown. With a
  // URL, that driver can lose its baton safely.
  if (!request.is_decoded && !request.is_cursor)
    return request.is_version_3 && !request.keeps_baton && request.url.prefix.empty();
  const std::vector<HranaRequest>& requests = request.pipeline.requests;
  return request.is_cursor ||
         (!requests.empty() && requests.back().type == RequestType::kGetAutocommit);
}

// That driver sends this after a failed cursor, and hides its error from the application.
bool IsAutocommitProbe(const Pipeline& pipeline) {
  return pipeline.requests.size() == 1 &&
         pipeline.requests.front().type == RequestType::kGetAutocommit;
}

}  // namespace

bool ReportsInResults(const HranaHttpRequest& request, const Error& error) {
  if (request.has_lost_response) return true;
  if (IsAccessError(error) || !HasServerlessShape(request)) return false;
  const auto& [state, portable, token] = request.checkpoint;
  const Pipeline& pipeline = request.pipeline;
  // The results show the driver that it has a transaction to roll back.
  if (!pipeline.baton) return state.IsInTransaction();
  // On a new stream, such a client's next read could miss its own writes.
  const bool needs_stream_token = token && !request.keeps_baton && !request.hints.min_token &&
                                  request.hints.max_staleness > Duration::zero();
  const bool has_session_state =
      needs_stream_token || !state.IsResumable() || !portable.pragmas.empty();
  if (!has_session_state && !state.IsInTransaction()) return false;
  switch (GetEffect(error)) {
    case ErrorEffect::kUnknown:
      return !pipeline.UsesStoredSql() &&
             ((state.IsInTransaction() && !EndsTransaction(pipeline.program)) ||
              (has_session_state && !request.keeps_baton));
    case ErrorEffect::kRolledBack:
      // Otherwise the stream cannot resume, and no statement of a transaction can follow.
      return state.IsResumable() || IsAutocommitProbe(pipeline) ||
             (state.IsInTransaction() && !StartsWithRollback(pipeline.program));
    case ErrorEffect::kNone:
      break;
  }
  return true;
}

// The client then has no baton of the old stream, so nothing can commit its transaction.
bool CanRollBackWithoutStream(const HranaHttpRequest& request, const Error& error) {
  const StreamState& state = request.checkpoint.state;
  const Pipeline& pipeline = request.pipeline;
  return (state.IsInDoubt() ||
          (state.IsResumable() ? state.IsInTransaction() : pipeline.EndsWithClose())) &&
         !IsAccessError(error) && !pipeline.UsesStoredSql() && IsRollbackOnly(pipeline.program);
}

std::optional<SessionCheckpoint> FindReplacementCheckpoint(const HranaHttpRequest& request,
                                                           const Error& error) {
  if (!request.FollowsUrl() || !request.is_decoded) return std::nullopt;
  const Pipeline& pipeline = request.pipeline;
  // A client that keeps its baton does not depend on its URL.
  if (request.keeps_baton && pipeline.baton) return std::nullopt;
  SessionCheckpoint checkpoint = request.checkpoint;
  // The rest of a transaction must not run on the next database of that name.
  if (checkpoint.token && IsForeignTokenError(error, *checkpoint.token, request.database_name))
    return SessionCheckpoint{.state = {.phase = checkpoint.state.phase}};
  if (!HasServerlessShape(request) || IsAutocommitProbe(pipeline)) return std::nullopt;
  const StreamState& state = request.checkpoint.state;
  // What the request would do if the stream had only lost its transaction.
  StreamState resumed_state{.phase = state.phase};
  resumed_state.ApplyEvent(StreamEvent::kResumption);
  const Result<StreamAction> action = resumed_state.SelectAction(pipeline.program);
  // A batch that the driver wraps in BEGIN and COMMIT does not end a transaction that is in doubt.
  if (GetEffect(error) == ErrorEffect::kUnknown && state.IsInTransaction() &&
      EndsTransaction(pipeline.program) &&
      !(state.IsInDoubt() && action.HasError(ErrorCode::kStreamExpired))) {
    checkpoint.ApplyEvent(StreamEvent::kUnknownCommit);
    return checkpoint;
  }
  // This error reports the loss of the local state, and no statement of a transaction can follow.
  if (GetEffect(error) == ErrorEffect::kRolledBack && !state.IsResumable() && action &&
      (!state.IsInTransaction() ||
       (*action != StreamAction::kExecute && *action != StreamAction::kAnswerLocally))) {
    checkpoint.ApplyEvent(StreamEvent::kRestart);
    return checkpoint;
  }
  return std::nullopt;
}

}  // namespace wakedb
