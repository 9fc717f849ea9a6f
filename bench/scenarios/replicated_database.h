#pragma once

#include <map>

#include "bench/core/scenario.h"
#include "bench/scenarios/lsn_timeline.h"

namespace wakedb::bench {

// The clients of one database in all regions. Checks each read's rows, and its LSN against its
// staleness bound and token. Callable from any worker.
class ReplicatedDatabase {
 public:
  static constexpr size_t kQueriesPerKey = 3;
  static constexpr Freshness kAnyFreshness{.max_staleness = 1h};

  // With `weakens_reads`, requests carry kAnyFreshness instead of the freshness that is checked.
  ReplicatedDatabase(ScenarioContext& context, std::string name, size_t key_count,
                     bool weakens_reads)
      : context_(context),
        name_(std::move(name)),
        weakens_reads_(weakens_reads),
        key_count_(key_count) {}

  // Must precede the first write.
  Status CreateWriteTable();
  // Runs the insert transaction, which also adds a row to that table. `key_index` is taken modulo
  // the key count.
  Outcome SendWrite(const Endpoint& node, size_t key_index, TimePoint scheduled_time);
  // `query_index` is a key index times kQueriesPerKey, plus 0 for a recent write that
  // `freshness` requires, 1 for the row that its writes update, or 2 for a row that never changes.
  Outcome SendRead(const Endpoint& node, size_t query_index, const Freshness& freshness,
                   TimePoint scheduled_time);

  const LsnTimeline& GetAcknowledgements() const { return acknowledgements_; }

 private:
  Operation BuildOperation(OperationKind kind, size_t key_index, uint64_t nonce = 0) const;
  Operation BuildRead(size_t query_index, Lsn required_lsn);

  ScenarioContext& context_;
  const std::string name_;
  const bool weakens_reads_;
  const size_t key_count_;
  LsnTimeline acknowledgements_;
  std::atomic<int64_t> write_count_ = 0;
  std::mutex mutex_;
  // The acknowledged writes, by LSN.
  std::map<Lsn, int64_t> nonces_;
};

}  // namespace wakedb::bench
