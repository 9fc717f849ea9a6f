#include "database/jobs/fleet_service.h"

#include <absl/cleanup/cleanup.h>

#include "database/jobs/migration.h"
#include "database/listing/listing_service.h"

namespace wakedb {
namespace {

constexpr size_t kMaxConcurrency = 4096;
// An action mostly waits for the store (journal/fleet-jobs.md).
constexpr size_t kDefaultConcurrencyPerNode = 32;

Status ValidateRequest(const FleetJobRequest& request) {
  if (request.selector == DatabaseSelector()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     R"(the selector needs a "prefix", a "region" or "labels")");
  }
  RETURN_IF_ERROR(ValidateSelector(request.selector));
  if (request.concurrency > kMaxConcurrency) {
    return MakeError(ErrorCode::kInvalidArgument, "concurrency must be at most {}, got {}",
                     kMaxConcurrency, request.concurrency);
  }
  if (request.kind == FleetJobKind::kMigrate) return ValidateMigration(request.migration);
  if (request.kind == FleetJobKind::kPatch && request.settings == DatabaseSettings())
    return MakeError(ErrorCode::kInvalidArgument, "a patch needs at least one setting");
  return {};
}

}  // namespace

Result<Job> FleetService::StartJob(FleetJobRequest request, const StoreContext& context) {
  const NodeContext& node = services_.node;
  RETURN_IF_ERROR(ValidateRequest(request));
  RETURN_IF_ERROR(node.RequireUpgradedCluster("a job", FormatLevel::kV4));
  if (request.concurrency == 0) {
    const std::string& region = request.selector.region;
    const size_t node_count =
        std::ranges::count_if(node.membership.ListNodes(), [&](const NodeStatus& peer) {
          return peer.IsServing() && (region.empty() || peer.node->region == region);
        });
    request.concurrency = std::clamp<size_t>(kDefaultConcurrencyPerNode * node_count,
                                             kDefaultConcurrencyPerNode, kMaxConcurrency);
  }
  Job job{.id = GenerateUniqueId(), .creation_time = node.clock.GetCurrentTime()};
  RETURN_IF_ERROR(services_.limits->AddWorker(job.id, request));
  absl::Cleanup release_worker = [&] { services_.limits->RemoveWorker(job.id); };
  if (node.GetFormatLevel() < FormatLevel::kV5) request.token_prefix.clear();
  job.task = FleetTask{std::move(request)};
  Result<StoredJob> stored = CreateJob(node.stores, job, context);
  if (stored.HasError(ErrorCode::kOutcomeUnknown))
    stored.error().message += fmt::format(" (job {} may have started)", job.id.ToString());
  RETURN_IF_ERROR(stored);
  std::move(release_worker).Cancel();
  SpawnWorker(*std::move(stored));
  return job;
}

Result<Job> FleetService::CancelJob(JobId id, const StoreContext& context) {
  const NodeContext& node = services_.node;
  ASSIGN_OR_RETURN(StoredJob stored, ReadJob(node.stores, id, context));
  if (!std::holds_alternative<FleetTask>(stored.job.task)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "job {} is the purge of a deleted database, which cannot be cancelled",
                     id.ToString());
  }
  const auto cancel_job = [&](Job& job) {
    job.state = JobState::kCancelled;
    job.due_time = node.clock.GetCurrentTime();
  };
  RETURN_IF_ERROR(UpdateJob(node.stores, stored, cancel_job, context));
  return std::move(stored.job);
}

Status FleetService::ResumeJob(StoredJob& stored, WallTime now) {
  const NodeContext& node = services_.node;
  const JobId id = stored.job.id;
  const UniqueId local_id = node.GetLocalNode().incarnation;
  const FleetTask& task = std::get<FleetTask>(stored.job.task);
  const UniqueId worker_id = task.worker_id;
  const auto is_worker = [&](const NodeStatus& peer) {
    return peer.state == NodeState::kActive && peer.node->incarnation == worker_id;
  };
  if (worker_id != local_id && std::ranges::any_of(node.membership.ListNodes(), is_worker))
    return {};
  if (services_.limits->HasWorker(id)) return {};
  if (task.position.phase == FleetPhase::kWaitingForPurges)
    return AdvanceWaitingJob(services_, stored, now);
  RETURN_IF_ERROR(services_.limits->AddWorker(id, task.request));
  SpawnWorker(stored);
  return {};
}

void FleetService::SpawnWorker(StoredJob stored) {
  SpawnFiberOnAnyWorker([this, stored = std::move(stored)]() mutable {
    const JobId id = stored.job.id;
    RunFleetWorker(services_, std::move(stored));
    services_.limits->RemoveWorker(id);
  });
}

}  // namespace wakedb
