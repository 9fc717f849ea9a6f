#include "database/primary/primary_execution.h"

#include "database/primary/transaction_driver.h"

namespace wakedb {
namespace {

class PrimaryExecution {
 public:
  PrimaryExecution(const NodeContext& node, IndexRebuilder& index_rebuilder,
                   SessionBinding& binding, const ActiveQuery& query)
      : tickets_(node.tickets),
        binding_(binding),
        primary_(*binding.primary),
        query_(query),
        validator_(node.options, binding, query, wait_budget_),
        host_(node, index_rebuilder, binding, query, read_context_, wait_budget_, validator_),
        scheduler_(node.options, binding, query, read_context_, wait_budget_, validator_, host_),
        driver_(binding, query, validator_, host_, scheduler_) {}

  Result<QueryAnswer> RunProgram() {
    RETURN_IF_ERROR(validator_.CheckToken());
    host_.UpdateSnapshotFreshTime();
    wait_budget_.FinishWait(query_.deadline);
    validator_.StartProgram();

    QueryAnswer answer{.session = {query_.envelope.session.portable}};
    const ByteSink validating_sink = [this](std::string_view events) {
      return StreamEvents(events);
    };
    ExecutionContext context{host_,
                             read_context_,
                             answer.session.portable,
                             answer.response.results,
                             query_.result_sink ? &validating_sink : nullptr,
                             query_.request.is_read_only};
    read_context_.handle_wait = [this] {
      if (!initial_read_bytes_) initial_read_bytes_ = GetStoreReadBytes();
      scheduler_.HandlePageMiss();
    };
    Status executed = driver_.ExecuteProgram(context);
    if (!executed && host_.HasStoppedForIndexRebuild()) executed = RestartAfterRebuild(context);
    RecordUsage(context, executed);
    // The other copy's commit can leave this one a constraint error, or no row to change. That
    // error can end a script before its COMMIT. A refusal rolls the open transaction back.
    if (executed && query_.request.repeatable && !query_.envelope.is_stateless_read &&
        !HasCommitted()) {
      RETURN_IF_ERROR(primary_.GetRepetitionGuard().CheckRequest(*query_.request.repeatable));
    }
    // A missing layer is damage only if this is still the owner: a successor collects old layers.
    if (executed.HasError(ErrorCode::kCorrupt)) RETURN_IF_ERROR(validator_.ConfirmOwnership());
    // A statement can exceed a limit, or stop SQLite, because of what it has read.
    if (executed.HasError(ErrorCode::kLimitExceeded) || executed.HasError(ErrorCode::kInternal))
      RETURN_IF_ERROR(validator_.WaitUntilResultsAreValid());
    RETURN_IF_ERROR(executed);
    driver_.CheckOnConfirmedState(context, has_streamed_);
    RETURN_IF_ERROR(validator_.WaitUntilResultsAreValid());

    answer.replica_transactions = driver_.SelectReplicaTransactions();
    answer.response.token = validator_.GetToken();
    answer.response.is_in_transaction = binding_.IsInTransaction();
    answer.response.timing = {
        .page_wait_time = read_context_.wait_time,
        .commit_wait_time = validator_.GetCommitWaitTime(),
        .store_round_count = read_context_.round_count,
        .store_request_count = read_context_.request_count + primary_.TakeUnreportedGets(),
        .cross_region_round_count = primary_.HasRemoteHome() ? read_context_.round_count : 0,
        .cpu_time = read_context_.cpu_time,
        .store_read_bytes = initial_read_bytes_ ? GetStoreReadBytes() - *initial_read_bytes_ : 0};
    return answer;
  }

  bool HasCommitted() const { return validator_.HasCommitted(); }

 private:
  Status StreamEvents(std::string_view events) {
    primary_.RecordUse(GetTime());
    if (!has_streamed_ && !binding_.concurrent) host_.PinCursorSnapshot();
    RETURN_IF_ERROR(validator_.WaitUntilResultsAreValid());
    if (!std::exchange(has_streamed_, true))
      RETURN_IF_ERROR(query_.result_sink->write_head({.token = validator_.GetToken()}));
    return query_.result_sink->write_events(events);
  }

  Status RestartAfterRebuild(ExecutionContext& context) {
    RETURN_IF_ERROR(host_.WaitForIndexRebuild());
    if (has_streamed_)
      return MakeError(ErrorCode::kInternal, "cannot restart a program that has streamed");
    return scheduler_.RestartProgram(context);
  }

  void RecordUsage(const ExecutionContext& context, const Status& executed) {
    const bool is_final = executed || !MayRouterRetry(executed.error().code);
    const uint64_t change_count =
        context.state.total_change_count - query_.envelope.session.portable.total_change_count;
    primary_.GetUsageMeter().RecordProgram(
        is_final ? change_count : 0, is_final && !query_.request.program.steps.empty() &&
                                         tickets_.RedeemTicket(query_.tickets.GetLocalTicket()));
  }

  // As in QueryRouter::RouteWithRetries(). The last attempt then counts the request.
  bool MayRouterRetry(ErrorCode code) const {
    return IsRetryable(code) && code != ErrorCode::kOverloaded && !HasCommitted() &&
           !has_streamed_ && !query_.envelope.session.binding &&
           !query_.request.stop_token.stop_requested();
  }

  uint64_t GetStoreReadBytes() const {
    return primary_.GetPages().GetStoreUsage().store_read_bytes;
  }

  RequestTickets& tickets_;
  SessionBinding& binding_;
  Primary& primary_;
  const ActiveQuery& query_;
  ReadContext read_context_;
  WaitBudget wait_budget_;
  ResultValidator validator_;
  PrimaryTransactionHost host_;
  ProgramScheduler scheduler_;
  TransactionDriver driver_;
  // As of the program's first wait for the store.
  std::optional<uint64_t> initial_read_bytes_;
  bool has_streamed_ = false;
};

}  // namespace

Result<QueryAnswer> ExecuteOnPrimary(const NodeContext& node, IndexRebuilder& index_rebuilder,
                                     SessionBinding& binding, const ActiveQuery& query) {
  PrimaryExecution execution(node, index_rebuilder, binding, query);
  Result<QueryAnswer> answer = execution.RunProgram();
  if (!answer && execution.HasCommitted()) {
    return MakeError(ErrorCode::kOutcomeUnknown,
                     "a write of this request may have been committed: {}", answer.error().message);
  }
  return answer;
}

}  // namespace wakedb
