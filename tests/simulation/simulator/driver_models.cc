#include "tests/simulation/simulator/driver_models.h"

#include <spdlog/spdlog.h>

#include "tests/server/websocket_client.h"
#include "tests/simulation/simulator/hrana_frontend.h"

namespace wakedb {
namespace {

Json MakeRequest(std::string_view type) { return {{"type", type}}; }

Json MakeStep(const std::string& sql, bool needs_rows = true) {
  return {{"stmt", {{"sql", sql}, {"want_rows", needs_rows}}}};
}

Json MakeBatchRequest(const std::vector<Json>& steps) {
  return {{"type", "batch"}, {"batch", {{"steps", steps}}}};
}

Json MakeSuccessCondition(int step_index) { return {{"type", "ok"}, {"step", step_index}}; }

Json MakeDescribe(const std::string& sql) { return {{"type", "describe"}, {"sql", sql}}; }

std::unexpected<DriverError> MakeClosedError() {
  return std::unexpected(DriverError{"TRANSACTION_CLOSED", "no request was sent"});
}

// `libsql` 0.5. A failed request changes none of its state. Outside a transaction, exec() and run()
// close their stream, and get() and all() leave it open.
class LibsqlModel final : public DriverModel {
 public:
  explicit LibsqlModel(ClientStream stream) : stream_(std::move(stream)) {
    stream_.headers.emplace_back("x-libsql-client-version", "libsql-remote-0.9.30");
  }

  Traits GetTraits() const override {
    return {.name = "libsql", .has_session = true, .has_pragmas = true, .keeps_transaction = true};
  }
  bool IsInTransaction() const override { return is_in_transaction_; }

  DriverResult<Json> ExecuteStatement(const std::string& sql, bool needs_rows) override {
    if (needs_rows || DrawOneIn(2)) RETURN_IF_ERROR(SendPipeline({MakeDescribe(sql)}));
    if (needs_rows) {
      ASSIGN_OR_RETURN(const Json entries, stream_.SendCursor({MakeStep(sql)}));
      return DecodeFirstCursorStep(entries);
    }

    const bool ends_transaction = sql == "COMMIT" || sql == "ROLLBACK";
    const bool closes = !sql.starts_with("BEGIN") && (!is_in_transaction_ || ends_transaction);
    std::vector requests = {MakeBatchRequest({MakeStep(sql)}), MakeRequest("get_autocommit")};
    if (closes) requests.push_back(MakeClose());
    ASSIGN_OR_RETURN(const Json results, SendPipeline(requests));
    if (closes) stream_.baton = nullptr;
    is_in_transaction_ = results[1].at("response").at("is_autocommit") == false;
    return DecodePipelineResult(results[0]);
  }

 private:
  // The error of any request, unlike that of a step, ends the call.
  DriverResult<Json> SendPipeline(const std::vector<Json>& requests) {
    ASSIGN_OR_RETURN(Json results, stream_.SendPipeline(3, requests));
    for (const Json& result : results) {
      if (result.at("type") == "error") return DecodePipelineResult(result);
    }
    return results;
  }

  ClientStream stream_;
  bool is_in_transaction_ = false;
};

// `@tursodatabase/serverless` 1.4. A failed request resets its baton and its transaction flag.
class ServerlessModel final : public DriverModel {
 public:
  explicit ServerlessModel(ClientStream stream) : stream_(std::move(stream)) {}

  Traits GetTraits() const override {
    return {.name = "serverless",
            .has_session = true,
            .has_pragmas = true,
            .has_temporary_objects = true};
  }
  bool IsInTransaction() const override { return is_in_transaction_; }

  DriverResult<Json> ExecuteStatement(const std::string& sql, bool needs_rows) override {
    if (!needs_rows && DrawOneIn(2)) return SendPipeline({{{"type", "sequence"}, {"sql", sql}}});
    if (DrawOneIn(3)) return ExecuteBatch(sql);
    if (DrawOneIn(3)) RETURN_IF_ERROR(SendPipeline({MakeDescribe(sql)}));

    Json probe = MakeStep("SELECT 1", /*needs_rows=*/false);
    probe["condition"] = MakeRequest("is_autocommit");
    ASSIGN_OR_RETURN(const Json entries,
                     ResetOnFailure(stream_.SendCursor({MakeStep(sql), probe})));
    DriverResult<Json> rows = DecodeFirstCursorStep(entries);
    bool has_probe = false;
    for (const Json& entry : entries) {
      const std::string type = entry.value("type", "");
      if (type == "error" && rows) rows = DecodeFirstCursorStep(Json::array({entry}));
      has_probe |= type == "step_begin" && entry.at("step") == 1;
    }
    if (rows) {
      is_in_transaction_ = !has_probe;
    } else {
      std::ignore = SendPipeline({});  // The driver hides the outcome.
    }
    return rows;
  }

 private:
  // batch() with a mode adds a transaction, unless the driver knows of one.
  DriverResult<Json> ExecuteBatch(const std::string& sql) {
    if (is_in_transaction_ || !sql.contains("INTO"))
      return SendPipeline({MakeBatchRequest({MakeStep(sql)})});
    const Json has_no_commit = {{"type", "not"}, {"cond", MakeSuccessCondition(2)}};
    std::vector steps = {MakeStep("BEGIN IMMEDIATE"), MakeStep(sql), MakeStep("COMMIT"),
                         MakeStep("ROLLBACK")};
    steps[1]["condition"] = MakeSuccessCondition(0);
    steps[2]["condition"] = MakeSuccessCondition(1);
    steps[3]["condition"] = {{"type", "and"}, {"conds", {MakeSuccessCondition(0), has_no_commit}}};
    return SendPipeline({MakeBatchRequest(steps)}, /*step_index=*/1);
  }

  DriverResult<Json> SendPipeline(std::vector<Json> requests, size_t step_index = 0) {
    requests.push_back(MakeRequest("get_autocommit"));
    ASSIGN_OR_RETURN(const Json results, ResetOnFailure(stream_.SendPipeline(3, requests)));
    if (results.back().at("type") == "ok")
      is_in_transaction_ = results.back().at("response").at("is_autocommit") == false;
    return DecodePipelineResult(results[0], step_index);
  }

  DriverResult<Json> ResetOnFailure(DriverResult<Json> response) {
    if (!response) {
      stream_.baton = nullptr;
      is_in_transaction_ = false;
    }
    return response;
  }

  ClientStream stream_;
  bool is_in_transaction_ = false;
};

// `@libsql/client` 0.18 over HTTP. Each statement or transaction has its own stream. A transaction
// sends BEGIN with its first statement, stores each SQL text, and closes after a failed request.
class LibsqlClientModel : public DriverModel {
 public:
  explicit LibsqlClientModel(ClientStream stream) : initial_stream_(std::move(stream)) {}

  Traits GetTraits() const override { return {"libsql_client"}; }
  bool IsInTransaction() const override { return transaction_.has_value(); }

  DriverResult<Json> BeginTransaction(const std::string& sql) override {
    transaction_.emplace(OpenStream(/*is_transaction=*/true), sql);
    return {};
  }

  DriverResult<Json> ExecuteStatement(const std::string& sql, bool /*needs_rows*/) override {
    if (!transaction_) {
      ClientStream stream = OpenStream(/*is_transaction=*/false);
      ASSIGN_OR_RETURN(const Json results, SendPipeline(stream, {MakeExecute(sql), MakeClose()}));
      return DecodePipelineResult(results[0]);
    }
    if (transaction_->is_closed) return MakeClosedError();
    const int sql_id = next_sql_id_++;
    const bool is_first = !std::exchange(transaction_->has_started, true);
    std::vector<Json> steps = {{{"stmt", {{"sql_id", sql_id}}}}};
    if (is_first) {
      steps[0]["condition"] = MakeSuccessCondition(0);
      steps.insert(steps.begin(), MakeStep(transaction_->begin_sql, /*needs_rows=*/false));
    }
    const DriverResult<Json> results =
        SendPipeline(transaction_->stream, {MakeStoreSql(sql_id, sql), MakeBatchRequest(steps)});
    if (!results || !DecodePipelineResult(results->at(0)) ||
        (is_first && !DecodePipelineResult(results->at(1))))
      CloseTransaction();
    RETURN_IF_ERROR(results);
    return DecodePipelineResult(results->at(1), steps.size() - 1);
  }

  DriverResult<Json> EndTransaction(const std::string& sql) override {
    std::optional<Transaction> transaction = std::exchange(transaction_, std::nullopt);
    if (!transaction || transaction->is_closed) return MakeClosedError();
    ASSIGN_OR_RETURN(const Json results,
                     SendPipeline(transaction->stream, {MakeExecute(sql), MakeClose()}));
    return DecodePipelineResult(results[0]);
  }

 protected:
  virtual ClientStream OpenStream(bool /*is_transaction*/) const { return initial_stream_; }
  virtual DriverResult<Json> SendPipeline(ClientStream& stream, const std::vector<Json>& requests) {
    return stream.SendPipeline(2, requests);
  }

 private:
  struct Transaction {
    ClientStream stream;
    std::string begin_sql;
    bool has_started = false;
    bool is_closed = false;
  };

  void CloseTransaction() {
    transaction_->is_closed = true;
    if (!transaction_->stream.baton.is_null())
      std::ignore = SendPipeline(transaction_->stream, {MakeClose()});
  }

  const ClientStream initial_stream_;
  std::optional<Transaction> transaction_;
  int next_sql_id_ = 0;
};

// `@wakedb/client` adds its highest token to the first request of each stream, and repeats a
// refused request outside a transaction.
class WakedbClientModel final : public LibsqlClientModel {
 public:
  using LibsqlClientModel::LibsqlClientModel;

  Traits GetTraits() const override { return {.name = "wakedb_client", .has_session = true}; }

  DriverResult<Json> ExecuteStatement(const std::string& sql, bool needs_rows) override {
    if (IsInTransaction()) return LibsqlClientModel::ExecuteStatement(sql, needs_rows);
    const std::string hint = sql.starts_with("/*+") ? "" : "/*+ max_staleness_ms=0 */ ";
    for (const TimePoint deadline = GetTime() + 10s;; SleepFor(AddJitter(1s))) {
      DriverResult<Json> rows = LibsqlClientModel::ExecuteStatement(hint + sql, needs_rows);
      const std::set<std::string> refusals = {"OVERLOADED", "UNAVAILABLE", "TIMEOUT", "FENCED"};
      if (rows || !refusals.contains(rows.error().code) || GetTime() > deadline) return rows;
    }
  }

 private:
  ClientStream OpenStream(bool is_transaction) const override {
    ClientStream stream = LibsqlClientModel::OpenStream(is_transaction);
    if (is_transaction) stream.headers.emplace_back("Wakedb-Max-Staleness-Ms", "0");
    return stream;
  }

  DriverResult<Json> SendPipeline(ClientStream& stream,
                                  const std::vector<Json>& requests) override {
    const bool sends_token = stream.baton.is_null() && !session_token_.empty();
    if (sends_token) stream.headers.emplace_back("Wakedb-Min-Token", session_token_);
    DriverResult<Json> results = stream.SendPipeline(2, requests);
    if (sends_token) stream.headers.pop_back();
    session_token_ = std::max(session_token_, stream.commit_token);
    return results;
  }

  std::string session_token_;
};

// `@libsql/client` over WebSocket sends the same requests as messages. A new stream replaces a
// broken connection. ClientStream::baton holds the stream's id.
class WebSocketClientModel final : public LibsqlClientModel {
 public:
  WebSocketClientModel(ClientStream stream, std::string database_name)
      : LibsqlClientModel(std::move(stream)), database_name_(std::move(database_name)) {}

  Traits GetTraits() const override { return {"websocket_client"}; }

 private:
  static constexpr int kSqlCacheCapacity = 100;

  DriverResult<Json> SendPipeline(ClientStream& stream,
                                  const std::vector<Json>& requests) override {
    if (!socket_ && !stream.baton.is_null()) return MakeClosedError();
    try {
      if (DriverResult<Json> results = ExchangeMessages(stream, requests)) return results;
    } catch (const std::exception& error) {
      // So WebSocketClient reports a transport error or a close frame.
      spdlog::info("driver_websocket_failed error={:?}", error.what());
    }
    socket_.reset();
    return std::unexpected(DriverError{"OUTCOME_UNKNOWN", "the WebSocket was closed"});
  }

  DriverResult<Json> ExchangeMessages(ClientStream& stream, const std::vector<Json>& requests) {
    if (!socket_) {
      socket_.emplace(stream.balancer.DrawNodeAddress(), "Sec-WebSocket-Protocol: hrana2\r\n",
                      database_name_);
      socket_->SendHello("");
    }
    if (stream.baton.is_null()) {
      stream.baton = ++last_stream_id_;
      socket_->SendRequest(MakeRequest("open_stream"), stream.baton);
    }
    std::vector<int> request_ids;
    for (const Json& request : requests) {
      if (const int sql_id = request.value("sql_id", 0); sql_id >= kSqlCacheCapacity)
        socket_->SendRequest({{"type", "close_sql"}, {"sql_id", sql_id - kSqlCacheCapacity}});
      request_ids.push_back(socket_->SendRequest(
          request == MakeClose() ? MakeRequest("close_stream") : request, stream.baton));
    }
    if (stream.balancer.DrawFault()) {
      SleepFor(DrawDuration(20ms));
      return MakeClosedError();
    }
    Json results = Json::array();
    for (const int request_id : request_ids) {
      Json message = socket_->WaitForResponse(request_id);
      if (message.contains("commit_token"))
        stream.balancer.RecordToken(message["commit_token"].get<std::string>());
      message["type"] = message.contains("error") ? "error" : "ok";
      results.push_back(std::move(message));
    }
    return results;
  }

  const std::string database_name_;
  std::optional<WebSocketClient> socket_;
  int last_stream_id_ = 0;
};

}  // namespace

std::unique_ptr<DriverModel> CreateDriverModel(DriverKind kind, const std::string& database_name,
                                               ClientStream stream) {
  stream.base_url = fmt::format("http://{}/db/{}/", kPublicHost, database_name);
  if (kind == DriverKind::kLibsql) return std::make_unique<LibsqlModel>(std::move(stream));
  if (kind == DriverKind::kServerless) return std::make_unique<ServerlessModel>(std::move(stream));
  if (kind == DriverKind::kLibsqlClient)
    return std::make_unique<LibsqlClientModel>(std::move(stream));
  if (kind == DriverKind::kWakedbClient)
    return std::make_unique<WakedbClientModel>(std::move(stream));
  return std::make_unique<WebSocketClientModel>(std::move(stream), database_name);
}

}  // namespace wakedb
