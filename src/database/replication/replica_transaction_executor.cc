#include "database/replication/replica_transaction_executor.h"

namespace wakedb {
namespace {

// After this wait for the distant bucket, the primary continues the transaction.
constexpr Duration kMaxPageWait = 2s;

// Limits each wait for a page, and leaves the statement's own timeout as it is.
class PageWaitLimit {
 public:
  explicit PageWaitLimit(ReadContext& context) : context_(context) {}

  void StartWait() {
    RestoreDeadline();
    statement_deadline_ = context_.deadline;
    context_.deadline = wait_deadline_ = std::min(statement_deadline_, GetTime() + kMaxPageWait);
  }
  void RestoreDeadline() {
    // Otherwise another statement has started.
    if (context_.deadline == wait_deadline_) context_.deadline = statement_deadline_;
  }

 private:
  ReadContext& context_;
  TimePoint statement_deadline_;
  TimePoint wait_deadline_;
};

}  // namespace

std::optional<Result<QueryOutcome>> ReplicaTransactionExecutor::TryOpenTransaction(
    std::shared_ptr<Replica> replica, const ActiveQuery& query) {
  // Below that level, the primary may be unable to repeat the log.
  if (node_.GetFormatLevel() < FormatLevel::kV5 || replica->GetPolicy().is_read_only ||
      !IsConcurrent(ClassifyOpeningProgram(query.request.program), replica->GetTransactionMode()))
    return std::nullopt;
  replica->RecordUse(query.arrival_time);
  Binding binding{std::move(replica)};
  // Without a subscription it gets no rowids.
  if (!binding.replica->IsSubscribed() || !binding.session_charge.GrowTo(1)) return std::nullopt;
  if (Status admitted = binding.replica->AdmitRequest(); !admitted)
    return std::make_optional<Result<QueryOutcome>>(std::unexpected(std::move(admitted).error()));
  RowidPool& pool = binding.replica->GetRowidPool();
  pool.RefillBlocks();
  auto rowids = std::make_unique<RowidPool::Transaction>(pool.shared_from_this());
  binding.rowids = rowids.get();
  binding.transaction = std::make_unique<ConcurrentTransaction>(
      *binding.replica, node_.GetFormatLevel(), std::move(rowids), query.envelope.session.portable);
  Result<std::optional<QueryAnswer>> answer = TryExecuteQuery(binding, query);
  if (!answer) return std::make_optional<Result<QueryOutcome>>(std::unexpected(answer.error()));
  if (!*answer) return std::nullopt;
  return std::make_optional<Result<QueryOutcome>>(QueryOutcome(**std::move(answer)));
}

std::optional<Result<QueryOutcome>> ReplicaTransactionExecutor::TryContinueTransaction(
    const ActiveQuery& query) {
  std::optional<Binding> binding = bindings_.TakeBinding(query.envelope.session.binding->id);
  if (!binding) return std::nullopt;
  const auto execute = [&]() -> Result<QueryOutcome> {
    // R5: like a read, a statement needs a replica that would have learned of a revocation.
    const Replica& replica = *binding->replica;
    if ((!replica.IsClosed() && query.IsWithinBound(replica.GetFreshTime(), kMaxRevocationDelay)) ||
        !OutlineProgram(query.request.program, /*skips_begin=*/false).uses_snapshot) {
      ASSIGN_OR_RETURN(std::optional<QueryAnswer> answer, TryExecuteQuery(*binding, query));
      if (answer) return QueryOutcome(*std::move(answer));
    }
    return QueryOutcome(QueryTransfer{binding->transaction->SerializeLog()});
  };
  return std::make_optional(execute());
}

Result<std::optional<QueryAnswer>> ReplicaTransactionExecutor::TryExecuteQuery(
    Binding& binding, const ActiveQuery& query) {
  using enum ConcurrentTransaction::Outcome;
  Replica& replica = *binding.replica;
  ConcurrentTransaction& transaction = *binding.transaction;
  RETURN_IF_ERROR(replica.CheckTokenIsNotRevoked(query.request.token_issue_time));
  replica.RecordUse(query.arrival_time);
  replica.GetRequestCounter().RecordRequest(query.arrival_time, /*is_read=*/false);

  QueryAnswer answer{{.is_replica = true}, {query.envelope.session.portable}};
  QueryResponse& response = answer.response;
  bool has_streamed = false;
  const ByteSink sink = [&](std::string_view events) -> Status {
    if (!std::exchange(has_streamed, true)) {
      RETURN_IF_ERROR(query.result_sink->write_head(
          {.token = {replica.GetId(), transaction.GetLsn()}, .is_replica = true}));
    }
    return query.result_sink->write_events(events);
  };
  ReadContext read_context{.is_commit_unlikely = true};
  PageWaitLimit wait_limit(read_context);
  read_context.handle_wait = [&] {
    if (!has_streamed) wait_limit.StartWait();
  };
  // A time slice ends during each wait, so this follows it at once.
  const auto check_progress = [&] {
    wait_limit.RestoreDeadline();
    return Status();
  };
  const auto fetch_snapshot = [&]() -> ConcurrentTransaction::FreshSnapshot {
    if (!replica.WaitUntilFreshEnough(query)) return {};
    const TimePoint fresh_time = replica.GetFreshTime();
    SnapshotRef snapshot = replica.GetPages().GetVisibleSnapshot();
    if (replica.IsAheadOfOwner(query, *snapshot)) return {};
    binding.rowids->SetSnapshotLsn(snapshot->GetCommit().lsn);
    return {std::move(snapshot), fresh_time, query.IsLinearizable()};
  };
  const auto outcome =
      transaction.ExecuteQuery(query,
                               {read_context, answer.session.portable, response.results,
                                query.request.stop_token, check_progress},
                               fetch_snapshot, query.result_sink ? &sink : nullptr);
  const bool is_answered = outcome && outcome != kNeedsUpgrade;
  const uint64_t change_count = answer.session.portable.total_change_count -
                                query.envelope.session.portable.total_change_count;
  replica.GetUsageMeter().RecordProgram(is_answered ? change_count : 0,
                                        is_answered && !query.request.program.steps.empty());
  // A program that broke its connection would do the same on the primary.
  if (has_streamed || outcome.HasError(ErrorCode::kLimitExceeded) ||
      outcome.HasError(ErrorCode::kInternal) || query.request.stop_token.stop_requested()) {
    RETURN_IF_ERROR(outcome);
  }
  if (!is_answered) return std::nullopt;

  response.token = {replica.GetId(), transaction.GetLsn()};
  response.is_in_transaction = outcome == kOpen && !query.request.closes_session;
  response.timing = {
      .page_wait_time = read_context.wait_time,
      .store_round_count = read_context.round_count,
      .store_request_count = read_context.request_count,
      .cross_region_round_count = replica.HasRemoteHome() ? read_context.round_count : 0,
      .cpu_time = read_context.cpu_time};
  if (response.is_in_transaction) {
    binding.expiry_time = GetTime() + node_.options.idle_transaction_timeout;
    answer.session.binding = {node_.GetLocalNode(), bindings_.StoreBinding(std::move(binding))};
  } else {
    transaction.ReleaseConnection();
  }
  return std::make_optional(std::move(answer));
}

}  // namespace wakedb
