#include "server/top_statements_endpoint.h"

#include <cmath>
#include <nlohmann/json.hpp>

#include "base/decimal.h"
#include "http/url.h"
#include "server/json_writer.h"
#include "server/responses.h"

namespace wakedb {
namespace {

using Json = nlohmann::ordered_json;
using Counter = std::pair<std::string_view, double StatementTotals::*>;

constexpr Counter kCounters[] = {{"duration_ms", &StatementTotals::duration_ms},
                                 {"executions", &StatementTotals::execution_count},
                                 {"rows_read", &StatementTotals::rows_read},
                                 {"rows_written", &StatementTotals::rows_written}};
constexpr size_t kMaxLimit = 100;

struct Selection {
  const Counter* sort_counter = kCounters;
  size_t limit = 20;
};

Result<Selection> ParseSelection(std::string_view query) {
  ASSIGN_OR_RETURN(const QueryParameters parameters, ParseQuery(query));
  Selection selection;
  for (const auto& [name, value] : parameters) {
    if (name == "sort") {
      selection.sort_counter = std::ranges::find(kCounters, value, &Counter::first);
      if (selection.sort_counter != std::end(kCounters)) continue;
      return MakeError(ErrorCode::kInvalidArgument,
                       "sort must be duration_ms, executions, rows_read or rows_written, got {}",
                       QuoteExcerpt(value));
    }
    if (name != "limit")
      return MakeError(ErrorCode::kInvalidArgument, "unknown query parameter {}",
                       QuoteExcerpt(name));
    selection.limit = ParseDecimal<size_t>(value).value_or(0);
    if (selection.limit == 0 || selection.limit > kMaxLimit) {
      return MakeError(ErrorCode::kInvalidArgument, "limit must be between 1 and {}, got {}",
                       kMaxLimit, QuoteExcerpt(value));
    }
  }
  return selection;
}

Json ConvertToJson(const std::string& sql, const StatementTotals& totals) {
  const auto round_milliseconds = [](double value) { return std::round(1000 * value) / 1000; };
  return {{"sql", sql},
          {"executions", std::llround(totals.execution_count)},
          {"duration_ms", round_milliseconds(totals.duration_ms)},
          {"max_duration_ms", round_milliseconds(ToMilliseconds(totals.max_duration))},
          {"rows_read", std::llround(totals.rows_read)},
          {"rows_written", std::llround(totals.rows_written)},
          {"is_estimate", totals.is_estimate}};
}

}  // namespace

Status ServeTopStatements(HranaContext& context, HttpExchange& exchange,
                          const std::string& database_name) {
  const HttpRequestHead& head = exchange.GetRequest();
  ASSIGN_OR_RETURN(const DatabaseAccess access, context.authenticator.AuthorizeDatabase(
                                                    FindBearerToken(head.headers), database_name));
  RETURN_IF_ERROR(exchange.ChargeConnection(database_name));
  ASSIGN_OR_RETURN(const Selection selection, ParseSelection(head.query));
  ASSIGN_OR_RETURN(TopStatements top,
                   context.databases.FetchTopStatements(database_name, access.token_issue_time));
  std::ranges::stable_sort(top.statements, std::greater(), [&](const auto& entry) {
    return entry.second.*selection.sort_counter->second;
  });
  top.statements.resize(std::min(top.statements.size(), selection.limit));
  Json body = {{"statements", Json::array()}, {"missing_nodes", top.missing_node_ids}};
  for (const auto& [sql, totals] : top.statements)
    body["statements"].push_back(ConvertToJson(sql, totals));
  // A truncated text can end inside a character.
  SendJsonResponse(exchange, 200,
                   body.dump(-1, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace));
  return {};
}

}  // namespace wakedb
