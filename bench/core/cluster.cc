#include "bench/core/cluster.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <ctime>
#include <fstream>
#include <nlohmann/json.hpp>
#include <ranges>

#include "bench/core/hrana.h"
#include "runtime/runtime.h"

namespace wakedb::bench {
namespace {

constexpr uint64_t kMaxLoggedErrors = 10;

Result<double> GetNumberField(const Json& object, const char* field) {
  if (object.contains(field) && object[field].is_number()) return object[field].get<double>();
  return MakeError(ErrorCode::kInternal, "the response has no numeric field {}", field);
}

}  // namespace

Result<std::unique_ptr<Cluster>> Cluster::ConnectToNodes(ClusterOptions options) {
  auto cluster = std::make_unique<Cluster>();
  if (!options.cluster_file.empty()) RETURN_IF_ERROR(cluster->ReadClusterFile(options));
  if (options.node_urls.empty() || options.store_urls.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "pass --cluster, or both --node and --store");
  }
  for (const std::string& url : options.node_urls) {
    ASSIGN_OR_RETURN(cluster->nodes_.emplace_back(),
                     Endpoint::CreateFromUrl(url, options.bearer_token));
  }
  for (const std::string& url : options.store_urls) {
    ASSIGN_OR_RETURN(cluster->stores_.emplace_back(), Endpoint::CreateFromUrl(url, ""));
  }
  RETURN_IF_ERROR(cluster->FetchNodeIds());
  return cluster;
}

Status Cluster::ReadClusterFile(ClusterOptions& options) try {
  const Json file = Json::parse(std::ifstream(options.cluster_file));
  options.store_urls.push_back(file.at("store").at("url"));
  for (const Json& node : file.at("nodes")) {
    ASSIGN_OR_RETURN(Endpoint endpoint,
                     Endpoint::CreateFromUrl(node.at("url"), options.bearer_token));
    processes_.push_back(
        {node.at("region"), std::move(endpoint), node.at("pid"), node.at("argv"), node.at("log")});
    if (processes_.back().region == processes_[0].region)
      options.node_urls.push_back(node.at("url"));
  }
  return {};
} catch (const Json::exception& exception) {
  return MakeError(ErrorCode::kInvalidArgument, "cannot read cluster file {}: {}",
                   options.cluster_file, exception.what());
}

Status Cluster::FetchNodeIds() try {
  ASSIGN_OR_RETURN(const Json listing, nodes_[0].CallJson("GET", "/admin/v1/nodes"));
  node_ids_.resize(nodes_.size());
  for (const Json& node : listing.at("nodes")) {
    const auto match = std::ranges::find(nodes_, node.value("url", ""), &Endpoint::GetUrl);
    if (match != nodes_.end()) node_ids_[match - nodes_.begin()] = node.at("id");
  }
  return {};
} catch (const Json::exception& exception) {
  return MakeError(ErrorCode::kInternal, "malformed node list from {}: {}", nodes_[0].GetUrl(),
                   exception.what());
}

Result<HttpResponse> Cluster::SendPipeline(const Endpoint& node, std::string_view database,
                                           std::span<const Query> queries, Outcome& outcome,
                                           const Freshness& freshness) {
  const std::string body = EncodePipeline(queries);
  return node.SendRequest(BuildPipelineRequest(database, body, freshness), outcome.retry_count);
}

Status Cluster::CheckPipeline(const Endpoint& node, std::string_view database,
                              std::span<const Query> queries, Outcome& outcome,
                              const Freshness& freshness) {
  ASSIGN_OR_RETURN(const auto response, SendPipeline(node, database, queries, outcome, freshness));
  ReadPipelineHeaders(response.headers, outcome);
  Status status = CheckPipelineResponse(response.body, queries);
  if (!status) status.error().message.insert(0, fmt::format("database {}: ", database));
  return status;
}

Outcome Cluster::ExecuteOperation(size_t node_index, std::string_view database,
                                  const Operation& operation, TimePoint scheduled_time) {
  return ExecuteOperation(nodes_[node_index % nodes_.size()], database, operation, scheduled_time);
}

Outcome Cluster::ExecuteOperation(const Endpoint& node, std::string_view database,
                                  const Operation& operation, TimePoint scheduled_time,
                                  const Freshness& freshness) {
  Outcome outcome{.lateness = GetTime() - scheduled_time};
  const size_t request_size = operation.IsWrite() ? operation.queries.size() : 1;
  for (std::span queries = operation.queries; outcome.status && !queries.empty();
       queries = queries.subspan(request_size)) {
    outcome.status = CheckPipeline(node, database, queries.first(request_size), outcome, freshness);
  }
  FinishOutcome(outcome, scheduled_time);
  return outcome;
}

Outcome Cluster::ExecuteInteractiveTransaction(const Endpoint& node, std::string_view database,
                                               const Operation& operation,
                                               TimePoint scheduled_time) {
  Outcome outcome{.lateness = GetTime() - scheduled_time};
  std::string baton;
  const auto send_queries = [&](const std::vector<Query>& queries, bool closes_stream) -> Status {
    const std::string body =
        EncodePipeline(queries, QueryGrouping::kIndependent, {baton, closes_stream});
    ASSIGN_OR_RETURN(const auto response, node.SendRequest(BuildPipelineRequest(database, body, {}),
                                                           outcome.retry_count));
    ReadPipelineHeaders(response.headers, outcome);
    RETURN_IF_ERROR(CheckPipelineResponse(response.body, queries, QueryGrouping::kIndependent));
    if (const Json next_baton = Json::parse(response.body)["baton"]; next_baton.is_string())
      baton = next_baton;
    return {};
  };
  std::vector<Query> queries = operation.queries;
  queries.insert(queries.begin(), {.sql = "BEGIN IMMEDIATE"});
  outcome.status = send_queries(queries, /*closes_stream=*/false);
  if (outcome.status) outcome.status = send_queries({{.sql = "COMMIT"}}, /*closes_stream=*/true);
  FinishOutcome(outcome, scheduled_time);
  return outcome;
}

void Cluster::FinishOutcome(Outcome& outcome, TimePoint scheduled_time) {
  outcome.latency = GetTime() - scheduled_time;
  if (!outcome.status && error_count_++ < kMaxLoggedErrors) {
    spdlog::error("operation_failed error={:?}", outcome.status.error().message);
  }
}

Status Cluster::CheckQuery(size_t node_index, std::string_view database, const Query& query) {
  Outcome outcome;
  return CheckPipeline(nodes_[node_index % nodes_.size()], database, {&query, 1}, outcome);
}

Result<std::vector<Row>> Cluster::FetchRows(std::string_view database, const std::string& sql) {
  Outcome outcome;
  const Query query{.sql = sql};
  ASSIGN_OR_RETURN(const auto response, SendPipeline(nodes_[0], database, {&query, 1}, outcome));
  ASSIGN_OR_RETURN(auto answers, DecodePipelineResponse(response.body, 1));
  return std::move(answers[0]);
}

Result<size_t> Cluster::FindServingNode(std::string_view database) {
  Outcome outcome;
  const Query query{.sql = "SELECT count(*) FROM sqlite_schema"};
  ASSIGN_OR_RETURN(const auto response, SendPipeline(nodes_[0], database, {&query, 1}, outcome));
  const std::string_view header = FindHeader(response.headers, "Wakedb-Served-By").value_or("");
  for (size_t index = 0; index < nodes_.size(); ++index) {
    if (header.starts_with(fmt::format("node={};", node_ids_[index]))) return index;
  }
  return MakeError(
      ErrorCode::kInvalidArgument,
      "database {} is served by '{}': pass the URL that this node advertises as --node", database,
      header);
}

Result<Json> Cluster::CallAdmin(std::string_view method, std::string_view path,
                                std::string_view body) {
  return nodes_[GenerateRandom() % nodes_.size()].CallJson(
      method, fmt::format("/admin/v1/databases/{}", path), body);
}

Status Cluster::ImportDatabase(std::string_view database, const std::string& path) {
  std::ifstream file(path, std::ios::binary | std::ios::ate);
  if (!file) return MakeError(ErrorCode::kInvalidArgument, "cannot open dataset file {}", path);
  HttpRequest request{.method = "POST",
                      .target = fmt::format("/admin/v1/databases/{}/import", database),
                      .body_source_size = file.tellg()};
  file.seekg(0);
  request.body_source = [&](std::span<char> buffer) -> Result<size_t> {
    return file.read(buffer.data(), std::ssize(buffer)).gcount();
  };
  uint64_t retry_count = 0;
  const Endpoint& node = nodes_[import_count_++ % nodes_.size()];
  RETURN_IF_ERROR(node.SendRequest(std::move(request), retry_count, 2h));
  return {};
}

Status Cluster::ForkDatabase(std::string_view database, std::string_view source) {
  RETURN_IF_ERROR(CallAdmin("PUT", database, Json{{"fork_from", {{"database", source}}}}.dump()));
  return {};
}

Status Cluster::SleepDatabase(std::string_view database) {
  RETURN_IF_ERROR(CallAdmin("POST", fmt::format("{}/sleep", database), R"({"drop_cache":true})"));
  return {};
}

Status Cluster::CacheDatabase(std::string_view database) {
  constexpr Duration kFillTimeout = 10min;
  RETURN_IF_ERROR(CallAdmin("PATCH", database, R"({"cache_policy":"always"})"));
  RETURN_IF_ERROR(FetchRows(database, "SELECT count(*) FROM sqlite_schema"));
  RETURN_IF_ERROR(
      CallAdmin("POST", fmt::format("{}/sleep", database), R"({"drop_cache":"memory"})"));
  for (const TimePoint deadline = GetTime() + kFillTimeout; GetTime() < deadline; SleepFor(100ms)) {
    ASSIGN_OR_RETURN(const Json status, CallAdmin("GET", database));
    if (status.value("cached_bytes", Json()) == status.value("layer_bytes", Json())) return {};
  }
  return MakeError(ErrorCode::kTimeout, "database {} is not on a disk: raise cache_bytes",
                   database);
}

Status Cluster::DeleteDatabase(std::string_view database) {
  RETURN_IF_ERROR(CallAdmin("DELETE", database));
  return {};
}

Status Cluster::MoveDatabase(std::string_view database, const std::string& region,
                             TimePoint deadline) {
  RETURN_IF_ERROR(CallAdmin("PATCH", database, Json{{"primary_region", region}}.dump()));
  for (; GetTime() < deadline; SleepFor(200ms)) {
    ASSIGN_OR_RETURN(const Json status, CallAdmin("GET", database));
    if (status.value("data_region", "") == region) return {};
  }
  return MakeError(ErrorCode::kTimeout, "the data of database {} did not reach region {}", database,
                   region);
}

Result<double> Cluster::FetchStatusField(std::string_view database, const char* field) {
  ASSIGN_OR_RETURN(const Json status, CallAdmin("GET", database));
  return GetNumberField(status, field);
}

Status Cluster::SetStoreProfile(std::string_view profile) {
  for (const Endpoint& store : stores_)
    RETURN_IF_ERROR(store.CallJson("PUT", "/_profile", profile));
  return {};
}

Result<StoreCounters> Cluster::FetchStoreCounters(const StoreCounters& start) {
  constexpr std::pair<const char*, double StoreCounters::*> kFields[] = {
      {"get_count", &StoreCounters::get_count},
      {"put_count", &StoreCounters::put_count},
      {"list_count", &StoreCounters::list_count},
      {"get_bytes", &StoreCounters::get_bytes},
      {"put_bytes", &StoreCounters::put_bytes},
      {"copy_count", &StoreCounters::put_count},
      {"handshake_count", &StoreCounters::handshake_count},
      {"cpu_seconds", &StoreCounters::cpu_seconds},
  };
  StoreCounters counters;
  for (const auto& [name, field] : kFields) counters.*field = -(start.*field);
  for (const Endpoint& store : stores_) {
    ASSIGN_OR_RETURN(const Json stats, store.CallJson("GET", "/_stats"));
    for (const auto& [name, field] : kFields) {
      ASSIGN_OR_RETURN(const double value, GetNumberField(stats, name));
      counters.*field += value;
    }
  }
  return counters;
}

DiskCounters Cluster::ReadDiskCounters(const DiskCounters& start) const {
  const auto read_counter = [&](std::string_view name) {
    return SumNodeMetric(fmt::format("wakedb_disk_cache_{}_total", name));
  };
  return {.hit_count = read_counter("hits") - start.hit_count,
          .miss_count = read_counter("misses") - start.miss_count,
          .read_bytes = read_counter("read_bytes") - start.read_bytes,
          .written_bytes = read_counter("written_bytes") - start.written_bytes,
          .eviction_count = read_counter("evictions") - start.eviction_count,
          .error_count = read_counter("errors") - start.error_count};
}

double Cluster::ReadNodeCpuSeconds() const {
  if (processes_.empty()) return NAN;
  double seconds = 0;
  for (size_t index = 0; index < nodes_.size(); ++index)
    seconds += processes_[index].ReadCpuSeconds();
  return seconds;
}

double Cluster::SumNodeMetric(std::string_view name) const {
  double sum = 0;
  for (const NodeProcess& process : processes_ | std::views::take(nodes_.size()))
    sum += process.FetchMetric(name).value_or(0);
  return sum;
}

}  // namespace wakedb::bench
