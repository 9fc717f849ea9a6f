#include "sql/session_counters.h"

namespace wakedb {
namespace {

template <int64_t (SessionCounters::*kGetter)() const>
void ReturnCounter(sqlite3_context* context, int, sqlite3_value**) {
  const auto* counters = static_cast<const SessionCounters*>(sqlite3_user_data(context));
  sqlite3_result_int64(context, (counters->*kGetter)());
}

}  // namespace

SqlStatus SessionCounters::AttachTo(sqlite3* handle) {
  handle_ = handle;
  RETURN_IF_ERROR(
      DefineFunction(handle, "changes", 0, ReturnCounter<&SessionCounters::GetChangeCount>, this));
  return DefineFunction(handle, "total_changes", 0,
                        ReturnCounter<&SessionCounters::GetTotalChangeCount>, this);
}

void SessionCounters::StartStatement(PortableState& state) {
  state_ = &state;
  sqlite3_set_last_insert_rowid(handle_, state.last_insert_rowid);
  initial_change_count_ = sqlite3_changes64(handle_);
  initial_total_change_count_ = sqlite3_total_changes64(handle_);
}

uint64_t SessionCounters::FinishStatement(bool is_row_change) {
  state_->last_insert_rowid = sqlite3_last_insert_rowid(handle_);
  state_->change_count = is_row_change ? sqlite3_changes64(handle_) : GetChangeCount();
  state_->total_change_count = GetTotalChangeCount();
  return CountStatementChanges();
}

int64_t SessionCounters::CountStatementChanges() const {
  return sqlite3_total_changes64(handle_) - initial_total_change_count_;
}

// Once a nested statement, such as one in a trigger, has set the connection's value, it is the
// session's too.
int64_t SessionCounters::GetChangeCount() const {
  const int64_t change_count = sqlite3_changes64(handle_);
  const bool was_set = change_count != initial_change_count_ || CountStatementChanges() != 0;
  return was_set ? change_count : state_->change_count;
}

int64_t SessionCounters::GetTotalChangeCount() const {
  return state_->total_change_count + CountStatementChanges();
}

}  // namespace wakedb
