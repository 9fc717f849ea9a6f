#include "database/purge/purge_service.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "database/backup/backup_collection.h"
#include "database/collection/layer_collection.h"
#include "database/common/manifest_conditions.h"
#include "database/common/retry.h"
#include "database/purge/fork_separation.h"
#include "database/purge/purge_targets.h"
#include "database/purge/purged_ids.h"
#include "storage/deleted_manifest.h"
#include "storage/relocation_record.h"

namespace wakedb {
namespace {

constexpr Duration kSeparationTimeout = 5min;
constexpr Duration kFirstBackupPassTimeout = 3s;

StoreContext MakePassContext() { return {GetTime() + kPurgeTimeout, StorePriority::kBackground}; }

WallTime::duration GetGracePeriod(const NodeContext& node) {
  return std::chrono::ceil<WallTime::duration>(node.options.collection.grace_period);
}

// P5: the grace period starts again, because a PUT for that storage id may be on its way.
void AddLocation(PurgeTask& task, const StorageLocation& location) {
  if (std::ranges::count(task.locations, location) > 0) return;
  task.locations.push_back(location);
  task.erasure_time = {};
}

}  // namespace

Result<std::vector<Job>> PurgeService::PurgeDatabases(const std::string& name,
                                                      const RequestConditions& conditions,
                                                      std::span<const Manifest> just_deleted) {
  const std::optional<DatabaseId>& database_id = conditions.database_id;
  StoreContext context = MakePassContext();
  context.fails_if_unreachable = true;
  // An entry stays until its pass has succeeded, because the next search may not find it again.
  std::map<DatabaseId, PurgeTarget> pending;
  std::map<DatabaseId, std::optional<Job>> purged;
  for (const Manifest& manifest : just_deleted)
    pending.emplace(manifest.database_id, MakePurgeTarget(name, manifest));
  const auto purge_pending = [&]() -> Status {
    Status damage;
    for (const auto& [id, target] : pending) {
      if (purged.contains(id)) continue;
      auto job = RunFirstPass(target, context);
      // Damage fails the request only after the name's other databases are purged.
      if (job.HasError(ErrorCode::kCorrupt)) {
        damage = std::unexpected(std::move(job).error());
        continue;
      }
      RETURN_IF_ERROR(job);
      purged.emplace(id, *std::move(job));
    }
    return damage;
  };
  const auto purge_all = [&]() -> Status {
    RETURN_IF_ERROR(purge_pending());
    if (database_id && purged.contains(*database_id)) return {};
    RETURN_IF_ERROR(catalog_.FinishPendingChange(name, context));
    ASSIGN_OR_RETURN(const auto targets,
                     FindPurgeTargets(node_.stores, name, database_id, context));
    for (const PurgeTarget& target : targets)
      RETURN_IF_ERROR(CheckMayPurge(target, conditions, context));
    for (const PurgeTarget& target : targets) pending.emplace(target.database_id, target);
    return purge_pending();
  };
  Status status = RetryUntilDeadline(context.deadline, ErrorCode::kOutcomeUnknown, purge_all,
                                     conditions.stop_token);
  if (status.HasError(ErrorCode::kOutcomeUnknown) && pending.empty())
    status.error().code = ErrorCode::kUnavailable;
  RETURN_IF_ERROR(status);
  if (pending.empty()) {
    return MakeError(ErrorCode::kNotFound, "no deleted database {}{} is stored", name,
                     database_id ? " with id " + database_id->ToString() : "");
  }
  std::vector<Job> jobs;
  for (std::optional<Job>& job : purged | std::views::values) {
    if (job) jobs.push_back(*std::move(job));
  }
  return jobs;
}

Status PurgeService::CheckMayPurge(const PurgeTarget& target, const RequestConditions& conditions,
                                   const StoreContext& context) {
  if (conditions.selector) {
    // `target` can have a storage id that the database left before its deletion.
    ASSIGN_OR_RETURN(const auto locations, FindStorageLocations(node_.stores, target, context));
    std::optional<Manifest> deleted;
    for (const auto& [region, storage_id] : locations | std::views::reverse) {
      ASSIGN_OR_RETURN(
          deleted, ReadDeletedManifest(node_.stores.GetStore(region),
                                       MakeDeletedManifestPath(target.name, storage_id), context));
      if (deleted) break;
    }
    // A permanent deletion has taken effect with its tombstone.
    if (!deleted) return {};
    RETURN_IF_ERROR(CheckSelector(target.name, *deleted, conditions));
  }
  return jobs_.CheckRequestIsActive(conditions);
}

Status PurgeService::ResumePurge(ObjectStore& store, const std::string& name,
                                 StorageId storage_id) {
  const StoreContext context = MakePassContext();
  ASSIGN_OR_RETURN(const auto target,
                   FindInterruptedPurge(node_.stores, store, name, storage_id, context));
  // The pass cannot wait for the reconciler: a repeated request must not get 404 before it ends.
  if (target) RETURN_IF_ERROR(RunFirstPass(*target, context));
  return {};
}

Status PurgeService::PrepareCollection(ObjectStore& store, const DatabaseRecord& record) {
  const StoreContext context = MakePassContext();
  const std::string& name = record.name;
  const StorageId storage_id = record.database_id;
  ASSIGN_OR_RETURN(const bool has_hint,
                   HasObject(store, MakePurgeHintPath(name, storage_id), context));
  if (has_hint) RETURN_IF_ERROR(ResumePurge(store, name, storage_id));
  if (!StoresJobs()) return {};
  ASSIGN_OR_RETURN(const auto deleted,
                   ReadDeletedManifest(store, MakeDeletedManifestPath(name, storage_id), context));
  if (!deleted) return {};
  RETURN_IF_ERROR(PurgeBackup(node_, deleted->database_id, context));
  // Another bucket may have no collector, and none of its objects proves the deletion.
  const auto relocation = ReadRelocationRecord(store, deleted->database_id, context);
  if (!relocation.HasError(ErrorCode::kCorrupt)) RETURN_IF_ERROR(relocation);
  if (relocation && !*relocation) return {};
  RETURN_IF_ERROR(
      CreatePurgeJob({MakePurgeTarget(name, *deleted), /*is_requested=*/false}, context));
  return {};
}

Status PurgeService::CollectDeletedManifest(const CollectionContext& context,
                                            const std::string& path) {
  if (!StoresJobs()) return {};
  ASSIGN_OR_RETURN(const auto deleted, ReadDeletedManifest(context.store, path, context.request));
  if (!deleted || !context.HasElapsed(deleted->GetDeletionTime(),
                                      GetRetentionPeriod(context.options, deleted->policy) +
                                          context.options.grace_period))
    return {};
  const size_t name_offset = kDeletedManifestPrefix.size();
  const std::string name = path.substr(name_offset, path.rfind('/') - name_offset);
  RETURN_IF_ERROR(
      CreatePurgeJob({MakePurgeTarget(name, *deleted), /*is_requested=*/false}, context.request));
  return {};
}

Status PurgeService::RunJobStep(StoredJob& stored, WallTime now) {
  const StoreContext context = MakePassContext();
  const PurgeTask initial = std::get<PurgeTask>(stored.job.task);
  const PurgeTarget& target = initial.target;
  const Result<bool> is_backup_erased =
      PurgeBackup(node_, target.database_id, MakeBackupContext(StorePriority::kBackground));
  RETURN_IF_ERROR(RetryUntilDeadline(context.deadline, ErrorCode::kUnavailable, [&] {
    return RunRecordedPass(stored, is_backup_erased.has_value(), context);
  }));
  RETURN_IF_ERROR(is_backup_erased);
  // P5: only a pass that starts after the grace period can be the last.
  if (initial.erasure_time == WallTime() || now - GetGracePeriod(node_) < initial.erasure_time) {
    return {};
  }
  if (initial.is_requested) {
    ASSIGN_OR_RETURN(const bool has_shared_layers, SeparateSharedLayers(stored, now));
    if (has_shared_layers) return {};
    if (!*is_backup_erased) {
      return MakeError(ErrorCode::kUnavailable,
                       "a restore or the backup of a fork still needs layers in backup_store");
    }
    // The caches know a fork's shared layers only by their storage id.
    for (const StorageLocation& location : initial.locations) {
      const StorageId id = location.storage_id;
      if (id == GetInitialStorageId(target.database_id)) continue;
      RETURN_IF_ERROR(MarkPurgedStorageId(node_.stores, id, context));
      RETURN_IF_ERROR(
          control_.EraseCaches(target.name, GetUnrelocatedDatabaseId(id), context.deadline));
    }
  }
  ASSIGN_OR_RETURN(const std::vector<std::string> absent_node_ids,
                   control_.EraseCaches(target.name, target.database_id, context.deadline));
  const auto finish_job = [&](Job& job) {
    auto& task = std::get<PurgeTask>(job.task);
    if (task.erasure_time != initial.erasure_time) return;
    task.fork_count = 0;
    task.absent_node_ids = absent_node_ids;
    job.state = JobState::kSucceeded;
    job.due_time = node_.clock.GetCurrentTime();
    job.done_count = job.total_count;
  };
  RETURN_IF_ERROR(UpdateJob(node_.stores, stored, finish_job, context));
  if (!stored.job.IsRunning())
    spdlog::info("database_purged database={} id={}", target.name, target.database_id.ToString());
  return {};
}

Result<StoredJob> PurgeService::CreatePurgeJob(const PurgeTask& task, const StoreContext& context) {
  JobId id = task.target.database_id;
  // A later request for that database needs a job of its own.
  if (!task.is_requested) id.low = ~id.low;
  return CreateJob(
      node_.stores,
      {.id = id, .creation_time = node_.clock.GetCurrentTime(), .total_count = 1, .task = task},
      context);
}

Result<std::optional<Job>> PurgeService::RunFirstPass(const PurgeTarget& target,
                                                      const StoreContext& context) {
  if (!StoresJobs()) {
    const auto ignore_location = [](const StorageLocation&) { return Status(); };
    RETURN_IF_ERROR(RunPurgePass(node_, control_, target, {}, ignore_location, context));
    return std::nullopt;
  }
  ASSIGN_OR_RETURN(StoredJob stored, CreatePurgeJob({target}, context));
  // B7: after a failure the job repeats the pass, so the request need not wait for that bucket.
  const Result<bool> is_backup_erased =
      PurgeBackup(node_, target.database_id, {GetTime() + kFirstBackupPassTimeout});
  RETURN_IF_ERROR(RunRecordedPass(stored, is_backup_erased.has_value(), context));
  return std::move(stored.job);
}

Result<bool> PurgeService::SeparateSharedLayers(StoredJob& stored, WallTime now) {
  const StoreContext context{GetTime() + kSeparationTimeout, StorePriority::kBackground};
  const std::vector<StorageLocation> locations = std::get<PurgeTask>(stored.job.task).locations;
  bool has_layers = false;
  SeparationProgress total;
  for (const auto& [region, storage_id] : locations) {
    ObjectStore& store = node_.stores.GetStore(region);
    ASSIGN_OR_RETURN(const bool is_retired, IsDatabaseRetired(store, storage_id, context));
    if (is_retired) continue;
    ASSIGN_OR_RETURN(const LayerSizes layers, ListStoredLayers(store, storage_id, context));
    if (layers.empty()) continue;
    has_layers = true;
    SeparationProgress progress =
        SeparateForks({node_.options.collection, store, context, now}, control_, storage_id);
    total.fork_count += progress.fork_count;
    if (total.status) total.status = std::move(progress.status);
  }
  if (!has_layers) return false;
  // A fork drops its layers, and releases its pin one grace period later at the earliest.
  const WallTime due_time = node_.clock.GetCurrentTime() + GetGracePeriod(node_);
  const auto record_progress = [&](Job& job) {
    std::get<PurgeTask>(job.task).fork_count = total.fork_count;
    if (total.status) job.due_time = due_time;
  };
  RETURN_IF_ERROR(UpdateJob(node_.stores, stored, record_progress, MakePassContext()));
  RETURN_IF_ERROR(total.status);
  return true;
}

Status PurgeService::RunRecordedPass(StoredJob& stored, bool has_covered_backup,
                                     const StoreContext& context) {
  const PurgeTask initial = std::get<PurgeTask>(stored.job.task);
  std::vector<StorageLocation> covered = initial.locations;
  // A pass visits several pins at once.
  FiberMutex update_mutex;
  const auto record_location = [&](const StorageLocation& location) {
    const std::lock_guard lock(update_mutex);
    covered.push_back(location);
    const auto add_location = [&](Job& job) {
      AddLocation(std::get<PurgeTask>(job.task), location);
    };
    return UpdateJob(node_.stores, stored, add_location, context);
  };
  ASSIGN_OR_RETURN(const auto locations, RunPurgePass(node_, control_, initial.target,
                                                      initial.locations, record_location, context));
  std::ranges::copy(locations, std::back_inserter(covered));
  const WallTime end_time = node_.clock.GetCurrentTime();
  const auto record_pass = [&](Job& job) {
    auto& task = std::get<PurgeTask>(job.task);
    for (const StorageLocation& location : locations) AddLocation(task, location);
    if (!has_covered_backup) return;
    job.last_error.clear();
    const auto is_covered = [&](const StorageLocation& location) {
      return std::ranges::count(covered, location) > 0;
    };
    if (task.erasure_time == WallTime() && std::ranges::all_of(task.locations, is_covered))
      task.erasure_time = end_time;
    if (task.erasure_time != WallTime())
      job.due_time = std::min(task.erasure_time, end_time) + GetGracePeriod(node_);
  };
  return UpdateJob(node_.stores, stored, record_pass, context);
}

}  // namespace wakedb
