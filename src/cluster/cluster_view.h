#pragma once

#include <absl/base/thread_annotations.h>

#include <atomic>
#include <mutex>

#include "cluster/failure_detector.h"
#include "cluster/format_negotiator.h"
#include "cluster/placement_table.h"
#include "cluster/suspect_tracker.h"
#include "runtime/read_mostly_mutex.h"

namespace wakedb {

// The failure detector under its lock, and its conclusions in the forms that requests read without
// that lock. Thread-safe.
class ClusterView {
 public:
  // Runs under the lock for each node that should be probed from now on, and must not suspend.
  using ProbeStarter = std::function<void(const NodeRef&)>;

  ClusterView(const NodeRef& local_node, const MembershipOptions& options,
              const FormatNegotiator& formats, ProbeStarter start_probes)
      : local_node_(local_node),
        formats_(formats),
        start_probes_(std::move(start_probes)),
        detector_(local_node, options) {}

  [[nodiscard]] std::unique_lock<std::mutex> Lock() ABSL_NO_THREAD_SAFETY_ANALYSIS {
    return std::unique_lock(mutex_);
  }

  // These four need the lock.
  FailureDetector& GetDetector() { return detector_; }
  const std::vector<NodeStatus>& GetNodes() const { return nodes_; }
  // Publishes the detector's conclusions and starts the probes that it asks for.
  void RefreshConclusions();
  void RefreshPeerClock();

  const NodeRef& GetLocalNode() const { return local_node_; }
  FormatLevel GetFormatLevel() const { return formats_.GetLevel(); }
  // Whether the node runs a release that cannot read what the cluster already writes.
  bool IsOutdated(const NodeInfo& node) const { return node.GetFormatLevel() < GetFormatLevel(); }
  SuspectTracker& GetSuspects() { return suspects_; }

  // Membership describes these.
  NodeRef GetPlacement(std::string_view region, std::string_view database_name) {
    return placement_.GetPlacement(region, database_name);
  }
  TimePoint GetLastDrainTime() const { return last_drain_time_; }
  PeerClocks GetPeerClocks() const;
  bool HasHeartbeatStopped(std::string_view node_id);
  bool IsReplaceable(std::string_view node_id);

 private:
  void RefreshStoppedIds();
  std::vector<NodeStatus> SelectPlaceableNodes() const;

  const NodeRef local_node_;
  const FormatNegotiator& formats_;
  const ProbeStarter start_probes_;
  PlacementTable placement_;
  SuspectTracker suspects_;
  std::atomic<TimePoint> last_drain_time_ = TimePoint::min();
  // The minimum stands for none.
  std::atomic<WallTime> peer_clock_origin_ = WallTime::min();
  std::atomic<WallTime> min_majority_origin_ = WallTime::min();
  std::atomic<WallTime> max_majority_origin_ = WallTime::max();
  ReadMostlyMutex stopped_ids_mutex_;
  // Both are sorted. A change needs `mutex_` too.
  std::vector<std::string> stopped_ids_;
  std::vector<std::string> replaceable_ids_;

  std::mutex mutex_;
  FailureDetector detector_;
  std::vector<NodeStatus> nodes_;
};

}  // namespace wakedb
