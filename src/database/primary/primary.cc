#include "database/primary/primary.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "database/common/retry.h"
#include "runtime/refusal.h"
#include "storage/generation.h"
#include "storage/page_delta.h"

namespace wakedb {
namespace {

// Bounds the work that a claim's refusal can waste, and the time in which other nodes see no owner.
constexpr Duration kMaxClaimDelay = 250ms;
// Keeps compaction away from the first queries of a wake.
constexpr Duration kCompactionDelay = 2s;
// Bounds the age of the wake packs that a takeover finds.
constexpr Duration kPackUpdateInterval = 2min;

void ReportFailure(std::string_view operation, std::string_view database_name, const Error& error) {
  if (error.code == ErrorCode::kFenced || error.code == ErrorCode::kPreconditionFailed) return;
  RegisterCounter("wakedb_primary_failures_total",
                  "Failed claims, flushes, compactions and releases.",
                  {{"operation", std::string(operation)}})
      .Increment();
  spdlog::warn("{}_failed database={} error={:?}", operation, database_name, error.message);
}

size_t GetMaxInlineBytes(const NodeContext& node, const Manifest& manifest) {
  return !manifest.owner && node.GetFormatLevel() >= FormatLevel::kV4
             ? node.options.max_inline_tail_bytes
             : 0;
}

}  // namespace

Primary::Primary(const NodeContext& node, std::string name, const VersionedManifest& manifest,
                 std::shared_ptr<PageStore> pages, std::shared_ptr<StreamWriter> stream,
                 RetainedClaims& retained_claims, std::optional<TimePoint> read_time,
                 const RetainedClaim* resumed)
    : DatabaseCopy(node, std::move(name), manifest.manifest, std::move(pages)),
      stream_(std::move(stream)),
      retained_claims_(retained_claims),
      is_takeover_(manifest.manifest.owner.has_value()),
      initial_nonce_(manifest.manifest.nonce),
      fresh_as_of_(is_takeover_ ? TimePoint::min() : read_time.value_or(TimePoint::min())),
      pipeline_(GetPages(), *stream_, node.options, GetMaxInlineBytes(node, manifest.manifest)),
      snapshots_(node, *this, manifest, *stream_, pipeline_, resumed),
      is_verified_(read_time.has_value()),
      is_reading_manifest_(!read_time) {
  if (GetTransactionMode() == TransactionMode::kConcurrent) StartTrackingRowids();
}

void Primary::ClaimOwnership(const Result<std::optional<LayerId>>& inherited_tail,
                             WakeIntent intent) {
  static auto& inline_commit_count =
      RegisterCounter("wakedb_inline_commits_total", "Commits that a claim has stored.");
  const auto send_claim = [&]() -> Status {
    RETURN_IF_ERROR(inherited_tail);
    const TimePoint latest_time =
        intent == WakeIntent::kCommit ? wake_time_ + kMaxClaimDelay : TimePoint::min();
    ASSIGN_OR_RETURN(std::vector<LogRecord> inline_tail, pipeline_.StartClaim(latest_time));
    const size_t commit_count = inline_tail.size();
    RETURN_IF_ERROR(snapshots_.ClaimEpoch(*inherited_tail, std::move(inline_tail),
                                          /*is_awaited=*/intent != WakeIntent::kRead));
    inline_commit_count.Increment(commit_count);
    return {};
  };
  if (const Status claimed = send_claim(); !claimed) {
    if (claimed.HasError(ErrorCode::kPreconditionFailed)) pipeline_.RecordClaimRefusal();
    ReportFailure("claim", GetName(), claimed.error());
    AdvanceState(State::kClosed);
    return;
  }
  Activate(/*hedges_first_commit=*/intent == WakeIntent::kTransaction);
}

void Primary::ResumeOwnership(const RetainedClaims::ClaimRef& claim, WakeIntent intent) {
  if (!retained_claims_.TryResumeClaim(claim)) return AdvanceState(State::kClosed);
  Activate(/*hedges_first_commit=*/intent != WakeIntent::kRead);
}

void Primary::Activate(bool hedges_first_commit) {
  const Lsn claimed_lsn = pipeline_.GetAppendedLsn();
  is_verified_ = true;
  const auto handle_confirmation = [weak_self = weak_from_this()](Lsn lsn) {
    const std::shared_ptr<Primary> self = weak_self.lock();
    if (!self) return;
    if (!self->GetIsolation().IsIsolated()) return self->HandleConfirmation(lsn);
    // The log writer must not wait for a lock that a preempted low-priority thread holds.
    GetRuntime().SpawnFiber(SelectLowPriorityWorker(),
                            [self, lsn] { self->HandleConfirmation(lsn); });
  };
  pipeline_.AcceptCommits(stream_->CreateAppender(handle_confirmation, hedges_first_commit));
  AdvanceState(pipeline_.CheckAcceptsCommits() ? State::kActive : State::kClosed);
  if (claimed_lsn > pipeline_.GetConfirmedLsn()) HandleConfirmation(claimed_lsn);
}

void Primary::VerifyCachedManifest(std::optional<UniqueId> nonce, TimePoint read_time) {
  if (!FinishManifestRead(nonce, read_time) && pipeline_.TryCancelClaim())
    AdvanceState(State::kClosed);
}

bool Primary::FinishManifestRead(std::optional<UniqueId> nonce, TimePoint read_time) {
  const bool is_match = nonce == initial_nonce_ || nonce == snapshots_.GetClaimNonce();
  const std::lock_guard lock(mutex_);
  if (is_match) {
    fresh_as_of_ = read_time;
    is_verified_ = true;
  }
  ++manifest_read_count_;
  is_reading_manifest_ = false;
  allows_manifest_reads_ = is_match;
  changed_.NotifyAll();
  return is_match;
}

bool Primary::StartManifestRead() {
  const std::lock_guard lock(mutex_);
  if (state_ != State::kClaiming || !allows_manifest_reads_) return false;
  if (!std::exchange(is_reading_manifest_, true)) {
    SpawnFiber([self = shared_from_this()] {
      const TimePoint read_time = GetTime();
      const Result<UniqueId> nonce = self->snapshots_.ReadStoredNonce();
      self->FinishManifestRead(nonce ? std::optional(*nonce) : std::nullopt, read_time);
    });
  }
  return true;
}

bool Primary::WaitForManifestRead(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  const size_t start_count = manifest_read_count_;
  lock.unlock();
  if (!StartManifestRead()) return false;
  lock.lock();
  return changed_.WaitUntil(lock, deadline, [&] {
    return state_ != State::kClaiming || manifest_read_count_ != start_count;
  });
}

Status Primary::WaitForVerification(TimePoint deadline) {
  if (is_verified_) return {};
  std::unique_lock lock(mutex_);
  if (!changed_.WaitUntil(lock, deadline, [&] { return is_verified_ || state_ == State::kClosed; }))
    return MakeError(ErrorCode::kUnavailable, "timed out waking database {}", GetName());
  if (is_verified_) return {};
  return MakeError(ErrorCode::kFenced, "the cached manifest of database {} is outdated", GetName());
}

void Primary::HandleConfirmation(Lsn lsn) {
  pipeline_.ConfirmCommits(lsn);
  // First, so that the updates of replicas do not queue behind the responses.
  NotifyObservers();
  pipeline_.ResumeConfirmedWaiters();
  FlushIfDue();
}

void Primary::StartRelease(ReleaseMode mode) {
  if (const std::lock_guard lock(mutex_); mode > release_mode_) release_mode_ = mode;
  if (is_release_started_.exchange(true)) return;
  SpawnFiberOnAnyWorker(
      [self = shared_from_this()] {
        const auto upload = self->GetNode().uploads.BeginUpload(self->GetId());
        const bool is_released = self->RunRelease();
        // First, so that the next wake does not wait for the packs.
        self->AdvanceState(State::kClosed);
        if (is_released && !self->is_deleting_) {
          const Status updated = self->snapshots_.UpdateWakePacks();
          if (!updated) ReportFailure("pack_update", self->GetName(), updated.error());
        }
        self->release_completion_.SetValue({});
      },
      GetBackgroundTag());
}

void Primary::StartDeletion(DeletionMode mode, ManifestPredicate may_delete) {
  {
    const std::lock_guard lock(mutex_);
    pending_deletion_ = std::make_shared<const Deletion>(mode, std::move(may_delete));
  }
  StartRelease(ReleaseMode::kSleep);
}

bool Primary::TryStartRelease(Duration stall_timeout, TimePoint deadline) {
  std::unique_lock lock(mutex_);
  delays_activities_ = true;
  bool is_inactive = false;
  for (bool is_draining = true; !is_inactive && is_draining && GetTime() < deadline;) {
    const auto start_count = activity_count_;
    const Lsn start_lsn = pipeline_.GetConfirmedLsn();
    is_inactive = changed_.WaitUntil(lock, std::min(GetTime() + stall_timeout, deadline),
                                     [&] { return activity_count_ == 0; });
    is_draining = activity_count_ < start_count && pipeline_.GetConfirmedLsn() > start_lsn;
  }
  delays_activities_ = false;
  changed_.NotifyAll();
  if (!is_inactive || state_ != State::kActive) return false;
  state_ = State::kQuiescing;
  lock.unlock();
  StartRelease(ReleaseMode::kSleep);
  return true;
}

bool Primary::RunRelease() {
  if (!WaitForState(State::kActive, kNoDeadline)) return false;
  AdvanceState(State::kQuiescing);
  {
    std::unique_lock lock(mutex_);
    changed_.WaitUntil(lock, GetTime() + GetNode().options.idle_transaction_timeout,
                       [&] { return activity_count_ == 0; });
  }
  if (!pipeline_.WaitForConfirmation(pipeline_.RejectCommits(), kNoDeadline)) return false;
  const auto end_lease = [&] { AdvanceState(State::kReleasing); };
  if (TryRetainClaim(end_lease)) return true;
  // Until the tail is uploaded, this primary is the only way to reach it.
  for (Backoff backoff(5s); state_ != State::kClosed; backoff.WaitBeforeRetry()) {
    const Status released = EndEpoch(end_lease);
    if (released) return true;
    ReportFailure("release", GetName(), released.error());
    if (released.HasError(ErrorCode::kFenced) && state_ != State::kQuiescing) break;
  }
  return false;
}

Status Primary::EndEpoch(const std::function<void()>& end_lease) {
  std::shared_ptr<const Deletion> deletion;
  {
    const std::lock_guard lock(mutex_);
    deletion = pending_deletion_;
  }
  is_deleting_ = deletion != nullptr;
  if (deletion) {
    Status deleted = snapshots_.WriteTombstone(deletion->mode, deletion->may_delete, end_lease);
    if (!deleted.HasError(ErrorCode::kPreconditionFailed)) return deleted;
    is_deleting_ = false;
    const std::lock_guard lock(mutex_);
    if (pending_deletion_ == deletion) pending_deletion_.reset();
  }
  return snapshots_.ReleaseEpoch(end_lease);
}

bool Primary::TryRetainClaim(const std::function<void()>& end_lease) {
  // A database with a remote home is about to be relocated, which needs a release.
  if (release_mode_ != ReleaseMode::kRetainClaim || HasRemoteHome() || snapshots_.IsForeign() ||
      snapshots_.HasChangedSettings() || !retained_claims_.AcceptsClaim(GetName()))
    return false;
  Result<RetainedClaim> claim = snapshots_.SuspendEpoch(end_lease);
  if (!claim) return false;
  // Once this primary has closed, a wake may have replaced the claim as an abandoned one.
  const std::lock_guard lock(mutex_);
  if (state_ != State::kClosed) retained_claims_.AddClaim(*std::move(claim));
  return true;
}

void Primary::RunMaintenance() {
  if (stream_->IsStopped()) AdvanceState(State::kClosed);
  if (state_ != State::kActive) return;
  rowid_allocator_.ExpireBlocks();
  FlushIfDue();
  if (GetTime() - wake_time_ >= kCompactionDelay && !is_compacting_ && !IsIdle() &&
      GetPages().NeedsCompaction()) {
    SpawnSnapshotTask(is_compacting_, "compaction", &SnapshotWriter::CompactLayers);
  }
  if (GetTime() - pack_update_time_ >= kPackUpdateInterval && !IsIdle()) {
    pack_update_time_ = GetTime();
    SpawnSnapshotTask(is_updating_packs_, "pack_update", &SnapshotWriter::UpdateWakePacks);
  }
  if (snapshots_.IsUsageCheckpointDue()) {
    SpawnSnapshotTask(is_checkpointing_usage_, "usage_checkpoint",
                      &SnapshotWriter::CheckpointUsage);
  }
  if (snapshots_.HasChangedSettings()) StartRelease(ReleaseMode::kSleep);
  if (IsIdle()) TryStartSleep();
}

bool Primary::TryStartSleep() {
  if (is_release_started_ || is_compacting_ || !GetObservers().empty() || StartOverdueCompaction())
    return false;
  {
    const std::lock_guard lock(mutex_);
    if (state_ != State::kActive || activity_count_ > 0) return false;
    // No activity may begin before the release's fiber runs.
    state_ = State::kQuiescing;
    changed_.NotifyAll();
  }
  StartRelease(ReleaseMode::kRetainClaim);
  return true;
}

bool Primary::StartOverdueCompaction() {
  if (state_ == State::kActive && snapshots_.IsCompactionOverdue() &&
      !has_overdue_attempt_.exchange(true)) {
    SpawnSnapshotTask(is_compacting_, "compaction", &SnapshotWriter::CompactLayers);
  }
  return has_overdue_attempt_ && is_compacting_;
}

Status Primary::FinishOverdueCompaction(TimePoint deadline) {
  RETURN_IF_ERROR(WaitForState(State::kActive, deadline));
  for (Backoff backoff(20ms); StartOverdueCompaction() && state_ == State::kActive;) {
    if (backoff.WaitBeforeRetry(deadline)) continue;
    return MakeError(ErrorCode::kUnavailable,
                     "database {} must finish compacting its layers before it sleeps", GetName());
  }
  return {};
}

bool Primary::TryStartFlush() {
  if (is_flushing_ || state_ != State::kActive ||
      pipeline_.GetConfirmedLsn() <= GetPages().GetBase()->commit.lsn)
    return false;
  SpawnSnapshotTask(is_flushing_, "flush", &SnapshotWriter::FlushTail);
  return true;
}

Status Primary::ReplaceInheritedLayers(TimePoint deadline) {
  RETURN_IF_ERROR(WaitForState(State::kActive, deadline));
  for (Backoff backoff(1s); snapshots_.HasInheritedLayers();) {
    const bool is_active = state_ == State::kActive;
    if (is_active)
      SpawnSnapshotTask(is_compacting_, "compaction", &SnapshotWriter::ReplaceInheritedLayers);
    if (!is_active || !backoff.WaitBeforeRetry(deadline)) {
      return MakeError(ErrorCode::kUnavailable, "database {} has not copied its shared pages yet",
                       GetName());
    }
  }
  return {};
}

void Primary::FlushIfDue() {
  if (!is_flushing_ && state_ <= State::kQuiescing && pipeline_.NeedsFlush()) {
    SpawnSnapshotTask(is_flushing_, "flush", &SnapshotWriter::FlushTail);
  }
}

void Primary::SpawnSnapshotTask(std::atomic<bool>& is_running, std::string_view operation,
                                Status (SnapshotWriter::*function)()) {
  if (is_running.exchange(true)) return;
  SpawnFiberOnAnyWorker(
      [this, self = shared_from_this(), &is_running, operation, function] {
        const auto upload = GetNode().uploads.BeginUpload(GetId());
        if (const Status status = (snapshots_.*function)(); !status) {
          CloseIfFenced(status);
          ReportFailure(operation, GetName(), status.error());
          SleepFor(AddJitter(1s));
        }
        is_running = false;
        NotifyObservers();
        FlushIfDue();
      },
      GetBackgroundTag());
}

void Primary::CloseIfFenced(const Status& status) {
  // A release fences the other tasks, and closes the primary only after it has retained its claim.
  if (status.HasError(ErrorCode::kFenced) && state_ < State::kReleasing)
    AdvanceState(State::kClosed);
}

std::optional<Usage> Primary::StoreUsage(TimePoint deadline) {
  if (is_flushing_ || !WaitForState(State::kActive, deadline) || state_ > State::kQuiescing ||
      !usage_store_permit_.AcquirePermit(deadline)) {
    return std::nullopt;
  }
  const Usage usage = GetTotalUsage();
  // The update has no deadline, and may wait for a flush.
  const auto stored = std::make_shared<Future<Status>>();
  SpawnFiber([self = shared_from_this(), stored] {
    Status status = self->snapshots_.CheckpointUsage();
    self->CloseIfFenced(status);
    stored->SetValue(std::move(status));
    self->usage_store_permit_.ReleasePermit();
  });
  const Status* const status = stored->WaitForValue(deadline);
  return status != nullptr && *status ? std::make_optional(usage) : std::nullopt;
}

Status Primary::AddReplicaUsage(const Usage& usage) {
  const std::lock_guard lock(mutex_);
  if (state_ > State::kQuiescing)
    return MakeError(ErrorCode::kFenced, "database {} was released", GetName());
  snapshots_.AddReplicaUsage(usage);
  return {};
}

Status Primary::FlushTail() {
  const TimePoint deadline = GetTime() + GetNode().options.request_timeout;
  RETURN_IF_ERROR(WaitForProof(deadline));
  // A replica that follows the store may have shown a commit that is still unconfirmed here (F4).
  RETURN_IF_ERROR(pipeline_.WaitForConfirmation(pipeline_.GetAppendedLsn(), deadline));
  // The update of the manifest has no deadline (C4), so it must not run on a request's fiber.
  const TimePoint flush_deadline = deadline + GetNode().options.commit_timeout;
  const auto flushed = std::make_shared<Future<Status>>();
  if (requested_flush_permit_.AcquirePermit(flush_deadline)) {
    SpawnFiber([self = shared_from_this(), flushed] {
      flushed->SetValue(self->snapshots_.FlushTail());
      self->requested_flush_permit_.ReleasePermit();
      self->NotifyObservers();
    });
  }
  if (const Status* const status = flushed->WaitForValue(flush_deadline)) return *status;
  return MakeError(ErrorCode::kUnavailable, "timed out waiting for the flush of database {}",
                   GetName());
}

Status Primary::CheckObservedEpoch(std::optional<Epoch> observed_epoch) const {
  if (!observed_epoch || snapshots_.GetEpoch() - 1 <= *observed_epoch) return {};
  return MakeError(ErrorCode::kFenced, "the request is for epoch {}, but database {} has epoch {}",
                   *observed_epoch, GetName(), snapshots_.GetEpoch());
}

void Primary::AdvanceState(State state) {
  // First, so that a commit waiting for a failed claim finds the pipeline closed.
  if (state == State::kClosed) pipeline_.AbandonCommits();
  {
    const std::lock_guard lock(mutex_);
    if (state_ >= state) return;
    state_ = state;
    for (std::shared_ptr<void>& resource : claim_resources_) resource.reset();
    changed_.NotifyAll();
  }
  NotifyObservers();
  if (state == State::kClosed && GetNode().options.stream_per_database) {
    SpawnFiber([stream = stream_, deadline = GetTime() + GetNode().options.request_timeout] {
      stream->CloseStream(deadline);
    });
  }
}

Status Primary::WaitForState(State state, TimePoint deadline) {
  if (state_ >= state) return {};
  pipeline_.RequestClaim();
  std::unique_lock lock(mutex_);
  if (changed_.WaitUntil(lock, deadline, [&] { return state_ >= state; })) return {};
  return MakeError(ErrorCode::kUnavailable, "timed out waiting for the {} of database {}",
                   state == State::kActive ? "claim" : "release", GetName());
}

std::shared_ptr<void> Primary::HoldDuringClaim(std::shared_ptr<void> resource) {
  const std::lock_guard lock(mutex_);
  if (state_ != State::kClaiming) return nullptr;
  const auto entry = claim_resources_.insert(claim_resources_.end(), std::move(resource));
  return {this, [self = shared_from_this(), entry](void*) {
            const std::lock_guard end_lock(self->mutex_);
            self->claim_resources_.erase(entry);
          }};
}

TimePoint Primary::GetProofTime() {
  const TimePoint proof_time = stream_->GetProofTime();
  return HoldsClaim() ? proof_time : TimePoint::min();
}

Status Primary::WaitForProof(TimePoint deadline, const RequestTimes& request) {
  if (HasProof(request)) return {};
  RETURN_IF_ERROR(WaitForState(State::kActive, deadline));
  RETURN_IF_ERROR(stream_->WaitForProof(deadline, request));
  if (state_ <= State::kQuiescing) return {};
  return MakeError(ErrorCode::kFenced, "this node does not own database {}", GetName());
}

std::shared_ptr<void> Primary::BeginActivity() {
  std::unique_lock lock(mutex_);
  changed_.WaitUntil(lock, kNoDeadline, [&] { return !delays_activities_; });
  if (state_ > State::kActive) return nullptr;
  ++activity_count_;
  return {this, [self = shared_from_this()](void*) {
            const std::lock_guard end_lock(self->mutex_);
            if (--self->activity_count_ == 0) self->changed_.NotifyAll();
          }};
}

Result<std::shared_ptr<WriteTransaction>> Primary::BeginWrite(const std::stop_token& stop_token,
                                                              TimePoint deadline) {
  RETURN_IF_ERROR(pipeline_.AcquireWriteLock(
      deadline == kNoDeadline ? GetTime() + GetNode().options.request_timeout : deadline,
      stop_token));
  return CreateTransaction(true);
}

std::shared_ptr<WriteTransaction> Primary::CreateTransaction(bool is_locked) {
  return std::make_shared<WriteTransaction>(
      std::shared_ptr<CommitPipeline>(shared_from_this(), &pipeline_), rowid_allocator_,
      GetPages().CreateWriteSet(), is_locked);
}

Lsn Primary::StartTrackingRowids() {
  if (Lsn lsn = untracked_lsn_; lsn == UINT64_MAX) {
    rowid_allocator_.StartTrackingAllTables();
    untracked_lsn_.compare_exchange_strong(lsn, pipeline_.GetAppendedLsn());
  }
  return untracked_lsn_;
}

Status Primary::CommitWrite(WriteSet& write_set, ReadContext& context, Duration max_wait_time,
                            const std::optional<RequestKey>& request_key) {
  const Duration timeout = std::min(max_wait_time, GetNode().options.request_timeout);
  if (write_set.IsBulk()) {
    RETURN_IF_ERROR(WaitForProof(GetTime() + timeout));
    RETURN_IF_ERROR(FlushTail());
    return snapshots_.CommitBulkWrite(write_set, context, request_key);
  }
  ASSIGN_OR_RETURN(PageCommit commit,
                   GetPages().EncodeCommit(write_set, snapshots_.GetEpoch(), context));
  if (request_key) AppendRequestKey(*commit.payload, *request_key);
  const TimePoint deadline = GetTime() + timeout;
  RETURN_IF_ERROR(ReserveTail(GetRecordBytes(*commit.record), deadline));
  return pipeline_.AppendPageCommit(std::move(commit), GetNode().clock, deadline);
}

// The flush needs no lock that the caller holds, and its buffers come from another pool.
Status Primary::ReserveTail(size_t added_bytes, TimePoint deadline) {
  static RefusalReporter reporter("memory");
  for (Backoff backoff(20ms); !GetPages().TryReserveTail(added_bytes, TailAdmission::kCommit);) {
    RETURN_IF_ERROR(WaitForState(State::kActive, deadline));
    RETURN_IF_ERROR(pipeline_.CheckAcceptsCommits());
    // Unlike TryStartFlush(), also while a release waits for the caller.
    if (pipeline_.GetConfirmedLsn() > GetPages().GetBase()->commit.lsn)
      SpawnSnapshotTask(is_flushing_, "flush", &SnapshotWriter::FlushTail);
    if (backoff.WaitBeforeRetry(deadline)) continue;
    return reporter.RefuseRequest(
        GetName(), fmt::format("the node has no memory for {} more bytes in a log tail of {} bytes "
                               "(memory_limit), and no flush has freed it in time",
                               added_bytes, GetPages().GetTailBytes()));
  }
  return {};
}

void Primary::AddObserver(std::weak_ptr<PrimaryObserver> observer) {
  const std::lock_guard lock(mutex_);
  std::erase_if(observers_, [](const auto& existing) { return existing.expired(); });
  observers_.push_back(std::move(observer));
}

std::vector<std::shared_ptr<PrimaryObserver>> Primary::GetObservers() {
  std::vector<std::shared_ptr<PrimaryObserver>> observers;
  const std::lock_guard lock(mutex_);
  for (const auto& weak_observer : observers_) {
    if (auto observer = weak_observer.lock()) observers.push_back(std::move(observer));
  }
  return observers;
}

void Primary::NotifyObservers() {
  for (const auto& observer : GetObservers()) observer->NotifyChange();
}

}  // namespace wakedb
