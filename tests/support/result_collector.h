#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/program.h"
#include "sql/results.h"

namespace wakedb {

using Row = std::vector<Value>;

// The events of one executed step, with owned values.
struct StepResult {
  uint32_t step_index = 0;
  std::vector<std::string> column_names;
  std::vector<std::optional<std::string>> declared_types;
  std::vector<Row> rows;
  StatementDescription description;
  StepSummary summary;
  // Empty if the step succeeded.
  std::string error_code;
  std::string error_message;
};

// Decodes `events` into one entry for each step that was not skipped.
Result<std::vector<StepResult>> CollectResults(std::string_view events);

// Returns a program with one unconditional kExecute step for each statement.
Program MakeProgram(const std::vector<std::string>& statements);

}  // namespace wakedb
