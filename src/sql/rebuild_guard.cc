#include "sql/rebuild_guard.h"

#include <absl/strings/match.h>

#include "sql/schema_editor.h"
#include "sql/tokenizer.h"

namespace wakedb {
namespace {

constexpr char kCopyPrefix[] = "__new_";
// Only in the references that a drop has moved, to tell them from deliberate ones. SQLite ignores
// the case, and a rename of the copy replaces them.
constexpr char kMarkedCopyPrefix[] = "__NeW_";

// Whether the two tables differ in the rows of their common columns. False if they have none.
SqlResult<bool> HasOutdatedCopy(Instance& instance, const DroppedTable& table,
                                const std::string& copy_name) {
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
  ASSIGN_OR_RETURN(const TextRows columns,
                   QueryRows(instance, kColumnsSql, {table.name, copy_name, kNumericSql}));
  if (columns.empty() || columns[0][0].empty()) return false;
  ASSIGN_OR_RETURN(
      const TextRows differences,
      QueryRows(instance, fmt::format(kDifferenceSql, columns[0][0], columns[0][1],
                                      QuoteIdentifier(table.name), QuoteIdentifier(copy_name))));
  return !differences.empty();
}

// Whether foreign keys reference the table, and only columns that the copy has too.
SqlResult<bool> HasParentKeysInCopy(Instance& instance, const DroppedTable& table,
                                    const std::string& copy_name) {
  static constexpr char kSql[] = R"sql(
      SELECT 1 WHERE EXISTS (SELECT 1 FROM pragma_table_info(?2, 'main')) AND (
        SELECT min(EXISTS (
          SELECT 1 FROM pragma_table_info(?1, 'main') original, pragma_table_info(?2, 'main') copy
          WHERE original.name = copy.name COLLATE NOCASE AND iif(key."to" ISNULL,
            original.pk = key.seq + 1 AND copy.pk = original.pk, key."to" = copy.name COLLATE NOCASE)))
        FROM main.sqlite_master child, pragma_foreign_key_list(child.name, 'main') key
        WHERE child.type = 'table' AND key."table" = ?1 COLLATE NOCASE))sql";
  ASSIGN_OR_RETURN(const TextRows rows, QueryRows(instance, kSql, {table.name, copy_name}));
  return !rows.empty();
}

// A child key is compared with the affinity and collation of the parent's column, so equal rows do
// not show that the copy has every parent.
SqlStatus CheckCopyMatchesChildRows(Instance& instance, const DroppedTable& table,
                                    const std::string& copy_name) {
  // No PRAGMA shows the collation of a column. The affinity of ANY depends on STRICT.
  static constexpr char kKeysSql[] = R"sql(
      SELECT child.name, min(copy.name),
        group_concat(printf('parent."%w" = +child."%w"', copy.name, key."from"), ' AND ')
      FROM main.sqlite_master child, pragma_foreign_key_list(child.name, 'main') key,
        pragma_table_info(?1, 'main') original, pragma_table_info(?2, 'main') copy
      WHERE child.type = 'table' AND child.name != ?1 COLLATE NOCASE
        AND key."table" = ?1 COLLATE NOCASE AND original.name = copy.name COLLATE NOCASE
        AND iif(key."to" ISNULL, original.pk = key.seq + 1, key."to" = copy.name COLLATE NOCASE)
      GROUP BY child.name, key.id
      HAVING max(upper(original.type) != upper(copy.type) OR upper(copy.type) = 'ANY') OR EXISTS (
        SELECT 1 FROM main.sqlite_master
        WHERE name COLLATE NOCASE IN (?1, ?2) AND instr(upper(sql), 'COLLATE')))sql";
  // The copy may have no index yet. A join gets an automatic one.
  static constexpr char kOrphanSql[] = R"sql(
      SELECT 1 FROM main.{0} child LEFT JOIN main.{1} parent ON {3}
      WHERE parent.{4} ISNULL AND EXISTS (SELECT 1 FROM main.{2} parent WHERE {3}) LIMIT 1)sql";
  ASSIGN_OR_RETURN(const TextRows keys, QueryRows(instance, kKeysSql, {table.name, copy_name}));
  for (const TextRow& key : keys) {
    ASSIGN_OR_RETURN(
        const TextRows orphans,
        QueryRows(instance,
                  fmt::format(kOrphanSql, QuoteIdentifier(key[0]), QuoteIdentifier(copy_name),
                              QuoteIdentifier(table.name), key[2], QuoteIdentifier(key[1]))));
    if (orphans.empty()) continue;
    return MakeSqlError(
        "SQLITE_CONSTRAINT",
        "DROP TABLE {0} would leave rows of table {2} without a parent, because a referenced "
        "column "
        "has another type or collation in its copy {1}. Keep those, or update the rows first",
        table.name, copy_name, key[0]);
  }
  return {};
}

struct TableNaming {
  std::string name;
  // Only for a rename.
  std::optional<std::string> previous_name;
};

// Parses a CREATE TABLE or an ALTER TABLE ... RENAME TO that names no other schema than main.
std::optional<TableNaming> ParseTableNaming(std::string_view sql) {
  Tokenizer tokenizer(sql);
  const Token verb = tokenizer.ReadFirstToken();
  if ((verb != "CREATE" && verb != "ALTER") || tokenizer.ReadToken() != "TABLE") return {};
  Token name = tokenizer.ReadToken();
  Token next = tokenizer.ReadToken();
  if (name == "IF" && next == "NOT" && tokenizer.ReadToken() == "EXISTS") {
    name = tokenizer.ReadToken();
    next = tokenizer.ReadToken();
  }
  if (next == ".") {
    if (!absl::EqualsIgnoreCase(name.GetIdentifier(), "main")) return {};
    name = tokenizer.ReadToken();
    next = tokenizer.ReadToken();
  }
  if (verb == "CREATE") return TableNaming{name.GetIdentifier(), std::nullopt};
  if (next != "RENAME" || tokenizer.ReadToken() != "TO") return {};
  return TableNaming{tokenizer.ReadToken().GetIdentifier(), name.GetIdentifier()};
}

bool UsesLegacyAlterTable(const SessionPragmas& pragmas) {
  return std::ranges::any_of(pragmas.GetValues(),
                             [](const auto& value) { return value.first == "legacy_alter_table"; });
}

// Returns a row for each foreign key that DropRebuiltTable() has moved to the copy: the child
// table, and the condition for a complete child key.
SqlResult<TextRows> ListKeysToCopy(Instance& instance, const std::string& copy_name) {
  static constexpr char kSql[] = R"sql(
      SELECT child.name, group_concat(printf('"%w" NOTNULL', key."from"), ' AND ')
      FROM main.sqlite_master child, pragma_foreign_key_list(child.name, 'main') key
      WHERE child.type = 'table' AND key."table" = ?1 COLLATE NOCASE AND instr(key."table", ?2) = 1
      GROUP BY child.name, key.id)sql";
  return QueryRows(instance, kSql, {copy_name, kMarkedCopyPrefix});
}

SqlResult<bool> HasSchemaObject(Instance& instance, const std::string& name) {
  ASSIGN_OR_RETURN(const TextRows rows,
                   QueryRows(instance,
                             "SELECT 1 FROM main.sqlite_master WHERE name = ? COLLATE NOCASE AND "
                             "type != 'trigger' LIMIT 1",
                             {name}));
  return !rows.empty();
}

SqlStatus CheckCopyHasNoChildRows(Instance& instance, const std::string& table_name) {
  const std::string copy_name = kCopyPrefix + table_name;
  ASSIGN_OR_RETURN(const TextRows keys, ListKeysToCopy(instance, copy_name));
  for (const TextRow& key : keys) {
    if (absl::EqualsIgnoreCase(key[0], copy_name)) continue;
    ASSIGN_OR_RETURN(
        const TextRows rows,
        QueryRows(
            instance,
            fmt::format("SELECT 1 FROM main.{} WHERE {} AND EXISTS (SELECT 1 FROM main.{}) LIMIT 1",
                        QuoteIdentifier(key[0]), key[1], QuoteIdentifier(copy_name))));
    if (rows.empty()) continue;
    return MakeSqlError("SQLITE_CONSTRAINT",
                        "a new table {0} would leave rows of table {2} without their parents, "
                        "which are in {1}. Run ALTER TABLE {1} RENAME TO {0}, or first run PRAGMA "
                        "foreign_keys = OFF on the same stream and before BEGIN",
                        table_name, copy_name, key[0]);
  }
  return {};
}

using ParentFilter = absl::FunctionRef<bool(const std::string& parent_name)>;

// Returns `create_sql` with `new_parent_name` in each REFERENCES clause that `is_selected` accepts.
std::string ReplaceParentNames(std::string_view create_sql, ParentFilter is_selected,
                               const std::string& new_parent_name) {
  std::string result;
  size_t copied_size = 0;
  Tokenizer tokenizer(create_sql);
  for (Token token = tokenizer.ReadToken(); !token.text.empty(); token = tokenizer.ReadToken()) {
    if (token != "REFERENCES") continue;
    const Token parent = tokenizer.ReadToken();
    if (parent.text.empty() || !is_selected(parent.GetIdentifier())) continue;
    const size_t offset = parent.text.data() - create_sql.data();
    result += create_sql.substr(copied_size, offset - copied_size);
    result += QuoteIdentifier(new_parent_name);
    copied_size = offset + parent.text.size();
  }
  return result.append(create_sql.substr(copied_size));
}

// Unlike a rename, this changes no table's name, and can select among the references to one table.
SqlStatus MoveReferences(Instance& instance, ParentFilter is_selected,
                         const std::string& new_parent_name) {
  static constexpr char kTablesSql[] = R"sql(
      SELECT rowid, sql FROM main.sqlite_master
      WHERE type = 'table' AND rootpage > 0 AND instr(upper(sql), 'REFERENCES'))sql";
  ASSIGN_OR_RETURN(const TextRows tables, QueryRows(instance, kTablesSql));
  return EditSchemaTable(instance, "main", [&]() -> SqlStatus {
    for (const TextRow& table : tables) {
      const std::string create_sql = ReplaceParentNames(table[1], is_selected, new_parent_name);
      if (create_sql == table[1]) continue;
      RETURN_IF_ERROR(QueryRows(instance, "UPDATE main.sqlite_master SET sql = ?2 WHERE rowid = ?1",
                                {table[0], create_sql}));
    }
    return {};
  });
}

// Otherwise the rebuild would stop after its drop.
SqlStatus CheckCopyCanBeRenamed(Instance& instance, const std::string& table_name) {
  const std::string table = QuoteIdentifier(table_name);
  const std::string copy = QuoteIdentifier(kCopyPrefix + table_name);
  auto renamed = QueryText(
      instance, fmt::format("SAVEPOINT wakedb_validation; ALTER TABLE main.{} RENAME TO {}; "
                            "ROLLBACK TO wakedb_validation; RELEASE wakedb_validation",
                            copy, table));
  if (!renamed && renamed.error().code == "SQLITE_ERROR") {
    renamed.error().message.insert(
        0, fmt::format("after DROP TABLE {}, its copy {} could not be renamed: ", table, copy));
  }
  RETURN_IF_ERROR(renamed);
  return {};
}

}  // namespace

SqlResult<DropMode> SelectDropMode(Instance& instance, const DroppedTable& table,
                                   DropConditions conditions) {
  const std::string copy_name = kCopyPrefix + table.name;
  bool has_parent_keys = false;
  bool is_outdated = false;
  if (table.schema == "main" && conditions.enforces_foreign_keys) {
    ASSIGN_OR_RETURN(has_parent_keys, HasParentKeysInCopy(instance, table, copy_name));
  }
  if (table.schema == "main" && (has_parent_keys || conditions.requires_current_copy)) {
    ASSIGN_OR_RETURN(is_outdated, HasOutdatedCopy(instance, table, copy_name));
  }
  if (is_outdated && conditions.requires_current_copy) {
    return MakeSqlError(
        "SQLITE_CONSTRAINT",
        "DROP TABLE {0} would lose the writes that its copy {1} lacks. Run DROP TABLE {1}, and "
        "rebuild the table in one transaction, as drizzle-kit's dialect \"turso\" does",
        table.name, copy_name);
  }
  if (has_parent_keys && !is_outdated) {
    RETURN_IF_ERROR(CheckCopyMatchesChildRows(instance, table, copy_name));
    return DropMode::kReplaceWithCopy;
  }
  if (conditions.enforces_foreign_keys) RETURN_IF_ERROR(CheckDropKeepsOtherTables(instance, table));
  return DropMode::kDefault;
}

SqlStatus DropRebuiltTable(Instance& instance, SqlAuthorizer& authorizer,
                           const std::string& table_name) {
  // Unlike the PRAGMA, this also works in a transaction.
  SetHandleOption(instance, SQLITE_DBCONFIG_ENABLE_FKEY, false);
  const auto dropped = QueryText(instance, "DROP TABLE main." + QuoteIdentifier(table_name));
  SetHandleOption(instance, SQLITE_DBCONFIG_ENABLE_FKEY, true);
  RETURN_IF_ERROR(dropped);
  RETURN_IF_ERROR(CheckCopyCanBeRenamed(instance, table_name));
  const auto is_dropped_table = [&](const std::string& parent_name) {
    return absl::EqualsIgnoreCase(parent_name, table_name);
  };
  return authorizer.RunTrusted(
      [&] { return MoveReferences(instance, is_dropped_table, kMarkedCopyPrefix + table_name); });
}

SqlResult<std::optional<std::string>> FindRecreatedTable(Instance& instance, std::string_view sql,
                                                         const SessionPragmas& pragmas) {
  // This spares most schemas the compilation of a PRAGMA for each table.
  static constexpr char kMentionSql[] =
      "SELECT 1 FROM main.sqlite_master WHERE instr(lower(sql), ?) LIMIT 1";
  const std::optional<TableNaming> naming = ParseTableNaming(sql);
  if (!naming) return std::nullopt;
  const std::string copy_name = kCopyPrefix + naming->name;
  const std::optional<std::string>& previous_name = naming->previous_name;
  if (previous_name && absl::EqualsIgnoreCase(*previous_name, copy_name) &&
      (pragmas.EnforcesForeignKeys() || !UsesLegacyAlterTable(pragmas)))
    return std::nullopt;
  ASSIGN_OR_RETURN(const TextRows mentions, QueryRows(instance, kMentionSql, {kCopyPrefix}));
  if (mentions.empty()) return std::nullopt;
  ASSIGN_OR_RETURN(const bool is_name_used, HasSchemaObject(instance, naming->name));
  if (is_name_used) return std::nullopt;
  if (previous_name) {
    ASSIGN_OR_RETURN(const bool is_in_main, HasSchemaObject(instance, *previous_name));
    if (!is_in_main) return std::nullopt;
  }
  ASSIGN_OR_RETURN(const TextRows keys, ListKeysToCopy(instance, copy_name));
  if (keys.empty()) return std::nullopt;
  return naming->name;
}

SqlStatus RestoreReferences(Instance& instance, const std::string& table_name,
                            const SessionPragmas& pragmas) {
  const std::string copy_name = kCopyPrefix + table_name;
  ASSIGN_OR_RETURN(const bool has_copy, HasSchemaObject(instance, copy_name));
  if (has_copy && pragmas.EnforcesForeignKeys())
    RETURN_IF_ERROR(CheckCopyHasNoChildRows(instance, table_name));
  const auto is_marked = [&](const std::string& parent_name) {
    return parent_name.starts_with(kMarkedCopyPrefix) &&
           absl::EqualsIgnoreCase(parent_name, copy_name);
  };
  return MoveReferences(instance, is_marked, table_name);
}

}  // namespace wakedb
