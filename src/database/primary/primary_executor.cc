#include "database/primary/primary_executor.h"

#include "base/error_effect.h"
#include "database/primary/primary_execution.h"
#include "runtime/time_slicer.h"

namespace wakedb {
namespace {

// Thousands of one client's sessions can end together, and each unmaps its memory.
void CloseBindings(std::vector<SessionBinding> bindings) {
  for (TimeSlicer slicer; !bindings.empty(); slicer.YieldIfDue()) bindings.pop_back();
}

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

}  // namespace

Result<QueryAnswer> PrimaryExecutor::ExecuteQuery(std::shared_ptr<Primary> primary,
                                                  const ActiveQuery& query) {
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
  Result<QueryAnswer> answer = ExecuteOnBinding(std::move(binding), query);
  if (answer || !claiming_primary) return answer;
  return std::unexpected(ValidateError(*claiming_primary, answer.error(), query.deadline));
}

Result<QueryAnswer> PrimaryExecutor::ExecuteBoundQuery(const ActiveQuery& query) {
  std::unique_lock lock(mutex_);
  auto entry = bindings_.extract(query.envelope.session.binding->id);
  lock.unlock();
  if (entry.empty()) {
    return MakeError(
        ErrorCode::kStreamExpired,
        "the stream's transaction was rolled back after {} s idle, its temporary objects were "
        "dropped after {} s idle, its database held too much memory, or the primary moved",
        ToSeconds(node_.options.idle_transaction_timeout),
        ToSeconds(node_.options.idle_session_timeout));
  }
  return ExecuteOnBinding(std::move(entry.mapped()), query);
}

Result<QueryAnswer> PrimaryExecutor::ExecuteOnBinding(SessionBinding binding,
                                                      const ActiveQuery& query) {
  RETURN_IF_ERROR(binding.primary->CheckTokenIsNotRevoked(query.request.token_issue_time));
  binding.primary->GetRequestCounter().RecordRequest(query.arrival_time,
                                                     query.envelope.is_stateless_read);
  binding.primary->RecordUse(query.arrival_time);
  Result<QueryAnswer> answer = ExecuteOnPrimary(node_, index_rebuilder_, binding, query);
  if (answer && binding.HasState()) {
    binding.expiry_time =
        GetTime() + (answer->response.is_in_transaction ? node_.options.idle_transaction_timeout
                                                        : node_.options.idle_session_timeout);
    answer->session.binding = {node_.GetLocalNode(), GenerateUniqueId()};
    const std::lock_guard lock(mutex_);
    bindings_.emplace(answer->session.binding->id, std::move(binding));
  }
  return answer;
}

void PrimaryExecutor::RenameBinding(const UniqueId& id, const UniqueId& new_id) {
  const std::lock_guard lock(mutex_);
  if (auto entry = bindings_.extract(id)) bindings_.emplace(new_id, std::move(entry.mapped()));
}

void PrimaryExecutor::RefreshBinding(const UniqueId& id) {
  const TimePoint expiry_time = GetTime() + node_.options.idle_transaction_timeout;
  const std::lock_guard lock(mutex_);
  if (const auto entry = bindings_.find(id); entry != bindings_.end())
    entry->second.expiry_time = std::max(entry->second.expiry_time, expiry_time);
}

void PrimaryExecutor::ExpireBindings() {
  const TimePoint now = GetTime();
  std::vector<SessionBinding> expired;  // Rolled back after the lock is released.
  std::unique_lock lock(mutex_);
  for (auto entry = bindings_.begin(); entry != bindings_.end();) {
    if (entry->second.expiry_time > now &&
        entry->second.primary->GetState() != Primary::State::kClosed) {
      ++entry;
      continue;
    }
    expired.push_back(std::move(entry->second));
    entry = bindings_.erase(entry);
  }
  lock.unlock();
  CloseBindings(std::move(expired));
}

size_t PrimaryExecutor::EvictBindings(std::string_view database_name, size_t size_bytes) {
  std::vector<SessionBinding> evicted;  // Rolled back after the lock is released.
  std::vector<std::pair<size_t, UniqueId>> sizes;
  std::unique_lock lock(mutex_);
  for (const auto& [id, binding] : bindings_) {
    if (binding.primary->GetName() == database_name)
      sizes.emplace_back(binding.GetMemoryBytes(), id);
  }
  std::ranges::sort(sizes, std::greater());
  size_t released_bytes = 0;
  for (const auto& [binding_bytes, id] : sizes) {
    if (released_bytes >= size_bytes) break;
    released_bytes += binding_bytes;
    evicted.push_back(std::move(bindings_.extract(id).mapped()));
  }
  lock.unlock();
  CloseBindings(std::move(evicted));
  return released_bytes;
}

}  // namespace wakedb
