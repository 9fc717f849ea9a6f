#pragma once

#include <map>
#include <memory>

#include "base/log_rate_limiter.h"
#include "database/primary/primary.h"

namespace wakedb {

class PrimaryExecutor;

// Rebuilds the stale indexes of primaries (sql/stale_indexes.h) in writes that belong to no client.
// A database that is only read thus gets its indexes back, and no disconnection or rollback can
// discard the work. Thread-safe.
class IndexRebuilder {
 public:
  using Completion = std::shared_ptr<Future<std::monostate>>;

  explicit IndexRebuilder(PrimaryExecutor& executor) : executor_(executor) {}

  // Joins a rebuild that is running or has just failed. Never suspends.
  Completion StartRebuild(const std::shared_ptr<Primary>& primary);

  void LogFailure(std::string_view database_name, std::string_view message);

 private:
  Status RunRebuild(std::shared_ptr<Primary> primary);

  PrimaryExecutor& executor_;
  std::mutex mutex_;
  std::map<DatabaseId, Completion> completions_;
  LogRateLimiter log_limiter_;
};

}  // namespace wakedb
