#include "sql/rebuild_guard.h"

#include "sql/tokenizer.h"

namespace wakedb {

SqlStatus CheckRebuildCopyIsCurrent(Instance& instance, const DroppedTable& table) {
  // If the type has changed, both values get the affinity of the new one.
  static constexpr char kColumnsSql[] = R"sql(
      SELECT group_concat(printf('%s COLLATE BINARY AS c%d', value, id)), group_concat('c' || id)
      FROM (
        SELECT original.cid AS id, replace(
          CASE
            WHEN upper(original.type) = upper(copy.type) THEN '+?'
            WHEN instr(upper(copy.type), 'INT') THEN ?3
            WHEN instr(upper(copy.type), 'CHAR') OR instr(upper(copy.type), 'CLOB')
              OR instr(upper(copy.type), 'TEXT') THEN 'iif(typeof(?) = ''blob'', ?, CAST(? AS TEXT))'
            WHEN copy.type = '' OR instr(upper(copy.type), 'BLOB') THEN '+?'
            ELSE ?3
          END,
          '?', printf('"%w"', original.name)) AS value
        FROM pragma_table_info(?1, 'main') original, pragma_table_info(?2, 'main') copy
        WHERE original.name = copy.name COLLATE NOCASE))sql";
  static constexpr char kNumericSql[] = "iif(CAST(? AS NUMERIC) = ?, CAST(? AS NUMERIC), ?)";
  static constexpr char kDifferenceSql[] = R"sql(
      SELECT 1 FROM (SELECT {0}, 1 AS sign FROM main.{2} UNION ALL SELECT {0}, -1 FROM main.{3})
      GROUP BY {1} HAVING sum(sign) != 0 LIMIT 1)sql";
  if (table.schema != "main") return {};
  const std::string copy_name = "__new_" + table.name;
  ASSIGN_OR_RETURN(const TextRows columns,
                   QueryRows(instance, kColumnsSql, {table.name, copy_name, kNumericSql}));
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
