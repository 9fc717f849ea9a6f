#include "database/primary/program_scheduler.h"

#include <absl/cleanup/cleanup.h>

namespace wakedb {
namespace {

// After this time a read runs without a permit, so that a slow read does not block the others.
constexpr Duration kMaxTakeoverReadWait = 1s;

}  // namespace

Status ProgramScheduler::ExecuteProgram(ExecutionContext& context, const Program& program,
                                        TransactionUpgrade* upgrade) {
  program_ = &program;
  upgrade_ = upgrade;
  return is_repeatable_ ? ExecuteOptimistically(context) : ExecuteInOrder(context);
}

Status ProgramScheduler::RestartProgram(ExecutionContext& context) {
  RETURN_IF_ERROR(DiscardResults(context));
  return ExecuteInOrder(context);
}

Status ProgramScheduler::DiscardResults(ExecutionContext& context) const {
  if (validator_.HasCommitted()) {
    return MakeError(ErrorCode::kInternal, "cannot restart a program that has committed");
  }
  context.state = query_.envelope.session.portable;
  context.results.clear();
  return {};
}

void ProgramScheduler::HandlePageMiss() {
  if (!is_repeatable_) return;
  if (optimistic_) {
    optimistic_->HandlePageMiss();
    read_context_.is_commit_unlikely = optimistic_->IsConflictLikely();
    if (optimistic_->IsUnlocked()) return;
  }
  if (binding_.write_transaction.expired() || !primary_.GetWriteQueue().HasWaiters()) return;
  primary_.GetUnlockPolicy().RecordBlockingMiss();
  read_context_.blocking_miss_count = primary_.GetUnlockPolicy().GetBlockingMissCount();
}

CpuIsolation::ProgramKind ProgramScheduler::GetProgramKind() const {
  using enum CpuIsolation::ProgramKind;
  if (query_.envelope.is_stateless_read) return kStatelessRead;
  return binding_.connection ? kBound : kUnbound;
}

// A result sink writes to a socket, which only the caller's worker may do.
bool ProgramScheduler::IsUnboundWrite() const {
  return !query_.envelope.is_stateless_read && !binding_.connection && !query_.result_sink &&
         !query_.request.is_read_only;
}

Status ProgramScheduler::ExecuteOptimistically(ExecutionContext& context) {
  // The second execution runs on a newer state, where it can need the siblings of a full page.
  for (const bool is_repetition : {false, true}) {
    host_.SetOptimisticExecution(&optimistic_.emplace(primary_, is_repetition));
    Status status = ExecuteInOrder(context);
    const bool has_conflict = optimistic_->HasConflict();
    host_.SetOptimisticExecution(nullptr);
    optimistic_.reset();
    if (!has_conflict) return status;
    read_context_.is_commit_unlikely = false;
    RETURN_IF_ERROR(DiscardResults(context));
  }
  return ExecuteInOrder(context);
}

Status ProgramScheduler::ExecuteInOrder(ExecutionContext& context) {
  const auto execute = [&] {
    return primary_.GetIsolation().RunProgram(
        GetProgramKind(), context, query_.request.stop_token,
        [this](ExecutionContext& metered) { return ExecuteOnConnection(metered); });
  };
  if (!IsUnboundWrite() || (!upgrade_ && !HoldsWriteLockThroughout(*program_))) return execute();
  has_started_unlocked_ = optimistic_ && optimistic_->TryStartUnlocked();
  if (has_started_unlocked_) return execute();
  const TimePoint deadline = wait_budget_.GetDeadline();
  return primary_.GetWriteQueue().RunInOrder(
      deadline,
      [&](WriteQueue::Turn& turn) {
        wait_budget_.FinishWait(deadline);
        if (optimistic_) optimistic_->SetTurn(turn);
        Status status = execute();
        // Otherwise the lock would wait for two thread switches per transaction.
        if (const auto worker_index = primary_.GetIsolation().SelectOtherWorker())
          turn.ReleaseToWorker(*worker_index);
        return status;
      },
      query_.request.stop_token);
}

Status ProgramScheduler::ExecuteOnConnection(ExecutionContext& context) {
  Semaphore* permits =
      query_.envelope.is_stateless_read ? primary_.GetTakeoverReadPermits() : nullptr;
  if (permits != nullptr && !permits->AcquirePermit(GetTime() + kMaxTakeoverReadWait))
    permits = nullptr;
  const absl::Cleanup release_permit = [&] {
    if (permits != nullptr) permits->ReleasePermit();
  };
  SqlConnectionPool& pool =
      primary_.GetConnections().SelectPool(query_.request.is_read_only && !upgrade_);
  std::unique_ptr<Connection>& connection = binding_.connection;
  if (!connection && query_.envelope.is_stateless_read) {
    ASSIGN_OR_RETURN(const auto outcome, pool.TryWarmRead(*program_, context));
    if (outcome == SqlConnectionPool::ReadOutcome::kFinished) return {};
  }
  if (!connection) {
    ASSIGN_OR_RETURN(connection, has_started_unlocked_
                                     ? pool.AcquireSpareConnection()
                                     : pool.AcquireConnection(!query_.envelope.is_stateless_read));
  }
  Status status = upgrade_ ? upgrade_->ExecuteProgram(*program_, *connection, context, host_)
                           : connection->ExecuteProgram(*program_, context);
  // A transaction that stays open needs the lock, because the client sees its results.
  if (status && optimistic_ && !optimistic_->RetainWriteLock() && connection->IsBoundToSession()) {
    status = RollBackTransaction(*connection, context);
    if (connection->IsBoundToSession()) status = MakeConflictError();
  }
  if (!status) {
    connection.reset();
    return status;
  }
  // Neither the connection nor the write lock is held while the log confirms a commit.
  if (!connection->IsBoundToSession()) {
    pool.ReleaseConnection(std::exchange(connection, nullptr), validator_.HasCommitted());
  } else if (query_.request.closes_session) {
    connection.reset();
  }
  return {};
}

}  // namespace wakedb
