#pragma once

#include <cstdint>
#include <functional>

namespace wakedb {

// The set of stored formats and peer messages that a release reads. Each level includes the lower
// ones. See docs/formats/compatibility.md.
enum class FormatLevel : uint8_t {
  kV1 = 1,  // Release 0.1.0.
  kV2 = 2,  // Release 0.2.0.
  kV3 = 3,  // Release 0.3.0.
  kNewest = kV3,
};

// Returns the highest level that every node of the cluster reads. Thread-safe; never suspends.
using FormatLevelSource = std::function<FormatLevel()>;

}  // namespace wakedb
