#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <variant>
#include <vector>

namespace wakedb::bench {

// std::monostate is NULL.
using Value = std::variant<int64_t, std::string, double, std::monostate>;
using Row = std::vector<Value>;

// A SQL statement with its exact answer.
struct Query {
  std::string sql;
  // Integers and text only.
  Row arguments;
  std::vector<Row> expected_rows;
  // For the roofline: the longest chain of leaf pages in which each one locates the next.
  int leaf_rounds = 0;
};

// The unit that is timed. A read sends each query after the previous one's answer. A write sends
// all its queries in one request, as one transaction.
struct Operation {
  std::vector<Query> queries;
  // Set for a write: a query that returns its expected rows only after the write has committed.
  std::optional<Query> read_back;
  // Set if `read_back` scans all rows inserted for the key. Builds the same check as a lookup, for
  // a database that committed exactly `insert_index` inserts before this one.
  std::function<Query(int64_t insert_index)> build_read_back_lookup;

  bool IsWrite() const { return read_back.has_value(); }
};

enum class OperationKind : uint8_t {
  kIndexLookup,
  kPrimaryKeyLookup,
  kList,
  kJoin,
  kRange,
  kPageLoad,
  kInsert,
  kPointUpdate,
  kMaxValue = kPointUpdate,
};

}  // namespace wakedb::bench
