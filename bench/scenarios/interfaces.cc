// One client's latency and the nodes' CPU time for each interface, on small and large inputs.

#include <absl/strings/str_cat.h>

#include "bench/core/websocket_client.h"
#include "bench/scenarios/scenarios.h"
#include "runtime/runtime.h"

namespace wakedb::bench {
namespace {

constexpr std::string_view kCreateTableSql =
    "CREATE TABLE samples AS WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s "
    "LIMIT 100000) SELECT n, n / 7.0 AS ratio, printf('#%d#', n) AS label, "
    "printf('%060d', n) AS padding FROM s";
constexpr std::string_view kInsertSql = "INSERT INTO samples(label) VALUES ('#1#') RETURNING label";
constexpr std::string_view kLookupSql = "SELECT * FROM samples WHERE rowid = 1";

std::string FormatExecute(std::string_view sql) {
  return fmt::format(R"("type":"execute","stmt":{{"sql":"{}"}})", sql);
}

std::string FormatTransaction(std::string_view sql, size_t repeat_count) {
  std::string batch = R"("batch":{"steps":[{"stmt":{"sql":"BEGIN"}},)";
  while (repeat_count-- > 0) batch += fmt::format(R"({{"stmt":{{"sql":"{}"}}}},)", sql);
  return batch + R"({"stmt":{"sql":"COMMIT"}}]})";
}

// Each row has one label of the form #N#.
Status CheckLabels(const Result<std::string>& body, size_t row_count, size_t last_label) {
  RETURN_IF_ERROR(body);
  if (std::cmp_equal(std::ranges::count(*body, '#'), 2 * row_count) &&
      body->rfind(fmt::format("#{}#", last_label)) != body->npos &&
      body->find(R"("message")", body->rfind('#')) == body->npos) {
    return {};
  }
  return MakeError(ErrorCode::kCorrupt, "expected {} rows, got {:.200}", row_count, *body);
}

class InterfaceBenchmark {
 public:
  InterfaceBenchmark(ScenarioContext& context, double seconds)
      : context_(context), node_(context.cluster.GetNode(0)), seconds_(seconds) {}

  Status MeasureAll() {
    ASSIGN_OR_RETURN(const Fleet* fleet, context_.CreateFleet(context_.source, 1));
    database_ = fleet->GetName(0);
    RETURN_IF_ERROR(SendPipeline(FormatExecute(kCreateTableSql)));
    RETURN_IF_ERROR(context_.cluster.SetStoreProfile(context_.profile));
    ASSIGN_OR_RETURN(websocket_, WebSocketClient::OpenStream(node_, database_));
    for (const size_t count : {1, 1000, 100000}) RETURN_IF_ERROR(MeasureResults(count));
    for (const size_t count : {10, 1000}) {
      RETURN_IF_ERROR(MeasureBatches("reads", kLookupSql, count));
      RETURN_IF_ERROR(MeasureBatches("inserts", kInsertSql, count));
    }
    for (const size_t count : {1, 100}) RETURN_IF_ERROR(MeasureTransactions(count));
    const std::string small_database = database_ + "-small";
    RETURN_IF_ERROR(node_.CallJson("PUT", "/admin/v1/databases/" + small_database, "{}"));
    const std::string large_database = std::exchange(database_, small_database);
    RETURN_IF_ERROR(SendPipeline(FormatExecute("CREATE TABLE samples AS SELECT 1")));
    RETURN_IF_ERROR(MeasureTransfers("small", small_database));
    RETURN_IF_ERROR(MeasureTransfers("large", large_database));
    return context_.cluster.DeleteDatabase(small_database);
  }

 private:
  Result<std::string> SendHttp(std::string_view method, std::string target, std::string_view body) {
    uint64_t retry_count = 0;
    ASSIGN_OR_RETURN(HttpResponse response,
                     node_.SendRequest({method, std::move(target), {}, body}, retry_count));
    return std::move(response.body);
  }

  Result<std::string> SendPipeline(std::string_view fields, std::string_view baton = "null",
                                   bool closes_stream = true) {
    return SendHttp("POST", fmt::format("/db/{}/v3/pipeline", database_),
                    fmt::format(R"({{"baton":{},"requests":[{{{}}}{}]}})", baton, fields,
                                closes_stream ? R"(,{"type":"close"})" : ""));
  }

  // The first call warms the caches and is not timed.
  Status MeasureOperation(const std::string& name, const std::function<Status()>& operation) {
    RETURN_IF_ERROR(operation());
    const double start_cpu_seconds = context_.cluster.ReadNodeCpuSeconds();
    const TimePoint start_time = GetTime();
    int count = 0;
    for (; ToSeconds(GetTime() - start_time) < seconds_; ++count) RETURN_IF_ERROR(operation());
    const double cpu_seconds = context_.cluster.ReadNodeCpuSeconds() - start_cpu_seconds;
    context_.report.sections["headline"][name] = {
        {"mean_ms", ToMilliseconds(GetTime() - start_time) / count},
        {"node_cpu_ms", 1000 * cpu_seconds / count}};
    return {};
  }

  Status MeasureBothTransports(const std::string& name, const std::string& fields, size_t row_count,
                               size_t last_label) {
    RETURN_IF_ERROR(MeasureOperation(
        "http_" + name, [&] { return CheckLabels(SendPipeline(fields), row_count, last_label); }));
    return MeasureOperation("websocket_" + name, [&] {
      return CheckLabels(websocket_.SendRequest(fields), row_count, last_label);
    });
  }

  Status MeasureResults(size_t row_count) {
    const std::string name = fmt::format("rows_{}", row_count);
    const std::string sql = fmt::format("SELECT * FROM samples LIMIT {}", row_count);
    RETURN_IF_ERROR(MeasureBothTransports(name, FormatExecute(sql), row_count, row_count));
    const std::string body = fmt::format(R"({{"baton":null,{}}})", FormatTransaction(sql, 1));
    return MeasureOperation("cursor_" + name, [&] {
      return CheckLabels(SendHttp("POST", fmt::format("/db/{}/v3/cursor", database_), body),
                         row_count, row_count);
    });
  }

  Status MeasureBatches(std::string_view kind, std::string_view sql, size_t statement_count) {
    return MeasureBothTransports(fmt::format("batch_{}_{}", kind, statement_count),
                                 R"("type":"batch",)" + FormatTransaction(sql, statement_count),
                                 statement_count, 1);
  }

  Status MeasureTransactions(size_t statement_count) {
    const auto run_transaction = [&](const auto& execute) -> Status {
      RETURN_IF_ERROR(execute("BEGIN IMMEDIATE"));
      std::string bodies;
      for (size_t index = 0; index <= statement_count; ++index) {
        ASSIGN_OR_RETURN(const auto body, execute(index < statement_count ? kInsertSql : "COMMIT"));
        bodies += body;
      }
      return CheckLabels(bodies, statement_count, 1);
    };
    std::string baton = "null";
    const auto execute_over_http = [&](std::string_view sql) {
      Result<std::string> body = SendPipeline(FormatExecute(sql), baton, sql == "COMMIT");
      if (body) baton = Json::parse(*body).at("baton").dump();
      return body;
    };
    RETURN_IF_ERROR(MeasureOperation(absl::StrCat("http_interactive_", statement_count),
                                     [&] { return run_transaction(execute_over_http); }));
    return MeasureOperation(absl::StrCat("websocket_interactive_", statement_count), [&] {
      return run_transaction(
          [&](std::string_view sql) { return websocket_.SendRequest(FormatExecute(sql)); });
    });
  }

  Status MeasureTransfers(const std::string& size_name, const std::string& database) {
    std::string file;
    RETURN_IF_ERROR(MeasureOperation("export_" + size_name, [&]() -> Status {
      ASSIGN_OR_RETURN(file, SendHttp("GET", "/admin/v1/databases/" + database + "/export", ""));
      return {};
    }));
    context_.report.sections["run"][size_name + "_file_bytes"] = file.size();
    std::vector<std::string> copies;
    RETURN_IF_ERROR(MeasureOperation("import_" + size_name, [&]() -> Status {
      copies.push_back(fmt::format("{}-{}", database, copies.size()));
      RETURN_IF_ERROR(SendHttp("POST", "/admin/v1/databases/" + copies.back() + "/import", file));
      return {};
    }));
    ASSIGN_OR_RETURN(const std::string copied_file,
                     SendHttp("GET", "/admin/v1/databases/" + copies.back() + "/export", ""));
    if (copied_file != file) {
      return MakeError(ErrorCode::kCorrupt, "the import of {} differs from its file", database);
    }
    for (const std::string& copy : copies) RETURN_IF_ERROR(context_.cluster.DeleteDatabase(copy));
    return {};
  }

  ScenarioContext& context_;
  const Endpoint& node_;
  const double seconds_;
  std::string database_;
  WebSocketClient websocket_;
};

}  // namespace

Scenario ConfigureInterfaces(CLI::App& command) {
  auto seconds = std::make_shared<double>(1);
  command.description("Large results, batches, transactions, WebSocket, cursors, import, export");
  AddNumberOption(command, "--seconds", *seconds, 0.01, "Duration of each measurement");
  return [seconds](ScenarioContext& context) {
    return InterfaceBenchmark(context, *seconds).MeasureAll();
  };
}

}  // namespace wakedb::bench
