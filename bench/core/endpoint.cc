#include "bench/core/endpoint.h"

#include <charconv>
#include <nlohmann/json.hpp>

#include "runtime/runtime.h"

namespace wakedb::bench {
namespace {

ErrorCode GetErrorCode(int status) {
  if (status == 429 || status == 503) return ErrorCode::kOverloaded;
  if (status == 504) return ErrorCode::kOutcomeUnknown;
  if (status == 409) return ErrorCode::kAlreadyExists;
  return status == 404 ? ErrorCode::kNotFound : ErrorCode::kInternal;
}

// Returns nothing if the request must not be retried.
std::optional<Duration> GetRetryDelay(const Result<HttpResponse>& response) {
  constexpr Duration kDefaultDelay = 100ms;
  if (response.HasError(ErrorCode::kUnavailable)) return AddJitter(kDefaultDelay);
  if (!response || GetErrorCode(response->status) != ErrorCode::kOverloaded) return std::nullopt;
  const std::string_view header = FindHeader(response->headers, "Retry-After").value_or("");
  uint16_t seconds = 0;
  std::from_chars(header.begin(), header.end(), seconds);
  return seconds * 1s + AddJitter(kDefaultDelay);
}

}  // namespace

Result<Endpoint> Endpoint::CreateFromUrl(const std::string& url, const std::string& bearer_token) {
  Endpoint endpoint;
  endpoint.url_ = url.substr(0, url.find_last_not_of('/') + 1);
  if (!bearer_token.empty()) endpoint.authorization_ = "Bearer " + bearer_token;
  ASSIGN_OR_RETURN(const HttpUrl origin, ParseHttpUrl(url));
  ASSIGN_OR_RETURN(endpoint.client_,
                   CreateHttpClient(origin, {.max_idle_connections_per_worker = 4096}));
  return endpoint;
}

Result<HttpResponse> Endpoint::SendRequest(HttpRequest request, uint64_t& retry_count,
                                           Duration timeout) const {
  if (!authorization_.empty() && !FindHeader(request.headers, "Authorization"))
    request.headers.emplace_back("Authorization", authorization_);
  if (request.body.starts_with('{'))
    request.headers.emplace_back("Content-Type", "application/json");
  const TimePoint deadline = GetTime() + timeout;
  for (;; ++retry_count) {
    Result<HttpResponse> response = client_->SendRequest(request, deadline);
    if (response && response->status / 100 == 2) return response;
    const std::optional<Duration> delay = GetRetryDelay(response);
    if (may_retry_ && delay && !request.body_source && GetTime() + *delay < deadline) {
      SleepFor(*delay);
      continue;
    }
    const std::string description = fmt::format("{} {}{}", request.method, url_, request.target);
    if (!response) {
      return MakeError(response.error().code, "{}: {}", description, response.error().message);
    }
    return MakeError(GetErrorCode(response->status), "{}: status {} {:.500}", description,
                     response->status, response->body);
  }
}

bool Endpoint::CheckTarget(std::string target, Duration timeout) const {
  const auto response = client_->SendRequest({.target = std::move(target)}, GetTime() + timeout);
  return response && response->status == 200;
}

Result<Json> Endpoint::CallJson(std::string_view method, std::string target,
                                std::string_view body) const {
  uint64_t retry_count = 0;
  ASSIGN_OR_RETURN(
      const HttpResponse response,
      SendRequest({.method = method, .target = std::move(target), .body = body}, retry_count));
  return Result<Json>(std::in_place, Json::parse(response.body, nullptr, false));
}

}  // namespace wakedb::bench
