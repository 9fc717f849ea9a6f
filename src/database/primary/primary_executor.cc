#include "database/primary/primary_executor.h"

#include <absl/cleanup/cleanup.h>

#include "database/api/statement_hints.h"
#include "database/primary/optimistic_execution.h"
#include "runtime/time_slicer.h"

namespace wakedb {
namespace {

// After this time a read runs without a permit, so that a slow read does not block the others.
constexpr Duration kMaxTakeoverReadWait = 1s;

// One program on a primary. It runs before its freshness is proven, so that its page misses overlap
// a pending claim. No result leaves before the state that it saw is durable (A4) and fresh (F1,
// F2).
class PrimaryExecution final : public TransactionHost {
 public:
  PrimaryExecution(const NodeContext& node, IndexRebuilder& index_rebuilder,
                   SessionBinding& binding, const ActiveQuery& query)
      : node_(node),
        index_rebuilder_(index_rebuilder),
        options_(node.options),
        binding_(binding),
        primary_(*binding.primary),
        query_(query) {}

  Result<QueryAnswer> RunProgram() {
    RETURN_IF_ERROR(CheckToken());
    UpdateSnapshotFreshTime();
    FinishWait(query_.deadline);
    // Proven first, so that the read stays valid if the database is released while it runs.
    is_fresh_ = query_.envelope.is_stateless_read && primary_.HasLease();
    observed_lsn_ = GetPinnedLsn().value_or(primary_.GetPipeline().GetConfirmedLsn());

    QueryAnswer answer{.session = {query_.envelope.session.portable}};
    const ByteSink validating_sink = [this](std::string_view events) -> Status {
      primary_.RecordUse(GetTime());
      // Later reads must not be newer than the head, even if no step has read yet.
      if (!has_streamed_ && !cursor_snapshot_ && binding_.pinned_snapshot.expired() &&
          binding_.write_set.expired()) {
        BeginRead(/*may_write=*/false);
      }
      RETURN_IF_ERROR(WaitUntilResultsAreValid());
      if (!std::exchange(has_streamed_, true)) {
        RETURN_IF_ERROR(
            query_.result_sink->write_head({.token = {primary_.GetId(), observed_lsn_}}));
      }
      return query_.result_sink->write_events(events);
    };
    ExecutionContext context{*this,
                             read_context_,
                             answer.session.portable,
                             answer.response.results,
                             query_.result_sink ? &validating_sink : nullptr,
                             query_.request.is_read_only};
    read_context_.handle_wait = [this] { HandlePageMiss(); };
    Status executed = is_repeatable_ ? ExecuteOptimistically(context) : ExecuteInOrder(context);
    if (!executed && awaited_rebuild_) executed = ExecuteAfterIndexRebuild(context);
    const bool is_final = executed || !MayRouterRetry(executed.error().code);
    const uint64_t change_count =
        context.state.total_change_count - query_.envelope.session.portable.total_change_count;
    primary_.GetUsageMeter().RecordProgram(read_context_, is_final ? change_count : 0,
                                           is_final && !query_.request.program.steps.empty());
    // A missing layer is damage only if this is still the owner: a successor collects old layers.
    if (executed.HasError(ErrorCode::kCorrupt)) RETURN_IF_ERROR(WaitForLease());
    RETURN_IF_ERROR(executed);
    RETURN_IF_ERROR(WaitUntilResultsAreValid());

    answer.response.token = {primary_.GetId(), observed_lsn_};
    answer.response.is_in_transaction =
        binding_.connection && binding_.connection->IsInTransaction();
    answer.response.timing = {
        .page_wait_time = read_context_.wait_time,
        .commit_wait_time = commit_wait_time_,
        .store_round_count = read_context_.round_count,
        .store_request_count = read_context_.request_count + primary_.TakeUnreportedGets(),
        .cross_region_round_count = primary_.HasRemoteHome() ? read_context_.round_count : 0,
        .cpu_time = read_context_.cpu_time,
        .store_read_bytes = initial_read_bytes_ ? GetStoreReadBytes() - *initial_read_bytes_ : 0};
    return answer;
  }

  // An open transaction keeps its snapshot until it writes, so it must refuse a read whose bound
  // that exceeds. A bound of 0 is the default, and accepts the snapshot.
  Status CheckSnapshotAge(std::string_view sql) const override {
    if (binding_.pinned_snapshot.expired() || binding_.snapshot_fresh_time >= query_.arrival_time)
      return {};
    StatementHints hints;
    RETURN_IF_ERROR(ReadLeadingHints(sql, hints));
    hints.AddBound(query_.envelope.freshness.GetMaxSnapshotAge());
    const Duration max_age = hints.min_nonzero_bound;
    if (max_age == Duration::max() || query_.IsWithinBound(binding_.snapshot_fresh_time, max_age))
      return {};
    return MakeError(ErrorCode::kInvalidArgument,
                     "the snapshot of the open transaction is older than max_staleness_ms={}",
                     max_age / 1ms);
  }

  SnapshotRef BeginRead(bool may_write) override {
    PageStore& pages = primary_.GetPages();
    binding_.snapshot_fresh_time = query_.arrival_time;
    // The head has this program's own commits, and is the only state that can be upgraded.
    const bool needs_head = may_write || observed_lsn_ > primary_.GetPipeline().GetConfirmedLsn();
    SnapshotRef snapshot = may_write ? nullptr : cursor_snapshot_;
    if (!snapshot) snapshot = needs_head ? pages.GetHeadSnapshot() : pages.GetVisibleSnapshot();
    if (query_.result_sink) cursor_snapshot_ = snapshot;
    observed_lsn_ = std::max(observed_lsn_, snapshot->GetCommit().lsn);
    if (query_.envelope.is_stateless_read) return snapshot;
    // A reference count of its own shows when the transaction releases the snapshot.
    SnapshotRef pinned(std::make_shared<SnapshotRef>(snapshot), snapshot.get());
    binding_.pinned_snapshot = pinned;
    return pinned;
  }

  Result<std::shared_ptr<WriteSet>> BeginWrite() override {
    // Its errors promise that nothing took effect, and it may be repeated.
    if (query_.envelope.is_stateless_read)
      return MakeError(ErrorCode::kInvalidArgument, "a request that was routed as a read writes");
    cursor_snapshot_.reset();
    const std::stop_token& stop_token = query_.request.stop_token;
    const TimePoint deadline = GetWaitDeadline();
    ASSIGN_OR_RETURN(const std::shared_ptr<WriteTransaction> transaction,
                     optimistic_ ? optimistic_->BeginWrite(stop_token, deadline)
                                 : primary_.BeginWrite(stop_token, deadline));
    FinishWait(deadline);
    std::shared_ptr<WriteSet> write_set(transaction, &transaction->GetWriteSet());
    binding_.write_set = write_set;
    write_base_lsn_ = write_set->GetBase()->GetCommit().lsn;
    // An upgrade from an older snapshot fails, and then reads nothing from the write set.
    if (binding_.pinned_snapshot.expired()) observed_lsn_ = write_base_lsn_;
    return write_set;
  }

  bool RetainWriteLock() override {
    const bool is_retained = !optimistic_ || optimistic_->RetainWriteLock();
    if (is_retained)
      read_context_.blocking_miss_count = primary_.GetUnlockPolicy().GetBlockingMissCount();
    read_context_.is_commit_unlikely = !is_retained;
    return is_retained;
  }

  Status CommitWrite(WriteSet& write_set) override {
    // SQLite has asked already, but the guest is not trusted.
    if (!RetainWriteLock()) return MakeConflictError();
    const Lsn lsn = write_set.GetBase()->GetCommit().lsn + 1;
    // A rebuild of stale indexes has a later deadline.
    read_context_.deadline =
        std::max(read_context_.deadline, GetTime() + options_.sql.write_statement_timeout);
    if (Status committed = primary_.CommitWrite(write_set, read_context_, remaining_wait_time_);
        !committed) {
      // An unconfirmed layer upload commits nothing.
      if (committed.HasError(ErrorCode::kOutcomeUnknown))
        committed.error().code = ErrorCode::kUnavailable;
      return committed;
    }
    observed_lsn_ = lsn;
    // A deferred transaction that moved to the head has set it again since BeginWrite().
    cursor_snapshot_.reset();
    has_committed_ = true;
    remaining_wait_time_ = options_.request_timeout;
    // The program's next statement must see this commit, and a bulk commit reaches the head only
    // when it is confirmed.
    if (!write_set.IsBulk()) return {};
    RETURN_IF_ERROR(WaitUntilResultsAreValid());
    primary_.GetPages().CacheBulkCommit(write_set);
    return {};
  }

  // Stops a program that can no longer commit or be answered.
  Status FinishTimeSlice(Duration /*virtual_cpu_time*/) override {
    primary_.RecordUse(GetTime());
    is_fresh_ = is_fresh_ || CanProveFreshness();
    if (primary_.IsClosedForDeletion() ||
        (!is_fresh_ && primary_.GetState() > Primary::State::kQuiescing)) {
      return MakeError(ErrorCode::kFenced, "database {} was deleted or moved while the request ran",
                       primary_.GetName());
    }
    if (optimistic_ && !optimistic_->FinishTimeSlice()) return MakeConflictError();
    return binding_.write_set.expired() ? Status() : primary_.GetPipeline().CheckAcceptsCommits();
  }

  FormatLevel GetFormatLevel() const override { return node_.GetFormatLevel(); }

  Status HandleStaleIndex(StaleIndexUse use) override {
    if (awaited_rebuild_) return {};
    IndexRebuilder::Completion completion = index_rebuilder_.StartRebuild(binding_.primary);
    if (use != StaleIndexUse::kStoppable || !query_.envelope.is_stateless_read) return {};
    awaited_rebuild_ = std::move(completion);
    return MakeError(ErrorCode::kUnavailable, "the query needs an index that is being rebuilt");
  }

  void ReportRebuildFailure(std::string_view index_name, std::string_view error_code) override {
    index_rebuilder_.LogFailure(primary_.GetName(), fmt::format("{}: cannot rebuild index {:.200}",
                                                                error_code, index_name));
  }

  bool HasCommitted() const { return has_committed_; }

 private:
  CpuIsolation::ProgramKind GetProgramKind() const {
    using enum CpuIsolation::ProgramKind;
    if (query_.envelope.is_stateless_read) return kStatelessRead;
    return binding_.connection ? kBound : kUnbound;
  }

  // As in QueryRouter::RouteWithRetries(). The last attempt then counts the request.
  bool MayRouterRetry(ErrorCode code) const {
    return IsRetryable(code) && code != ErrorCode::kOverloaded && !has_committed_ &&
           !has_streamed_ && !query_.envelope.session.binding &&
           !query_.request.stop_token.stop_requested();
  }

  static Status MakeConflictError() {
    return MakeError(ErrorCode::kUnavailable, "the transaction conflicts with a later commit");
  }

  // A result sink writes to a socket, which only the caller's worker may do.
  bool IsUnboundWrite() const {
    return !query_.envelope.is_stateless_read && !binding_.connection && !query_.result_sink &&
           !query_.request.is_read_only;
  }

  uint64_t GetStoreReadBytes() const {
    return primary_.GetPages().GetStoreUsage().store_read_bytes;
  }

  void HandlePageMiss() {
    if (!initial_read_bytes_) initial_read_bytes_ = GetStoreReadBytes();
    if (!is_repeatable_) return;
    if (optimistic_) {
      optimistic_->HandlePageMiss();
      read_context_.is_commit_unlikely = optimistic_->IsConflictLikely();
      if (optimistic_->IsUnlocked()) return;
    }
    if (binding_.write_set.expired() || !primary_.GetWriteQueue().HasWaiters()) return;
    primary_.GetUnlockPolicy().RecordBlockingMiss();
    read_context_.blocking_miss_count = primary_.GetUnlockPolicy().GetBlockingMissCount();
  }

  Status ExecuteOptimistically(ExecutionContext& context) {
    optimistic_.emplace(primary_);
    Status status = ExecuteInOrder(context);
    const bool has_conflict = optimistic_->HasConflict();
    optimistic_.reset();
    if (!has_conflict) return status;
    read_context_.is_commit_unlikely = false;
    return RestartProgram(context);
  }

  // If the rebuild fails or takes longer than request_timeout, the read scans.
  Status ExecuteAfterIndexRebuild(ExecutionContext& context) {
    {
      ResourceCharge charge(Resource::kWaitingQueries);
      RETURN_IF_ERROR(charge.GrowTo(1));
      awaited_rebuild_->WaitForValue(GetWaitDeadline(), query_.request.stop_token);
    }
    cursor_snapshot_.reset();
    return RestartProgram(context);
  }

  // Every execution after the first starts here.
  Status RestartProgram(ExecutionContext& context) {
    if (has_committed_ || has_streamed_) {
      return MakeError(ErrorCode::kInternal,
                       "cannot restart a program that has committed or streamed");
    }
    context.state = query_.envelope.session.portable;
    context.results.clear();
    return ExecuteInOrder(context);
  }

  Status ExecuteInOrder(ExecutionContext& context) {
    const auto execute = [&] {
      return primary_.GetIsolation().RunProgram(
          GetProgramKind(), context, query_.request.stop_token,
          [this](ExecutionContext& metered) { return ExecuteOnConnection(metered); });
    };
    if (!IsUnboundWrite() || !HoldsWriteLockThroughout(query_.request.program)) return execute();
    has_started_unlocked_ = optimistic_ && optimistic_->TryStartUnlocked();
    if (has_started_unlocked_) return execute();
    const TimePoint deadline = GetWaitDeadline();
    return primary_.GetWriteQueue().RunInOrder(
        deadline,
        [&](WriteQueue::Turn& turn) {
          FinishWait(deadline);
          if (optimistic_) optimistic_->SetTurn(turn);
          Status status = execute();
          // Otherwise the lock would wait for two thread switches per transaction.
          if (const auto worker_index = primary_.GetIsolation().SelectOtherWorker())
            turn.ReleaseToWorker(*worker_index);
          return status;
        },
        query_.request.stop_token);
  }

  Status ExecuteOnConnection(ExecutionContext& context) {
    Semaphore* permits =
        query_.envelope.is_stateless_read ? primary_.GetTakeoverReadPermits() : nullptr;
    if (permits != nullptr && !permits->AcquirePermit(GetTime() + kMaxTakeoverReadWait))
      permits = nullptr;
    const absl::Cleanup release_permit = [&] {
      if (permits != nullptr) permits->ReleasePermit();
    };
    ConnectionPool& pool = primary_.GetConnections().SelectPool(query_.request.is_read_only);
    std::unique_ptr<Connection>& connection = binding_.connection;
    if (!connection && query_.envelope.is_stateless_read) {
      ASSIGN_OR_RETURN(const auto outcome, pool.TryWarmRead(query_.request.program, context));
      if (outcome == ConnectionPool::ReadOutcome::kFinished) return {};
    }
    if (!connection) {
      ASSIGN_OR_RETURN(connection, has_started_unlocked_ ? pool.AcquireSpareConnection()
                                                         : pool.AcquireConnection(
                                                               !query_.envelope.is_stateless_read));
    }
    Status status = connection->ExecuteProgram(query_.request.program, context);
    // A transaction that stays open needs the lock, because the client sees its results.
    if (status && optimistic_ && !optimistic_->RetainWriteLock() &&
        connection->IsBoundToSession()) {
      status = connection->ExecuteProgram({.steps = {{.sql = "ROLLBACK"}}}, context);
      if (connection->IsBoundToSession()) status = MakeConflictError();
    }
    if (!status) {
      connection.reset();
      return status;
    }
    // Neither the connection nor the write lock is held while the log confirms a commit.
    if (!connection->IsBoundToSession()) {
      pool.ReleaseConnection(std::exchange(connection, nullptr), has_committed_);
    } else if (query_.request.closes_session || query_.envelope.is_stateless_read) {
      connection.reset();
    }
    return {};
  }

  std::optional<Lsn> GetPinnedLsn() const {
    const SnapshotRef pinned = binding_.pinned_snapshot.lock();
    return pinned ? std::optional(pinned->GetCommit().lsn) : std::nullopt;
  }

  TimePoint GetWaitDeadline() const { return GetTime() + remaining_wait_time_; }
  void FinishWait(TimePoint deadline) { remaining_wait_time_ = deadline - GetTime(); }

  Status WaitForLease() { return primary_.WaitForLease(GetWaitDeadline()); }

  void UpdateSnapshotFreshTime() {
    const std::optional<Lsn> pinned_lsn = GetPinnedLsn();
    if (pinned_lsn && *pinned_lsn >= primary_.GetPipeline().GetShownLsn())
      binding_.snapshot_fresh_time = query_.arrival_time;
  }

  // F5.
  Status CheckToken() {
    const std::optional<CommitToken>& token = query_.envelope.freshness.min_token;
    if (!token) return {};
    CommitPipeline& pipeline = primary_.GetPipeline();
    const bool is_foreign = token->database_id != primary_.GetId();
    if (is_foreign ||
        (token->lsn > pipeline.GetConfirmedLsn() && token->lsn > pipeline.GetAppendedLsn())) {
      // Only the current owner knows where the log ends.
      RETURN_IF_ERROR(WaitForLease());
      if (is_foreign) return MakeForeignTokenError(*token, primary_.GetName());
      return MakeError(ErrorCode::kInvalidArgument,
                       "commit token {} is beyond the end of the log of database {}",
                       token->ToString(), primary_.GetName());
    }
    // An open transaction keeps its snapshot, whatever else its session has seen since.
    if (const std::optional<CommitToken>& requested = query_.request.freshness.min_token;
        requested && requested->lsn > GetPinnedLsn().value_or(requested->lsn)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "commit token {} is newer than the snapshot of the open transaction",
                       requested->ToString());
    }
    return pipeline.WaitForConfirmation(token->lsn, query_.deadline);
  }

  Status WaitUntilResultsAreValid() {
    CommitPipeline& pipeline = primary_.GetPipeline();
    if (const Lsn lsn = std::max(observed_lsn_, write_base_lsn_);
        lsn > pipeline.GetConfirmedLsn()) {
      const TimePoint start_time = GetTime();
      RETURN_IF_ERROR(pipeline.WaitForConfirmation(lsn, start_time + options_.commit_timeout));
      commit_wait_time_ += GetTime() - start_time;
    }
    if (!is_fresh_ && !CanProveFreshness()) RETURN_IF_ERROR(WaitForLease());
    is_fresh_ = true;
    return {};
  }

  bool CanProveFreshness() {
    // Results wait for the commit's confirmation, which shows that the stream was still open after
    // the query arrived.
    return has_committed_ || primary_.HasLease() ||
           (query_.envelope.is_stateless_read &&
            query_.AcceptsFreshTime(primary_.GetInitialFreshTime()));
  }

  const NodeContext& node_;
  IndexRebuilder& index_rebuilder_;
  const DatabaseOptions& options_;
  SessionBinding& binding_;
  Primary& primary_;
  const ActiveQuery& query_;
  ReadContext read_context_;
  // Set during the first execution of a repeatable program.
  std::optional<OptimisticExecution> optimistic_;
  bool has_started_unlocked_ = false;
  // Set once a stateless read has stopped for it.
  IndexRebuilder::Completion awaited_rebuild_;
  // As of the program's first wait for the store.
  std::optional<uint64_t> initial_read_bytes_;
  // Evaluated before the program has a connection.
  const bool is_repeatable_ = IsUnboundWrite() && options_.prefetch_queued_writes;
  // The newest state whose pages the program could read.
  Lsn observed_lsn_ = 0;
  Lsn write_base_lsn_ = 0;
  // A streamed program's reads share it until the next write, so that one token covers them.
  SnapshotRef cursor_snapshot_;
  bool has_streamed_ = false;
  bool has_committed_ = false;
  bool is_fresh_ = false;
  Duration commit_wait_time_{};
  // What routing, the write queue and the lock have left of request_timeout. Executing statements
  // does not use it, and a commit renews it.
  Duration remaining_wait_time_{};
};

// Thousands of one client's sessions can end together, and each unmaps its memory.
void CloseBindings(std::vector<SessionBinding> bindings) {
  for (TimeSlicer slicer; !bindings.empty(); slicer.YieldIfDue()) bindings.pop_back();
}

}  // namespace

Result<QueryAnswer> PrimaryExecutor::ExecuteQuery(std::shared_ptr<Primary> primary,
                                                  const ActiveQuery& query) {
  primary->PrefetchReadState();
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
  return ExecuteOnBinding(std::move(binding), query);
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
  PrimaryExecution execution(node_, index_rebuilder_, binding, query);
  Result<QueryAnswer> answer = execution.RunProgram();
  if (!answer && execution.HasCommitted()) {
    return MakeError(ErrorCode::kOutcomeUnknown,
                     "a write of this request may have been committed: {}", answer.error().message);
  }
  if (answer && binding.connection) {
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
      sizes.emplace_back(binding.connection->GetMemoryBytes(), id);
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
