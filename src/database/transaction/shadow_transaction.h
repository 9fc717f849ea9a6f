#pragma once

#include <optional>

#include "database/transaction/private_transaction.h"

namespace wakedb {

// Repeats a transaction that runs on unconfirmed commits, on the confirmed state. While all its
// results are the same there, they reveal nothing of those commits and need not wait for them (A7).
class ShadowTransaction {
 public:
  ShadowTransaction(DatabaseCopy& copy, PortableState initial_state)
      : copy_(copy), recorder_(std::move(initial_state)) {}

  // Returns false if the transaction has become too large to repeat.
  bool TryAddProgram(const Program& program, RecordedInputs inputs, bool is_read_only,
                     std::string_view results);
  // If every program so far has its results on the visible snapshot, and they end in `call.state`,
  // this returns that snapshot's LSN. It then replaces `call.results`, which are those of the last
  // program, because their statistics may differ. It never waits for the store.
  std::optional<Lsn> TryReproduceResults(const PrivateTransaction::Call& call,
                                         FormatLevel format_level);
  void ReleaseConnection();
  size_t GetMemoryBytes() const;

 private:
  DatabaseCopy& copy_;
  TransactionRecorder recorder_;
  size_t result_bytes_ = 0;
  std::optional<PrivateTransaction> execution_;
  // What `execution_` has run, and the session's state after that.
  size_t replayed_count_ = 0;
  PortableState replayed_state_;
};

}  // namespace wakedb
