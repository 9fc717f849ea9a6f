#include "database/transaction/concurrent_transaction.h"

#include "database/transaction/live_inputs.h"

namespace wakedb {
namespace {

// A cursor that has streamed can no longer take the lock, so it may exceed the log's limit. No
// further program is then recorded.
constexpr size_t kMaxCursorInputBytes = 8 * kMiB;

struct TransferredLog {
  TransactionLog log;
  Duration age{};
  std::optional<AbortCause> abort_cause;

  WAKEDB_FIELDS(log, age)
  WAKEDB_FIELDS_V5(abort_cause)
};

}  // namespace

using enum ConcurrentTransaction::Outcome;

Result<ConcurrentTransaction::Outcome> ConcurrentTransaction::ExecuteQuery(
    const ActiveQuery& query, const PrivateTransaction::Call& call,
    absl::FunctionRef<FreshSnapshot()> fetch_snapshot, const ByteSink* result_sink) {
  Result<Outcome> outcome = TryExecuteQuery(query, call, fetch_snapshot, result_sink);
  if (outcome != kOpen) ReleaseConnection();
  if (outcome == kNeedsUpgrade) {
    call.state = query.envelope.session.portable;
    call.results.clear();
  }
  return outcome;
}

Result<ConcurrentTransaction::Outcome> ConcurrentTransaction::TryExecuteQuery(
    const ActiveQuery& query, const PrivateTransaction::Call& call,
    absl::FunctionRef<FreshSnapshot()> fetch_snapshot, const ByteSink* result_sink) {
  const Program& program = query.request.program;
  const ProgramOutline outline = OutlineProgram(program, GetLog().programs.empty());
  const bool writes = has_written_ || outline.writes;
  if (!outline.is_regular || (outline.may_commit && writes) ||
      (outline.IsPlain() && !recorder_.HasCapacity(program)))
    return kNeedsUpgrade;
  if (NeedsNewerSnapshot(query, outline)) {
    auto [snapshot, fresh_time, is_linearizable] = fetch_snapshot();
    if (!snapshot) return kNeedsUpgrade;
    ASSIGN_OR_RETURN(const bool has_moved, TryMoveToSnapshot(std::move(snapshot), call));
    if (!has_moved) return kNeedsUpgrade;
    fresh_time_ = fresh_time;
    is_linearizable_ |= is_linearizable;
  }

  LiveInputs inputs(*rowids_);
  inputs.EnableRecording(result_sink ? kMaxCursorInputBytes : TransactionLog::kMaxBytes);
  ResultChecksum checksum;
  bool has_streamed = false;
  const auto can_record = [&] {
    return !rowids_->NeedsPrimary() && recorder_.HasCapacity(program, inputs.GetRecording());
  };
  const ByteSink sink = [&](std::string_view events) -> Status {
    if (!has_streamed && !can_record())
      return MakeError(ErrorCode::kUnavailable, "the cursor must start again after an upgrade");
    has_streamed = true;
    checksum.AddEvents(events);
    return (*result_sink)(events);
  };
  const bool is_read_only = query.request.is_read_only;
  const Status executed = execution_->ExecuteProgram(program, call, inputs,
                                                     result_sink ? &sink : nullptr, is_read_only);
  if (!executed && !has_streamed && (execution_->NeedsWriteLock() || !can_record()))
    return kNeedsUpgrade;
  RETURN_IF_ERROR(executed);
  const Connection& connection = *execution_->GetConnection();
  // After the failed COMMIT of an aborted transaction, the session needs a connection of its own.
  if (!connection.IsInTransaction())
    return connection.IsBoundToSession() && !has_streamed ? kNeedsUpgrade : kEnded;
  // As in SQLite, a description does not belong to the transaction's snapshot.
  if (RunsNoStatement(program)) return kOpen;
  if (!has_streamed && !can_record()) return kNeedsUpgrade;
  if (inputs.GetRecording().GetSizeBytes() > kMaxCursorInputBytes) {
    return MakeError(ErrorCode::kLimitExceeded,
                     "a cursor of a concurrent transaction has exceeded the limit of {} bytes for "
                     "its times and rowids: use BEGIN EXCLUSIVE",
                     kMaxCursorInputBytes);
  }
  checksum.AddEvents(call.results);
  recorder_.AddProgram(
      {program, std::move(inputs.GetRecording()), checksum.GetValue(), is_read_only, has_streamed});
  has_used_snapshot_ |= outline.uses_snapshot;
  has_written_ = writes;
  abort_cause_ = connection.GetAbortCause();
  return kOpen;
}

bool ConcurrentTransaction::NeedsNewerSnapshot(const ActiveQuery& query,
                                               const ProgramOutline& outline) const {
  if (!execution_) return true;
  if (!outline.uses_snapshot) return false;
  const std::optional<CommitToken>& token = query.request.freshness.min_token;
  if (!has_used_snapshot_ || (token && token->lsn > GetLsn())) return true;
  // A bound of 0 is the default, and accepts a snapshot that was linearizable once.
  if (query.IsLinearizable() && !is_linearizable_) return true;
  const Duration header_bound = query.envelope.freshness.GetMaxSnapshotAge();
  const Duration bound =
      std::min(outline.min_bound, header_bound > 0s ? header_bound : Duration::max());
  return bound != Duration::max() &&
         !(query.IsWithinBound(fresh_time_, bound) && query.CoversSendTime(fresh_time_, bound));
}

Result<bool> ConcurrentTransaction::TryMoveToSnapshot(SnapshotRef snapshot,
                                                      const PrivateTransaction::Call& call) {
  if (execution_ && GetLsn() == snapshot->GetCommit().lsn) return true;
  ReleaseConnection();
  execution_.emplace(copy_, std::move(snapshot), format_level_);
  PortableState state = GetLog().initial_state;
  std::string results;
  Result<bool> is_equivalent = execution_->ReplayPrograms(
      GetLog().programs, {call.read_context, state, results, call.stop_token, call.check_progress},
      *rowids_);
  return execution_->NeedsWriteLock() ? false : is_equivalent;
}

std::string ConcurrentTransaction::SerializeLog() const {
  return SerializeValue(TransferredLog{GetLog(), GetAge(), abort_cause_}, format_level_);
}

Status ConcurrentTransaction::RestoreLog(std::string_view bytes) {
  ASSIGN_OR_RETURN(auto transferred, DeserializeValue<TransferredLog>(bytes, "transaction log"));
  start_time_ -= std::clamp<Duration>(transferred.age, 0s, 1h);
  abort_cause_ = std::move(transferred.abort_cause);
  recorder_ = TransactionRecorder(std::move(transferred.log.initial_state));
  for (RecordedProgram& recorded : transferred.log.programs) {
    const bool is_first = GetLog().programs.empty();
    const ProgramOutline outline = OutlineProgram(recorded.program, is_first);
    has_used_snapshot_ |= outline.uses_snapshot;
    has_written_ |= outline.writes;
    if (!outline.is_regular || (outline.may_commit && has_written_) ||
        (is_first && ClassifyOpeningProgram(recorded.program) == BeginKind::kNone) ||
        !recorder_.HasCapacity(recorded.program) ||
        recorded.inputs.GetSizeBytes() > kMaxCursorInputBytes) {
      return MakeError(ErrorCode::kCorrupt, "program {} of a transaction log cannot be repeated",
                       GetLog().programs.size());
    }
    for (const RowidBlock& block : recorded.inputs.rowids)
      rowids_->RetainReservation(block.first.reservation_id);
    recorder_.AddProgram(std::move(recorded));
  }
  if (GetLog().programs.empty())
    return MakeError(ErrorCode::kCorrupt, "a transaction log is empty");
  return {};
}

void ConcurrentTransaction::ReleaseConnection() {
  if (execution_) execution_->ReleaseConnection();
}

}  // namespace wakedb
