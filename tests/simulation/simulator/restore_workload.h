#pragma once

#include "tests/simulation/simulator/workload.h"

namespace wakedb {

// Writes, reads and restores in place on one database. A restore removes writes, so this checks
// whole states by LSN, and leaves only freshness and errors to the PromiseChecker.
class RestoreWorkload {
 public:
  RestoreWorkload(Workload& workload, std::string database_name)
      : workload_(workload), name_(std::move(database_name)) {}

  void RunRandomOperation(const std::string& node_id);
  // A linearizable read of the last state.
  Status RunFinalRead(const std::string& node_id);

 private:
  Status RunStatements(const std::string& node_id, std::optional<WriteId> write_id,
                       const Freshness& freshness);
  void RunRestore(const std::string& node_id);
  void RecordState(Lsn lsn, const std::vector<WriteId>& write_ids);

  Workload& workload_;
  const std::string name_;
  std::optional<CommitToken> last_token_;
  std::map<Lsn, std::vector<WriteId>> states_ = {{0, {}}};
  // Each acknowledged restore, with its target.
  std::map<Lsn, Lsn> restored_lsns_;
  // The writes and restores that were sent and have not been refused.
  Lsn max_commit_count_ = 0;
};

}  // namespace wakedb
