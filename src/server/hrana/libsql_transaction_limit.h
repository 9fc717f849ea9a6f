#pragma once

#include <string>

#include "database/api/stream_state.h"
#include "server/options.h"

namespace wakedb {

// After its ROLLBACK has reached no node, the libsql driver sends later statements inside the old
// transaction. They are acknowledged, and keep it from timing out. No request shows that, so this
// limits how long a write transaction waits for such a client, and logs each one that the client
// does not end. See journal/bugs/driver-01-lost-rollback.md.
class LibsqlTransactionLimit {
 public:
  LibsqlTransactionLimit() = default;
  LibsqlTransactionLimit(const LibsqlTransactionLimit&) = delete;
  ~LibsqlTransactionLimit() { LogLostTransaction(); }

  // Fails with kStreamExpired if the transaction has exceeded a limit of `options`.
  Status AdmitRequest(const HranaOptions& options, size_t request_bytes, TimePoint now);
  // Whether `program`, which has left a write transaction open, shows that its client expected
  // none.
  bool IsUnexpectedTransaction(const Program& program) const;
  // `phase` and `may_have_written` describe the stream after the request.
  void RecordResponse(std::string_view database_name, TransactionPhase phase, bool may_have_written,
                      size_t response_bytes, TimePoint now);

 private:
  struct WriteTransaction {
    std::string database_name;
    Duration wait_time{};
    Duration pause_time{};
    // From the first that may have written.
    uint64_t response_count = 0;
  };

  void LogLostTransaction() const;

  std::optional<TimePoint> response_time_;
  size_t response_bytes_ = 0;
  // Approximates the round trip time to the client.
  Duration min_wait_time_ = Duration::max();
  std::optional<WriteTransaction> transaction_;
};

}  // namespace wakedb
