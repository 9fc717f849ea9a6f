#include "database/cluster_administration.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "cluster/heartbeat_reader.h"
#include "database/collection/collection_context.h"
#include "database/collection/deleted_databases.h"
#include "database/collection/fork_point.h"
#include "database/collection/layer_collection.h"
#include "database/collection/pins.h"
#include "database/common/catalog_entry.h"
#include "database/common/database_copy.h"
#include "database/common/retry.h"
#include "database/purge/damaged_manifests.h"
#include "database/purge/import_markers.h"
#include "database/revocation_clock.h"
#include "database/stored_schema.h"
#include "storage/database_file.h"
#include "storage/deleted_manifest.h"
#include "storage/pack/wake_packs.h"
#include "storage/relocation_record.h"
#include "storage/verification.h"

namespace wakedb {
namespace {

constexpr Duration kOperationTimeout = 30s;
constexpr Duration kHintRemovalTimeout = 1s;
constexpr Duration kDiscardTimeout = 3s;
constexpr size_t kListConcurrency = 128;
// Enough for a release, a wake, and the relocation that follows it.
constexpr int kMaxStatusReadCount = 6;

TimePoint MakeDeadline() { return GetTime() + kOperationTimeout; }

DatabaseStatus DescribeManifest(const NodeContext& node, const std::string& name,
                                const Manifest& manifest) {
  const StoredSnapshot& snapshot = manifest.snapshot;
  DatabaseStatus status{.name = name,
                        .primary_region = manifest.primary_region,
                        .data_region = NeedsRelocation(node.stores, manifest)
                                           ? manifest.home_region
                                           : manifest.primary_region,
                        .epoch = manifest.epoch,
                        .token = {manifest.database_id, snapshot.commit.lsn},
                        .page_size = snapshot.page_size,
                        .size_bytes = snapshot.GetSizeBytes(),
                        .max_size_bytes = manifest.max_size_bytes,
                        .layer_count = snapshot.layers.size(),
                        .revocation_time = manifest.revocation_time};
  status.usage = manifest.usage;
  status.has_current_token = !manifest.owner;
  if (manifest.owner) status.owner_node_id = manifest.owner->node_id;
  for (const LayerInfo& layer : snapshot.layers) status.layer_bytes += layer.size_bytes;
  return status;
}

void ApplySettings(const DatabaseSettings& settings, Manifest& manifest) {
  manifest.primary_region = settings.primary_region.value_or(manifest.primary_region);
  manifest.max_size_bytes = settings.max_size_bytes.value_or(manifest.max_size_bytes);
}

// Whether no commit after `snapshot` can be the one that `source` selects.
bool ContainsTarget(const StoredSnapshot& snapshot, const ForkSource& source) {
  return source.token ? source.token->lsn <= snapshot.commit.lsn
                      : source.timestamp && *source.timestamp < snapshot.commit.commit_time;
}

class ClusterAdministration final : public Administration {
 public:
  ClusterAdministration(const NodeContext& node, Catalog& catalog, OwnerControl& control,
                        RelocationService& relocations, UsageSampler& usage_sampler,
                        RestoreService& restores, PurgeService& purges)
      : node_(node),
        catalog_(catalog),
        control_(control),
        relocations_(relocations),
        usage_sampler_(usage_sampler),
        restores_(restores),
        purges_(purges) {}

  std::unique_ptr<Administration> BindConditions(RequestConditions conditions) override {
    auto view = std::make_unique<ClusterAdministration>(*this);
    view->conditions_ = std::move(conditions);
    return view;
  }

  Result<DatabaseStatus> CreateDatabase(const std::string& name,
                                        const DatabaseSettings& settings) override {
    ASSIGN_OR_RETURN(Manifest manifest, PrepareManifest(name, settings));
    ASSIGN_OR_RETURN(const WallTime commit_time, node_.clock.GetCommitTime());
    manifest.snapshot = {node_.options.default_page_size, {.commit_time = commit_time}};
    ASSIGN_OR_RETURN(const auto record,
                     catalog_.BeginCreation(name, manifest, "", {MakeDeadline()}));
    return RegisterDatabase(record, manifest);
  }

  Result<DatabaseStatus> ForkDatabase(const std::string& name, const ForkSource& source,
                                      const DatabaseSettings& settings) override {
    RETURN_IF_ERROR(ValidateName("database", source.database_name));
    for (const TimePoint deadline = MakeDeadline();;) {
      ASSIGN_OR_RETURN(Manifest manifest, PrepareManifest(name, settings));
      ASSIGN_OR_RETURN(const WallTime start_time, node_.clock.GetCommitTime());
      ASSIGN_OR_RETURN(VersionedManifest parent, FindManifest(source.database_name));
      // An earlier state must stay reachable if damage prevents the flush.
      if (parent.manifest.owner && !ContainsTarget(parent.manifest.snapshot, source)) {
        ASSIGN_OR_RETURN(parent, FlushDatabase(source.database_name));
      }
      auto fork =
          CreateFork(name, std::move(manifest), settings, source, parent.manifest, start_time);
      if (!fork.HasError(ErrorCode::kUnavailable) || GetTime() >= deadline) return fork;
      // A relocation of the source invalidates the pin.
      const auto current = FindManifest(source.database_name);
      if (!current || current->manifest.GetStorageId() == parent.manifest.GetStorageId())
        return fork;
    }
  }

  Result<DatabaseStatus> ImportDatabase(const std::string& name, const ByteSource& file,
                                        const DatabaseSettings& settings) override {
    ASSIGN_OR_RETURN(Manifest manifest, PrepareManifest(name, settings));
    // Refuses a name in use before the upload instead of after it.
    if (const auto existing = FindManifest(name); !existing.HasError(ErrorCode::kNotFound)) {
      RETURN_IF_ERROR(existing);
      return MakeNameInUseError(name);
    }
    ASSIGN_OR_RETURN(const auto record,
                     catalog_.BeginCreation(name, manifest, "", {MakeDeadline()}));
    absl::Cleanup discard_objects = [&] { DiscardCreation(record, manifest.home_region); };
    const StorageLocation location{manifest.home_region, manifest.database_id};
    const bool has_marker = node_.GetFormatLevel() >= FormatLevel::kV4;
    if (has_marker)
      RETURN_IF_ERROR(WriteImportMarker(node_.stores, name, location, {MakeDeadline()}));
    const WorkScope scope({WorkClass::kBackground, MakeTenantId(name)});
    bool is_export = false;
    auto snapshot =
        ImportDatabaseFile(node_.stores.GetStore(manifest.home_region), manifest.database_id,
                           PrepareImportSource(file, is_export), manifest.max_size_bytes,
                           node_.options.storage, &node_.storage.GetTransferLimits());
    // An unconfirmed layer upload creates no database.
    if (snapshot.HasError(ErrorCode::kOutcomeUnknown))
      snapshot.error().code = ErrorCode::kUnavailable;
    ASSIGN_OR_RETURN(manifest.snapshot, std::move(snapshot));
    RETURN_IF_ERROR(CheckImportedSchema(node_, manifest, is_export));
    ASSIGN_OR_RETURN(manifest.snapshot.commit.commit_time, node_.clock.GetCommitTime());
    std::move(discard_objects).Cancel();
    ASSIGN_OR_RETURN(DatabaseStatus status, RegisterDatabase(record, manifest));
    if (has_marker)
      std::ignore = DeleteImportMarker(node_.stores, name, location, {GetTime() + kDiscardTimeout});
    // After a failure, the first sleep builds the pack.
    ReadContext context{MakeDeadline(), StorePriority::kBackground};
    std::ignore = OpenManifestPages(node_, manifest, node_.storage.CreateWakePacks(name))
                      ->UpdateWakePacks(context);
    return status;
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
      ASSIGN_OR_RETURN(const ByteSink file_sink, PrepareExportSink(node_, manifest, sink));
      RETURN_IF_ERROR(on_start(snapshot.GetSizeBytes(), token));
      return ExportDatabaseFile(store, snapshot, file_sink, &node_.storage.GetTransferLimits(),
                                /*erases_free_space=*/!is_raw);
    });
  }

  Result<VerificationReport> VerifyDatabase(const std::string& name,
                                            bool includes_history) override {
    const WorkScope scope({WorkClass::kBackground, MakeTenantId(name)});
    VerificationReport report;
    RETURN_IF_ERROR(
        ReadFlushedDatabase(name, [&](ObjectStore& store, const Manifest& manifest) -> Status {
          report.status = DescribeManifest(node_, name, manifest);
          RETURN_IF_ERROR(
              VerifyDatabaseFile(store, manifest.snapshot, node_.storage.GetTransferLimits()));
          RETURN_IF_ERROR(VerifyStoredSchema(node_, manifest));
          RETURN_IF_ERROR(CheckRequiredPins(store, name, manifest, {MakeDeadline()}));
          ASSIGN_OR_RETURN(report.damaged_pack_keys, ListDamagedPacks(store, name));
          return includes_history ? VerifyRestoreHistory(store, name, manifest) : Status();
        }));
    return report;
  }

  Result<DatabaseStatus> InspectDatabase(const std::string& name) override {
    std::optional<Epoch> unanswered_epoch;
    for (int read_count = 1;; ++read_count) {
      ASSIGN_OR_RETURN(const VersionedManifest stored, FindManifest(name));
      const Manifest& manifest = stored.manifest;
      DatabaseStatus status = DescribeManifest(node_, name, manifest);
      if (read_count == kMaxStatusReadCount) return status;
      if (!manifest.owner) {
        // During a wake or relocation, a database with queries has no owner in its manifest.
        if (!control_.WaitForPendingClaim(name, manifest)) return status;
      } else if (manifest.epoch == unanswered_epoch) {
        return status;
      } else if (std::optional<OwnerStatus> owner = control_.InspectOwner(name, manifest)) {
        status.token.lsn = owner->commit.lsn;
        status.size_bytes = uint64_t{owner->commit.page_count} * status.page_size;
        status.log_tail_bytes = owner->log_tail_bytes;
        status.replicas = std::move(owner->replicas);
        status.usage = owner->usage.value_or(status.usage);
        status.has_current_token = true;
        return status;
      } else {
        // The owner may have just released the database.
        unanswered_epoch = manifest.epoch;
      }
    }
  }

  Result<DatabaseListing> ListDatabases(const std::string& start_after, size_t max_count) override {
    if (!start_after.empty()) RETURN_IF_ERROR(ValidateName("cursor", start_after));
    ASSIGN_OR_RETURN(const auto page, catalog_.ListNames(start_after, max_count, {MakeDeadline()}));
    DatabaseListing listing{std::vector<DatabaseStatus>(page.names.size())};
    RETURN_IF_ERROR(
        RunConcurrently(page.names.size(), kListConcurrency, [&](size_t index) -> Status {
          const auto stored = FindManifest(page.names[index]);
          if (stored.HasError(ErrorCode::kNotFound)) {
            // A restorable database that this listing omits must be in that of the deleted ones.
            return catalog_.FinishPendingChange(page.names[index], {MakeDeadline()});
          }
          // One damaged manifest must not hide the other databases. Inspecting it names the damage.
          listing.databases[index].name = page.names[index];
          if (stored.HasError(ErrorCode::kCorrupt)) return {};
          RETURN_IF_ERROR(stored);
          listing.databases[index] = DescribeManifest(node_, page.names[index], stored->manifest);
          return {};
        }));
    std::erase_if(listing.databases,
                  [](const DatabaseStatus& status) { return status.name.empty(); });
    if (page.is_truncated && !page.names.empty()) listing.next_cursor = page.names.back();
    return listing;
  }

  UsageSample SampleUsage(Duration interval) override {
    return usage_sampler_.SampleCluster(interval);
  }

  Result<DatabaseStatus> UpdateDatabase(const std::string& name,
                                        const DatabaseSettings& settings) override {
    RETURN_IF_ERROR(ValidateSettings(settings));
    ASSIGN_OR_RETURN(const auto released,
                     UpdateSettings(name, std::bind_front(ApplySettings, settings)));
    catalog_.PublishLocation(name, released.manifest.GetLocation());
    relocations_.RequestRelocation(name, released.manifest);
    return DescribeManifest(node_, name, released.manifest);
  }

  Status SleepDatabase(const std::string& name, bool drop_cache) override {
    const TimePoint deadline = MakeDeadline();
    ASSIGN_OR_RETURN(const VersionedManifest stored, FindManifest(name));
    if (stored.manifest.owner) {
      RETURN_IF_ERROR(control_.ReleaseDatabase(name, stored.manifest, deadline));
    } else {
      control_.ReleaseClaimingPrimary(name, stored.manifest, deadline);
    }
    return drop_cache ? control_.DropCaches(name, stored.manifest.database_id, deadline) : Status();
  }

  Result<RestoreReport> RestoreDatabase(const ForkSource& target) override {
    return restores_.RestoreDatabase(target, MakeDeadline(), conditions_.stop_token);
  }

  Result<DatabaseStatus> RevokeTokens(const std::string& name) override {
    RETURN_IF_ERROR(SynchronizeRevocationClock(node_, MakeDeadline()));
    ASSIGN_OR_RETURN(const auto released, UpdateSettings(name, [&](Manifest& manifest) {
                       manifest.revocation_time =
                           std::max(manifest.revocation_time, node_.clock.GetRevocationTime());
                     }));
    // R2 does not cover the copies that serve stale reads without contacting the store.
    if (!released.manifest.owner)
      control_.ReleaseClaimingPrimary(name, released.manifest, MakeDeadline());
    const WallTime revocation_time = released.manifest.revocation_time;
    control_.BroadcastNotice(name, released.manifest.database_id, {revocation_time});
    return DescribeManifest(node_, name, released.manifest);
  }

  Status DeleteDatabase(const std::string& name) override {
    const Result<Manifest> deleted = WriteTombstone(name, DeletionMode::kRestorable);
    // An earlier request may have failed before it archived its tombstone.
    if (deleted.HasError(ErrorCode::kNotFound))
      RETURN_IF_ERROR(catalog_.FinishPendingChange(name, {MakeDeadline()}));
    RETURN_IF_ERROR(deleted);
    return {};
  }

  Result<DeletedDatabaseListing> ListDeletedDatabases(const std::string& name,
                                                      const std::string& start_after,
                                                      size_t max_count) override {
    if (!name.empty()) {
      RETURN_IF_ERROR(ValidateName("database", name));
      RETURN_IF_ERROR(catalog_.FinishPendingChange(name, {MakeDeadline()}));
    }
    return ListRestorableDatabases(node_, name, start_after, max_count, {MakeDeadline()});
  }

  Result<DatabaseStatus> UndeleteDatabase(const UndeleteRequest& request) override {
    const std::string& deleted_name = request.source.database_name;
    const std::string name = request.new_name.value_or(deleted_name);
    RETURN_IF_ERROR(ValidateName("database", deleted_name));
    ASSIGN_OR_RETURN(Manifest manifest, PrepareManifest(name, {}));
    RETURN_IF_ERROR(catalog_.FinishPendingChange(deleted_name, {MakeDeadline()}));
    ASSIGN_OR_RETURN(
        const Manifest deleted,
        FindRestorableManifest(node_, deleted_name, request.database_id, {MakeDeadline()}));
    return CreateFork(name, std::move(manifest), {}, request.source, deleted,
                      node_.clock.GetCurrentTime());
  }

  Result<std::vector<Job>> PurgeDeletedDatabases(const std::string& name,
                                                 std::optional<DatabaseId> database_id) override {
    RETURN_IF_ERROR(ValidateName("database", name));
    return purges_.PurgeDatabases(name, database_id, {}, conditions_.stop_token);
  }

  Result<std::vector<Job>> DeleteAndPurgeDatabase(const std::string& name) override {
    const Result<Manifest> deleted = WriteTombstone(name, DeletionMode::kPermanent);
    std::vector<Manifest> manifests;
    if (deleted) {
      manifests = {*deleted};
    } else if (deleted.HasError(ErrorCode::kCorrupt)) {
      ASSIGN_OR_RETURN(manifests, DeleteDamagedDatabase(name));
    }
    if (manifests.empty() && !deleted.HasError(ErrorCode::kNotFound)) RETURN_IF_ERROR(deleted);
    return purges_.PurgeDatabases(name, conditions_.database_id, manifests, conditions_.stop_token);
  }

  Result<Job> InspectJob(JobId id) override {
    ASSIGN_OR_RETURN(StoredJob stored, ReadJob(node_.stores, id, {MakeDeadline()}));
    return std::move(stored.job);
  }

  Result<JobListing> ListJobs(const std::string& start_after, size_t max_count) override {
    if (!start_after.empty()) RETURN_IF_ERROR(ValidateName("cursor", start_after));
    return ListRunningJobs(node_.stores, start_after, max_count, {MakeDeadline()});
  }

 private:
  Result<DatabaseStatus> CreateFork(const std::string& name, Manifest manifest,
                                    const DatabaseSettings& settings, const ForkSource& source,
                                    const Manifest& parent, WallTime flush_start_time) {
    manifest.home_region = parent.home_region;
    ApplySettings({parent.primary_region, parent.max_size_bytes}, manifest);
    ApplySettings(settings, manifest);

    ObjectStore& store = node_.stores.GetStore(manifest.home_region);
    ASSIGN_OR_RETURN(const ForkPoint point,
                     FindForkPoint(node_, parent, source, flush_start_time, {MakeDeadline()},
                                   node_.storage.GetTransferLimits().forks, MakeDeadline()));
    const StorageId source_id = parent.GetStorageId();
    const uint64_t version = point.base.lineage.version;
    ASSIGN_OR_RETURN(const auto record,
                     catalog_.BeginCreation(name, manifest,
                                            MakePinPath(source_id, version, manifest.database_id),
                                            {MakeDeadline()}));
    absl::Cleanup discard_objects = [&] { DiscardCreation(record, manifest.home_region); };
    // G4: the pin counts only if the snapshot is still retained after the pin is stored.
    RETURN_IF_ERROR(WritePin(store, record.pin_path, point.base, {MakeDeadline()}));
    RETURN_IF_ERROR(
        CheckVersionIsRetained(store, source.database_name, parent, version, {MakeDeadline()}));
    // Large records may need longer than one request on a slow link.
    const TimePoint deadline =
        point.permit ? GetTime() + node_.options.sql.write_statement_timeout : MakeDeadline();
    ASSIGN_OR_RETURN(manifest.snapshot, BuildForkSnapshot(node_.storage, store,
                                                          manifest.database_id, point, deadline));
    // An abandoned undelete could otherwise revert its client's later deletion.
    if (parent.is_tombstone) RETURN_IF_ERROR(CheckNotCancelled(conditions_.stop_token));
    std::move(discard_objects).Cancel();
    ASSIGN_OR_RETURN(DatabaseStatus status, RegisterDatabase(record, manifest));
    // The packs under a deleted database's name can be those of a later database. A fork of an
    // earlier state must not store later pages, which a purge of the source would not erase.
    if (!parent.is_tombstone && !source.token && !source.timestamp)
      node_.storage.CreateWakePacks(name)->CopyPacks(store, source.database_name, {MakeDeadline()});
    relocations_.RequestRelocation(name, manifest);
    return status;
  }

  // C5. Returns a manifest from after the epoch in which the settings changed.
  Result<VersionedManifest> UpdateSettings(const std::string& name,
                                           const std::function<void(Manifest&)>& update) {
    const TimePoint deadline = MakeDeadline();
    const auto update_settings = [&]() -> Result<VersionedManifest> {
      ASSIGN_OR_RETURN(VersionedManifest stored, FindManifest(name));
      Manifest& manifest = stored.manifest;
      ObjectStore& home = node_.stores.GetStore(manifest.home_region);
      const std::string former_region = manifest.primary_region;
      update(manifest);
      if (manifest.primary_region != former_region &&
          &node_.stores.GetStore(former_region) != &home)
        RETURN_IF_ERROR(MarkFormerRegion(home, manifest.database_id, former_region, {deadline}));
      RETURN_IF_ERROR(CheckNotCancelled(conditions_.stop_token));
      return SwapManifest(home, name, stored, {deadline});
    };
    ASSIGN_OR_RETURN(const auto updated,
                     RetryUntilDeadline(deadline, ErrorCode::kOutcomeUnknown, update_settings,
                                        conditions_.stop_token));
    // Settings apply from the next wake.
    return control_.ReleaseDatabase(name, updated.manifest, deadline);
  }

  // Returns a manifest of the database that it deleted.
  Result<Manifest> WriteTombstone(const std::string& name, DeletionMode mode) {
    Result<VersionedManifest> stored = FindManifest(name);
    // An earlier request may have failed between its tombstone and its notice.
    if (stored.HasError(ErrorCode::kNotFound)) RETURN_IF_ERROR(SendDeletionNotice(name));
    RETURN_IF_ERROR(stored);
    Manifest& manifest = stored->manifest;
    const DatabaseId database_id = manifest.database_id;
    if (conditions_.database_id.value_or(database_id) != database_id) {
      return MakeError(ErrorCode::kNotFound, "database {} has id {}, not {}", name,
                       database_id.ToString(), conditions_.database_id->ToString());
    }
    if (mode != DeletionMode::kRestorable) {
      const TimePoint deadline = MakeDeadline();
      RETURN_IF_ERROR(RetryUntilDeadline(deadline, ErrorCode::kUnavailable, [&] {
        return WritePurgeHint(node_.stores.GetStore(manifest.home_region), name,
                              manifest.GetStorageId(), {deadline});
      }));
    }
    RETURN_IF_ERROR(SynchronizeRevocationClock(node_, MakeDeadline()));
    RETURN_IF_ERROR(CheckNotCancelled(conditions_.stop_token));
    RETURN_IF_ERROR(
        control_.DeleteDatabase(name, manifest, mode, MakeDeadline(), conditions_.stop_token));
    // A node that this misses sees the tombstone itself.
    const auto hint_removal = catalog_.PublishLocation(name, std::nullopt);
    const StoreContext context{MakeDeadline()};
    const auto tombstone = RetryUntilDeadline(context.deadline, ErrorCode::kOutcomeUnknown, [&] {
      return ReadManifest(node_.stores.GetStore(manifest.home_region), name, context);
    });
    const WallTime revocation_time =
        tombstone ? tombstone->manifest.GetRevocationTime() : WallTime();
    control_.BroadcastNotice(name, database_id, {revocation_time, database_id});
    RETURN_IF_ERROR(tombstone);
    if (mode == DeletionMode::kRestorable) RETURN_IF_ERROR(ArchiveDeletion(name, manifest));
    hint_removal->WaitForValue(GetTime() + kHintRemovalTimeout);
    return manifest;
  }

  Result<std::vector<Manifest>> DeleteDamagedDatabase(const std::string& name) {
    auto manifests = ReplaceDamagedManifest(node_, control_, name, conditions_.database_id,
                                            conditions_.stop_token, {GetTime() + kPurgeTimeout});
    if (manifests.HasError(ErrorCode::kPreconditionFailed))
      manifests.error().code = ErrorCode::kUnavailable;
    if (!manifests || manifests->empty()) return manifests;
    catalog_.PublishLocation(name, std::nullopt);
    RETURN_IF_ERROR(RetryUntilDeadline(MakeDeadline(), ErrorCode::kOutcomeUnknown,
                                       [&] { return SendDeletionNotice(name); }));
    return manifests;
  }

  // R6 for the name's last database, if that is deleted.
  Status SendDeletionNotice(const std::string& name) {
    ASSIGN_OR_RETURN(const auto tombstone, FindTombstone(node_.stores, name, {MakeDeadline()}));
    if (!tombstone) return {};
    const DatabaseId database_id = tombstone->database_id;
    control_.BroadcastNotice(name, database_id, {tombstone->GetRevocationTime(), database_id});
    return {};
  }

  // D1. It needs the catalog only if the database was relocated since `manifest` was read.
  Status ArchiveDeletion(const std::string& name, const Manifest& manifest) {
    ObjectStore& store = node_.stores.GetStore(manifest.home_region);
    const StoreContext context{MakeDeadline()};
    return RetryUntilDeadline(context.deadline, ErrorCode::kOutcomeUnknown, [&]() -> Status {
      ASSIGN_OR_RETURN(VersionedManifest stored, ReadManifest(store, name, context));
      if (!stored.manifest.is_restorable) return catalog_.FinishPendingChange(name, context);
      RETURN_IF_ERROR(ArchiveTombstone(store, name, std::move(stored), context));
      return {};
    });
  }

  // If damage prevents the flush, the error names the last token that a fork can use without one.
  Result<VersionedManifest> FlushDatabase(const std::string& name) {
    Result<VersionedManifest> flushed = control_.FlushDatabase(name, MakeDeadline());
    if (!flushed.HasError(ErrorCode::kCorrupt)) return flushed;
    const Result<VersionedManifest> stored = FindManifest(name);
    if (!stored) return flushed;
    return MakeDamagedCommitError(
        flushed.error(), {stored->manifest.database_id, stored->manifest.snapshot.commit.lsn});
  }

  Status ReadFlushedDatabase(
      const std::string& name,
      const std::function<Status(ObjectStore&, const Manifest&)>& read_layers) {
    RETURN_IF_ERROR(ValidateName("database", name));
    ASSIGN_OR_RETURN(const VersionedManifest stored, FlushDatabase(name));
    const Manifest& manifest = stored.manifest;
    ObjectStore& store = node_.stores.GetStore(manifest.home_region);
    Status status = read_layers(store, manifest);
    if (status.HasError(ErrorCode::kCorrupt)) {
      RETURN_IF_ERROR(CheckVersionIsRetained(store, name, manifest,
                                             manifest.snapshot.lineage.version, {MakeDeadline()}));
    }
    return status;
  }

  Status VerifyRestoreHistory(ObjectStore& store, const std::string& name,
                              const Manifest& manifest) {
    ASSIGN_OR_RETURN(const WallTime min_time, ReadRetentionStart(node_, {MakeDeadline()}));
    HistoryCursor cursor{manifest.snapshot};
    Status status = VerifyHistory(store, min_time, manifest.min_retained_version,
                                  node_.storage.GetTransferLimits(), cursor);
    if (!status.HasError(ErrorCode::kCorrupt)) return status;
    const uint64_t version = cursor.link->base_version;
    if (Status retained = CheckVersionIsRetained(store, name, manifest, version, {MakeDeadline()});
        !retained) {
      ASSIGN_OR_RETURN(const VersionedManifest stored, ReadManifest(store, name, {MakeDeadline()}));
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

  Result<VersionedManifest> FindManifest(const std::string& name) {
    RETURN_IF_ERROR(ValidateName("database", name));
    return catalog_.FindManifest(name, {MakeDeadline()});
  }

  Status ValidateSettings(const DatabaseSettings& settings) {
    if (!settings.primary_region) return {};
    const std::string& region = *settings.primary_region;
    RETURN_IF_ERROR(ValidatePrimaryRegion(region));
    return node_.stores.RegisterRegion(region, {MakeDeadline()});
  }

  Status ValidatePrimaryRegion(const std::string& region) {
    RETURN_IF_ERROR(ValidateName("region", region));
    const auto is_in_region = [&](const NodeStatus& status) {
      return status.node->region == region;
    };
    if (node_.stores.stores_by_region.contains(region) ||
        std::ranges::any_of(node_.membership.ListNodes(), is_in_region)) {
      return {};
    }
    // The view omits nodes that are long down or not yet discovered, so it cannot justify a 400.
    ASSIGN_OR_RETURN(const bool has_heartbeat,
                     HasRegionHeartbeat(node_.stores, region, MakeDeadline()));
    if (has_heartbeat) return {};
    return MakeError(ErrorCode::kInvalidArgument, "primary_region {} has no node", region);
  }

  Result<Manifest> PrepareManifest(const std::string& name, const DatabaseSettings& settings) {
    RETURN_IF_ERROR(ValidateName("database", name));
    RETURN_IF_ERROR(ValidateSettings(settings));
    RETURN_IF_ERROR(node_.clock.CheckLead());
    Manifest manifest{.database_id = GenerateUniqueId(),
                      .primary_region = node_.GetLocalNode().region};
    ApplySettings(settings, manifest);
    manifest.home_region = manifest.primary_region;
    return manifest;
  }

  // For a creation whose manifest will never be stored. Its pin would keep a purged source's
  // layers, and its record would cancel a later creation (G5). Garbage collection repeats this.
  void DiscardCreation(const DatabaseRecord& record, const std::string& home_region) {
    std::ignore = PurgeWithAncestors({node_.options.collection,
                                      node_.stores.GetStore(home_region),
                                      {GetTime() + kDiscardTimeout}},
                                     record);
  }

  Result<DatabaseStatus> RegisterDatabase(const DatabaseRecord& record, const Manifest& manifest) {
    const auto stored = catalog_.RegisterDatabase(record, manifest, {MakeDeadline()});
    const bool has_objects = !record.pin_path.empty() || !manifest.snapshot.layers.empty();
    if (has_objects && !stored && !stored.HasError(ErrorCode::kOutcomeUnknown))
      DiscardCreation(record, manifest.home_region);
    RETURN_IF_ERROR(stored);
    catalog_.PublishLocation(record.name, manifest.GetLocation());
    return DescribeManifest(node_, record.name, stored->manifest);
  }

  const NodeContext& node_;
  Catalog& catalog_;
  OwnerControl& control_;
  RelocationService& relocations_;
  UsageSampler& usage_sampler_;
  RestoreService& restores_;
  PurgeService& purges_;
  RequestConditions conditions_;
};

}  // namespace

std::unique_ptr<Administration> CreateClusterAdministration(const NodeContext& node,
                                                            Catalog& catalog, OwnerControl& control,
                                                            RelocationService& relocations,
                                                            UsageSampler& usage_sampler,
                                                            RestoreService& restores,
                                                            PurgeService& purges) {
  return std::make_unique<ClusterAdministration>(node, catalog, control, relocations, usage_sampler,
                                                 restores, purges);
}

}  // namespace wakedb
