#include "database/backup/manifest_scan.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <map>

#include "base/checksum.h"
#include "database/collection/object_scan.h"
#include "database/collection/stream_collection.h"
#include "runtime/backoff.h"
#include "storage/deleted_manifest.h"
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
      // A higher level adds fields to the records.
      if (const FormatLevel level = node_.GetFormatLevel(); std::exchange(level_, level) != level)
        versions_by_prefix_.clear();
      for (size_t index = 0; index < kPartitionCount && backups_.IsEnabled(); ++index) {
        for (const Status& scanned :
             {ScanPrefix(AddPartitionPrefix(index, "manifests/"), &ManifestScan::HandleManifest),
              ScanPrefix(AddPartitionPrefix(index, kDeletedManifestPrefix),
                         &ManifestScan::HandleDeletedManifest)}) {
          if (!scanned) spdlog::warn("backup_scan_deferred error={:?}", scanned.error().message);
        }
      }
    }
  }

 private:
  // The checksum of the ETag with which a manifest was handled, or kChanged, by that of its key.
  using Versions = absl::flat_hash_map<uint64_t, uint64_t>;
  static constexpr uint64_t kChanged = 0;

  // Gets a key without the prefix. Returns false if the next pass must repeat it.
  using Handler = Result<bool> (ManifestScan::*)(const std::string&);

  Status ScanPrefix(const std::string& prefix, Handler handle_object) {
    std::optional<Versions>& versions = versions_by_prefix_[prefix];
    if (!IsScanAssignedToNode(node_, prefix)) {
      versions.reset();
      return {};
    }
    const bool is_first_pass = !versions;
    if (is_first_pass) versions.emplace();
    absl::flat_hash_set<uint64_t> listed_keys;
    for (std::string cursor;;) {
      ASSIGN_OR_RETURN(
          const ObjectListing listing,
          node_.GetLocalStore().ListObjects(prefix, cursor, kListPageSize, MakeScanContext()));
      std::vector<const ObjectInfo*> changed;
      for (const ObjectInfo& object : listing.objects) {
        const uint64_t key = ComputeChecksum(object.key);
        listed_keys.insert(key);
        const auto [entry, is_new] = versions->try_emplace(key, kChanged);
        if (entry->second == ComputeChecksum(object.etag)) continue;
        // The node that has changed it gets one pass to copy it.
        if (std::exchange(entry->second, kChanged) == kChanged && (!is_new || is_first_pass))
          changed.push_back(&object);
      }
      RETURN_IF_ERROR(RunConcurrently(changed.size(), kReadConcurrency, [&](size_t index) {
        const ObjectInfo& object = *changed[index];
        const Result<bool> is_handled = (this->*handle_object)(object.key.substr(prefix.size()));
        if (is_handled.value_or(is_handled.HasError(ErrorCode::kCorrupt)))
          (*versions)[ComputeChecksum(object.key)] = ComputeChecksum(object.etag);
        return Status();
      }));
      if (!listing.is_truncated) break;
      cursor = listing.objects.back().key;
    }
    absl::erase_if(*versions, [&](const auto& item) { return !listed_keys.contains(item.first); });
    return {};
  }

  bool RequestUpdate(const std::string& name, const Manifest& manifest) {
    for (Backoff backoff(50ms); !backups_.HasIdleCapacity();) backoff.WaitBeforeRetry();
    return backups_.RequestUpdate(name, manifest);
  }

  // Once a name is reused, its manifest no longer shows the deletion.
  Result<bool> HandleDeletedManifest(const std::string& name_and_id) {
    ASSIGN_OR_RETURN(
        const std::optional<Manifest> manifest,
        ReadDeletedManifest(node_.GetLocalStore(),
                            std::string(kDeletedManifestPrefix) + name_and_id, MakeScanContext()));
    return !manifest || RequestUpdate(name_and_id.substr(0, name_and_id.find('/')), *manifest);
  }

  Result<bool> HandleManifest(const std::string& name) {
    ASSIGN_OR_RETURN(const VersionedManifest stored,
                     ReadManifest(node_.GetLocalStore(), name, MakeScanContext()));
    const Manifest& manifest = stored.manifest;
    // A location hint, or the bucket that a database is leaving or has left.
    if (manifest.relocation || manifest.database_id == DatabaseId() ||
        (manifest.is_tombstone && manifest.location_hint))
      return true;
    if (!RequestUpdate(name, manifest)) return false;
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
  std::map<std::string, std::optional<Versions>> versions_by_prefix_;
  FormatLevel level_ = node_.GetFormatLevel();
};

}  // namespace

void StartManifestScan(const NodeContext& node, OwnerControl& control, BackupService& backups) {
  SpawnFiberOnAnyWorker([&] { ManifestScan(node, control, backups).RunPasses(); },
                        {WorkClass::kBackground});
}

}  // namespace wakedb
