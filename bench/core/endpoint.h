#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "http/client.h"

namespace wakedb::bench {

using Json = nlohmann::ordered_json;

// An HTTP server under test. Callable from any worker.
class Endpoint {
 public:
  static constexpr Duration kRequestTimeout = 60s;

  // An empty `bearer_token` sends no Authorization header.
  static Result<Endpoint> CreateFromUrl(const std::string& url, const std::string& bearer_token);

  // Retries a request that had no effect (429, 503 or never sent) until `timeout` and adds the
  // retries to `retry_count`. Any status but 2xx is an error: 404 is kNotFound, 409 is
  // kAlreadyExists, 429 and 503 are kOverloaded, and 504 is kOutcomeUnknown.
  Result<HttpResponse> SendRequest(HttpRequest request, uint64_t& retry_count,
                                   Duration timeout = kRequestTimeout) const;
  // Returns a discarded value if the response is not JSON.
  Result<Json> CallJson(std::string_view method, std::string target,
                        std::string_view body = "") const;

  // Whether one GET of `target`, without a retry, returns 200 within `timeout`.
  bool CheckTarget(std::string target, Duration timeout) const;

  // Makes SendRequest() behave like a driver that never retries. No request may be in flight.
  void DisableRetries() { may_retry_ = false; }
  const std::string& GetUrl() const { return url_; }
  std::string GetBearerToken() const { return authorization_.substr(authorization_.find(' ') + 1); }

 private:
  std::string url_;
  std::string authorization_;
  std::unique_ptr<HttpClient> client_;
  bool may_retry_ = true;
};

}  // namespace wakedb::bench
