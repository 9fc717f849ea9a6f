#include "bench/dataset/table.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "bench/dataset/random.h"

namespace wakedb::bench {

int64_t Table::SelectRowNumber(uint64_t key) const { return DrawInteger(key, 0, row_count); }

Query Table::BuildLookup(size_t column_index, int64_t row_number, int leaf_rounds) const {
  Query query{.sql = fmt::format("SELECT {} FROM {} WHERE {} = ?", fmt::join(columns, ", "), name,
                                 columns[column_index]),
              .leaf_rounds = leaf_rounds};
  query.expected_rows.push_back(generate_row(row_number));
  query.arguments.push_back(query.expected_rows[0][column_index]);
  return query;
}

Query Table::BuildList(std::string_view condition, Value argument,
                       const std::vector<int64_t>& row_numbers) const {
  Query query{.sql = fmt::format("SELECT {} FROM {} WHERE {} LIMIT {}", fmt::join(columns, ", "),
                                 name, condition, row_numbers.size()),
              .arguments = {std::move(argument)},
              .leaf_rounds = 2};
  for (const int64_t number : row_numbers) query.expected_rows.push_back(generate_row(number));
  return query;
}

Query Table::BuildRange(uint64_t key, std::string_view column,
                        const std::function<int64_t(int64_t)>& get_value) const {
  const int64_t count = std::min(kRangeRowCount, row_count);
  const int64_t first = DrawInteger(key, 0, row_count - count + 1);
  int64_t sum = 0;
  for (int64_t position = first; position < first + count; ++position) sum += get_value(position);
  return {
      .sql = fmt::format("SELECT count(*), sum({}) FROM {} WHERE id BETWEEN ? AND ?", column, name),
      .arguments = {first, first + count - 1},
      .expected_rows = {{count, sum}},
      .leaf_rounds = 1};
}

Query Table::BuildInsert(Row row) const {
  std::string sql = fmt::format("INSERT INTO {} ({}) VALUES ({})", name,
                                fmt::join(std::span(columns).last(row.size()), ", "),
                                fmt::join(std::string(row.size(), '?'), ", "));
  return {.sql = std::move(sql), .arguments = std::move(row), .leaf_rounds = 1};
}

Operation Table::BuildPointUpdate(uint64_t key, uint64_t write_id, int leaf_rounds) const {
  const Value id = generate_row(SelectRowNumber(key))[0];
  const Row arguments = {GetInsertionTime(write_id), id};
  return {.queries = {{.sql = fmt::format(
                           "UPDATE {} SET version = max(version + 1, ?) WHERE id = ? RETURNING id",
                           name),
                       .arguments = arguments,
                       .expected_rows = {{id}},
                       .leaf_rounds = leaf_rounds}},
          .read_back = Query{.sql = fmt::format("SELECT version >= ? FROM {} WHERE id = ?", name),
                             .arguments = arguments,
                             .expected_rows = {{1}}}};
}

}  // namespace wakedb::bench
