#include "database/jobs/fleet_worker.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <map>
#include <set>

#include "database/common/retry.h"
#include "database/jobs/job_reconciler.h"
#include "database/jobs/pending_purges.h"

namespace wakedb {
namespace {

constexpr Duration kStepTimeout = 2min;
// How long the retryable errors of one database, or the outage of one region's bucket, are retried.
constexpr Duration kDatabaseTimeout = 2min;
// How often the outcomes are stored, and the job is read for a cancellation or another worker.
constexpr Duration kCheckpointInterval = 2s;
constexpr Duration kMaxOutageRetryDelay = 5s;
// How long one waiting job may delay the reconciler's other jobs.
constexpr Duration kMaxWaitingStepDuration = 5s;
constexpr size_t kMaxErrorSize = 300;
constexpr size_t kReadConcurrency = 64;

StoreContext MakeStepContext() { return {GetTime() + kStepTimeout}; }

class FleetWorker {
 public:
  FleetWorker(const FleetServices& services, StoredJob stored)
      : services_(services), node_(services.node), stored_(std::move(stored)) {}

  void RunSteps() {
    // The job names only a process whose worker is waiting for that outcome or running.
    const UniqueId previous_id = std::get<FleetTask>(stored_.job.task).worker_id;
    const auto take_job = [&](Job& job) {
      UniqueId& worker_id = std::get<FleetTask>(job.task).worker_id;
      if (worker_id == previous_id) worker_id = node_.GetLocalNode().incarnation;
    };
    for (Backoff backoff(30s); !UpdateJob(node_.stores, stored_, take_job, MakeStepContext());)
      backoff.WaitBeforeRetry();
    for (Backoff backoff(30s); stored_.job.IsRunning() && IsOwnJob(stored_.job);) {
      const Status status = RunStep();
      if (status) continue;
      spdlog::warn("job_deferred id={} error={:?}", stored_.job.id.ToString(),
                   status.error().message);
      std::ignore = UpdateJob(
          node_.stores, stored_, [&](Job& job) { job.last_error = status.error().message; },
          MakeStepContext());
      backoff.WaitBeforeRetry();
    }
    // After a failure, the reconciler repeats this.
    if (!stored_.job.IsRunning())
      std::ignore = ArchiveJob(node_.stores, stored_, MakeStepContext());
  }

  Status RunWaitingSteps(WallTime now) {
    for (const TimePoint end_time = GetTime() + kMaxWaitingStepDuration;
         stored_.job.IsRunning() && !is_waiting_ && GetTime() < end_time;) {
      RETURN_IF_ERROR(AdvanceJob());
    }
    if (!is_waiting_) return {};
    const auto defer_job = [&](Job& job) {
      job.last_error.clear();
      job.due_time =
          now + std::chrono::ceil<WallTime::duration>(GetRetryInterval(node_.options.collection));
    };
    return UpdateJob(node_.stores, stored_, defer_job, MakeStepContext());
  }

  StoredJob TakeStoredJob() { return std::move(stored_); }

 private:
  bool IsOwnJob(const Job& job) const {
    return std::get<FleetTask>(job.task).worker_id == node_.GetLocalNode().incarnation;
  }

  // Each step starts from the stored job, so it sees a cancellation or another worker.
  Status RunStep() {
    ASSIGN_OR_RETURN(stored_, ReadJob(node_.stores, stored_.job.id, MakeStepContext()));
    if (!stored_.job.IsRunning() || !IsOwnJob(stored_.job)) return {};
    RETURN_IF_ERROR(AdvanceJob());
    if (!is_waiting_) return {};
    // The reconciler continues it.
    const auto release_job = [&](Job& job) {
      if (IsOwnJob(job)) std::get<FleetTask>(job.task).worker_id = {};
    };
    return UpdateJob(node_.stores, stored_, release_job, MakeStepContext());
  }

  Status AdvanceJob() {
    const FleetTask task = std::get<FleetTask>(stored_.job.task);
    const FleetPosition& position = task.position;
    if (position.phase < FleetPhase::kRunning) return SelectNextPage(task);
    live_ids_.reset();
    if (task.request.is_dry_run || position.selection_index >= task.selection_ids.size())
      return FinishPhase(task);
    const UniqueId selection_id = task.selection_ids[position.selection_index];
    if (selection_id != selection_id_) {
      ASSIGN_OR_RETURN(selection_, ReadSelection(node_.stores, selection_id, MakeStepContext()));
      selection_id_ = selection_id;
    }
    const auto remaining =
        std::span(selection_).subspan(std::min<size_t>(position.offset, selection_.size()));
    return position.phase == FleetPhase::kRunning ? RunActions(task, remaining)
                                                  : WaitForPurges(task, remaining);
  }

  // J3: applies `update` only to the position from which the step started, so that a step which
  // runs twice counts once. `update` must change the position or the state.
  Status RecordStep(const FleetTask& initial, const std::function<void(Job&, FleetTask&)>& update) {
    const auto update_job = [&](Job& job) {
      auto& task = std::get<FleetTask>(job.task);
      if (task.position != initial.position) return;
      job.last_error.clear();
      update(job, task);
    };
    return UpdateJob(node_.stores, stored_, update_job, MakeStepContext());
  }

  Status SelectNextPage(const FleetTask& initial) {
    const FleetJobRequest& request = initial.request;
    const std::string& cursor = initial.position.cursor;
    const bool selects_live = initial.position.phase == FleetPhase::kSelectingLive;
    ASSIGN_OR_RETURN(
        SelectionPage page,
        selects_live ? SelectLiveDatabases(node_, services_.catalog, request.selector, cursor)
                     : SelectDeletedDatabases(node_, request.selector, cursor, MakeStepContext()));
    if (!selects_live && !page.next_cursor)
      RETURN_IF_ERROR(AddPendingPurges(request.selector, page));
    if (!selects_live) RETURN_IF_ERROR(RemoveSelectedDatabases(initial, page));
    std::optional<UniqueId> selection_id;
    // RemoveSelectedDatabases() needs those of a purge's dry run too.
    if (!page.databases.empty() && (!request.is_dry_run || request.kind == FleetJobKind::kPurge)) {
      ASSIGN_OR_RETURN(selection_id,
                       WriteSelection(node_.stores, page.databases, MakeStepContext()));
    }
    return RecordStep(initial, [&](Job& job, FleetTask& task) {
      job.total_count += page.databases.size();
      if (selection_id) task.selection_ids.push_back(*selection_id);
      for (const SelectedDatabase& database : page.databases) {
        if (request.is_dry_run && task.selected_names.size() < kMaxListedDatabaseCount)
          task.selected_names.push_back(database.name);
      }
      task.position.cursor = page.next_cursor.value_or("");
      if (page.next_cursor) return;
      task.position.phase = selects_live && request.kind == FleetJobKind::kPurge
                                ? FleetPhase::kSelectingDeleted
                                : FleetPhase::kRunning;
    });
  }

  Status AddPendingPurges(const DatabaseSelector& selector, SelectionPage& last_page) {
    ASSIGN_OR_RETURN(auto pending, SelectPendingPurges(node_.stores, selector));
    std::set<DatabaseId> ids;
    for (const SelectedDatabase& database : last_page.databases) ids.insert(database.database_id);
    for (SelectedDatabase& database : pending) {
      if (database.database_id == DatabaseId() || !ids.contains(database.database_id))
        last_page.databases.push_back(std::move(database));
    }
    // An earlier page of deleted databases can have them too.
    live_ids_.reset();
    return {};
  }

  // A database that was deleted after its page of live databases is in a page of deleted ones too.
  Status RemoveSelectedDatabases(const FleetTask& task, SelectionPage& page) {
    if (page.databases.empty()) return {};
    if (!live_ids_) {
      ASSIGN_OR_RETURN(live_ids_,
                       ReadSelectedIds(node_.stores, task.selection_ids, MakeStepContext()));
    }
    std::erase_if(page.databases, [&](const SelectedDatabase& database) {
      return std::ranges::binary_search(*live_ids_, database.database_id);
    });
    return {};
  }

  Status FinishPhase(const FleetTask& initial) {
    return RecordStep(initial, [&](Job& job, FleetTask& task) {
      if (task.position.phase == FleetPhase::kRunning &&
          task.request.kind == FleetJobKind::kPurge) {
        task.position = {FleetPhase::kWaitingForPurges};
        return;
      }
      job.state = job.failed_count == 0 ? JobState::kSucceeded : JobState::kFailed;
      job.due_time = node_.clock.GetCurrentTime();
    });
  }

  void AdvancePosition(FleetPosition& position, size_t database_count) const {
    position.offset += database_count;
    if (position.offset < selection_.size()) return;
    ++position.selection_index;
    position.offset = 0;
  }

  // The databases of a region share the timeout of an outage, so that a lost bucket delays those of
  // other regions only once.
  Status RetryAction(const FleetJobRequest& request, const SelectedDatabase& database,
                     const std::stop_token& stop_token) {
    std::optional<Status> first_status;
    const auto run_attempt = [&] {
      if (first_status) return *std::exchange(first_status, std::nullopt);
      return RunFleetAction(services_, stored_.job.id, request, database, stop_token);
    };
    // The timeout starts after the first attempt, because a migration can run for longer.
    first_status = run_attempt();
    const TimePoint deadline = GetTime() + kDatabaseTimeout;
    for (Backoff backoff(kMaxOutageRetryDelay);;) {
      Status status =
          RetryUntilDeadline(deadline, ErrorCode::kOutcomeUnknown, run_attempt, stop_token);
      if (status) outage_deadlines_.erase(database.primary_region);
      if (status || !IsBucketUnreachable(status.error())) return status;
      const TimePoint outage_deadline =
          outage_deadlines_.try_emplace(database.primary_region, deadline).first->second;
      if (!backoff.WaitBeforeRetry(std::min(deadline, outage_deadline)) ||
          stop_token.stop_requested())
        return status;
    }
  }

  Status RunAction(const FleetJobRequest& request, const SelectedDatabase& database,
                   const std::stop_token& stop_token) {
    Status status = RetryAction(request, database, stop_token);
    // Since the selection it has been deleted, perhaps by an earlier attempt, or has stopped
    // matching.
    if (status || status.HasError(ErrorCode::kNotFound)) return {};
    // No checkpoint follows.
    if (stop_token.stop_requested()) return status;
    spdlog::warn("job_database_failed id={} database={} error={:?}", stored_.job.id.ToString(),
                 database.name, status.error().message);
    return status;
  }

  // The actions continue during each checkpoint, which counts those before the first running one.
  Status RunActions(FleetTask current, std::span<const SelectedDatabase> databases) {
    std::vector<std::optional<Status>> outcomes(databases.size());
    Semaphore permits(current.request.concurrency);
    size_t running_count = 0;
    size_t started_count = 0;
    Future<std::monostate> last_end;
    // RunFleetAction() needs no migration, which each action's message would copy.
    std::ignore = std::exchange(current.request.migration, {});
    const FleetJobRequest& request = current.request;
    const std::stop_source stop_source;
    TaskGroup actions;
    // No checkpoint would count the remaining actions, or see a cancellation.
    const absl::Cleanup stop_actions = [&] { stop_source.request_stop(); };
    for (size_t recorded_count = 0;;) {
      const TimePoint end_time = GetTime() + kCheckpointInterval;
      while (started_count < databases.size() && GetTime() < end_time &&
             permits.AcquirePermit(end_time)) {
        PoolReservation memory = services_.limits->ReserveAction(request, end_time);
        if (!memory) {
          permits.ReleasePermit();
          break;
        }
        ++running_count;
        actions.SpawnTask([&, index = started_count++, memory = std::move(memory)]() mutable {
          outcomes[index] = RunAction(request, databases[index], stop_source.get_token());
          memory = {};
          permits.ReleasePermit();
          if (--running_count == 0 && started_count == databases.size()) last_end.SetValue({});
        });
      }
      if (running_count > 0) last_end.WaitForValue(end_time);
      const auto unrecorded = std::span(outcomes).subspan(recorded_count);
      const std::span ended(unrecorded.begin(),
                            std::ranges::find_if(unrecorded, std::logical_not()));
      RETURN_IF_ERROR(RecordOutcomes(current, databases.subspan(recorded_count), ended));
      recorded_count += ended.size();
      AdvancePosition(current.position, ended.size());
      if (recorded_count == databases.size() || !stored_.job.IsRunning() ||
          !IsOwnJob(stored_.job) ||
          std::get<FleetTask>(stored_.job.task).position != current.position) {
        return {};
      }
    }
  }

  Status RecordOutcomes(const FleetTask& initial, std::span<const SelectedDatabase> databases,
                        std::span<const std::optional<Status>> outcomes) {
    if (outcomes.empty() && !databases.empty()) {
      ASSIGN_OR_RETURN(stored_, ReadJob(node_.stores, stored_.job.id, MakeStepContext()));
      return {};
    }
    return RecordStep(initial, [&](Job& job, FleetTask& task) {
      for (size_t index = 0; index < outcomes.size(); ++index) {
        const Status& outcome = *outcomes[index];
        ++(outcome ? job.done_count : job.failed_count);
        if (outcome || task.failures.size() >= kMaxListedDatabaseCount) continue;
        task.failures.push_back(
            {databases[index].name, outcome.error().message.substr(0, kMaxErrorSize)});
      }
      AdvancePosition(task.position, outcomes.size());
    });
  }

  // Passes the databases whose own job has ended, or that have none.
  Status WaitForPurges(const FleetTask& initial, std::span<const SelectedDatabase> databases) {
    size_t ended_count = std::min(databases.size(), kReadConcurrency);
    RETURN_IF_ERROR(RunConcurrently(ended_count, kReadConcurrency, [&](size_t index) -> Status {
      const auto purge = ReadJob(node_.stores, databases[index].database_id, MakeStepContext());
      if (!purge.HasError(ErrorCode::kNotFound)) RETURN_IF_ERROR(purge);
      if (purge && purge->job.IsRunning()) ended_count = std::min(ended_count, index);
      return {};
    }));
    is_waiting_ = ended_count == 0 && !databases.empty();
    if (is_waiting_) return {};
    return RecordStep(initial,
                      [&](Job&, FleetTask& task) { AdvancePosition(task.position, ended_count); });
  }

  const FleetServices& services_;
  const NodeContext& node_;
  StoredJob stored_;
  // The purge of the next database was running at the last check.
  bool is_waiting_ = false;
  // While it selects deleted databases: the ids that the earlier pages have, in ascending order.
  std::optional<std::vector<DatabaseId>> live_ids_;
  UniqueId selection_id_;
  std::vector<SelectedDatabase> selection_;
  // By primary region, while its actions find a bucket unreachable.
  std::map<std::string, TimePoint> outage_deadlines_;
};

}  // namespace

void RunFleetWorker(const FleetServices& services, StoredJob stored) {
  FleetWorker(services, std::move(stored)).RunSteps();
}

Status AdvanceWaitingJob(const FleetServices& services, StoredJob& stored, WallTime now) {
  FleetWorker worker(services, std::move(stored));
  const Status status = worker.RunWaitingSteps(now);
  stored = worker.TakeStoredJob();
  return status;
}

}  // namespace wakedb
