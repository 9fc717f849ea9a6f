#include "cli/client/node_client.h"

#include "cli/commands.h"
#include "runtime/real/real_runtime.h"
#include "server/json_writer.h"

namespace wakedb {
namespace {

using Json = NodeClient::Json;

constexpr int kMaxAttemptCount = 5;
constexpr Duration kRetryDelay = 1s;

struct ConnectionOptions {
  std::string url = "http://127.0.0.1:8080";
  std::string auth_token;
  TlsOptions tls;
};

std::unexpected<Error> ParseErrorResponse(const HttpResponse& response) {
  Json body = Json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  if (auto error = ParseNodeError(body)) return std::unexpected(*std::move(error));
  if (response.status == 409 && body.is_object() && body["message"].is_string())
    return MakeError(ErrorCode::kPreconditionFailed, "{}", body["message"].get<std::string>());
  // A proxy's 503 does not promise that the request had no effect.
  return MakeError(ErrorCode::kOutcomeUnknown, "unexpected HTTP status {}: {}", response.status,
                   QuoteExcerpt(response.body));
}

Status RunClientAction(const ConnectionOptions& options,
                       const std::function<Status(NodeClient&)>& action) {
  ASSIGN_OR_RETURN(HttpUrl url, ParseHttpUrl(options.url));
  if (url.path.ends_with('/')) url.path.pop_back();
  HttpClientOptions http_options;
  if (!options.tls.ca_file.empty()) {
    ASSIGN_OR_RETURN(http_options.tls, CreateTlsContext(options.tls));
  }
  ASSIGN_OR_RETURN(auto http, CreateHttpClient(url, http_options));
  NodeClient client(url, options.auth_token, std::move(http));
  try {
    return action(client);
  } catch (const Json::exception& error) {
    return MakeError(ErrorCode::kInvalidArgument, "invalid JSON to or from {}: {}", options.url,
                     error.what());
  }
}

}  // namespace

std::optional<Error> ParseNodeError(Json error) {
  if (!error.is_object() || !error["message"].is_string()) return std::nullopt;
  for (int index = 0; index <= std::to_underlying(ErrorCode::kMaxValue); ++index) {
    const auto code = static_cast<ErrorCode>(index);
    if (error["code"] != std::string(GetErrorCodeName(code))) continue;
    return MakeError(
               code, "{}: {}{}", GetErrorCodeName(code), error["message"].get<std::string>(),
               code == ErrorCode::kUnauthenticated ? " (set WAKEDB_TOKEN or --auth-token)" : "")
        .error();
  }
  return std::nullopt;
}

Result<HttpResponse> NodeClient::SendRequest(HttpRequest request, RetryPolicy retry_policy) {
  request.target.insert(0, url_.path);
  if (!auth_token_.empty()) request.headers.emplace_back("Authorization", "Bearer " + auth_token_);
  if (!request.body.empty()) request.headers.emplace_back("Content-Type", "application/json");
  for (int attempt_count = 1;; ++attempt_count) {
    // The node bounds each request, and a transfer or statement can rightly take an hour.
    Result<HttpResponse> response = http_->SendRequest(request, kNoDeadline);
    if (!response) {
      // A GET has no effect, so it can be repeated after a broken exchange.
      const bool is_repeatable =
          request.method == "GET" && response.HasError(ErrorCode::kOutcomeUnknown);
      return MakeError(is_repeatable ? ErrorCode::kUnavailable : response.error().code,
                       "request to {} failed: {}{}", url_.address.ToString(),
                       response.error().message,
                       response.HasError(ErrorCode::kUnavailable)
                           ? " (check --url or WAKEDB_URL, or start `wakedb dev`)"
                       : request.method == "GET" ? ""
                                                 : " (its outcome is unknown)");
    }
    if (response->status / 100 == 2) return response;
    std::unexpected<Error> failure = ParseErrorResponse(*response);
    if (!IsRetryable(failure.error().code) || retry_policy == RetryPolicy::kNever ||
        attempt_count == kMaxAttemptCount) {
      return failure;
    }
    SleepFor(AddJitter(kRetryDelay));
  }
}

Result<Json> NodeClient::SendJson(std::string_view method, std::string target, const Json& body) {
  const std::string text = body.is_null() ? "" : body.dump();
  ASSIGN_OR_RETURN(const HttpResponse response,
                   SendRequest({.method = method, .target = std::move(target), .body = text}));
  return Json::parse(response.body);
}

Result<Json> NodeClient::ListAllPages(const std::string& target, const char* field_name) {
  Json entries = Json::array();
  std::string cursor_parameter;
  while (true) {
    ASSIGN_OR_RETURN(Json page, SendJson("GET", target + cursor_parameter));
    for (Json& entry : page.at(field_name)) entries.push_back(std::move(entry));
    for (const Json& region : page.value("unreachable_regions", Json::array()))
      fmt::print(stderr, "warning: omitted databases whose data is in unreachable region {}\n",
                 region.dump());
    if (page.at("next_cursor").is_null()) return entries;
    cursor_parameter = "&cursor=" + EncodePercent(page["next_cursor"].get<std::string>());
  }
}

void SetClientAction(CLI::App& command, std::function<Status(NodeClient&)> action) {
  const auto options = std::make_shared<ConnectionOptions>();
  command.add_option("--url", options->url, "URL of any node.")->envname("WAKEDB_URL");
  command.add_option("--auth-token", options->auth_token, "Bearer token.")->envname("WAKEDB_TOKEN");
  command.add_option("--ca-file", options->tls.ca_file, "PEM authorities to trust for HTTPS.")
      ->envname("WAKEDB_CA_FILE");
  SetCommandAction(command, [options, action = std::move(action)] {
    Status status;
    RunOnRealRuntime({}, [&] { status = RunClientAction(*options, action); });
    return status;
  });
}

}  // namespace wakedb
