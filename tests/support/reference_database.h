#pragma once

#include <sqlite3.h>

#include <memory>

#include "tests/support/result_collector.h"

namespace wakedb {

// Plain in-memory SQLite with foreign keys on: the model that differential tests compare against.
class ReferenceDatabase {
 public:
  // `file_bytes` is a database file in rollback-journal mode, or empty.
  explicit ReferenceDatabase(std::string_view file_bytes = {});

  // Supports unconditional kExecute and kSequence steps with positional arguments.
  std::vector<StepResult> ExecuteProgram(const Program& program);

  // Returns a read-only program that checks integrity and selects the schema and every row.
  Program MakeDumpProgram();

  // Returns the database file. A test can keep it to undo a write whose outcome was unknown.
  std::string SerializeFile();

 private:
  int ExecuteStatement(const Step& step, StepResult& result);

  std::unique_ptr<sqlite3, decltype(&sqlite3_close)> handle_{nullptr, sqlite3_close};
};

// Compares columns, rows, errors and affected row counts. The error describes the first difference.
Status CompareResults(const Program& program, const std::vector<StepResult>& expected,
                      const std::vector<StepResult>& actual);

}  // namespace wakedb
