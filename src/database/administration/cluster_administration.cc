#include "database/administration/cluster_administration.h"

#include <algorithm>

#include "database/administration/database_creator.h"
#include "database/administration/database_deleter.h"
#include "database/administration/settings_rules.h"
#include "database/administration/settings_updater.h"
#include "database/backup/backup_collection.h"
#include "database/backup/backup_point.h"
#include "database/backup/lost_databases.h"
#include "database/collection/collection_context.h"
#include "database/collection/deleted_databases.h"
#include "database/collection/pins.h"
#include "database/stored_schema.h"
#include "storage/database_file.h"
#include "storage/pack/wake_packs.h"
#include "storage/restore_history.h"
#include "storage/verification.h"

namespace wakedb {
namespace {

// Enough for a release, a wake, and the relocation that follows it.
constexpr int kMaxStatusReadCount = 6;

class ClusterAdministration final : public Administration {
 public:
  explicit ClusterAdministration(AdministrationContext context) : context_(std::move(context)) {}

  std::unique_ptr<Administration> BindConditions(RequestConditions conditions) override {
    auto view = std::make_unique<ClusterAdministration>(*this);
    view->context_.conditions = std::move(conditions);
    return view;
  }

  Result<DatabaseStatus> CreateDatabase(const std::string& name,
                                        const DatabaseSettings& settings) override {
    return DatabaseCreator(context_).CreateDatabase(name, settings);
  }

  Result<DatabaseStatus> ForkDatabase(const std::string& name, const ForkSource& source,
                                      const DatabaseSettings& settings) override {
    return DatabaseCreator(context_).ForkDatabase(name, source, settings);
  }

  Result<DatabaseStatus> ImportDatabase(const std::string& name, const ByteSource& file,
                                        const DatabaseSettings& settings) override {
    return DatabaseCreator(context_).ImportDatabase(name, file, settings);
  }

  Result<DatabaseStatus> UndeleteDatabase(const UndeleteRequest& request) override {
    return DatabaseCreator(context_).UndeleteDatabase(request);
  }

  Status DeleteDatabase(const std::string& name) override {
    return DatabaseDeleter(context_).DeleteDatabase(name);
  }

  Result<std::vector<Job>> DeleteAndPurgeDatabase(const std::string& name) override {
    return DatabaseDeleter(context_).DeleteAndPurgeDatabase(name);
  }

  Status ExportDatabase(const std::string& name, const ExportStartHandler& on_start,
                        const ByteSink& sink, bool is_raw) override {
    const WorkScope scope({WorkClass::kBackground, MakeTenantId(name)});
    return ReadFlushedDatabase(name, [&](ObjectStore& store, const Manifest& manifest) -> Status {
      const StoredSnapshot& snapshot = manifest.snapshot;
      const CommitToken token{manifest.database_id, snapshot.commit.lsn};
      if (snapshot.commit.page_count == 0) {
        // An import refuses a file of 0 bytes, which is usually a failed download.
        RETURN_IF_ERROR(on_start(snapshot.page_size, token));
        return sink(MakeEmptyDatabaseFile(snapshot.page_size));
      }
      ASSIGN_OR_RETURN(const ByteSink file_sink, PrepareExportSink(context_.node, manifest, sink));
      RETURN_IF_ERROR(on_start(snapshot.GetSizeBytes(), token));
      return ExportDatabaseFile(store, snapshot, file_sink,
                                &context_.node.storage.GetTransferLimits(),
                                /*erases_free_space=*/!is_raw);
    });
  }

  Result<VerificationReport> VerifyDatabase(const std::string& name,
                                            bool includes_history) override {
    const WorkScope scope({WorkClass::kBackground, MakeTenantId(name)});
    VerificationReport report;
    RETURN_IF_ERROR(
        ReadFlushedDatabase(name, [&](ObjectStore& store, const Manifest& manifest) -> Status {
          report.status = context_.DescribeManifest(name, manifest);
          RETURN_IF_ERROR(VerifyDatabaseFile(store, manifest.snapshot,
                                             context_.node.storage.GetTransferLimits()));
          RETURN_IF_ERROR(VerifyStoredSchema(context_.node, manifest));
          RETURN_IF_ERROR(CheckRequiredPins(store, name, manifest, MakeStepContext()));
          ASSIGN_OR_RETURN(report.damaged_pack_keys, ListDamagedPacks(store, name));
          return includes_history ? VerifyRestoreHistory(store, name, manifest) : Status();
        }));
    return report;
  }

  Result<DatabaseStatus> InspectDatabase(const std::string& name) override {
    std::optional<Epoch> unanswered_epoch;
    for (int read_count = 1;; ++read_count) {
      ASSIGN_OR_RETURN(const VersionedManifest stored, context_.FindManifest(name));
      const Manifest& manifest = stored.manifest;
      DatabaseStatus status = context_.DescribeManifest(name, manifest);
      const auto add_backup_status = [&](const std::optional<BackupProgress>& progress = {}) {
        if (context_.backups.IsEnabled())
          status.backup = InspectBackup(context_.node, manifest, status.token.lsn, progress);
        return status;
      };
      if (read_count == kMaxStatusReadCount) return add_backup_status();
      if (!manifest.owner) {
        // During a wake or relocation, a database with queries has no owner in its manifest.
        if (context_.control.WaitForPendingClaim(name, manifest)) continue;
        status.cached_bytes = context_.caches.CountCachedBytes(name, manifest);
        return add_backup_status();
      } else if (manifest.epoch == unanswered_epoch) {
        return add_backup_status();
      } else if (std::optional<OwnerStatus> owner = context_.control.InspectOwner(name, manifest)) {
        status.token.lsn = owner->commit.lsn;
        status.size_bytes = uint64_t{owner->commit.page_count} * status.page_size;
        status.log_tail_bytes = owner->log_tail_bytes;
        status.replicas = std::move(owner->replicas);
        status.usage = owner->usage.value_or(status.usage);
        status.has_current_token = true;
        status.cached_bytes = context_.caches.CountCachedBytes(name, manifest);
        return add_backup_status(owner->backup);
      } else {
        // The owner may have just released the database.
        unanswered_epoch = manifest.epoch;
      }
    }
  }

  Result<DatabaseListing> ListMatchingDatabases(const ListingFilter& filter,
                                                const std::string& cursor,
                                                size_t max_count) override {
    return context_.listings.ListDatabases({filter, cursor, max_count});
  }

  UsageSample SampleUsage(Duration interval) override {
    return context_.usage_sampler.SampleCluster(interval);
  }

  Result<DatabaseStatus> UpdateDatabase(const std::string& name,
                                        const DatabaseSettings& settings) override {
    return SettingsUpdater(context_).UpdateDatabase(name, settings);
  }

  Status SleepDatabase(const std::string& name, CacheDrop cache_drop) override {
    const TimePoint deadline = MakeDeadline();
    ASSIGN_OR_RETURN(const VersionedManifest stored, context_.FindManifest(name));
    if (stored.manifest.owner) {
      RETURN_IF_ERROR(
          context_.control.ReleaseDatabase(name, stored.manifest, deadline, /*may_compact=*/true));
    } else {
      context_.control.ReleaseClaimingPrimary(name, stored.manifest, deadline);
    }
    if (cache_drop == CacheDrop::kNone) return {};
    return context_.control.DropCaches(name, stored.manifest.database_id,
                                       /*includes_disks=*/cache_drop == CacheDrop::kAll, deadline);
  }

  Result<RestoreReport> RestoreDatabase(const ForkSource& target) override {
    return context_.restores.RestoreDatabase(target, MakeDeadline(),
                                             context_.conditions.stop_token);
  }

  Result<DatabaseStatus> RevokeTokens(const std::string& name) override {
    return SettingsUpdater(context_).RevokeTokens(name);
  }

  Result<DeletedDatabaseListing> ListDeletedDatabases(const std::string& name,
                                                      const std::string& start_after,
                                                      size_t max_count) override {
    if (!name.empty()) {
      RETURN_IF_ERROR(ValidateName("database", name));
      RETURN_IF_ERROR(context_.catalog.FinishPendingChange(name, MakeStepContext()));
    }
    return ListRestorableDatabases(context_.node, name, start_after, max_count, MakeStepContext());
  }

  Result<std::vector<Job>> PurgeDeletedDatabases(const std::string& name,
                                                 std::optional<DatabaseId> database_id) override {
    RETURN_IF_ERROR(ValidateName("database", name));
    RequestConditions conditions = context_.conditions;
    conditions.database_id = database_id;
    return context_.purges.PurgeDatabases(name, conditions, {});
  }

  Result<DatabaseStatus> RestoreBackup(const std::string& name, const BackupSelection& selection,
                                       const DatabaseSettings& settings) override {
    RETURN_IF_ERROR(GetBackupStore());
    return DatabaseCreator(context_).RestoreBackup(name, selection, settings);
  }

  Result<BackupListing> ListBackups(const std::string& name, const std::string& start_after,
                                    size_t max_count, bool probes_databases) override {
    ASSIGN_OR_RETURN(ObjectStore* const store, GetBackupStore());
    ASSIGN_OR_RETURN(BackupListing listing,
                     wakedb::ListBackups(*store, name, start_after, max_count, MakeStepContext()));
    const BackupCluster& cluster = context_.node.options.backup.cluster;
    for (BackupDescription& backup : listing.backups)
      backup.is_local = cluster.IsKnown() && backup.cluster.id == cluster.id;
    if (probes_databases) RETURN_IF_ERROR(ProbeDatabases(context_.node, listing.backups));
    return listing;
  }

  Result<bool> DeleteBackup(const BackupDeletion& deletion) override {
    ASSIGN_OR_RETURN(ObjectStore* const store, GetBackupStore());
    ASSIGN_OR_RETURN(StoredBackup stored,
                     CheckBackupDeletion(context_.node, context_.catalog, deletion));
    if (deletion.is_dry_run) return true;
    RETURN_IF_ERROR(CheckNotCancelled(context_.conditions.stop_token));
    Result<bool> is_erased = EraseBackup(*store, std::move(stored), MakeStepContext());
    if (!is_erased) is_erased.error().code = ErrorCode::kOutcomeUnknown;
    return is_erased;
  }

  Result<Job> StartJob(const FleetJobRequest& request) override {
    RETURN_IF_ERROR(ValidateSettings(context_.node, request.settings));
    RETURN_IF_ERROR(CheckNotCancelled(context_.conditions.stop_token));
    return context_.fleet_jobs.StartJob(request, MakeStepContext());
  }

  Result<Job> CancelJob(JobId id) override {
    return context_.fleet_jobs.CancelJob(id, MakeStepContext());
  }

  Result<Job> InspectJob(JobId id) override {
    ASSIGN_OR_RETURN(StoredJob stored, ReadJob(context_.node.stores, id, MakeStepContext()));
    return std::move(stored.job);
  }

  Result<JobListing> ListJobs(const std::string& start_after, size_t max_count) override {
    if (!start_after.empty()) RETURN_IF_ERROR(ValidateName("cursor", start_after));
    return ListRunningJobs(context_.node.stores, start_after, max_count, MakeStepContext());
  }

 private:
  Result<ObjectStore*> GetBackupStore() const {
    ObjectStore* const store = context_.node.options.backup.store.get();
    if (store == nullptr)
      return MakeError(ErrorCode::kInvalidArgument, "this node has no backup_store");
    RETURN_IF_ERROR(context_.node.RequireUpgradedCluster("backup_store", FormatLevel::kV4));
    return store;
  }

  Status ReadFlushedDatabase(
      const std::string& name,
      const std::function<Status(ObjectStore&, const Manifest&)>& read_layers) {
    RETURN_IF_ERROR(ValidateName("database", name));
    ASSIGN_OR_RETURN(const VersionedManifest stored, context_.FlushDatabase(name));
    const Manifest& manifest = stored.manifest;
    ObjectStore& store = context_.node.stores.GetStore(manifest.home_region);
    Status status = read_layers(store, manifest);
    context_.DropDisallowedPages(manifest);
    if (status.HasError(ErrorCode::kCorrupt)) {
      RETURN_IF_ERROR(CheckVersionIsRetained(store, name, manifest,
                                             manifest.snapshot.lineage.version, MakeStepContext()));
    }
    return status;
  }

  Status VerifyRestoreHistory(ObjectStore& store, const std::string& name,
                              const Manifest& manifest) {
    ASSIGN_OR_RETURN(const WallTime min_time,
                     ReadRetentionStart(context_.node, manifest.policy, MakeStepContext()));
    HistoryCursor cursor{manifest.snapshot};
    Status status = VerifyHistory(store, min_time, manifest.min_retained_version,
                                  context_.node.storage.GetTransferLimits(), cursor);
    if (!status.HasError(ErrorCode::kCorrupt)) return status;
    const uint64_t version = cursor.link->base_version;
    if (Status retained = CheckVersionIsRetained(store, name, manifest, version, MakeStepContext());
        !retained) {
      ASSIGN_OR_RETURN(const VersionedManifest stored,
                       ReadManifest(store, name, MakeStepContext()));
      // The newest entry is verified first, so no retained entry follows an expired one.
      const bool has_expired = !stored.manifest.is_tombstone &&
                               stored.manifest.GetStorageId() == manifest.GetStorageId() &&
                               stored.manifest.min_retained_version > version;
      return has_expired ? Status() : retained;
    }
    return MakeError(ErrorCode::kCorrupt,
                     "{} (the current state is intact, but restores before token {} can fail)",
                     status.error().message,
                     CommitToken{manifest.database_id, cursor.link->end_lsn}.ToString());
  }

  AdministrationContext context_;
};

}  // namespace

std::unique_ptr<Administration> CreateClusterAdministration(AdministrationContext context) {
  return std::make_unique<ClusterAdministration>(std::move(context));
}

}  // namespace wakedb
