#pragma once

#include "base/log_rate_limiter.h"
#include "database/common/catalog.h"

namespace wakedb {

// Sums one database's StatementStatistics over the cluster's nodes. Thread-safe.
class StatementCollector {
 public:
  StatementCollector(const NodeContext& node, Catalog& catalog) : node_(node), catalog_(catalog) {}

  // See DatabaseService.
  Result<TopStatements> FetchTopStatements(const std::string& name,
                                           std::optional<WallTime> token_issue_time);
  Result<std::string> HandlePeerRequest(std::string_view message);

 private:
  const NodeContext& node_;
  Catalog& catalog_;
  // Any tenant can make this request, which calls every node.
  LogRateLimiter limiter_;
};

}  // namespace wakedb
