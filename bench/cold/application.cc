#include "bench/cold/application.h"

#include <sqlite3.h>

#include <algorithm>
#include <fstream>
#include <regex>
#include <sstream>

namespace wakedb::bench {
namespace {

// The lines from one directive to the next.
struct Section {
  std::string directive;
  std::string operation_name;
  std::string sql;
};

Result<std::string> ReadTextFile(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file) return MakeError(ErrorCode::kInvalidArgument, "cannot read {}", path.string());
  return std::string(std::istreambuf_iterator<char>(file), {});
}

std::vector<Section> SplitSections(const std::string& text) {
  static const std::regex directive_pattern(R"(-- (name: (\S+)|parameters|request|verify)\s*)");
  std::vector<Section> sections(1);
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (std::smatch match; std::regex_match(line, match, directive_pattern)) {
      sections.push_back({match[1], match[2]});
    } else {
      sections.back().sql += line + '\n';
    }
  }
  return sections;
}

}  // namespace

Result<std::vector<std::string>> SplitStatements(const std::string& text) {
  std::vector<std::string> statements;
  std::string statement;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (line.find_first_not_of(" \t\r") == std::string::npos || line.starts_with("--")) continue;
    statement += (statement.empty() ? "" : "\n") + line;
    if (sqlite3_complete(statement.c_str())) statements.push_back(std::exchange(statement, ""));
  }
  if (statement.empty()) return statements;
  return MakeError(ErrorCode::kInvalidArgument, "statement has no final semicolon: {}", statement);
}

Result<std::vector<OperationTemplate>> ParseOperations(const std::string& application_name,
                                                       const std::string& text, bool is_migration) {
  std::vector<OperationTemplate> operations;
  for (const Section& section : SplitSections(text)) {
    ASSIGN_OR_RETURN(const auto statements, SplitStatements(section.sql));
    if (!section.operation_name.empty())
      operations.push_back({application_name + "/" + section.operation_name, is_migration});
    if (statements.empty()) continue;
    if (operations.empty()) {
      return MakeError(ErrorCode::kInvalidArgument, "{}: no '-- name: NAME' line precedes {}",
                       application_name, statements[0]);
    }
    OperationTemplate& operation = operations.back();
    if (section.directive == "parameters") {
      std::ranges::copy(statements, std::back_inserter(operation.parameter_statements));
    } else if (section.directive == "verify") {
      std::ranges::copy(statements, std::back_inserter(operation.verification_statements));
    } else {
      operation.requests.push_back(statements);
    }
  }
  for (const OperationTemplate& operation : operations) {
    if (operation.requests.empty())
      return MakeError(ErrorCode::kInvalidArgument, "{} has no request", operation.name);
  }
  return operations;
}

Result<Application> LoadApplication(const std::filesystem::path& directory) {
  Application application{directory.filename(), std::filesystem::exists(directory / "HELD_OUT")};
  ASSIGN_OR_RETURN(application.schema_sql, ReadTextFile(directory / "schema.sql"));
  ASSIGN_OR_RETURN(application.growth_sql, ReadTextFile(directory / "growth.sql"));
  for (const bool is_migration : {false, true}) {
    ASSIGN_OR_RETURN(const std::string text,
                     ReadTextFile(directory / (is_migration ? "migrations.sql" : "queries.sql")));
    ASSIGN_OR_RETURN(const auto operations, ParseOperations(application.name, text, is_migration));
    for (const OperationTemplate& operation : operations) {
      if (std::ranges::count(application.operations, operation.name, &OperationTemplate::name) > 0)
        return MakeError(ErrorCode::kInvalidArgument, "{} is defined twice", operation.name);
      application.operations.push_back(operation);
    }
  }
  return application;
}

Query BindParameters(const std::string& sql, const Parameters& parameters) {
  Query query;
  for (size_t offset = 0; offset < sql.size(); ++offset) {
    const size_t end = sql[offset] == ':' ? sql.find_first_not_of(
                                                "abcdefghijklmnopqrstuvwxyz0123456789_", offset + 1)
                                          : offset + 1;
    const auto parameter = parameters.find(sql.substr(offset + 1, end - offset - 1));
    if (parameter == parameters.end()) {
      query.sql += sql[offset];
      continue;
    }
    for (const char* placeholder = "?"; const Value& value : parameter->second) {
      query.sql += std::exchange(placeholder, ", ?");
      query.arguments.push_back(value);
    }
    offset += parameter->first.size();
  }
  return query;
}

}  // namespace wakedb::bench
