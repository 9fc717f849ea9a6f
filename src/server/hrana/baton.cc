#include "server/hrana/baton.h"

#include <absl/strings/escaping.h>

#include "base/sha256.h"
#include "server/text.h"

namespace wakedb {
namespace {

constexpr size_t kMacSize = 16;

std::string ComputeMac(std::string_view payload, std::string_view database_name,
                       std::string_view secret) {
  // The prefix separates this use of the cluster secret from the peer handshake.
  std::string message = "wakedb baton 1";
  AppendLengthPrefixed(message, database_name);
  message += payload;
  return std::string(ComputeHmacSha256(secret, message).GetBytes().substr(0, kMacSize));
}

}  // namespace

std::string SignBaton(const Baton& baton, std::string_view database_name, std::string_view secret) {
  const std::string payload = SerializeValue(baton);
  return absl::WebSafeBase64Escape(ComputeMac(payload, database_name, secret) + payload);
}

Result<Baton> VerifyBaton(std::string_view text, std::string_view database_name,
                          std::string_view secret) {
  std::string bytes;
  if (absl::WebSafeBase64Unescape(ToAbslView(text), &bytes) && bytes.size() > kMacSize) {
    const std::string_view payload = std::string_view(bytes).substr(kMacSize);
    const std::string expected_mac = ComputeMac(payload, database_name, secret);
    if (AreEqualInConstantTime({bytes.data(), kMacSize}, expected_mac)) {
      return DeserializeValue<Baton>(payload, "baton");
    }
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "the baton was not issued by this cluster for database \"{}\"", database_name);
}

}  // namespace wakedb
