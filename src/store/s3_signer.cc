#include "store/s3_signer.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>

#include "base/sha256.h"
#include "runtime/runtime.h"

namespace wakedb {
namespace {

// Hashing more than this would block the worker for over half a millisecond.
constexpr size_t kMaxInlineHashBytes = 512 * kKiB;

// Holds a typical canonical request without an allocation.
using TextBuffer = fmt::basic_memory_buffer<char, 512>;

void AppendParts(TextBuffer& text, std::initializer_list<std::string_view> parts) {
  for (const std::string_view part : parts) text.append(part);
}

std::string_view GetText(const auto& characters) { return {characters.data(), characters.size()}; }

using HexDigest = std::array<char, 2 * sizeof(Sha256Digest)>;

HexDigest EncodeHex(const Sha256Digest& digest) {
  HexDigest text;
  boost::algorithm::hex_lower(digest.bytes, text.begin());
  return text;
}

HexDigest HashPayload(std::string_view body) {
  static const HexDigest empty_hash = EncodeHex(ComputeSha256(""));
  if (body.empty()) return empty_hash;
  if (body.size() <= kMaxInlineHashBytes) return EncodeHex(ComputeSha256(body));
  Sha256Digest hash;
  RunBlocking([&] { hash = ComputeSha256(body); });
  return EncodeHex(hash);
}

// The text is a function of the second alone, so simulated nodes can share the cache. It is valid
// until the caller suspends.
std::string_view FormatTimestamp(WallTime time) {
  thread_local constinit time_t cached_second = -1;
  thread_local constinit std::array<char, sizeof("19700101T000000Z") - 1> text{};
  const time_t second = std::chrono::system_clock::to_time_t(time);
  if (std::exchange(cached_second, second) != second)
    fmt::format_to_n(text.data(), text.size(), "{:%Y%m%dT%H%M%SZ}", fmt::gmtime(second));
  return {text.data(), text.size()};
}

bool IsSignatureHeader(const HttpHeaders::value_type& header) {
  constexpr std::string_view kNames[] = {"authorization", "x-amz-content-sha256", "x-amz-date",
                                         "x-amz-security-token"};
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
  const HexDigest payload_hash = HashPayload(request.body);
  const std::string_view timestamp = FormatTimestamp(time);
  HttpHeaders& headers = request.headers;
  std::erase_if(headers, IsSignatureHeader);
  headers.emplace_back("x-amz-content-sha256", GetText(payload_hash));
  headers.emplace_back("x-amz-date", timestamp);
  if (!credentials->session_token.empty()) {
    headers.emplace_back("x-amz-security-token", credentials->session_token);
  }
  std::ranges::sort(headers, {}, &HttpHeaders::value_type::first);

  const std::string_view target = request.target;
  const std::string_view path = target.substr(0, target.find('?'));
  const std::string_view query = target.substr(std::min(path.size() + 1, target.size()));
  TextBuffer text;
  TextBuffer header_names;
  AppendParts(text, {request.method, "\n", path, "\n", query, "\n"});
  for (const auto& [name, value] : headers) {
    AppendParts(text, {name, ":", value, "\n"});
    AppendParts(header_names, {header_names.size() == 0 ? "" : ";", name});
  }
  AppendParts(text, {"\n", GetText(header_names), "\n", GetText(payload_hash)});
  const HexDigest request_hash = EncodeHex(ComputeSha256(GetText(text)));

  const auto key = GetSigningKey(credentials, timestamp.substr(0, timestamp.find('T')));
  text.clear();
  AppendParts(text,
              {"AWS4-HMAC-SHA256\n", timestamp, "\n", key->scope, "\n", GetText(request_hash)});
  const HexDigest signature = EncodeHex(ComputeHmacSha256(key->secret.GetBytes(), GetText(text)));
  text.clear();
  AppendParts(text, {"AWS4-HMAC-SHA256 Credential=", credentials->access_key_id, "/", key->scope,
                     ",SignedHeaders=", GetText(header_names), ",Signature=", GetText(signature)});
  headers.emplace_back("authorization", GetText(text));
}

std::shared_ptr<const S3Signer::SigningKey> S3Signer::GetSigningKey(
    const std::shared_ptr<const S3Credentials>& credentials, std::string_view date) {
  const std::lock_guard lock(mutex_);
  if (!signing_key_ || signing_key_->credentials != credentials ||
      !signing_key_->scope.starts_with(date)) {
    Sha256Digest secret = ComputeHmacSha256("AWS4" + credentials->secret_access_key, date);
    for (const char* part : {region_.c_str(), "s3", "aws4_request"})
      secret = ComputeHmacSha256(secret.GetBytes(), part);
    signing_key_ = std::make_shared<SigningKey>(fmt::format("{}/{}/s3/aws4_request", date, region_),
                                                secret, credentials);
  }
  return signing_key_;
}

}  // namespace wakedb
