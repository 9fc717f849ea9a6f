#pragma once

// Finds the loops of a statement, and those that can end early, in the bytecode that EXPLAIN lists.
// SQLite does not promise a stable bytecode, but a wrong result only costs rounds or requests.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <vector>

#include "base/identifiers.h"
#include "sql/program.h"
#include "sql/sqlite_api.h"

namespace wakedb {

// The loops that stop after a number of rows: LIMIT, EXISTS, scalar subqueries, min() and max().
// A LIMIT on the output of a sort or an aggregate stops none.
struct RowLimit {
  uint64_t row_count = 0;
  uint64_t offset = 0;
  // Whether it counts the rows that the statement returns.
  bool counts_result_rows = false;
  // Whether those loops have a condition that no index implements.
  bool has_filter = false;
  // The trees whose contents can reject a row. Those of a virtual table, coroutine or subroutine
  // are unknown.
  absl::flat_hash_map<PageNumber, absl::flat_hash_set<int>> cursors_by_root;
  bool has_unknown_roots = false;
  // The tree of the outermost loop, or 0.
  PageNumber driving_root = 0;
};

struct TreeSearch {
  PageNumber root = 0;
  // The number of columns in its key, which is 0 for a full scan.
  int key_size = 0;

  bool operator==(const TreeSearch&) const = default;
};

struct StatementPlan {
  std::optional<RowLimit> row_limit;
  // Whether a column's value can decide which loops run.
  bool has_condition = true;
  // Whether the ON clause of a left join has a condition that no index implements.
  bool has_left_join_filter = false;
  size_t loop_count = 0;
  size_t index_seek_count = 0;
  // In program order.
  std::vector<TreeSearch> searches;
};

// Takes the bound arguments of `step` into account, unless they are large. Returns a default plan
// on an error.
StatementPlan ExplainStatement(sqlite3_stmt* bound_statement, const Step& step);

}  // namespace wakedb
