#include "database/primary/primary_transaction_host.h"

#include "base/error_effect.h"
#include "database/api/statement_hints.h"

namespace wakedb {

void PrimaryTransactionHost::UpdateSnapshotFreshTime() {
  const std::optional<Lsn> pinned_lsn = binding_.GetPinnedLsn();
  if (pinned_lsn && *pinned_lsn >= primary_.GetPipeline().GetShownLsn()) MarkSnapshotFresh();
}

void PrimaryTransactionHost::MarkSnapshotFresh() {
  binding_.snapshot_fresh_time = query_.arrival_time;
  binding_.snapshot_send_time = query_.request.freshness.send_time;
}

// F7: the interval between two of the client's own times includes a pause that this node's clocks
// have missed, and does not depend on the offset of the client's clock. It also includes the
// transit of the earlier request, so it counts only if the later time shows such a pause too.
bool PrimaryTransactionHost::IsSnapshotWithinBound(Duration bound) const {
  const TimePoint fresh_time = binding_.snapshot_fresh_time;
  if (!query_.IsWithinBound(fresh_time, bound)) return false;
  return binding_.snapshot_send_time == WallTime() ||
         query_.request.freshness.send_time - binding_.snapshot_send_time <=
             std::chrono::floor<WallTime::duration>(bound) ||
         query_.CoversSendTime(fresh_time, bound);
}

void PrimaryTransactionHost::PinCursorSnapshot() {
  if (!cursor_snapshot_ && binding_.pinned_snapshot.expired() &&
      binding_.write_transaction.expired())
    BeginRead(/*may_write=*/false);
}

Status PrimaryTransactionHost::WaitForIndexRebuild() {
  ResourceCharge charge(Resource::kWaitingQueries);
  RETURN_IF_ERROR(charge.GrowTo(1));
  awaited_rebuild_->WaitForValue(wait_budget_.GetDeadline(), query_.request.stop_token);
  cursor_snapshot_.reset();
  return {};
}

// An open transaction keeps its snapshot until it writes, so it must refuse a read whose bound
// that exceeds. A bound of 0 is the default, and accepts the snapshot.
Status PrimaryTransactionHost::CheckSnapshotAge(std::string_view sql) const {
  if (binding_.pinned_snapshot.expired() || binding_.snapshot_fresh_time >= query_.arrival_time)
    return {};
  StatementHints hints;
  RETURN_IF_ERROR(ReadLeadingHints(sql, hints));
  hints.AddBound(query_.envelope.freshness.GetMaxSnapshotAge());
  const Duration max_age = hints.min_nonzero_bound;
  if (max_age == Duration::max() || IsSnapshotWithinBound(max_age)) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "the snapshot of the open transaction is older than max_staleness_ms={}",
                   max_age / 1ms);
}

SnapshotRef PrimaryTransactionHost::BeginRead(bool may_write) {
  PageStore& pages = primary_.GetPages();
  MarkSnapshotFresh();
  // The head has this program's own commits, and is the only state that can be upgraded.
  const bool needs_head =
      may_write || validator_.GetObservedLsn() > primary_.GetPipeline().GetConfirmedLsn();
  SnapshotRef snapshot = may_write ? nullptr : cursor_snapshot_;
  if (!snapshot) snapshot = needs_head ? pages.GetHeadSnapshot() : pages.GetVisibleSnapshot();
  if (query_.result_sink) cursor_snapshot_ = snapshot;
  validator_.RecordRead(snapshot->GetCommit().lsn);
  if (query_.envelope.is_stateless_read) return snapshot;
  // A reference count of its own shows when the transaction releases the snapshot.
  SnapshotRef pinned(std::make_shared<SnapshotRef>(snapshot), snapshot.get());
  binding_.pinned_snapshot = pinned;
  return pinned;
}

Result<std::shared_ptr<WriteSet>> PrimaryTransactionHost::BeginWrite() {
  // Its errors promise that nothing took effect, and it may be repeated.
  if (query_.envelope.is_stateless_read)
    return MakeError(ErrorCode::kInvalidArgument, "a request that was routed as a read writes");
  cursor_snapshot_.reset();
  const std::stop_token& stop_token = query_.request.stop_token;
  const TimePoint deadline = wait_budget_.GetDeadline();
  ASSIGN_OR_RETURN(const std::shared_ptr<WriteTransaction> transaction,
                   optimistic_ ? optimistic_->BeginWrite(stop_token, deadline)
                               : primary_.BeginWrite(stop_token, deadline));
  wait_budget_.FinishWait(deadline);
  binding_.write_transaction = transaction;
  validator_.RecordWriteBase(transaction->GetBaseLsn());
  return std::shared_ptr<WriteSet>(transaction, &transaction->GetWriteSet());
}

RowidChoice PrimaryTransactionHost::AllocateRowid(const RowidRequest& request) {
  const auto transaction = binding_.write_transaction.lock();
  return transaction ? transaction->GetRowids().AllocateRowid(request)
                     : RowidChoice{request.default_rowid};
}

int64_t PrimaryTransactionHost::RepeatRowid(const RowidRequest& request,
                                            const RowidChoice& recorded) {
  const auto transaction = binding_.write_transaction.lock();
  return transaction ? transaction->GetRowids().AdoptRowid(request, recorded)
                     : request.default_rowid;
}

void PrimaryTransactionHost::RecordExplicitRowid(uint32_t root_page, int64_t rowid) {
  if (const auto transaction = binding_.write_transaction.lock())
    transaction->GetRowids().RecordExplicitRowid(root_page, rowid);
}

void PrimaryTransactionHost::RecordRootPageChange() {
  if (const auto transaction = binding_.write_transaction.lock())
    transaction->GetRowids().RecordRootPageChange();
}

bool PrimaryTransactionHost::RetainWriteLock() {
  const bool is_retained = !optimistic_ || optimistic_->RetainWriteLock();
  if (is_retained)
    read_context_.blocking_miss_count = primary_.GetUnlockPolicy().GetBlockingMissCount();
  read_context_.is_commit_unlikely = !is_retained;
  return is_retained;
}

Status PrimaryTransactionHost::CommitWrite(WriteSet& write_set) {
  // SQLite has asked already, but the guest is not trusted.
  if (!RetainWriteLock()) return MakeConflictError();
  const Lsn lsn = write_set.GetBase()->GetCommit().lsn + 1;
  // A rebuild of stale indexes has a later deadline.
  read_context_.deadline =
      std::max(read_context_.deadline, GetTime() + node_.options.sql.write_statement_timeout);
  // Another copy of the request may have committed since this one started.
  std::optional<RequestKey> request_key;
  if (query_.request.repeatable && !validator_.HasCommitted()) {
    RETURN_IF_ERROR(primary_.GetRepetitionGuard().CheckRequest(*query_.request.repeatable));
    request_key = query_.request.repeatable->key;
  }
  binding_.write_transaction.lock()->GetRowids().PrepareCommit();
  if (Status committed = primary_.CommitWrite(write_set, read_context_,
                                              wait_budget_.GetRemainingTime(), request_key);
      !committed) {
    // An unconfirmed layer upload commits nothing.
    RuleOutCommit(committed.error());
    return committed;
  }
  validator_.RecordCommit(lsn);
  if (request_key) primary_.GetRepetitionGuard().RecordCommit(*request_key, lsn);
  binding_.write_transaction.lock()->GetRowids().RecordCommit();
  // A deferred transaction that moved to the head has set it again since BeginWrite().
  cursor_snapshot_.reset();
  wait_budget_.SetRemainingTime(node_.options.request_timeout);
  // The program's next statement must see this commit, and a bulk commit reaches the head only
  // when it is confirmed.
  if (!write_set.IsBulk()) return {};
  RETURN_IF_ERROR(validator_.WaitUntilResultsAreValid());
  primary_.GetPages().CacheBulkCommit(write_set);
  return {};
}

// Stops a program that can no longer commit or be answered.
Status PrimaryTransactionHost::FinishTimeSlice(Duration /*virtual_cpu_time*/) {
  primary_.RecordUse(GetTime());
  const bool is_fresh = validator_.TryProveFreshness();
  if (primary_.IsClosedForDeletion() ||
      (!is_fresh && primary_.GetState() > Primary::State::kQuiescing)) {
    return MakeError(ErrorCode::kFenced, "database {} was deleted or moved while the request ran",
                     primary_.GetName());
  }
  if (optimistic_ && !optimistic_->FinishTimeSlice()) return MakeConflictError();
  return binding_.write_transaction.expired() ? Status()
                                              : primary_.GetPipeline().CheckAcceptsCommits();
}

Status PrimaryTransactionHost::HandleStaleIndex(StaleIndexUse use) {
  if (awaited_rebuild_) return {};
  IndexRebuilder::Completion completion = index_rebuilder_.StartRebuild(binding_.primary);
  if (use != StaleIndexUse::kStoppable || !query_.envelope.is_stateless_read) return {};
  awaited_rebuild_ = std::move(completion);
  return MakeError(ErrorCode::kUnavailable, "the query needs an index that is being rebuilt");
}

void PrimaryTransactionHost::ReportRebuildFailure(std::string_view index_name,
                                                  std::string_view error_code) {
  index_rebuilder_.LogFailure(
      primary_.GetName(), fmt::format("{}: cannot rebuild index {:.200}", error_code, index_name));
}

}  // namespace wakedb
