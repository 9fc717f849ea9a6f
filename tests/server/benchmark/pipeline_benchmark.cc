// Times each stage of the protocol layer for one point read, and the alternatives that
// journal/hrana-pipeline.md compares.

#include <nlohmann/json.hpp>
#include <thread>

#include "base/metrics.h"
#include "database/common/statement_statistics.h"
#include "runtime/real/real_runtime.h"
#include "server/authenticator.h"
#include "server/freshness_hints.h"
#include "server/hrana/baton.h"
#include "server/hrana/request_decoder.h"
#include "server/hrana/result_encoder.h"
#include "server/hrana/stream_table.h"
#include "server/hrana/stream_url.h"
#include "server/request_metrics.h"
#include "sql/result_writer.h"

namespace wakedb {
namespace {

// What @libsql/client sends for one execute().
constexpr std::string_view kRequest =
    R"({"requests":[{"type":"execute","stmt":{"sql":"SELECT id, name, email, balance FROM users )"
    R"(WHERE id = ?","args":[{"type":"integer","value":"1234567"}],"named_args":[],)"
    R"("want_rows":true}},{"type":"close"}]})";

// Returns the nanoseconds per call in the median of several rounds.
template <typename Function>
double MeasureNanoseconds(Function function) {
  constexpr int kCallCount = 1000;
  std::array<Duration, 31> durations;
  for (Duration& duration : durations) {
    const auto start_time = std::chrono::steady_clock::now();
    for (int count = 0; count < kCallCount; ++count) (void)function();
    duration = std::chrono::steady_clock::now() - start_time;
  }
  std::ranges::sort(durations);
  return static_cast<double>(durations[durations.size() / 2].count()) / kCallCount;
}

template <typename Function>
void ReportStage(std::string_view name, Function function) {
  fmt::print("{:<40}{:>8.0f} ns\n", name, MeasureNanoseconds(function));
}

QueryResponse MakeResponse() {
  QueryResponse response{.token = {GenerateUniqueId(), 123456}, .node_id = "us-1", .region = "us"};
  ResultWriter writer(response.results);
  const ColumnView columns[] = {
      {"id", "INTEGER"}, {"name", "TEXT"}, {"email", "TEXT"}, {"balance", "REAL"}};
  const ValueView row[] = {int64_t{1234567}, "Ada Lovelace", "ada.lovelace@example.com", 1024.25};
  writer.VisitStepBegin(0);
  writer.VisitColumns(columns);
  writer.VisitRow(row);
  writer.VisitStepEnd({.rows_read = 1, .duration = 2345ns});
  return response;
}

void ReportCodecs() {
  const std::string padded = std::string(kRequest) + std::string(kJsonPadding, ' ');
  const auto decode_request = [&] { return DecodePipelineBody({padded.data(), kRequest.size()}); };
  const Pipeline pipeline = decode_request().value();
  const QueryResponse response = MakeResponse();
  const auto encode_response = [&] {
    ResponseEncoder encoder;
    WAKEDB_CHECK(encoder.EncodeEvents(response.results, 1).has_value());
    return encoder.FormatPipelineBody(pipeline.requests, {});
  };
  ReportStage("decode request", decode_request);
  ReportStage("compute freshness", [&] { return ComputeFreshness(pipeline.program, {}); });
  ReportStage("encode response", encode_response);
  ReportStage("format commit token", [&] { return response.token.ToString(); });
  ReportStage("format Served-By", [&] { return FormatServedBy(response); });
  const nlohmann::json tree = nlohmann::json::parse(encode_response());
  ReportStage("alternative: nlohmann parse", [&] { return nlohmann::json::parse(kRequest); });
  ReportStage("alternative: nlohmann copy and dump", [&] { return nlohmann::json(tree).dump(); });
}

void ReportAuthentication() {
  const PemKeyPair key_pair = GenerateKeyPair();
  const std::vector<PublicKey> keys = ParsePublicKeys(key_pair.public_key).value();
  const std::string token = SignJwt(R"({"id":"shop"})", key_pair.private_key).value();
  Authenticator authenticator({keys});
  ReportStage("authorize cached token",
              [&] { return authenticator.AuthorizeDatabase(token, "shop"); });
  ReportStage("alternative: verify token", [&] { return VerifyJwt(token, keys); });
  const CheckpointCipher cipher("secret");
  const std::string encoded_checkpoint = cipher.EncryptCheckpoint({}, "shop");
  ReportStage("stream URL: encrypt", [&] { return cipher.EncryptCheckpoint({}, "shop"); });
  ReportStage("stream URL: decrypt",
              [&] { return cipher.DecryptCheckpoint(encoded_checkpoint, "shop"); });
  ReportStage("alternative: sign baton",
              [&] { return SignBaton({"us-1", "us"}, "shop", "secret"); });
  StreamTable streams({});
  ReportStage("alternative: register stream",
              [&] { streams.CloseStream(**streams.OpenStream("shop")); });
}

void ReportTopStatements() {
  StatementStatistics statistics;
  const DatabaseId database_id = GenerateUniqueId();
  const std::string short_sql = "SELECT id, name, email, balance FROM users WHERE id = ?";
  std::string long_sql = "INSERT INTO users VALUES (0)";
  while (long_sql.size() < kMiB) long_sql += ", (1234567, 'ada.lovelace@example.com')";
  TimePoint time = GetTime();
  const auto record_statement = [&](std::string_view sql, Duration duration) {
    time += 2 * duration;
    statistics.RecordStatement(database_id, sql, {time, duration, duration, 1, 0, true});
  };
  ReportStage("top statements: 5 us, sampled", [&] { record_statement(short_sql, 5us); });
  ReportStage("top statements: 10 ms, recorded", [&] { record_statement(short_sql, 10ms); });
  ReportStage("top statements: 10 ms, 1 MiB of SQL", [&] { record_statement(long_sql, 10ms); });
}

void ReportMetrics() {
  RequestMetrics metrics;
  ReportStage("record metrics",
              [&] { metrics.RecordRequest(Endpoint::kPipeline, GetTime(), {}, 1); });
  auto& histogram = RegisterLatencyHistogram("wakedb_benchmark_seconds", "Shared by 8 threads.");
  const auto observe_latency = [&] { histogram.Observe(0.0001); };
  std::array<std::jthread, 7> other_threads;
  for (std::jthread& thread : other_threads) {
    thread = std::jthread([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) observe_latency();
    });
  }
  std::this_thread::sleep_for(100ms);
  ReportStage("alternative: histogram of 8 threads", observe_latency);
}

}  // namespace
}  // namespace wakedb

int main() {
  wakedb::RunOnRealRuntime({}, [] {
    wakedb::ReportCodecs();
    wakedb::ReportAuthentication();
    wakedb::ReportTopStatements();
    wakedb::ReportMetrics();
  });
}
