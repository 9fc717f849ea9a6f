#pragma once

#include <optional>

#include "database/common/query_route.h"
#include "database/transaction/private_transaction.h"
#include "database/transaction/transaction_program.h"

namespace wakedb {

// An open transaction that holds no lock (A8). It runs on a confirmed snapshot of a primary or a
// replica, and records its programs. To commit, the primary *upgrades* it: it takes the write lock,
// repeats the log, and continues as in a locking transaction.
class ConcurrentTransaction {
 public:
  enum class Outcome : uint8_t {
    kOpen,
    // It has rolled back, or has committed without a write.
    kEnded,
    // The program has had no effect, and must run after an upgrade.
    kNeedsUpgrade,
  };

  struct FreshSnapshot {
    SnapshotRef snapshot;
    // It is fresh as of this time.
    TimePoint fresh_time;
    // Whether a linearizable read could have used it.
    bool is_linearizable = false;
  };

  // Both `copy` and what `rowids` refers to must outlive this object.
  ConcurrentTransaction(DatabaseCopy& copy, FormatLevel format_level,
                        std::unique_ptr<RowidSource> rowids, PortableState initial_state)
      : copy_(copy),
        format_level_(format_level),
        rowids_(std::move(rowids)),
        recorder_(std::move(initial_state)) {}

  // `fetch_snapshot` is called if the query needs a newer snapshot than the transaction has. It
  // returns one that is as fresh as the query demands, or null to cause an upgrade.
  // `result_sink` replaces that of the query. Unless the outcome is kOpen, the transaction keeps
  // only its log and its reservations.
  Result<Outcome> ExecuteQuery(const ActiveQuery& query, const PrivateTransaction::Call& call,
                               absl::FunctionRef<FreshSnapshot()> fetch_snapshot,
                               const ByteSink* result_sink);
  void ReleaseConnection();

  // For QueryTransfer.
  std::string SerializeLog() const;
  // Continues that transaction. It must precede the first query.
  Status RestoreLog(std::string_view bytes);

  // Of the snapshot that the latest program ran on.
  Lsn GetLsn() const { return execution_->GetLsn(); }
  const TransactionLog& GetLog() const { return recorder_.GetLog(); }
  // Whether its log has a statement that may write.
  bool HasWritten() const { return has_written_; }
  // Set once SQLite has rolled it back. It can then no longer commit.
  const std::optional<AbortCause>& GetAbortCause() const { return abort_cause_; }
  Duration GetAge() const { return GetTime() - start_time_; }
  size_t GetMemoryBytes() const { return execution_->GetConnection()->GetMemoryBytes(); }
  FlushedRecords GetFlushedRecords() const {
    return execution_ ? execution_->GetFlushedRecords() : FlushedRecords();
  }

 private:
  Result<Outcome> TryExecuteQuery(const ActiveQuery& query, const PrivateTransaction::Call& call,
                                  absl::FunctionRef<FreshSnapshot()> fetch_snapshot,
                                  const ByteSink* result_sink);
  bool NeedsNewerSnapshot(const ActiveQuery& query, const ProgramOutline& outline) const;
  // Returns false if the log has other results on `snapshot`.
  Result<bool> TryMoveToSnapshot(SnapshotRef snapshot, const PrivateTransaction::Call& call);

  DatabaseCopy& copy_;
  const FormatLevel format_level_;
  const std::unique_ptr<RowidSource> rowids_;
  TimePoint start_time_ = GetTime();
  TransactionRecorder recorder_;
  std::optional<PrivateTransaction> execution_;
  // The snapshot is fresh as of this time.
  TimePoint fresh_time_;
  bool is_linearizable_ = false;
  bool has_used_snapshot_ = false;
  bool has_written_ = false;
  std::optional<AbortCause> abort_cause_;
};

}  // namespace wakedb
