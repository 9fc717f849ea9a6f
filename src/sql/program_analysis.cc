#include "sql/program_analysis.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "runtime/time_slicer.h"
#include "sql/statement_kind.h"

namespace wakedb {
namespace {

bool RunsSql(const Step& step) {
  return step.kind == Step::Kind::kExecute || step.kind == Step::Kind::kSequence;
}

bool IsPlainRead(StatementKind kind) {
  return kind == StatementKind::kQuery || kind == StatementKind::kExplain ||
         kind == StatementKind::kReadPragma || kind == StatementKind::kEmpty;
}

bool HasOnlyPlainReads(std::string_view sql) {
  for (; !sql.empty(); sql = SkipStatement(sql)) {
    if (!IsPlainRead(ClassifyStatement(sql))) return false;
  }
  return true;
}

// Whether no transaction is open after `step`, provided that it runs.
bool EndsTransaction(const Step& step) {
  return step.kind == Step::Kind::kExecute && step.positional_arguments.empty() &&
         step.named_arguments.empty() &&
         ClassifyStatement(step.sql) == StatementKind::kEndTransaction &&
         ClassifyStatement(SkipStatement(step.sql)) == StatementKind::kEmpty;
}

// Whether the transaction has ended after step `step_index`, whatever the earlier steps return.
// Drivers end a batch with a conditional COMMIT, then a ROLLBACK that runs unless it succeeded.
bool AlwaysEndsTransaction(const Program& program, size_t step_index) {
  if (!EndsTransaction(program.steps[step_index])) return false;
  const std::vector<ConditionTerm>& condition = program.steps[step_index].condition;
  return condition.empty() ||
         (condition.size() == 2 && condition[0].kind == ConditionTerm::Kind::kStepSucceeded &&
          condition[1].kind == ConditionTerm::Kind::kNot &&
          size_t{condition[0].operand} + 1 == step_index &&
          EndsTransaction(program.steps[step_index - 1]));
}

}  // namespace

bool IsStatelessRead(const Program& program) {
  bool may_be_in_transaction = false;
  TextSlicer slicer;
  for (size_t index = 0; index < program.steps.size(); ++index) {
    const Step& step = program.steps[index];
    slicer.CountBytes(step.sql.size());
    // An error stops a sequence, so its COMMIT is never certain.
    if (step.kind == Step::Kind::kSequence && !HasOnlyPlainReads(step.sql)) return false;
    if (step.kind != Step::Kind::kExecute) continue;
    const StatementKind kind = ClassifyStatement(step.sql);
    if (IsBegin(kind) && !IsWrite(kind)) {
      may_be_in_transaction = true;
    } else if (kind == StatementKind::kEndTransaction) {
      if (AlwaysEndsTransaction(program, index)) may_be_in_transaction = false;
    } else if (!IsPlainRead(kind)) {
      return false;
    }
  }
  return !may_be_in_transaction;
}

bool HoldsWriteLockThroughout(const Program& program) {
  bool is_in_transaction = false;
  bool has_written = false;
  for (TextSlicer slicer; const Step& step : program.steps) {
    slicer.CountBytes(step.sql.size());
    if (step.kind == Step::Kind::kGetAutocommit) continue;
    if (step.kind != Step::Kind::kExecute) return false;
    const StatementKind kind = ClassifyStatement(step.sql);
    if (IsBegin(kind)) {
      is_in_transaction = true;
      has_written = IsWrite(kind);
    } else if (IsWrite(kind)) {
      has_written = true;
    } else if (kind == StatementKind::kEndTransaction) {
      if (!has_written) return false;
      is_in_transaction = false;
    } else if (!is_in_transaction) {
      return false;
    }
  }
  return has_written;
}

bool CommitsWrite(const Program& program) {
  bool is_in_transaction = false;
  bool has_written = false;
  for (TextSlicer slicer; const Step& step : program.steps) {
    slicer.CountBytes(step.sql.size());
    if (!RunsSql(step)) continue;
    const StatementKind kind = ClassifyStatement(step.sql);
    if (IsBegin(kind)) {
      is_in_transaction = true;
    } else if (kind == StatementKind::kEndTransaction) {
      is_in_transaction = false;
    } else {
      has_written |= IsWrite(kind);
    }
    if (has_written && !is_in_transaction) return true;
  }
  return false;
}

Result<bool> EvaluateCondition(std::span<const ConditionTerm> condition,
                               std::span<const StepOutcome> outcomes, bool is_autocommit) {
  using enum ConditionTerm::Kind;
  if (condition.empty()) return true;
  const auto make_error = [] {
    return MakeError(ErrorCode::kInvalidArgument, "step condition is not a postfix expression");
  };
  absl::InlinedVector<bool, 16> stack;
  for (const auto& [kind, operand] : condition) {
    switch (kind) {
      case kStepSucceeded:
      case kStepFailed: {
        const auto expected = kind == kStepFailed ? StepOutcome::kFailed : StepOutcome::kSucceeded;
        stack.push_back(operand < outcomes.size() && outcomes[operand] == expected);
        break;
      }
      case kIsAutocommit:
        stack.push_back(is_autocommit);
        break;
      case kNot:
        if (stack.empty()) return make_error();
        stack.back() = !stack.back();
        break;
      case kAnd:
      case kOr: {
        if (operand > stack.size()) return make_error();
        const size_t true_count = std::count(stack.end() - operand, stack.end(), true);
        stack.erase(stack.end() - operand, stack.end());
        stack.push_back(kind == kAnd ? true_count == operand : true_count > 0);
        break;
      }
    }
  }
  if (stack.size() != 1) return make_error();
  return stack.back();
}

bool WriteLookahead::FindsWrite(size_t step_index, size_t sql_offset) {
  if (std::pair(step_index, sql_offset) < scan_end_) return finds_write_;
  for (TextSlicer slicer; step_index < program_.steps.size(); ++step_index, sql_offset = 0) {
    const Step& step = program_.steps[step_index];
    // A later call continues in the same step, whose text the tokenizer slices.
    if (sql_offset == 0) slicer.CountBytes(step.sql.size());
    if (!RunsSql(step)) continue;
    for (auto sql = std::string_view(step.sql).substr(sql_offset); !sql.empty();
         sql = SkipStatement(sql)) {
      const StatementKind kind = ClassifyStatement(sql);
      const bool is_boundary =
          IsBegin(kind) ||
          (kind == StatementKind::kEndTransaction &&
           (step.condition.empty() || AlwaysEndsTransaction(program_, step_index)));
      if (is_boundary || IsWrite(kind)) {
        scan_end_ = {step_index, step.sql.size() - sql.size()};
        return finds_write_ = !is_boundary;
      }
    }
  }
  scan_end_ = {step_index, 0};
  return finds_write_ = false;
}

}  // namespace wakedb
