#include "sql/migration/migration_transaction.h"

#include <fmt/format.h>

namespace wakedb {
namespace {

constexpr char kSelectTriggers[] = R"(
  SELECT sql FROM main.sqlite_schema WHERE type = 'trigger'
  UNION ALL SELECT sql FROM sqlite_temp_schema WHERE type = 'trigger')";
constexpr char kSelectTables[] = "SELECT name, sql FROM main.sqlite_schema WHERE type = 'table'";
constexpr char kSelectForeignKeys[] = R"(
  SELECT child.name, key."from", key."table", coalesce(key."to",
    (SELECT name FROM pragma_table_info(key."table", 'main') WHERE pk = key.seq + 1))
  FROM main.sqlite_schema AS child, pragma_foreign_key_list(child.name, 'main') AS key
  WHERE child.type = 'table')";
// Unlike a query, a statement that writes has write_statement_timeout, like the migration's own.
constexpr std::string_view kStoreViolation = R"(
  CREATE TEMP TABLE wakedb_violation AS SELECT violation."table", violation.parent
  FROM (VALUES {}) AS child, pragma_foreign_key_check(child.column1, 'main') AS violation LIMIT 1)";

}  // namespace

Result<MigrationTransaction> MigrationTransaction::BeginTransaction(StepExecutor execute_steps) {
  // Unlike BEGIN IMMEDIATE, BEGIN EXCLUSIVE takes the write lock in every transaction_mode.
  ASSIGN_OR_RETURN(const std::vector<StepRows> results,
                   execute_steps({{.sql = "PRAGMA foreign_keys = OFF"},
                                  {.sql = "BEGIN EXCLUSIVE"},
                                  {.sql = kSelectTriggers}}));
  MigrationTransaction transaction(std::move(execute_steps));
  for (const auto& row : results.back()) transaction.RecordStatement(row.at(0));
  return transaction;
}

Status MigrationTransaction::CheckAndCommit() const {
  ASSIGN_OR_RETURN(const std::set<std::string> tables, SelectAffectedTables());
  if (!tables.empty()) RETURN_IF_ERROR(CheckChildRows(tables));
  RETURN_IF_ERROR(execute_steps_({{.sql = "COMMIT"}}));
  return {};
}

Result<std::set<std::string>> MigrationTransaction::SelectAffectedTables() const {
  // Compiling the check of all tables finds each invalid parent key, and reads no row.
  std::vector<Step> steps{{.sql = "EXPLAIN PRAGMA foreign_key_check", .returns_rows = false}};
  if (writes_.HasWrites())
    steps.insert(steps.end(), {{.sql = kSelectForeignKeys}, {.sql = kSelectTables}});
  ASSIGN_OR_RETURN(const std::vector<StepRows> results, execute_steps_(std::move(steps)));
  if (!writes_.HasWrites()) return std::set<std::string>();
  std::vector<ForeignKeyColumn> columns;
  for (const auto& row : results[1])
    columns.push_back({row.at(0), row.at(1), row.at(2), row.at(3)});
  std::map<std::string, std::string> sql_by_table;
  for (const auto& row : results[2]) sql_by_table[row.at(0)] = row.at(1);
  return writes_.SelectChildTables(sql_by_table, columns);
}

Status MigrationTransaction::CheckChildRows(const std::set<std::string>& tables) const {
  const std::vector<std::string_view> placeholders(tables.size(), "(?)");
  ASSIGN_OR_RETURN(
      const std::vector<StepRows> results,
      // The migration may have set query_only.
      execute_steps_({{.sql = "PRAGMA query_only = OFF"},
                      {.sql = fmt::format(kStoreViolation, fmt::join(placeholders, ",")),
                       .positional_arguments = {tables.begin(), tables.end()}},
                      {.sql = "SELECT * FROM temp.wakedb_violation"},
                      {.sql = "DROP TABLE temp.wakedb_violation"}}));
  const StepRows& violations = results[2];
  if (violations.empty()) return {};
  return MakeError(
      ErrorCode::kInvalidArgument,
      "a row of table {:?} references a missing row of table {:?}: the migration was rolled back",
      violations[0].at(0), violations[0].at(1));
}

}  // namespace wakedb
