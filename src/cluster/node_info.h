#pragma once

#include <memory>
#include <string>

#include "base/identifiers.h"
#include "runtime/network.h"

namespace wakedb {

// The high half of an incarnation is this marker plus the node's format level. Level 1 has no field
// for a level, but its nodes store and relay incarnations unchanged. Their own are random.
inline constexpr uint64_t kFormatLevelMarker = 0x574b'4c45'5645'4c00;

inline UniqueId MakeIncarnation(UniqueId random_id, FormatLevel level = FormatLevel::kNewest) {
  return {kFormatLevelMarker | std::to_underlying(level), random_id.low};
}

// The identity of one node process. It does not change while the process runs.
struct NodeInfo {
  std::string id;
  std::string region;
  // From MakeIncarnation(). Differs after each restart.
  UniqueId incarnation;
  Address peer_address;
  // The base URL for clients.
  std::string url;

  // The highest level of the messages that may be sent to this node.
  FormatLevel GetFormatLevel() const {
    const uint64_t level = incarnation.high ^ kFormatLevelMarker;
    return level <= UINT8_MAX ? static_cast<FormatLevel>(level) : FormatLevel::kV1;
  }

  WAKEDB_FIELDS(id, region, incarnation, peer_address, url)
};

using NodeRef = std::shared_ptr<const NodeInfo>;

}  // namespace wakedb
