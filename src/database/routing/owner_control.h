#pragma once

#include <string>

#include "database/routing/query_router.h"

namespace wakedb {

class CacheService;
class JobMonitor;

// The values travel between nodes (PeerMethod::kControlDatabase).
enum class ControlOperation : uint8_t {
  kInspect,
  kFlush,
  kSleep,
  kDeletePermanently,
  kDropCache,
  kDeleteRestorably,
  kPreparePurge,
  kWaitForClaim,
  kStopOwnerStream,
  kPurgeCache,              // Format level 4.
  kReplaceInheritedLayers,  // Format level 4.
  kCompactAndSleep,         // Format level 4.
  kAddUsage,                // Format level 5.
  kMaxValue = kAddUsage
};

// What only a database's owner knows.
struct OwnerStatus {
  CommitInfo commit;
  uint64_t log_tail_bytes = 0;
  std::vector<ReplicaStatus> replicas;
  // Absent if the owner could not store it in time.
  std::optional<Usage> usage;
  std::optional<BackupProgress> backup;

  WAKEDB_FIELDS(commit, log_tail_bytes, replicas)
  WAKEDB_FIELDS_V2(usage)
  WAKEDB_FIELDS_V4(backup)
};

// Carries administrative operations to the node that must perform them. Thread-safe.
class OwnerControl {
 public:
  OwnerControl(const NodeContext& node, Catalog& catalog, PrimaryManager& primaries,
               PrimaryResolver& resolver, ReplicaManager& replicas, QueryRouter& router,
               RevocationTracker& revocations, CacheService& caches, JobMonitor& jobs)
      : node_(node),
        catalog_(catalog),
        primaries_(primaries),
        resolver_(resolver),
        replicas_(replicas),
        router_(router),
        revocations_(revocations),
        caches_(caches),
        jobs_(jobs) {}

  // Returns a manifest whose snapshot has every write acknowledged before the call. Like the next
  // two functions, it has the database taken over if its owner has failed.
  Result<VersionedManifest> FlushDatabase(const std::string& name, TimePoint deadline);
  // Ends the epoch of `manifest`, and returns a later manifest. With `may_compact`, an overdue
  // compaction precedes that.
  Result<VersionedManifest> ReleaseDatabase(const std::string& name, const Manifest& manifest,
                                            TimePoint deadline, bool may_compact = false);
  // Deletes the database of `latest`, and sets that to the last live manifest that it reads. After
  // an error other than kOutcomeUnknown, no attempt can still take effect (D5).
  Status DeleteDatabase(const std::string& name, Manifest& latest, DeletionMode mode,
                        TimePoint deadline, const RequestConditions& conditions);

  // A wake answers reads before its claim is stored, so `manifest` can lack an owner although a
  // primary exists. Releases that primary if it is on the node that placement selects and answers.
  void ReleaseClaimingPrimary(const std::string& name, const Manifest& manifest,
                              TimePoint deadline);

  // Returns whether the node that placement selects was waking the database for queries, and has
  // finished its claim. It wakes nothing.
  bool WaitForPendingClaim(const std::string& name, const Manifest& manifest);
  // Returns nothing if the owner cannot be asked.
  std::optional<OwnerStatus> InspectOwner(const std::string& name, const Manifest& manifest);
  // Drops the replicas and cached data of the database on every live node.
  Status DropCaches(const std::string& name, DatabaseId database_id, bool includes_disks,
                    TimePoint deadline);
  // The same, with the disks, in the regions that the manifest does not allow.
  Status DropDisallowedCaches(const std::string& name, const Manifest& manifest,
                              TimePoint deadline);
  // R6: gives `notice` to every reachable node, which also drops its caches. R5 covers the others,
  // which RevocationTracker::FindMissedNotice() then returns.
  void BroadcastNotice(const std::string& name, DatabaseId database_id,
                       const RevocationNotice& notice);

  // G6: makes the nodes that use one of `stores` finish their uploads and log writes for the
  // deleted database, and then erases its records there.
  Status EraseLogRecords(const std::string& name, DatabaseId database_id,
                         std::span<ObjectStore* const> stores, const StoreContext& context);
  // Removes a deleted database from the memory and disk of every active node. Returns the ids of
  // the other nodes. It needs format level 4.
  Result<std::vector<std::string>> EraseCaches(const std::string& name, DatabaseId database_id,
                                               TimePoint deadline);
  // P6: wakes the fork, whose owner then copies the pages that it shares into layers of its own.
  // The copying continues after a timeout. It needs format level 4.
  Status ReplaceInheritedLayers(const std::string& name, const Manifest& manifest,
                                TimePoint deadline) {
    return SendToOwner(name, manifest, ControlOperation::kReplaceInheritedLayers, deadline);
  }
  // Adds a replica's usage to the owner's totals. Any error but kOutcomeUnknown has added nothing.
  Status SendUsage(const std::string& name, const Manifest& manifest, const Usage& usage,
                   TimePoint deadline);
  // C6 for an unreadable manifest: stops the stream of every node that may own the name's database.
  // The caller must have read the ETag that it will replace.
  Status FenceUnknownOwner(const std::string& name, TimePoint deadline);

  Result<std::string> HandlePeerRequest(std::string_view message,
                                        const std::stop_token& stop_token);

 private:
  struct Request;

  Result<std::string> SendRequest(const NodeInfo& target, const Request& request,
                                  TimePoint deadline, const std::stop_token& stop_token = {});
  Status SendToOwner(const std::string& name, const Manifest& manifest, ControlOperation operation,
                     TimePoint deadline, const RequestConditions& conditions = {});
  Status SendToActiveNodes(const Request& request, TimePoint deadline,
                           std::span<const std::string> skipped_regions = {});
  // Returns the live streams of the nodes that never owned the database.
  Result<std::vector<StreamId>> PreparePurge(const std::string& name, DatabaseId database_id,
                                             std::span<ObjectStore* const> stores,
                                             std::span<const NodeStatus> nodes, TimePoint deadline);
  // If this node has the primary of `name`, releases its stream's other primaries and stops it.
  Status StopOwnerStream(const std::string& name, TimePoint deadline);
  // T1 to T4 for each stream that the heartbeat of `peer` names, also after kCorrupt for one.
  Status FenceDownNode(const NodeInfo& peer, TimePoint deadline);
  // T1 to T4 for a stream in `store`, unless the heartbeat of a running process in `nodes` names
  // it. A paused process is missing from `nodes` if another has taken its id, or if it is long
  // down. Returns whether the stream is closed.
  Result<bool> FenceUnlistedStream(ObjectStore& store, StreamId stream_id,
                                   std::span<const NodeStatus> nodes, TimePoint deadline);
  Status AddUsage(const Request& request);
  Status ControlPrimary(const Request& request, const std::stop_token& stop_token);
  // Returns once `primary` has closed, either with a tombstone or, if the request's conditions do
  // not hold, with a release.
  Status DeletePrimary(Primary& primary, const Request& request, const std::stop_token& stop_token,
                       TimePoint deadline);

  const NodeContext& node_;
  Catalog& catalog_;
  PrimaryManager& primaries_;
  PrimaryResolver& resolver_;
  ReplicaManager& replicas_;
  QueryRouter& router_;
  RevocationTracker& revocations_;
  CacheService& caches_;
  JobMonitor& jobs_;
};

}  // namespace wakedb
