#include "sql/migration/migration_writes.h"

#include "sql/tokenizer.h"

namespace wakedb {
namespace {

using TableWrites = MigrationWrites::TableWrites;
using WritesByTable = MigrationWrites::WritesByTable;

std::string GetName(Token token) { return absl::AsciiStrToLower(token.GetIdentifier()); }

Token PeekToken(Tokenizer tokenizer) { return tokenizer.ReadToken(); }

bool ConsumeKeyword(Tokenizer& tokenizer, std::string_view keyword) {
  return PeekToken(tokenizer) == keyword && !tokenizer.ReadToken().text.empty();
}

// Skips the name of a schema.
std::string ReadTableName(Tokenizer& tokenizer) {
  const Token name = tokenizer.ReadToken();
  return GetName(ConsumeKeyword(tokenizer, ".") ? tokenizer.ReadToken() : name);
}

// Whether `first` occurs, followed by `second` if that is not empty.
bool HasKeywords(std::string_view sql, std::string_view first, std::string_view second = "") {
  Tokenizer tokenizer(sql);
  for (Token token = tokenizer.ReadToken(); !token.text.empty(); token = tokenizer.ReadToken()) {
    if (token == first && (second.empty() || PeekToken(tokenizer) == second)) return true;
  }
  return false;
}

// `tokenizer` follows SET. It also takes what follows a comma in the statement's later clauses.
void AddAssignedColumns(Tokenizer tokenizer, TableWrites& writes) {
  int depth = 0;
  bool is_target = true;
  for (Token token = tokenizer.ReadToken(); !token.EndsStatement(); token = tokenizer.ReadToken()) {
    if (token == "(" || token == ")") {
      depth += token == "(" ? 1 : -1;
    } else if (depth == 0 && (token == "," || token == "=")) {
      is_target = token == ",";
    } else if (is_target) {
      const std::string name = GetName(token);
      writes.updates_any_column |= name == "rowid" || name == "oid" || name == "_rowid_";
      writes.updated_columns.insert(name);
    }
  }
}

// Adds the writes of a statement, or of a trigger's body. Apart from REPLACE, the keywords that it
// looks for cannot be names.
void AddRowWrites(Tokenizer tokenizer, WritesByTable& writes) {
  TableWrites* target = nullptr;
  Token previous;
  for (Token token = tokenizer.ReadToken(); !token.text.empty();
       previous = token, token = tokenizer.ReadToken()) {
    if (token == "INTO") {
      target = &writes[ReadTableName(tokenizer)];
      target->has_insert = true;
      target->has_replace |= previous == "REPLACE";
    } else if (token == "DELETE" && ConsumeKeyword(tokenizer, "FROM")) {
      writes[ReadTableName(tokenizer)].has_delete = true;
    } else if (token == "UPDATE" && PeekToken(tokenizer) != "SET") {
      const bool replaces = ConsumeKeyword(tokenizer, "OR") && tokenizer.ReadToken() == "REPLACE";
      target = &writes[ReadTableName(tokenizer)];
      target->has_replace |= replaces;
    } else if (token == "SET" && target != nullptr) {
      AddAssignedColumns(tokenizer, *target);
    }
  }
}

bool HasUpdate(const TableWrites& writes) {
  return writes.updates_any_column || !writes.updated_columns.empty();
}

bool FiresEvent(const TableWrites& writes, std::string_view event) {
  if (event == "insert") return writes.has_insert;
  return event == "update" ? HasUpdate(writes) : writes.has_delete || writes.has_replace;
}

}  // namespace

void TableWrites::AddWrites(const TableWrites& other) {
  has_insert |= other.has_insert;
  has_delete |= other.has_delete;
  has_replace |= other.has_replace;
  has_drop |= other.has_drop;
  updates_any_column |= other.updates_any_column;
  renames_column |= other.renames_column;
  updated_columns.insert(other.updated_columns.begin(), other.updated_columns.end());
}

void MigrationWrites::AddStatement(std::string_view sql) {
  Tokenizer tokenizer(sql);
  const Token keyword = tokenizer.ReadFirstToken();
  if (keyword == "CREATE") {
    if (!ConsumeKeyword(tokenizer, "TEMP")) ConsumeKeyword(tokenizer, "TEMPORARY");
    if (ConsumeKeyword(tokenizer, "TRIGGER")) AddTrigger(tokenizer.GetRemaining());
  } else if (keyword == "DROP") {
    if (!ConsumeKeyword(tokenizer, "TABLE")) return;
    if (ConsumeKeyword(tokenizer, "IF")) ConsumeKeyword(tokenizer, "EXISTS");
    writes_[ReadTableName(tokenizer)].has_drop = true;
  } else if (keyword == "ALTER") {
    if (ConsumeKeyword(tokenizer, "TABLE")) AddAlteration(tokenizer.GetRemaining());
  } else {
    AddRowWrites(Tokenizer(sql), writes_);
  }
}

// `sql` follows the keyword TRIGGER.
void MigrationWrites::AddTrigger(std::string_view sql) {
  Tokenizer tokenizer(sql);
  Trigger& trigger = triggers_.emplace_back();
  for (Token token = tokenizer.ReadToken(); !token.EndsStatement() && token != "ON";
       token = tokenizer.ReadToken()) {
    if (token == "INSERT" || token == "UPDATE" || token == "DELETE") trigger.event = GetName(token);
  }
  trigger.table = ReadTableName(tokenizer);
  AddRowWrites(tokenizer, trigger.writes);
}

// `sql` follows ALTER TABLE.
void MigrationWrites::AddAlteration(std::string_view sql) {
  Tokenizer tokenizer(sql);
  const std::string table = ReadTableName(tokenizer);
  if (ConsumeKeyword(tokenizer, "RENAME")) {
    if (ConsumeKeyword(tokenizer, "TO")) {
      renames_.emplace(table, ReadTableName(tokenizer));
    } else {
      writes_[table].renames_column = true;
    }
    return;
  }
  const Token action = tokenizer.ReadToken();
  const bool has_value = HasKeywords(sql, "DEFAULT") || HasKeywords(sql, "AS");
  if (action == "ADD" && !(has_value && HasKeywords(sql, "REFERENCES"))) return;
  // ALTER COLUMN can change the values of older rows, a reference or an affinity. After DROP
  // COLUMN, another column can take the name of a parent key. The column is one of these two
  // tokens.
  for (int index = 0; index < 2; ++index)
    writes_[table].updated_columns.insert(GetName(tokenizer.ReadToken()));
  // ALTER COLUMN can also rename the column.
  writes_[table].renames_column |= action == "ALTER";
}

WritesByTable MigrationWrites::ExpandWrites(
    const std::map<std::string, std::string>& sql_by_table) const {
  WritesByTable writes = writes_;
  for (WritesByTable previous; previous != writes;) {
    previous = writes;
    for (const auto& [old_name, new_name] : renames_) {
      writes[old_name].AddWrites(writes[new_name]);
      writes[new_name] = writes[old_name];
    }
    // The conflict clauses of a dropped table are unknown.
    for (auto& [name, table] : writes)
      table.has_replace |= table.has_drop && (table.has_insert || HasUpdate(table));
    for (const auto& [name, sql] : sql_by_table) {
      const auto entry = writes.find(absl::AsciiStrToLower(name));
      if (entry == writes.end()) continue;
      TableWrites& table = entry->second;
      table.has_replace |=
          (table.has_insert || HasUpdate(table)) && HasKeywords(sql, "CONFLICT", "REPLACE");
      // A generated column changes with its inputs.
      table.updates_any_column |=
          HasUpdate(table) && (table.renames_column || HasKeywords(sql, "AS"));
    }
    for (const Trigger& trigger : triggers_) {
      const auto cause = writes.find(trigger.table);
      if (cause == writes.end() || !FiresEvent(cause->second, trigger.event)) continue;
      for (const auto& [name, added] : trigger.writes) {
        writes[name].AddWrites(added);
        // A statement's conflict policy overrides those of its triggers.
        writes[name].has_replace |= cause->second.has_replace;
      }
    }
  }
  return writes;
}

std::set<std::string> MigrationWrites::SelectChildTables(
    const std::map<std::string, std::string>& sql_by_table,
    const std::vector<ForeignKeyColumn>& columns) const {
  WritesByTable writes = ExpandWrites(sql_by_table);
  const auto updates_column = [](const TableWrites& table, const std::string& column) {
    return table.updates_any_column ||
           table.updated_columns.contains(absl::AsciiStrToLower(column));
  };
  std::set<std::string> child_tables;
  for (const ForeignKeyColumn& column : columns) {
    const std::string parent_name = absl::AsciiStrToLower(column.parent_table);
    const TableWrites& parent = writes[parent_name];
    const TableWrites& child = writes[absl::AsciiStrToLower(column.child_table)];
    // With legacy_alter_table, a reference does not follow its table to a new name.
    if (child.has_insert || updates_column(child, column.child_column) || parent.has_delete ||
        parent.has_replace || parent.has_drop || updates_column(parent, column.parent_column) ||
        renames_.contains(parent_name)) {
      child_tables.insert(column.child_table);
    }
  }
  return child_tables;
}

}  // namespace wakedb
