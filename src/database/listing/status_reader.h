#pragma once

// Reads the manifests of many names, each on a node near its bucket.

#include <variant>

#include "database/api/administration.h"
#include "database/common/catalog.h"

namespace wakedb {

DatabaseStatus DescribeManifest(const NodeContext& node, const std::string& name,
                                const Manifest& manifest);

struct StatusRequest {
  std::vector<std::string> names;
  // If not empty, an outage of a bucket other than this region's is no error.
  std::string listed_region;

  WAKEDB_FIELDS(names, listed_region)
};

// The name's manifest is in the unreachable bucket of this region.
struct UnreachableRegion {
  std::string region;

  WAKEDB_FIELDS(region)
};

// The first alternative is for a name without a database.
using NameStatus = std::variant<std::monostate, DatabaseStatus, UnreachableRegion>;

// Returns one entry for each name. A damaged manifest gives a status that has only a name.
Result<std::vector<NameStatus>> ReadStatuses(const NodeContext& node, Catalog& catalog,
                                             const StatusRequest& request);

// The next page of a listing whose read-ahead is on the receiving node.
struct PageRequest {
  ListingFilter filter;
  std::string cursor;
  uint64_t max_count = 0;

  WAKEDB_FIELDS(filter, cursor, max_count)
};

// PeerMethod::kScanDatabases. The replies are those of ReadStatuses() and ListingService.
using ScanRequest = std::variant<StatusRequest, PageRequest>;

template <typename Reply>
Result<Reply> SendScanRequest(const NodeContext& node, const NodeInfo& peer,
                              const ScanRequest& request) {
  constexpr Duration kTimeout = 2min;
  ASSIGN_OR_RETURN(const std::string reply,
                   node.peers.CallPeer(peer, PeerMethod::kScanDatabases, SerializeValue(request),
                                       GetTime() + kTimeout, nullptr,
                                       {.is_idempotent = true, .format_level = FormatLevel::kV4}));
  return DeserializeValue<Reply>(reply, "reply to a scan request");
}

// Like ReadStatuses(), but on the nodes of each name's entry in `regions`. This node reads the
// names whose entry is empty, or whose node fails.
Result<std::vector<NameStatus>> ReadStatusesInRegions(const NodeContext& node, Catalog& catalog,
                                                      const StatusRequest& request,
                                                      std::span<const std::string> regions);

}  // namespace wakedb
