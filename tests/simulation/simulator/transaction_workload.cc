#include "tests/simulation/simulator/transaction_workload.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "tests/simulation/simulator/random_choice.h"

namespace wakedb {
namespace {

template <typename... Arguments>
Status MakeViolation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(ErrorCode::kCorrupt, format, std::forward<Arguments>(arguments)...);
}

std::vector<TransactionStatement> DrawStatements(WriteId id) {
  const bool may_write = !DrawOneIn(6);
  std::vector<TransactionStatement> statements(1 + GenerateRandom() % 4);
  std::ranges::generate(statements, [&] { return DrawTransactionStatement(id, may_write); });
  if (DrawOneIn(10)) {
    statements.insert(statements.begin() + GenerateRandom() % statements.size(),
                      {"SAVEPOINT inner"});
    statements.push_back({DrawValue({"ROLLBACK TO inner", "RELEASE inner"})});
  }
  return statements;
}

}  // namespace

// Sends one transaction, and records what it gets.
class TransactionWorkload::Client {
 public:
  Client(Workload& workload, const std::string& node_id, WriteId id, Transaction& transaction)
      : workload_(workload),
        id_(id),
        transaction_(transaction),
        client_(workload.cluster, node_id, kName) {}

  Status RunTransaction() {
    std::vector<TransactionStatement>& statements = transaction_.statements;
    statements = DrawStatements(id_);
    const std::string begin =
        DrawValue({"BEGIN", "BEGIN IMMEDIATE", "BEGIN CONCURRENT", "BEGIN CONCURRENT"});
    if (begin != "BEGIN" && DrawOneIn(3)) freshness_.max_staleness = DrawValue({20ms, 500ms});
    std::vector<std::string> request = {begin};
    for (const TransactionStatement& statement : statements) {
      request.push_back(statement.sql);
      if (&statement != &statements.back() && DrawOneIn(4)) continue;
      RETURN_IF_ERROR(SendRequest(std::exchange(request, {})));
      SleepFor(DrawDuration(DrawOneIn(20) ? 100ms : 2ms));
    }
    if (DrawOneIn(8)) {
      RETURN_IF_ERROR(SendRequest({"ROLLBACK"}));
      return {};
    }
    if (!std::ranges::any_of(statements, &TransactionStatement::writes)) {
      ASSIGN_OR_RETURN(const Lsn lsn, SendRequest({"COMMIT"}));
      transaction_.result_counts[lsn] = statements.size();
      return {};
    }
    statements.push_back(MakeJournalStatement(id_));
    if (DrawOneIn(2)) {
      RETURN_IF_ERROR(SendRequest({statements.back().sql}));
    } else {
      request = {statements.back().sql};
    }
    request.emplace_back("COMMIT");
    const Result<Lsn> lsn = SendRequest(request);
    transaction_.may_have_committed = lsn || lsn.HasError(ErrorCode::kOutcomeUnknown);
    RETURN_IF_ERROR(lsn);
    transaction_.acknowledged_lsn = *lsn;
    ++workload_.event_counts["committed_transaction"];
    return {};
  }

 private:
  Result<Lsn> SendRequest(const std::vector<std::string>& sql) {
    if (freshness_.max_staleness > 0ms) freshness_.max_staleness = DrawValue({20ms, 500ms});
    SleepFor(1ns);  // Orders the request strictly after every response so far.
    const SentRequest request{kName, freshness_};
    const Result<QueryResult> result = client_.SendRequest({MakeProgram(sql), freshness_});
    spdlog::info("transaction id={} sql={} outcome={:?}", id_, sql,
                 result ? result->response.token.ToString() : result.error().message);
    if (!result) {
      workload_.checker.CheckError(request, result.error());
      return std::unexpected(result.error());
    }
    const QueryResponse& response = result->response;
    const bool begins = sql.front().starts_with("BEGIN");
    const bool ends = sql.back() == "COMMIT" || sql.back() == "ROLLBACK";
    if (begins || (freshness_.max_staleness > 0ms && sql.front().starts_with("SELECT")))
      workload_.checker.CheckFreshness(request, response.token);
    if (response.is_replica) {
      ++workload_.event_counts["replica_transaction"];
      transaction_.has_run_on_replica = true;
    } else {
      workload_.checker.RecordAcknowledgement(response.token);
    }
    for (const StepResult& step : result->steps) {
      if (step.error_code == "SQLITE_BUSY_SNAPSHOT") ++workload_.event_counts["conflict"];
      if (step.error_code != "SQLITE_CONSTRAINT")
        RETURN_IF_ERROR(CheckStepResult(workload_.checker, step));
    }
    std::vector<StepResult>& results = transaction_.results;
    results.insert(results.end(), result->steps.begin() + begins, result->steps.end() - ends);
    if (!ends) transaction_.result_counts[response.token.lsn] = results.size();
    return response.token.lsn;
  }

  Workload& workload_;
  const WriteId id_;
  Transaction& transaction_;
  TestCluster::Client client_;
  Freshness freshness_;
};

Status TransactionWorkload::CreateDatabase(const std::string& node_id) {
  const DatabaseSettings settings{.transaction_mode = DrawOneIn(4) ? TransactionMode::kConcurrent
                                                                   : TransactionMode::kLocking};
  const auto created = workload_.cluster.CallAdministration(
      node_id, &Administration::CreateDatabase, kName, settings);
  if (!created.HasError(ErrorCode::kAlreadyExists)) RETURN_IF_ERROR(created);
  RETURN_IF_ERROR(TestCluster::Client(workload_.cluster, node_id, kName)
                      .ExecuteSql(ListTransactionSchemaStatements()));
  return {};
}

void TransactionWorkload::RunRandomTransaction(const std::string& node_id) {
  // The next primary has cold pages and no reservations, and continues the replicas' transactions.
  if (DrawOneIn(150)) {
    std::ignore = workload_.cluster.CallAdministration(node_id, &Administration::SleepDatabase,
                                                       kName, CacheDrop::kAll);
    return;
  }
  const WriteId id = std::ssize(transactions_) + 1;
  // The transaction's record shows how far it came.
  std::ignore = Client(workload_, node_id, id, transactions_[id]).RunTransaction();
}

Status TransactionWorkload::CheckFinalState(const std::string& node_id) {
  // The write follows every commit whose outcome is unknown.
  const Program dump_program = MakeProgram(
      {"BEGIN IMMEDIATE", "SELECT id FROM journal ORDER BY position", "SELECT * FROM accounts",
       "SELECT * FROM orders", "SELECT * FROM totals", "SELECT * FROM events",
       "SELECT rowid, * FROM notes", "PRAGMA user_version", "PRAGMA integrity_check", "ROLLBACK"});
  ASSIGN_OR_RETURN(
      const QueryResult dump,
      TestCluster::Client(workload_.cluster, node_id, kName).SendRequest({dump_program}));
  for (const StepResult& step : dump.steps)
    RETURN_IF_ERROR(CheckStepResult(workload_.checker, step));
  if (const Status compared = CompareWithSerialRun(dump, dump_program); !compared)
    workload_.checker.ReportViolation(compared.error().message);
  ASSIGN_OR_RETURN(const QueryResult deliveries,
                   TestCluster::Client(workload_.cluster, node_id, kName)
                       .ExecuteSql({"SELECT message_id, created, journal.id FROM deliveries JOIN "
                                    "journal ON position = journal_position ORDER BY sequence"}));
  if (const Status checked = CheckDeliveries(deliveries.steps.at(0).rows); !checked)
    workload_.checker.ReportViolation(checked.error().message);
  return {};
}

Status TransactionWorkload::CheckDeliveries(const std::vector<Row>& deliveries) {
  std::set<int64_t> message_ids;
  std::map<WriteId, double> latest_times;
  for (const Row& row : deliveries) {
    const int64_t message_id = std::get<int64_t>(row.at(0));
    const double time = std::get<double>(row.at(1));
    const WriteId id = std::get<int64_t>(row.at(2));
    if (!message_ids.insert(message_id).second)
      return MakeViolation("reused rowid: transaction {} got message {}", id, message_id);
    // A replica and its primary have different clocks.
    if (std::exchange(latest_times[id], time) > time && !transactions_.at(id).has_run_on_replica &&
        workload_.event_counts["wall_clock_jump"] == 0)
      return MakeViolation("falling time: message {} of transaction {}", message_id, id);
  }
  return {};
}

Status TransactionWorkload::CompareWithSerialRun(const QueryResult& dump,
                                                 const Program& dump_program) {
  const std::vector<Row>& journal = dump.steps.at(1).rows;
  const Lsn last_lsn = dump.response.token.lsn;
  std::multimap<Lsn, WriteId> responses;
  for (const auto& [id, transaction] : transactions_) {
    for (const auto& [lsn, count] : transaction.result_counts) responses.emplace(lsn, id);
  }
  if (responses.upper_bound(last_lsn) != responses.end())
    return MakeViolation("lost commit: a transaction saw a state after LSN {}", last_lsn);

  ReferenceDatabase reference;
  reference.ExecuteProgram(MakeProgram(ListTransactionSchemaStatements()));
  std::set<int64_t> order_ids;
  for (Lsn lsn = last_lsn - journal.size();; ++lsn) {
    for (auto [entry, end] = responses.equal_range(lsn); entry != end; ++entry) {
      const WriteId id = entry->second;
      const Status status = CompareStatements(reference, id, transactions_[id].result_counts[lsn]);
      if (!status) {
        return MakeViolation("unconfirmed read: transaction {} differs from its token's LSN {}: {}",
                             id, lsn, status.error().message);
      }
      reference.ExecuteProgram(MakeProgram({"ROLLBACK"}));
    }
    if (lsn == last_lsn) break;
    const WriteId id = std::get<int64_t>(journal[journal.size() - (last_lsn - lsn)].at(0));
    const Transaction& transaction = transactions_.at(id);
    if (!transaction.may_have_committed || !committed_ids_.insert(id).second ||
        transaction.acknowledged_lsn.value_or(lsn + 1) != lsn + 1)
      return MakeViolation("wrong outcome: transaction {} has committed at LSN {}", id, lsn + 1);
    if (const Status status = CompareStatements(reference, id, transaction.statements.size());
        !status) {
      return MakeViolation("not serializable: transaction {} at LSN {}: {}", id, lsn + 1,
                           status.error().message);
    }
    reference.ExecuteProgram(MakeProgram({"COMMIT"}));
    const bool has_rollback = std::ranges::count(transaction.statements, "ROLLBACK TO inner",
                                                 &TransactionStatement::sql) > 0;
    for (size_t index = 0; index < transaction.results.size() && !has_rollback; ++index) {
      const std::optional<int64_t> rowid = transaction.results[index].summary.last_insert_rowid;
      if (transaction.statements[index].IsAutoincrementInsert() && rowid &&
          !order_ids.insert(*rowid).second)
        return MakeViolation("reused rowid: transaction {} got order {}", id, *rowid);
    }
  }
  for (const auto& [id, transaction] : transactions_) {
    if (transaction.acknowledged_lsn && !committed_ids_.contains(id))
      return MakeViolation("lost commit: transaction {} was acknowledged", id);
  }
  const Status compared =
      CompareResults(dump_program, reference.ExecuteProgram(dump_program), dump.steps);
  return compared ? compared : MakeViolation("wrong final state: {}", compared.error().message);
}

Status TransactionWorkload::CompareStatements(ReferenceDatabase& reference, WriteId id,
                                              size_t count) {
  const Transaction& transaction = transactions_.at(id);
  const size_t result_count = std::min(count, transaction.results.size());
  Program program;
  for (size_t index = 0; index < count; ++index) {
    const TransactionStatement& statement = transaction.statements[index];
    const StepResult* const result = index < result_count ? &transaction.results[index] : nullptr;
    program.steps.push_back(statement.MakeReferenceStep(result));
    if (statement.reference_sql.empty() || result == nullptr) continue;
    const int64_t rowid = result->summary.last_insert_rowid.value_or(0);
    if (const WriteId source_id = rowid / kExplicitRowidFactor;
        source_id != 0 && source_id != id && !committed_ids_.contains(source_id))
      return MakeViolation("rowid {} reveals a value of transaction {}", rowid, source_id);
  }
  reference.ExecuteProgram(MakeProgram({"BEGIN"}));
  std::vector<StepResult> expected = reference.ExecuteProgram(program);
  expected.resize(result_count);
  return CompareResults(program, expected,
                        {transaction.results.begin(), transaction.results.begin() + result_count});
}

}  // namespace wakedb
