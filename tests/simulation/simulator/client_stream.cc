#include "tests/simulation/simulator/client_stream.h"

#include <absl/strings/str_split.h>

namespace wakedb {
namespace {

using enum DriverError::Origin;

constexpr char kUnknownCode[] = "OUTCOME_UNKNOWN";

std::unexpected<DriverError> DecodeError(const Json& error, DriverError::Origin origin = kResults) {
  return std::unexpected(DriverError{error.at("code"), error.at("message"), origin});
}

}  // namespace

DriverResult<Json> ClientStream::SendPipeline(int version, const std::vector<Json>& requests) {
  ASSIGN_OR_RETURN(const Json lines,
                   SendRequest(fmt::format("v{}/pipeline", version), {{"requests", requests}}));
  const Json& results = lines.at(0).at("results");
  if (results.size() == requests.size()) return results;
  return std::unexpected(DriverError{"WRONG_RESULT_COUNT", results.dump()});
}

DriverResult<Json> ClientStream::SendCursor(const std::vector<Json>& steps) {
  ASSIGN_OR_RETURN(Json lines, SendRequest("v3/cursor", {{"batch", {{"steps", steps}}}}));
  lines.erase(0);
  if (lines.empty()) lines.push_back({{"type", "truncation"}});
  return lines;
}

DriverResult<Json> ClientStream::SendRequest(std::string_view path, Json body) {
  body["baton"] = baton;
  const std::string url = fmt::format("{}{}{}", base_url, base_url.ends_with('/') ? "" : "/", path);
  const Result<HttpResponse> response = balancer.SendRequest(url, headers, body.dump());
  if (!response) return std::unexpected(DriverError{kUnknownCode, response.error().message});
  if (response->status == 502) return std::unexpected(DriverError{kUnknownCode, response->body});
  if (response->status != 200) return DecodeError(Json::parse(response->body), kFailedRequest);
  Json lines = Json::array();
  for (const absl::string_view line : absl::StrSplit(response->body, '\n', absl::SkipEmpty()))
    lines.push_back(Json::parse(line));
  baton = lines.at(0).at("baton");
  if (const Json& next_url = lines[0].at("base_url"); !next_url.is_null() && !ignores_base_url)
    base_url = next_url;
  if (const auto token = FindHeader(response->headers, "Wakedb-Commit-Token"))
    commit_token = *token;
  return lines;
}

DriverResult<Json> DecodePipelineResult(const Json& result, size_t step_index) {
  if (result.at("type") == "error") return DecodeError(result.at("error"));
  const Json& response = result.at("response");
  if (response.at("type") == "execute") return response.at("result").at("rows");
  if (response["type"] != "batch") return Json::array();
  for (const Json& error : response.at("result").at("step_errors")) {
    if (!error.is_null()) return DecodeError(error);
  }
  return response["result"].at("step_results").at(step_index).at("rows");
}

DriverResult<Json> DecodeFirstCursorStep(const Json& entries) {
  Json rows = Json::array();
  for (const Json& entry : entries) {
    const std::string type = entry.value("type", "");
    if (type == "truncation")
      return std::unexpected(
          DriverError{kUnknownCode, "the cursor is truncated", kTruncatedCursor});
    if (type.ends_with("error")) return DecodeError(entry.at("error"));
    if (type == "row") rows.push_back(entry.at("row"));
    if (type == "step_end") return rows;
  }
  return std::unexpected(DriverError{"INCOMPLETE_CURSOR", entries.dump()});
}

}  // namespace wakedb
