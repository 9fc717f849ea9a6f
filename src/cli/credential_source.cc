#include "cli/credential_source.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include <pugixml.hpp>

#include "base/metrics.h"
#include "cli/serve_config.h"
#include "runtime/backoff.h"
#include "server/json_parser.h"

namespace wakedb {
namespace {

using enum CredentialSource::Kind;
using VariableReader = std::function<std::string(const char*)>;

constexpr const char* kKindNames[] = {"AWS_SHARED_CREDENTIALS_FILE", "the web identity",
                                      "the container's endpoint", "the instance's role"};
constexpr Duration kRequestTimeout = 5s;
constexpr size_t kMaxResponseBytes = 64 * kKiB;
// Also the interval of the reads of a credentials file.
constexpr Duration kRetryInterval = 5s;
constexpr Duration kMinRenewalInterval = 1s;
// Bounds the effect of a clock that is behind. AWS issues no credentials for under 15 minutes.
constexpr Duration kMaxRenewalInterval = 10min;

Result<std::string> ResolveStsUrl(const VariableReader& read_variable) {
  for (const char* name : {"AWS_ENDPOINT_URL_STS", "AWS_ENDPOINT_URL"}) {
    if (!read_variable(name).empty()) return read_variable(name);
  }
  std::string region = read_variable("AWS_REGION");
  if (region.empty()) region = read_variable("AWS_DEFAULT_REGION");
  if (region.empty()) region = "us-east-1";
  RETURN_IF_ERROR(ValidateName("AWS region", region));
  return fmt::format("https://sts.{}.amazonaws.com{}", region,
                     region.starts_with("cn-") ? ".cn" : "");
}

Result<CredentialSource> ResolveWebIdentity(const VariableReader& read_variable) {
  CredentialSource source{.kind = kWebIdentity,
                          .file_path = read_variable("AWS_WEB_IDENTITY_TOKEN_FILE"),
                          .identity = read_variable("AWS_ROLE_ARN"),
                          .session_name = read_variable("AWS_ROLE_SESSION_NAME")};
  if (source.identity.empty())
    return MakeError(ErrorCode::kInvalidArgument, "AWS_WEB_IDENTITY_TOKEN_FILE needs AWS_ROLE_ARN");
  if (source.session_name.empty()) source.session_name = "wakedb";
  ASSIGN_OR_RETURN(const std::string url, ResolveStsUrl(read_variable));
  ASSIGN_OR_RETURN(source.endpoint, ParseHttpUrl(url));
  return source;
}

Result<CredentialSource> ResolveContainer(const VariableReader& read_variable) {
  // The agents of ECS and of EKS.
  constexpr std::string_view kAgentHosts[] = {"169.254.170.2", "169.254.170.23", "fd00:ec2::23"};
  CredentialSource source{.kind = kContainer,
                          .file_path = read_variable("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"),
                          .authorization = read_variable("AWS_CONTAINER_AUTHORIZATION_TOKEN")};
  const std::string path = read_variable("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI");
  ASSIGN_OR_RETURN(source.endpoint,
                   ParseHttpUrl(path.empty() ? read_variable("AWS_CONTAINER_CREDENTIALS_FULL_URI")
                                             : fmt::format("http://{}{}", kAgentHosts[0], path)));
  const std::string& host = source.endpoint.address.host;
  if (source.endpoint.uses_tls || IsLoopbackHost(host) || std::ranges::count(kAgentHosts, host) > 0)
    return source;
  return MakeError(ErrorCode::kInvalidArgument,
                   "the container's credentials URI needs https, a loopback host or the address of "
                   "its agent, not {}",
                   host);
}

Result<CredentialSource> ResolveInstanceRole(const VariableReader& read_variable) {
  if (absl::EqualsIgnoreCase(read_variable("AWS_EC2_METADATA_DISABLED"), "true")) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "use_instance_role contradicts AWS_EC2_METADATA_DISABLED");
  }
  const std::string url = read_variable("AWS_EC2_METADATA_SERVICE_ENDPOINT");
  CredentialSource source{.kind = kInstanceRole};
  ASSIGN_OR_RETURN(source.endpoint, ParseHttpUrl(url.empty() ? "http://169.254.169.254" : url));
  if (source.endpoint.path.ends_with('/')) source.endpoint.path.pop_back();
  return source;
}

Result<TemporaryCredentials> MakeTemporaryCredentials(S3Credentials credentials,
                                                      const std::string& expiry_text) {
  absl::Time time;
  if (credentials.access_key_id.empty() || !ValidateCredentials(credentials) ||
      !absl::ParseTime(absl::RFC3339_full, expiry_text, &time, nullptr) ||
      time < absl::UnixEpoch() || time > absl::UnixEpoch() + absl::Hours(24 * 365 * 200)) {
    return MakeError(ErrorCode::kUnavailable,
                     "the response lacks a valid AccessKeyId, SecretAccessKey or Expiration");
  }
  return TemporaryCredentials{std::move(credentials),
                              WallTime(std::chrono::microseconds(absl::ToUnixMicros(time)))};
}

// The result can be a header's value.
Result<std::string> ParseToken(std::string text, std::string_view description) {
  absl::StripAsciiWhitespace(&text);
  if (!text.empty() && std::ranges::all_of(text, absl::ascii_isprint)) return text;
  return MakeError(ErrorCode::kInvalidArgument, "{} is empty or has a control character",
                   description);
}

class CredentialFetcher {
 public:
  // `client` is null for a file.
  CredentialFetcher(CredentialSource source, std::unique_ptr<HttpClient> client)
      : source_(std::move(source)), client_(std::move(client)) {}

  Result<TemporaryCredentials> FetchCredentials() {
    Result<TemporaryCredentials> fetched = source_.kind == kFile          ? ReadProfile()
                                           : source_.kind == kWebIdentity ? AssumeRole()
                                           : source_.kind == kContainer   ? QueryContainerAgent()
                                                                          : QueryInstanceMetadata();
    if (!fetched) {
      fetched.error().message.insert(
          0, fmt::format("no credentials from {}: ", kKindNames[std::to_underlying(source_.kind)]));
    }
    return fetched;
  }

 private:
  Result<std::string> ReadFile() const {
    Result<std::string> text;
    RunBlocking([&] { text = ReadConfigFile(source_.file_path); });
    return text;
  }

  Result<std::string> ReadTokenFile() const {
    ASSIGN_OR_RETURN(std::string text, ReadFile());
    return ParseToken(std::move(text), source_.file_path);
  }

  // Returns the body. The request's target follows the endpoint's path.
  Result<std::string> SendRequest(HttpRequest request) {
    request.target.insert(0, source_.endpoint.path);
    if (request.target.empty()) request.target = "/";
    Result<HttpResponse> response = client_->SendRequest(request, GetTime() + kRequestTimeout);
    if (!response) return MakeError(ErrorCode::kUnavailable, "{}", response.error().message);
    if (response->status == 200) return std::move(response->body);
    // Only its code is shown, because a message could repeat the token.
    pugi::xml_document document;
    document.load_buffer(response->body.data(), response->body.size());
    const std::string code = document.document_element().child("Error").child_value("Code");
    const bool is_temporary = response->status >= 500 || response->status == 429 ||
                              code == "Throttling" || code == "IDPCommunicationError";
    return MakeError(is_temporary ? ErrorCode::kUnavailable : ErrorCode::kInvalidArgument,
                     "{} answered HTTP {} {}", source_.endpoint.address.ToString(),
                     response->status, absl::CHexEscape(code.substr(0, 64)));
  }

  Result<TemporaryCredentials> ReadProfile() const {
    ASSIGN_OR_RETURN(const std::string text, ReadFile());
    ASSIGN_OR_RETURN(S3Credentials credentials, ParseCredentialsFile(text, source_.identity));
    return TemporaryCredentials{std::move(credentials)};
  }

  Result<TemporaryCredentials> AssumeRole() {
    ASSIGN_OR_RETURN(const std::string token, ReadTokenFile());
    const std::string form = fmt::format(
        "Action=AssumeRoleWithWebIdentity&Version=2011-06-15&RoleArn={}&RoleSessionName={}&"
        "WebIdentityToken={}",
        EncodePercent(source_.identity), EncodePercent(source_.session_name), EncodePercent(token));
    ASSIGN_OR_RETURN(
        const std::string body,
        SendRequest({.method = "POST",
                     .headers = {{"Content-Type", "application/x-www-form-urlencoded"}},
                     .body = form}));
    return ParseStsCredentials(body);
  }

  Result<TemporaryCredentials> QueryContainerAgent() {
    HttpRequest request;
    if (!source_.file_path.empty() || !source_.authorization.empty()) {
      ASSIGN_OR_RETURN(std::string token,
                       source_.file_path.empty()
                           ? ParseToken(source_.authorization, "AWS_CONTAINER_AUTHORIZATION_TOKEN")
                           : ReadTokenFile());
      request.headers.emplace_back("Authorization", std::move(token));
    }
    ASSIGN_OR_RETURN(const std::string body, SendRequest(std::move(request)));
    return ParseJsonCredentials(body);
  }

  // Version 2 of the protocol.
  Result<TemporaryCredentials> QueryInstanceMetadata() {
    const std::string directory = "/latest/meta-data/iam/security-credentials/";
    ASSIGN_OR_RETURN(std::string token,
                     SendRequest({.method = "PUT",
                                  .target = "/latest/api/token",
                                  .headers = {{"X-aws-ec2-metadata-token-ttl-seconds", "60"}}}));
    ASSIGN_OR_RETURN(token, ParseToken(std::move(token), "the session token"));
    const HttpHeaders headers = {{"X-aws-ec2-metadata-token", token}};
    ASSIGN_OR_RETURN(std::string role, SendRequest({.target = directory, .headers = headers}));
    ASSIGN_OR_RETURN(role, ParseToken(std::move(role), "the name of the role"));
    ASSIGN_OR_RETURN(
        const std::string body,
        SendRequest({.target = directory + EncodePercent(role, "+=,@"), .headers = headers}));
    return ParseJsonCredentials(body);
  }

  const CredentialSource source_;
  const std::unique_ptr<HttpClient> client_;
};

// Returns the time until the next renewal.
Duration InstallCredentials(TemporaryCredentials fetched, RenewableCredentials& credentials) {
  credentials.SetCredentials(std::move(fetched.credentials));
  if (!fetched.expiry_time) return kRetryInterval;
  RegisterGauge("wakedb_credentials_expiry_timestamp_seconds",
                "When the store's credentials expire, in seconds since 1970.")
      .Set(ToSeconds(fetched.expiry_time->time_since_epoch()));
  const Duration lifetime = *fetched.expiry_time - GetWallTime();
  return std::clamp(lifetime / 2, kMinRenewalInterval, kMaxRenewalInterval);
}

}  // namespace

Result<std::optional<CredentialSource>> SelectCredentialSource(
    const CredentialSourceOptions& options,
    const std::function<const char*(const char*)>& get_variable) {
  const VariableReader read_variable = [&](const char* name) -> std::string {
    const char* value = get_variable(name);
    return value == nullptr ? "" : value;
  };
  const auto is_set = [&](const char* name) { return !read_variable(name).empty(); };
  if (is_set("AWS_ACCESS_KEY_ID")) return std::nullopt;
  CredentialSource source;
  if (is_set("AWS_SHARED_CREDENTIALS_FILE")) {
    source.file_path = read_variable("AWS_SHARED_CREDENTIALS_FILE");
    source.identity = is_set("AWS_PROFILE") ? read_variable("AWS_PROFILE") : "default";
    // So that --check-config finds a mistake.
    ASSIGN_OR_RETURN(const std::string text, ReadConfigFile(source.file_path));
    RETURN_IF_ERROR(ParseCredentialsFile(text, source.identity));
    return source;
  }
  if (is_set("AWS_WEB_IDENTITY_TOKEN_FILE")) {
    ASSIGN_OR_RETURN(source, ResolveWebIdentity(read_variable));
  } else if (is_set("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI") ||
             is_set("AWS_CONTAINER_CREDENTIALS_FULL_URI")) {
    ASSIGN_OR_RETURN(source, ResolveContainer(read_variable));
  } else if (options.uses_instance_role) {
    ASSIGN_OR_RETURN(source, ResolveInstanceRole(read_variable));
  } else {
    return std::nullopt;
  }
  if (options.ignores_remote_endpoints && source.kind != kInstanceRole &&
      !IsLoopbackHost(source.endpoint.address.host)) {
    return std::nullopt;
  }
  source.ca_file = read_variable("AWS_CA_BUNDLE");
  return source;
}

Result<TemporaryCredentials> ParseStsCredentials(const std::string& body) {
  pugi::xml_document document;
  if (!document.load_buffer(body.data(), body.size(),
                            pugi::parse_default | pugi::parse_trim_pcdata))
    document.reset();
  const pugi::xml_node fields =
      document.document_element().child("AssumeRoleWithWebIdentityResult").child("Credentials");
  return MakeTemporaryCredentials(
      {fields.child_value("AccessKeyId"), fields.child_value("SecretAccessKey"),
       fields.child_value("SessionToken")},
      fields.child_value("Expiration"));
}

Result<TemporaryCredentials> ParseJsonCredentials(const std::string& body) {
  const auto object = ParseJson(body, RepeatedKeys::kKeepLast).value_or(nlohmann::json());
  const auto get_text = [&](const char* name) {
    const auto field = object.find(name);
    return field != object.end() && field->is_string() ? field->get<std::string>() : "";
  };
  return MakeTemporaryCredentials(
      {get_text("AccessKeyId"), get_text("SecretAccessKey"), get_text("Token")},
      get_text("Expiration"));
}

Status StartCredentialRenewal(const CredentialSource& source,
                              std::shared_ptr<RenewableCredentials> credentials,
                              TimePoint deadline) {
  std::unique_ptr<HttpClient> client;
  if (source.kind != kFile) {
    HttpClientOptions options{.max_idle_connections_per_worker = 0,
                              .max_response_bytes = kMaxResponseBytes};
    if (source.endpoint.uses_tls) {
      ASSIGN_OR_RETURN(options.tls, CreateTlsContext({.ca_file = source.ca_file}));
    }
    ASSIGN_OR_RETURN(client, CreateHttpClient(source.endpoint, std::move(options)));
  }
  auto fetcher = std::make_unique<CredentialFetcher>(source, std::move(client));
  Result<TemporaryCredentials> first = fetcher->FetchCredentials();
  for (Backoff backoff(2s);
       first.HasError(ErrorCode::kUnavailable) && backoff.WaitBeforeRetry(deadline);)
    first = fetcher->FetchCredentials();
  RETURN_IF_ERROR(first);
  const Duration first_interval = InstallCredentials(*std::move(first), *credentials);
  SpawnFiber([fetcher = std::move(fetcher), credentials = std::move(credentials), first_interval] {
    auto& failure_count = RegisterCounter("wakedb_credentials_renewal_failures_total",
                                          "Failed renewals of the store's credentials.");
    for (Duration interval = first_interval;;) {
      SleepFor(interval);
      Result<TemporaryCredentials> fetched = fetcher->FetchCredentials();
      if (fetched) {
        interval = InstallCredentials(*std::move(fetched), *credentials);
        continue;
      }
      // The previous credentials stay in use.
      failure_count.Increment();
      spdlog::warn("credentials_renewal_failed error={:?}", fetched.error().message);
      interval = std::min(interval, kRetryInterval);
    }
  });
  return {};
}

}  // namespace wakedb
