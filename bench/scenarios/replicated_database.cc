#include "bench/scenarios/replicated_database.h"

#include "bench/dataset/random.h"
#include "runtime/runtime.h"

namespace wakedb::bench {
namespace {

// In commits.
constexpr int64_t kMaxWriteAge = 10000;

std::string GenerateNote(int64_t nonce) { return GenerateText(nonce, 8); }

}  // namespace

Status ReplicatedDatabase::CreateWriteTable() {
  return context_.cluster.CheckQuery(
      0, name_, {"CREATE TABLE bench_writes (id INTEGER PRIMARY KEY, note TEXT)"});
}

Operation ReplicatedDatabase::BuildOperation(OperationKind kind, size_t key_index,
                                             uint64_t nonce) const {
  return context_.dataset.BuildOperation(kind, HashNumber(context_.seed, key_index), nonce);
}

Outcome ReplicatedDatabase::SendWrite(const Endpoint& node, size_t key_index,
                                      TimePoint scheduled_time) {
  key_index %= key_count_;
  const int64_t nonce = ++write_count_;
  Operation write = BuildOperation(OperationKind::kInsert, key_index, nonce);
  write.queries.push_back({"INSERT INTO bench_writes VALUES (?, ?)", {nonce, GenerateNote(nonce)}});
  Outcome outcome = context_.cluster.ExecuteOperation(node, name_, write, scheduled_time);
  if (outcome.status) {
    acknowledgements_.RecordLsn(outcome.token.lsn, GetTime());
    const std::lock_guard lock(mutex_);
    nonces_.emplace(outcome.token.lsn, nonce);
  }
  return outcome;
}

Operation ReplicatedDatabase::BuildRead(size_t query_index, Lsn required_lsn) {
  const size_t key_index = query_index / kQueriesPerKey % key_count_;
  const size_t variant = query_index % kQueriesPerKey;
  if (variant == 0) {
    const std::lock_guard lock(mutex_);
    // Every second read selects the newest required write, and the others one of the last seconds.
    const Lsn age = key_index % 2 == 0 ? 0 : DrawInteger(required_lsn, query_index, kMaxWriteAge);
    if (auto write = nonces_.upper_bound(required_lsn - std::min(age, required_lsn));
        write != nonces_.begin()) {
      const int64_t nonce = (--write)->second;
      return {{{"SELECT note FROM bench_writes WHERE id = ?", {nonce}, {{GenerateNote(nonce)}}}}};
    }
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
