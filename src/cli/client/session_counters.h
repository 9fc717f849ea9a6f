#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "base/result.h"

namespace wakedb {

// Tracks whether last_insert_rowid(), changes() and total_changes() have the values that a session
// gave them. They start at 0 on each new stream.
class SessionCounters {
 public:
  // Fails if `sql` calls a function whose value is lost.
  Status CheckStatement(std::string_view sql) const;
  // Whether a view, trigger, default or constraint can make `sql` call such a function.
  bool NeedsBytecodeCheck(std::string_view sql) const;
  // Fails if `operand`, the P4 of a function call in the output of EXPLAIN, names such a function.
  Status CheckCall(std::string_view operand) const;

  // The first precedes the request. `has_rowid` says that the result's last_insert_rowid is not 0.
  void RecordAttempt(std::string_view sql);
  void RecordSuccess(std::string_view sql, bool has_rowid);
  void RecordLostStream();

 private:
  Status CheckFunctions(absl::FunctionRef<bool(std::string_view name)> is_called) const;

  bool may_have_inserted_ = false;
  bool may_have_changed_ = false;
  bool is_rowid_lost_ = false;
  bool is_change_count_lost_ = false;
  bool is_total_lost_ = false;
};

}  // namespace wakedb
