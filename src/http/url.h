#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/result.h"
#include "runtime/network.h"

namespace wakedb {

struct HttpUrl {
  bool uses_tls = false;
  Address address;
  // Empty or starting with '/'.
  std::string path;
};

using QueryParameters = std::map<std::string, std::string, std::less<>>;

Result<HttpUrl> ParseHttpUrl(std::string_view text);

// Returns the Host header that HttpClient sends: HOST:PORT, or HOST for the scheme's default port.
std::string FormatHostHeader(const HttpUrl& url);

// Parses the text after '?', decoding names and values. Refuses a repeated name.
Result<QueryParameters> ParseQuery(std::string_view query);

// Escapes every byte except RFC 3986's unreserved characters and those in `preserved`.
std::string EncodePercent(std::string_view text, std::string_view preserved = "");
Result<std::string> DecodePercent(std::string_view text);

}  // namespace wakedb
