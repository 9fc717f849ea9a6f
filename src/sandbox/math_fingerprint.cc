#include "sandbox/math_fingerprint.h"

#include <gnu/libc-version.h>

#include <cmath>
#include <string>

#include "base/checksum.h"

namespace wakedb {

uint32_t ComputeMathFingerprint() {
  constexpr int kSampleCount = 4096;
  // Two versions can differ more rarely than a sample shows.
  std::string results = gnu_get_libc_version();
  for (int index = 0; index < kSampleCount; ++index) {
    const double fraction = (index + 1.0) / (kSampleCount + 1);
    const double x = 10 * fraction;
    const double values[] = {acos(fraction),  acosh(1 / fraction),
                             asin(fraction),  asinh(x),
                             atan(x),         atan2(x, 3),
                             atanh(fraction), cos(x),
                             cosh(x),         exp(x),
                             log(x),          log10(x),
                             log2(x),         pow(x, x),
                             sin(fraction),   sinh(x),
                             tan(x),          tanh(x)};
    results.append(reinterpret_cast<const char*>(values), sizeof(values));
  }
  return static_cast<uint32_t>(ComputeChecksum(results)) | 1u << 31;
}

}  // namespace wakedb
