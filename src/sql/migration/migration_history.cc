#include "sql/migration/migration_history.h"

#include "sql/tokenizer.h"

namespace wakedb {
namespace {

constexpr char kCurrentTable[] = "libsql_wakedb_migrations";
constexpr char kLegacyTable[] = "wakedb_migrations";
constexpr char kSelectType[] = R"(SELECT type FROM main.sqlite_schema
  WHERE type IN ('table', 'view') AND name = ? COLLATE NOCASE)";

Step MakeCreation(std::string_view table) {
  return {.sql = fmt::format(
              "CREATE TABLE IF NOT EXISTS main.{} (name TEXT PRIMARY KEY) WITHOUT ROWID", table)};
}

Step MakeCopy(std::string_view source, std::string_view target) {
  return {.sql = fmt::format("INSERT OR IGNORE INTO main.{} (name) SELECT name FROM main.{}",
                             target, source)};
}

}  // namespace

Result<MigrationHistory::Tables> MigrationHistory::FindTables() const {
  ASSIGN_OR_RETURN(const std::vector<StepRows> results,
                   execute_steps_({{.sql = kSelectType, .positional_arguments = {kCurrentTable}},
                                   {.sql = kSelectType, .positional_arguments = {kLegacyTable}}}));
  return Tables{!results[0].empty(), results[1].empty() ? "" : results[1][0].at(0)};
}

Result<bool> MigrationHistory::HasName(const std::string& name) const {
  ASSIGN_OR_RETURN(const Tables tables, FindTables());
  std::vector<Step> steps;
  const auto add_query = [&](std::string_view table) {
    steps.push_back({.sql = fmt::format("SELECT name FROM main.{} WHERE name = ?", table),
                     .positional_arguments = {name}});
  };
  if (tables.has_current_table) add_query(kCurrentTable);
  if (tables.legacy_type == "table") add_query(kLegacyTable);
  if (steps.empty()) return false;
  ASSIGN_OR_RETURN(const std::vector<StepRows> results, execute_steps_(std::move(steps)));
  return !std::ranges::all_of(results, &StepRows::empty);
}

Status MigrationHistory::AddName(const std::string& name, FormatLevel level) const {
  ASSIGN_OR_RETURN(const Tables tables, FindTables());
  const bool has_legacy_table = tables.legacy_type == "table";
  // The migration may have set these PRAGMAs.
  std::vector<Step> steps{
      {.sql = "PRAGMA query_only = OFF"},
      {.sql = "PRAGMA max_page_count = 4294967294"},
      MakeCreation(kCurrentTable),
      {.sql = fmt::format("INSERT OR IGNORE INTO main.{} (name) VALUES (?)", kCurrentTable),
       .positional_arguments = {name}}};
  if (has_legacy_table) steps.push_back(MakeCopy(kLegacyTable, kCurrentTable));
  if (level >= FormatLevel::kV5) {
    if (has_legacy_table) steps.push_back({.sql = fmt::format("DROP TABLE main.{}", kLegacyTable)});
    steps.push_back({.sql = fmt::format("CREATE VIEW IF NOT EXISTS main.{} AS SELECT name FROM {}",
                                        kLegacyTable, kCurrentTable)});
  } else if (tables.legacy_type != "view") {
    steps.insert(steps.end(), {MakeCreation(kLegacyTable), MakeCopy(kCurrentTable, kLegacyTable)});
  }
  RETURN_IF_ERROR(execute_steps_(std::move(steps)));
  return {};
}

SqlStatus CheckDropKeepsMigrationHistory(Instance& instance, const DroppedTable& table) {
  if (table.schema != "main" || table.name != kLegacyTable) return {};
  ASSIGN_OR_RETURN(const TextRows types, QueryRows(instance, kSelectType, {kCurrentTable}));
  const std::string difference =
      types.empty() ? "" : fmt::format("EXCEPT SELECT name FROM main.{}", kCurrentTable);
  ASSIGN_OR_RETURN(const TextRows names,
                   QueryRows(instance, fmt::format("SELECT name FROM main.{} {} LIMIT 1",
                                                   kLegacyTable, difference)));
  if (names.empty()) return {};
  const std::string remedy =
      types.empty() ? fmt::format("ALTER TABLE {} RENAME TO {}", kLegacyTable, kCurrentTable)
                    : MakeCopy(kLegacyTable, kCurrentTable).sql;
  return MakeSqlError("SQLITE_CONSTRAINT",
                      "DROP TABLE {} would let a job apply migration {:?} again. First run {}",
                      kLegacyTable, names[0][0], remedy);
}

bool IsMigrationHistoryTable(const DroppedTable& table) {
  return table.schema == "main" && table.name == kCurrentTable;
}

SqlStatus DropMigrationHistory(Instance& instance) {
  ASSIGN_OR_RETURN(const TextRows types, QueryRows(instance, kSelectType, {kLegacyTable}));
  if (!types.empty() && types[0][0] == "view")
    RETURN_IF_ERROR(QueryText(instance, fmt::format("DROP VIEW main.{}", kLegacyTable)));
  RETURN_IF_ERROR(QueryText(instance, fmt::format("DROP TABLE main.{}", kCurrentTable)));
  return {};
}

}  // namespace wakedb
