#include "server/api_router.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/metrics.h"
#include "server/admin_endpoint.h"
#include "server/audit_log.h"
#include "server/json_writer.h"
#include "server/responses.h"
#include "server/top_statements_endpoint.h"
#include "server/websocket.h"

namespace wakedb {
namespace {

constexpr std::string_view kAdminPrefix = "/admin/v1/";
constexpr std::string_view kDatabasePrefix = "/db/";
constexpr std::string_view kCursorPath = "v3/cursor";
constexpr std::string_view kTopStatementsPath = "top-statements";

bool IsPipelinePath(std::string_view path) {
  return path == "v2/pipeline" || path == "v3/pipeline";
}

bool IsVersion1Path(std::string_view path) { return path == "v1/execute" || path == "v1/batch"; }

std::optional<std::string> FindDatabaseInHeaders(std::span<const HttpHeaderView> headers) {
  if (const auto name = FindHeader(headers, "x-namespace")) return std::string(*name);
  const std::string_view host = RemovePort(FindHeader(headers, "Host").value_or(""));
  const bool is_address = host.contains(':') || host.find_first_not_of("0123456789.") == host.npos;
  if (is_address || !host.contains('.')) return std::nullopt;
  // RFC 9110, section 4.2.3: a host is case-insensitive.
  return absl::AsciiStrToLower(std::string(host.substr(0, host.find('.'))));
}

struct SqlTarget {
  std::optional<std::string> database_name;
  Result<UrlOptions> options;
  std::string_view encoded_checkpoint;
  // The part after the base URL, without a leading slash.
  std::string_view path;
};

SqlTarget ParseSqlTarget(const HttpRequestHead& head) {
  SqlTarget target{.path = head.path};
  auto& [database_name, options, encoded_checkpoint, path] = target;
  if (path.starts_with(kDatabasePrefix)) {
    path.remove_prefix(kDatabasePrefix.size());
    database_name = ConsumePathSegment(path);
  } else {
    database_name = FindDatabaseInHeaders(head.headers);
    if (path.starts_with('/')) ConsumePathSegment(path);
  }
  options = ConsumeUrlOptions(path);
  if (path.starts_with(kStreamSegment)) {
    path.remove_prefix(kStreamSegment.size());
    encoded_checkpoint = ConsumePathSegment(path);
  }
  return target;
}

// Sends 405 and returns false unless the request has `method`.
bool RequireMethod(HttpExchange& exchange, std::string_view method) {
  const std::string_view actual = exchange.GetRequest().method;
  if (actual == method || (actual == "HEAD" && method == "GET")) return true;
  SendMethodNotAllowed(exchange, method);
  return false;
}

}  // namespace

bool MayHaveBaton(std::string_view body) {
  constexpr std::string_view kKey = "baton\"";
  const size_t key_offset = body.find(kKey);
  if (key_offset == body.npos) return false;
  const size_t value_offset = body.find_first_not_of(": ", key_offset + kKey.size());
  return value_offset == body.npos || !body.substr(value_offset).starts_with("null");
}

ApiRouter::ApiRouter(DatabaseService& databases, PeerNetwork& peers, Membership& membership,
                     const HranaOptions& hrana_options, AuthenticationOptions authentication,
                     std::string cluster_secret)
    : membership_(membership),
      authenticator_(std::move(authentication), &databases.GetRevocations()),
      context_{hrana_options, databases, authenticator_, metrics_},
      http_endpoint_(context_, peers, membership, std::move(cluster_secret)),
      websocket_endpoint_(context_) {}

std::optional<std::string> ApiRouter::FindDatabaseOfNewStream(const HttpRequestHead& head,
                                                              std::string_view body) {
  const auto [database_name, options, encoded_checkpoint, path] = ParseSqlTarget(head);
  const bool is_sql = IsPipelinePath(path) || path == kCursorPath || IsVersion1Path(path);
  if (!database_name || !is_sql || MayHaveBaton(body)) return std::nullopt;
  // Otherwise any client could use up the database's share of the admission queue.
  if (!authenticator_.AuthorizeDatabase(FindBearerToken(head.headers), *database_name))
    return std::nullopt;
  return database_name;
}

void ApiRouter::HandleRequest(HttpExchange& exchange) {
  Endpoint endpoint = Endpoint::kOther;
  const Status status = RouteRequest(exchange, endpoint);
  if (!status) {
    const HttpRequestHead& head = exchange.GetRequest();
    LogAccessDenial(
        endpoint == Endpoint::kAdmin ? "" : ParseSqlTarget(head).database_name.value_or(""),
        FindBearerToken(head.headers), status.error(), head.id);
    SendErrorResponse(exchange, status.error());
  }
  // An established WebSocket connection records each of its requests itself.
  if (endpoint == Endpoint::kWebSocket && status) return;
  metrics_.RecordRequest(endpoint, exchange.GetRequest().arrival_time, status,
                         exchange.GetRequest().id);
}

Status ApiRouter::RouteRequest(HttpExchange& exchange, Endpoint& endpoint) {
  const HttpRequestHead& head = exchange.GetRequest();
  RETURN_IF_ERROR(authenticator_.CheckRequestOrigin(head.headers));
  if (head.path.starts_with(kAdminPrefix)) {
    endpoint = Endpoint::kAdmin;
    ASSIGN_OR_RETURN(const std::string name_prefix,
                     authenticator_.AuthorizeAdministration(FindBearerToken(head.headers)));
    return RunAuditedRequest(exchange, [&](HttpExchange& audited) {
      return HandleAdminRequest(audited, head.path.substr(kAdminPrefix.size()),
                                context_.databases.GetAdministration(), membership_, authenticator_,
                                name_prefix);
    });
  }
  if (std::ranges::count(kMonitoringPaths, head.path) > 0) {
    return RequireMethod(exchange, "GET") ? ServeMonitoringRequest(exchange) : Status();
  }
  return RouteSqlRequest(exchange, endpoint);
}

Status ApiRouter::RouteSqlRequest(HttpExchange& exchange, Endpoint& endpoint) {
  const HttpRequestHead& head = exchange.GetRequest();
  const auto [database_name, options, encoded_checkpoint, path] = ParseSqlTarget(head);
  RETURN_IF_ERROR(options);
  const bool is_version_1 = IsVersion1Path(path) && encoded_checkpoint.empty();
  if (IsPipelinePath(path) || is_version_1) {
    endpoint = Endpoint::kPipeline;
  } else if (path == kCursorPath) {
    endpoint = Endpoint::kCursor;
  } else if (path.empty() && IsWebSocketUpgrade(head)) {
    endpoint = Endpoint::kWebSocket;
  } else if (path == "v1" || path == "v2" || path == "v3") {
    if (RequireMethod(exchange, "GET")) SendJsonResponse(exchange, 200, "{}");
    return {};
  } else if (path != kTopStatementsPath) {
    return MakeError(ErrorCode::kNotFound,
                     "unknown path {}: SQL goes to /db/NAME/v2/pipeline, and a driver's URL needs "
                     "the trailing slash of /db/NAME/",
                     QuoteExcerpt(head.path));
  }
  if (!database_name) {
    return MakeError(ErrorCode::kNotFound,
                     "the request names no database: use the URL /db/NAME/ with its trailing "
                     "slash, the x-namespace header, or the host NAME.DOMAIN");
  }
  RETURN_IF_ERROR(ValidateName("database", *database_name));
  if (endpoint == Endpoint::kWebSocket) {
    return websocket_endpoint_.ServeConnection(exchange, *database_name, *options);
  }
  if (path == kTopStatementsPath)
    return RequireMethod(exchange, "GET") ? ServeTopStatements(context_, exchange, *database_name)
                                          : Status();
  if (!RequireMethod(exchange, "POST")) return {};
  if (is_version_1) return http_endpoint_.HandleVersion1Request(exchange, *database_name, *options);
  StreamUrl url{.encoded_checkpoint = std::string(encoded_checkpoint), .options = *options};
  // No driver of version 2 discards its baton.
  if (!encoded_checkpoint.empty() || path.starts_with("v3")) {
    // Also below level 4, so that a wrong setting shows while a rollback is possible.
    ASSIGN_OR_RETURN(const std::string public_url, FindPublicUrl(context_.options, head.headers));
    // A node below level 4 does not know the path, and a request that has it shows that the
    // cluster's level has risen.
    if (!public_url.empty() &&
        (!encoded_checkpoint.empty() || membership_.GetFormatLevel() >= FormatLevel::kV4)) {
      url.prefix = fmt::format("{}{}{}/{}", public_url, kDatabasePrefix, *database_name,
                               options->FormatSegments());
    }
  }
  return http_endpoint_.HandleRequest(exchange, *database_name, std::move(url));
}

Status ApiRouter::ServeMonitoringRequest(HttpExchange& exchange) {
  const std::string_view path = exchange.GetRequest().path;
  if (path == "/metrics") {
    metrics_.PublishCounts();
    const HttpHeaderView headers[] = {{"Content-Type", "text/plain; version=0.0.4"}};
    exchange.SendResponse(200, headers, FormatMetrics());
    return {};
  }
  if (path == "/readyz") {
    if (is_draining_) return MakeError(ErrorCode::kUnavailable, "the node is draining");
    if (!context_.databases.IsReady()) {
      return MakeError(ErrorCode::kUnavailable,
                       "the node has no live log stream or heartbeat, or other nodes replace it");
    }
  }
  SendJsonResponse(exchange, 200, R"({"status":"ok"})");
  return {};
}

}  // namespace wakedb
