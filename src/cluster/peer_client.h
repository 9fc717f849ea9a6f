#pragma once

#include <absl/base/thread_annotations.h>

#include <map>
#include <mutex>
#include <vector>

#include "cluster/peer_network.h"

namespace wakedb {

// The calling side of PeerNetwork. Each worker keeps its own connection to each peer, so a call
// stays on one thread. The constructor's arguments must outlive it.
class PeerClient {
 public:
  PeerClient(const NodeInfo& local_node, const PeerNetworkOptions& options);

  Result<std::string> CallPeer(const NodeInfo& node, PeerMethod method, std::string_view request,
                               TimePoint deadline, const ByteSink* chunk_sink,
                               const CallOptions& options);
  void PrepareConnections(const NodeRef& node);
  void SetRefusalHandler(PeerNetwork::RefusalHandler handler) {
    handle_refusal_ = std::move(handler);
  }

 private:
  class Link;
  class Reachability;
  using PeerKey = std::tuple<UniqueId, std::string>;

  std::shared_ptr<Link> GetLink(const NodeInfo& node);
  std::shared_ptr<Reachability> GetReachability(const PeerKey& key);

  const NodeInfo& local_node_;
  const PeerNetworkOptions& options_;
  PeerNetwork::RefusalHandler handle_refusal_ = [](const NodeInfo&, const Error&) {};
  std::vector<std::map<PeerKey, std::shared_ptr<Link>, std::less<>>> links_by_worker_;
  std::mutex mutex_;
  std::map<PeerKey, std::weak_ptr<Reachability>> reachability_by_peer_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
