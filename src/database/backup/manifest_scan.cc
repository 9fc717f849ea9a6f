#include "database/backup/manifest_scan.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "database/collection/object_scan.h"
#include "database/collection/stream_collection.h"
#include "runtime/backoff.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr size_t kListPageSize = 1000;
constexpr size_t kReadConcurrency = 16;

class ManifestScan {
 public:
  ManifestScan(const NodeContext& node, OwnerControl& control, BackupService& backups)
      : node_(node), control_(control), backups_(backups) {}

  void RunPasses() {
    const BackupOptions& options = node_.options.backup;
    for (SleepFor(options.interval);; SleepFor(AddJitter(options.scan_interval))) {
      for (size_t index = 0; index < kPartitionCount && backups_.IsEnabled(); ++index) {
        if (const Status scanned = ScanPartition(index); !scanned)
          spdlog::warn("backup_scan_deferred error={:?}", scanned.error().message);
      }
    }
  }

 private:
  // The checksum of the ETag with which a manifest was handled, or kChanged, by that of its key.
  using Versions = absl::flat_hash_map<uint64_t, uint64_t>;
  static constexpr uint64_t kChanged = 0;

  Status ScanPartition(size_t partition_index) {
    const std::string prefix = AddPartitionPrefix(partition_index, "manifests/");
    std::optional<Versions>& versions = partitions_[partition_index];
    if (!IsScanAssignedToNode(node_, prefix)) {
      versions.reset();
      return {};
    }
    const bool is_first_pass = !versions;
    if (is_first_pass) versions.emplace();
    for (std::string cursor;;) {
      ASSIGN_OR_RETURN(
          const ObjectListing listing,
          node_.GetLocalStore().ListObjects(prefix, cursor, kListPageSize, MakeScanContext()));
      std::vector<const ObjectInfo*> changed;
      for (const ObjectInfo& object : listing.objects) {
        const auto [entry, is_new] = versions->try_emplace(ComputeChecksum(object.key), kChanged);
        if (entry->second == ComputeChecksum(object.etag)) continue;
        // The node that has changed it gets one pass to copy it.
        if (std::exchange(entry->second, kChanged) == kChanged && (!is_new || is_first_pass))
          changed.push_back(&object);
      }
      RETURN_IF_ERROR(RunConcurrently(changed.size(), kReadConcurrency, [&](size_t index) {
        const ObjectInfo& object = *changed[index];
        const Result<bool> is_handled = HandleManifest(object.key.substr(prefix.size()));
        if (is_handled.value_or(is_handled.HasError(ErrorCode::kCorrupt)))
          (*versions)[ComputeChecksum(object.key)] = ComputeChecksum(object.etag);
        return Status();
      }));
      if (!listing.is_truncated) return {};
      cursor = listing.objects.back().key;
    }
  }

  // Returns false if the next pass must repeat it.
  Result<bool> HandleManifest(const std::string& name) {
    ASSIGN_OR_RETURN(const VersionedManifest stored,
                     ReadManifest(node_.GetLocalStore(), name, MakeScanContext()));
    const Manifest& manifest = stored.manifest;
    // A location hint, or the bucket that a database is leaving or has left.
    if (manifest.relocation || manifest.database_id == DatabaseId() ||
        (manifest.is_tombstone && manifest.location_hint))
      return true;
    for (Backoff backoff(50ms); !backups_.HasIdleCapacity();) backoff.WaitBeforeRetry();
    if (!backups_.RequestUpdate(name, manifest)) return false;
    // The collector of a failed owner's stream finds only the databases with a record in it.
    const std::optional<Owner>& owner = manifest.owner;
    if (!owner || manifest.GetLastLsn() == manifest.snapshot.commit.lsn ||
        FindExclusion(node_.options.backup, manifest.policy))
      return true;
    if (!node_.membership.IsStreamAbandoned(owner->region, owner->node_id, owner->stream_id,
                                            GetTime() + node_.options.request_timeout))
      return false;
    RETURN_IF_ERROR(RecoverDatabase(control_, {DatabasePhase::kLive, {.name = name}, stored}));
    return true;
  }

  static StoreContext MakeScanContext() { return MakeBackupContext(StorePriority::kBackground); }

  const NodeContext& node_;
  OwnerControl& control_;
  BackupService& backups_;
  // Absent for the partitions of other nodes.
  std::array<std::optional<Versions>, kPartitionCount> partitions_;
};

}  // namespace

void StartManifestScan(const NodeContext& node, OwnerControl& control, BackupService& backups) {
  SpawnFiberOnAnyWorker([&] { ManifestScan(node, control, backups).RunPasses(); },
                        {WorkClass::kBackground});
}

}  // namespace wakedb
