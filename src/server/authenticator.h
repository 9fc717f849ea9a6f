#pragma once

#include <absl/container/flat_hash_map.h>

#include "database/api/session.h"
#include "database/common/revocation_tracker.h"
#include "http/message.h"
#include "server/jwt.h"

namespace wakedb {

struct AuthenticationOptions {
  // A token signed by any of them is accepted, which allows rotation.
  std::vector<PublicKey> public_keys;
  // Grants everything without a token, to requests whose Host and Origin are loopback names. It is
  // off because any local process gains full access; turn it on for development only.
  bool is_insecure_dev = false;
  // These also pass that check of Origin. The node copies them from HttpServerOptions.
  std::vector<std::string> cors_allowed_origins;
};

struct DatabaseAccess {
  bool is_read_only = true;
  // See QueryRequest.
  std::optional<WallTime> token_issue_time;
  // See TokenClaims.
  std::optional<Duration> max_staleness;

  // Applies the token's limits to `query`, whose freshness must be set.
  void RestrictQuery(QueryRequest& query) const;
};

// Decides what a token may do. Thread-safe, and never suspends.
class Authenticator {
 public:
  // It refuses the tokens that `revocations` knows to be revoked, if that is not null.
  explicit Authenticator(AuthenticationOptions options, RevocationTracker* revocations = nullptr);

  // `token` is empty if the client sent none. Both fail with kUnauthenticated or kPermissionDenied.
  Result<DatabaseAccess> AuthorizeDatabase(std::string_view token, std::string_view database_name);
  // Returns the prefix of the names that the token may administer.
  Result<std::string> AuthorizeAdministration(std::string_view token);

  // An "iat" claim usually has whole seconds, and a revocation time can be ahead of the clock.
  // Returns the time until a new token's claim is no longer before the revocation of
  // `database_name` that has just ended. It allows for clock skew.
  Duration GetReissueDelay(const std::string& database_name) const;
  // The same for a stored `revocation_time`. It is zero if that is long past.
  Duration GetReissueDelay(WallTime revocation_time) const;
  // The nodes that this revocation has not reached.
  std::optional<MissedNotice> FindMissedNotice(const std::string& database_name) const;

  // Without tokens, a web page could reach the node by a cross-site request or by DNS rebinding.
  // In that mode this rejects a Host or Origin that is not a loopback name.
  Status CheckRequestOrigin(std::span<const HttpHeaderView> headers) const;

 private:
  // Two generations approximate least-recently-used eviction: a hit in `previous` moves the token
  // to `current`, and `previous` is dropped when `current` is full.
  struct alignas(64) TokenCache {
    absl::flat_hash_map<std::string, TokenClaims> current;
    absl::flat_hash_map<std::string, TokenClaims> previous;
    size_t current_bytes = 0;
  };

  // The pointer is valid until the next call on this worker.
  Result<const TokenClaims*> AuthenticateToken(std::string_view token, WallTime now);

  const AuthenticationOptions options_;
  RevocationTracker* const revocations_;
  std::vector<TokenCache> caches_by_worker_;
};

// Returns the token of an "Authorization: Bearer" header, or an empty view.
std::string_view FindBearerToken(std::span<const HttpHeaderView> headers);

// Whether `host`, without port or brackets, is localhost, NAME.localhost or a loopback address.
bool IsLoopbackHost(std::string_view host);

// Returns the host of "host", "host:port" or "[ipv6]:port".
std::string_view RemovePort(std::string_view authority);

}  // namespace wakedb
