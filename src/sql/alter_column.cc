#include "sql/alter_column.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <map>

#include "sql/savepoint.h"
#include "sql/schema_editor.h"
#include "sql/tokenizer.h"

namespace wakedb {
namespace {

struct ColumnInfo {
  std::string name;
  std::string type;
  std::string default_value;
  bool is_generated = false;
};

// By child table and parent table: the count of rows that violate a foreign key.
using OrphanCounts = std::map<std::pair<std::string, std::string>, int64_t>;

class ColumnAlteration {
 public:
  ColumnAlteration(SqlConnectionState& connection, const AlterColumnStatement& statement)
      : instance_(connection.host.GetInstance()),
        authorizer_(connection.authorizer),
        governor_(connection.governor),
        statement_(statement),
        new_name_(Tokenizer(statement.definition).ReadToken().GetIdentifier()) {}

  // The caller rolls back after an error.
  SqlStatus ApplyChanges() {
    RETURN_IF_ERROR(ResolveTable());
    ASSIGN_OR_RETURN(const std::vector<ColumnInfo> old_columns, ListColumns());
    const auto old_column = std::ranges::find_if(old_columns, [&](const ColumnInfo& column) {
      return absl::EqualsIgnoreCase(column.name, statement_.column);
    });
    if (old_column == old_columns.end()) {
      return MakeSqlError("SQLITE_ERROR", "no such column: {}", statement_.column);
    }
    if (old_column->name != new_name_) {
      RETURN_IF_ERROR(RunSql("ALTER TABLE {} RENAME COLUMN {} TO {}", qualified_table_,
                             QuoteIdentifier(old_column->name), QuoteIdentifier(new_name_)));
    }
    const size_t column_index = old_column - old_columns.begin();
    ASSIGN_OR_RETURN(const std::string old_sql, ReadCreateSql());
    const std::string_view old_definition = FindColumnDefinition(old_sql, column_index);
    if (old_definition.empty()) return MakeSchemaError();
    std::string new_sql = old_sql;
    new_sql.replace(old_definition.data() - old_sql.data(), old_definition.size(),
                    statement_.definition);
    ASSIGN_OR_RETURN(const std::vector<ColumnInfo> columns, ValidateCreateSql(new_sql));
    if (columns.size() != old_columns.size()) return MakeSchemaError();
    const ColumnInfo& column = columns[column_index];
    ASSIGN_OR_RETURN(OrphanCounts old_orphan_counts, CountOrphanRows());

    // A row older than its ADD COLUMN stores no value, and would take the new default.
    const bool changes_type = !absl::EqualsIgnoreCase(column.type, old_column->type);
    if (!column.is_generated &&
        (changes_type || column.default_value != old_column->default_value)) {
      RETURN_IF_ERROR(RewriteValues({&column, 1}));
    }
    RETURN_IF_ERROR(StoreCreateSql(new_sql));
    if (changes_type || column.is_generated || HasKeyword(old_definition, "COLLATE") ||
        HasKeyword(statement_.definition, "COLLATE")) {
      // The UPDATE must find the old index entries, and skips an index of no assigned column.
      RETURN_IF_ERROR(RunSql("REINDEX {}", qualified_table_));
    }
    RETURN_IF_ERROR(column.is_generated ? RewriteValues(columns) : RewriteValues({&column, 1}));
    if (column.is_generated) RETURN_IF_ERROR(RunSql("REINDEX {}", qualified_table_));
    RETURN_IF_ERROR(CheckIntegrity(column.is_generated));
    return CheckForeignKeys(std::move(old_orphan_counts));
  }

 private:
  template <typename... Args>
  SqlResult<TextRows> RunSql(fmt::format_string<Args...> format, Args&&... args) {
    return QueryRows(instance_, fmt::format(format, std::forward<Args>(args)...));
  }

  std::unexpected<SqlError> MakeSchemaError() const {
    return MakeSqlError("SQLITE_CORRUPT", "cannot read the definition of table {}", table_);
  }

  SqlStatus ResolveTable() {
    constexpr char kSql[] = R"sql(
        SELECT schema, name, type FROM pragma_table_list(?1)
        WHERE ?2 COLLATE NOCASE IN ('', schema) ORDER BY schema = 'main')sql";
    ASSIGN_OR_RETURN(
        const TextRows rows,
        QueryRows(instance_, kSql, {statement_.table, statement_.schema.value_or("")}));
    if (rows.empty()) return MakeSqlError("SQLITE_ERROR", "no such table: {}", statement_.table);
    schema_ = rows[0][0] == "temp" ? "temp" : "main";
    table_ = rows[0][1];
    qualified_table_ = fmt::format("{}.{}", schema_, QuoteIdentifier(table_));
    if (rows[0][2] == "table" && !absl::StartsWithIgnoreCase(table_, "sqlite_")) return {};
    return MakeSqlError("SQLITE_ERROR", "{} may not be altered: it is not an ordinary table",
                        table_);
  }

  SqlResult<std::string> ReadCreateSql() {
    ASSIGN_OR_RETURN(
        const TextRows rows,
        QueryRows(
            instance_,
            fmt::format(
                "SELECT sql FROM {}.sqlite_master WHERE type = 'table' AND name = ? COLLATE NOCASE",
                schema_),
            {table_}));
    if (rows.size() != 1 || !absl::StartsWithIgnoreCase(rows[0][0], "CREATE"))
      return MakeSchemaError();
    return rows[0][0];
  }

  SqlResult<std::vector<ColumnInfo>> ListColumns() {
    ASSIGN_OR_RETURN(
        const TextRows rows,
        QueryRows(
            instance_,
            "SELECT name, type, dflt_value, hidden FROM pragma_table_xinfo(?, ?) ORDER BY cid",
            {table_, schema_}));
    std::vector<ColumnInfo> columns;
    columns.reserve(rows.size());
    for (const TextRow& row : rows) columns.push_back({row[0], row[1], row[2], row[3] != "0"});
    return columns;
  }

  // Returns what determines the table's B-trees, the order of its rows and the fields of its
  // records.
  SqlResult<TextRows> DescribeLayout() {
    constexpr char kSql[] = R"sql(
        SELECT '', cid, name, pk, hidden FROM pragma_table_xinfo(?1, ?2)
        UNION ALL
        SELECT list.name, key.seqno, key.name, key."desc", iif(list.origin = 'pk', upper(key.coll), '')
        FROM pragma_index_list(?1, ?2) list, pragma_index_xinfo(list.name, ?2) key
        WHERE list.origin != 'c' AND key.key ORDER BY 1, 2)sql";
    ASSIGN_OR_RETURN(TextRows layout, QueryRows(instance_, kSql, {table_, schema_}));
    ASSIGN_OR_RETURN(const std::string sql, ReadCreateSql());
    if (HasKeyword(sql, "AUTOINCREMENT")) layout.push_back({"AUTOINCREMENT"});
    return layout;
  }

  // SQLite checks less when it loads a schema than when it runs CREATE TABLE. So this hides the
  // table, runs `create_sql`, and rolls both back. Returns the new columns.
  SqlResult<std::vector<ColumnInfo>> ValidateCreateSql(std::string create_sql) {
    ASSIGN_OR_RETURN(const TextRows old_layout, DescribeLayout());
    RETURN_IF_ERROR(RunSql("SAVEPOINT wakedb_validation"));
    RETURN_IF_ERROR(EditSchema(
        fmt::format("DELETE FROM {}.sqlite_master WHERE tbl_name = ? COLLATE NOCASE", schema_),
        {table_}));
    // The stored text omits TEMP.
    if (schema_ == "temp") create_sql.insert(std::string_view("CREATE").size(), " TEMP");
    RETURN_IF_ERROR(QueryRows(instance_, create_sql));
    ASSIGN_OR_RETURN(const TextRows new_layout, DescribeLayout());
    ASSIGN_OR_RETURN(std::vector<ColumnInfo> columns, ListColumns());
    RETURN_IF_ERROR(
        QueryText(instance_, "ROLLBACK TO wakedb_validation; RELEASE wakedb_validation"));
    if (new_layout == old_layout) return columns;
    return MakeSqlError(
        "SQLITE_ERROR",
        "ALTER COLUMN cannot add, remove or change PRIMARY KEY, AUTOINCREMENT, "
        "UNIQUE or GENERATED on {}.{}: keep them in the new definition, or rebuild the table",
        table_, statement_.column);
  }

  // SQLite reports a schema that it cannot load as corruption. It has just loaded the old one, so
  // the cause is an index that the new definition invalidates, such as a vector index.
  SqlStatus StoreCreateSql(std::string_view create_sql) {
    const SqlStatus status =
        EditSchema(fmt::format("UPDATE {}.sqlite_master SET sql = ?2 WHERE type = "
                               "'table' AND name = ?1 COLLATE NOCASE",
                               schema_),
                   {table_, create_sql});
    if (status || !status.error().message.starts_with("malformed database schema")) return status;
    constexpr std::string_view kCausePrefix = ") - ";
    const std::string_view message = status.error().message;
    const size_t offset = message.find(kCausePrefix);
    if (offset == std::string_view::npos) return status;
    return MakeSqlError("SQLITE_ERROR", "cannot apply ALTER COLUMN to {}.{}: {}", table_,
                        statement_.column, message.substr(offset + kCausePrefix.size()));
  }

  // Runs `sql`, which changes sqlite_master, and makes every connection reload the schema.
  SqlStatus EditSchema(const std::string& sql, std::initializer_list<std::string_view> arguments) {
    return authorizer_.RunTrusted([&] {
      return EditSchemaTable(instance_, schema_, [&]() -> SqlStatus {
        RETURN_IF_ERROR(QueryRows(instance_, sql, arguments));
        return {};
      });
    });
  }

  // Stores the values of `columns` again, which applies their affinity and checks their
  // constraints.
  SqlStatus RewriteValues(std::span<const ColumnInfo> columns) {
    std::vector<std::string> assignments;
    for (const ColumnInfo& column : columns) {
      if (!column.is_generated)
        assignments.push_back(fmt::format("{0} = {0}", QuoteIdentifier(column.name)));
    }
    const int64_t initial_change_count = instance_.GetSharedState().total_change_count;
    // SQLite counts the children of a converted key as repaired, which hides pending violations.
    instance_.CallGuest(kGuestSaveViolationCounts);
    SetHandleOption(instance_, SQLITE_DBCONFIG_ENABLE_TRIGGER, false);
    const auto updated =
        RunSql("UPDATE OR ABORT {} SET {}", qualified_table_, fmt::join(assignments, ", "));
    SetHandleOption(instance_, SQLITE_DBCONFIG_ENABLE_TRIGGER, true);
    if (!updated) {
      return MakeSqlError(updated.error().code, "cannot apply ALTER COLUMN to the rows of {}: {}",
                          table_, updated.error().message);
    }
    instance_.CallGuest(kGuestRestoreViolationCounts);
    const int64_t change_count = instance_.GetSharedState().change_count;
    if (instance_.GetSharedState().total_change_count - initial_change_count == change_count)
      return CheckEveryRowChanged(change_count);
    return MakeSqlError("SQLITE_CONSTRAINT",
                        "ALTER COLUMN {}.{} would change other rows through an ON UPDATE action or "
                        "a temporary trigger: turn foreign keys off, or drop the trigger",
                        table_, statement_.column);
  }

  // In a WITHOUT ROWID table, an UPDATE looks each key up with its new affinity, and skips the row
  // if that changes the key.
  SqlStatus CheckEveryRowChanged(int64_t change_count) {
    ASSIGN_OR_RETURN(
        const auto row_count,
        QueryText(instance_, fmt::format("SELECT count(*) FROM {} NOT INDEXED", qualified_table_)));
    if (row_count == std::to_string(change_count)) return {};
    return MakeSqlError("SQLITE_ERROR",
                        "ALTER COLUMN cannot convert the values of {}.{}, which is in the primary "
                        "key of a WITHOUT ROWID table: rebuild the table",
                        table_, statement_.column);
  }

  // An UPDATE evaluates only the constraints that depend on an assigned column.
  SqlStatus CheckColumnConstraints() {
    for (const std::string_view expression : ListCheckExpressions(statement_.definition)) {
      ASSIGN_OR_RETURN(const TextRows rows,
                       RunSql("SELECT 1 FROM {} NOT INDEXED WHERE NOT {} LIMIT 1", qualified_table_,
                              expression));
      if (rows.empty()) continue;
      return MakeSqlError(
          "SQLITE_CONSTRAINT",
          "cannot apply ALTER COLUMN to the rows of {}: CHECK constraint failed: {}", table_,
          expression);
    }
    return {};
  }

  SqlStatus SetIgnoresChecks(std::string_view value) {
    return authorizer_.RunTrusted([&] {
      return AssignPragma(instance_, *FindPragmaRule("ignore_check_constraints"), value);
    });
  }

  // Rows may already violate a CHECK constraint that the alteration does not affect. For a
  // generated column, the UPDATE can miss an affected one.
  SqlStatus CheckIntegrity(bool is_generated) {
    ASSIGN_OR_RETURN(const auto ignores_checks,
                     QueryText(instance_, "PRAGMA ignore_check_constraints"));
    if (ignores_checks == "0") RETURN_IF_ERROR(CheckColumnConstraints());
    const auto result = [&]() -> SqlResult<std::optional<std::string>> {
      if (!is_generated) RETURN_IF_ERROR(SetIgnoresChecks("1"));
      return QueryText(instance_, fmt::format("PRAGMA {}.integrity_check({})", schema_,
                                              QuoteIdentifier(table_)));
    }();
    if (const SqlStatus restored = SetIgnoresChecks(ignores_checks.value_or("0")); !restored) {
      governor_.RecordFatalError(
          {ErrorCode::kInternal,
           "cannot restore ignore_check_constraints: " + restored.error().message});
      return restored;
    }
    if (!result) return std::unexpected(result.error());
    const std::string message = result->value_or("");
    if (message == "ok") return {};
    return MakeSqlError("SQLITE_CONSTRAINT", "cannot apply ALTER COLUMN to the rows of {}: {}",
                        table_, message);
  }

  // Covers the table and those that reference it. It is empty if foreign keys are off.
  SqlResult<OrphanCounts> CountOrphanRows() {
    static constexpr char kTablesSql[] = R"sql(
        SELECT DISTINCT child.name
        FROM {}.sqlite_master child, pragma_foreign_key_list(child.name, ?2) key
        WHERE child.type = 'table' AND ?1 COLLATE NOCASE IN (child.name, key."table"))sql";
    OrphanCounts counts;
    ASSIGN_OR_RETURN(const auto has_foreign_keys, QueryText(instance_, "PRAGMA foreign_keys"));
    if (has_foreign_keys == "0") return counts;
    ASSIGN_OR_RETURN(const TextRows tables,
                     QueryRows(instance_, fmt::format(kTablesSql, schema_), {table_, schema_}));
    for (const TextRow& table : tables) {
      const SqlResult<TextRows> rows = QueryRows(
          instance_, "SELECT parent, count(*) FROM pragma_foreign_key_check(?, ?) GROUP BY parent",
          {table[0], schema_});
      // SQLite cannot check a key whose parent has no unique index, and ALTER COLUMN can repair it.
      if (!rows && rows.error().message.starts_with("foreign key mismatch")) {
        counts[{table[0], ""}] = 1;
        continue;
      }
      RETURN_IF_ERROR(rows);
      for (const TextRow& row : *rows) {
        if (!absl::SimpleAtoi(row[1], &counts[{table[0], row[0]}])) return MakeSchemaError();
      }
    }
    return counts;
  }

  // One mismatched foreign key prevents the check of all keys of `child_table`, so none of them may
  // use the altered column.
  SqlStatus CheckMismatchedTable(const std::string& child_table) {
    constexpr char kSql[] = R"sql(
        SELECT 1 FROM pragma_foreign_key_list(?1, ?2) key, pragma_table_xinfo(?3, ?2) info
        WHERE info.name = ?4 COLLATE NOCASE AND (
          (?1 = ?3 COLLATE NOCASE AND key."from" = ?4 COLLATE NOCASE) OR
          (key."table" = ?3 COLLATE NOCASE AND ifnull(key."to" = ?4 COLLATE NOCASE, info.pk))))sql";
    ASSIGN_OR_RETURN(const TextRows keys,
                     QueryRows(instance_, kSql, {child_table, schema_, table_, new_name_}));
    if (keys.empty()) return {};
    return MakeSqlError(
        "SQLITE_CONSTRAINT",
        "cannot apply ALTER COLUMN to the rows of {}: a foreign key mismatch in table {} prevents "
        "the check of its FOREIGN KEY constraints: repair it with foreign keys off",
        table_, child_table);
  }

  // SQLite's own counter cancels an updated row's old violation against its new one, and misses
  // those that a parent key's new collation or affinity causes.
  SqlStatus CheckForeignKeys(OrphanCounts old_counts) {
    ASSIGN_OR_RETURN(const OrphanCounts counts, CountOrphanRows());
    for (const auto& [tables, count] : counts) {
      if (tables.second.empty()) RETURN_IF_ERROR(CheckMismatchedTable(tables.first));
      if (count <= old_counts[tables]) continue;
      return MakeSqlError(
          "SQLITE_CONSTRAINT",
          "cannot apply ALTER COLUMN to the rows of {}: FOREIGN KEY constraint failed in table {}",
          table_, tables.first);
    }
    return {};
  }

  Instance& instance_;
  SqlAuthorizer& authorizer_;
  ResourceGovernor& governor_;
  const AlterColumnStatement& statement_;
  const std::string new_name_;
  std::string_view schema_;
  std::string table_;
  std::string qualified_table_;
};

}  // namespace

SqlStatus AlterColumn(SqlConnectionState& connection, const AlterColumnStatement& statement) {
  return RunInSavepoint(connection,
                        [&] { return ColumnAlteration(connection, statement).ApplyChanges(); });
}

}  // namespace wakedb
