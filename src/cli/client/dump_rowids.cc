#include "cli/client/dump_rowids.h"

#include <map>
#include <set>

#include "sql/qualified_name.h"
#include "sql/tokenizer.h"

namespace wakedb {
namespace {

constexpr char kRemedy[] = "use `.dump --preserve-rowids`, or import the SQLite file";

// A row of sqlite_schema. Its names are in lower case.
struct SchemaObject {
  std::string type;
  std::string name;
  std::string table;
  std::string sql;
  // Empty unless it is a virtual table.
  std::string module;
  // Set if a full-text index does not store its rows. Empty if no table does.
  std::optional<std::string> content_table;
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

void ParseVirtualTable(SchemaObject& table) {
  Tokenizer tokenizer(table.sql);
  if (tokenizer.ReadToken() != "CREATE" || tokenizer.ReadToken() != "VIRTUAL") return;
  Token token = tokenizer.ReadToken();
  while (!token.text.empty() && token != "USING") token = tokenizer.ReadToken();
  table.module = GetLowerCaseName(tokenizer.ReadToken());
  if (table.module != "fts5" && table.module != "fts4") return;
  for (Token key; !token.text.empty(); key = std::exchange(token, tokenizer.ReadToken())) {
    if (token != "=") continue;
    // FTS5 accepts any prefix of an option's name.
    const std::string option = GetLowerCaseName(key);
    const std::string value = Tokenizer(tokenizer).ReadToken().GetIdentifier();
    if (std::string_view("content").starts_with(option)) {
      table.content_table = value == "," || value == ")" ? "" : value;
    } else if (std::string_view("content_rowid").starts_with(option)) {
      table.rowid_column = value;
    }
  }
}

// Returns the tables that the trigger's statements write with NEW or OLD and one of `aliases`.
std::set<std::string> FindRowidTargets(std::string_view trigger_sql, int aliases) {
  std::set<std::string> targets;
  std::string target;
  Tokenizer tokenizer(trigger_sql);
  Token token = tokenizer.ReadToken();
  while (!token.text.empty() && token != "BEGIN") token = tokenizer.ReadToken();
  for (; !token.text.empty(); token = tokenizer.ReadToken()) {
    Tokenizer lookahead = tokenizer;
    const Token name{token.GetUnquotedText()};
    if (token == ";") {
      target.clear();
    } else if (target.empty() && (token == "INTO" || token == "UPDATE" || token == "DELETE")) {
      Token table = lookahead.ReadToken();
      if (table == "OR") lookahead.ReadToken();
      if (table == "OR" || table == "FROM") table = lookahead.ReadToken();
      target = GetLowerCaseName(table);
    } else if (!target.empty() && (name == "NEW" || name == "OLD") &&
               lookahead.ReadToken() == "." &&
               (GetAliasBit(lookahead.ReadToken().GetUnquotedText()) & aliases) != 0) {
      targets.insert(target);
    }
  }
  return targets;
}

// The checks of one loaded dump.
class RowidChecker {
 public:
  using InsertedAliases = absl::flat_hash_map<std::string, absl::flat_hash_set<int>>;

  RowidChecker(LocalDatabase& database, const InsertedAliases& inserted_aliases)
      : database_(database), inserted_aliases_(inserted_aliases) {}

  Status CheckSchema(const absl::flat_hash_set<std::string>& late_names) {
    RETURN_IF_ERROR(LoadSchema());
    if (renumbered_tables_.empty()) return {};
    for (const auto& [name, table] : tables_) {
      if (!IsCopiedIndex(table)) continue;
      RETURN_IF_ERROR(HasExternalContent(table) ? CheckExternalContent(table) : CheckOwner(table));
    }
    for (const SchemaObject& object : definitions_) {
      if (!late_names.contains(object.name)) continue;
      RETURN_IF_ERROR(object.type == "view" ? CheckView(object) : CheckTrigger(object));
    }
    return {};
  }

 private:
  static bool HasExternalContent(const SchemaObject& table) {
    return !table.content_table.value_or("").empty();
  }

  static Status RefuseCopies(std::string_view cause) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{}: {}. If the rowids do not matter, give --accept-new-rowids", cause,
                     kRemedy);
  }

  Status LoadSchema() {
    const auto add_object = [&](std::span<const ValueView> row) {
      SchemaObject object{std::string(GetText(row, 0)), std::string(GetText(row, 1)),
                          std::string(GetText(row, 2)), std::string(GetText(row, 3))};
      ParseVirtualTable(object);
      if (object.type == "table") tables_[object.name] = object;
      if (object.type == "view" || object.type == "trigger") definitions_.push_back(object);
    };
    // A script can leave query_only set, and the check of a full-text index is an INSERT.
    if (const SqlStatus status = database_.ExecuteSql(
            "PRAGMA query_only = OFF; "
            "SELECT type, lower(name), lower(tbl_name), sql FROM main.sqlite_schema",
            add_object);
        !status) {
      return MakeError(ErrorCode::kInvalidArgument, "{}", status.error().message);
    }
    for (const auto& [name, table] : tables_) {
      if (table.module.empty() && !name.starts_with("sqlite_")) AddOrdinaryTable(name);
    }
    return {};
  }

  void AddOrdinaryTable(const std::string& name) {
    const std::string quoted_name = QuoteIdentifier(name);
    if (!HasRows(fmt::format("SELECT 1 FROM pragma_table_list('{}') WHERE "
                             "schema = 'main' AND type = 'table' AND NOT wr",
                             absl::StrReplaceAll(name, {{"'", "''"}})))) {
      return;
    }
    int aliases = GetAliasBit("rowid") | GetAliasBit("_rowid_") | GetAliasBit("oid");
    std::ignore = database_.ExecuteSql(
        fmt::format("PRAGMA main.table_xinfo({})", quoted_name),
        [&](std::span<const ValueView> row) { aliases &= ~GetAliasBit(GetText(row, 1)); });
    if (aliases == 0) return;
    const char* alias = "";
    for (const char* candidate : {"rowid", "_rowid_", "oid"}) {
      if ((aliases & GetAliasBit(candidate)) != 0) alias = candidate;
    }
    const std::string query = fmt::format("SELECT {} FROM main.{}", alias, quoted_name);
    rowid_queries_[name] = query;
    const auto inserts = inserted_aliases_.find(name);
    if (inserts != inserted_aliases_.end() && FindReads(query).rowid_tables.contains(name) &&
        std::ranges::any_of(inserts->second, [&](int listed) { return (listed & aliases) == 0; })) {
      renumbered_tables_[name] = aliases;
    }
  }

  // False after an error.
  bool HasRows(const std::string& query) {
    bool has_rows = false;
    return database_.ExecuteSql(query + " LIMIT 1", [&](std::span<const ValueView>) {
      has_rows = true;
    }) && has_rows;
  }

  struct Reads {
    std::set<std::string> tables;
    // Those whose implicit rowid the query reads.
    std::set<std::string> rowid_tables;
  };

  // The authorizer resolves views, and reports an INTEGER PRIMARY KEY under its own name.
  Reads FindReads(const std::string& query) {
    Reads reads;
    database_.SetAuthorizer([&](int action, auto table, auto column) {
      if (action != SQLITE_READ) return SQLITE_OK;
      const std::string name = absl::AsciiStrToLower(std::string(table.value_or("")));
      reads.tables.insert(name);
      if (column == "ROWID") reads.rowid_tables.insert(name);
      return SQLITE_OK;
    });
    const bool is_valid = database_.ExecuteSql("EXPLAIN " + query).has_value();
    database_.SetAuthorizer(nullptr);
    return is_valid ? reads : Reads();
  }

  // Whether `table` has no rows of its own, and the dump has written its shadow tables.
  bool IsCopiedIndex(const SchemaObject& table) const {
    if (table.module.starts_with("rtree") || table.module == "geopoly")
      return inserted_aliases_.contains(table.name + "_rowid");
    return table.content_table &&
           inserted_aliases_.contains(table.name + (table.module == "fts5" ? "_data" : "_segdir"));
  }

  // A contentless FTS4 table cannot be scanned.
  static std::string MakeRowidQuery(const SchemaObject& index) {
    const bool is_scannable = index.module != "fts4" || !index.content_table;
    return "SELECT rowid FROM main." +
           QuoteIdentifier(index.name + (is_scannable ? "" : "_docsize"));
  }

  // Whether the virtual table has exactly the rowids of the ordinary one.
  bool HasSameRowids(const SchemaObject& index, const std::string& table) {
    // The first comparison needs only the table's B-tree, and rules out most tables.
    return HasRows(
        fmt::format("SELECT 1 WHERE CASE WHEN (SELECT count(*) FROM ({0})) = {2} "
                    "THEN NOT EXISTS ({0} EXCEPT {1}) END",
                    rowid_queries_.at(table), MakeRowidQuery(index), CountRows(index)));
  }

  // Returns -1 if the virtual table cannot be scanned.
  int64_t CountRows(const SchemaObject& index) {
    const auto [entry, is_new] = row_counts_.try_emplace(index.name, -1);
    if (!is_new) return entry->second;
    std::ignore =
        database_.ExecuteSql(fmt::format("SELECT count(*) FROM ({})", MakeRowidQuery(index)),
                             [&](std::span<const ValueView> row) {
                               if (const auto* count = std::get_if<int64_t>(row.data()))
                                 entry->second = *count;
                             });
    return entry->second;
  }

  // No definition says whose rowids a contentless index or an R*Tree has.
  Status CheckOwner(const SchemaObject& index) {
    if (CountRows(index) == 0) return {};
    for (const auto& [table, query] : rowid_queries_) {
      if (HasSameRowids(index, table)) return {};
    }
    return RefuseCopies(fmt::format(
        "index {:?} matches the rowids of no table, and the dump omits those of table {:?}{}",
        index.name, renumbered_tables_.begin()->first,
        renumbered_tables_.size() > 1 ? " and others" : ""));
  }

  // Whether the values of `name` may be old rowids of the renumbered `table`.
  bool MayHaveOldRowids(const std::string& name, const std::string& table) {
    const auto entry = tables_.find(name);
    if (name == table || entry == tables_.end() || HasExternalContent(entry->second)) return false;
    if (entry->second.module.empty()) return HasRows("SELECT 1 FROM main." + QuoteIdentifier(name));
    return CountRows(entry->second) != 0 && !HasSameRowids(entry->second, table);
  }

  Status CheckTrigger(const SchemaObject& trigger) {
    const auto source = renumbered_tables_.find(trigger.table);
    if (source == renumbered_tables_.end()) return {};
    for (const std::string& target : FindRowidTargets(trigger.sql, source->second)) {
      if (!MayHaveOldRowids(target, trigger.table)) continue;
      return RefuseCopies(
          fmt::format("trigger {:?} relates table {:?} to the rowids of table {:?}, which the dump "
                      "omits",
                      trigger.name, target, trigger.table));
    }
    return {};
  }

  Status CheckView(const SchemaObject& view) {
    const Reads reads = FindReads("SELECT * FROM main." + QuoteIdentifier(view.name));
    for (const std::string& table : reads.rowid_tables) {
      if (!renumbered_tables_.contains(table)) continue;
      for (const std::string& other : reads.tables) {
        if (!MayHaveOldRowids(other, table)) continue;
        return RefuseCopies(fmt::format(
            "view {:?} relates table {:?} to the rowids of table {:?}, which the dump omits",
            view.name, other, table));
      }
    }
    return {};
  }

  // An index on stable rowids may deliberately differ from its content table.
  Status CheckExternalContent(const SchemaObject& index) {
    const std::string& content_table = index.content_table.value();
    const Reads reads =
        FindReads(fmt::format("SELECT t.{} FROM main.{} AS t", QuoteIdentifier(index.rowid_column),
                              QuoteIdentifier(content_table)));
    if (std::ranges::none_of(reads.rowid_tables, [&](const std::string& table) {
          return renumbered_tables_.contains(table);
        })) {
      return {};
    }
    const std::string quoted_name = QuoteIdentifier(index.name);
    const SqlStatus status = database_.ExecuteSql(
        index.module == "fts5"
            ? fmt::format("INSERT INTO main.{0}({0}, rank) VALUES ('integrity-check', 1)",
                          quoted_name)
            : fmt::format("INSERT INTO main.{0}({0}) VALUES ('integrity-check')", quoted_name));
    if (status) return {};
    if (status.error().code != "SQLITE_CORRUPT") {
      return MakeError(
          ErrorCode::kInvalidArgument,
          "cannot compare full-text index {:?} with {:?}, whose rowids the dump omits ({}): {}",
          index.name, content_table, status.error().message, kRemedy);
    }
    return MakeError(ErrorCode::kInvalidArgument,
                     "full-text index {0:?} does not match {1:?}, whose rowids the dump omits: "
                     "{3}. If the index "
                     "should have every row, you can instead append `PRAGMA writable_schema = "
                     "RESET; INSERT INTO "
                     "{2}({2}) VALUES ('rebuild');`",
                     index.name, content_table, quoted_name, kRemedy);
  }

  LocalDatabase& database_;
  const InsertedAliases& inserted_aliases_;
  std::map<std::string, SchemaObject> tables_;
  // The views and triggers.
  std::vector<SchemaObject> definitions_;
  // By the name of each ordinary table that has rowids.
  std::map<std::string, std::string> rowid_queries_;
  // Each has the bit set of the names of its rowid that no column has taken.
  std::map<std::string, int> renumbered_tables_;
  std::map<std::string, int64_t> row_counts_;
};

}  // namespace

void DumpRowids::RecordStatement(std::string_view sql) {
  Tokenizer tokenizer(sql);
  Token token = tokenizer.ReadFirstToken();
  if (token == "CREATE" && !inserted_aliases_.empty()) {
    token = tokenizer.ReadToken();
    if (token != "TRIGGER" && token != "VIEW") return;
    if (Tokenizer(tokenizer).ReadToken() == "IF") {
      while (!token.text.empty() && token != "EXISTS") token = tokenizer.ReadToken();
    }
    late_names_.insert(GetLowerCaseName(ReadQualifiedName(tokenizer).name));
    return;
  }
  if (token != "INSERT" && token != "REPLACE") return;
  while (!token.text.empty() && token != "INTO") token = tokenizer.ReadToken();
  const auto [schema, table, next] = ReadQualifiedName(tokenizer);
  int aliases = 0;
  for (token = next; token == "(" || token == ","; token = tokenizer.ReadToken())
    aliases |= GetAliasBit(tokenizer.ReadToken().GetUnquotedText());
  inserted_aliases_[GetLowerCaseName(table)].insert(aliases);
}

Status DumpRowids::CheckCopies(LocalDatabase& database) const {
  return RowidChecker(database, inserted_aliases_).CheckSchema(late_names_);
}

}  // namespace wakedb
