#pragma once

#include <string>

#include "base/log_rate_limiter.h"
#include "base/metrics.h"
#include "base/result.h"

namespace wakedb {

// Counts and logs the requests that a node refuses for lack of one resource. Thread-safe.
class RefusalReporter {
 public:
  explicit RefusalReporter(const char* resource_label);

  // Returns a kOverloaded error with `message`.
  std::unexpected<Error> RefuseRequest(std::string_view database_name, std::string message);

 private:
  const char* const resource_label_;
  prometheus::Counter& counter_;
  LogRateLimiter log_limiter_;
};

}  // namespace wakedb
