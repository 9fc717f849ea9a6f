#pragma once

#include <string>

#include "database/api/freshness.h"
#include "database/api/stream_state.h"
#include "server/options.h"

namespace wakedb {

// After its ROLLBACK has reached no node, the libsql driver sends later statements inside the old
// transaction. They are acknowledged, and keep it from timing out. No request shows that, so this
// limits how long a write transaction waits for such a client, and logs each one that the client
// does not end. Past those limits, a read transaction may read only while its snapshot is current.
// See journal/bugs/driver-01-lost-rollback.md.
class LibsqlTransactionLimit {
 public:
  LibsqlTransactionLimit() = default;
  LibsqlTransactionLimit(const LibsqlTransactionLimit&) = delete;
  ~LibsqlTransactionLimit() { LogLostTransaction(); }

  // Fails with kStreamExpired if a write transaction has exceeded a limit of `options`.
  Status AdmitRequest(const HranaOptions& options, size_t request_bytes, TimePoint now);
  // Makes `freshness` refuse an outdated snapshot, if a read transaction has exceeded a limit.
  void RestrictSnapshotAge(Freshness& freshness) const;
  // Adds that restriction to the message of a request's `error`, if it can be the cause.
  void ExplainError(Error& error) const;
  // The running request has ended the transaction, and may have begun another.
  void EndTransaction() { transaction_.reset(); }
  // Whether `program`, which has left a write transaction open, shows that its client expected
  // none.
  bool IsUnexpectedTransaction(const Program& program) const;
  // `phase` and `may_have_written` describe the stream after the request.
  void RecordResponse(std::string_view database_name, TransactionPhase phase, bool may_have_written,
                      size_t response_bytes, TimePoint now);

 private:
  // Its counts start again at its first write.
  struct Transaction {
    std::string database_name;
    bool may_have_written = false;
    bool has_exceeded_limit = false;
    Duration wait_time{};
    Duration pause_time{};
    uint64_t response_count = 0;
  };

  void LogLostTransaction() const;

  std::optional<TimePoint> response_time_;
  size_t response_bytes_ = 0;
  // Approximates the round trip time to the client.
  Duration min_wait_time_ = Duration::max();
  std::optional<Transaction> transaction_;
};

}  // namespace wakedb
