#include "database/primary/result_validator.h"

namespace wakedb {

Status ResultValidator::CheckToken() {
  const std::optional<CommitToken>& token = query_.envelope.freshness.min_token;
  if (!token) return {};
  CommitPipeline& pipeline = primary_.GetPipeline();
  const bool is_foreign = token->database_id != primary_.GetId();
  if (is_foreign ||
      (token->lsn > pipeline.GetConfirmedLsn() && token->lsn > pipeline.GetAppendedLsn())) {
    // Only the current owner knows where the log ends. The token may be a successor's, from a pause
    // that this node's clocks have missed, so no lease counts.
    RETURN_IF_ERROR(primary_.WaitForProof(query_.deadline, {WallTime::max(), query_.arrival_time}));
    if (is_foreign) return MakeForeignTokenError(*token, primary_.GetName());
    return MakeError(ErrorCode::kInvalidArgument,
                     "commit token {} is beyond the end of the log of database {}",
                     token->ToString(), primary_.GetName());
  }
  // An open transaction keeps its snapshot, whatever else its session has seen since.
  if (const std::optional<CommitToken>& requested = query_.request.freshness.min_token;
      requested && requested->lsn > binding_.GetPinnedLsn().value_or(requested->lsn)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "commit token {} is newer than the snapshot of the open transaction",
                     requested->ToString());
  }
  return pipeline.WaitForConfirmation(token->lsn, query_.deadline);
}

void ResultValidator::StartProgram() {
  // Proven first, so that the read stays valid if the database is released while it runs.
  is_fresh_ = query_.envelope.is_stateless_read && primary_.HasProof(query_.GetTimes());
  observed_lsn_ = GetBindingLsn();
  // The GET overlaps the execution.
  if (query_.envelope.is_stateless_read && !is_fresh_ &&
      !query_.AcceptsFreshTime(primary_.GetInitialFreshTime()))
    primary_.StartManifestRead();
}

Lsn ResultValidator::GetBindingLsn() const {
  if (const auto transaction = binding_.write_transaction.lock()) return transaction->GetBaseLsn();
  if (binding_.concurrent) return binding_.concurrent->GetLsn();
  return binding_.GetPinnedLsn().value_or(primary_.GetPipeline().GetConfirmedLsn());
}

void ResultValidator::RecordWriteBase(Lsn lsn) {
  write_base_lsn_ = lsn;
  // An upgrade from an older snapshot fails, and then reads nothing from the write set.
  if (binding_.pinned_snapshot.expired()) observed_lsn_ = lsn;
}

void ResultValidator::RecordCommit(Lsn lsn) {
  observed_lsn_ = lsn;
  has_committed_ = true;
}

bool ResultValidator::TryProveFreshness() {
  // Results wait for the commit's confirmation, which shows that the stream was still open after
  // the query arrived.
  is_fresh_ = is_fresh_ || has_committed_ || primary_.HasProof(query_.GetTimes()) ||
              (query_.envelope.is_stateless_read &&
               query_.AcceptsFreshTime(primary_.GetInitialFreshTime()));
  return is_fresh_;
}

Status ResultValidator::WaitUntilResultsAreValid() {
  CommitPipeline& pipeline = primary_.GetPipeline();
  if (const Lsn lsn = GetSeenLsn(); lsn > pipeline.GetConfirmedLsn()) {
    const TimePoint start_time = GetTime();
    RETURN_IF_ERROR(pipeline.WaitForConfirmation(lsn, start_time + options_.commit_timeout));
    commit_wait_time_ += GetTime() - start_time;
  }
  // No proof exists before a cached manifest is verified (C7).
  if (TryProveFreshness()) return {};
  const TimePoint deadline = wait_budget_.GetDeadline();
  while (query_.envelope.is_stateless_read && primary_.WaitForManifestRead(deadline)) {
    if (TryProveFreshness()) return {};
  }
  if (!TryProveFreshness()) RETURN_IF_ERROR(primary_.WaitForProof(deadline, query_.GetTimes()));
  is_fresh_ = true;
  return {};
}

}  // namespace wakedb
