#pragma once

// JSON Web Tokens signed with Ed25519, with libSQL's claims.

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace wakedb {

// A raw Ed25519 public key.
struct PublicKey {
  std::string bytes;
};

struct PemKeyPair {
  std::string private_key;
  std::string public_key;
};

// Ordered: each level includes the ones before it.
enum class AccessLevel : uint8_t { kNone, kReadOnly, kReadWrite };

struct TokenClaims {
  // Granted on every database.
  AccessLevel default_access = AccessLevel::kNone;
  std::map<std::string, AccessLevel, std::less<>> access_by_database;
  bool is_admin = false;
  // Limits the administration to the names that start with it.
  std::string admin_prefix;
  // Zero without an "iat" claim.
  WallTime issue_time;
  WallTime not_before = WallTime::min();
  WallTime expiry_time = WallTime::max();
  // The default staleness bound of the token's reads.
  std::optional<Duration> max_staleness;

  AccessLevel GetAccessLevel(std::string_view database_name) const;
  // Fails with kUnauthenticated if the token has expired or is not valid yet.
  Status CheckValidity(WallTime now) const;
};

PemKeyPair GenerateKeyPair();

// Accepts one or more PEM public keys, or raw keys in base64url separated by whitespace.
Result<std::vector<PublicKey>> ParsePublicKeys(std::string_view text);

// `payload` is the JSON text of the claims.
Result<std::string> SignJwt(std::string_view payload, std::string_view private_key_pem);

// Checks the algorithm, that one of `keys` signed `token`, and the form of the claims, but not the
// time. Fails with kUnauthenticated.
Result<TokenClaims> VerifyJwt(std::string_view token, std::span<const PublicKey> keys);

// Returns the JSON text of the claims without verifying anything.
Result<std::string> ReadUnverifiedPayload(std::string_view token);

}  // namespace wakedb
