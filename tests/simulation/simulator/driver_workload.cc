#include "tests/simulation/simulator/driver_workload.h"

#include <spdlog/spdlog.h>

#include "tests/simulation/simulator/driver_models.h"
#include "tests/simulation/simulator/random_choice.h"
#include "tests/simulation/simulator/schema.h"

namespace wakedb {
namespace {

constexpr int kApplicationCount = 7;
// From the end of the schedule, after which faults last a few more seconds.
constexpr Duration kRecoveryTimeout = 90s;

int64_t DecodeInteger(const Json& value) {
  return std::stoll(value.at("value").get<std::string>());
}

// It never replaces its connection, so the state that an error leaves affects its later statements.
// Its operations return whether they succeeded.
class Application {
 public:
  Application(Workload& workload, int index)
      : workload_(workload),
        checker_(workload.checker),
        defect_(workload.client_defect),
        name_(DrawElement(workload.permanent_names)),
        client_name_(fmt::format("app-{}", index)),
        balancer_(workload, client_name_),
        driver_(CreateDriverModel(
            // The first two kinds have state that outlives a failure, so they run twice.
            static_cast<DriverKind>(index % kDriverKindCount), name_,
            {.balancer = balancer_,
             .ignores_base_url = defect_ == ClientDefect::kIgnoresBaseUrl})) {}

  void RunOperations(const Schedule& schedule) {
    const bool uses_pragma = traits_.has_pragmas && DrawOneIn(2);
    // With a limit of one bound session, the table would block every transaction.
    const bool uses_temporary_table = traits_.has_temporary_objects && DrawOneIn(3) &&
                                      workload_.options.database.max_bound_sessions > 1;
    const auto mean_interval = DrawValue<Duration>({50ms, 200ms, 500ms});
    while (schedule.WaitForNextEvent(mean_interval)) {
      if (!EndFailedTransaction()) continue;
      if (uses_pragma && DrawOneIn(5)) {
        RunPragma();
      } else if (uses_temporary_table && DrawOneIn(4)) {
        RunTemporaryTableStatement();
      } else if (DrawOneIn(2)) {
        RunRead(DrawValue<Duration>({0ms, 200ms, 1h, 1h}));
      } else {
        DrawOneIn(2) ? RunTransaction(/*commits=*/!DrawOneIn(4)) : RunAutocommitWrite();
        // A replica is most likely to lack the write now.
        if (DrawOneIn(2) && EndFailedTransaction()) RunRead(1h);
      }
      EndFailedTransaction();
    }
    while (!(EndFailedTransaction() && RunTransaction(/*commits=*/true) && RunRead(0ms))) {
      if (GetTime() > schedule.end_time + kRecoveryTimeout)
        return ReportViolation("no progress", last_error_.message);
      SleepFor(500ms);
    }
  }

 private:
  bool RunRead(Duration max_staleness) {
    const SentRequest request{name_, {max_staleness}};
    const std::string hint =
        max_staleness == 0ms ? "" : fmt::format("/*+ max_staleness_ms={} */ ", max_staleness / 1ms);
    const DriverResult<Json> rows = ExecuteStatement(hint + MakeSelectSql());
    if (!rows) return false;
    StepResult step;
    for (const Json& row : *rows)
      step.rows.push_back({DecodeInteger(row.at(0)), DecodeInteger(row.at(1))});
    const Result<std::vector<WriteId>> write_ids = ParseWriteIds(step);
    if (!write_ids) {
      ReportViolation("wrong rows", write_ids.error().message);
      return false;
    }
    const CommitToken token{balancer_.GetDatabaseId(), write_ids->size()};
    checker_.RecordPrefix(token.database_id, *write_ids);
    checker_.CheckFreshness(request, token);
    if (max_staleness == 0ms || traits_.has_session) CheckOwnWrites(*write_ids, max_staleness);
    if (max_staleness == 0ms) checker_.RecordAcknowledgement(token);
    AdvanceSession(token.lsn);
    CountEvent("read");
    return true;
  }

  bool RunAutocommitWrite() {
    const WriteId write_id = ++workload_.last_write_id;
    const bool needs_rows = DrawOneIn(2);
    const DriverResult<Json> rows = ExecuteStatement(MakeInsertSql(write_id, 200), needs_rows);
    if (!rows) return RecordFailedCommit(write_id, rows.error());
    CountEvent("write");
    // Without its row, only a read can show its position.
    if (needs_rows) return RecordWrite(write_id, *rows);
    acknowledged_write_ids_.insert(write_id);
    return true;
  }

  bool RunTransaction(bool commits) {
    if (!CheckResult(driver_->BeginTransaction(DrawValue({"BEGIN", "BEGIN IMMEDIATE"}))))
      return false;
    needs_rollback_ = true;
    if (DrawOneIn(3) && !RunRead(0ms)) return false;

    const WriteId write_id = ++workload_.last_write_id;
    // Like statements that were queued together. The node must then refuse a partial commit.
    const bool ignores_errors = DrawOneIn(2);
    bool has_error = false;
    DriverResult<Json> rows;
    for (const std::string& sql : MakeTwoPartInsertSql(write_id, 200)) {
      rows = ExecuteStatement(sql);
      SleepFor(DrawDuration(DrawOneIn(10) ? 800ms : 10ms));
      if (rows) continue;
      has_error = true;
      commits = commits && ignores_errors && IsTransactionLost(rows.error());
      if (!ignores_errors || rows.error().code.starts_with("SQLITE_")) break;
    }
    if (has_error || !commits) checker_.RecordRefusal(write_id);
    bool is_committed = false;
    if (commits) {
      const DriverResult<Json> committed = CheckResult(driver_->EndTransaction("COMMIT"));
      needs_rollback_ = !committed;
      if (committed && has_error) ReportViolation("partial transaction", "COMMIT succeeded");
      is_committed = committed ? !has_error && RecordWrite(write_id, *rows)
                               : RecordFailedCommit(write_id, committed.error());
    }
    if (is_committed) CountEvent("transaction");
    return is_committed;
  }

  // Assigns a PRAGMA, or checks that the connection still has it.
  void RunPragma() {
    if (!has_pragma_) {
      has_pragma_ = ExecuteStatement("PRAGMA foreign_keys = OFF", /*needs_rows=*/false).has_value();
    } else if (const DriverResult<Json> rows = ExecuteStatement("PRAGMA foreign_keys")) {
      if (DecodeInteger(rows->at(0).at(0)) != 0)
        ReportViolation("lost PRAGMA", "foreign_keys is 1");
      CountEvent("pragma");
    }
  }

  // Creates a temporary table, or checks that the connection has not lost it silently.
  void RunTemporaryTableStatement() {
    if (!has_temporary_table_) {
      has_temporary_table_ =
          ExecuteStatement("CREATE TEMP TABLE IF NOT EXISTS scratch(value)").has_value();
    } else if (const DriverResult<Json> rows =
                   ExecuteStatement("SELECT 1 FROM temp.sqlite_schema")) {
      if (rows->empty()) ReportViolation("lost temporary table", "no call has failed");
      CountEvent("temporary_table");
    }
  }

  // Whether docs/api.md promises that no COMMIT can succeed after `error`.
  bool IsTransactionLost(const DriverError& error) const {
    if (error.code.starts_with("SQLITE_")) return false;
    if (error.origin != DriverError::Origin::kFailedRequest)
      return error.origin == DriverError::Origin::kResults;
    return !traits_.keeps_transaction || defect_ == ClientDefect::kCommitsAfterBrokenConnection;
  }

  // Returns whether the application may use the connection.
  bool EndFailedTransaction() {
    const bool trusts_rollback = defect_ == ClientDefect::kSingleRollback;
    // Some applications send no ROLLBACK if the driver reports no transaction.
    const bool is_needed =
        std::exchange(needs_rollback_, false) && (trusts_rollback || DrawOneIn(2));
    if (is_needed || is_expired_ || (driver_->IsInTransaction() && !trusts_rollback)) {
      const DriverResult<Json> result = driver_->EndTransaction("ROLLBACK");
      is_expired_ = false;
      if (!result && !result.error().message.contains("no transaction is active"))
        std::ignore = CheckResult(result);
    }
    return !driver_->IsInTransaction() || trusts_rollback;
  }

  DriverResult<Json> ExecuteStatement(const std::string& sql, bool needs_rows = true) {
    return CheckResult(driver_->ExecuteStatement(sql, needs_rows));
  }

  DriverResult<Json> CheckResult(DriverResult<Json> result) {
    if (result) return result;
    last_error_ = result.error();
    has_temporary_table_ = false;
    const auto& [code, message, origin] = last_error_;
    spdlog::info("driver_error client={} code={} message={:?}", client_name_, code, message);
    is_expired_ |= code == "STREAM_EXPIRED";
    const std::set<std::string_view> fault_codes = {
        "OVERLOADED",     "UNAVAILABLE",       "TIMEOUT",          "FENCED",
        "STREAM_EXPIRED", "OUTCOME_UNKNOWN",   "SQLITE_INTERRUPT", "SQLITE_BUSY_SNAPSHOT",
        "SQLITE_BUSY",    "TRANSACTION_CLOSED"};
    if (!fault_codes.contains(code)) ReportViolation("unexpected error", code + ": " + message);
    return result;
  }

  bool RecordWrite(WriteId write_id, const Json& rows) {
    const CommitToken token{balancer_.GetDatabaseId(),
                            static_cast<Lsn>(DecodeInteger(rows.at(0).at(0)))};
    acknowledged_write_ids_.insert(write_id);
    checker_.RecordCommit(token, write_id);
    checker_.RecordAcknowledgement(token);
    AdvanceSession(token.lsn);
    return true;
  }

  bool RecordFailedCommit(WriteId write_id, const DriverError& error) {
    if (error.code != "OUTCOME_UNKNOWN") checker_.RecordRefusal(write_id);
    return false;
  }

  void CheckOwnWrites(const std::vector<WriteId>& read_ids, Duration max_staleness) {
    std::set<WriteId> missing_ids = acknowledged_write_ids_;
    for (const WriteId write_id : read_ids) missing_ids.erase(write_id);
    for (const WriteId write_id : missing_ids) {
      ReportViolation(max_staleness == 0ms ? "lost write" : "session went backwards",
                      fmt::format("a read lacks the acknowledged write {}", write_id));
    }
  }

  void AdvanceSession(Lsn lsn) {
    if (traits_.has_session && lsn < session_lsn_) {
      ReportViolation("session went backwards", fmt::format("LSN {} after {}", lsn, session_lsn_));
    }
    session_lsn_ = std::max(session_lsn_, lsn);
  }

  void CountEvent(std::string_view name) {
    ++workload_.event_counts[fmt::format("{}_{}", traits_.name, name)];
  }

  void ReportViolation(std::string_view kind, std::string_view details) {
    checker_.ReportViolation(
        fmt::format("{}: {} of {} on {}: {}", kind, traits_.name, client_name_, name_, details));
  }

  Workload& workload_;
  PromiseChecker& checker_;
  const ClientDefect defect_;
  const std::string name_;
  const std::string client_name_;
  LoadBalancer balancer_;
  const std::unique_ptr<DriverModel> driver_;
  const DriverModel::Traits traits_ = driver_->GetTraits();
  // The highest that this connection has read or written.
  Lsn session_lsn_ = 0;
  std::set<WriteId> acknowledged_write_ids_;
  // The application has begun a transaction that it has not committed.
  bool needs_rollback_ = false;
  // STREAM_EXPIRED asks for a ROLLBACK.
  bool is_expired_ = false;
  bool has_pragma_ = false;
  bool has_temporary_table_ = false;
  DriverError last_error_;
};

}  // namespace

void RunDriverApplications(Workload& workload, const Schedule& schedule) {
  TaskGroup applications;
  for (int index = 0; index < kApplicationCount; ++index) {
    applications.SpawnTask([&, index] { Application(workload, index).RunOperations(schedule); });
  }
}

}  // namespace wakedb
