#include "tests/simulation/simulator/load_balancer.h"

#include <spdlog/spdlog.h>

#include "tests/simulation/simulator/hrana_frontend.h"

namespace wakedb {
namespace {

constexpr Duration kResponseTimeout = 40s;

}  // namespace

LoadBalancer::LoadBalancer(Workload& workload, std::string client_name)
    : workload_(workload),
      client_name_(std::move(client_name)),
      // A defect shows only after a fault.
      fault_one_in_(workload.client_defect == ClientDefect::kNone ? DrawValue({5, 20, 1000}) : 5),
      move_one_in_(DrawValue({1, 10})) {
  for (const std::string& node_id : workload.cluster.ListNodeIds())
    clients_.push_back(CreateHttpClient({.address = {node_id, kHranaPort}}).value());
}

Result<HttpResponse> LoadBalancer::SendRequest(const std::string& url, HttpHeaders headers,
                                               const std::string& body) {
  SleepFor(1ns);  // Orders the request strictly after every response so far.
  const std::string origin = fmt::format("http://{}", kPublicHost);
  if (!url.starts_with(origin + '/')) {
    workload_.checker.ReportViolation(
        fmt::format("wrong base_url: {} is not under {}", url, origin));
    return MakeError(ErrorCode::kUnavailable, "unknown host");
  }
  headers.emplace_back("Host", kPublicHost);
  HttpRequest request{"POST", url.substr(origin.size()), std::move(headers), body};
  const std::string fault =
      DrawFault()
          ? DrawValue(
                {"dropped_request", "bad_gateway", "delayed_request", "abandoned_request",
                 url.ends_with("cursor") && DrawOneIn(2) ? "truncated_cursor" : "lost_response"})
          : "";
  spdlog::info("driver_request client={} fault={} target={} body={}", client_name_, fault,
               request.target, body);
  if (!fault.empty()) ++workload_.event_counts[fault];
  if (fault == "bad_gateway") return HttpResponse{.status = 502, .body = "Bad Gateway"};
  if (fault == "delayed_request") {
    delayed_requests_.SpawnTask([this, request, body]() mutable {
      request.body = body;
      SleepFor(DrawDuration(DrawValue<Duration>({5ms, 2s})));
      std::ignore = ForwardRequest(request, kResponseTimeout);  // Its driver has given up.
    });
  }
  const auto broken_connection = MakeError(ErrorCode::kOutcomeUnknown, "{}", fault);
  if (fault == "dropped_request" || fault == "delayed_request") return broken_connection;

  ASSIGN_OR_RETURN(HttpResponse response,
                   ForwardRequest(request, fault == "abandoned_request" ? DrawDuration(20ms)
                                                                        : kResponseTimeout));
  if (fault == "lost_response") return broken_connection;
  if (fault == "truncated_cursor" && response.status == 200)
    response.body.resize(response.body.find('\n') + 1);
  if (const auto token = FindHeader(response.headers, "Wakedb-Commit-Token")) RecordToken(*token);
  return response;
}

Address LoadBalancer::DrawNodeAddress() const {
  return {DrawElement(workload_.cluster.ListNodeIds()), kHranaPort};
}

void LoadBalancer::RecordToken(std::string_view token) {
  database_id_ = CommitToken::ParseText(token).value().database_id;
}

Result<HttpResponse> LoadBalancer::ForwardRequest(const HttpRequest& request, Duration timeout) {
  if (DrawOneIn(move_one_in_)) node_index_ = GenerateRandom() % clients_.size();
  const TimePoint deadline = GetTime() + timeout;
  for (size_t attempt_count = 1;; ++attempt_count) {
    const size_t node_index = node_index_;
    Result<HttpResponse> response = clients_[node_index]->SendRequest(request, deadline);
    spdlog::info("driver_response client={} node_index={} status={} body={:.2000}", client_name_,
                 node_index, response ? response->status : 0,
                 response ? response->body : response.error().message);
    if (!response.HasError(ErrorCode::kUnavailable) || attempt_count == clients_.size())
      return response;
    node_index_ = (node_index + 1) % clients_.size();
  }
}

}  // namespace wakedb
