#include "bench/cold/random_application.h"

#include <fmt/format.h>

#include <random>

namespace wakedb::bench {
namespace {

using namespace fmt::literals;

// Each table but the first references the previous one.
constexpr int kTableCount = 4;

constexpr const char* kPredicates[] = {
    "a.score <= {share}",
    "a.category = 1 + 20000 / {share}",
    "a.category IN (3, 30, 300) AND a.score <= 30 * {share}",
    "a.category = 700 OR a.score <= {share}",
    "a.token < printf('%08x', 4294 * {share})",
    "a.parent_id IN (SELECT id FROM {parent} WHERE score <= {share})",
    "a.id IN (SELECT parent_id FROM {child} WHERE score <= {share})",
    R"(a.score <= {share}
  AND NOT EXISTS (SELECT 1 FROM {child} WHERE parent_id = a.id AND category = 1))",
    R"(a.score <= {share}
  AND a.parent_id NOT IN (SELECT id FROM {parent} WHERE category = 2))",
    R"(a.score <= {share}
  AND (SELECT count(*) FROM {child} WHERE parent_id = a.id AND score > a.score) > 1)",
    "(a.category, a.score) > (1000 - {share} / 1000, 500000)",
};

constexpr const char* kStatements[] = {
    "SELECT a.id, a.{column} FROM {table} a WHERE {predicate} ORDER BY {order} LIMIT {limit}",
    "SELECT a.id, a.{column} FROM {table} a ORDER BY {order} LIMIT {limit} OFFSET {share} / 10",
    "SELECT count(*), max(a.{column}) FROM {table} a WHERE {predicate}",
    "SELECT count(DISTINCT a.{column}) FROM {table} a WHERE {predicate}",
    "SELECT a.parent_id, count(*) FROM {table} a GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {limit}",
    R"(SELECT a.id, p.{column} FROM {table} a JOIN {parent} p ON p.id = a.parent_id
  WHERE {predicate} ORDER BY {order} LIMIT {limit})",
    R"(SELECT p.category, count(*), max(c.{column}) FROM {table} a JOIN {parent} p ON p.id = a.parent_id
  LEFT JOIN {child} c ON c.parent_id = a.id WHERE {predicate} GROUP BY 1 ORDER BY 1 LIMIT {limit})",
    R"(SELECT a.id, (SELECT json_group_array(substr({column}, -20))
    FROM (SELECT * FROM {child} WHERE parent_id = a.id ORDER BY id LIMIT 5))
  FROM {table} a WHERE {predicate} ORDER BY {order} LIMIT {limit})",
    R"(SELECT a.id, rank() OVER (PARTITION BY a.category ORDER BY a.{column}) FROM {table} a
  WHERE {predicate} ORDER BY {order} LIMIT {limit})",
    R"(SELECT a.{column} FROM {table} a WHERE {predicate}
  UNION SELECT {column} FROM {child} WHERE score <= {share} ORDER BY 1 LIMIT {limit})",
    "SELECT DISTINCT a.category FROM {table} a WHERE {predicate} ORDER BY 1 LIMIT {limit}",
    R"(SELECT a.parent_id, max(a.{column}) FROM {table} a WHERE {predicate}
  GROUP BY 1 HAVING sum(a.sequence) % 7 = 0 ORDER BY 1 LIMIT {limit})",
    R"(SELECT a.id FROM {table} a WHERE {predicate}
  EXCEPT SELECT parent_id FROM {child} WHERE score <= 30 * {share} ORDER BY 1 LIMIT {limit})",
    R"(SELECT a.score, a.{column} FROM {table} a WHERE {predicate}
  UNION ALL SELECT score, {column} FROM {child} WHERE sequence % 9 = 0 ORDER BY 1, 2 LIMIT {limit})",
    R"(WITH page AS MATERIALIZED (SELECT * FROM {table} a WHERE {predicate} ORDER BY {order} LIMIT {limit})
  SELECT a.id, c.{column} FROM page a LEFT JOIN {child} c ON c.parent_id = a.id
  ORDER BY 1, 2 LIMIT 500)",
    R"(SELECT count(p.{column}), count(a.id) FROM (SELECT * FROM {table} a WHERE {predicate}) a
  FULL JOIN (SELECT * FROM {parent} WHERE score <= {share}) p ON p.id = a.parent_id)",
    R"(SELECT a.id, sum(length(a.{column})) OVER (ORDER BY {order} ROWS 3 PRECEDING) FROM {table} a
  WHERE {predicate} ORDER BY {order} LIMIT {limit})",
    R"(SELECT count(p.{column}) FROM {table} a, json_each(json_array(a.parent_id, a.sequence)) j
  JOIN {parent} p ON p.id = j.value WHERE {predicate})",
    R"(UPDATE {child} SET score = a.score FROM {table} a
  WHERE a.id = {child}.parent_id AND ({predicate}))",
    R"(REPLACE INTO {table} SELECT id, parent_id, sequence, category, score + 1, token, payload
  FROM {table} a WHERE {predicate})",
    "UPDATE {table} AS a SET score = 1000000 - score, category = category + 1 WHERE {predicate}",
    "UPDATE {table} AS a SET payload = payload || token WHERE {predicate}",
    "DELETE FROM {table} AS a WHERE {predicate}",
    R"(INSERT INTO {table} SELECT -sequence, parent_id, sequence, category, score, token, payload
  FROM {table} a WHERE {predicate})",
    R"(INSERT INTO {table} SELECT * FROM {table} a WHERE {predicate}
  ON CONFLICT (id) DO UPDATE SET score = excluded.score + 1)",
    "CREATE INDEX new_index ON {table} (category, sequence) WHERE score <= 30 * {share}",
    "CREATE TABLE new_table AS SELECT * FROM {table} a WHERE {predicate}",
    "DROP INDEX {table}_parent",
    "DROP TABLE t3",
    "REINDEX {table}_parent",
    "ANALYZE {table}",
    "ALTER TABLE {table} DROP COLUMN sequence",
    "ALTER TABLE {table} ADD COLUMN quantity INTEGER NOT NULL DEFAULT 1 CHECK (quantity > 0)",
};

template <typename Element, size_t Count>
Element SelectElement(uint64_t choice, const Element (&elements)[Count]) {
  return elements[choice % Count];
}

}  // namespace

Application GenerateApplication(uint64_t seed) {
  std::mt19937_64 random(seed);
  Application application{.name = fmt::format("random{}", seed)};
  const char* parent_key_function = "";
  int parent_row_count = 1;
  for (int table = 0; table < kTableCount; ++table) {
    const bool has_text_key = random() % 2 == 0;
    application.schema_sql += fmt::format(
        "CREATE TABLE t{0} (id {1} PRIMARY KEY, parent_id {2}{3}, sequence INTEGER,\n"
        "  category INTEGER, score INTEGER, token TEXT, payload TEXT){4};\n"
        "CREATE INDEX t{0}_parent ON t{0} (parent_id);\n",
        table, has_text_key ? "TEXT" : "INTEGER", *parent_key_function ? "TEXT" : "INTEGER",
        table == 0 ? "" : fmt::format(" REFERENCES t{} ON DELETE CASCADE", table - 1),
        random() % 4 == 0 ? " WITHOUT ROWID" : "");
    for (int index = 0;
         const char* columns : {"(score)", "(token)", "(category, score DESC)",
                                "(parent_id, score)", "(score) WHERE category = 1"}) {
      if (random() % 3 == 0) continue;
      application.schema_sql +=
          fmt::format("CREATE INDEX t{0}_{1} ON t{0} {2};\n", table, index++, columns);
    }
    const int word_count = SelectElement(random(), {0, 0, 10, 60, 400, 3000});
    const int row_count =
        std::min(SelectElement(random(), {2, 10, 50, 200}), 30000 / (word_count + 1));
    const char* key_function = has_text_key ? "uuid" : "";
    application.growth_sql += fmt::format(
        "INSERT INTO t{0} SELECT {1}(:step * {2} + n), {3}({4}((:step + 1) * {5})), :step * {2} + "
        "n,\n"
        "  skewed(1000), uniform(1000000), printf('%08x', uniform(4294967295)), words(uniform({6}) "
        "- 1)\n"
        "  FROM numbers WHERE n <= {2};\n",
        table, key_function, row_count, parent_key_function,
        SelectElement<const char*>(random(), {"uniform", "skewed", "recent"}), parent_row_count,
        word_count);
    parent_key_function = key_function;
    parent_row_count = row_count;
  }
  return application;
}

std::string GenerateOperationSql(const std::string& name, const StatementChoices& choices) {
  const uint64_t table = 1 + choices[1] % (kTableCount - 2);
  const auto expand_template = [&](const char* text, const std::string& predicate) {
    return fmt::format(
        fmt::runtime(text), "table"_a = fmt::format("t{}", table),
        "parent"_a = fmt::format("t{}", table - 1), "child"_a = fmt::format("t{}", table + 1),
        "predicate"_a = predicate,
        // Matching rows per million.
        "share"_a = SelectElement(choices[3], {30, 300, 3000, 30000}),
        "column"_a = SelectElement<const char*>(choices[4], {"score", "token", "payload"}),
        "order"_a = SelectElement<const char*>(
            choices[5], {"a.id", "a.id DESC", "a.score DESC, a.id", "a.token, a.id"}),
        "limit"_a = SelectElement(choices[6], {1, 20, 500}));
  };
  const std::string statement =
      expand_template(SelectElement(choices[0], kStatements),
                      expand_template(SelectElement(choices[2], kPredicates), ""));
  std::string sql = fmt::format("-- name: {}\n{};\n", name, statement);
  if (statement.starts_with("SELECT")) return sql;
  return sql + fmt::format(
                   "-- verify\n"
                   "SELECT count(*), sum(score), sum(length(payload)) FROM t{};\n"
                   "SELECT sql FROM sqlite_schema ORDER BY name;\n",
                   table);
}

}  // namespace wakedb::bench
