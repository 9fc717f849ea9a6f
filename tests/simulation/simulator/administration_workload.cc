#include <spdlog/spdlog.h>

#include "database/collection/pins.h"
#include "database/jobs/job_store.h"
#include "storage/deleted_manifest.h"
#include "storage/layer_key.h"
#include "store/partitioned_keys.h"
#include "tests/simulation/simulator/random_choice.h"
#include "tests/simulation/simulator/schema.h"
#include "tests/simulation/simulator/workload.h"

namespace wakedb {
namespace {

// Once the faults have ended.
constexpr Duration kJobTimeout = 3min;

template <typename T>
Status CheckOutcome(Workload& workload, const std::string& operation, const SentRequest& request,
                    const Result<T>& result) {
  spdlog::info("{} database={} elapsed_ms={:.1f} outcome={:?}", operation, request.database_name,
               ToMilliseconds(GetTime() - request.send_time),
               result ? "ok" : result.error().message);
  if (result) {
    ++workload.event_counts[operation];
    return {};
  }
  if (!result.HasError(ErrorCode::kAlreadyExists) &&
      !result.error().message.contains("retention period")) {
    workload.checker.CheckError(request, result.error());
  }
  return std::unexpected(result.error());
}

DatabaseSettings DrawSettings(const Workload& workload) {
  DatabaseSettings settings{DrawElement(workload.options.regions)};
  using enum DatabaseCachePolicy;
  if (DrawOneIn(2)) settings.cache_policy = DrawValue({kAuto, kAlways, kAlways, kNever});
  return settings;
}

void CheckCacheStoresArePurged(Workload& workload, DatabaseId database_id) {
  for (const std::string& region : workload.options.regions) {
    const auto store =
        CreateScheduledStore({std::shared_ptr<void>(), &workload.cluster.GetCacheStore(region)});
    const auto has_copy = [&] {
      return std::ranges::any_of(
          store->ListObjects("", "", SIZE_MAX, {kNoDeadline}).value().objects,
          [&](const ObjectInfo& object) { return object.key.contains(database_id.ToString()); });
    };
    for (const TimePoint deadline = GetTime() + kJobTimeout; has_copy() && GetTime() < deadline;)
      SleepFor(1s);
    if (!has_copy()) continue;
    workload.checker.ReportViolation(fmt::format("the cache_store of {} has purged database {}",
                                                 region, database_id.ToString()));
  }
}

// G4: garbage collection may take long to delete a layer that is neither owned nor pinned.
Status CheckLayersArePinned(Workload& workload, const DatabaseStatus& status) {
  const auto store = CreateScheduledStore(
      {std::shared_ptr<void>(), &workload.cluster.GetBucket(status.data_region)});
  const StoreContext context{GetTime() + 5s};
  ASSIGN_OR_RETURN(const VersionedManifest stored, ReadManifest(*store, status.name, context));
  std::set<LayerId> pinned_ids;
  for (const LayerInfo& layer : stored.manifest.snapshot.layers) {
    if (layer.id.database_id == stored.manifest.GetStorageId() || pinned_ids.contains(layer.id))
      continue;
    ASSIGN_OR_RETURN(pinned_ids, ListPinnedLayers(*store, layer.id.database_id, context));
    if (pinned_ids.contains(layer.id)) continue;
    ASSIGN_OR_RETURN(const VersionedManifest current, ReadManifest(*store, status.name, context));
    if (current.etag == stored.etag && stored.manifest.IsLive()) {
      workload.checker.ReportViolation(
          fmt::format("unpinned layer: {} lists {}", status.name, MakeLayerKey(layer.id)));
    }
    break;
  }
  return {};
}

}  // namespace

Status RunImport(Workload& workload, const std::string& node_id, const std::string& database_name) {
  const SentRequest request{database_name};
  std::string_view remaining = workload.initial_file;
  const ByteSource file = [&](std::span<char> buffer) {
    const size_t size = remaining.copy(buffer.data(), buffer.size());
    remaining.remove_prefix(size);
    return size;
  };
  const auto created = workload.cluster.CallAdministration(
      node_id, &Administration::ImportDatabase, database_name, file, DrawSettings(workload));
  if (created) workload.checker.RecordCreation(request, created->token.database_id);
  return CheckOutcome(workload, "import", request, created);
}

Status RunExport(Workload& workload, const std::string& node_id, const std::string& database_name) {
  const SentRequest request{database_name};
  CommitToken token;
  std::string file;
  const auto store_token = [&](uint64_t, const CommitToken& exported_token) {
    token = exported_token;
    return Status();
  };
  const auto append_bytes = [&](std::string_view bytes) {
    file.append(bytes);
    return Status();
  };
  RETURN_IF_ERROR(CheckOutcome(
      workload, "export", request,
      workload.cluster.CallAdministration(node_id, &Administration::ExportDatabase, database_name,
                                          store_token, append_bytes, /*is_raw=*/false)));
  auto write_ids = ReadWriteIdsFromFile(file);
  if (write_ids && write_ids->size() != token.lsn) {
    write_ids = MakeError(ErrorCode::kCorrupt, "the export at LSN {} has {} writes", token.lsn,
                          write_ids->size());
  }
  RETURN_IF_ERROR(CheckOutcome(workload, "verify_export", request, write_ids));
  workload.checker.CheckFreshness(request, token);
  workload.checker.RecordPrefix(token.database_id, *write_ids);
  workload.last_tokens[database_name] = token;
  return {};
}

Status RunSleep(Workload& workload, const std::string& node_id, const std::string& database_name) {
  const SentRequest request{database_name};
  return CheckOutcome(
      workload, "sleep", request,
      workload.cluster.CallAdministration(
          node_id, &Administration::SleepDatabase, database_name,
          DrawValue({CacheDrop::kNone, CacheDrop::kNone, CacheDrop::kMemory, CacheDrop::kAll})));
}

Status RunUpdate(Workload& workload, const std::string& node_id, const std::string& database_name) {
  const SentRequest request{database_name};
  return CheckOutcome(workload, "move", request,
                      workload.cluster.CallAdministration(node_id, &Administration::UpdateDatabase,
                                                          database_name, DrawSettings(workload)));
}

Status RunInspect(Workload& workload, const std::string& node_id,
                  const std::string& database_name) {
  const SentRequest request{database_name};
  return CheckOutcome(workload, "inspect", request,
                      workload.cluster.CallAdministration(node_id, &Administration::InspectDatabase,
                                                          database_name));
}

Status RunDelete(Workload& workload, const std::string& node_id, const std::string& database_name) {
  // The chain of a write, a deletion and an undeletion shows a lost log tail.
  const bool is_chained = DrawOneIn(2);
  if (is_chained) std::ignore = RunSingleWrite(workload, node_id, database_name);
  if (!workload.cluster.IsRunning(node_id)) return {};
  const SentRequest request{database_name};
  workload.checker.BeginDeletion(request);
  std::vector<DatabaseId> purged_ids;
  const auto purge_database = [&]() -> Status {
    ASSIGN_OR_RETURN(const std::vector<Job> jobs,
                     workload.cluster.CallAdministration(
                         node_id, &Administration::DeleteAndPurgeDatabase, database_name));
    for (const Job& job : jobs) purged_ids.push_back(job.id);
    return {};
  };
  const Status deleted = DrawOneIn(4)
                             ? purge_database()
                             : workload.cluster.DeleteDatabase(node_id, database_name, false);
  workload.checker.EndDeletion(request, deleted.has_value(), purged_ids);
  RETURN_IF_ERROR(CheckOutcome(workload, "delete", request, deleted));
  return is_chained && workload.cluster.IsRunning(node_id)
             ? RunUndelete(workload, node_id, database_name)
             : Status();
}

Status RunRevoke(Workload& workload, const std::string& node_id, const std::string& database_name) {
  const SentRequest request{database_name};
  const auto revoked =
      workload.cluster.CallAdministration(node_id, &Administration::RevokeTokens, database_name);
  if (revoked) workload.checker.RecordRevocation(request);
  return CheckOutcome(workload, "revoke", request, revoked);
}

void RunReadWithOldToken(Workload& workload, const std::string& node_id,
                         const std::string& database_name) {
  const SentRequest request{database_name, {DrawValue<Duration>({0s, 200ms, 1s})}};
  const auto result = TestCluster::Client(workload.cluster, node_id, database_name)
                          .SendRequest({.program = MakeProgram({MakeSelectSql()}),
                                        .freshness = request.freshness,
                                        .token_issue_time = WallTime()});
  if (result) {
    workload.checker.CheckNotRevoked(request);
  } else if (result.HasError(ErrorCode::kUnauthenticated)) {
    ++workload.event_counts["revoked_read"];
  } else {
    workload.checker.CheckError(request, result.error());
  }
}

Status RunUndelete(Workload& workload, const std::string& node_id,
                   const std::string& database_name) {
  const SentRequest request{database_name};
  const auto listing = workload.cluster.CallAdministration(
      node_id, &Administration::ListDeletedDatabases, database_name, "", size_t{100});
  RETURN_IF_ERROR(CheckOutcome(workload, "list_deleted", request, listing));
  if (listing->databases.empty() || !workload.cluster.IsRunning(node_id)) return {};
  const DatabaseId deleted_id = DrawElement(listing->databases).token.database_id;
  if (DrawOneIn(4)) {
    const auto purged = workload.cluster.CallAdministration(
        node_id, &Administration::PurgeDeletedDatabases, database_name, deleted_id);
    if (!purged.HasError(ErrorCode::kNotFound))
      RETURN_IF_ERROR(CheckOutcome(workload, "purge", request, purged));
    workload.checker.RecordPurge(deleted_id);
    SleepFor(1ns);
    if (!workload.cluster.IsRunning(node_id)) return {};
  }
  const SentRequest creation{DrawElement(workload.transient_names)};
  const auto created = workload.cluster.CallAdministration(
      node_id, &Administration::UndeleteDatabase,
      UndeleteRequest{{database_name}, deleted_id, creation.database_name});
  // It has expired or was purged.
  if (created.HasError(ErrorCode::kNotFound)) return {};
  if (created) {
    workload.checker.CheckNotPurged(creation, deleted_id);
    workload.checker.RecordCreation(creation, created->token.database_id);
    workload.checker.RecordUndeletion(deleted_id, created->token);
  }
  return CheckOutcome(workload, "undelete", creation, created);
}

Status RunFork(Workload& workload, const std::string& node_id, const std::string& database_name) {
  const SentRequest creation{DrawElement(workload.transient_names)};
  SentRequest source{database_name};
  if (const auto token = workload.last_tokens[database_name]; token && DrawOneIn(2)) {
    source.freshness = {std::nullopt, token};
    SleepFor(DrawDuration(DrawValue<Duration>({0s, 2s})));
    if (!workload.cluster.IsRunning(node_id)) return {};
  }
  const auto fork = workload.cluster.CallAdministration(
      node_id, &Administration::ForkDatabase, creation.database_name,
      ForkSource{database_name, source.freshness.min_token}, DrawSettings(workload));
  if (fork) {
    workload.checker.RecordCreation(creation, fork->token.database_id);
    workload.checker.RecordFork(source, fork->token);
    std::ignore = CheckLayersArePinned(workload, *fork);
  }
  return CheckOutcome(workload, source.freshness.min_token ? "restore" : "fork", source, fork);
}

void CheckPurgeJobs(Workload& workload) {
  const auto open_bucket = [&](const std::string& region) {
    return CreateScheduledStore({std::shared_ptr<void>(), &workload.cluster.GetBucket(region)});
  };
  const auto list_paths = [](ObjectStore& store, const std::string& prefix) {
    return ListPartitionedPaths(store, prefix, "", 1000, {kNoDeadline}).value().objects;
  };
  const RegionalStores stores{open_bucket(workload.options.regions.front())};
  const auto list_jobs = [&] { return ListRunningJobs(stores, "", 1000, {kNoDeadline})->jobs; };
  // A wrong wall clock can postpone a step.
  WallTime earliest_time = GetWallTime();
  for (const std::string& node_id : workload.cluster.ListNodeIds()) {
    const auto get_time = [](DatabaseService&) { return GetWallTime(); };
    earliest_time = std::min(earliest_time, workload.cluster.CallService(node_id, get_time));
  }
  for (const TimePoint deadline = GetTime() + kJobTimeout;; SleepFor(1s)) {
    const std::vector<Job> jobs = list_jobs();
    const bool has_running_purge = std::ranges::any_of(
        jobs, [](const Job& job) { return std::holds_alternative<PurgeTask>(job.task); });
    const auto is_overdue = [&](const Job& job) {
      // A fleet job ends after the purge jobs of its databases, which are checked themselves.
      const auto* const fleet = std::get_if<FleetTask>(&job.task);
      const bool is_waiting = has_running_purge && fleet != nullptr &&
                              fleet->position.phase == FleetPhase::kWaitingForPurges;
      return !is_waiting && job.due_time < earliest_time + 1min;
    };
    const auto job = std::ranges::find_if(jobs, is_overdue);
    if (job == jobs.end()) break;
    if (GetTime() < deadline) continue;
    return workload.checker.ReportViolation(
        fmt::format("no progress: job {}: {}", job->id.ToString(), job->last_error));
  }
  for (const ObjectInfo& object : list_paths(*stores.default_store, "jobs/")) {
    const JobId id = *JobId::ParseHex(object.key.substr(object.key.find('/') + 1));
    const Job job = ReadJob(stores, id, {kNoDeadline})->job;
    if (!std::holds_alternative<PurgeTask>(job.task)) continue;
    ++workload.event_counts["finished_purge_job"];
    if (workload.options.has_cache_store) CheckCacheStoresArePurged(workload, id);
    for (const std::string& node_id : workload.cluster.ListNodeIds()) {
      const auto has_file = [&] {
        return workload.cluster.GetDisk(node_id).CopyImage().contains(id.ToString());
      };
      for (const TimePoint deadline = GetTime() + kJobTimeout; has_file() && GetTime() < deadline;)
        SleepFor(1s);
      if (has_file()) {
        workload.checker.ReportViolation(
            fmt::format("the disk of node {} has purged database {}", node_id, id.ToString()));
      }
    }
    for (const auto& [region, storage_id] : std::get<PurgeTask>(job.task).locations) {
      const auto store = region.empty() ? stores.default_store : open_bucket(region);
      if (!IsDatabasePurged(*store, storage_id, {kNoDeadline}).value()) {
        workload.checker.ReportViolation(fmt::format("job {} has not purged storage id {}",
                                                     id.ToString(), storage_id.ToString()));
      }
    }
  }
}

Status RunRelocationCheck(Workload& workload, const std::string& node_id,
                          const std::string& database_name) {
  const SentRequest request{database_name};
  const auto report = workload.cluster.CallAdministration(node_id, &Administration::VerifyDatabase,
                                                          database_name, /*includes_history=*/true);
  RETURN_IF_ERROR(CheckOutcome(workload, "verify", request, report));
  if (report->status.data_region == report->status.primary_region) return {};
  return MakeError(ErrorCode::kUnavailable, "the data is still in {}", report->status.data_region);
}

}  // namespace wakedb
