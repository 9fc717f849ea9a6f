#include "server/hrana/stream_url.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <openssl/evp.h>

#include "base/sha256.h"
#include "server/text.h"

namespace wakedb {
namespace {

constexpr size_t kTagSize = 16;

bool IsForwardedFromTls(std::span<const HttpHeaderView> headers) {
  for (const auto& [name, value] : headers) {
    const bool has_pairs = EqualsIgnoringCase(name, "Forwarded");
    if (!has_pairs && !EqualsIgnoringCase(name, "X-Forwarded-Proto")) continue;
    for (const absl::string_view element :
         absl::StrSplit(ToAbslView(value), absl::ByAnyChar(",;"))) {
      const std::string text = absl::StrReplaceAll(element, {{"\"", ""}, {" ", ""}, {"\t", ""}});
      if (EqualsIgnoringCase(text, has_pairs ? "proto=https" : "https")) return true;
    }
  }
  return false;
}

bool IsAuthorityCharacter(char character) {
  return absl::ascii_isalnum(character) || std::string_view(".-_:[]").contains(character);
}

// Encrypts or decrypts `bytes` in place, after the tag at their start. SIV needs no nonce, of which
// one key would use billions. Returns false if decryption fails.
bool RunCipher(bool encrypts, std::string_view key, std::string_view associated_data,
               std::string& bytes) {
  static const EVP_CIPHER* const algorithm = EVP_CIPHER_fetch(nullptr, "AES-128-SIV", nullptr);
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                              &EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* const context = owner.get();
  const auto get_data = [](std::string_view text) {
    return reinterpret_cast<const unsigned char*>(text.data());
  };
  auto* const tag = reinterpret_cast<unsigned char*>(bytes.data());
  int size = 0;
  return EVP_CipherInit_ex2(context, algorithm, get_data(key), nullptr, encrypts, nullptr) == 1 &&
         (encrypts || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagSize, tag) == 1) &&
         EVP_CipherUpdate(context, nullptr, &size, get_data(associated_data),
                          static_cast<int>(associated_data.size())) == 1 &&
         EVP_CipherUpdate(context, tag + kTagSize, &size, tag + kTagSize,
                          static_cast<int>(bytes.size() - kTagSize)) == 1 &&
         EVP_CipherFinal_ex(context, tag + bytes.size(), &size) == 1 &&
         (!encrypts || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagSize, tag) == 1);
}

}  // namespace

void StreamUrl::LowerMaxStaleness(Duration bound) {
  if (options.max_staleness && *options.max_staleness <= bound) return;
  const std::string old_segments = options.FormatSegments();
  options.max_staleness = bound;
  if (prefix.empty() || !prefix.ends_with(old_segments)) return;
  prefix.resize(prefix.size() - old_segments.size());
  prefix += options.FormatSegments();
}

Result<std::string> FindPublicUrl(const HranaOptions& options,
                                  std::span<const HttpHeaderView> headers) {
  if (options.lacks_public_url) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "Hrana 3 over HTTP needs the node's setting public_url: the URL of its proxy, "
                     "or http://* if clients connect directly");
  }
  const std::string& url = options.public_url;
  const bool is_https_url = url.starts_with("https://");
  const bool uses_tls = is_https_url || options.serves_tls || IsForwardedFromTls(headers);
  if (!HasWildcardHost(url)) {
    if (uses_tls == is_https_url) return url;
    return MakeError(ErrorCode::kInvalidArgument,
                     "the request has used https, but the node's setting public_url has http");
  }
  const std::string_view host = FindHeader(headers, "Host").value_or("");
  if (host.empty() || !std::ranges::all_of(host, IsAuthorityCharacter)) return std::string();
  return std::string(uses_tls ? "https://" : "http://").append(host);
}

CheckpointCipher::CheckpointCipher(std::string_view cluster_secret)
    : key_(ComputeHmacSha256(cluster_secret, "wakedb stream url 1").GetBytes()) {}

std::string CheckpointCipher::EncryptCheckpoint(const SessionCheckpoint& checkpoint,
                                                std::string_view database_name) const {
  std::string bytes = std::string(kTagSize, '\0') + SerializeValue(checkpoint);
  WAKEDB_CHECK(RunCipher(/*encrypts=*/true, key_, database_name, bytes));
  return absl::WebSafeBase64Escape(bytes);
}

Result<SessionCheckpoint> CheckpointCipher::DecryptCheckpoint(
    std::string_view text, std::string_view database_name) const {
  std::string bytes;
  if (absl::WebSafeBase64Unescape(ToAbslView(text), &bytes) && bytes.size() > kTagSize &&
      RunCipher(/*encrypts=*/false, key_, database_name, bytes)) {
    return DeserializeValue<SessionCheckpoint>(std::string_view(bytes).substr(kTagSize),
                                               "stream URL");
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "the stream's URL was not issued by this cluster for database \"{}\": open a "
                   "new connection",
                   database_name);
}

}  // namespace wakedb
