#pragma once

#include <map>
#include <memory>

#include "database/common/catalog.h"
#include "database/common/name_table.h"
#include "database/replication/subscriber.h"
#include "database/replication/usage_reporter.h"
#include "log/stream_follower.h"

namespace wakedb {

// The replicas of this node: creates them on demand, keeps each fed from the best available source,
// and closes idle ones. Thread-safe. No public function waits for the network.
class ReplicaManager {
 public:
  ReplicaManager(const NodeContext& node, Catalog& catalog, UsageReporter::OwnerSender send_usage)
      : node_(node),
        catalog_(catalog),
        subscriber_(node),
        usage_reporter_(node, catalog, std::move(send_usage)) {}

  std::shared_ptr<Replica> FindReplica(const std::string& name) {
    return replicas_.FindEntry(name);
  }
  std::vector<std::shared_ptr<Replica>> ListReplicas() { return replicas_.ListEntries(); }
  // Does nothing if the replica exists or the node is at its limit. Only a database that `is_hot`
  // gets a replica in its primary region.
  void StartReplica(const std::string& name, bool is_hot = false);

  // Called periodically.
  void RunMaintenance(bool trims_memory);

 private:
  // The state of the fiber that feeds one replica.
  struct Feed {
    bool is_hot = false;
    // The last manifest does not allow this node's region.
    bool is_disallowed = false;
    // It allows this node no cached copy of what the replica has read.
    bool erases_copies = false;
    std::shared_ptr<Replica> replica;
    Manifest manifest;
    // Set while the replica is cut off from the owner in `manifest`.
    std::shared_ptr<StreamFollower> follower;
    // When the last sweep of `follower` began, if it meets F4 once the replica reaches the snapshot
    // in `manifest` through the log.
    std::optional<TimePoint> pending_sweep_time;
    // Before this time, `follower` sweeps only for a read.
    TimePoint next_sweep_time = TimePoint::min();
    bool is_paused = false;
  };

  // Returns the last outcome.
  Status RunFeed(const std::string& name, Feed& feed);
  void EndFeed(const std::string& name, const std::shared_ptr<Feed>& feed, const Status& outcome);
  Status RefreshManifest(const std::string& name, Feed& feed);
  Status AdvanceReplica(const std::string& name, Feed& feed);
  // Returns false after a short wait if no sweep is due.
  static bool WaitForSweepDemand(Feed& feed);
  Status SweepStream(const std::string& name, Feed& feed);
  std::shared_ptr<StreamFollower> GetFollower(const Owner& owner);

  const NodeContext& node_;
  Catalog& catalog_;
  Subscriber subscriber_;
  UsageReporter usage_reporter_;
  NameTable<Feed> feeds_;
  NameTable<Replica> replicas_;
  // Until when a database gets no further attempt, after a failure or if it does not allow this
  // region.
  HintCache<TimePoint> retry_times_;

  const std::shared_ptr<ChunkBudget> chunk_budget_ =
      CreateChunkBudget(node_.options.memory_limit_bytes);
  std::mutex mutex_;
  std::map<StreamId, std::weak_ptr<StreamFollower>> followers_;
};

}  // namespace wakedb
