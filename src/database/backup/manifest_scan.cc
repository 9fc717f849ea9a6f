#include "database/backup/manifest_scan.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "base/checksum.h"
#include "cluster/placement.h"
#include "database/collection/object_scan.h"
#include "database/collection/stream_collection.h"
#include "runtime/backoff.h"
#include "storage/deleted_manifest.h"
#include "store/partitioned_keys.h"
#include "store/region_registry.h"

namespace wakedb {
namespace {

constexpr size_t kListPageSize = 1000;
constexpr size_t kReadConcurrency = 16;

class ManifestScan {
 public:
  ManifestScan(const NodeContext& node, ObjectStore& store, OwnerControl& control,
               BackupService& backups)
      : node_(node), store_(store), control_(control), backups_(backups) {}

  void RunPasses() {
    const BackupOptions& options = node_.options.backup;
    for (SleepFor(options.interval);; SleepFor(AddJitter(options.scan_interval))) {
      // A higher level adds fields to the records.
      if (const FormatLevel level = node_.GetFormatLevel(); std::exchange(level_, level) != level)
        versions_by_prefix_.clear();
      if (backups_.IsEnabled()) DetectEmptiedBackupStore();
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

  // A `backup_store` that was emptied or replaced gets a new id, and lacks every handled manifest.
  void DetectEmptiedBackupStore() {
    if (&store_ != &node_.GetLocalStore() && HasServingNode(store_)) return;
    if (GetTime() < next_identity_read_time_) return;
    const Result<UniqueId> id = ReserveBackupBucket(*node_.options.backup.store, MakeScanContext());
    if (!id) return;
    next_identity_read_time_ = GetTime() + node_.options.collection.stream_pass_interval;
    if (std::exchange(backup_bucket_id_, *id) != *id) versions_by_prefix_.clear();
  }

  bool HasServingNode(const ObjectStore& store) const {
    return std::ranges::any_of(node_.membership.ListNodes(), [&](const NodeStatus& peer) {
      return peer.IsServing() && &node_.stores.GetStore(peer.node->region) == &store;
    });
  }

  // A bucket without a serving node is scanned by the nodes that can substitute for one of its
  // regions, which shows that they reach it, or else by all nodes.
  bool IsAssigned(const std::string& prefix) const {
    if (&store_ == &node_.GetLocalStore()) return IsScanAssignedToNode(node_, prefix);
    if (HasServingNode(store_)) return false;
    const auto is_for_bucket = [&](const FailoverOffer& offer) {
      return &node_.stores.GetStore(offer.region) == &store_;
    };
    std::vector<std::string> node_ids;
    for (const NodeStatus& peer : node_.membership.ListNodes()) {
      if (peer.IsServing() && std::ranges::any_of(peer.failover_offers, is_for_bucket))
        node_ids.push_back(peer.node->id);
    }
    return node_ids.empty() ? IsScanAssignedToNode(node_, prefix, /*is_cluster_wide=*/true)
                            : *SelectPlacement(node_ids, prefix) == node_.GetLocalNode().id;
  }

  Status ScanPrefix(const std::string& prefix, Handler handle_object) {
    std::optional<Versions>& versions = versions_by_prefix_[prefix];
    if (!IsAssigned(prefix)) {
      versions.reset();
      return {};
    }
    const bool is_first_pass = !versions;
    if (is_first_pass) versions.emplace();
    absl::flat_hash_set<uint64_t> listed_keys;
    for (std::string cursor;;) {
      ASSIGN_OR_RETURN(const ObjectListing listing,
                       store_.ListObjects(prefix, cursor, kListPageSize, MakeScanContext()));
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
    ASSIGN_OR_RETURN(const std::optional<Manifest> manifest,
                     ReadDeletedManifest(store_, std::string(kDeletedManifestPrefix) + name_and_id,
                                         MakeScanContext()));
    return !manifest || RequestUpdate(name_and_id.substr(0, name_and_id.find('/')), *manifest);
  }

  Result<bool> HandleManifest(const std::string& name) {
    ASSIGN_OR_RETURN(const VersionedManifest stored, ReadManifest(store_, name, MakeScanContext()));
    const Manifest& manifest = stored.manifest;
    // A location hint, or the bucket that a database is leaving or has left.
    if (manifest.relocation || manifest.database_id == DatabaseId() ||
        (manifest.is_tombstone && manifest.location_hint))
      return true;
    if (!RequestUpdate(name, manifest)) return false;
    const std::optional<Owner>& owner = manifest.owner;
    if (!owner || FindExclusion(node_.options.backup, manifest.policy)) return true;
    // The collector of a failed owner's stream runs on a node of that stream's bucket, and finds
    // only the databases with a record in it.
    if (manifest.GetLastLsn() == manifest.snapshot.commit.lsn &&
        HasServingNode(node_.stores.GetStore(owner->region)))
      return true;
    if (!node_.membership.IsStreamAbandoned(owner->region, owner->node_id, owner->stream_id,
                                            GetTime() + node_.options.request_timeout))
      return false;
    RETURN_IF_ERROR(RecoverDatabase(control_, {DatabasePhase::kLive, {.name = name}, stored}));
    return true;
  }

  static StoreContext MakeScanContext() { return MakeBackupContext(StorePriority::kBackground); }

  const NodeContext& node_;
  ObjectStore& store_;
  OwnerControl& control_;
  BackupService& backups_;
  // Absent for the partitions of other nodes.
  std::map<std::string, std::optional<Versions>> versions_by_prefix_;
  UniqueId backup_bucket_id_;
  TimePoint next_identity_read_time_ = TimePoint::min();
  FormatLevel level_ = node_.GetFormatLevel();
};

}  // namespace

void StartManifestScan(const NodeContext& node, OwnerControl& control, BackupService& backups) {
  // The outage of one bucket must not delay the scan of another.
  for (ObjectStore* const store : node.stores.GetDistinctStores()) {
    SpawnFiberOnAnyWorker([&, store] { ManifestScan(node, *store, control, backups).RunPasses(); },
                          {WorkClass::kBackground});
  }
}

}  // namespace wakedb
