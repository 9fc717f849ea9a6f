#include "store/s3_signer.h"

#include <absl/strings/escaping.h>
#include <fmt/chrono.h>

#include <algorithm>

#include "base/sha256.h"
#include "runtime/runtime.h"

namespace wakedb {
namespace {

// Hashing more than this would block the worker for over half a millisecond.
constexpr size_t kMaxInlineHashBytes = 512 * kKiB;

std::string EncodeHex(const Sha256Digest& digest) {
  const std::string_view bytes = digest.GetBytes();
  return absl::BytesToHexString({bytes.data(), bytes.size()});
}

std::string ComputeSha256Hex(std::string_view bytes) { return EncodeHex(ComputeSha256(bytes)); }

std::string HashPayload(std::string_view body) {
  static const std::string empty_hash = ComputeSha256Hex("");
  if (body.empty()) return empty_hash;
  if (body.size() <= kMaxInlineHashBytes) return ComputeSha256Hex(body);
  std::string hash;
  RunBlocking([&] { hash = ComputeSha256Hex(body); });
  return hash;
}

// The text is a function of the second alone, so simulated nodes can share the cache.
std::string FormatTimestamp(WallTime time) {
  thread_local constinit time_t cached_second = -1;
  thread_local constinit std::array<char, sizeof("19700101T000000Z") - 1> text{};
  const time_t second = std::chrono::system_clock::to_time_t(time);
  if (std::exchange(cached_second, second) != second)
    fmt::format_to_n(text.data(), text.size(), "{:%Y%m%dT%H%M%SZ}", fmt::gmtime(second));
  return {text.data(), text.size()};
}

bool IsSignatureHeader(const HttpHeaders::value_type& header) {
  constexpr std::string_view kNames[] = {"authorization", "x-amz-content-sha256", "x-amz-date",
                                         "x-amz-security-token", "x-amz-s3session-token"};
  return std::ranges::count(kNames, header.first) > 0;
}

}  // namespace

struct S3Signer::SigningKey {
  // Starts with the date.
  std::string scope;
  Sha256Digest secret;
  std::shared_ptr<const S3Credentials> credentials;
};

void S3Signer::SignRequest(HttpRequest& request, WallTime time) {
  const auto credentials = credentials_->GetCredentials();
  if (credentials->access_key_id.empty()) return;
  const std::string timestamp = FormatTimestamp(time);
  const std::string payload_hash = HashPayload(request.body);
  HttpHeaders& headers = request.headers;
  std::erase_if(headers, IsSignatureHeader);
  headers.emplace_back("x-amz-content-sha256", payload_hash);
  headers.emplace_back("x-amz-date", timestamp);
  if (!credentials->session_token.empty()) {
    headers.emplace_back(scheme_.token_header, credentials->session_token);
  }
  std::ranges::sort(headers);

  std::string header_lines;
  std::string header_names;
  header_lines.reserve(256);
  header_names.reserve(80);
  for (const auto& [name, value] : headers) {
    header_lines.append(name).append(":").append(value).append("\n");
    header_names.append(header_names.empty() ? "" : ";").append(name);
  }
  const std::string_view target = request.target;
  const std::string_view path = target.substr(0, target.find('?'));
  const std::string_view query = target.substr(std::min(path.size() + 1, target.size()));
  const std::string request_hash =
      ComputeSha256Hex(fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method, path, query,
                                   header_lines, header_names, payload_hash));

  const auto key =
      GetSigningKey(credentials, std::string_view(timestamp).substr(0, timestamp.find('T')));
  const Sha256Digest signature = ComputeHmacSha256(
      key->secret.GetBytes(),
      fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", timestamp, key->scope, request_hash));
  headers.emplace_back(
      "authorization",
      fmt::format("AWS4-HMAC-SHA256 Credential={}/{},SignedHeaders={},Signature={}",
                  credentials->access_key_id, key->scope, header_names, EncodeHex(signature)));
}

std::shared_ptr<const S3Signer::SigningKey> S3Signer::GetSigningKey(
    const std::shared_ptr<const S3Credentials>& credentials, std::string_view date) {
  const std::lock_guard lock(mutex_);
  if (!signing_key_ || signing_key_->credentials != credentials ||
      !signing_key_->scope.starts_with(date)) {
    Sha256Digest secret = ComputeHmacSha256("AWS4" + credentials->secret_access_key, date);
    for (const char* part : {region_.c_str(), scheme_.service_name, "aws4_request"})
      secret = ComputeHmacSha256(secret.GetBytes(), part);
    signing_key_ = std::make_shared<SigningKey>(
        fmt::format("{}/{}/{}/aws4_request", date, region_, scheme_.service_name), secret,
        credentials);
  }
  return signing_key_;
}

}  // namespace wakedb
