#include "http/url.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <ranges>

namespace wakedb {
namespace {

Result<std::string> DecodeQueryComponent(std::string text) {
  std::ranges::replace(text, '+', ' ');
  return DecodePercent(text);
}

}  // namespace

Result<HttpUrl> ParseHttpUrl(std::string_view text) {
  const auto error = MakeError(ErrorCode::kInvalidArgument,
                               "URL '{}' is invalid: expected http[s]://HOST[:PORT][/PATH]", text);
  HttpUrl url{.uses_tls = text.starts_with("https://")};
  if (!url.uses_tls && !text.starts_with("http://")) return error;
  if (!std::ranges::all_of(text, absl::ascii_isgraph) || text.contains('?') || text.contains('#')) {
    return error;
  }
  text.remove_prefix(text.find("//") + 2);
  std::string authority(text.substr(0, text.find('/')));
  if (authority.contains('@')) return error;
  url.path = text.substr(authority.size());
  if (!authority.contains(':') || authority.ends_with(']')) {
    authority += url.uses_tls ? ":443" : ":80";
  }
  Result<Address> address = Address::ParseHostPort(authority);
  if (!address || address->host.empty()) return error;
  url.address = std::move(*address);
  return url;
}

std::string FormatHostHeader(const HttpUrl& url) {
  std::string host = url.address.ToString();
  if (url.address.port == (url.uses_tls ? 443 : 80)) host.erase(host.rfind(':'));
  return host;
}

Result<QueryParameters> ParseQuery(std::string_view query) {
  QueryParameters parameters;
  for (const auto range : std::views::split(query, '&')) {
    const std::string pair(range.begin(), range.end());
    if (pair.empty()) continue;
    const size_t separator = pair.find('=');
    ASSIGN_OR_RETURN(const std::string name, DecodeQueryComponent(pair.substr(0, separator)));
    if (parameters.contains(name))
      return MakeError(ErrorCode::kInvalidArgument, "query parameter '{:.64}' is repeated",
                       EncodePercent(name));
    ASSIGN_OR_RETURN(
        parameters[name],
        DecodeQueryComponent(separator == pair.npos ? "" : pair.substr(separator + 1)));
  }
  return parameters;
}

std::string EncodePercent(std::string_view text, std::string_view preserved) {
  constexpr std::string_view kUnreservedPunctuation = "-._~";
  std::string encoded;
  encoded.reserve(text.size());
  for (const char byte : text) {
    if (absl::ascii_isalnum(byte) || kUnreservedPunctuation.contains(byte) ||
        preserved.contains(byte)) {
      encoded.push_back(byte);
    } else {
      encoded += fmt::format("%{:02X}", static_cast<uint8_t>(byte));
    }
  }
  return encoded;
}

Result<std::string> DecodePercent(std::string_view text) {
  std::string decoded;
  decoded.reserve(text.size());
  for (size_t offset = 0; offset < text.size(); ++offset) {
    auto byte = static_cast<uint8_t>(text[offset]);
    if (byte == '%') {
      const std::string_view digits = text.substr(offset + 1, 2);
      if (digits.size() != 2 ||
          std::from_chars(digits.begin(), digits.end(), byte, 16).ptr != digits.end()) {
        return MakeError(ErrorCode::kInvalidArgument,
                         "'%' at offset {} of a URL component needs two hexadecimal digits",
                         offset);
      }
      offset += 2;
    }
    decoded.push_back(static_cast<char>(byte));
  }
  return decoded;
}

}  // namespace wakedb
