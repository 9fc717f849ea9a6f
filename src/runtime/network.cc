#include "runtime/network.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/decimal.h"

namespace wakedb {

Result<Address> Address::ParseHostPort(std::string_view text) {
  const size_t colon_index = text.rfind(':');
  std::string_view host = text.substr(0, colon_index);
  const std::string_view port_text = colon_index == text.npos ? "" : text.substr(colon_index + 1);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (is_bracketed) host = host.substr(1, host.size() - 2);
  const auto is_host_character = [&](char c) {
    return c > ' ' && c <= '~' && c != '[' && c != ']' && c != '/' && (c != ':' || is_bracketed);
  };
  const std::optional<uint16_t> port = ParseDecimal<uint16_t>(port_text);
  if (host.empty() || !std::ranges::all_of(host, is_host_character) || !port) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "address {:?} is not host:port or [ipv6]:port with a port from 0 to 65535",
                     text);
  }
  return Address{std::string(host), *port};
}

std::string Address::ToString() const {
  return host.contains(':') ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

constexpr std::string_view kRefusedSuffix = "failed: Connection refused";

std::unexpected<Error> MakeConnectionRefusedError(const Address& address) {
  return MakeError(ErrorCode::kUnavailable, "connecting to {} {}", address.ToString(),
                   kRefusedSuffix);
}

bool IsConnectionRefused(const Error& error) { return error.message.ends_with(kRefusedSuffix); }

}  // namespace wakedb
