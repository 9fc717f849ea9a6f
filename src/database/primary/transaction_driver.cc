#include "database/primary/transaction_driver.h"

#include "base/metrics.h"

namespace wakedb {
namespace {

using enum ConcurrentTransaction::Outcome;

prometheus::Counter& RegisterCheckCounter(const std::string& outcome) {
  return RegisterCounter("wakedb_confirmed_state_checks_total",
                         "Responses in open transactions that ran on unconfirmed commits, and were "
                         "compared with the confirmed state.",
                         {{"outcome", outcome}});
}

}  // namespace

Status TransactionDriver::ExecuteProgram(ExecutionContext& context) {
  const Program& program = query_.request.program;
  if (query_.envelope.is_stateless_read) return scheduler_.ExecuteProgram(context, program);
  context.inputs = &inputs_;
  RETURN_IF_ERROR(ReleaseFailedCommit(context));
  if (const std::string& log = query_.envelope.transaction_log;
      !log.empty() && !binding_.HasState()) {
    RETURN_IF_ERROR(StartConcurrentTransaction());
    RETURN_IF_ERROR(binding_.concurrent->RestoreLog(log));
  } else if (!binding_.HasState() && !query_.request.is_read_only) {
    RETURN_IF_ERROR(StartTransaction(ClassifyOpeningProgram(program)));
  } else if (binding_.shadow && OutlineProgram(program, /*skips_begin=*/false).IsPlain()) {
    is_recording_ = true;
    inputs_.EnableRecording();
  }
  if (!binding_.concurrent) return scheduler_.ExecuteProgram(context, program);

  ASSIGN_OR_RETURN(const auto outcome, ExecuteConcurrently(context));
  if (outcome == kNeedsUpgrade) return ExecuteAfterUpgrade(context);
  if (outcome == kEnded || query_.request.closes_session)
    std::exchange(binding_.concurrent, nullptr)->ReleaseConnection();
  return {};
}

// After a failed COMMIT, the session keeps its connection only so that a ROLLBACK succeeds.
Status TransactionDriver::ReleaseFailedCommit(const ExecutionContext& context) {
  std::unique_ptr<Connection>& connection = binding_.connection;
  if (!connection || connection->IsInTransaction() || query_.request.is_read_only ||
      ClassifyOpeningProgram(query_.request.program) == BeginKind::kNone)
    return {};
  PortableState state = context.state;
  RETURN_IF_ERROR(RollBackTransaction(
      *connection, {context.host, context.read_context, state, context.results}));
  if (!connection->IsBoundToSession())
    primary_.GetConnections().ReleaseConnection(std::move(connection));
  return {};
}

Status TransactionDriver::StartTransaction(BeginKind kind) {
  if (kind == BeginKind::kNone) return {};
  has_opened_or_upgraded_ = true;
  if (IsConcurrent(kind, primary_.GetTransactionMode())) return StartConcurrentTransaction();
  StartShadow();
  return {};
}

Status TransactionDriver::StartConcurrentTransaction() {
  // The snapshot must have the rowids that the allocator has not seen.
  RETURN_IF_ERROR(
      primary_.GetPipeline().WaitForConfirmation(primary_.StartTrackingRowids(), query_.deadline));
  RowidAllocator& allocator = primary_.GetRowidAllocator();
  binding_.concurrent = std::make_unique<ConcurrentTransaction>(
      primary_, host_.GetFormatLevel(),
      std::make_unique<RowidAllocator::Transaction>(
          allocator, primary_.GetPages().GetVisibleSnapshot()->GetCommit().lsn, /*reserves=*/true),
      query_.envelope.session.portable);
  return {};
}

void TransactionDriver::StartShadow() {
  primary_.StartTrackingRowids();
  binding_.shadow = std::make_unique<ShadowTransaction>(primary_, query_.envelope.session.portable);
  is_recording_ = true;
  inputs_.EnableRecording();
}

Result<ConcurrentTransaction::Outcome> TransactionDriver::ExecuteConcurrently(
    ExecutionContext& context) {
  if (primary_.GetStarvationDetector().NeedsWriteLock(query_.request.program)) {
    binding_.concurrent->ReleaseConnection();
    return kNeedsUpgrade;
  }
  const auto check_progress = [&] { return host_.FinishTimeSlice({}); };
  const auto fetch_snapshot = [&] {
    SnapshotRef snapshot = primary_.GetPages().GetVisibleSnapshot();
    validator_.RecordConfirmedResults(snapshot->GetCommit().lsn);
    return ConcurrentTransaction::FreshSnapshot{std::move(snapshot), query_.arrival_time, true};
  };
  return binding_.concurrent->ExecuteQuery(query_,
                                           {context.read_context, context.state, context.results,
                                            query_.request.stop_token, check_progress},
                                           fetch_snapshot, context.result_sink);
}

Status TransactionDriver::ExecuteAfterUpgrade(ExecutionContext& context) {
  has_opened_or_upgraded_ = true;
  if (binding_.concurrent->GetLog().programs.empty()) {
    binding_.concurrent.reset();
    StartShadow();
    context.locks_at_begin = true;
    return scheduler_.ExecuteProgram(context, query_.request.program);
  }
  // Its reservations last until the upgrade has used them.
  const std::unique_ptr<ConcurrentTransaction> concurrent = std::move(binding_.concurrent);
  TransactionUpgrade upgrade(*concurrent);
  Status status = scheduler_.ExecuteProgram(context, query_.request.program, &upgrade);
  upgrade.RecordOutcome(primary_.GetStarvationDetector());
  return status;
}

std::optional<ReplicaTransactions> TransactionDriver::SelectReplicaTransactions() const {
  using enum ReplicaTransactions;
  if (!has_opened_or_upgraded_) return std::nullopt;
  // A replica of release 0.4.0 derives other random values from the same seed.
  if (host_.GetFormatLevel() < FormatLevel::kV5) return kNone;
  // Only here can a starving transaction take the lock in time.
  if (primary_.GetStarvationDetector().HasStarvingProgram()) return kNone;
  return primary_.GetTransactionMode() == TransactionMode::kConcurrent ? kAll : kExplicit;
}

void TransactionDriver::CheckOnConfirmedState(ExecutionContext& context, bool has_streamed) {
  static auto& independent_count = RegisterCheckCounter("independent");
  static auto& held_count = RegisterCheckCounter("held");
  ShadowTransaction* const shadow = binding_.shadow.get();
  if (shadow == nullptr) return;
  const bool is_unconfirmed = validator_.HasSeenUnconfirmedState();
  // The next response must be checked against the same commits. An aborted transaction has released
  // its state, although the abort itself can depend on them.
  const bool has_released_state = validator_.GetBindingLsn() < validator_.GetSeenLsn();
  // A transaction that has not written yet can still move to a newer, unconfirmed state.
  if (!is_recording_ || has_streamed || validator_.HasCommitted() || !binding_.IsInTransaction() ||
      (is_unconfirmed ? has_released_state : !binding_.write_transaction.expired()) ||
      !shadow->TryAddProgram(query_.request.program, std::move(inputs_.GetRecording()),
                             query_.request.is_read_only, context.results)) {
    return std::exchange(binding_.shadow, nullptr)->ReleaseConnection();
  }
  if (!is_unconfirmed) return shadow->ReleaseConnection();
  const auto check_progress = [&]() -> Status {
    if (validator_.HasSeenUnconfirmedState()) return host_.FinishTimeSlice({});
    return MakeError(ErrorCode::kUnavailable, "the log has confirmed the transaction's snapshot");
  };
  const std::optional<Lsn> lsn =
      shadow->TryReproduceResults({context.read_context, context.state, context.results,
                                   query_.request.stop_token, check_progress},
                                  host_.GetFormatLevel());
  (lsn ? independent_count : held_count).Increment();
  // A token must not be newer than the state on which the transaction continues.
  if (lsn) validator_.RecordConfirmedResults(std::min(*lsn, validator_.GetSeenLsn()));
}

}  // namespace wakedb
