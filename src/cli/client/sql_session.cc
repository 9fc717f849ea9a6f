#include "cli/client/sql_session.h"

#include <absl/strings/str_replace.h>

#include "sql/program_effects.h"
#include "sql/statement_kind.h"
#include "sql/tokenizer.h"

namespace wakedb {

using Json = NodeClient::Json;

Result<Json> SqlSession::ExecuteStatement(const std::string& sql, const Json& arguments,
                                          bool returns_rows) {
  if (has_stream_state_ && baton_.is_null()) {
    const Status cause = std::exchange(keep_alive_status_, {});
    return MakeError(ErrorCode::kInvalidArgument,
                     "{}no statement runs without the lost PRAGMAs and temporary tables: restart "
                     "the shell",
                     cause ? "" : cause.error().message + "; ");
  }
  const bool ends_transaction = IsCommitOrRollback(sql);
  if (is_transaction_aborted_) {
    const Status cause = std::exchange(keep_alive_status_, {});
    is_transaction_aborted_ = !ends_transaction;
    const bool is_unknown =
        std::exchange(has_unknown_commit_, has_unknown_commit_ && !ends_transaction);
    if (ends_transaction && Tokenizer(sql).ReadFirstToken() == "ROLLBACK")
      return Json{{"cols", Json::array()}, {"rows", Json::array()}};
    if (is_unknown) {
      return MakeError(ErrorCode::kOutcomeUnknown,
                       "the transaction has ended, and may have committed{}",
                       ends_transaction ? "" : "; no statement runs until ROLLBACK");
    }
    return MakeError(
        ErrorCode::kInvalidArgument, "{}the transaction was rolled back; {}",
        cause ? "" : cause.error().message + ": ",
        ends_transaction ? "nothing was committed" : "no statement runs until ROLLBACK");
  }
  const bool was_in_transaction = is_in_transaction_;
  Result<Json> result = SendStatement(sql, arguments, returns_rows);
  if (!result && !is_in_transaction_) {
    is_transaction_aborted_ = was_in_transaction ? !ends_transaction : BeginsTransaction(sql);
    has_unknown_commit_ = is_transaction_aborted_ && result.HasError(ErrorCode::kOutcomeUnknown) &&
                          AnalyzeEffects({.steps = {{.sql = sql}}}).may_end_transaction;
  }
  return result;
}

Result<SqlSession::BatchResult> SqlSession::ExecuteBatch(
    std::span<const ScriptStatement> statements) {
  BatchResult batch;
  if (statements.size() == 1) {
    ASSIGN_OR_RETURN(batch.results.emplace_back(), ExecuteStatement(statements[0].sql));
    return batch;
  }
  Json steps = Json::array();
  for (const ScriptStatement& statement : statements) {
    Json step = {{"stmt", {{"sql", statement.sql}}}};
    if (!steps.empty()) step["condition"] = {{"type", "ok"}, {"step", steps.size() - 1}};
    steps.push_back(std::move(step));
  }
  bool was_in_transaction = is_in_transaction_;
  ASSIGN_OR_RETURN(Json response,
                   SendRequest({{"type", "batch"}, {"batch", {{"steps", std::move(steps)}}}}));
  Json& outcome = response.at("response").at("result");
  for (const ScriptStatement& statement : statements) {
    const size_t index = batch.results.size();
    const StatementKind kind = ClassifyStatement(statement.sql);
    if (const Json& error = outcome.at("step_errors").at(index); !error.is_null()) {
      // The results of a request share one size limit, which this query may meet in another one.
      if (index == 0 || kind != StatementKind::kQuery || error.at("code") != "RESPONSE_TOO_LARGE")
        batch.status = std::unexpected(MakeSqlError(error, was_in_transaction));
      break;
    }
    const bool is_in_transaction =
        IsBegin(kind) || (was_in_transaction && kind != StatementKind::kEndTransaction);
    batch.results.push_back(std::move(outcome.at("step_results").at(index)));
    RecordSuccess(statement.sql, batch.results.back(), was_in_transaction, is_in_transaction);
    was_in_transaction = is_in_transaction;
  }
  return batch;
}

void SqlSession::RecordSkippedStatement(std::string_view sql) {
  is_transaction_aborted_ |= !is_in_transaction_ && BeginsTransaction(sql);
}

Result<Json> SqlSession::SendStatement(const std::string& sql, const Json& arguments,
                                       bool returns_rows) {
  // The statement was written for session state that no longer exists.
  RETURN_IF_ERROR(std::exchange(keep_alive_status_, {}));
  RETURN_IF_ERROR(ValidateSqlText(sql));
  RETURN_IF_ERROR(counters_.CheckStatement(sql));
  if (counters_.NeedsBytecodeCheck(sql)) RETURN_IF_ERROR(CheckBytecode(sql));
  counters_.RecordAttempt(sql);
  Json execute = {{"type", "execute"}, {"stmt", {{"sql", sql}, {"args", arguments}}}};
  if (!returns_rows) execute["stmt"]["want_rows"] = false;
  const bool was_in_transaction = is_in_transaction_;
  ASSIGN_OR_RETURN(Json response, SendRequest(std::move(execute)));
  if (response.contains("error"))
    return std::unexpected(MakeSqlError(response["error"], was_in_transaction));
  Json& result = response.at("response").at("result");
  RecordSuccess(sql, result, was_in_transaction, is_in_transaction_);
  return std::move(result);
}

Status SqlSession::CheckBytecode(const std::string& sql) {
  constexpr size_t kOpcodeIndex = 1;
  constexpr size_t kOperandIndex = 5;
  const bool was_in_transaction = is_in_transaction_;
  ASSIGN_OR_RETURN(const Json response,
                   SendRequest({{"type", "execute"}, {"stmt", {{"sql", "EXPLAIN " + sql}}}}));
  if (response.contains("error")) {
    // The statement fails to compile too, or is one that only the node parses, such as ALTER
    // COLUMN.
    if (response["error"].at("code") == "SQLITE_ERROR" && is_in_transaction_ == was_in_transaction)
      return {};
    return std::unexpected(MakeSqlError(response["error"], was_in_transaction));
  }
  for (const Json& row : response.at("response").at("result").at("rows")) {
    if (row.at(kOpcodeIndex).value("value", "").contains("Func"))
      RETURN_IF_ERROR(counters_.CheckCall(row.at(kOperandIndex).value("value", "")));
  }
  return {};
}

Result<Json> SqlSession::SendRequest(Json request) {
  ASSIGN_OR_RETURN(Json results,
                   SendPipeline(Json::array({std::move(request), {{"type", "get_autocommit"}}})));
  is_in_transaction_ = !results.at(1).value("/response/is_autocommit"_json_pointer, true);
  return std::move(results.at(0));
}

void SqlSession::RecordSuccess(const std::string& sql, const Json& result, bool was_in_transaction,
                               bool is_in_transaction) {
  const Json rowid = result.value("last_insert_rowid", Json());
  counters_.RecordSuccess(sql, /*has_rowid=*/!rowid.is_null() && rowid != "0");
  const ProgramEffects effects = AnalyzeEffects({.steps = {{.sql = sql}}});
  has_stream_state_ |= effects.may_assign_pragma || effects.may_create_temporary_state;
  may_have_committed_ |=
      !is_in_transaction && (was_in_transaction || IsWrite(ClassifyStatement(sql)));
}

Error SqlSession::MakeSqlError(const Json& error, bool was_in_transaction) const {
  return MakeError(ErrorCode::kInvalidArgument, "{}: {}{}", error.at("code").get<std::string>(),
                   error.at("message").get<std::string>(),
                   was_in_transaction && !is_in_transaction_ ? "; the transaction has ended" : "")
      .error();
}

void SqlSession::SendKeepAlive() {
  if (baton_.is_null()) return;
  // A query would pin the snapshot of a deferred transaction, and a single get_autocommit would let
  // BEGIN end an aborted one.
  const Json request = {{"type", "get_autocommit"}};
  const bool was_in_transaction = is_in_transaction_;
  const Result<Json> results =
      SendPipeline(was_in_transaction ? Json::array({request, request}) : Json::array({request}));
  if (results) return;
  keep_alive_status_ =
      MakeError(results.error().code, "the statement was not run: {}", results.error().message);
  is_transaction_aborted_ |= was_in_transaction;
}

void SqlSession::CloseStream() {
  // If this fails, the node's idle timeouts have the same effect.
  if (!baton_.is_null()) std::ignore = SendPipeline(Json::array({{{"type", "close"}}}));
}

Result<Json> SqlSession::SendPipeline(Json requests) {
  const std::string body = Json{{"baton", baton_}, {"requests", std::move(requests)}}.dump();
  HttpRequest request{.method = "POST", .target = target_, .body = body};
  request.headers.emplace_back("Wakedb-Client", "shell");
  request.headers.emplace_back("Wakedb-Request-Time-Ms",
                               std::to_string(GetWallTime().time_since_epoch() / 1ms));
  if (state_.max_staleness_ms) {
    request.headers.emplace_back("Wakedb-Max-Staleness-Ms",
                                 std::to_string(*state_.max_staleness_ms));
  }
  // A token would weaken a linearizable read.
  if (!state_.commit_token.empty() && (state_.accepts_token_reads || state_.max_staleness_ms)) {
    request.headers.emplace_back("Wakedb-Min-Token", state_.commit_token);
  } else if (!state_.commit_token.empty() && baton_.is_null()) {
    // A new stream has no token yet, so a statement's hint could select an older state.
    request.headers.emplace_back("Wakedb-Max-Staleness-Ms", "0");
  }
  using enum NodeClient::RetryPolicy;
  Result<HttpResponse> response =
      client_.SendRequest(request, baton_.is_null() ? kRetryRefusals : kNever);
  const auto end_stream = [&](Error error) {
    if (!baton_.is_null())
      error.message += "; the stream has ended, with any transaction, PRAGMAs and temporary tables";
    baton_ = nullptr;
    counters_.RecordLostStream();
    is_in_transaction_ = false;
    return std::unexpected(std::move(error));
  };
  if (!response) return end_stream(response.error());
  if (const auto token = FindHeader(response->headers, "Wakedb-Commit-Token")) {
    state_.commit_token = std::max(state_.commit_token, std::string(*token));
    state_.served_by = FindHeader(response->headers, "Wakedb-Served-By").value_or("");
  }
  // The parser rejects these numbers. The patterns cannot occur in a string, which escapes quotes.
  absl::StrReplaceAll(
      {{R"("value":1e999)", R"("value":"1e999")"}, {R"("value":-1e999)", R"("value":"-1e999")"}},
      &response->body);
  Json reply = Json::parse(response->body);
  // The last request runs no SQL, so its error is that of the whole pipeline.
  if (auto error = ParseNodeError(reply.at("results").back().value("error", Json())))
    return end_stream(*std::move(error));
  baton_ = reply.at("baton");
  return std::move(reply.at("results"));
}

}  // namespace wakedb
