#pragma once

#include <mutex>
#include <set>
#include <variant>

#include "database/api/administration.h"
#include "database/primary/primary_resolver.h"

namespace wakedb {

// Restores databases in place. The primary commits the pages of the target commit like any other
// transaction, so replicas, takeovers and garbage collection need no rule for it. Thread-safe.
class RestoreService {
 public:
  RestoreService(const NodeContext& node, Catalog& catalog, PrimaryResolver& resolver)
      : node_(node), catalog_(catalog), resolver_(resolver) {}

  // Implements Administration::RestoreDatabase(). Repeats only attempts that had no effect, and
  // starts none after `retry_deadline`. The primary commits nothing once it has seen `stop_token`
  // stopped.
  Result<RestoreReport> RestoreDatabase(const ForkSource& target, TimePoint retry_deadline,
                                        const std::stop_token& stop_token);

  // For PeerMethod::kRestoreDatabase.
  Result<std::string> HandlePeerRequest(std::string_view message,
                                        const std::stop_token& stop_token);

 private:
  struct Request;
  // A node that cannot become the primary names the one to ask.
  using Reply = std::variant<RestoreReport, NodeInfo>;

  Result<RestoreReport> SendToPrimary(const Request& request, TimePoint deadline,
                                      const std::stop_token& stop_token);
  Result<RestoreReport> CommitRestore(Primary& primary, const ForkSource& target,
                                      const std::stop_token& stop_token);
  // Returns a manifest whose last commit is the base of the locked `transaction`.
  Result<Manifest> FlushHistory(Primary& primary, WriteTransaction& transaction);
  // Returns the LSN of the target commit. It may replace `transaction` with a later one.
  Result<Lsn> FillWriteSet(Primary& primary, const ForkSource& target,
                           std::shared_ptr<WriteTransaction>& transaction, ReadContext& context,
                           const std::stop_token& stop_token);

  const NodeContext& node_;
  Catalog& catalog_;
  PrimaryResolver& resolver_;
  std::mutex mutex_;
  // No restore may overtake one that has released the write lock.
  std::set<DatabaseId> restoring_ids_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
