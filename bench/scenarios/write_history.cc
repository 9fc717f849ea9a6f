#include "bench/scenarios/write_history.h"

#include <algorithm>

namespace wakedb::bench {

int64_t WriteHistory::AllocateId() {
  const std::lock_guard lock(mutex_);
  is_acknowledged_.push_back(false);
  return std::ssize(is_acknowledged_) - 1;
}

void WriteHistory::RecordAcknowledgement(int64_t id) {
  const std::lock_guard lock(mutex_);
  is_acknowledged_[id] = true;
}

Result<size_t> WriteHistory::CheckStoredIds(const std::vector<Row>& rows) {
  const std::lock_guard lock(mutex_);
  std::vector<bool> is_stored(is_acknowledged_.size());
  for (const Row& row : rows) {
    const int64_t* const id = row.size() == 1 ? std::get_if<int64_t>(row.data()) : nullptr;
    if (id == nullptr || *id < 0 || *id >= std::ssize(is_stored))
      return MakeError(ErrorCode::kCorrupt, "a stored write id was never sent");
    if (is_stored[*id]) return MakeError(ErrorCode::kCorrupt, "write {} was executed twice", *id);
    is_stored[*id] = true;
  }
  for (size_t id = 0; id < is_stored.size(); ++id) {
    if (is_acknowledged_[id] && !is_stored[id])
      return MakeError(ErrorCode::kCorrupt, "acknowledged write {} is lost", id);
  }
  return std::ranges::count(is_acknowledged_, true);
}

}  // namespace wakedb::bench
