#include "cli/client/dump_rowids.h"

#include "sql/qualified_name.h"
#include "sql/tokenizer.h"

namespace wakedb {
namespace {

struct FullTextIndex {
  std::string name;
  bool is_fts5 = false;
  // Empty unless the index has external content.
  std::string content_table;
  std::string rowid_column = "rowid";
};

std::string GetLowerCaseName(Token token) { return absl::AsciiStrToLower(token.GetIdentifier()); }

// Returns 0 unless `column` is a name of the rowid.
int GetAliasBit(std::string_view column) {
  const Token name{column};
  return name == "ROWID" ? 1 : name == "_ROWID_" ? 2 : name == "OID" ? 4 : 0;
}

std::string_view GetText(std::span<const ValueView> row, size_t column) {
  const auto* text = column < row.size() ? std::get_if<std::string_view>(&row[column]) : nullptr;
  return text != nullptr ? *text : "";
}

FullTextIndex ParseDefinition(std::string_view name, std::string_view sql) {
  FullTextIndex index{.name = std::string(name)};
  Tokenizer tokenizer(sql);
  Token token = tokenizer.ReadToken();
  while (!token.text.empty() && token != "USING") token = tokenizer.ReadToken();
  const std::string module = GetLowerCaseName(tokenizer.ReadToken());
  index.is_fts5 = module == "fts5";
  if (!index.is_fts5 && module != "fts4") return index;
  for (Token key; !token.text.empty(); key = std::exchange(token, tokenizer.ReadToken())) {
    if (token != "=") continue;
    // FTS5 accepts any prefix of an option's name.
    const std::string option = GetLowerCaseName(key);
    const std::string value = Tokenizer(tokenizer).ReadToken().GetIdentifier();
    if (std::string_view("content").starts_with(option)) {
      index.content_table = value == "," || value == ")" ? "" : value;
    } else if (std::string_view("content_rowid").starts_with(option)) {
      index.rowid_column = value;
    }
  }
  return index;
}

}  // namespace

void DumpRowids::RecordStatement(std::string_view sql) {
  Tokenizer tokenizer(sql);
  Token token = tokenizer.ReadFirstToken();
  if (token != "INSERT" && token != "REPLACE") return;
  while (!token.text.empty() && token != "INTO") token = tokenizer.ReadToken();
  const auto [schema, table, next] = ReadQualifiedName(tokenizer);
  int aliases = 0;
  for (token = next; token == "(" || token == ","; token = tokenizer.ReadToken())
    aliases |= GetAliasBit(tokenizer.ReadToken().GetUnquotedText());
  inserted_aliases_[GetLowerCaseName(table)].insert(aliases);
}

bool DumpRowids::HasNewRowids(LocalDatabase& database, const std::string& table) const {
  const auto inserts = inserted_aliases_.find(table);
  if (inserts == inserted_aliases_.end()) return false;
  int column_aliases = 0;
  const SqlStatus status = database.ExecuteSql(
      fmt::format("PRAGMA main.table_xinfo({})", QuoteIdentifier(table)),
      [&](std::span<const ValueView> row) { column_aliases |= GetAliasBit(GetText(row, 1)); });
  return !status || std::ranges::any_of(inserts->second, [&](int aliases) {
    return (aliases & ~column_aliases) == 0;
  });
}

// The authorizer resolves views, and reports an INTEGER PRIMARY KEY under its own name.
bool DumpRowids::ReadsNewRowids(LocalDatabase& database, const std::string& sql) const {
  std::vector<std::string> tables;
  database.SetAuthorizer([&](int action, auto table, auto column) {
    if (action == SQLITE_READ && column == "ROWID")
      tables.push_back(absl::AsciiStrToLower(std::string(table.value_or(""))));
    return SQLITE_OK;
  });
  const bool is_valid = database.ExecuteSql(sql).has_value();
  database.SetAuthorizer(nullptr);
  return is_valid && std::ranges::any_of(tables, [&](const std::string& table) {
           return HasNewRowids(database, table);
         });
}

Status DumpRowids::CheckFullTextIndexes(LocalDatabase& database) const {
  std::vector<FullTextIndex> indexes;
  const auto add_index = [&](std::span<const ValueView> row) {
    indexes.push_back(ParseDefinition(GetText(row, 0), GetText(row, 1)));
  };
  // A script can leave query_only set, and the check is an INSERT.
  if (const SqlStatus status =
          database.ExecuteSql("PRAGMA query_only = OFF; SELECT name, sql FROM main.sqlite_schema "
                              "WHERE type = 'table' AND NOT ifnull(rootpage, 0)",
                              add_index);
      !status) {
    return MakeError(ErrorCode::kInvalidArgument, "{}", status.error().message);
  }
  for (const auto& [name, is_fts5, content_table, rowid_column] : indexes) {
    const bool is_copied =
        inserted_aliases_.contains(absl::AsciiStrToLower(name) + (is_fts5 ? "_data" : "_segdir"));
    if (content_table.empty() || !is_copied ||
        !ReadsNewRowids(
            database, fmt::format("SELECT t.{} FROM main.{} AS t LIMIT 0",
                                  QuoteIdentifier(rowid_column), QuoteIdentifier(content_table)))) {
      continue;
    }
    const std::string quoted_name = QuoteIdentifier(name);
    const SqlStatus status = database.ExecuteSql(
        is_fts5 ? fmt::format("INSERT INTO main.{0}({0}, rank) VALUES ('integrity-check', 1)",
                              quoted_name)
                : fmt::format("INSERT INTO main.{0}({0}) VALUES ('integrity-check')", quoted_name));
    if (status) continue;
    if (status.error().code != "SQLITE_CORRUPT") {
      return MakeError(ErrorCode::kInvalidArgument,
                       "cannot compare full-text index {:?} with {:?}, whose rowids the dump omits "
                       "({}): use `.dump --preserve-rowids`, or import the SQLite file",
                       name, content_table, status.error().message);
    }
    return MakeError(
        ErrorCode::kInvalidArgument,
        "full-text index {0:?} does not match {1:?}, whose rowids the dump omits: use "
        "`.dump --preserve-rowids`, or import the SQLite file. If the index should have "
        "every row, you can instead append `PRAGMA writable_schema = RESET; INSERT INTO "
        "{2}({2}) VALUES ('rebuild');`",
        name, content_table, quoted_name);
  }
  return {};
}

}  // namespace wakedb
