#pragma once

#include "tests/server/hrana_json.h"
#include "tests/simulation/simulator/load_balancer.h"

namespace wakedb {

struct DriverError {
  enum class Origin : uint8_t {
    kFailedRequest,  // A status other than 200, or a broken connection.
    kResults,
    kTruncatedCursor,  // The driver has received its next baton.
  };

  // The node's code, or OUTCOME_UNKNOWN if the driver received none.
  std::string code;
  std::string message;
  Origin origin = Origin::kFailedRequest;
};

template <typename T>
using DriverResult = std::expected<T, DriverError>;

// The client's end of an HTTP stream, as all drivers have it: a response with status 200 replaces
// the baton, and the URL if it has one. Any other outcome changes nothing.
struct ClientStream {
  LoadBalancer& balancer;
  std::string base_url;
  Json baton;
  HttpHeaders headers;
  // A defect that shows that the checks can fail.
  bool ignores_base_url = false;
  // Of the latest response that had one.
  std::string commit_token;

  // Returns one result per request. A result can be an error.
  DriverResult<Json> SendPipeline(int version, const std::vector<Json>& requests);
  // Returns the entries. If the body is truncated, the last has the type "truncation".
  DriverResult<Json> SendCursor(const std::vector<Json>& steps);

 private:
  // Returns the lines of the body.
  DriverResult<Json> SendRequest(std::string_view path, Json body);
};

// These return a statement's rows, or the first error.
DriverResult<Json> DecodePipelineResult(const Json& result, size_t step_index = 0);
DriverResult<Json> DecodeFirstCursorStep(const Json& entries);

}  // namespace wakedb
