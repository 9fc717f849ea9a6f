#pragma once

#include <nlohmann/json.hpp>

#include "http/client.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace wakedb {

// Sends authenticated requests to one node's HTTP API.
class NodeClient {
 public:
  using Json = nlohmann::ordered_json;

  // Whether a 429 or 503, which had no effect, is sent again a few times.
  enum class RetryPolicy : uint8_t { kRetryRefusals, kNever };

  NodeClient(HttpUrl url, std::string auth_token, std::unique_ptr<HttpClient> http)
      : url_(std::move(url)), auth_token_(std::move(auth_token)), http_(std::move(http)) {}

  // Any status but 2xx is an error with the node's code and message.
  Result<HttpResponse> SendRequest(HttpRequest request,
                                   RetryPolicy retry_policy = RetryPolicy::kRetryRefusals);

  // A null `body` sends none.
  Result<Json> SendJson(std::string_view method, std::string target, const Json& body = nullptr);
  // Follows "next_cursor", and concatenates the arrays `field_name`. `target` has a query string.
  Result<Json> ListAllPages(const std::string& target, const char* field_name);

 private:
  HttpUrl url_;
  std::string auth_token_;
  std::unique_ptr<HttpClient> http_;
};

// Returns nothing unless `error` is {"code", "message"} with one of a node's own codes.
std::optional<Error> ParseNodeError(NodeClient::Json error);

// Adds --url, --auth-token and --ca-file to `command`, and runs `action` on a fiber if the command
// is selected. A JSON exception from `action`, such as a missing field, becomes an error.
void SetClientAction(CLI::App& command, std::function<Status(NodeClient&)> action);

}  // namespace wakedb
