#include <spdlog/spdlog.h>

#include "tests/simulation/simulator/random_choice.h"
#include "tests/simulation/simulator/schema.h"
#include "tests/simulation/simulator/workload.h"

namespace wakedb {
namespace {

// A session that reports every response to the checker. It is not used after an error.
class CheckedSession {
 public:
  CheckedSession(Workload& workload, const std::string& node_id, const std::string& database_name)
      : workload_(workload),
        checker_(workload.checker),
        node_id_(node_id),
        name_(database_name),
        client_(workload.cluster, node_id, database_name) {}

  Status RunRead() {
    Freshness freshness{DrawValue<std::optional<Duration>>(
        {0ms, 0ms, 20ms, 200ms, 500ms, 2s, std::nullopt, std::nullopt})};
    if (DrawOneIn(3)) freshness.min_token = workload_.last_tokens[name_];
    if (DrawOneIn(12)) return RunStreamedRead(freshness);
    ASSIGN_OR_RETURN(const QueryResult result, SendStatements({MakeSelectSql()}, freshness));
    return CheckRead(result);
  }

  // Each write is its own commit. `reads_back` appends a read to the program.
  Status RunAutocommitWrites(size_t write_count, bool reads_back) {
    std::vector<WriteId> write_ids;
    std::vector<std::string> statements;
    while (write_ids.size() < write_count) {
      write_ids.push_back(++workload_.last_write_id);
      statements.push_back(DrawInsertSql(write_ids.back()));
    }
    if (reads_back) statements.push_back(MakeSelectSql());
    ASSIGN_OR_RETURN(const QueryResult result, SendCommits(statements, write_ids));
    for (size_t index = 0; index < write_count; ++index) {
      const StepResult& step = result.steps.at(index);
      if (!step.error_code.empty()) checker_.RecordRefusal(write_ids[index]);
      RETURN_IF_ERROR(CheckStepResult(checker_, step));
      RecordWrite(result.response.token, step, write_ids[index]);
    }
    return reads_back ? CheckRead(result) : Status();
  }

  Status RunBatchTransaction() {
    const WriteId write_id = ++workload_.last_write_id;
    ASSIGN_OR_RETURN(
        const QueryResult result,
        SendCommits({"BEGIN IMMEDIATE", DrawInsertSql(write_id), "COMMIT"}, {write_id}));
    for (const StepResult& step : result.steps) RETURN_IF_ERROR(CheckStepResult(checker_, step));
    RecordWrite(result.response.token, result.steps.at(1), write_id);
    return {};
  }

  Status RunInteractiveTransaction() {
    // This read can execute on unconfirmed state (A4).
    ASSIGN_OR_RETURN(const QueryResult read,
                     SendStatements({DrawValue({"BEGIN", "BEGIN IMMEDIATE"}), MakeSelectSql()}));
    RETURN_IF_ERROR(CheckStepResult(checker_, read.steps.at(0)));
    RETURN_IF_ERROR(CheckRead(read));

    const WriteId write_id = ++workload_.last_write_id;
    const Result<QueryResult> inserted = SendStatements({DrawInsertSql(write_id)}, {std::nullopt});
    SleepFor(DrawDuration(DrawOneIn(10) ? 800ms : 10ms));
    if (!inserted || !CheckStepResult(checker_, inserted->steps.at(0)) || DrawOneIn(5)) {
      checker_.RecordRefusal(write_id);
      if (DrawOneIn(2)) RETURN_IF_ERROR(SendStatements({"ROLLBACK"}, {std::nullopt}));
      return MakeError(ErrorCode::kStreamExpired, "the client abandoned its transaction");
    }
    ASSIGN_OR_RETURN(const QueryResult committed, SendCommits({"COMMIT"}, {write_id}));
    if (!committed.steps.at(0).error_code.empty()) checker_.RecordRefusal(write_id);
    RETURN_IF_ERROR(CheckStepResult(checker_, committed.steps.at(0)));
    RecordWrite(committed.response.token, inserted->steps.at(0), write_id);
    // Serializability: no commit lies between the transaction's read and its write.
    checker_.RecordCommit({read.response.token.database_id, read.response.token.lsn + 1}, write_id);
    return {};
  }

 private:
  static std::string DrawInsertSql(WriteId write_id) {
    // The largest size is a bulk commit under the small write set limits.
    return MakeInsertSql(write_id, DrawOneIn(12) ? 26 * kKiB : DrawValue<size_t>({10, 200, 1500}));
  }

  Status RunStreamedRead(const Freshness& freshness) {
    std::string events;
    const auto result = SendStatements({MakeSelectSql(8 * kKiB)}, freshness, &events);
    if (result) return CheckRead(*result);
    // Rows that arrived before an error must be committed too.
    const std::vector<StepResult> steps = CollectResults(events).value();
    if (token_ && !steps.empty()) RecordRows(token_->database_id, steps.back());
    return std::unexpected(result.error());
  }

  Result<QueryResult> SendCommits(const std::vector<std::string>& statements,
                                  const std::vector<WriteId>& write_ids) {
    Result<QueryResult> result = SendStatements(statements);
    if (result.HasError(ErrorCode::kOutcomeUnknown)) {
      ++workload_.event_counts["unknown_write"];
    } else if (!result) {
      ++workload_.event_counts["refused_write"];
      for (const WriteId write_id : write_ids) checker_.RecordRefusal(write_id);
    }
    return result;
  }

  // Streams the results to `streamed_events` unless that is null.
  Result<QueryResult> SendStatements(const std::vector<std::string>& statements,
                                     const Freshness& freshness = {},
                                     std::string* streamed_events = nullptr) {
    SleepFor(1ns);  // Orders the request strictly after every response so far.
    const SentRequest request{name_, freshness};
    const SentRequest session_request{name_, {std::nullopt, token_}};
    const ResultSink sink{[&](std::string_view events) {
      ++workload_.event_counts["streamed_chunk"];
      streamed_events->append(events);
      SleepFor(DrawDuration(200ms));
      return Status();
    }};
    auto response = client_.ExecuteQuery({MakeProgram(statements), freshness},
                                         streamed_events != nullptr ? &sink : nullptr);
    spdlog::info("response node={} database={} sql={:?} elapsed_ms={:.1f} outcome={:?}", node_id_,
                 name_, statements.front().substr(0, 52),
                 ToMilliseconds(GetTime() - request.send_time),
                 response ? fmt::format("{} from {}{}", response->token.ToString(),
                                        response->is_replica ? "replica " : "", response->node_id)
                          : response.error().message);
    if (!response) {
      // Tokens of two databases contradict each other, so any refusal is correct.
      if (!token_ || !freshness.min_token ||
          token_->database_id == freshness.min_token->database_id) {
        checker_.CheckError(token_ ? session_request : request, response.error());
      }
      return std::unexpected(response.error());
    }
    checker_.CheckFreshness(request, response->token);
    checker_.CheckFreshness(session_request, response->token);
    // A replica that follows the store can be ahead of the owner, except in a linearizable read
    // (F4).
    const bool is_linearizable = freshness.max_staleness == Duration::zero();
    if (!response->is_replica || is_linearizable) checker_.RecordAcknowledgement(response->token);
    if (response->is_replica && is_linearizable)
      ++workload_.event_counts["linearizable_replica_read"];
    workload_.last_tokens[name_] = token_ = response->token;
    auto steps =
        CollectResults(streamed_events != nullptr ? streamed_events->append(response->results)
                                                  : response->results);
    return QueryResult{*std::move(response), std::move(steps).value()};
  }

  // The last step of `result` is the read.
  Status CheckRead(const QueryResult& result) {
    const StepResult& step = result.steps.back();
    const CommitToken& token = result.response.token;
    RecordRows(token.database_id, step);
    RETURN_IF_ERROR(CheckStepResult(checker_, step));
    ++workload_.event_counts[result.response.is_replica ? "replica_read" : "primary_read"];
    if (step.rows.size() != token.lsn) {
      checker_.ReportViolation(fmt::format("wrong token: {} for a read of {} writes",
                                           token.ToString(), step.rows.size()));
    }
    return {};
  }

  void RecordRows(DatabaseId database_id, const StepResult& step) {
    const auto write_ids = ParseWriteIds(step);
    if (!write_ids) return checker_.ReportViolation(write_ids.error().message);
    checker_.RecordPrefix(database_id, *write_ids);
  }

  void RecordWrite(const CommitToken& response_token, const StepResult& insert, WriteId write_id) {
    ++workload_.event_counts["acknowledged_write"];
    const CommitToken token{response_token.database_id,
                            static_cast<Lsn>(std::get<int64_t>(insert.rows.at(0).at(0)))};
    checker_.RecordCommit(token, write_id);
    checker_.CheckFreshness({name_, {std::nullopt, token}}, response_token);
  }

  Workload& workload_;
  PromiseChecker& checker_;
  const std::string node_id_;
  const std::string name_;
  TestCluster::Client client_;
  std::optional<CommitToken> token_;
};

Status RunRandomWrite(CheckedSession& session) {
  switch (GenerateRandom() % 6) {
    case 0:
      return session.RunInteractiveTransaction();
    case 1:
      return session.RunBatchTransaction();
    case 2:
      return session.RunAutocommitWrites(3, DrawOneIn(2));
    default:
      return session.RunAutocommitWrites(1, DrawOneIn(4));
  }
}

}  // namespace

Status CheckStepResult(PromiseChecker& checker, const StepResult& step) {
  if (step.error_code.empty()) return {};
  // A write conflict, or a statement timeout during a pause.
  if (!step.error_code.starts_with("SQLITE_BUSY") && step.error_code != "SQLITE_INTERRUPT") {
    checker.ReportViolation(
        fmt::format("unexpected statement error: {}: {}", step.error_code, step.error_message));
  }
  return MakeError(ErrorCode::kUnavailable, "{}", step.error_message);
}

void RunRandomSession(Workload& workload, const std::string& node_id,
                      const std::string& database_name) {
  CheckedSession session(workload, node_id, database_name);
  const bool may_write = DrawOneIn(2);
  while ((may_write && DrawOneIn(2) ? RunRandomWrite(session) : session.RunRead()) &&
         GetTime() < workload.end_time && !DrawOneIn(3)) {
    SleepFor(DrawDuration(DrawValue<Duration>({0ms, 100ms})));
  }
}

Status RunSingleWrite(Workload& workload, const std::string& node_id,
                      const std::string& database_name) {
  return CheckedSession(workload, node_id, database_name).RunAutocommitWrites(1, true);
}

}  // namespace wakedb
