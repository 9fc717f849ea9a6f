#pragma once

#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/identifiers.h"
#include "database/api/top_statements.h"
#include "sql/usage_observer.h"

namespace wakedb {

// The statements that took the most time on this node, by database, in the current and the previous
// period. It outlasts a database's sleep. A busy worker records only a weighted sample of its fast
// statements (journal/top-statements.md). Thread-safe, and never suspends.
class StatementStatistics {
 public:
  static constexpr Duration kPeriod = 1h;
  static constexpr size_t kMaxStatementsPerDatabase = 100;
  // Beyond it, the least recently active databases are dropped.
  static constexpr size_t kMaxBytes = 16 * kMiB;
  // An execution that takes this long is always recorded.
  static constexpr Duration kExactDuration = 10ms;

  StatementStatistics();
  ~StatementStatistics();

  void RecordStatement(const DatabaseId& database_id, std::string_view sql,
                       const StatementProgress& progress);
  StatementList ListStatements(const DatabaseId& database_id);

 private:
  class Sampler;
  class Shard;

  Shard& GetShard(const DatabaseId& database_id);

  std::vector<Sampler> samplers_by_worker_;
  std::vector<Shard> shards_;
};

}  // namespace wakedb
