#pragma once

// An application is a directory of SQL files. docs/benchmarks-cold-sql.md describes their format.

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "bench/dataset/operation.h"

namespace wakedb::bench {

// A first query or a migration, before its parameters have values.
struct OperationTemplate {
  // APPLICATION/NAME.
  std::string name;
  bool is_migration = false;
  // Each result column becomes a parameter, with one value per row. They run on local SQLite only.
  std::vector<std::string> parameter_statements;
  // The statements of each request.
  std::vector<std::vector<std::string>> requests;
  // Untimed queries that observe what the requests wrote.
  std::vector<std::string> verification_statements;
};

struct Application {
  std::string name;
  bool is_held_out = false;
  std::string schema_sql;
  // Executed with :step = 0, 1, ... until the file has its size.
  std::string growth_sql;
  std::vector<OperationTemplate> operations;
};

using Parameters = std::map<std::string, Row>;

Result<Application> LoadApplication(const std::filesystem::path& directory);

// Parses the content of queries.sql or migrations.sql.
Result<std::vector<OperationTemplate>> ParseOperations(const std::string& application_name,
                                                       const std::string& text, bool is_migration);

// Each statement must end with a semicolon at the end of a line.
Result<std::vector<std::string>> SplitStatements(const std::string& text);

// Replaces each :NAME in `parameters` with one positional parameter for each of its values.
Query BindParameters(const std::string& sql, const Parameters& parameters);

}  // namespace wakedb::bench
