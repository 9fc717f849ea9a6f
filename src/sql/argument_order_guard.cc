#include "sql/argument_order_guard.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "sql/statement_values.h"

namespace wakedb {
namespace {

// That driver appends a step to its statement which shows whether a transaction is open.
bool IsServerlessCursor(const Program& program) {
  if (program.steps.size() != 2) return false;
  const Step& probe = program.steps[1];
  return probe.sql == "SELECT 1" && !probe.returns_rows && probe.condition.size() == 1 &&
         probe.condition[0].kind == ConditionTerm::Kind::kIsAutocommit;
}

// "?2" and "$2" name a position.
bool IsNamedParameter(const std::optional<std::string>& name) {
  return name && !name->empty() && !std::ranges::all_of(name->substr(1), absl::ascii_isdigit);
}

}  // namespace

SqlStatus CheckArgumentOrderIsKnown(const CompiledStatement& statement, const Program& program) {
  if (!IsServerlessCursor(program)) return {};
  const std::vector<Value>& arguments = program.steps[0].positional_arguments;
  if (std::ranges::adjacent_find(arguments, std::not_equal_to()) == arguments.end()) return {};
  // An object cannot be meant for a statement that also has a positional parameter.
  const auto names = DescribeStatement(statement).parameter_names;
  if (names.empty() || !std::ranges::all_of(names, IsNamedParameter)) return {};
  return MakeSqlError(
      "ARGS_INVALID",
      "the named parameters received positional arguments, whose order is unknown: execute() of "
      "@tursodatabase/serverless/compat omits the names. Use ? parameters with an array, or pass "
      "the object to batch(), to connect() or to @libsql/client");
}

}  // namespace wakedb
