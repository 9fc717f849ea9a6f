#include "tests/simulation/simulator/restore_workload.h"

#include <fmt/ranges.h>

#include "tests/simulation/simulator/random_choice.h"
#include "tests/simulation/simulator/schema.h"

namespace wakedb {

void RestoreWorkload::RunRandomOperation(const std::string& node_id) {
  // The checker has seen each outcome.
  if (DrawOneIn(5)) {
    RunRestore(node_id);
  } else if (DrawOneIn(20)) {
    std::ignore = RunSleep(workload_, node_id, name_);
  } else if (DrawOneIn(2)) {
    std::ignore = RunStatements(node_id, ++workload_.last_write_id, {});
  } else {
    std::ignore =
        RunStatements(node_id, std::nullopt, {DrawValue<Duration>({0s, 500ms, 2s}), last_token_});
  }
}

Status RestoreWorkload::RunFinalRead(const std::string& node_id) {
  RETURN_IF_ERROR(RunStatements(node_id, std::nullopt, {}));
  if (last_token_->lsn > max_commit_count_) {
    workload_.checker.ReportViolation(
        fmt::format("refused or repeated restore: LSN {} after at most {} commits",
                    last_token_->lsn, max_commit_count_));
  }
  for (const auto& [lsn, target_lsn] : restored_lsns_) {
    if (states_.contains(target_lsn)) RecordState(lsn, states_[target_lsn]);
  }
  return {};
}

Status RestoreWorkload::RunStatements(const std::string& node_id, std::optional<WriteId> write_id,
                                      const Freshness& freshness) {
  std::vector<std::string> statements = {MakeSelectSql()};
  if (write_id) {
    statements = {"BEGIN IMMEDIATE",
                  MakeInsertSql(*write_id, DrawValue<size_t>({10, 1500, 26 * kKiB})),
                  MakeSelectSql(), "COMMIT"};
    ++max_commit_count_;
  }
  const SentRequest request{name_, freshness};
  const auto result = TestCluster::Client(workload_.cluster, node_id, name_)
                          .SendRequest({MakeProgram(statements), freshness});
  if (!result) {
    if (write_id && !result.HasError(ErrorCode::kOutcomeUnknown)) --max_commit_count_;
    workload_.checker.CheckError(request, result.error());
    return std::unexpected(result.error());
  }
  for (const StepResult& step : result->steps)
    RETURN_IF_ERROR(CheckStepResult(workload_.checker, step));
  const CommitToken& token = last_token_.emplace(result->response.token);
  workload_.checker.CheckFreshness(request, token);
  auto write_ids = ParseWriteIds(result->steps.at(write_id ? 2 : 0));
  if (!write_ids) workload_.checker.ReportViolation(write_ids.error().message);
  RETURN_IF_ERROR(write_ids);
  RecordState(token.lsn, *write_ids);
  if (!write_id) return {};
  workload_.checker.RecordAcknowledgement(token);
  std::erase(*write_ids, *write_id);
  RecordState(token.lsn - 1, *write_ids);
  return {};
}

void RestoreWorkload::RunRestore(const std::string& node_id) {
  if (!last_token_) return;
  CommitToken target = *last_token_;
  target.lsn -= std::min<uint64_t>(target.lsn, GenerateRandom() % DrawValue({3, 30}));
  const SentRequest request{name_};
  ++max_commit_count_;
  const auto report = workload_.cluster.CallAdministration(
      node_id, &Administration::RestoreDatabase, ForkSource{name_, target});
  if (!report) {
    if (!report.HasError(ErrorCode::kOutcomeUnknown)) --max_commit_count_;
    if (!report.error().message.contains("retention period"))
      workload_.checker.CheckError(request, report.error());
    return;
  }
  ++workload_.event_counts["restore_in_place"];
  workload_.checker.CheckFreshness(request, report->previous_token);
  workload_.checker.RecordAcknowledgement(report->token);
  restored_lsns_[report->token.lsn] = target.lsn;
}

void RestoreWorkload::RecordState(Lsn lsn, const std::vector<WriteId>& write_ids) {
  const std::vector<WriteId>& expected = states_.emplace(lsn, write_ids).first->second;
  if (expected == write_ids) return;
  workload_.checker.ReportViolation(fmt::format(
      "wrong restore: {} has the states {} and {} at LSN {}", name_, expected, write_ids, lsn));
}

}  // namespace wakedb
