#include "database/primary/primary_executor.h"

#include "base/error_effect.h"
#include "database/primary/primary_execution.h"

namespace wakedb {
namespace {

// An error may stem from a cached manifest that is outdated (C7), or from a refused claim (C8).
Error ValidateError(Primary& primary, Error error, TimePoint deadline) {
  const ErrorEffect effect = GetEffect(error);
  if (const Status verified = primary.WaitForVerification(deadline); !verified) {
    error = verified.error();
    SetEffect(error, effect);
  }
  if (effect == ErrorEffect::kUnknown && primary.GetPipeline().HasDiscardedCommits()) {
    return MakeError(ErrorCode::kFenced, "this node could not claim database {}", primary.GetName())
        .error();
  }
  return error;
}

Result<QueryAnswer> ExecuteWithoutWrites(const NodeContext& node, IndexRebuilder& index_rebuilder,
                                         SessionBinding& binding, const ActiveQuery& query) {
  // Its earlier programs would be repeated with write access.
  if (!query.envelope.transaction_log.empty()) {
    return MakeError(ErrorCode::kStreamExpired,
                     "the stream's transaction was rolled back, because database {} has become "
                     "read_only",
                     binding.primary->GetName());
  }
  QueryRequest request = query.request;
  request.is_read_only = true;
  return ExecuteOnPrimary(node, index_rebuilder, binding,
                          {query.envelope,
                           request,
                           query.result_sink,
                           query.arrival_time,
                           query.deadline,
                           {},
                           query.tickets});
}

}  // namespace

Result<QueryAnswer> PrimaryExecutor::ExecuteQuery(std::shared_ptr<Primary> primary,
                                                  const ActiveQuery& query, bool is_index_rebuild) {
  primary->PrefetchReadState();
  const std::shared_ptr<Primary> claiming_primary =
      primary->GetState() == Primary::State::kClaiming ? primary : nullptr;
  SessionBinding binding{std::move(primary)};
  bool is_admitted = binding.primary->GetState() <= Primary::State::kQuiescing;
  if (!query.envelope.is_stateless_read) {
    if (!query.request.closes_session) RETURN_IF_ERROR(binding.session_charge.GrowTo(1));
    binding.activity = binding.primary->BeginActivity();
    is_admitted = binding.activity != nullptr;
  }
  if (!is_admitted) {
    RETURN_IF_ERROR(binding.primary->WaitForState(Primary::State::kClosed, query.deadline));
    return MakeError(ErrorCode::kFenced, "database {} was released", binding.primary->GetName());
  }
  Result<QueryAnswer> answer = ExecuteOnBinding(std::move(binding), query, is_index_rebuild);
  if (answer || !claiming_primary) return answer;
  return std::unexpected(ValidateError(*claiming_primary, answer.error(), query.deadline));
}

Result<QueryAnswer> PrimaryExecutor::ExecuteBoundQuery(const ActiveQuery& query) {
  std::optional<SessionBinding> binding = bindings_.TakeBinding(query.envelope.session.binding->id);
  if (!binding) {
    return MakeError(
        ErrorCode::kStreamExpired,
        "the stream's transaction was rolled back after {} s idle, its temporary objects were "
        "dropped after {} s idle, its database held too much memory, or the primary moved",
        ToSeconds(node_.options.idle_transaction_timeout),
        ToSeconds(node_.options.idle_session_timeout));
  }
  return ExecuteOnBinding(*std::move(binding), query);
}

Result<QueryAnswer> PrimaryExecutor::ExecuteOnBinding(SessionBinding binding,
                                                      const ActiveQuery& query,
                                                      bool is_index_rebuild) {
  RETURN_IF_ERROR(binding.primary->CheckTokenIsNotRevoked(query.request.token_issue_time));
  binding.primary->GetRequestCounter().RecordRequest(query.arrival_time,
                                                     query.envelope.is_stateless_read);
  binding.primary->RecordUse(query.arrival_time);
  // A refusal would roll back the session's transaction.
  if (Status admitted = binding.primary->AdmitRequest(); !query.envelope.session.binding)
    RETURN_IF_ERROR(admitted);
  Result<QueryAnswer> answer = !query.envelope.is_stateless_read && !is_index_rebuild &&
                                       binding.primary->GetPolicy().is_read_only
                                   ? ExecuteWithoutWrites(node_, index_rebuilder_, binding, query)
                                   : ExecuteOnPrimary(node_, index_rebuilder_, binding, query);
  // The session repeats a stateless read that has left a transaction open.
  if (answer && binding.HasState() && !query.envelope.is_stateless_read) {
    const bool has_temporary_state = binding.connection && binding.connection->HasTemporaryState();
    answer->has_temporary_state = has_temporary_state;
    // The connection of a failed COMMIT only awaits a ROLLBACK, which may never come.
    const bool is_long_lived = has_temporary_state && !binding.IsInTransaction();
    binding.expiry_time = GetTime() + (is_long_lived ? node_.options.idle_session_timeout
                                                     : node_.options.idle_transaction_timeout);
    answer->session.binding = {node_.GetLocalNode(), bindings_.StoreBinding(std::move(binding))};
  }
  return answer;
}

}  // namespace wakedb
