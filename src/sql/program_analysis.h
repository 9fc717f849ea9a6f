#pragma once

#include <span>

#include "sql/program.h"

namespace wakedb {

enum class StepOutcome : uint8_t { kSkipped, kSucceeded, kFailed };

// `outcomes` has an entry for each earlier step. A malformed condition is kInvalidArgument.
Result<bool> EvaluateCondition(std::span<const ConditionTerm> condition,
                               std::span<const StepOutcome> outcomes, bool is_autocommit);

// Finds out whether a program writes later in its open transaction. It scans each statement at most
// once, so positions must not decrease from call to call.
class WriteLookahead {
 public:
  explicit WriteLookahead(const Program& program) : program_(program) {}

  // Scans from byte `sql_offset` of step `step_index`.
  bool FindsWrite(size_t step_index, size_t sql_offset);

 private:
  const Program& program_;
  // `finds_write_` holds for positions before this step index and offset.
  std::pair<size_t, size_t> scan_end_;
  bool finds_write_ = false;
};

}  // namespace wakedb
