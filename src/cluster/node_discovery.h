#pragma once

#include "cluster/cluster_view.h"
#include "cluster/heartbeat_reader.h"

namespace wakedb {

// Finds nodes by listing their heartbeats. Announcements carry changes, so a listing only repairs
// what a partition or concurrent joins hid. It lives as long as the process.
class NodeDiscovery {
 public:
  NodeDiscovery(const RegionalStores& stores, ClusterView& view, HeartbeatReader& reader,
                const MembershipOptions& options)
      : stores_(stores), view_(view), reader_(reader), options_(options) {}

  // Returns once `store` has been listed, or at `deadline`, and keeps listing it in the background.
  void StartDiscovery(ObjectStore& store, TimePoint deadline);
  std::vector<std::string> ListRegions();

 private:
  using EtagMap = std::map<std::string, std::string>;

  void RunDiscovery(ObjectStore& store);
  // Reads only the heartbeats whose listing contradicts the view. `etags` is the previous listing.
  Status DiscoverNodes(ObjectStore& store, EtagMap& etags, TimePoint deadline);

  const RegionalStores& stores_;
  ClusterView& view_;
  HeartbeatReader& reader_;
  const MembershipOptions options_;
  // Needs the view's lock.
  std::set<std::string> regions_;
};

}  // namespace wakedb
