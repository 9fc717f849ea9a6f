#include "sql/rebuild_guard.h"

#include "sql/tokenizer.h"

namespace wakedb {

SqlStatus CheckRebuildCopyIsCurrent(Instance& instance, const DroppedTable& table) {
  // A new type converts between numbers and their text, so those are equal in such a column.
  static constexpr char kColumnsSql[] = R"sql(
      SELECT group_concat(printf('%s COLLATE BINARY AS c%d', value, id)), group_concat('c' || id)
      FROM (
        SELECT original.cid AS id, replace(
          iif(original.type = copy.type COLLATE NOCASE, '+?',
            'iif(CAST(? AS NUMERIC) = ?, CAST(? AS NUMERIC), ?)'),
          '?', printf('"%w"', original.name)) AS value
        FROM pragma_table_info(?1, 'main') original, pragma_table_info(?2, 'main') copy
        WHERE original.name = copy.name COLLATE NOCASE))sql";
  static constexpr char kDifferenceSql[] = R"sql(
      SELECT 1 FROM (SELECT {0}, 1 AS sign FROM main.{2} UNION ALL SELECT {0}, -1 FROM main.{3})
      GROUP BY {1} HAVING sum(sign) != 0 LIMIT 1)sql";
  if (table.schema != "main") return {};
  const std::string copy_name = "__new_" + table.name;
  ASSIGN_OR_RETURN(const TextRows columns,
                   QueryRows(instance, kColumnsSql, {table.name, copy_name}));
  if (columns.empty() || columns[0][0].empty()) return {};
  ASSIGN_OR_RETURN(
      const TextRows differences,
      QueryRows(instance, fmt::format(kDifferenceSql, columns[0][0], columns[0][1],
                                      QuoteIdentifier(table.name), QuoteIdentifier(copy_name))));
  if (differences.empty()) return {};
  return MakeSqlError(
      "SQLITE_CONSTRAINT",
      "DROP TABLE {0} would lose the writes that its copy {1} lacks. Run DROP TABLE {1}, and "
      "rebuild the table in one transaction, as drizzle-kit's dialect \"turso\" does",
      table.name, copy_name);
}

}  // namespace wakedb
