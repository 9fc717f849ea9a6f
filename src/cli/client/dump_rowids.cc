#include "cli/client/dump_rowids.h"

#include "sql/tokenizer.h"

namespace wakedb {
namespace {

struct FullTextIndex {
  std::string name;
  bool is_fts5 = false;
  // Empty unless the index has external content.
  std::string content_table;
  std::string rowid_column = "_rowid_";
};

std::string GetLowerCaseName(Token token) { return absl::AsciiStrToLower(token.GetIdentifier()); }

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
  Token table = tokenizer.ReadToken();
  token = tokenizer.ReadToken();
  if (token == ".") {
    table = tokenizer.ReadToken();
    token = tokenizer.ReadToken();
  }
  for (; token == "(" || token == ","; token = tokenizer.ReadToken()) {
    const std::string column = GetLowerCaseName(tokenizer.ReadToken());
    if (column == "rowid" || column == "_rowid_" || column == "oid") return;
  }
  tables_.insert(GetLowerCaseName(table));
}

// The authorizer resolves views, and reports an INTEGER PRIMARY KEY under its own name.
bool DumpRowids::ReadsNewRowids(LocalDatabase& database, const std::string& sql) const {
  bool reads_new_rowids = false;
  database.SetAuthorizer([&](int action, auto table, auto column) {
    reads_new_rowids |= action == SQLITE_READ && column == "ROWID" &&
                        tables_.contains(absl::AsciiStrToLower(std::string(table.value_or(""))));
    return SQLITE_OK;
  });
  const bool is_valid = database.ExecuteSql(sql).has_value();
  database.SetAuthorizer(nullptr);
  return is_valid && reads_new_rowids;
}

Status DumpRowids::CheckFullTextIndexes(LocalDatabase& database) const {
  std::vector<FullTextIndex> indexes;
  const auto add_index = [&](std::span<const ValueView> row) {
    const auto get_text = [&](size_t column) {
      const auto* text =
          column < row.size() ? std::get_if<std::string_view>(&row[column]) : nullptr;
      return text != nullptr ? *text : "";
    };
    indexes.push_back(ParseDefinition(get_text(0), get_text(1)));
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
        tables_.contains(absl::AsciiStrToLower(name) + (is_fts5 ? "_data" : "_segdir"));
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
      return MakeError(ErrorCode::kInvalidArgument, "cannot check full-text index {:?}: {}", name,
                       status.error().message);
    }
    return MakeError(ErrorCode::kInvalidArgument,
                     "full-text index {0:?} does not match {1:?}, whose rowids the dump omits: use "
                     "`.dump --preserve-rowids`, or append `PRAGMA writable_schema = RESET; INSERT "
                     "INTO {2}({2}) VALUES ('rebuild');`",
                     name, content_table, quoted_name);
  }
  return {};
}

}  // namespace wakedb
