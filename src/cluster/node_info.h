#pragma once

#include <memory>
#include <string>

#include "base/identifiers.h"
#include "runtime/network.h"

namespace wakedb {

// The identity of one node process. It does not change while the process runs.
struct NodeInfo {
  std::string id;
  std::string region;
  // Differs after each restart.
  UniqueId incarnation;
  Address peer_address;
  // The base URL for clients.
  std::string url;

  WAKEDB_FIELDS(id, region, incarnation, peer_address, url)
};

using NodeRef = std::shared_ptr<const NodeInfo>;

}  // namespace wakedb
