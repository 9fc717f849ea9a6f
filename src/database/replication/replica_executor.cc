#include "database/replication/replica_executor.h"

#include "base/metrics.h"
#include "storage/cache/copy_policy.h"

namespace wakedb {
namespace {

using ProgressCheck = absl::FunctionRef<Status(bool needs_stale_index)>;

std::unexpected<Error> MakeMissError() {
  return MakeError(ErrorCode::kUnavailable, "the replica has not cached the page");
}

prometheus::Counter& RegisterForwardCounter(const std::string& reason) {
  return RegisterCounter("wakedb_replica_forwards_total", "Reads that a replica could not serve.",
                         {{"reason", reason}});
}

// A page from another region is charged by the byte, and most cold pages of a large database are
// not read again (journal/replica-warming.md).
bool WarmsAtFirstMiss(const Replica& replica, const Snapshot& snapshot) {
  return !replica.HasRemoteHome() ||
         uint64_t{snapshot.GetCommit().page_count} * snapshot.GetPageSize() <= kFreeRemoteBytes;
}

// Fails on a cache miss until fetching is allowed.
class CachedSnapshot final : public Snapshot {
 public:
  explicit CachedSnapshot(const Replica& replica)
      : snapshot_(replica.GetPages().GetVisibleSnapshot()),
        is_local_only_(!WarmsAtFirstMiss(replica, *snapshot_)) {}

  void AllowFetching() { may_fetch_ = true; }
  // An outline saves a round by guessing several pages, which is not worth their GETs if no client
  // waits.
  void OmitOutlines() { omits_outlines_ = true; }
  bool MayFetch() const { return may_fetch_; }
  // Returns the first page that was missed without a request for it, or 0.
  PageNumber GetUnrequestedPage() const { return unrequested_page_; }

  uint32_t GetPageSize() const override { return snapshot_->GetPageSize(); }
  const CommitInfo& GetCommit() const override { return snapshot_->GetCommit(); }
  PageRef FindCachedPage(PageNumber page_number) const override {
    return snapshot_->FindCachedPage(page_number);
  }
  std::optional<SnapshotDifference> FindDifference(Lsn other_lsn,
                                                   size_t max_page_count) const override {
    return snapshot_->FindDifference(other_lsn, max_page_count);
  }
  std::optional<PageOutline> FindPageOutline(PageNumber page_number) const override {
    return omits_outlines_ ? std::nullopt : snapshot_->FindPageOutline(page_number);
  }
  bool MayShareTree(PageNumber first_page, PageNumber second_page) const override {
    return snapshot_->MayShareTree(first_page, second_page);
  }
  bool SubscribeToWakePacks(const std::function<void()>& handle_arrival) const override {
    return snapshot_->SubscribeToWakePacks(handle_arrival);
  }

  Result<PageRef> ReadPage(PageNumber page_number, ReadContext& context) const override {
    if (may_fetch_) return snapshot_->ReadPage(page_number, context);
    // Unlike FindCachedPage(), this caches the page image, which later commits then update. An
    // expired deadline makes a miss fail at once, after it has started its request.
    ReadContext expired_context{TimePoint(), StorePriority::kPrefetch};
    expired_context.is_local_only = is_local_only_;
    Result<PageRef> page = snapshot_->ReadPage(page_number, expired_context);
    if (!page && is_local_only_ && unrequested_page_ == 0) unrequested_page_ = page_number;
    return page;
  }

  Status FetchPages(std::span<const PageNumber> page_numbers, ReadContext& context) const override {
    if (may_fetch_) return snapshot_->FetchPages(page_numbers, context);
    return MakeMissError();
  }

  void PrefetchPages(std::span<const PageNumber> page_numbers,
                     ReadContext& context) const override {
    if (may_fetch_ || unrequested_page_ == 0) snapshot_->PrefetchPages(page_numbers, context);
  }
  void DropPrefetches() const override {
    if (may_fetch_) snapshot_->DropPrefetches();
  }
  uint64_t GetPrefetchDropCount() const override { return snapshot_->GetPrefetchDropCount(); }

 private:
  const SnapshotRef snapshot_;
  const bool is_local_only_;
  bool may_fetch_ = false;
  bool omits_outlines_ = false;
  mutable std::atomic<PageNumber> unrequested_page_ = 0;
};

class SnapshotHost final : public TransactionHost {
 public:
  SnapshotHost(SnapshotRef snapshot, FormatLevel format_level, ProgressCheck check_progress)
      : snapshot_(std::move(snapshot)),
        format_level_(format_level),
        check_progress_(check_progress) {}

  SnapshotRef BeginRead(bool /*may_write*/) override { return snapshot_; }
  Result<std::shared_ptr<WriteSet>> BeginWrite() override { return MakeWriteError(); }
  Status CommitWrite(WriteSet& /*write_set*/) override { return MakeWriteError(); }
  Status FinishTimeSlice(Duration /*virtual_cpu_time*/) override {
    return check_progress_(/*needs_stale_index=*/false);
  }
  FormatLevel GetFormatLevel() const override { return format_level_; }
  Status HandleStaleIndex(StaleIndexUse use) override {
    return check_progress_(use != StaleIndexUse::kUnstoppable);
  }

 private:
  static std::unexpected<Error> MakeWriteError() {
    return MakeError(ErrorCode::kFenced, "a replica accepts no write");
  }

  const SnapshotRef snapshot_;
  const FormatLevel format_level_;
  const ProgressCheck check_progress_;
};

// An error of `check_progress`, which runs after each time slice and when a program that has not
// streamed needs a stale index, stops the program.
Result<QueryAnswer> ExecuteOnSnapshot(Replica& replica, FormatLevel format_level,
                                      const SnapshotRef& snapshot, const QueryRequest& request,
                                      const SessionState& session, const ByteSink* result_sink,
                                      StorePriority priority, ProgressCheck check_progress,
                                      bool may_fetch) {
  SnapshotHost host(snapshot, format_level, check_progress);
  ReadContext read_context{.priority = priority};
  QueryAnswer answer{{.token = {replica.GetId(), snapshot->GetCommit().lsn}, .is_replica = true},
                     session};
  ExecutionContext context{
      host,        read_context,        answer.session.portable, answer.response.results,
      result_sink, request.is_read_only};
  const auto execute = [&](ExecutionContext& metered) -> Status {
    SqlConnectionPool& pool = replica.GetConnections().SelectPool(request.is_read_only);
    ASSIGN_OR_RETURN(const auto outcome, pool.TryWarmRead(request.program, metered));
    if (outcome == SqlConnectionPool::ReadOutcome::kFinished) return {};
    if (outcome == SqlConnectionPool::ReadOutcome::kMissed && !may_fetch) return MakeMissError();
    ASSIGN_OR_RETURN(auto connection, pool.AcquireConnection());
    RETURN_IF_ERROR(connection->ExecuteProgram(request.program, metered));
    answer.response.is_in_transaction = connection->IsInTransaction();
    if (!connection->IsBoundToSession()) pool.ReleaseConnection(std::move(connection));
    return {};
  };
  const Status executed = replica.GetIsolation().RunProgram(
      CpuIsolation::ProgramKind::kStatelessRead, context, request.stop_token, execute);
  RETURN_IF_ERROR(executed);
  answer.response.timing.cpu_time = read_context.cpu_time;
  return answer;
}

}  // namespace

std::optional<Result<QueryAnswer>> ReplicaExecutor::TryExecuteQuery(
    const std::shared_ptr<Replica>& replica, const ActiveQuery& query,
    absl::FunctionRef<bool(const ResponseTimeout&)> try_forward) {
  static auto& stale_count = RegisterForwardCounter("stale");
  static auto& cold_count = RegisterForwardCounter("cold");
  if (Status checked = replica->CheckTokenIsNotRevoked(query.request.token_issue_time); !checked)
    return std::make_optional<Result<QueryAnswer>>(std::unexpected(std::move(checked).error()));
  replica->PrefetchReadState();
  replica->RecordUse(query.arrival_time);
  if (!replica->WaitUntilFreshEnough(query)) {
    stale_count.Increment();
    return std::nullopt;
  }
  const auto snapshot = std::make_shared<CachedSnapshot>(*replica);
  if (replica->IsAheadOfOwner(query, *snapshot)) {
    static auto& ahead_count = RegisterForwardCounter("ahead");
    ahead_count.Increment();
    return std::nullopt;
  }
  if (Status admitted = replica->AdmitRequest(); !admitted)
    return std::make_optional<Result<QueryAnswer>>(std::unexpected(std::move(admitted).error()));
  replica->GetRequestCounter().RecordRequest(query.arrival_time, /*is_read=*/true);
  bool has_streamed = false;
  const auto write_events = [&](std::string_view events) -> Status {
    if (!std::exchange(has_streamed, true)) {
      // The client now gets results, so the query can no longer start again elsewhere.
      snapshot->AllowFetching();
      RETURN_IF_ERROR(query.result_sink->write_head(
          {.token = {replica->GetId(), snapshot->GetCommit().lsn}, .is_replica = true}));
    }
    return query.result_sink->write_events(events);
  };
  const ByteSink sink = std::cref(write_events);
  bool has_stopped_for_index = false;
  const auto check_progress = [&](bool needs_stale_index) -> Status {
    if (!needs_stale_index || has_stopped_for_index || has_streamed ||
        !replica->AdmitOptionalForward())
      return {};
    has_stopped_for_index = true;
    return MakeError(ErrorCode::kUnavailable, "the query needs an index that is stale");
  };
  const auto execute = [&] {
    return ExecuteOnSnapshot(*replica, node_.GetFormatLevel(), snapshot, query.request,
                             query.envelope.session, query.result_sink ? &sink : nullptr,
                             StorePriority::kQuery, check_progress, snapshot->MayFetch());
  };
  Result<QueryAnswer> answer = execute();
  const auto is_answer_final = [&] {
    // A program that broke its connection would do the same on the primary.
    return answer || has_streamed || answer.HasError(ErrorCode::kLimitExceeded) ||
           answer.HasError(ErrorCode::kInternal) || query.request.stop_token.stop_requested();
  };
  if (has_stopped_for_index) {
    // Either node may have lost its store, so the primary continues while the replica fetches
    // pages.
    bool has_scanned = false;
    const auto try_scan = [&]() -> std::optional<TimePoint> {
      // The pages may not fit in the cache together. Without a store, a fetch would only delay the
      // primary's answer.
      if (std::exchange(has_scanned, true) &&
          !node_.membership.HasHeartbeatStopped(node_.GetLocalNode().id))
        snapshot->AllowFetching();
      answer = execute();
      if (is_answer_final()) return std::nullopt;
      StartWarming(replica, query);
      return GetTime() + node_.options.request_timeout;
    };
    if (try_forward({query.deadline, std::cref(try_scan)})) {
      static auto& index_count = RegisterForwardCounter("index");
      index_count.Increment();
      replica->RecordForwardSuccess();
      return std::nullopt;
    }
    if (GetTime() >= query.deadline) {
      replica->RecordForwardTimeout();
      // After its deadline, the query cannot be forwarded again for a cache miss.
      snapshot->AllowFetching();
    }
    if (!is_answer_final()) answer = execute();  // F10.
  }
  // The primary counts a read that it has to repeat.
  if (is_answer_final()) {
    replica->GetUsageMeter().RecordProgram(
        /*rows_written=*/0, node_.tickets.RedeemTicket(query.tickets.GetLocalTicket()));
    return std::make_optional(std::move(answer));
  }
  cold_count.Increment();
  const PageNumber page_number = snapshot->GetUnrequestedPage();
  if (page_number == 0) {
    StartWarming(replica, query);
  } else {
    WarmAtRepeatedMiss(replica, query, page_number,
                       snapshot->FindPageOutline(page_number).has_value());
  }
  return std::nullopt;
}

void ReplicaExecutor::WarmAtRepeatedMiss(const std::shared_ptr<Replica>& replica,
                                         const ActiveQuery& query, PageNumber page_number,
                                         bool is_interior) {
  const bool is_page_repeated = misses_.RecordMiss(replica->GetId(), page_number);
  // Hundreds of keys share an interior page, so its repetition says nothing about the pages below.
  const bool is_read_repeated =
      is_interior ? misses_.RecordMiss(replica->GetId(),
                                       ComputeChecksum(SerializeValue(query.request.program)))
                  : is_page_repeated;
  if (is_read_repeated) {
    StartWarming(replica, query);
  } else if (is_page_repeated) {
    // An expired deadline starts the request and does not wait for it.
    ReadContext expired_context{TimePoint(), StorePriority::kPrefetch};
    std::ignore = replica->GetPages().GetVisibleSnapshot()->ReadPage(page_number, expired_context);
  }
}

void ReplicaExecutor::StartWarming(const std::shared_ptr<Replica>& replica,
                                   const ActiveQuery& query) {
  const std::string& name = query.envelope.database_name;
  auto count_charge = ResourceCharge::AcquireAmount(Resource::kWarmingReads, name);
  if (!count_charge) return;
  auto memory_charge = ResourceCharge::AcquireAmount(Resource::kMemory, name,
                                                     SerializeValue(query.request.program).size());
  if (!memory_charge) return;
  SpawnFiber([replica, format_level = node_.GetFormatLevel(), request = query.request,
              session = query.envelope.session,
              deadline = GetTime() + node_.options.request_timeout,
              charges = std::pair(*std::move(count_charge), *std::move(memory_charge))]() mutable {
    const auto check_progress = [&](bool /*needs_stale_index*/) -> Status {
      if (!replica->IsClosed() && GetTime() < deadline) return {};
      return MakeError(ErrorCode::kUnavailable, "the replica closed or request_timeout passed");
    };
    request.stop_token = {};  // Its client may disconnect as soon as the primary has answered.
    const ByteSink discard = [](std::string_view) { return Status(); };
    SnapshotRef snapshot = replica->GetPages().GetVisibleSnapshot();
    if (!WarmsAtFirstMiss(*replica, *snapshot)) {
      const auto exact_snapshot = std::make_shared<CachedSnapshot>(*replica);
      exact_snapshot->AllowFetching();
      exact_snapshot->OmitOutlines();
      snapshot = exact_snapshot;
    }
    // After a failure the next read misses again and repeats this.
    std::ignore = ExecuteOnSnapshot(*replica, format_level, snapshot, request, session, &discard,
                                    StorePriority::kPrefetch, check_progress, /*may_fetch=*/true);
  });
}

}  // namespace wakedb
