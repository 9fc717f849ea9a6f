#include "cli/client/sql_session.h"

#include <absl/strings/str_replace.h>

#include "cli/client/statement_splitter.h"

namespace wakedb {

using Json = NodeClient::Json;

Result<Json> SqlSession::ExecuteStatement(const std::string& sql, const Json& arguments) {
  RETURN_IF_ERROR(ValidateSqlText(sql));
  const Json execute = {{"type", "execute"}, {"stmt", {{"sql", sql}, {"args", arguments}}}};
  ASSIGN_OR_RETURN(Json results,
                   SendPipeline(Json::array({execute, {{"type", "get_autocommit"}}})));
  const bool was_in_transaction = std::exchange(
      is_in_transaction_, !results.at(1).value("/response/is_autocommit"_json_pointer, true));
  Json& result = results.at(0);
  if (!result.contains("error")) return std::move(result.at("response").at("result"));
  return MakeError(ErrorCode::kInvalidArgument, "{}: {}{}",
                   result["error"].at("code").get<std::string>(),
                   result["error"].at("message").get<std::string>(),
                   was_in_transaction && !is_in_transaction_ ? "; the transaction has ended" : "");
}

Status SqlSession::SendKeepAlive() {
  if (baton_.is_null()) return {};
  // Only a statement reaches the primary. Outside a transaction it would keep the database awake.
  // Its result is ignored, because it fails in an aborted transaction.
  const Json request = is_in_transaction_
                           ? Json{{"type", "execute"}, {"stmt", {{"sql", "SELECT 1"}}}}
                           : Json{{"type", "get_autocommit"}};
  RETURN_IF_ERROR(SendPipeline(Json::array({request})));
  return {};
}

void SqlSession::CloseStream() {
  // If this fails, the node's idle timeouts have the same effect.
  if (!baton_.is_null()) std::ignore = SendPipeline(Json::array({{{"type", "close"}}}));
}

Result<Json> SqlSession::SendPipeline(Json requests) {
  const std::string body = Json{{"baton", baton_}, {"requests", std::move(requests)}}.dump();
  HttpRequest request{.method = "POST", .target = target_, .body = body};
  if (state_.max_staleness_ms) {
    request.headers.emplace_back("Wakedb-Max-Staleness-Ms",
                                 std::to_string(*state_.max_staleness_ms));
  }
  // A token would weaken a linearizable read.
  if (!state_.commit_token.empty() && (state_.accepts_token_reads || state_.max_staleness_ms)) {
    request.headers.emplace_back("Wakedb-Min-Token", state_.commit_token);
  }
  using enum NodeClient::RetryPolicy;
  Result<HttpResponse> response =
      client_.SendRequest(request, baton_.is_null() ? kRetryRefusals : kNever);
  if (!response) {
    if (!baton_.is_null()) {
      response.error().message +=
          "; the stream has ended, with any transaction, PRAGMAs and temporary tables";
    }
    baton_ = nullptr;
    is_in_transaction_ = false;
    return std::unexpected(response.error());
  }
  if (const auto token = FindHeader(response->headers, "Wakedb-Commit-Token")) {
    state_.commit_token = std::max(state_.commit_token, std::string(*token));
    state_.served_by = FindHeader(response->headers, "Wakedb-Served-By").value_or("");
  }
  // The parser rejects these numbers. The patterns cannot occur in a string, which escapes quotes.
  absl::StrReplaceAll(
      {{R"("value":1e999)", R"("value":"1e999")"}, {R"("value":-1e999)", R"("value":"-1e999")"}},
      &response->body);
  Json reply = Json::parse(response->body);
  baton_ = reply.at("baton");
  return std::move(reply.at("results"));
}

}  // namespace wakedb
