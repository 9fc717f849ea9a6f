#include "sql/argument_order_guard.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

#include "base/decimal.h"
#include "sql/statement_values.h"
#include "sql/tokenizer.h"

namespace wakedb {
namespace {

bool HasDifferentArguments(const Step& step) {
  const std::vector<Value>& arguments = step.positional_arguments;
  return std::ranges::adjacent_find(arguments, std::not_equal_to()) != arguments.end();
}

// Unless HasMisnumberedParameter(), "$2" names a position as "?2" does.
bool IsNamedParameter(const std::optional<std::string>& name) {
  return name && !name->empty() && !std::ranges::all_of(name->substr(1), absl::ascii_isdigit);
}

}  // namespace

bool IsAutocommitProbe(const Step& step) {
  return step.sql == "SELECT 1" && !step.returns_rows && step.condition.size() == 1 &&
         step.condition.front().kind == ConditionTerm::Kind::kIsAutocommit;
}

bool IsServerlessCursor(const Program& program) {
  return program.steps.size() == 2 && IsAutocommitProbe(program.steps[1]);
}

bool HasMisnumberedParameter(const Step& step) {
  if (!HasDifferentArguments(step)) return false;
  std::set<std::string_view> names;
  Tokenizer tokenizer(step.sql);
  // With more parameters than arguments, the step fails anyway.
  for (size_t parameter_count = 0; parameter_count <= step.positional_arguments.size();) {
    const std::string_view text = tokenizer.ReadToken().text;
    if (text.empty()) break;
    if (text == "?") {
      const std::string_view remaining = tokenizer.GetRemaining();
      const auto index =
          ParseDecimal<size_t>(remaining.substr(0, remaining.find_first_not_of("0123456789")));
      parameter_count = index ? std::max(parameter_count, *index) : parameter_count + 1;
    } else if (std::string_view("$@:#").contains(text[0]) && names.insert(text).second) {
      ++parameter_count;
      if (ParseDecimal<size_t>(text.substr(1)).value_or(parameter_count) != parameter_count)
        return true;
    }
  }
  return false;
}

SqlStatus CheckArgumentOrderIsKnown(const CompiledStatement& statement, const Program& program) {
  if (!IsServerlessCursor(program) || !HasDifferentArguments(program.steps[0])) return {};
  if (HasMisnumberedParameter(program.steps[0]))
    return MakeSqlError("ARGS_INVALID", "{}", kMisnumberedParameterMessage);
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
