#pragma once

#include "sql/program.h"
#include "sql/sqlite_api.h"

namespace wakedb {

// The memory that a copy of `step` holds, about.
size_t ComputeStepBytes(const Step& step);

// The queries of a transaction that has not written yet. If all of them give the same results on a
// newer snapshot, the transaction is serializable there, and can write although its own snapshot is
// outdated (journal/bugs/user-04-deferred-transaction-retries-starve.md).
class ReadLog {
 public:
  // `result_checksum` chains ComputeChecksum() over the columns event and each row event.
  // `stale_dependencies` is the value in SharedState.
  void AddQuery(const Step& step, uint64_t result_checksum, uint32_t stale_dependencies);
  // For a statement whose result or effect the log cannot represent.
  void MarkIncomplete();
  bool IsComplete() const { return is_complete_; }

  // Runs the queries on the pinned snapshot. Returns whether all give their recorded results.
  bool VerifyResults(Instance& instance, SharedState& guest) const;

 private:
  struct Entry {
    Step step;
    uint64_t result_checksum;
    uint32_t stale_dependencies;
  };

  std::vector<Entry> entries_;
  size_t size_bytes_ = 0;
  bool is_complete_ = true;
};

}  // namespace wakedb
