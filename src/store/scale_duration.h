#pragma once

#include "base/time.h"

namespace wakedb {

constexpr Duration ScaleDuration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace wakedb
