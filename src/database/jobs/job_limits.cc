#include "database/jobs/job_limits.h"

#include <ranges>

namespace wakedb {
namespace {

// For the operator, and again for all tokens with a prefix.
constexpr size_t kMaxSlotCount = 64;
constexpr size_t kMaxSlotCountPerPrefix = kMaxSlotCount / 2;
// A worker holds several copies of its job.
constexpr size_t kSqlBytesPerSlot = 64 * kKiB;
constexpr size_t kActionBytes = 32 * kKiB;
// The statements, their program, the written pages, and the log record with its encoding.
constexpr size_t kSqlCopyCount = 5;

}  // namespace

Status JobLimits::AddWorker(JobId id, const FleetJobRequest& request) {
  const std::string& prefix = request.token_prefix;
  const size_t slot_count = 1 + request.migration.sql.size() / kSqlBytesPerSlot;
  size_t kind_count = slot_count;
  size_t prefix_count = slot_count;
  const std::lock_guard lock(mutex_);
  for (const Worker& worker : workers_ | std::views::values) {
    if (worker.token_prefix.empty() == prefix.empty()) kind_count += worker.slot_count;
    if (worker.token_prefix == prefix) prefix_count += worker.slot_count;
  }
  if (!prefix.empty() && prefix_count > kMaxSlotCountPerPrefix) {
    return MakeError(ErrorCode::kOverloaded,
                     "this node is at its limit of {} job slots for tokens with the prefix {:?}",
                     kMaxSlotCountPerPrefix, prefix);
  }
  if (kind_count > kMaxSlotCount) {
    return MakeError(ErrorCode::kOverloaded,
                     "this node is at its limit of {} job slots for tokens {} a prefix",
                     kMaxSlotCount, prefix.empty() ? "without" : "with");
  }
  workers_[id] = {prefix, slot_count};
  return {};
}

void JobLimits::RemoveWorker(JobId id) {
  const std::lock_guard lock(mutex_);
  workers_.erase(id);
}

bool JobLimits::HasWorker(JobId id) {
  const std::lock_guard lock(mutex_);
  return workers_.contains(id);
}

PoolReservation JobLimits::ReserveAction(const FleetJobRequest& request, TimePoint deadline) {
  return GetPools(request).actions.ReserveBytes(kActionBytes, deadline);
}

PoolReservation JobLimits::ReserveMigration(const FleetJobRequest& request,
                                            const Migration& migration,
                                            const std::stop_token& stop_token) {
  // Its SQLite connection reserves only what exceeds the exempt bytes.
  const size_t size_bytes = MemoryReservation::kExemptBytes + kSqlCopyCount * migration.sql.size();
  return GetPools(request).migrations.ReserveBytes(size_bytes, kNoDeadline, /*failure_count=*/0,
                                                   stop_token);
}

}  // namespace wakedb
