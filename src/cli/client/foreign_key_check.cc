#include "cli/client/foreign_key_check.h"

#include <fmt/format.h>

namespace wakedb {
namespace {

using Json = NodeClient::Json;
using TextRows = std::vector<std::vector<std::string>>;

constexpr std::string_view kSelectTriggers = R"(
  SELECT sql FROM main.sqlite_schema WHERE type = 'trigger'
  UNION ALL SELECT sql FROM sqlite_temp_schema WHERE type = 'trigger')";
constexpr std::string_view kSelectTables =
    "SELECT name, sql FROM main.sqlite_schema WHERE type = 'table'";
constexpr std::string_view kSelectForeignKeys = R"(
  SELECT child.name, key."from", key."table", coalesce(key."to",
    (SELECT name FROM pragma_table_info(key."table", 'main') WHERE pk = key.seq + 1))
  FROM main.sqlite_schema AS child, pragma_foreign_key_list(child.name, 'main') AS key
  WHERE child.type = 'table')";
// Unlike a query, a statement that writes has write_statement_timeout, like the migration's own.
constexpr std::string_view kStoreViolation = R"(
  CREATE TEMP TABLE wakedb_violation AS SELECT violation."table", violation.parent
  FROM (VALUES {}) AS child, pragma_foreign_key_check(child.column1, 'main') AS violation LIMIT 1)";

// NULL becomes an empty string.
Result<TextRows> SelectRows(SqlSession& session, std::string_view sql) {
  ASSIGN_OR_RETURN(const Json result, session.ExecuteStatement(std::string(sql)));
  TextRows rows;
  for (const Json& values : result.at("rows")) {
    std::vector<std::string>& row = rows.emplace_back();
    for (const Json& value : values) row.push_back(value.value("value", ""));
  }
  return rows;
}

Result<std::set<std::string>> SelectAffectedTables(SqlSession& session,
                                                   const MigrationWrites& writes) {
  if (!writes.HasWrites()) return std::set<std::string>();
  ASSIGN_OR_RETURN(const TextRows keys, SelectRows(session, kSelectForeignKeys));
  ASSIGN_OR_RETURN(const TextRows tables, SelectRows(session, kSelectTables));
  std::vector<ForeignKeyColumn> columns;
  for (const auto& row : keys) columns.push_back({row.at(0), row.at(1), row.at(2), row.at(3)});
  std::map<std::string, std::string> sql_by_table;
  for (const auto& row : tables) sql_by_table[row.at(0)] = row.at(1);
  return writes.SelectChildTables(sql_by_table, columns);
}

}  // namespace

Result<MigrationWrites> StartMigrationWrites(SqlSession& session) {
  ASSIGN_OR_RETURN(const TextRows triggers, SelectRows(session, kSelectTriggers));
  MigrationWrites writes;
  for (const auto& row : triggers) writes.AddStatement(row.at(0));
  return writes;
}

Status CheckForeignKeys(SqlSession& session, const MigrationWrites& writes) {
  // Compiling the check of all tables reads no row.
  RETURN_IF_ERROR(session.ExecuteStatement("EXPLAIN PRAGMA foreign_key_check", Json::array(),
                                           /*returns_rows=*/false));
  ASSIGN_OR_RETURN(const std::set<std::string> tables, SelectAffectedTables(session, writes));
  if (tables.empty()) return {};
  Json arguments = Json::array();
  for (const std::string& name : tables) arguments.push_back({{"type", "text"}, {"value", name}});
  const std::vector<std::string_view> placeholders(tables.size(), "(?)");
  RETURN_IF_ERROR(session.ExecuteStatement(
      fmt::format(kStoreViolation, fmt::join(placeholders, ",")), arguments));
  ASSIGN_OR_RETURN(const TextRows violations,
                   SelectRows(session, "SELECT * FROM temp.wakedb_violation"));
  if (!violations.empty()) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "a row of table {:?} references a missing row of table {:?}: the migration was rolled back",
        violations[0].at(0), violations[0].at(1));
  }
  RETURN_IF_ERROR(session.ExecuteStatement("DROP TABLE temp.wakedb_violation"));
  return {};
}

}  // namespace wakedb
