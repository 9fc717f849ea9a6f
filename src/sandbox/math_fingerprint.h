#pragma once

#include <cstdint>

namespace wakedb {

// Identifies the results of the C library's math functions, whose last bit depends on its version
// and on the CPU's features (journal/math-functions.md). The highest bit is set.
uint32_t ComputeMathFingerprint();

}  // namespace wakedb
