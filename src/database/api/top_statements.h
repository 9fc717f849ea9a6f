#pragma once

#include <string>
#include <vector>

#include "base/serialization.h"
#include "base/time.h"

namespace wakedb {

// The cost of the executions of one statement. A sample has a weight, so the sums are not integers.
struct StatementTotals {
  StatementTotals& operator+=(const StatementTotals& other) {
    execution_count += other.execution_count;
    duration_ms += other.duration_ms;
    rows_read += other.rows_read;
    rows_written += other.rows_written;
    max_duration = std::max(max_duration, other.max_duration);
    is_estimate |= other.is_estimate;
    return *this;
  }

  double execution_count = 0;
  double duration_ms = 0;
  double rows_read = 0;
  double rows_written = 0;
  Duration max_duration{};
  // Whether one of the samples stands for several executions.
  bool is_estimate = false;

  WAKEDB_FIELDS(execution_count, duration_ms, rows_read, rows_written, max_duration, is_estimate)
};

// By SQL text without literals, comments and arguments. Unordered.
using StatementList = std::vector<std::pair<std::string, StatementTotals>>;

struct TopStatements {
  StatementList statements;
  std::vector<std::string> missing_node_ids;
};

}  // namespace wakedb
