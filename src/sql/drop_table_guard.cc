#include "sql/drop_table_guard.h"

#include "sql/tokenizer.h"

namespace wakedb {

SqlStatus CheckDropKeepsOtherTables(Instance& instance, const DroppedTable& table) {
  // A table's reference to itself matters if the action fires one of its triggers, or updates rows
  // and so runs the ON UPDATE actions of other tables.
  static constexpr char kActionsSql[] = R"sql(
      SELECT child.name,
        iif(key.on_delete IN ('NO ACTION', 'RESTRICT'), 'UPDATE ' || key.on_update, 'DELETE ' || key.on_delete),
        group_concat(printf('"%w" NOTNULL', key."from"), ' AND ')
      FROM {0}.sqlite_master child, pragma_foreign_key_list(child.name, ?1) key
      WHERE child.type = 'table' AND key."table" = ?2 COLLATE NOCASE
        AND (key.on_delete NOT IN ('NO ACTION', 'RESTRICT')
          OR key.on_update NOT IN ('NO ACTION', 'RESTRICT') AND EXISTS (
            SELECT 1 FROM pragma_foreign_key_list(?2, ?1) own
            WHERE own."table" = ?2 COLLATE NOCASE AND own.on_delete IN ('SET NULL', 'SET DEFAULT')))
        AND (child.name != ?2 COLLATE NOCASE OR {1} AND ?2 COLLATE NOCASE IN (
          SELECT tbl_name FROM {0}.sqlite_master WHERE type = 'trigger' UNION ALL
          SELECT tbl_name FROM {2}.sqlite_master WHERE type = 'trigger'))
      GROUP BY child.name, key.id)sql";
  const std::string schema = QuoteIdentifier(table.schema);
  // Reading the temporary schema would open it.
  const char* const trigger_schema =
      instance.GetSharedState().has_temporary_database != 0 ? "temp" : "main";
  ASSIGN_OR_RETURN(
      const TextRows actions,
      QueryRows(instance,
                fmt::format(kActionsSql, schema, int{table.fires_triggers}, trigger_schema),
                {table.schema, table.name}));
  for (const TextRow& action : actions) {
    // With the constraint enforced, a complete child key has a parent row.
    ASSIGN_OR_RETURN(
        const TextRows rows,
        QueryRows(instance,
                  fmt::format(
                      "SELECT 1 FROM {0}.{1} WHERE {2} AND EXISTS (SELECT 1 FROM {0}.{3}) LIMIT 1",
                      schema, QuoteIdentifier(action[0]), action[2], QuoteIdentifier(table.name))));
    if (rows.empty()) continue;
    return MakeSqlError(
        "SQLITE_CONSTRAINT",
        "DROP TABLE {} would delete or change rows of table {} through ON {}. To keep them, "
        "run PRAGMA foreign_keys = OFF on the same stream and before BEGIN, as client.migrate() "
        "and drizzle-kit's dialect \"turso\" do. To run the action, DELETE the rows first",
        table.name, action[0], action[1]);
  }
  return {};
}

}  // namespace wakedb
