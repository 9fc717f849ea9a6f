#pragma once

#include <cstdint>

namespace wakedb {

// The set of stored formats and peer messages that a release reads. Each level includes the lower
// ones. See docs/formats/compatibility.md.
enum class FormatLevel : uint8_t {
  kV1 = 1,  // Release 0.1.0.
  kV2 = 2,  // Release 0.2.0.
  kV3 = 3,  // Release 0.3.0.
  kV4 = 4,  // Release 0.4.0.
  kV5 = 5,  // Release 0.5.0.
  // The lowest level of a node that can share a cluster with this release.
  kOldestPeer = kV3,
  kNewest = kV5,
};

}  // namespace wakedb
