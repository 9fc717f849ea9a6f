#pragma once

#include <string_view>

#include "base/result.h"

namespace wakedb {

// Tracks whether last_insert_rowid(), changes() and total_changes() have the values that a session
// gave them. They start at 0 on each new stream.
class SessionCounters {
 public:
  // Fails if `sql` calls a function whose value is lost.
  Status CheckStatement(std::string_view sql) const;

  // The first precedes the request. `has_rowid` says that the result's last_insert_rowid is not 0.
  void RecordAttempt(std::string_view sql);
  void RecordSuccess(std::string_view sql, bool has_rowid);
  void RecordLostStream();

 private:
  bool may_have_inserted_ = false;
  bool may_have_changed_ = false;
  bool is_rowid_lost_ = false;
  bool is_change_count_lost_ = false;
  bool is_total_lost_ = false;
};

}  // namespace wakedb
