#pragma once

#include <memory>

#include "sql/runahead/speculative_connection.h"

namespace wakedb {

// Turns the serial page misses of one connection into parallel ones (journal/runahead.md). While a
// statement waits for a page, a second fiber runs the rest of the program on a speculative
// connection, prefetches the pages that it missed, and repeats that pass as they arrive. Its only
// effect outside this class is Snapshot::PrefetchPages(), so it cannot change an answer.
class Runahead {
 public:
  Runahead();
  ~Runahead();

  // The steps and the state of `program` must stay valid until FinishProgram().
  void StartStatement(const RemainingProgram& program) {
    program_ = program;
    is_new_statement_ = true;
  }

  // Speculates while `wait_for_page` waits for a request that has already started. `snapshot` is
  // the connection's pin: the same variable in every call. No governor may be active.
  Result<PageRef> RunDuringMiss(PageNumber page_number, const SnapshotRef& snapshot,
                                ReadContext& context,
                                absl::FunctionRef<Result<PageRef>()> wait_for_page);

  // Whether passes are finding the exact pages, so that the storage's read-ahead need not guess.
  bool ReplacesReadAhead() const;

  // Stops and joins the fiber, if the program had a miss. No governor may be active.
  void FinishProgram();

  // These are for the time between programs.
  void ReleaseMemory() { connection_.reset(); }
  size_t GetMemoryBytes() const { return connection_ ? connection_->GetMemoryBytes() : 0; }

 private:
  class PassScheduler;

  // `snapshot` must be pinned.
  PassResult RunPass(const SnapshotRef& snapshot, int64_t cost_limit);

  RemainingProgram program_;
  // Whether the running statement has had no miss.
  bool is_new_statement_ = false;
  // Misses of the running program that started no pass because the worker was saturated.
  size_t skipped_miss_count_ = 0;
  // Consecutive programs without a miss.
  size_t warm_program_count_ = 0;
  std::unique_ptr<SpeculativeConnection> connection_;
  // Exists from a program's first miss to its end.
  std::unique_ptr<PassScheduler> scheduler_;
};

}  // namespace wakedb
