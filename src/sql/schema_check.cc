#include "sql/schema_check.h"

#include <absl/strings/match.h>
#include <fmt/ranges.h>

#include "sql/results.h"
#include "sql/tokenizer.h"

namespace wakedb {
namespace {

constexpr size_t kMaxNameBytes = 256;

// The text values or the error of one step.
struct ProbeResult final : ResultVisitor {
  static constexpr size_t kColumnCount = 2;

  void VisitStepBegin(uint32_t) override {}
  void VisitColumns(std::span<const ColumnView>) override {}
  void VisitRow(std::span<const ValueView> values) override {
    std::vector<std::string>& row = rows.emplace_back();
    for (const ValueView& value : values) {
      const auto* text = std::get_if<std::string_view>(&value);
      row.emplace_back(text != nullptr ? *text : "");
    }
    // The guest decides the column count.
    row.resize(kColumnCount);
  }
  void VisitDescription(const StatementDescription&) override {}
  void VisitStepEnd(const StepSummary&) override {}
  void VisitStepError(std::string_view code, std::string_view message) override {
    is_interrupted = code == "SQLITE_INTERRUPT";
    has_exceeded_limit = code == "SQLITE_NOMEM" || code == "SQLITE_FULL";
    error = message;
  }

  std::vector<std::vector<std::string>> rows;
  std::string error;
  bool is_interrupted = false;
  bool has_exceeded_limit = false;
};

// Returns the name of the function or collation that `error` reports as missing.
std::optional<std::string_view> FindMissingName(std::string_view error) {
  for (const std::string_view prefix :
       {"no such function: ", "unknown function: ", "wrong number of arguments to function ",
        "no such collation sequence: "}) {
    if (!error.starts_with(prefix)) continue;
    if (error.ends_with("()")) error.remove_suffix(2);
    return error.substr(prefix.size());
  }
  return std::nullopt;
}

// Whether `sql` uses `name` as a table-valued function.
bool CallsTableFunction(std::string_view sql, const std::string& name) {
  Tokenizer tokenizer(sql);
  Token previous;
  for (Token token = tokenizer.ReadToken(); !token.text.empty();
       previous = std::exchange(token, tokenizer.ReadToken())) {
    if ((previous == "FROM" || previous == "JOIN" || previous == "IN" || previous == "," ||
         previous == ".") &&
        absl::EqualsIgnoreCase(token.GetIdentifier(), name) &&
        Tokenizer(tokenizer).ReadToken() == "(") {
      return true;
    }
  }
  return false;
}

std::unexpected<Error> MakeObjectError(std::string_view type, std::string_view name,
                                       std::string_view cause) {
  return MakeError(ErrorCode::kInvalidArgument, "{} {:?} is not supported: {}; drop or replace it",
                   type, name.substr(0, kMaxNameBytes), cause);
}

class SchemaChecker {
 public:
  explicit SchemaChecker(ProgramExecutor execute) : execute_(execute) {}

  Status CheckObjects(SchemaCheckScope scope) {
    // A foreign key to a missing table would hide the other errors of a write.
    RETURN_IF_ERROR(RunStep({.sql = "PRAGMA foreign_keys = OFF"}));
    // An object comes after those that it can use, so that an error names its origin.
    ASSIGN_OR_RETURN(const ProbeResult objects, RunStep({.sql = R"sql(
        SELECT iif(kind = 'table' AND NOT ifnull(rootpage, 0), 'virtual table', kind), name || ''
        FROM (SELECT rowid AS position, lower(type) AS kind, * FROM main.sqlite_master)
        WHERE kind != 'trigger' ORDER BY kind = 'view', position)sql"}));
    if (!objects.error.empty()) {
      return MakeError(ErrorCode::kInvalidArgument, "SQLite cannot read the schema: {}",
                       objects.error);
    }
    if (scope == SchemaCheckScope::kSyntax) return {};
    for (const auto& object : objects.rows) {
      if (object[0] == "view" && scope == SchemaCheckScope::kStoredData) continue;
      RETURN_IF_ERROR(CheckReads(object[0], object[1]));
    }
    if (scope == SchemaCheckScope::kStoredData) return {};
    for (const auto& object : objects.rows) {
      if (object[0] == "table" || object[0] == "view")
        RETURN_IF_ERROR(CheckWrites(object[0], object[1]));
    }
    return {};
  }

  Status CheckComputedIndexes() {
    ASSIGN_OR_RETURN(
        const ProbeResult tables,
        ListNames(
            "SELECT name || '' FROM main.sqlite_master WHERE lower(type) = 'table' AND rootpage"));
    for (const auto& table : tables.rows) {
      // A table can hide the function pragma_index_list.
      ASSIGN_OR_RETURN(
          const ProbeResult indexes,
          ListNames(fmt::format("PRAGMA main.index_list({})", QuoteIdentifier(table[0]))));
      for (const auto& index : indexes.rows) RETURN_IF_ERROR(CheckIndex(table[0], index[1]));
    }
    return {};
  }

 private:
  Result<ProbeResult> ListNames(std::string sql) {
    ASSIGN_OR_RETURN(ProbeResult result, RunStep({.sql = std::move(sql)}));
    if (result.error.empty()) return result;
    return MakeError(ErrorCode::kInvalidArgument, "SQLite cannot list the indexes: {}",
                     result.error);
  }

  Status CheckIndex(const std::string& table, const std::string& index) {
    ASSIGN_OR_RETURN(
        const ProbeResult result,
        RunStep({.sql = fmt::format("PRAGMA main.integrity_check({})", QuoteIdentifier(index))}));
    const std::string& message = result.rows.empty() ? result.error : result.rows[0][0];
    if (message == "ok") return {};
    if (result.has_exceeded_limit) {
      return MakeError(ErrorCode::kLimitExceeded, "cannot check index {:?}: {}",
                       index.substr(0, kMaxNameBytes), message);
    }
    return MakeError(ErrorCode::kInvalidArgument,
                     "index {:?} of table {:?} is invalid: {}; if another SQLite version or an "
                     "extension computed it, drop it and create it again in wakedb",
                     index.substr(0, kMaxNameBytes), table.substr(0, kMaxNameBytes),
                     message.substr(0, 2 * kMaxNameBytes));
  }

  Result<ProbeResult> RunStep(Step step) {
    ASSIGN_OR_RETURN(const std::string events, execute_({{std::move(step)}}));
    ProbeResult result;
    RETURN_IF_ERROR(DecodeResults(events, result));
    if (result.is_interrupted) return MakeError(ErrorCode::kTimeout, "{}", result.error);
    return result;
  }

  // SQLite reports a missing table-valued function like a dropped table.
  Status CheckTableFunction(const std::string& error) {
    constexpr std::string_view kPrefix = "no such table: ";
    if (!error.starts_with(kPrefix)) return {};
    std::string name = error.substr(kPrefix.size());
    if (name.starts_with("main.")) name.erase(0, name.find('.') + 1);
    for (const char* type : {"view", "trigger"}) {
      ASSIGN_OR_RETURN(const ProbeResult objects,
                       RunStep({.sql = "SELECT name, sql FROM main.sqlite_master WHERE type = ? "
                                       "AND instr(lower(sql), lower(?))",
                                .positional_arguments = {std::string(type), name}}));
      for (const auto& object : objects.rows) {
        if (CallsTableFunction(object[1], name)) return MakeObjectError(type, object[0], error);
      }
    }
    return {};
  }

  // FTS4 resolves these functions only when it reads or writes a row.
  Status CheckCompressionFunctions(const std::string& name) {
    ASSIGN_OR_RETURN(const ProbeResult definition,
                     RunStep({.sql = "SELECT sql FROM main.sqlite_master WHERE type = 'table' AND "
                                     "name = ? AND instr(lower(sql), 'fts4')",
                              .positional_arguments = {name}}));
    if (definition.rows.empty()) return {};
    Tokenizer tokenizer(definition.rows[0][0]);
    for (Token token = tokenizer.ReadToken(); !token.text.empty(); token = tokenizer.ReadToken()) {
      if ((token != "COMPRESS" && token != "UNCOMPRESS") || tokenizer.ReadToken() != "=") continue;
      const std::string function = QuoteIdentifier(tokenizer.ReadToken().GetIdentifier());
      ASSIGN_OR_RETURN(const ProbeResult call,
                       RunStep({Step::Kind::kDescribe, fmt::format("SELECT {}(0)", function)}));
      if (FindMissingName(call.error)) return MakeObjectError("virtual table", name, call.error);
    }
    return {};
  }

  Status CheckReads(std::string_view type, const std::string& name) {
    const std::string quoted = QuoteIdentifier(name);
    // UNION needs the collation of every column.
    ASSIGN_OR_RETURN(
        ProbeResult result,
        RunStep(
            {Step::Kind::kDescribe,
             type == "index"
                 ? "REINDEX main." + quoted
                 : fmt::format("SELECT * FROM main.{0} UNION SELECT * FROM main.{0}", quoted)}));
    if (type == "view" && result.error.empty()) {
      // In a UNION, SQLite omits the view's ORDER BY.
      ASSIGN_OR_RETURN(result, RunStep({Step::Kind::kDescribe, "SELECT * FROM main." + quoted}));
    }
    if (type == "view") RETURN_IF_ERROR(CheckTableFunction(result.error));
    // A view or a full-text index can outlive its table, and then fails in any SQLite.
    if (type == "virtual table" && result.error.starts_with("no such table")) return {};
    bool is_supported = type == "view" ? !FindMissingName(result.error) : result.error.empty();
    if (is_supported && type == "virtual table") {
      RETURN_IF_ERROR(CheckCompressionFunctions(name));
      // FTS5 loads its tokenizer on first use.
      ASSIGN_OR_RETURN(
          result, RunStep({.sql = fmt::format("SELECT 1 FROM main.{0} WHERE {0} MATCH 'a' LIMIT 1",
                                              quoted)}));
      is_supported = !result.error.contains(" tokenizer");
    }
    if (is_supported) return {};
    return MakeObjectError(type, name, result.error);
  }

  // Compiling these statements also compiles the defaults, constraints and triggers.
  Status CheckWrites(std::string_view type, const std::string& name) {
    ASSIGN_OR_RETURN(const ProbeResult columns,
                     RunStep({.sql = "SELECT name FROM pragma_table_info(?, 'main')",
                              .positional_arguments = {name}}));
    std::vector<std::string> assignments;
    assignments.reserve(columns.rows.size());
    for (const auto& column : columns.rows)
      assignments.push_back(QuoteIdentifier(column[0]) + " = 0");
    const std::string table = "main." + QuoteIdentifier(name);
    for (const std::string& sql :
         {fmt::format("INSERT INTO {} DEFAULT VALUES", table),
          fmt::format("UPDATE {} SET {}", table, fmt::join(assignments, ", ")),
          fmt::format("UPDATE {} SET rowid = 0, oid = 0, _rowid_ = 0", table),
          fmt::format("DELETE FROM {}", table)}) {
      ASSIGN_OR_RETURN(const ProbeResult result, RunStep({Step::Kind::kDescribe, sql}));
      RETURN_IF_ERROR(CheckTableFunction(result.error));
      const std::optional<std::string_view> missing_name = FindMissingName(result.error);
      if (!missing_name) continue;
      // SQLite's message does not name the trigger.
      ASSIGN_OR_RETURN(const ProbeResult triggers,
                       RunStep({.sql = R"sql(
          SELECT name FROM main.sqlite_master WHERE type = 'trigger' AND instr(lower(sql), lower(?))
          ORDER BY tbl_name != ? LIMIT 1)sql",
                                .positional_arguments = {std::string(*missing_name), name}}));
      return triggers.rows.empty() ? MakeObjectError(type, name, result.error)
                                   : MakeObjectError("trigger", triggers.rows[0][0], result.error);
    }
    return {};
  }

  ProgramExecutor execute_;
};

}  // namespace

Status CheckComputedIndexes(ProgramExecutor execute) {
  return SchemaChecker(execute).CheckComputedIndexes();
}

Status CheckSchemaIsSupported(ProgramExecutor execute, SchemaCheckScope scope) {
  return SchemaChecker(execute).CheckObjects(scope);
}

}  // namespace wakedb
