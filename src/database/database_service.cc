#include "database/database_service.h"

#include <spdlog/spdlog.h>

#include "database/administration/cluster_administration.h"
#include "database/backup/manifest_scan.h"
#include "database/balancing/load_balancer.h"
#include "database/clock_monitor.h"
#include "database/collection/collector.h"
#include "database/failover/region_failover.h"
#include "database/failover/resignation_monitor.h"
#include "database/jobs/expiration.h"
#include "database/jobs/job_reconciler.h"
#include "database/memory_controller.h"
#include "database/purge/cache_sweeper.h"
#include "database/replication/publisher.h"
#include "database/routing/routed_session.h"
#include "database/statement_collector.h"
#include "storage/cache/disk_cache.h"

namespace wakedb {
namespace {

constexpr Duration kBackupDrainTimeout = 5s;
constexpr Duration kCacheFlushTimeout = 2s;
constexpr Duration kEvictionInterval = 1s;
constexpr Duration kMaintenanceInterval = 250ms;
constexpr uint64_t kMaintenanceRoundsPerTrim = 8;

class NodeDatabaseService final : public DatabaseService {
 public:
  NodeDatabaseService(const RegionalStores& stores, PeerNetwork& peers, Membership& membership,
                      const DatabaseOptions& options)
      : storage_(CreateStorageEngine(options.storage)),
        home_stores_(stores),
        stores_(AddRestoreFallback(stores, options.backup.store)),
        node_{stores_, peers, membership, *storage_, options} {}

  Status StartService(TimePoint deadline) {
    RETURN_IF_ERROR(node_.clock.SynchronizeWithStore({deadline}));
    RETURN_IF_ERROR(streams_.OpenStream(deadline));
    caches_.StartService();
    if (node_.options.backup.store) {
      backups_.StartFibers();
      StartManifestScan(node_, control_, backups_);
    }
    SpawnFiberOnAnyWorker([this] { RunClockMonitor(node_, primaries_); });
    const auto request_relocation =
        std::bind_front(&RelocationService::ResumeRelocation, &relocations_);
    resolver_.SetWakeHandler([=, this](const std::string& name, const Manifest& manifest) {
      failover_.RecordWake(name, manifest);
      request_relocation(name, manifest);
    });
    SpawnFiber([this] { resolver_.ProbeStore(); });
    node_.peers.SetCallHandler(PeerMethod::kRelocateDatabase,
                               [this](std::string_view message, const ByteSink&) {
                                 return relocations_.HandlePeerRequest(message);
                               });
    node_.peers.SetCancellableCallHandler(PeerMethod::kExecuteProgram,
                                          std::bind_front(&QueryRouter::HandlePeerQuery, &router_));
    node_.peers.SetCancellableCallHandler(
        PeerMethod::kControlDatabase,
        [this](std::string_view message, const ByteSink&, const std::stop_token& stop_token) {
          return control_.HandlePeerRequest(message, stop_token);
        });
    node_.peers.SetCallHandler(PeerMethod::kRefreshBinding,
                               [this](std::string_view message, const ByteSink&) {
                                 return router_.HandleBindingRefresh(message);
                               });
    node_.peers.SetCallHandler(PeerMethod::kReserveRowids,
                               [this](std::string_view message, const ByteSink&) {
                                 return HandleRowidReservation(primaries_, message);
                               });
    node_.peers.SetCallHandler(PeerMethod::kListStatements,
                               [this](std::string_view message, const ByteSink&) {
                                 return statement_collector_.HandlePeerRequest(message);
                               });
    node_.peers.SetCallHandler(PeerMethod::kSampleUsage,
                               [this](std::string_view message, const auto&...) {
                                 return usage_sampler_.HandlePeerRequest(message);
                               });
    node_.peers.SetCancellableCallHandler(
        PeerMethod::kRestoreDatabase,
        [this](std::string_view message, const ByteSink&, const std::stop_token& stop_token) {
          return restores_.HandlePeerRequest(message, stop_token);
        });
    node_.peers.SetCancellableCallHandler(
        PeerMethod::kRunFleetAction,
        [this](std::string_view message, const ByteSink&, const std::stop_token& stop_token) {
          return fleet_jobs_.HandlePeerRequest(message, stop_token);
        });
    node_.peers.SetCallHandler(PeerMethod::kScanDatabases,
                               [this](std::string_view message, const ByteSink&) {
                                 return listings_.HandlePeerRequest(message);
                               });
    node_.peers.SetChannelHandler([this](std::shared_ptr<PeerChannel> channel) {
      ServeReplicationChannel(node_, primaries_, std::move(channel));
    });
    node_.membership.SetSuspectHandler(
        std::bind_front(&TakeoverCoordinator::PrefetchStream, &takeovers_),
        std::bind_front(&StreamManager::GetNextSlot, &streams_));
    SpawnFiberOnAnyWorker([this] { RunMaintenance(); });
    SpawnFiberOnAnyWorker([this] { RunEvictions(); });
    failover_.StartFibers();
    StartResignationMonitor(node_, primaries_);
    memory_controller_.StartFibers();
    StartGarbageCollection(
        node_, catalog_, control_, purges_,
        [this, request_relocation](const std::string& name, const Manifest& manifest) {
          request_relocation(name, manifest);
          if (manifest.cache_policy == DatabaseCachePolicy::kAlways)
            caches_.ApplyPolicy(name, manifest);
          // The request that set the time may have failed before its marker.
          if (manifest.policy.expiry_time <= GetWallTime())
            std::ignore = ScheduleExpiration(node_, name, manifest);
        });
    SpawnFiber([this] { RunExpirations(fleet_jobs_.GetServices()); }, {WorkClass::kBackground});
    SpawnFiberOnAnyWorker(
        [this] {
          RunJobReconciler(node_, std::bind_front(&NodeDatabaseService::RunJobStep, this));
        },
        {WorkClass::kBackground});
    StartLoadBalancer(node_, primaries_, wake_assignments_, replicas_, router_.GetReadSpreader(),
                      std::bind_front(&RegionFailover::SetSpareCapacity, &failover_));
    StartDiskCache(node_, catalog_, streams_);
    return {};
  }

  std::unique_ptr<Session> OpenSession(std::string database_name) override {
    return CreateRoutedSession(router_, revocations_, std::move(database_name));
  }

  Status CheckDatabaseExists(const std::string& name, TimePoint deadline) override {
    const auto accept_hint = [](const LocationHint&) { return true; };
    if (!router_.HasRoute(name))
      RETURN_IF_ERROR(catalog_.FindManifestOrHint(name, accept_hint, {deadline}));
    return {};
  }

  Result<TopStatements> FetchTopStatements(const std::string& name,
                                           std::optional<WallTime> token_issue_time) override {
    return statement_collector_.FetchTopStatements(name, token_issue_time);
  }

  Administration& GetAdministration() override { return *administration_; }
  RevocationTracker& GetRevocations() override { return revocations_; }

  bool IsReady() override {
    return !primaries_.IsDraining() && streams_.GetLiveStreamId() &&
           !node_.membership.IsReplaceable(node_.GetLocalNode().id);
  }

  void DrainDatabases(TimePoint deadline) override {
    // Peers that miss the announcement are redirected.
    std::ignore = node_.membership.PublishState(NodeState::kDraining, deadline);
    primaries_.MarkDraining();
    resolver_.WaitForResolutions(deadline);
    primaries_.DrainPrimaries(deadline);
    streams_.CloseStream(deadline);
    backups_.DrainBackups(std::min(deadline, GetTime() + kBackupDrainTimeout));
    if (DiskCache* const disk = storage_->GetDiskCache())
      disk->FlushCache(std::min(deadline, GetTime() + kCacheFlushTimeout));
  }

 private:
  Status RunJobStep(StoredJob& stored, WallTime now) {
    return std::holds_alternative<PurgeTask>(stored.job.task) ? purges_.RunJobStep(stored, now)
                                                              : fleet_jobs_.ResumeJob(stored, now);
  }

  // An evicted process does not exit: restarted by its supervisor, it would evict its successor.
  void RunEvictions() {
    for (; !node_.membership.IsEvicted(); SleepFor(kEvictionInterval))
      takeovers_.FenceOutdatedNodes();
    spdlog::error("node_evicted node={}", node_.GetLocalNode().id);
    DrainDatabases(GetTime() + node_.options.request_timeout);
  }

  void RunMaintenance() {
    for (uint64_t round = 1;; ++round) {
      SleepFor(kMaintenanceInterval);
      const bool trims_memory = round % kMaintenanceRoundsPerTrim == 0;
      router_.ExpireBindings();
      primaries_.RunMaintenance(trims_memory);
      relocations_.RunMaintenance();
      listings_.DropExpiredPages();
      takeovers_.EvictUnusedStreams();
      replicas_.RunMaintenance(trims_memory);
    }
  }

  const std::unique_ptr<StorageEngine> storage_;
  const RegionalStores& home_stores_;
  const RegionalStores stores_;
  const NodeContext node_;
  Catalog catalog_{node_};
  CacheService caches_{node_, catalog_};
  RevocationTracker revocations_{node_, catalog_};
  StreamManager streams_{node_};
  TakeoverCoordinator takeovers_{node_};
  WakeAssignments wake_assignments_{node_};
  PrimaryManager primaries_{node_, streams_};
  PrimaryResolver resolver_{node_, catalog_, streams_, takeovers_, wake_assignments_, primaries_};
  BackupService backups_{node_, home_stores_, catalog_, primaries_};
  ReplicaManager replicas_{node_, catalog_, std::bind_front(&OwnerControl::SendUsage, &control_)};
  PrimaryExecutor primary_executor_{node_};
  QueryRouter router_{node_, catalog_, primaries_, resolver_, replicas_, primary_executor_};
  MemoryController memory_controller_{node_, primaries_, replicas_, primary_executor_,
                                      router_.GetReplicaTransactions()};
  JobMonitor job_monitor_{stores_};
  OwnerControl control_{node_,   catalog_,     primaries_, resolver_,   replicas_,
                        router_, revocations_, caches_,    job_monitor_};
  RestoreService restores_{node_, catalog_, resolver_};
  RelocationService relocations_{node_, catalog_, primaries_, resolver_};
  RegionFailover failover_{node_, primaries_,
                           std::bind_front(&RelocationService::ResumeRelocation, &relocations_)};
  PurgeService purges_{node_, catalog_, control_, job_monitor_};
  FleetService fleet_jobs_{{node_, catalog_, job_monitor_,
                            [this](RequestConditions conditions) {
                              return administration_->BindConditions(std::move(conditions));
                            },
                            [this](const std::string& name) { return OpenSession(name); }}};
  ListingService listings_{node_, catalog_};
  StatementCollector statement_collector_{node_, catalog_};
  UsageSampler usage_sampler_{node_, primaries_, replicas_};
  const std::unique_ptr<Administration> administration_ = CreateClusterAdministration(
      {node_, catalog_, control_, relocations_, usage_sampler_, restores_, purges_, fleet_jobs_,
       job_monitor_, caches_, listings_, backups_});
};

}  // namespace

Result<std::unique_ptr<DatabaseService>> StartDatabaseService(const RegionalStores& stores,
                                                              PeerNetwork& peers,
                                                              Membership& membership,
                                                              const DatabaseOptions& options,
                                                              TimePoint deadline) {
  auto service = std::make_unique<NodeDatabaseService>(stores, peers, membership, options);
  RETURN_IF_ERROR(service->StartService(deadline));
  return service;
}

}  // namespace wakedb
