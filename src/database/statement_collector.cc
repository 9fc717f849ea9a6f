#include "database/statement_collector.h"

#include "database/common/cluster_poll.h"
#include "database/common/revocation_tracker.h"

namespace wakedb {
namespace {

constexpr Duration kReplyTimeout = 3s;

}  // namespace

Result<TopStatements> StatementCollector::FetchTopStatements(
    const std::string& name, std::optional<WallTime> token_issue_time) {
  RETURN_IF_ERROR(node_.RequireUpgradedCluster("listing top statements", FormatLevel::kV4));
  if (!limiter_.AdmitLine(name, GetTime())) {
    return MakeError(ErrorCode::kOverloaded,
                     "a node lists top statements at most {} times a second, and {} per database",
                     LogRateLimiter::kMaxLinesPerSecond, LogRateLimiter::kMaxLinesPerKey);
  }
  // The id excludes an earlier database of this name.
  ASSIGN_OR_RETURN(const VersionedManifest stored,
                   catalog_.FindManifest(name, {GetTime() + node_.options.request_timeout}));
  RETURN_IF_ERROR(CheckTokenIssueTime(name, token_issue_time, stored.manifest.revocation_time));
  const std::string message = SerializeValue(stored.manifest.database_id);
  TopStatements top;
  std::map<std::string, StatementTotals> totals_by_sql;
  top.missing_node_ids = PollNodes<StatementList>(
      node_, PeerMethod::kListStatements, message, kReplyTimeout,
      [&] { return HandlePeerRequest(message); },
      [&](const StatementList& statements) {
        for (const auto& [sql, totals] : statements) totals_by_sql[sql] += totals;
      });
  top.statements.assign(totals_by_sql.begin(), totals_by_sql.end());
  return top;
}

Result<std::string> StatementCollector::HandlePeerRequest(std::string_view message) {
  ASSIGN_OR_RETURN(const auto database_id, DeserializeValue<DatabaseId>(message, "database id"));
  return SerializeValue(node_.statements.ListStatements(database_id));
}

}  // namespace wakedb
