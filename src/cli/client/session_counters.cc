#include "cli/client/session_counters.h"

#include <functional>

#include "sql/statement_kind.h"
#include "sql/tokenizer.h"

namespace wakedb {
namespace {

// `name` is in upper case. The definition of a trigger or view does not call its functions.
bool CallsFunction(std::string_view sql, std::string_view name) {
  Tokenizer tokenizer(sql);
  if (tokenizer.ReadFirstToken() == "CREATE") {
    Token type = tokenizer.ReadToken();
    if (type == "TEMP" || type == "TEMPORARY") type = tokenizer.ReadToken();
    if (type == "TRIGGER" || type == "VIEW") return false;
  }
  for (Token token = tokenizer.ReadToken(); !token.text.empty(); token = tokenizer.ReadToken()) {
    Tokenizer lookahead = tokenizer;
    if (Token{token.GetUnquotedText()} == name && lookahead.ReadToken() == "(" &&
        lookahead.ReadToken() == ")")
      return true;
  }
  return false;
}

}  // namespace

Status SessionCounters::CheckStatement(std::string_view sql) const {
  return CheckFunctions(std::bind_front(CallsFunction, sql));
}

bool SessionCounters::NeedsBytecodeCheck(std::string_view sql) const {
  const StatementKind kind = ClassifyStatement(sql);
  return (is_rowid_lost_ || is_change_count_lost_ || is_total_lost_) &&
         (kind == StatementKind::kQuery || IsRowChange(kind) || kind == StatementKind::kOtherWrite);
}

Status SessionCounters::CheckCall(std::string_view operand) const {
  const Token function{operand.substr(0, operand.find('('))};
  return CheckFunctions([&](std::string_view name) { return function == name; });
}

// `is_called` gets a name in upper case.
Status SessionCounters::CheckFunctions(
    absl::FunctionRef<bool(std::string_view name)> is_called) const {
  const std::tuple<bool, std::string_view, std::string_view> functions[] = {
      {is_rowid_lost_, "LAST_INSERT_ROWID", "query the rowid, or insert another row first"},
      {is_change_count_lost_, "CHANGES", "run another INSERT, UPDATE or DELETE first"},
      {is_total_lost_, "TOTAL_CHANGES", "restart the shell"}};
  for (const auto& [is_lost, name, advice] : functions) {
    if (!is_lost || !is_called(name)) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "the statement was not run: a failed request lost the value of {}(); {}",
                     absl::AsciiStrToLower(std::string(name)), advice);
  }
  return {};
}

void SessionCounters::RecordAttempt(std::string_view sql) {
  const StatementKind kind = ClassifyStatement(sql);
  may_have_inserted_ |= kind == StatementKind::kInsert;
  may_have_changed_ |= IsRowChange(kind);
}

void SessionCounters::RecordSuccess(std::string_view sql, bool has_rowid) {
  if (has_rowid) is_rowid_lost_ = false;
  if (IsRowChange(ClassifyStatement(sql))) is_change_count_lost_ = false;
}

void SessionCounters::RecordLostStream() {
  is_rowid_lost_ = may_have_inserted_;
  is_change_count_lost_ = is_total_lost_ = may_have_changed_;
}

}  // namespace wakedb
