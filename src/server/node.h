#pragma once

#include "cluster/membership.h"
#include "database/database_service.h"
#include "http/server.h"
#include "server/authenticator.h"
#include "server/options.h"

namespace wakedb {

struct NodeOptions {
  std::string node_id;
  std::string region;
  // The address that other nodes connect to. An empty host selects `peers.listen_address`.
  Address advertised_peer_address;
  // The base URL that the node list shows. Empty derives it from `http.address`.
  std::string advertised_url;

  HttpServerOptions http;
  // Its cluster secret also signs batons.
  PeerNetworkOptions peers;
  AuthenticationOptions authentication;
  HranaOptions hrana;
  MembershipOptions membership;
  DatabaseOptions database;
  // The FormatLevel that this node announces. A lower one keeps a rollback possible.
  size_t max_format_level = std::to_underlying(FormatLevel::kNewest);

  Duration start_timeout = 30s;
  // Least time between failing /readyz and closing the listener, for a load balancer to notice.
  Duration drain_delay = 0s;
  Duration drain_timeout = 25s;
};

// A running node. Its background fibers never stop, so it keeps itself alive until the process
// ends.
class Node {
 public:
  virtual ~Node() = default;

  virtual Address GetHttpAddress() const = 0;

  // Fails /readyz, releases every database, answers the requests in progress and leaves the
  // cluster. The process should exit afterwards.
  virtual void DrainNode() = 0;
};

// Starts the peer network, membership, database service and HTTP server on the current runtime.
// `stores` must already schedule and retry their requests. After an error the process should exit.
Result<std::shared_ptr<Node>> StartNode(const NodeOptions& options, RegionalStores stores);

}  // namespace wakedb
