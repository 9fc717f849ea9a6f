#include "bench/scenarios/replicated_database.h"

#include "bench/dataset/random.h"
#include "runtime/runtime.h"

namespace wakedb::bench {

Operation ReplicatedDatabase::BuildOperation(OperationKind kind, size_t key_index,
                                             uint64_t nonce) const {
  return context_.dataset.BuildOperation(kind, HashNumber(context_.seed, key_index), nonce);
}

Outcome ReplicatedDatabase::SendWrite(const Endpoint& node, size_t key_index,
                                      TimePoint scheduled_time) {
  key_index %= nonces_.size();
  const uint64_t nonce = ++write_count_;
  Outcome outcome = context_.cluster.ExecuteOperation(
      node, name_, BuildOperation(OperationKind::kInsert, key_index, nonce), scheduled_time);
  if (outcome.status) {
    acknowledgements_.RecordLsn(outcome.token.lsn, GetTime());
    const std::lock_guard lock(mutex_);
    nonces_[key_index].emplace(outcome.token.lsn, nonce);
  }
  return outcome;
}

Operation ReplicatedDatabase::BuildRead(size_t query_index, Lsn required_lsn) {
  const size_t key_index = query_index / kQueriesPerKey % nonces_.size();
  const size_t variant = query_index % kQueriesPerKey;
  if (variant == 0) {
    const std::lock_guard lock(mutex_);
    if (auto write = nonces_[key_index].upper_bound(required_lsn);
        write != nonces_[key_index].begin())
      return {{*BuildOperation(OperationKind::kInsert, key_index, (--write)->second).read_back}};
  }
  return BuildOperation(
      variant == 1 ? OperationKind::kIndexLookup : OperationKind::kPrimaryKeyLookup, key_index);
}

Outcome ReplicatedDatabase::SendRead(const Endpoint& node, size_t query_index,
                                     const Freshness& freshness, TimePoint scheduled_time) {
  const TimePoint send_time = GetTime();
  Outcome outcome = context_.cluster.ExecuteOperation(
      node, name_, BuildRead(query_index, acknowledgements_.GetRequiredLsn(freshness, send_time)),
      scheduled_time, weakens_reads_ ? kAnyFreshness : freshness);
  if (outcome.status)
    outcome.status = acknowledgements_.CheckRead(freshness, send_time, outcome.token.lsn);
  return outcome;
}

}  // namespace wakedb::bench
