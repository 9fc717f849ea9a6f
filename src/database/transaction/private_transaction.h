#pragma once

#include <absl/functional/function_ref.h>

#include "database/common/database_copy.h"
#include "database/transaction/replay.h"

namespace wakedb {

// A transaction on one confirmed snapshot. It takes no lock, and its writes stay in its own
// connection. One fiber uses it at a time.
class PrivateTransaction {
 public:
  // Returns an error to stop the program. It runs after each time slice.
  using ProgressCheck = absl::FunctionRef<Status()>;

  // `snapshot` is one of `copy`, which must outlive this object.
  PrivateTransaction(DatabaseCopy& copy, SnapshotRef snapshot, FormatLevel format_level)
      : copy_(copy), snapshot_(std::move(snapshot)), format_level_(format_level) {}

  // The arguments of one call. After an error, the transaction must be destroyed.
  struct Call {
    ReadContext& read_context;
    PortableState& state;
    std::string& results;
    const std::stop_token& stop_token;
    ProgressCheck check_progress;
  };

  Status ExecuteProgram(const Program& program, const Call& call, InputSource& inputs,
                        const ByteSink* result_sink, bool is_read_only);
  // Returns whether all of `programs` have their recorded results.
  Result<bool> ReplayPrograms(std::span<const RecordedProgram> programs, const Call& call,
                              RowidSource& rowids);
  // Rolls back, and returns the connection to the pool. The destructor closes it instead.
  void ReleaseConnection();

  FlushedRecords GetFlushedRecords() const { return snapshot_->GetFlushedRecords(); }
  Lsn GetLsn() const { return snapshot_->GetCommit().lsn; }
  // Null before the first program.
  const Connection* GetConnection() const { return connection_.get(); }
  // Whether the last error means that the program needs the write lock.
  bool NeedsWriteLock() const { return needs_write_lock_; }

 private:
  class Host;

  Status RunOnConnection(const Call& call, const ByteSink* result_sink,
                         CpuIsolation::ProgramFunction function);

  DatabaseCopy& copy_;
  const SnapshotRef snapshot_;
  const FormatLevel format_level_;
  std::unique_ptr<Connection> connection_;
  // The session's, as of the last call. SQLite ignores some assignments inside a transaction.
  decltype(PortableState::pragmas) pragmas_;
  bool needs_write_lock_ = false;
};

}  // namespace wakedb
