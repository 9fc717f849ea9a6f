#pragma once

#include <cstdint>
#include <string_view>

namespace wakedb {

// XXH3-64. The value is the same in every process and release, so it may be stored.
uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed = 0);

}  // namespace wakedb
