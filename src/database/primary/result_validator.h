#pragma once

#include "database/common/query_route.h"
#include "database/primary/session_binding.h"
#include "database/primary/wait_budget.h"

namespace wakedb {

// Decides when the results of one program on a primary may leave the node: once the state that it
// saw is durable (A4) and fresh (F1, F2), and includes the query's token (F5).
class ResultValidator {
 public:
  ResultValidator(const DatabaseOptions& options, const SessionBinding& binding,
                  const ActiveQuery& query, const WaitBudget& wait_budget)
      : options_(options),
        binding_(binding),
        primary_(*binding.primary),
        query_(query),
        wait_budget_(wait_budget) {}

  // Both precede the program, in this order.
  Status CheckToken();
  void StartProgram();

  void RecordRead(Lsn lsn) { observed_lsn_ = std::max(observed_lsn_, lsn); }
  void RecordWriteBase(Lsn lsn);
  void RecordCommit(Lsn lsn);
  // All results of the open transaction are those of the confirmed state `lsn` (A7, A8).
  void RecordConfirmedResults(Lsn lsn) { observed_lsn_ = write_base_lsn_ = lsn; }
  // The newest state that the program's results can depend on.
  Lsn GetSeenLsn() const { return std::max(observed_lsn_, write_base_lsn_); }
  // The state that the session's next program counts as seen from its start.
  Lsn GetBindingLsn() const;
  bool HasSeenUnconfirmedState() const {
    return GetSeenLsn() > primary_.GetPipeline().GetConfirmedLsn();
  }

  // Returns whether the program's freshness is proven. Never suspends.
  bool TryProveFreshness();
  Status WaitForProof() {
    return primary_.WaitForProof(wait_budget_.GetDeadline(), query_.GetTimes());
  }
  // Unlike WaitForProof(), it covers the time since the query's arrival.
  Status ConfirmOwnership() {
    return primary_.WaitForProof(wait_budget_.GetDeadline(),
                                 {query_.GetTimes().send_time, GetTime()});
  }
  Status WaitUntilResultsAreValid();

  Lsn GetObservedLsn() const { return observed_lsn_; }
  CommitToken GetToken() const { return {primary_.GetId(), observed_lsn_}; }
  bool HasCommitted() const { return has_committed_; }
  Duration GetCommitWaitTime() const { return commit_wait_time_; }

 private:
  const DatabaseOptions& options_;
  const SessionBinding& binding_;
  Primary& primary_;
  const ActiveQuery& query_;
  const WaitBudget& wait_budget_;
  // The newest state whose pages the program could read.
  Lsn observed_lsn_ = 0;
  Lsn write_base_lsn_ = 0;
  bool has_committed_ = false;
  bool is_fresh_ = false;
  Duration commit_wait_time_{};
};

}  // namespace wakedb
