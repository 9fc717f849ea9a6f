#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "bench/dataset/operation.h"

namespace wakedb::bench {

// A table whose rows are a pure function of their row number, and the single-table queries on it.
struct Table {
  std::string name;
  // The columns that `generate_row` fills. The first is the primary key, `id`.
  std::vector<std::string> columns;
  int64_t row_count = 0;
  std::function<Row(int64_t row_number)> generate_row;

  // Maps an operation's key to a uniformly distributed row number.
  int64_t SelectRowNumber(uint64_t key) const;

  // Selects one row by the unique column `columns[column_index]`.
  Query BuildLookup(size_t column_index, int64_t row_number, int leaf_rounds) const;
  // Selects the rows `row_numbers` through a secondary index. `condition` has one parameter and an
  // ORDER BY clause that sorts inserted rows after generated ones, where a LIMIT excludes them.
  Query BuildList(std::string_view condition, Value argument,
                  const std::vector<int64_t>& row_numbers) const;
  // Counts kRangeRowCount rows that are consecutive in primary key order and sums `column`. The
  // two arguments are positions in that order, which `get_value` maps to the value of `column`.
  Query BuildRange(uint64_t key, std::string_view column,
                   const std::function<int64_t(int64_t position)>& get_value) const;
  // If `row` has no value for the first column, SQLite assigns the next rowid.
  Query BuildInsert(Row row) const;
  // Raises the row's `version` column, which no read selects. Such updates commute, so the
  // read-back query holds in whatever order they commit.
  Operation BuildPointUpdate(uint64_t key, uint64_t write_id, int leaf_rounds) const;

  static constexpr int64_t kRangeRowCount = 5000;
};

// Returns the `created_at` of a generated row.
inline int64_t GetCreationTime(int64_t row_number) { return 1'600'000'000 + row_number; }

// Returns the `created_at` that identifies the row that a write inserts. It is greater
// than that of any generated row.
inline int64_t GetInsertionTime(uint64_t write_id) {
  return static_cast<int64_t>(write_id >> 3 | uint64_t{1} << 61);
}

}  // namespace wakedb::bench
