#include "database/routing/waiter_limit.h"

#include "base/metrics.h"

namespace wakedb {

Result<WaiterLimit::Permit> WaiterLimit::AcquirePermit(const std::string& database_name) {
  static auto& refusal_count = RegisterCounter("wakedb_waiters_shed_total",
                                               "Queries refused because of max_waiting_queries.");
  const std::lock_guard lock(mutex_);
  const auto [entry, is_first] = counts_by_name_.try_emplace(database_name);
  if (!is_first && total_count_ >= max_count_) {
    refusal_count.Increment();
    return MakeError(ErrorCode::kOverloaded,
                     "database {} is not ready, and {} queries already wait on this node",
                     database_name, total_count_);
  }
  ++entry->second;
  ++total_count_;
  return Permit(nullptr, [this, entry](void*) {
    const std::lock_guard release_lock(mutex_);
    --total_count_;
    if (--entry->second == 0) counts_by_name_.erase(entry);
  });
}

}  // namespace wakedb
