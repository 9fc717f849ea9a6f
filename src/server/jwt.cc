#include "server/jwt.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/pem.h>

#include "base/bytes.h"
#include "base/identifiers.h"
#include "database/api/statement_hints.h"
#include "server/json_parser.h"
#include "server/text.h"

namespace wakedb {
namespace {

using Json = nlohmann::json;

constexpr size_t kPublicKeySize = 32;
constexpr size_t kSignatureSize = 64;
constexpr size_t kMaxTokenSize = 16 * kKiB;

struct OpenSslDeleter {
  void operator()(BIO* bio) const { BIO_free(bio); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(EVP_MD_CTX* context) const { EVP_MD_CTX_free(context); }
};

template <typename T>
using OpenSslPtr = std::unique_ptr<T, OpenSslDeleter>;

const unsigned char* GetBytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

unsigned char* GetMutableBytes(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}

std::string DrainBio(BIO* bio) {
  std::string text(BIO_pending(bio), '\0');
  BIO_read(bio, text.data(), text.size());
  return text;
}

bool IsSignedBy(const PublicKey& public_key, std::string_view message, std::string_view signature) {
  const OpenSslPtr<EVP_PKEY> key(EVP_PKEY_new_raw_public_key(
      EVP_PKEY_ED25519, nullptr, GetBytes(public_key.bytes), public_key.bytes.size()));
  const OpenSslPtr<EVP_MD_CTX> context(EVP_MD_CTX_new());
  const bool is_valid =
      key && EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
      EVP_DigestVerify(context.get(), GetBytes(signature), signature.size(), GetBytes(message),
                       message.size()) == 1;
  ERR_clear_error();  // TLS sockets on this thread share the error queue.
  return is_valid;
}

std::unexpected<Error> MakeInvalidTokenError(std::string_view reason) {
  return MakeError(ErrorCode::kUnauthenticated, "invalid token: {}", reason);
}

struct JwtParts {
  std::string header;
  std::string payload;
  std::string signature;
};

Result<JwtParts> SplitJwt(std::string_view token) {
  if (token.size() > kMaxTokenSize) {
    return MakeInvalidTokenError(fmt::format("longer than {} bytes", kMaxTokenSize));
  }
  const std::vector<absl::string_view> encoded = absl::StrSplit(ToAbslView(token), '.');
  JwtParts parts;
  // The decoder would skip whitespace and padding, which RFC 7519, section 7.2, forbids.
  const auto is_allowed = [](char c) {
    return absl::ascii_isalnum(c) || c == '-' || c == '_' || c == '.';
  };
  if (encoded.size() != 3 || !std::ranges::all_of(token, is_allowed) ||
      !absl::WebSafeBase64Unescape(encoded[0], &parts.header) ||
      !absl::WebSafeBase64Unescape(encoded[1], &parts.payload) ||
      !absl::WebSafeBase64Unescape(encoded[2], &parts.signature)) {
    return MakeInvalidTokenError("expected a JWT of three base64url parts");
  }
  return parts;
}

// libSQL writes an absent claim as null. Throws unless `object` is an object or null.
Json GetClaim(const Json& object, const char* name) {
  return object.is_null() ? Json() : object.value(name, Json());
}

WallTime ParseNumericDate(const Json& claim, WallTime default_time) {
  if (claim.is_null()) return default_time;
  constexpr double kMaxSeconds = 1e12;
  const std::chrono::duration<double> seconds(std::clamp(claim.get<double>(), 0.0, kMaxSeconds));
  return WallTime(std::chrono::duration_cast<WallTime::duration>(seconds));
}

// A malformed "iat" does not invalidate the token: it counts as absent.
WallTime ParseIssueTime(const Json& claim) {
  return claim.is_number() ? ParseNumericDate(claim, {}) : WallTime();
}

bool IncludesOwnAudience(const Json& audience) {
  if (!audience.is_array()) return audience == "wakedb";
  return std::ranges::all_of(audience, &Json::is_string) &&
         std::count(audience.begin(), audience.end(), "wakedb") > 0;
}

// Throws Json::exception if a claim has the wrong type.
Result<TokenClaims> ParseClaims(const Json& payload) {
  // In libSQL "roa" and "rwa" add ATTACH, and "ddl" adds shared schemas. Neither exists here.
  static const std::map<std::string, AccessLevel> kLevels = {{"ro", AccessLevel::kReadOnly},
                                                             {"roa", AccessLevel::kReadOnly},
                                                             {"rw", AccessLevel::kReadWrite},
                                                             {"rwa", AccessLevel::kReadWrite},
                                                             {"ddl", AccessLevel::kReadWrite}};
  if (!payload.is_object()) return MakeInvalidTokenError("the claims are not a JSON object");
  // RFC 7519, section 4.1.3. A token for another service has no scope, so it would grant all SQL.
  if (const Json audience = GetClaim(payload, "aud");
      !audience.is_null() && !IncludesOwnAudience(audience)) {
    return MakeInvalidTokenError(R"(claim "aud" must be "wakedb", or strings that include it)");
  }
  TokenClaims claims{.is_admin = GetClaim(payload, "admin") == true,
                     .issue_time = ParseIssueTime(GetClaim(payload, "iat")),
                     .not_before = ParseNumericDate(GetClaim(payload, "nbf"), WallTime::min()),
                     .expiry_time = ParseNumericDate(GetClaim(payload, "exp"), WallTime::max())};
  if (const Json bound = GetClaim(payload, "max_staleness_ms"); !bound.is_null()) {
    if (!bound.is_number_unsigned())
      return MakeInvalidTokenError(R"(claim "max_staleness_ms" must be a non-negative integer)");
    ASSIGN_OR_RETURN(claims.max_staleness, ParseStaleness(bound.dump()));
  }
  if (const Json scope = GetClaim(payload, "admin"); scope.is_object()) {
    claims.is_admin = true;
    claims.admin_prefix = scope.value("prefix", "");
    // An unknown field may be meant as a further limit.
    if (scope.size() != 1 || !ValidateName("prefix", claims.admin_prefix))
      return MakeInvalidTokenError(R"(claim "admin" must be true, or {"prefix": START_OF_NAMES})");
  }
  if (const Json permissions = GetClaim(payload, "p"); !permissions.is_null()) {
    for (const auto& [level_name, level] : kLevels) {
      const Json names = GetClaim(GetClaim(permissions, level_name.c_str()), "ns");
      // A loop would visit an object's values.
      if (names.is_object()) return MakeInvalidTokenError(R"(claim "ns" must be an array)");
      for (const Json& name : names) {
        AccessLevel& granted_level = claims.access_by_database[name.get<std::string>()];
        granted_level = std::max(granted_level, level);
      }
    }
    return claims;
  }
  const Json access = GetClaim(payload, "a");
  const auto level = kLevels.find(access.is_null() ? "rw" : access.get<std::string>());
  if (level == kLevels.end()) return MakeInvalidTokenError(R"(claim "a" must be "ro" or "rw")");
  if (const Json name = GetClaim(payload, "id"); !name.is_null()) {
    claims.access_by_database[name.get<std::string>()] = level->second;
  } else if (payload.contains("id") || payload.contains("p")) {
    // An issuer's failed lookup of a tenant's database must not grant every database.
    return MakeInvalidTokenError(R"(claim "id" or "p" is null; omit both to grant every database)");
  } else if (claims.admin_prefix.empty()) {
    claims.default_access = level->second;
  }
  return claims;
}

Result<PublicKey> ParsePemPublicKey(std::string_view pem) {
  const OpenSslPtr<BIO> bio(BIO_new_mem_buf(pem.data(), pem.size()));
  const OpenSslPtr<EVP_PKEY> key(PEM_read_bio_PUBKEY(bio.get(), nullptr, nullptr, nullptr));
  ERR_clear_error();
  if (!key || EVP_PKEY_id(key.get()) != EVP_PKEY_ED25519) {
    return MakeError(ErrorCode::kInvalidArgument, "a PEM block is not an Ed25519 public key");
  }
  size_t size = kPublicKeySize;
  PublicKey public_key{std::string(size, '\0')};
  WAKEDB_CHECK(EVP_PKEY_get_raw_public_key(key.get(), GetMutableBytes(public_key.bytes), &size));
  return public_key;
}

}  // namespace

AccessLevel TokenClaims::GetAccessLevel(std::string_view database_name) const {
  const auto entry = access_by_database.find(database_name);
  return entry == access_by_database.end() ? default_access : entry->second;
}

Status TokenClaims::CheckValidity(WallTime now) const {
  if (now >= expiry_time) return MakeError(ErrorCode::kUnauthenticated, "the token has expired");
  if (now < not_before) return MakeError(ErrorCode::kUnauthenticated, "the token is not valid yet");
  return {};
}

PemKeyPair GenerateKeyPair() {
  const OpenSslPtr<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"));
  const OpenSslPtr<BIO> bio(BIO_new(BIO_s_mem()));
  PemKeyPair pair;
  WAKEDB_CHECK(
      PEM_write_bio_PrivateKey(bio.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr));
  pair.private_key = DrainBio(bio.get());
  WAKEDB_CHECK(PEM_write_bio_PUBKEY(bio.get(), key.get()));
  pair.public_key = DrainBio(bio.get());
  return pair;
}

Result<std::vector<PublicKey>> ParsePublicKeys(std::string_view text) {
  constexpr std::string_view kPemMarker = "-----BEGIN";
  std::vector<PublicKey> keys;
  constexpr std::string_view kPemEndMarker = "-----END PUBLIC KEY-----";
  std::string raw_text;
  while (text.contains(kPemMarker)) {
    const size_t begin = text.find(kPemMarker);
    const size_t end = std::min(text.find(kPemMarker, begin + kPemMarker.size()), text.size());
    std::string_view block = text.substr(begin, end - begin);
    if (block.contains(kPemEndMarker))
      block = block.substr(0, block.find(kPemEndMarker) + kPemEndMarker.size());
    ASSIGN_OR_RETURN(keys.emplace_back(), ParsePemPublicKey(block));
    raw_text.append(text.substr(0, begin)).append("\n");
    text.remove_prefix(begin + block.size());
  }
  raw_text.append(text);
  // PEM permits explanatory text around its blocks. There, only a whole line is a key, so that a
  // comment cannot activate the key that it mentions.
  const bool allows_other_text = !keys.empty();
  bool is_valid = true;
  for (const absl::string_view word : absl::StrSplit(
           raw_text, absl::ByAnyChar(allows_other_text ? "\r\n" : " \t\r\n"), absl::SkipEmpty())) {
    std::string bytes;
    if (absl::WebSafeBase64Unescape(absl::StripAsciiWhitespace(word), &bytes) &&
        bytes.size() == kPublicKeySize) {
      keys.emplace_back().bytes = std::move(bytes);
    } else {
      is_valid &= allows_other_text;
    }
  }
  if (is_valid && !keys.empty()) return keys;
  return MakeError(ErrorCode::kInvalidArgument,
                   "expected Ed25519 public keys in PEM, or {} bytes each in base64url",
                   kPublicKeySize);
}

Result<std::string> SignJwt(std::string_view payload, std::string_view private_key_pem) {
  const OpenSslPtr<BIO> bio(BIO_new_mem_buf(private_key_pem.data(), private_key_pem.size()));
  const OpenSslPtr<EVP_PKEY> key(PEM_read_bio_PrivateKey(bio.get(), nullptr, nullptr, nullptr));
  ERR_clear_error();
  if (!key || EVP_PKEY_id(key.get()) != EVP_PKEY_ED25519) {
    return MakeError(ErrorCode::kInvalidArgument, "expected an Ed25519 private key in PEM");
  }
  const std::string message = absl::WebSafeBase64Escape(R"({"alg":"EdDSA","typ":"JWT"})") + '.' +
                              absl::WebSafeBase64Escape(ToAbslView(payload));
  const OpenSslPtr<EVP_MD_CTX> context(EVP_MD_CTX_new());
  size_t size = kSignatureSize;
  std::string signature(size, '\0');
  WAKEDB_CHECK(EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1);
  WAKEDB_CHECK(EVP_DigestSign(context.get(), GetMutableBytes(signature), &size, GetBytes(message),
                              message.size()) == 1);
  return message + '.' + absl::WebSafeBase64Escape(signature);
}

Result<TokenClaims> VerifyJwt(std::string_view token, std::span<const PublicKey> keys) {
  ASSIGN_OR_RETURN(const JwtParts parts, SplitJwt(token));
  const Json header = ParseJson(parts.header, RepeatedKeys::kKeepLast).value_or(Json());
  // Both names select the same signature scheme for an Ed25519 key.
  if (!header.contains("alg") || (header["alg"] != "EdDSA" && header["alg"] != "Ed25519") ||
      header.contains("crit")) {
    return MakeInvalidTokenError(
        R"(the header must have "alg": "EdDSA" or "Ed25519", and no "crit")");
  }
  const std::string_view message = token.substr(0, token.rfind('.'));
  const auto is_signer = [&](const PublicKey& key) {
    return IsSignedBy(key, message, parts.signature);
  };
  if (std::ranges::none_of(keys, is_signer)) {
    return MakeInvalidTokenError("the signature matches no configured public key");
  }
  // RFC 7519, section 4, allows the last of a repeated claim to count.
  const Result<Json> payload = ParseJson(parts.payload, RepeatedKeys::kKeepLast);
  if (!payload) return MakeInvalidTokenError("malformed claims: " + payload.error().message);
  try {
    return ParseClaims(*payload);
  } catch (const Json::exception& error) {
    return MakeInvalidTokenError(fmt::format("malformed claims: {}", error.what()));
  }
}

Result<std::string> ReadUnverifiedPayload(std::string_view token) {
  ASSIGN_OR_RETURN(JwtParts parts, SplitJwt(token));
  return std::move(parts.payload);
}

}  // namespace wakedb
