#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/result.h"

namespace wakedb {

// Bounds the queries that wait for a wake, a hand-off or a takeover. Each holds a connection, so
// the clients of a failed node would otherwise use up those of its successor (journal/takeover.md).
// A database's first query is exempt, because it drives the wake. Thread-safe.
class WaiterLimit {
 public:
  using Permit = std::shared_ptr<void>;

  explicit WaiterLimit(size_t max_count) : max_count_(max_count) {}

  // Fails with kOverloaded. The permit must not outlive this object.
  Result<Permit> AcquirePermit(const std::string& database_name);

 private:
  const size_t max_count_;
  std::mutex mutex_;
  size_t total_count_ = 0;
  std::map<std::string, size_t> counts_by_name_;
};

}  // namespace wakedb
